// Names whose servers are silent, and names with several addresses.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { type AddressInfo, connect } from "node:net";
import { type TestContext, test } from "node:test";
import { Worker } from "node:worker_threads";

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

/** A server whose queue of connections is full until it is woken, so that a call to it goes unanswered. */
const DEAF = `
  const { parentPort, workerData } = require("node:worker_threads");
  const server = require("node:http").createServer((_, response) => response.end("{}"));
  server.listen({ host: "127.0.0.1", port: 0, backlog: 1 }, () => {
    parentPort.postMessage(server.address());
    Atomics.wait(workerData, 0, 0);
  });`;

test(
  "B1323: a slow address is still heard after the name's next has failed",
  { timeout: 300_000 },
  async (t) => {
    const alarm = new Int32Array(new SharedArrayBuffer(4));
    const server = new Worker(DEAF, { eval: true, workerData: alarm });
    t.after(() => server.terminate());
    const [{ port }] = (await once(server, "message")) as [AddressInfo];
    const queued = [0, 1].map(() => connect(port, "127.0.0.1"));
    t.after(() => queued.forEach((it) => it.destroy()));
    await Promise.all(queued.map((it) => once(it, "connect")));

    // Nothing listens at the second.
    const addresses = ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }));
    t.mock.method(dns, "lookup", (_: string, __: object, done: (...answer: unknown[]) => void) => {
      setImmediate(done, null, addresses);
      setTimeout(() => (Atomics.store(alarm, 0, 1), Atomics.notify(alarm, 0)), 600);
    });
    const nodes = new Nodes(chain, [`http://far.test:${port}`], 3_600_000);
    assert.deepEqual(await nodes.once(0, undefined, (ask) => ask("/")), {});
  },
);
