// The queue with many orders, a signer that is far away, and a journal that is pruned, against a running chain.
// TESSEL_KILLS makes it longer.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { FolderJournal, Invalid, type Journal, type Order, RemoteWallet } from "../src/index.js";
import { AlreadyPaid, Cancelled, Wallet, Withdrawals, transferId, verifyReceipt } from "../src/index.js";
import { chain, dir, genesis, here, nodes, signal, stop } from "./devnet.js";
import { amountsPaidBy, client, entriesOf, factsIn, journalOf, open, paidBy, to } from "./queues.js";

const KILLS = Number(process.env.TESSEL_KILLS ?? 12);
const tight = { journalBytes: 1 };
const order = (at: number): Order => ({ id: `order-${at}`, to, amount: `${at}` });
const range = (first: number, count: number) => Array.from({ length: count }, (_, at) => first + at);
const payAll = (queue: Withdrawals, orders: Order[]) =>
  Promise.all(orders.map((each) => queue.pay(each, { signal })));

describe("a queue", { concurrency: true }, () => {
  test("pays many payees, old and new, keeps a line for each, and has their receipts again", async () => {
    const orders = range(0, 1200).map((at) => ({
      ...order(at),
      to: Wallet.dev(at % 4 ? 40 + (at % 10) : 2000 + at).address,
    }));
    const queue = await open(1, nodes, tight);
    const receipts = await payAll(queue, orders);
    assert.deepEqual(
      [...(await client.leastFees([to, Wallet.dev(1999).address], { signal })).values()],
      [1n, 11n],
    );

    await queue.pay(order(5000), { signal });
    const bytes = entriesOf(journalOf(1)).reduce(
      (sum, name) => sum + readFileSync(join(journalOf(1), name)).length,
      0,
    );
    assert.ok(bytes < 150 * orders.length, `the journal has ${bytes} bytes`);
    const reopened = await open(1);
    const again = await payAll(reopened, orders);
    assert.deepEqual(
      again.map((each) => transferId(verifyReceipt(chain, each).transfer)),
      receipts.map((each) => transferId(each.transfer)),
    );
    await assert.rejects(reopened.pay({ ...orders[7]!, amount: "8" }, { signal }), Invalid);
    assert.equal((await paidBy(1)).length, orders.length + 1);
  });

  test("that was idle while another pruned the journal knows what that one paid and cancelled", async () => {
    const [idle, busy] = [await open(2), await open(2, nodes, tight)];
    await idle.pay(order(1), { signal });
    const cancelled = assert.rejects(busy.pay(order(2), { signal }), Cancelled);
    while (!(await busy.cancel(order(2).id, { signal })));
    await cancelled;
    for (const at of [3, 4]) await busy.pay(order(at), { signal });
    await payAll(idle, [1, 3, 4, 5].map(order));
    await assert.rejects(idle.pay(order(2), { signal }), Cancelled);
    assert.deepEqual(await amountsPaidBy(2), ["1", "3", "4", "5"]);
  });

  test("whose write lands where entries were pruned does not act on it", async () => {
    const [folder, busy] = [await FolderJournal.open(journalOf(3)), await open(3, nodes, tight)];
    const opening = (await folder.read(0))!;
    const written: number[] = [];
    const create: Journal["create"] = async (number, text) => {
      if (written.push(number) === 1) {
        for (const at of [1, 2]) await busy.pay(order(at), { signal });
        // As a third process would, which found the journal empty and then slept.
        assert.ok(await folder.create(0, opening));
      }
      return folder.create(number, text);
    };
    const journal = { read: (number: number) => folder.read(number), create, pruning: folder.pruning };
    const slow = await Withdrawals.open(client, Wallet.dev(3), journal, { maxFee: 64n });
    await payAll(slow, [1, 3].map(order));
    assert.deepEqual([written[0], await amountsPaidBy(3)], [1, ["1", "2", "3"]]);
  });

  test("forgets closed orders only if it is told to", async () => {
    const queue = await open(4, nodes, { ...tight, forgetAfterDays: 1e-9 });
    // Each is archived in the round after its own, and that archive is dropped in a later slot.
    for (const at of [1, 2]) await queue.pay(order(at), { signal });
    await client.account(to, { signal, minBeat: chain.beatNow() + 3 * chain.genesis.blocks_per_slot });
    await queue.pay(order(3), { signal });
    for (const each of [queue, await open(4)])
      await assert.rejects(each.cancel(order(1).id), /there is no order/);
  });

  test("that has kept only an order's id does not pay it again", async () => {
    const [idle, queue] = [await open(8), await open(8, nodes, { ...tight, keep: { days: 0, orders: 0 } })];
    for (const at of [1, 2]) await queue.pay(order(at), { signal });
    await client.account(to, { signal, minBeat: chain.beatNow() + 3 * chain.genesis.blocks_per_slot });
    await queue.pay(order(3), { signal });
    for (const each of [queue, idle, await open(8)])
      await assert.rejects(each.pay(order(1), { signal }), AlreadyPaid);
    await idle.pay(order(0), { signal });
    assert.deepEqual(await amountsPaidBy(8), ["1", "2", "3", "0"]);
  });

  test("pays once with a signer that is slow, fails or has another key", async () => {
    let [key, calls] = [Wallet.dev(6), 0];
    const remote = new RemoteWallet(Wallet.dev(5).address, async (_, transfer) => {
      if (++calls % 50 === 0) throw new Error("throttled");
      await sleep(Math.random() * 300);
      return Buffer.from(key.sign(transfer).signature, "hex");
    });
    const queue = await Withdrawals.open(client, remote, journalOf(5), { maxFee: 64n, onBlocked() {} });
    await assert.rejects(queue.pay(order(0), { signal }), /signature by/);
    key = Wallet.dev(5);
    const orders = range(0, 120).map(order);
    while (!(await payAll(queue, orders).catch((error) => assert.equal(error.message, "throttled"))));
    assert.deepEqual((await amountsPaidBy(5)).sort(), orders.map(({ amount }) => amount).sort());
  });
});

test("processes that share a journal, prune it after each batch and are killed at random pay each order once", async (t) => {
  const [orders, told] = [[] as Order[], new Map<string, string>()];
  const start = (list: string, asked: Order[]) => {
    writeFileSync(list, JSON.stringify(asked));
    const child = spawn(process.execPath, [here("payer.js"), genesis, "7", journalOf(7), list, ...nodes], {
      stdio: ["ignore", "pipe", "inherit"],
      env: { ...process.env, TESSEL_JOURNAL_BYTES: "1" },
    });
    t.after(() => child.kill("SIGKILL"));
    const lines = createInterface(child.stdout).on("line", (line) => {
      const [, id, transfer] = /^(\S+) ([0-9a-f]{64})$/.exec(line) ?? [];
      if (!id || !transfer) return;
      assert.equal(told.get(id) ?? transfer, transfer, `two answers for ${id}`);
      told.set(id, transfer);
    });
    return { child, ready: once(lines, "line", { signal }), closed: once(child, "close", { signal }) };
  };
  let kills = 0;
  const keepKilling = async (list: string) => {
    while (kills < KILLS) {
      // They are equal in all but their ids.
      orders.push(...range(orders.length, 100).map((at) => ({ ...order(at), amount: "5" })));
      const asked = orders.filter(({ id }) => !told.has(id) || Math.random() < 20 / orders.length);
      const { child, ready, closed } = start(list, asked);
      await Promise.race([closed, ready.then(() => sleep(Math.random() * 1500))]);
      await stop(child, "SIGKILL");
      const [status] = await closed;
      assert.ok(!status, "a process failed");
      if (status === null) kills++;
    }
  };
  await Promise.all(["a", "b", "c"].map((name) => keepKilling(join(dir, name))));
  assert.deepEqual(await start(join(dir, "all"), orders).closed, [0, null]);
  const paid = (await paidBy(7)).map(transferId);
  t.diagnostic(`${kills} kills, ${orders.length} orders, ${paid.length} paid`);
  assert.deepEqual(paid.sort(), orders.map(({ id }) => told.get(id)).sort());
  assert.ok(factsIn(journalOf(7)).some(({ kind }) => kind === "summary"));
});
