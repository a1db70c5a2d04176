// The browser's bundle has other arithmetic and another HTTP client. browser.drill.ts runs it in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";

import { listen, node } from "./node.js";
import { pinned, readVectors, vectors } from "./pinned.js";

const web: typeof import("../src/browser.js") = await import(
  String(new URL("../tessel.browser.js", import.meta.url))
);

test("it judges every pinned proof as the node does, and signs the pinned bytes", () => {
  const { verifyReceipt: receipt, verifyAccount: balance, verifyFailure: failure } = web;
  const verifiers: any = { receipt, balance, failure, evidence: web.verifyEvidence, feed: web.verifyFeed };
  const judge = (valid: boolean, verify: () => unknown) =>
    valid ? verify() : assert.throws(verify, web.Invalid);
  for (const name of ["vectors.json", "vectors-4.json", "vectors-handovers.json"]) {
    const { genesis, proofs, files = [] } = readVectors(name);
    const chain = new web.Chain(genesis);
    for (const { kind, valid, proof } of proofs) judge(valid, () => verifiers[kind](chain, proof));
    for (const { valid, genesis, proof } of files)
      judge(valid, () =>
        receipt(genesis ? new web.Chain(web.parseJson(genesis)) : chain, web.parseJson(proof)),
      );
  }
  for (const { transfer, signature } of vectors.transfers)
    assert.equal(web.Wallet.dev(0).sign(transfer).signature, signature);
});

test("its client follows no redirect, and reads no answer beyond the limit", async (t) => {
  const proof = pinned("a new wallet");
  const honest = await node(t, { "/": proof });
  const redirecting = await listen(t, (_, response) => response.writeHead(307, { location: honest }).end());
  const wordy = await listen(t, (_, response) => response.end(JSON.stringify(proof).padEnd(2 << 20)));
  const nodes = new web.Nodes(
    new web.Chain(vectors.genesis),
    [redirecting, wordy, honest],
    300_000,
    () => {},
  );
  const answers = [0, 1, 2].map((node) =>
    nodes.once(node, undefined, (ask) => ask("/v1/accounts/any/proof")),
  );
  assert.deepEqual(await Promise.all(answers), [undefined, undefined, proof]);
});

test("B721: a page that is closed before it saves its cursor remembers a fork", async (t) => {
  const items = new Map([["another program's", "{"]]);
  const localStorage = {
    get length() {
      return items.size;
    },
    key: (at: number) => [...items.keys()][at],
    getItem: items.get.bind(items),
    setItem: items.set.bind(items),
  };
  Object.defineProperty(globalThis, "localStorage", { value: localStorage, configurable: true });
  t.after(() => Reflect.deleteProperty(globalThis, "localStorage"));
  const notFound = { code: "not_found", message: "", retry: true };
  const witness = { "/v1/evidence": pinned("a fork by double vote"), "/": notFound };
  const urls = [await node(t, { "/v1/feed": pinned("three blocks"), "/": notFound }), await node(t, witness)];
  for (const evidence of [witness["/v1/evidence"], notFound]) {
    witness["/v1/evidence"] = evidence;
    const chain = new web.Chain(vectors.genesis);
    const feed = new web.Client(chain, urls, { onTrouble() {} }).blocks(chain.firstCursor);
    t.after(() => feed.return(undefined));
    await assert.rejects(feed.next(), web.Forked);
  }
});
