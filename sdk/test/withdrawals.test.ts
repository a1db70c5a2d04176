// The withdrawal queue against a running chain, through nodes that censor, lie and freeze. Each test ends by
// reading the whole chain.

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { cpSync, readFileSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";

import { type Block, Cancelled, Chain, Client, FolderJournal, Invalid } from "../src/index.js";
import { type SignedTransfer, type Transfer, Wallet } from "../src/index.js";
import { Withdrawals, transferId } from "../src/index.js";
import { Alarm } from "../src/withdrawals/blocks.js";
import { BATCH_SLOTS } from "../src/withdrawals/marks.js";
import { Watch } from "../src/withdrawals/watch.js";
import { chain, dir, nodes, signal, until } from "./devnet.js";
import { provingOnly } from "./ledger.js";
import { amountsPaidBy, blockOf, client, entriesOf, factsIn, forward, gate } from "./queues.js";
import { journalOf, open, paidBy, paymentGate, saying, sentBy, to } from "./queues.js";

test("a fee that does not get in is raised, and never past the limit", async (t) => {
  const fees = new Set<string>();
  const dear = await paymentGate(t, (transfers, path) => {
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
  const late = await paymentGate(t, (transfers, path) => {
    first ??= transfers[0]!.transfer;
    const hasExpired = chain.slotNow() > first.last_valid_slot + 1;
    return hasExpired ? forward(path, { transfers }) : saying(transfers, { status: "pending" });
  });
  const queue = await open(2, [late], { maxFee: 11n, validSlots: 3 });
  const { transfer } = await queue.pay({ id: "a", to: Wallet.dev(200).address, amount: "5" }, { signal });
  assert.deepEqual([transfer.fee, first?.fee], ["11", "11"]);
  assert.ok(transfer.last_valid_slot > first!.last_valid_slot);
  assert.deepEqual(await paidBy(2), [transfer]);
});

test("an order is paid once though a node calls it expired, and hands it in after it was signed again", async (t) => {
  let kept: SignedTransfer | undefined;
  let isPaid = false;
  const sly = await paymentGate(t, async (transfers, path) => {
    kept ??= transfers[0]!;
    // After one slow answer, a client asks about each transfer by itself. This is its only node, so the lie must end.
    if (!isPaid && transfers.every(({ signature }) => signature === kept!.signature))
      return saying(transfers, { status: "expired" });
    const earlier = kept;
    if ((await client.send(earlier, { signal })).paid) isPaid = true;
    if (isPaid) return forward(path, { transfers });
    // On a busy machine it can really have expired by now. Then the next one is kept.
    if (kept === earlier) kept = transfers[0]!;
    return saying(transfers, { status: "expired" });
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

test("the queue pays for no mark but one seal for each batch, and one for each cancelled order", async () => {
  const [queue, ids] = [await open(23), ["a", "b", "c"]];
  const paying = ids.map((id) => queue.pay({ id, to, amount: "5" }, { signal }));
  await Promise.allSettled([...paying, queue.cancel("a", { signal })]);
  const batches = factsIn(journalOf(23)).filter(({ kind }) => kind === "batch");
  // A busy machine may need more than one, but none is empty.
  assert.ok(batches.every(({ items }) => items.length > 0));
  assert.equal((await sentBy(23)).length, batches.length + ids.length);
});

test("B149: an order is cancelled though cancel is called just before pay", async () => {
  const queue = await open(44);
  const cancelling = queue.cancel("a", { signal });
  const paying = assert.rejects(queue.pay({ id: "a", to, amount: "5" }, { signal }), Cancelled);
  assert.deepEqual(await Promise.all([cancelling, paying]), [true, undefined]);
  assert.deepEqual(await paidBy(44), []);
});

test("a signed order cannot be cancelled", async (t) => {
  const sent = new AbortController();
  const queue = await open(6, [await paymentGate(t, () => sent.abort())]);
  await assert.rejects(queue.pay({ id: "a", to, amount: "5" }, sent), { name: "AbortError" });
  assert.equal(await queue.cancel("a"), false);
});

test("a journal that was lost, or put back from a backup, stops the queue before it pays anything again", async () => {
  const orders = ["a", "b", "c"].map((id) => ({ id, to, amount: "5" }));
  const [journal, backup] = [journalOf(7), join(dir, "backup")];
  const queue = await open(7);
  const { transfer } = await queue.pay(orders[0]!, { signal });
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
  assert.deepEqual(await blockedAt(), { reason: "nonce", nonce: BigInt(transfer.nonce) + 1n });
  assert.equal((await paidBy(7)).length, 2);
});

test("an order whose nonce a stranger took is paid with another, once that transfer is skipped", async (t) => {
  let stranger: SignedTransfer | undefined;
  const racing = await paymentGate(t, async (transfers, path) => {
    stranger ??= Wallet.dev(8).sign({ ...transfers[0]!.transfer, amount: "1" });
    await client.send(stranger, { signal });
    return forward(path, { transfers });
  });
  const blocks: Block[] = [];
  const queue = await open(8, [racing], { onBlocked: (block) => blocks.push(block) });
  const paying = queue.pay({ id: "a", to, amount: "5" }, { signal });
  await until(() => blocks.length > 0);
  assert.deepEqual(blocks[0], { reason: "nonce", nonce: BigInt(stranger!.transfer.nonce) });
  await queue.skip(transferId(stranger!.transfer), { signal });
  assert.ok(Number((await paying).transfer.nonce) > Number(stranger!.transfer.nonce));
  assert.deepEqual(
    (await paidBy(8)).map(({ amount }) => amount),
    ["1", "5"],
  );
});

test("a torn draft is ignored, and a journal that is damaged or is another wallet's is refused", async () => {
  const folder = journalOf(9);
  const receipt = await (await open(9)).pay({ id: "a", to, amount: "5" }, { signal });
  const [, second = "", ...later] = entriesOf(folder)
    .sort()
    .map((name) => join(folder, name));
  const whole = readFileSync(later.at(-1)!);
  writeFileSync(join(folder, "torn.draft"), whole.subarray(0, 100));
  assert.deepEqual(
    await (await open(9)).pay({ id: "a", to, amount: "5" }),
    JSON.parse(JSON.stringify(receipt)),
  );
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

test("B133: paid orders that are asked for again, in any order, share a few reads of the journal", async () => {
  const [wallet, batches, size] = [Wallet.dev(505), 40, 5];
  const opened = { kind: "opened", version: 1, chain: chain.id, address: wallet.address, nonce: "0" };
  const entries = [JSON.stringify([opened])];
  const orders = Array.from({ length: batches * size }, (_, at) => ({
    id: `${at}`,
    to,
    amount: `${at + 1}`,
  }));
  // Neighbours are in different entries.
  for (let batch = 0; batch < batches; batch++) {
    const facts = orders.flatMap((order, at) => {
      const transfer = {
        ...order,
        nonce: `${at}`,
        chain: chain.id,
        from: wallet.address,
        fee: "1",
        last_valid_slot: 9,
      };
      const { id, ...paid } = transfer;
      const receipt = { transfer: paid, finality: { header: { beat: 1 }, descendants: [] } };
      return at % batches === batch
        ? [
            { kind: "ordered", order },
            { kind: "paid", id, receipt },
          ]
        : [];
    });
    entries.push(JSON.stringify(facts));
  }
  let [reads, running, most] = [0, 0, 0];
  const read = async (number: number) => {
    [reads, most] = [reads + 1, Math.max(most, ++running)];
    await new Promise(setImmediate);
    running--;
    return entries[number];
  };
  const proving = provingOnly(chain, 0n, 1);
  const queue = await Withdrawals.open(proving, wallet, { read, create: async () => false }, { maxFee: 64n });
  await queue.pay(orders[0]!);
  reads = 0;
  const receipts = await Promise.all(orders.map((order) => queue.pay(order)));
  assert.deepEqual(
    receipts.map(({ transfer }) => transfer.amount),
    orders.map(({ amount }) => amount),
  );
  assert.deepEqual({ reads, most }, { reads: batches, most: 8 });
});

test("B144: orders that share a signal share one listener, and all end when it aborts", async () => {
  const [mute, stop] = [new Client(chain, nodes), new AbortController()];
  let listeners: number | undefined;
  mute.account = async () => {
    await new Promise(setImmediate);
    listeners ??= getEventListeners(stop.signal, "abort").length;
    stop.abort("stopped");
    throw new Error("the round is over");
  };
  const queue = await Withdrawals.open(mute, Wallet.dev(506), journalOf(506), { maxFee: 64n });
  const paying = Array.from({ length: 100 }, (_, at) => queue.pay({ id: `${at}`, to, amount: "5" }, stop));
  for (const outcome of await Promise.allSettled(paying))
    assert.deepEqual(outcome, { status: "rejected", reason: "stopped" });
  assert.equal(listeners, 1);
});

/** A queue with 100 orders, of which its journal says that they were cancelled. Nothing here asks a node. */
async function cancelledOrders() {
  const ids = Array.from({ length: 100 }, (_, at) => `${at}`);
  const entries: string[] = [];
  const journal = {
    read: async (entry: number): Promise<string | undefined> => entries[entry],
    create: async (entry: number, text: string) => entry === entries.length && entries.push(text) > 0,
  };
  const queue = await Withdrawals.open(client, Wallet.dev(507), journal, { maxFee: 64n });
  entries.push(JSON.stringify(ids.map((id) => ({ kind: "ordered", order: { id, to, amount: "5" } }))));
  entries.push(JSON.stringify(ids.map((id) => ({ kind: "cancelled", id }))));
  assert.equal(await queue.cancel("0"), true);
  return { queue, ids, entries, journal };
}

test("B170: calls for many cancelled orders read the journal no more often than one does", async (t) => {
  const { queue, ids, journal } = await cancelledOrders();
  const { mock } = t.mock.method(journal, "read");
  for (const call of [
    async (id: string) => assert.equal(await queue.cancel(id), true),
    (id: string) => assert.rejects(queue.pay({ id, to, amount: "5" }), Cancelled),
  ]) {
    mock.resetCalls();
    await call("0");
    const forOne = mock.callCount();
    mock.resetCalls();
    await Promise.all(ids.map(call));
    assert.equal(mock.callCount(), forOne);
  }
});

test("B170: a cancel does not rely on a read that began before it", async () => {
  const { queue, entries, journal } = await cancelledOrders();
  let late: Promise<void> | undefined;
  journal.read = async (entry) => {
    const text = entries[entry];
    if (text !== undefined && !late) {
      entries.pop();
      late = assert.rejects(queue.cancel("1"), /gone back/);
    }
    return text;
  };
  assert.equal(await queue.cancel("0"), true);
  assert.ok(late);
  await late;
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
    const { transfer } = await queue.pay(orders[0]!, { signal });
    assert.deepEqual(await paidBy(16), [transfer]);
  });

  test("B112: its firstNonce is far too high, and recover spends nothing on that", async () => {
    await assert.rejects((await open(21, nodes, { firstNonce: 251n })).recover({ signal }), /too wide/);
    assert.deepEqual(await sentBy(21), []);
  });

  test("B113: each seal is paid, and no node proves the wallet again until its batch has expired", async () => {
    const stingy = new Client(chain, nodes);
    let [nonce, beat] = [0, 0];
    stingy.leastFee = async () => 1n;
    stingy.account = async () =>
      ({ account: { balance: "20", nonce: String(nonce) }, finality: { header: { beat } } }) as any;
    stingy.sendAll = async ([seal], onReceipt) => {
      assert.ok(++nonce < 20, "it pays for one seal after another, and says nothing");
      onReceipt({ transfer: seal!.transfer, finality: { header: { beat }, descendants: [] } } as any);
      beat += (BATCH_SLOTS + 2) * chain.genesis.blocks_per_slot;
    };
    assert.deepEqual(await blockOf(502, orders, {}, stingy), { reason: "untaken", nonce: 8n });
  });

  test("B125: the same, and each seal's receipt comes only after a round has missed it", async () => {
    const slow = new Client(chain, nodes);
    let [nonce, beat, asked] = [0, 0, 0];
    slow.leastFee = async () => 1n;
    slow.account = async () =>
      ({ account: { balance: "20", nonce: String(nonce) }, finality: { header: { beat } } }) as any;
    slow.sendAll = async ([seal], onReceipt) => {
      if (++asked === 1) assert.ok(++nonce < 20, "it pays for one seal after another, and says nothing");
      if (asked < 3) return;
      onReceipt({ transfer: seal!.transfer, finality: { header: { beat }, descendants: [] } } as any);
      [asked, beat] = [0, beat + (BATCH_SLOTS + 2) * chain.genesis.blocks_per_slot];
    };
    // The order's own transfers are swallowed.
    const sendSeal = slow.sendAll;
    slow.sendAll = async (all, ...rest) => (all[0]!.transfer.to === to ? undefined : sendSeal(all, ...rest));
    assert.equal((await blockOf(504, orders, {}, slow)).reason, "untaken");
  });

  test("B113: its wallet cannot pay for the seal of recover", async () => {
    const funds = { to: Wallet.dev(503).address, amount: "0", nonce: "0", last_valid_slot: 2 ** 20 };
    await client.send(await client.sign(Wallet.dev(22), funds), { signal });
    await assert.rejects((await open(503)).recover({ signal: AbortSignal.abort() }), { name: "AbortError" });
    assert.deepEqual(await blockOf(503, orders), { reason: "funds", orders: ["a"] });
  });

  test("no node passes its transfers on", async (t) => {
    const censor = new Client(chain, [await gate(t, (batch) => saying(batch, { status: "pending" }))]);
    assert.deepEqual(await blockOf(17, orders, {}, censor), { reason: "untaken", nonce: 0n });
  });

  test("the nodes pass on its seals, and none of its orders", async (t) => {
    const censor = new Client(chain, [await paymentGate(t, (batch) => saying(batch, { status: "pending" }))]);
    assert.equal((await blockOf(19, orders, {}, censor)).reason, "untaken");
  });

  test("its wallet cannot pay for the marks that cancel an order", async () => {
    const funds = { to: Wallet.dev(501).address, amount: "1", nonce: "0", last_valid_slot: 2 ** 20 };
    await client.send(await client.sign(Wallet.dev(20), funds), { signal });
    assert.deepEqual(await blockOf(501, orders), { reason: "funds", orders: ["a"] });
    assert.equal(await (await open(501)).cancel("a", { signal }), false);
    assert.deepEqual(await sentBy(501), []);
  });

  test("no new block is final, once that has lasted", async () => {
    const { address } = Wallet.dev(18);
    const proof = await client.account(address, { signal });
    const stuck = {
      chain,
      chainOf: () => chain,
      account: (_: string, { onMiss }: any) => Promise.reject(onMiss(proof)),
    };
    const watch = new Watch(stuck as unknown as Client, address);
    for (let round = 0; round < 2; round++) await assert.rejects(watch.prove(0, signal));
    const said: Block[] = [];
    const alarm = new Alarm((block) => said.push(block));
    for (let round = 0; round < 20; round++)
      if (watch.obstacle === "stalled") alarm.note({ reason: "stalled" });
    assert.deepEqual(said, [{ reason: "stalled" }]);
  });
});
