// The client against nodes that lie, with genuine proofs of the wrong things.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";

import { Client, Forked, Wallet } from "../src/index.js";
import { chain, pinned } from "./pinned.js";

/** A node that answers by the start of the path, and otherwise never. */
async function node(t: TestContext, answers: Record<string, unknown>): Promise<string> {
  const server = createServer((request, response) => {
    const route = Object.keys(answers).find((start) => request.url?.startsWith(start));
    if (route) response.end(JSON.stringify(answers[route]));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a paid transfer is reported paid, whatever the first nodes say", async (t) => {
  const receipt = pinned("a tagged transfer");
  const urls = await Promise.all([
    node(t, { "/": null }),
    node(t, { "/": { status: "pending" } }),
    node(t, { "/": { status: "finalized", receipt: pinned("a leaf with no partner") } }),
    node(t, { "/v1/transfers": { status: "expired" }, "/v1/failures": pinned("expired") }),
    node(t, { "/": { code: "nonce_used", message: "", retry: false } }),
    node(t, { "/": { status: "finalized", receipt } }),
  ]);
  assert.deepEqual(await new Client(chain, urls).send(Wallet.dev(0).sign(receipt.transfer)), {
    paid: true,
    receipt,
  });
});

test("a node that denies an account costs the payer the opening fee, and no more", async (t) => {
  const proof = pinned("a new wallet");
  const feeAt = async (to: string, ...answers: unknown[]) => {
    const client = new Client(chain, await Promise.all(answers.map((answer) => node(t, { "/": answer }))));
    const payment = { to, amount: "5", nonce: "0", last_valid_slot: 9 };
    return (await client.sign(Wallet.dev(0), payment)).transfer.fee;
  };
  const denial = { code: "not_found", message: "", retry: true, fees: { least: "999", opening: "999" } };
  assert.equal(await feeAt(proof.account.address, proof), "1");
  assert.equal(await feeAt(proof.account.address, denial), "11");
  assert.equal(await feeAt(Wallet.dev(9).address, proof, denial), "11");
});

test("no node can hide, repeat or skip a deposit, or hold the client up", async (t) => {
  const feed = (proof: unknown) => node(t, { "/v1/feed": proof });
  const urls = await Promise.all([
    node(t, {}),
    feed({ blocks: [] }),
    ...["a transfer is hidden", "a block is skipped", "a block is repeated", "three blocks"]
      .map(pinned)
      .map(feed),
  ]);
  const amounts = [];
  const client = new Client(chain, urls, { timeoutMs: 0 });
  for await (const { deposits, cursor } of client.deposits(Wallet.dev(1).address, chain.firstCursor)) {
    amounts.push(deposits.map((deposit) => deposit.amount));
    if (cursor.height === 3) break;
  }
  assert.deepEqual(amounts, [[5n], [7n], []]);
});

test("only genuine evidence of a fork stops the client", async (t) => {
  const halted = (about: string) =>
    node(t, { "/v1/evidence": pinned(about), "/": { code: "halted", message: "", retry: false } });
  const urls = await Promise.all(["a culprit too many", "a fork by double vote"].map(halted));
  const next = new Client(chain, urls).blocks(chain.firstCursor).next();
  await assert.rejects(next, (error) => error instanceof Forked && error.verdict.culprits.join() === "1,2");
});

test("a call ends when its signal aborts", async (t) => {
  const client = new Client(chain, [await node(t, {})]);
  await assert.rejects(client.account(Wallet.dev(0).address, { signal: AbortSignal.timeout(50) }), {
    name: "TimeoutError",
  });
});
