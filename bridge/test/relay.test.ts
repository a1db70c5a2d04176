// The relayer after a reorganization of the EVM chain.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import type { Client } from "tessel-sdk";

import { relay } from "../src/relay.js";
import { startEvm } from "./evm.js";
import { forge, RECIPIENT, Scene } from "./scene.js";

const evm = await startEvm();

test("a waiting deposit whose tag is no longer registered holds up no other", async (t) => {
  const [scene, folder] = [await Scene.set(evm), mkdtempSync(join(tmpdir(), "tessel-relay-"))];
  t.after(() => rmSync(folder, { recursive: true }));
  const [file, cursor] = [join(folder, "progress.json"), forge.chain.firstCursor];
  const deposits = scene.deposits({ tag: String(scene.tag ^ 1n) });
  const waiting = [0, 1].map((index) => forge.receipt(deposits, index));
  writeFileSync(file, JSON.stringify({ bridge: scene.bridge.address, cursor, waiting }));
  const oneEmptyBlock = { blocks: () => [{ block: { transfers: [] }, cursor }] } as unknown as Client;

  const lines: string[] = [];
  await relay(scene.bridge, oneEmptyBlock, { file, leastAmount: 1n, log: (line) => lines.push(line) });
  assert.match(lines[0] ?? "", /not registered/);
  assert.equal(await scene.bridge.read("balanceOf", RECIPIENT), 5n);
  assert.deepEqual(JSON.parse(readFileSync(file, "utf8")).waiting, []);
});
