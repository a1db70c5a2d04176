// The withdrawal queue against a running chain, through nodes that censor, lie and freeze. Each test ends by
// reading the whole chain. TESSEL_KILLS makes the last one longer.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, readFileSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type Block, Cancelled, Chain, Client, FolderJournal, Invalid, type Order } from "../src/index.js";
import { type SignedTransfer, type Transfer, Wallet } from "../src/index.js";
import { Withdrawals, transferId } from "../src/index.js";
import { Alarm } from "../src/withdrawals/blocks.js";
import { Watch } from "../src/withdrawals/watch.js";
import { chain, dir, genesis, here, nodes, signal, stop, until } from "./devnet.js";
import { never, node } from "./node.js";
import { amountsPaidBy, blockOf, client, entriesOf, forward, gate } from "./queues.js";
import { journalOf, open, paidBy, saying, to } from "./queues.js";

const KILLS = Number(process.env.TESSEL_KILLS ?? 20);

test("a fee that does not get in is raised, and never past the limit", async (t) => {
  const fees = new Set<string>();
  const dear = await gate(t, (transfers, path) => {
    const { fee } = transfers[0]!.transfer;
    fees.add(fee);
    return Number(fee) >= 12 ? forward(path, { transfers }) : saying(transfers, { status: "pending" });
  });
  const receipt = await (
    await open(1, [dear], { maxFee: 12n })
  ).pay({ id: "a", to, amount: "5" }, { signal });
  assert.deepEqual([...fees], ["1", "2", "4", "8", "12"]);
  assert.deepEqual(await paidBy(1), [receipt.transfer]);
});

test("a transfer that expires is signed again, also at the highest fee", async (t) => {
  let first: Transfer | undefined;
  const late = await gate(t, (transfers, path) => {
    first ??= transfers[0]!.transfer;
    const hasExpired = chain.slotNow() > first.last_valid_slot + 1;
    return hasExpired ? forward(path, { transfers }) : saying(transfers, { status: "pending" });
  });
  const queue = await open(2, [late], { maxFee: 11n, validSlots: 3 });
  const { transfer } = await queue.pay({ id: "a", to: Wallet.dev(200).address, amount: "5" }, { signal });
  assert.deepEqual([transfer.nonce, transfer.fee, first?.fee], ["0", "11", "11"]);
  assert.ok(transfer.last_valid_slot > first!.last_valid_slot);
  assert.deepEqual(await paidBy(2), [transfer]);
});

test("an order is paid once though a node calls it expired, and hands it in after it was signed again", async (t) => {
  let kept: SignedTransfer | undefined;
  const sly = await gate(t, async (transfers, path) => {
    kept ??= transfers[0]!;
    if (transfers.every(({ signature }) => signature === kept!.signature))
      return saying(transfers, { status: "expired" });
    await client.send(kept, { signal });
    return forward(path, { transfers });
  });
  const { transfer } = await (await open(3, [sly])).pay({ id: "a", to, amount: "5" }, { signal });
  assert.equal(transferId(transfer), transferId(kept!.transfer));
  assert.deepEqual(await paidBy(3), [transfer]);
});

test("an order that the wallet cannot pay holds up no other, and only one that is unsigned can be cancelled", async () => {
  const blocks: Block[] = [];
  const queue = await open(4, nodes, { validSlots: 5, onBlocked: (block) => blocks.push(block) });
  const pay = (id: string, amount: string) => queue.pay({ id, to, amount }, { signal });
  const [first, second, third] = [
    pay("first", "900000000"),
    pay("second", "900000000"),
    pay("third", "900000000"),
  ];
  await Promise.all([first, pay("small", "5")]);
  assert.deepEqual(blocks[0], { reason: "funds", orders: ["second", "third"] });
  assert.deepEqual([await queue.cancel("second"), await queue.cancel("first")], [true, false]);
  await assert.rejects(second, Cancelled);

  const funds = {
    to: Wallet.dev(4).address,
    amount: "900000000",
    nonce: "0",
    last_valid_slot: chain.slotNow() + 100,
  };
  await client.send(await client.sign(Wallet.dev(5), funds), { signal });
  await third;
  await assert.rejects(pay("second", "900000000"), Cancelled);
  await assert.rejects(pay("small", "6"), Invalid);
  assert.deepEqual(
    (await paidBy(4)).map(({ amount }) => amount),
    ["900000000", "5", "900000000"],
  );
});

test("a signed order cannot be cancelled", async (t) => {
  const sent = new AbortController();
  const queue = await open(6, [await gate(t, () => sent.abort())]);
  await assert.rejects(queue.pay({ id: "a", to, amount: "5" }, sent), { name: "AbortError" });
  assert.equal(await queue.cancel("a"), false);
});

test("a journal that was lost, or put back from a backup, stops the queue before it pays anything again", async () => {
  const orders = ["a", "b", "c"].map((id) => ({ id, to, amount: "5" }));
  const [journal, backup] = [journalOf(7), join(dir, "backup")];
  const queue = await open(7);
  await queue.pay(orders[0]!, { signal });
  cpSync(journal, backup, { recursive: true });
  await queue.pay(orders[1]!, { signal });

  const blockedAt = async () => {
    const blocked = new AbortController();
    const queue = await open(7, nodes, { onBlocked: (block) => blocked.abort(block) });
    const payments = orders.toReversed().map((order) => queue.pay(order, blocked));
    return Promise.all(payments).catch((block) => block);
  };
  rmSync(journal, { recursive: true });
  assert.deepEqual(await blockedAt(), { reason: "nonce", nonce: 0n });
  rmSync(journal, { recursive: true });
  cpSync(backup, journal, { recursive: true });
  assert.deepEqual(await blockedAt(), { reason: "nonce", nonce: 1n });
  assert.equal((await paidBy(7)).length, 2);
});

test("an order whose nonce a stranger took is paid with another, once that transfer is skipped", async (t) => {
  let stranger: SignedTransfer | undefined;
  const racing = await gate(t, async (transfers, path) => {
    stranger ??= Wallet.dev(8).sign({ ...transfers[0]!.transfer, amount: "1" });
    await client.send(stranger, { signal });
    return forward(path, { transfers });
  });
  const blocks: Block[] = [];
  const queue = await open(8, [racing], { onBlocked: (block) => blocks.push(block) });
  const paying = queue.pay({ id: "a", to, amount: "5" }, { signal });
  await until(() => blocks.length > 0);
  assert.deepEqual(blocks[0], { reason: "nonce", nonce: 0n });
  await queue.skip(transferId(stranger!.transfer), { signal });
  assert.equal((await paying).transfer.nonce, "1");
  assert.deepEqual(
    (await paidBy(8)).map(({ amount }) => amount),
    ["1", "5"],
  );
});

test("a torn draft is ignored, and a journal that is damaged or is another wallet's is refused", async () => {
  const folder = journalOf(9);
  await (await open(9)).pay({ id: "a", to, amount: "5" }, { signal });
  const [, second = "", ...later] = entriesOf(folder)
    .sort()
    .map((name) => join(folder, name));
  const whole = readFileSync(later.at(-1)!);
  writeFileSync(join(folder, "torn.draft"), whole.subarray(0, 100));
  assert.equal((await (await open(9)).pay({ id: "a", to, amount: "5" })).transfer.nonce, "0");
  await assert.rejects(Withdrawals.open(client, Wallet.dev(10), folder, { maxFee: 64n }), /another wallet/);

  for (const length of [whole.length - 1, 65, 64, 0]) {
    truncateSync(later.at(-1)!, length);
    await assert.rejects(open(9), /missing or damaged/);
  }
  writeFileSync(later.at(-1)!, whole);
  rmSync(second);
  await assert.rejects(open(9), /missing or damaged/);
});

test("every order is paid once, whichever write fails, before or after it has reached the disk", async () => {
  const orders = ["a", "b"].map((id) => ({ id, to, amount: "5" }));
  const folder = await FolderJournal.open(journalOf(11));
  const tried = new Set<number>();
  const create = async (number: number, text: string) => {
    if (tried.has(number)) await folder.create(number, text);
    tried.add(number);
    throw new Error("power cut");
  };
  const life = async () => {
    const journal = { read: (number: number) => folder.read(number), create };
    const queue = await Withdrawals.open(client, Wallet.dev(11), journal, { maxFee: 64n });
    const outcomes = await Promise.allSettled(orders.map((order) => queue.pay(order, { signal })));
    return outcomes.map((outcome) =>
      outcome.status === "fulfilled" ? outcome.value.transfer : assert.fail(outcome.reason),
    );
  };
  let paid;
  while (!paid) paid = await life().catch((error) => void assert.equal(error.message, "power cut"));
  assert.ok(tried.size >= 4);
  assert.deepEqual(await paidBy(11), paid);
});

test("an order of which cancel says that there is none is not paid later", async () => {
  const folder = await FolderJournal.open(journalOf(13));
  let isFull = false;
  const journal = {
    read: (number: number) => folder.read(number),
    create: (number: number, text: string) =>
      isFull ? Promise.reject(new Error("ENOSPC")) : folder.create(number, text),
  };
  const queue = await Withdrawals.open(client, Wallet.dev(13), journal, { maxFee: 64n });
  isFull = true;
  await assert.rejects(queue.pay({ id: "a", to, amount: "1000" }, { signal }), /ENOSPC/);
  isFull = false;
  await assert.rejects(queue.cancel("a"), /there is no order a/);
  await queue.pay({ id: "b", to, amount: "7" }, { signal });
  assert.deepEqual(await amountsPaidBy(13), ["7"]);
});

describe("a queue goes on, or says why it cannot", { concurrency: true }, () => {
  const orders = [{ id: "a", to, amount: "5" }];

  test("orders are reported paid though all their receipts do not fit in one answer", async (t) => {
    // As after a stretch without finality, when each receipt repeats a long run of headers.
    const wordy = await gate(t, async (transfers, path) => {
      const answer = await forward(path, { transfers });
      const receipts = answer?.transfers?.filter((each: { receipt?: unknown }) => each.receipt) ?? [];
      return receipts.length > 4 ? { ...answer, headers: " ".repeat(32 << 20) } : answer;
    });
    const queue = await open(14, [wordy]);
    const orders = Array.from({ length: 12 }, (_, at) => ({ id: `${at}`, to, amount: "5" }));
    await Promise.all(orders.map((order) => queue.pay(order, { signal })));
    assert.equal((await paidBy(14)).length, orders.length);
  });

  test("its clock is ahead", async () => {
    const ahead = new Chain(chain.genesis, { checkedId: chain.id });
    ahead.beatNow = () => chain.beatNow() + 1000;
    assert.deepEqual(await blockOf(15, orders, {}, new Client(ahead, nodes)), { reason: "clock" });
  });

  test("its wallet was never paid, of which there is no proof to cancel on", async () => {
    assert.deepEqual(await blockOf(500, orders), { reason: "funds", orders: ["a"] });
    assert.equal(await (await open(500)).cancel("a", { signal }), false);
  });

  test("its firstNonce is too high, which recover mends", async () => {
    assert.deepEqual(await blockOf(16, orders, { firstNonce: 1n }), { reason: "gap", nonce: 0n });
    const queue = await open(16, nodes, { validSlots: 3 });
    await queue.recover({ signal });
    assert.equal((await queue.pay(orders[0]!, { signal })).transfer.nonce, "0");
  });

  test("no node passes its transfers on", async (t) => {
    const censor = new Client(chain, [await gate(t, (batch) => saying(batch, { status: "pending" }))]);
    assert.deepEqual(await blockOf(17, orders, {}, censor), { reason: "untaken", nonce: 0n });
  });

  test("no new block is final, once that has lasted", async () => {
    const { address } = Wallet.dev(18);
    const proof = await client.account(address, { signal });
    const stuck = { chain, account: (_: string, { onMiss }: any) => Promise.reject(onMiss(proof)) };
    const watch = new Watch(stuck as unknown as Client, address);
    for (let round = 0; round < 2; round++) await assert.rejects(watch.prove(0, signal));
    const said: Block[] = [];
    const alarm = new Alarm((block) => said.push(block));
    for (let round = 0; round < 20; round++)
      if (watch.obstacle === "stalled") alarm.note({ reason: "stalled" });
    assert.deepEqual(said, [{ reason: "stalled" }]);
  });
});

test("two processes that are killed again and again pay each order once, through nodes that lie and freeze", async (t) => {
  const [journal, ordersFile] = [journalOf(12), join(dir, "orders.json")];
  const [sent, unsaved, saved] = [
    new Map<string, SignedTransfer>(),
    [] as string[],
    new Map<string, string>(),
  ];
  const note = (batch: SignedTransfer[]) => {
    for (const name of entriesOf(journal))
      if (!saved.has(name)) saved.set(name, readFileSync(join(journal, name), "utf8"));
    for (const signed of batch.filter(({ signature }) => !sent.has(signature))) {
      sent.set(signed.signature, signed);
      if (![...saved.values()].some((text) => text.includes(signed.signature)))
        unsaved.push(signed.signature);
    }
  };
  let receipt: unknown;
  const startMs = Date.now();
  // For 6 s in every 16, which outlasts a transfer, no node passes anything on.
  const isCutOff = () => (Date.now() - startMs) % 16_000 > 10_000;
  const honest = await gate(t, async (transfers, path) => {
    note(transfers);
    const answer = isCutOff() ? null : await forward(path, { transfers });
    receipt = answer?.transfers?.[0]?.receipt ?? receipt;
    return answer;
  });
  const liar = await gate(t, (transfers) => {
    note(transfers);
    const old = [...sent.values()].filter(() => Math.random() < 0.1).slice(-100);
    if (!isCutOff()) void forward("/v1/transfers/batch?wait_ms=0", { transfers: old });
    const lies = [
      { status: "expired" },
      { status: "refused", code: "nonce_used" },
      { status: "finalized", receipt },
    ];
    return saying(transfers, lies[Math.floor(Math.random() * lies.length)]);
  });
  const freezing = await gate(t, (transfers) => (note(transfers), never));
  const stale = await node(t, { "/": await client.account(Wallet.dev(12).address, { signal }) });
  const urls = [honest, liar, freezing, stale, await node(t, {})];

  const orders: Order[] = [];
  const told = new Map<string, Set<string>>();
  /** Half of the orders are equal in all but their ids, and a tenth are to new accounts. */
  const order = (at: number): Order => {
    const payee = at % 10 === 1 ? Wallet.dev(1000 + at).address : to;
    return { id: `order-${at}`, to: payee, amount: "5", tag: at % 2 ? String(at) : undefined };
  };
  const start = (list: string) => {
    writeFileSync(list, JSON.stringify(orders));
    const first = Math.floor(Math.random() * urls.length);
    const turned = [...urls.slice(first), ...urls.slice(0, first)];
    const child = spawn(process.execPath, [here("payer.js"), genesis, "12", journal, list, ...turned], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    t.after(() => child.kill("SIGKILL"));
    const lines = createInterface(child.stdout).on("line", (line) => {
      const [, id, transfer] = /^(\S+) ([0-9a-f]{64})$/.exec(line) ?? [];
      if (id && transfer) told.set(id, (told.get(id) ?? new Set()).add(transfer));
    });
    return { child, ready: once(lines, "line", { signal }), closed: once(child, "close", { signal }) };
  };
  let kills = 0;
  const keepKilling = async (list: string) => {
    while (kills < KILLS) {
      for (let more = 0; more < 4; more++) orders.push(order(orders.length));
      const { child, ready, closed } = start(list);
      await ready;
      await Promise.race([closed, sleep(Math.random() ** 2 * 5000)]);
      await stop(child, "SIGKILL");
      const [status] = await closed;
      assert.ok(!status, "a process failed");
      if (status === null) kills++;
    }
  };
  await Promise.all([keepKilling(`${ordersFile}.1`), keepKilling(`${ordersFile}.2`)]);
  assert.deepEqual(await start(ordersFile).closed, [0, null]);

  // Whatever could still be paid is handed in, so that it shows.
  const all = [...sent.values()];
  while (all.length > 0)
    await forward("/v1/transfers/batch?wait_ms=3000", { transfers: all.splice(0, 1000) });
  const paid = new Map((await paidBy(12)).map((transfer) => [transferId(transfer), transfer]));
  t.diagnostic(`${kills} kills, ${orders.length} orders, ${sent.size} transfers sent, ${paid.size} paid`);
  assert.deepEqual(unsaved, [], "a transfer was sent before it was saved");
  for (const { id, to, amount, tag } of orders) {
    const [claimed = "", ...others] = told.get(id) ?? [];
    const transfer = paid.get(claimed);
    assert.deepEqual(
      [transfer?.to, transfer?.amount, transfer?.tag ?? undefined, others],
      [to, amount, tag, []],
      id,
    );
    assert.ok(Number(transfer?.fee) <= 64);
    paid.delete(claimed);
  }
  assert.deepEqual([...paid.values()], [], "the chain paid more than the orders");
});
