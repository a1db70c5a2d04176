// The SDK and its examples against a running chain.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, FolderJournal, type Transfer, Wallet, Withdrawals, transferId } from "../src/index.js";
import { Books } from "../src/withdrawals/books.js";
import { chain, dir, genesis, here, nodes, read, signal, stop, tessel, until } from "./devnet.js";
import { node } from "./node.js";
import { factsIn, quiet } from "./queues.js";

/** Nothing listens there. It comes first, so that every client has to fail over. */
const DEAD_NODE = "http://127.0.0.1:2";
const urls = [DEAD_NODE, ...nodes];
const client = new Client(chain, urls, quiet);

function example(name: string, ...args: string[]): ChildProcess {
  return spawn(process.execPath, [here(`../examples/${name}.js`), genesis, ...args, ...urls], {
    stdio: "ignore",
  });
}

function pay(from: number, changes: Partial<Transfer>) {
  const to = Wallet.dev(0).address;
  const usual = {
    chain: chain.id,
    to,
    amount: "5",
    fee: "1",
    nonce: "0",
    last_valid_slot: chain.slotNow() + 1000,
  };
  return Wallet.dev(from).sign({ ...usual, ...changes });
}

/** What the SDK accepts, the Rust verifier must accept too. */
function verifyOffline(proof: unknown): void {
  const asked = (proof as { kind?: unknown }).kind === "failure" ? ["--kind", "failure"] : [];
  writeFileSync(join(dir, "proof.json"), JSON.stringify(proof));
  execFileSync(tessel, ["verify", join(dir, "proof.json"), "--genesis", genesis, ...asked]);
}

/** A funded key file, and a way to run the withdrawal example from it to its end, or until it is killed. */
async function hotWallet(name: string, funder: number) {
  const key = join(dir, `${name}.key`);
  const to = execFileSync(tessel, ["wallet", "new", key], { encoding: "utf8" }).trim();
  assert.ok((await client.send(pay(funder, { to, amount: "1000", fee: "11" }), { signal })).paid);
  return async (order: string, payee: string, amount: string, killAfterMs?: number) => {
    const child = example("withdraw", key, payee, amount, join(dir, `${name}-${order}`));
    if (killAfterMs !== undefined) setTimeout(() => child.kill("SIGKILL"), killAfterMs);
    const [status] = await once(child, "exit", { signal });
    return status;
  };
}

async function balanceOf(address: string): Promise<string> {
  return (await client.account(address, { signal, minBeat: chain.beatNow() + 1 })).account.balance;
}

// Each has wallets of its own, and mostly waits for blocks. The feed's comes first, while the chain is short.
describe("on a running chain", { concurrency: 4 }, () => {
  test("the deposit example credits each deposit once, though it is killed again and again", async () => {
    const exchange = Wallet.dev(4).address;
    const follow = () => example("deposits", exchange, join(dir, "books.json"));
    const heightInBooks = () => (existsSync(join(dir, "books.json")) ? read("books.json").cursor.height : 0);
    let follower = follow();
    try {
      assert.ok(
        (await client.send(pay(4, { to: exchange, tag: "1" }), { signal })).paid,
        "this is no deposit",
      );
      for (let round = 0; round < 6; round++) {
        const deposit = (from: number, tag?: string) =>
          client.send(pay(from, { to: exchange, amount: String(10 ** round), nonce: String(round), tag }), {
            signal,
          });
        const deposits = Promise.all([deposit(5, "0"), deposit(6, "1"), deposit(7, "1"), deposit(8)]);
        const height = heightInBooks();
        await until(() => heightInBooks() > height);
        await sleep(Math.random() * 1000);
        await stop(follower, "SIGKILL");
        follower = follow();
        assert.ok((await deposits).every((settlement) => settlement.paid));
      }
      const minBeat = chain.beatNow() + 2 * chain.genesis.blocks_per_slot;
      const { height } = (await client.account(exchange, { signal, minBeat })).finality.header;
      await until(() => heightInBooks() >= height);
    } finally {
      await stop(follower, "SIGKILL");
    }
    assert.deepEqual(read("books.json").balances, { 0: "111111", 1: "222222", untagged: "111111" });
  });

  test("a transfer is paid once, however often it is sent", async () => {
    const payee = Wallet.dev(100).address;
    const signed = pay(1, { to: payee, fee: "11", tag: "7" });
    const first = await client.send(signed, { signal });
    assert.ok(first.paid && (await client.send(signed, { signal })).paid);
    verifyOffline(await client.receipt(transferId(signed.transfer), { signal }));
    const proof = await client.account(payee, { signal, minBeat: chain.beatNow() + 1 });
    assert.equal(proof.account.balance, "5");
    verifyOffline(proof);
  });

  test("the opening fee is added only for a payee with no account, and never past a limit", async () => {
    const [payer, to] = [Wallet.dev(10), Wallet.dev(102).address];
    const payment = (nonce: string) => ({ to, amount: "5", nonce, last_valid_slot: chain.slotNow() + 1000 });
    await assert.rejects(client.sign(payer, payment("0"), { signal, maxFee: 10n }), RangeError);
    const opening = await client.sign(payer, payment("0"), { signal });
    assert.ok((await client.send(opening, { signal })).paid);
    await client.account(to, { signal, wait: true });
    const later = await client.sign(payer, payment("1"), { signal, maxFee: 1n });
    assert.deepEqual([opening.transfer.fee, later.transfer.fee], ["11", "1"]);
  });

  test("an overdraft and a transfer behind a gap end in proof that they expired", async () => {
    const last_valid_slot = chain.slotNow() + 3;
    for (const doomed of [
      pay(2, { amount: "2000000000", last_valid_slot }),
      pay(2, { nonce: "1", last_valid_slot }),
    ]) {
      const settlement = await client.send(doomed, { signal });
      assert.ok(!settlement.paid);
      assert.equal(settlement.proof.reason.kind, "expired");
      verifyOffline(settlement.proof);
    }
  });

  test("of two transfers with one nonce, one is paid and the other is proved replaced", async () => {
    const both = [pay(3, { amount: "1" }), pay(3, { amount: "2" })];
    const rivals = both.map(({ transfer }) => transferId(transfer));
    const settlements = await Promise.all(both.map((signed) => client.send(signed, { signal, rivals })));
    const proofs = settlements.flatMap((settlement) => (settlement.paid ? [] : [settlement.proof]));
    assert.deepEqual(
      proofs.map((proof) => proof.reason.kind),
      ["replaced"],
    );
    verifyOffline(proofs[0]);
  });

  test("the withdrawal example pays once, though it is killed and run again", async () => {
    const [key, order, customer] = [join(dir, "hot.key"), join(dir, "order.json"), Wallet.dev(101).address];
    const hotWallet = execFileSync(tessel, ["wallet", "new", key], { encoding: "utf8" }).trim();
    assert.ok((await client.send(pay(9, { to: hotWallet, amount: "100", fee: "11" }), { signal })).paid);
    const withdraw = () => example("withdraw", key, customer, "30", order);
    const interrupted = withdraw();
    const isSigned = () =>
      existsSync(`${key}.queue`) && factsIn(`${key}.queue`).some((it) => it.signed && it.id);
    await until(isSigned).finally(() => stop(interrupted, "SIGKILL"));
    for (let run = 0; run < 2; run++) assert.deepEqual(await once(withdraw(), "exit", { signal }), [0, null]);
    verifyOffline(read("order.json.receipt"));
    assert.equal(
      (await client.account(customer, { signal, minBeat: chain.beatNow() + 1 })).account.balance,
      "30",
    );
  });

  test("equal orders that run at once are each paid, and one order that runs twice at once is paid once", async () => {
    const [withdraw, customer] = [await hotWallet("busy", 11), Wallet.dev(103).address];
    const statuses = await Promise.all([..."abca"].map((order) => withdraw(order, customer, "30")));
    assert.deepEqual(statuses, [0, 0, 0, 0]);
    assert.equal(await balanceOf(customer), "90");
    assert.equal(new Set([..."abc"].map((order) => read(`busy-${order}.receipt`).transfer.nonce)).size, 3);
  });

  test("an order's file does not pay for another payee or amount, and an overdraft is not called paid", async () => {
    const [withdraw, customer] = [await hotWallet("reused", 12), Wallet.dev(104).address];
    assert.equal(await withdraw("a", customer, "30"), 0);
    assert.equal(await withdraw("a", Wallet.dev(105).address, "30"), 2);
    assert.equal(await withdraw("a", customer, "31"), 2);
    assert.equal(await withdraw("b", customer, "1000"), 1);
    assert.equal(await balanceOf(customer), "30");
  });

  test("the examples order nothing that they cannot save, and replace no file of another kind", async (t) => {
    const [withdraw, customer] = [await hotWallet("careful", 16), Wallet.dev(110).address];
    const [key, precious] = ["11".repeat(32), join(dir, "careful-a.receipt")];
    writeFileSync(precious, key);
    assert.deepEqual(
      [await withdraw("a", customer, "30"), await withdraw("2027/01/17", customer, "30")],
      [2, 2],
    );
    assert.deepEqual(await once(example("deposits", customer, precious), "exit", { signal }), [1, null]);
    assert.equal(readFileSync(precious, "utf8"), key);

    // This file appears after the example has looked, and before any node answers it.
    const late = join(dir, "careful-b.receipt");
    const slow = await node(t, {
      "/": async (request: IncomingMessage) => {
        writeFileSync(late, key);
        const post = request.method === "POST" ? { method: "POST", body: await text(request) } : {};
        return (await fetch(nodes[0] + request.url!, post)).json();
      },
    });
    const args = [genesis, join(dir, "careful.key"), customer, "30", join(dir, "careful-b"), slow];
    const paying = spawn(process.execPath, [here("../examples/withdraw.js"), ...args], { stdio: "ignore" });
    assert.deepEqual([await once(paying, "exit", { signal }), readFileSync(late, "utf8")], [[3, null], key]);
    assert.equal(await balanceOf(customer), "30");
  });

  test("equal orders are each paid once, though their runs are killed at random", async () => {
    const [withdraw, customer] = [await hotWallet("killed", 13), Wallet.dev(106).address];
    const persist = async (order: string) => {
      for (let run = 0; run < 5; run++) await withdraw(order, customer, "30", Math.random() * 3000);
      return withdraw(order, customer, "30");
    };
    assert.deepEqual(await Promise.all([..."abc"].map(persist)), [0, 0, 0]);
    assert.equal(await balanceOf(customer), "90");
  });

  for (const [name, funder, isSigned] of [
    ["shared", 14, false],
    ["outrun", 15, true],
  ] as const) {
    test(`${isSigned ? "a signed" : "an"} order whose nonce another program used long ago ends, and is paid once that transfer is named`, async () => {
      const [withdraw, customer] = [await hotWallet(name, funder), Wallet.dev(93 + funder).address];
      const wallet = new Wallet(readFileSync(join(dir, `${name}.key`), "utf8"));
      const journal = await FolderJournal.open(join(dir, `${name}.key.queue`));
      const queue = await Withdrawals.open(client, wallet, journal, { maxFee: 100n });
      const rival = wallet.sign(pay(funder, {}).transfer);
      if (isSigned) {
        const [id, terms] = [join(dir, `${name}-a`), { to: customer, amount: "30" }];
        const signed = wallet.sign({
          ...rival.transfer,
          ...terms,
          fee: "11",
          last_valid_slot: chain.slotNow(),
        });
        await new Books(journal, chain.genesis, () => chain.genesis.blocks_per_slot).commit(() => [
          { kind: "ordered", order: { id, ...terms } },
          { kind: "signed", id, signed },
        ]);
      }
      const paid = await client.send(rival, { signal });
      assert.ok(paid.paid);
      const beyondSearch = paid.receipt.finality.header.height + 18 * chain.genesis.blocks_per_slot;
      while ((await client.account(wallet.address, { signal })).finality.header.height < beyondSearch)
        await sleep(250);

      assert.equal(await withdraw("a", customer, "30"), 1);
      await queue.skip(transferId(rival.transfer), { signal });
      assert.equal(await withdraw("a", customer, "30"), 0);
      assert.equal(await balanceOf(customer), "30");
    });
  }

  test("a wrong URL is not taken for a payee with no account", async () => {
    const misled = new Client(chain, [`${nodes[0]}/v1`, ...nodes]);
    assert.equal(await misled.leastFee(Wallet.dev(0).address, { signal }), BigInt(chain.genesis.fees.least));
  });
});
