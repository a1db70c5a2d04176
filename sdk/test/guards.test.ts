// What a caller could get wrong without being told.

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";

import {
  Chain,
  Client,
  Invalid,
  nonceOfOrder,
  proxyFor,
  requestUri,
  taggedAddress,
  verifyReceipt,
} from "../src/index.js";
import { node } from "./node.js";
import { chain, pinned, walletOf } from "./pinned.js";

test("B726: an expected field is checked though it is a getter or inherited", () => {
  const receipt = pinned("a tagged transfer");
  class Row {
    get amount(): string {
      return "999";
    }
  }
  for (const expected of [
    new Row(),
    Object.create({ tag: "1" }),
    Object.defineProperty({}, "to", { value: walletOf(9).address }),
  ])
    assert.throws(() => verifyReceipt(chain, receipt, expected), Invalid);
  for (const expected of [undefined, new Map([["amount", "999"]]), Promise.resolve({ amount: "999" })])
    assert.throws(() => verifyReceipt(chain, receipt, expected as object), TypeError);
});

test("B727: the pasted address of a wallet that a devnet funds is refused on a real chain", () => {
  const real = new Chain({ ...chain.genesis, name: "mainnet" });
  for (let number = 0; number < 1000; number++)
    assert.throws(() => requestUri(real, { to: walletOf(number).address }), /anyone can derive/);
});

test("known_b727: that of a later development wallet is not", () => {
  const real = new Chain({ ...chain.genesis, name: "mainnet" });
  assert.doesNotThrow(() => requestUri(real, { to: walletOf(1000).address }));
});

test("B626: sendAll says why a node does not take a transfer", async (t) => {
  const url = await node(t, { "/": { transfers: [{ status: "refused", code: "fee_too_low" }] } });
  const told = new AbortController();
  const timer = setTimeout(() => told.abort(), 30_000);
  t.after(() => clearTimeout(timer));
  const client = new Client(chain, [url], { onTrouble: (_, why) => told.abort(why) });
  const signed = walletOf(0).sign(pinned("a tagged transfer").transfer);
  await assert.rejects(
    client.sendAll([signed], () => {}, told),
    /fee_too_low/,
  );
});

test("B629: HTTP_PROXY is ignored, as curl and the command line ignore it", (t) => {
  const { env } = process;
  t.after(() => (process.env = env));
  process.env = { HTTP_PROXY: "127.0.0.1:2", HTTPS_PROXY: "127.0.0.1:2" };
  const isProxied = (scheme: string) => proxyFor(new URL(`${scheme}://127.0.0.1:3`), t.signal) !== undefined;
  assert.deepEqual(["http", "https"].map(isProxied), [false, true]);
});

test("B629: a feed leaves nothing on its caller's signal", async (t) => {
  const [{ signal }, any] = [new AbortController(), t.mock.method(AbortSignal, "any")];
  const url = await node(t, { "/v1/feed": pinned("three blocks"), "/": { code: "not_found" } });
  for await (const _ of new Client(chain, [url]).blocks(chain.firstCursor, { signal })) break;
  // Node.js 20 keeps an entry on each signal that was ever given to that.
  assert.ok(any.mock.calls.every(({ arguments: [sources] }) => !sources.includes(signal)));
  assert.deepEqual(getEventListeners(signal, "abort"), []);
});

test("B2006: no float that has lost digits, and no list, passes for a whole number", () => {
  const receipt = pinned("a tagged transfer");
  const { to, amount } = receipt.transfer;
  assert.equal(taggedAddress(to, 42 as any), taggedAddress(to, 42n));
  for (const tag of [2 ** 53 + 2, [5], false, null] as any[]) {
    assert.throws(() => taggedAddress(to, tag), Invalid);
    assert.throws(() => nonceOfOrder(tag), Invalid);
  }
  assert.throws(() => verifyReceipt(chain, receipt, { amount: [amount] as any }), Invalid);
});
