// Payments that the running chain will never take as they stand.

import assert from "node:assert/strict";
import { test } from "node:test";

import { type Block, Blocked, Client, Payer, Wallet, Withdrawals, nonceOfOrder } from "../src/index.js";
import { chain, nodes, signal } from "./devnet.js";
import { listen } from "./node.js";
import { amountsPaidBy, client, journalOf, open, quiet, relay, to } from "./queues.js";

const strict = Wallet.dev(40).address;
const { finality } = await new Payer(client, Wallet.dev(40)).set({ requireTag: true }, { signal });
// The requirement begins three slots later.
await client.account(strict, {
  signal,
  minBeat: (client.slotOf(finality.header) + 5) * chain.epoch.parameters.blocks_per_slot,
});

const orders = [to, strict, to].map((to, at) => ({ id: `w${at}`, to, amount: `${at + 1}` }));
const untagged = { reason: "refused", code: "tag_missing", orders: ["w1"] };

test("B2014: an order that lacks its payee's tag is named, takes no nonce, and can be cancelled", async () => {
  const queue = await open(1, nodes, { onBlocked: undefined as any });
  const ends = await Promise.allSettled(orders.map((order) => queue.pay(order, { signal })));
  assert.deepEqual(
    ends.map((end) => end.status === "rejected" && end.reason instanceof Blocked && end.reason.block),
    [false, untagged, false],
  );
  const [, , last] = ends as PromiseFulfilledResult<any>[];
  assert.equal(last!.value.transfer.nonce, "2");
  assert.equal(await queue.cancel("w1", { signal }), true);
  await queue.pay({ ...orders[1]!, id: "with its tag", tag: "7" }, { signal });
  assert.deepEqual(await amountsPaidBy(1), ["1", "3", "2"]);
});

test("B2014: so is one whose payee asks for tags only after it was looked up, and the others follow", async () => {
  const [early, blocks] = [new Client(chain, nodes, quiet), [] as Block[]];
  early.leastFees = (payees) => client.leastFees(payees, { signal });
  const onBlocked = (block: Block) => blocks.push(block);
  const queue = await Withdrawals.open(early, Wallet.dev(2), journalOf(2), { maxFee: 64n, onBlocked });
  const [first, refused, last] = orders.map((order) => queue.pay(order, { signal }));
  const cancelled = assert.rejects(refused!, { name: "Cancelled" });
  await Promise.all([first, last]);
  assert.deepEqual(
    blocks.find(({ reason }) => reason === "refused"),
    untagged,
  );
  while (!(await queue.cancel("w1", { signal })));
  await cancelled;
  assert.deepEqual(await amountsPaidBy(2), ["1", "3"]);
});

test("B2014: an order that would take a spending key's reserve waits for funds, and holds up no other", async () => {
  const [owner, key] = [Wallet.dev(3), Wallet.dev(41)];
  const { finality } = await new Payer(client, owner).set({ spendingKey: key.address }, { signal });
  const minBeat = (client.slotOf(finality.header) + 1) * chain.epoch.parameters.blocks_per_slot;
  const { balance } = (await client.account(owner.address, { signal, minBeat })).account;
  const queue = await Withdrawals.open(client, key.spendingFrom(owner.address), journalOf(3), {
    maxFee: 64n,
  });
  const all = queue.pay({ id: "all", to, amount: String(BigInt(balance) - 2n) }, { signal });
  await Promise.all([
    assert.rejects(all, { block: { reason: "funds", orders: ["all"] } }),
    queue.pay({ id: "little", to, amount: "1" }, { signal }),
  ]);
});

test("B2016: sending an order that has expired ends, and says to sign it again", async () => {
  await new Payer(client, Wallet.dev(4)).set({ orders: true }, { signal });
  const terms = { chain: chain.id, to, amount: "5", fee: "50", nonce: nonceOfOrder(7) };
  const expired = Wallet.dev(4).sign({ ...terms, last_valid_slot: 0 });
  await assert.rejects(client.send(expired, { signal }), {
    code: "expired",
    message: /again with the same number/,
  });
  const paid = await client.send(Wallet.dev(4).sign({ ...terms, last_valid_slot: chain.slotNow() + 900 }), {
    signal,
  });
  assert.deepEqual([paid.paid, (await client.send(expired, { signal })).paid], [true, true]);
});

test("B2122: orders are not allowed while the mark of old ones cannot be looked up", async (t) => {
  const wallet = Wallet.dev(5);
  const gateway = await listen(t, async (request, response) => {
    if (request.url!.endsWith("/proof") && !request.url!.includes(wallet.address))
      return response.writeHead(403).end();
    return response.end(JSON.stringify(await relay(request)));
  });
  const payer = new Payer(new Client(chain, [gateway], quiet), wallet);
  await assert.rejects(payer.set({ orders: true }, { signal }), { code: "unauthorized" });
});
