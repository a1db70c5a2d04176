// The feed's choice of node, on a made-up clock.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Pacer } from "../src/pacer.js";

type Page = { coveredMs: number; tookMs: number };
const HANGS = { coveredMs: 0, tookMs: 22_000 };
const FAILS_AT_ONCE = { coveredMs: 0, tookMs: 250 };

/** The share of an hour that a feed which is far behind spends on the last of these nodes. */
function shareOfLast(nodes: Page[]): number {
  const pacer = new Pacer(nodes.length);
  let [nowMs, lastMs] = [0, 0];
  while (nowMs < 3_600_000) {
    const page = nodes[pacer.node] as Page;
    nowMs += page.tookMs;
    if (pacer.node === nodes.length - 1) lastMs += page.tookMs;
    pacer.judge({ ...page, caughtUp: false }, nowMs);
  }
  return lastMs / nowMs;
}

test("a fast node gets nearly all the time, even beside one that barely beats the clock", () => {
  const doles = { coveredMs: 20_000, tookMs: 19_000 };
  assert.ok(shareOfLast([HANGS, doles, { coveredMs: 20_000, tookMs: 2000 }]) > 0.98);
});

test("where no node is fast, the fastest gets most of the time", () => {
  for (const bad of [HANGS, FAILS_AT_ONCE, { coveredMs: 1000, tookMs: 22_000 }]) {
    assert.ok(shareOfLast([bad, { coveredMs: 3000, tookMs: 2000 }]) > 0.85, JSON.stringify(bad));
  }
});

test("a feed that has caught up keeps its node", () => {
  const pacer = new Pacer(2);
  pacer.judge({ coveredMs: 4000, tookMs: 4100, caughtUp: true }, 4100);
  assert.equal(pacer.node, 0);
});
