// Connections that are kept open between requests.

import assert from "node:assert/strict";
import type { Socket } from "node:net";
import { test } from "node:test";

import { Nodes } from "../src/nodes.js";
import { listen } from "./node.js";
import { chain } from "./pinned.js";

test("a request whose idle connection has just been closed is made again on a new one", async (t) => {
  const used = new Set<Socket>();
  let answers = 2;
  const url = await listen(t, ({ socket }, response) => {
    if (used.has(socket) || answers-- <= 0) socket.resetAndDestroy();
    else response.end("{}");
    used.add(socket);
  });
  const nodes = new Nodes(chain, [url], 3_600_000);
  const ask = () => nodes.once(0, undefined, (ask) => ask("/"));
  assert.deepEqual([await ask(), await ask()], [{}, {}]);
  assert.equal(await ask(), undefined);
  assert.equal(used.size, 3);
});
