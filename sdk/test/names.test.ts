// B94: names whose servers are silent.

import assert from "node:assert/strict";
import dns from "node:dns";
import { type TestContext, test } from "node:test";

import { Nodes } from "../src/nodes.js";
import { node } from "./node.js";
import { chain } from "./pinned.js";

/** Like Node.js, it looks up two names at a time. A silent one keeps its place, and all else waits behind two. */
function resolver(t: TestContext) {
  let silent = 0;
  const lookUp = (host: string, { all }: dns.LookupOptions, done: (...answer: unknown[]) => void) => {
    if (host.startsWith("silent")) silent++;
    else if (silent >= 2) waiting.push(host);
    else setImmediate(done, null, all ? [{ address: "127.0.0.1", family: 4 }] : "127.0.0.1", 4);
  };
  const waiting: string[] = [];
  t.mock.method(dns, "lookup", lookUp);
  return waiting;
}

test("B94: silent names keep no living one from being reached", { timeout: 300_000 }, async (t) => {
  const living = (await node(t, { "/": {} })).replace("127.0.0.1", "living.test");
  const [waiting, over] = [resolver(t), new AbortController()];
  t.after(() => over.abort());
  const nodes = new Nodes(chain, [living, "http://silent-1.test", "http://silent-2.test"], 3_600_000);
  const ask = (node: number) => nodes.once(node, over.signal, (ask) => ask("/")).catch(() => {});

  for (const node of [1, 1, 1]) ask(node);
  const first = ask(0);
  assert.deepEqual(waiting, []);
  assert.deepEqual(await first, {});

  // Two take both places. Calls at once need new connections, which go to the address that the name last had.
  ask(2);
  assert.deepEqual(await Promise.all([0, 0, 0].map(ask)), [{}, {}, {}]);
  assert.deepEqual(waiting, ["living.test"]);
});
