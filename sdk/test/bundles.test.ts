// The compact answer to a batch, from a running chain and from a node that edits it.

import assert from "node:assert/strict";
import type { IncomingMessage } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { statusesIn } from "../src/bundles.js";
import { Client, Invalid, type Receipt, type SignedTransfer, Wallet, verifyReceipt } from "../src/index.js";
import { finish } from "../src/steps.js";
import { treeOf, unbundling } from "../src/tree.js";
import { chain, nodes, signal } from "./devnet.js";
import { node } from "./node.js";
import { client, forward, quiet, to } from "./queues.js";

const COMPACT = "application/json; form=compact";

const sign = (nonce: number, amount = "5"): SignedTransfer =>
  Wallet.dev(1).sign({
    chain: chain.id,
    to,
    amount,
    fee: "1",
    nonce: `${nonce}`,
    last_valid_slot: 100_000,
    ...(nonce % 2 ? { tag: "7" } : {}),
  });

const paid = Array.from({ length: 60 }, (_, nonce) => sign(nonce));
const receipts: Receipt[] = [];
await client.sendAll(paid, (receipt) => receipts.push(receipt), { signal });
/** One is there twice. */
const batch = [...paid.filter((_, at) => at % 3 > 0), paid[1]!];

/** A node's answer, once it has settled every transfer. */
async function settled(transfers: SignedTransfer[], accept: string): Promise<any> {
  for (;;) {
    const request = { method: "POST", headers: { accept }, body: JSON.stringify({ transfers }), signal };
    const text = await (await fetch(`${nodes[0]}/v1/transfers/batch`, request)).text();
    if (!/"pending"|"retry":true/.test(text)) return JSON.parse(text);
    await sleep(100);
  }
}

/** Verifies a receipt that has come with no handovers. */
function verified(receipt: Receipt): Receipt {
  const { handovers }: any = receipts.find(({ transfer }) => transfer.nonce === receipt.transfer.nonce) ?? {};
  return verifyReceipt(chain, JSON.parse(JSON.stringify({ ...receipt, handovers })));
}

const truth = await settled(batch, COMPACT);

test("a compact answer gives the receipts and refusals of a plain one", async () => {
  for (const receipt of receipts) verifyReceipt(chain, JSON.parse(JSON.stringify(receipt)));
  const mixed = [sign(0, "6"), ...batch];
  const [{ updates }, { transfers }] = [await settled(mixed, COMPACT), await settled(mixed, "*/*")];
  // A block may have several proofs.
  const gist = ({ status, code, receipt }: any) =>
    receipt ? { ...verified(receipt), finality: receipt.finality.header } : { status, code };
  assert.deepEqual(finish(statusesIn(updates, mixed)).map(gist), transfers.map(gist));
  assert.equal(transfers[0].code, "nonce_used");
});

test("the client asks for it, and takes no receipt of a transfer that a bundle does not hold", async (t) => {
  const asked = new Set<string | undefined>();
  const url = await node(t, {
    "/v1/transfers/batch": ({ headers }: IncomingMessage) => (asked.add(headers.accept), truth),
    "/": ({ url }: IncomingMessage) => forward(url!),
  });
  const believed: string[] = [];
  const believe = ({ transfer }: Receipt) => void believed.push(transfer.nonce);
  await new Client(chain, [url], quiet).sendAll(batch, believe, { signal });
  assert.deepEqual([[...asked], believed.splice(0).length], [[COMPACT], batch.length - 1]);

  const caught = new AbortController();
  const onTrouble = (_: string, trouble: unknown) =>
    /does not hold/.test(`${trouble}`) && caught.abort(trouble);
  const options = { signal: AbortSignal.any([signal, caught.signal]) };
  await assert.rejects(
    new Client(chain, [url], { onTrouble }).sendAll(batch.with(2, sign(99)), believe, options),
  );
  assert.ok(caught.signal.aborted);
  assert.ok(!believed.includes("99"));
});

test("a bundle's siblings are those above none of its transfers, from the leaves up", () => {
  const transfers = paid.slice(0, 11).map(({ transfer }) => transfer);
  const tree = treeOf(transfers);
  const leaves = [10, 2, 3, 5].map((index) => ({ index, transfer: transfers[index]! }));
  const siblings = [tree.path(5)[0]!, tree.path(2)[1]!, tree.path(5)[1]!, tree.path(10)[0]!];
  const paths = leaves.map(({ index }) => tree.path(index));
  assert.deepEqual(finish(unbundling(leaves, 11, siblings)), paths);
  assert.throws(() => finish(unbundling(leaves, 11, siblings.slice(1))), /too few/);
  assert.throws(() => finish(unbundling(leaves, 11, [...siblings, siblings[0]!])), /too many/);
});

test("whatever stands in place of any one value, an answer is invalid or proves only what was paid", async () => {
  const ODD = [null, -1, 0, 1, 1.5, 2 ** 32 - 1, 2 ** 32, "", "00".repeat(32), [], [0], [null], {}];
  const few = batch.slice(0, 3);
  const { updates } = await settled(few, COMPACT);
  const [line] = updates[0].lines;
  updates[0].repeats = [{ line, transfer: { ...few[line]!.transfer } }];
  const check = () => {
    const statuses: any[] = finish(statusesIn(updates, few));
    for (const [at, { receipt }] of statuses.entries())
      assert.deepEqual(verified(receipt).transfer, few[at]!.transfer);
  };
  const spoil = (holder: any) => {
    for (const [name, value] of Object.entries(holder)) {
      for (const odd of ODD) {
        holder[name] = odd;
        try {
          check();
        } catch (error) {
          if (!(error instanceof Invalid)) throw error;
        }
      }
      holder[name] = value;
      if (typeof value === "object" && value !== null && name !== "finality") spoil(value);
    }
  };
  spoil(updates);
  check();
});
