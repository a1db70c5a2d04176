// The contract on headers of version 4.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Chain, type Header, checkpointOf } from "tessel-sdk";

import { Bridge } from "../src/bridge.js";
import { entriesOf } from "../src/calldata.js";
import { startEvm } from "./evm.js";
import { Forge, noise } from "./forge.js";
import { outcome, termsWith } from "./scene.js";

const vectors = JSON.parse(readFileSync(new URL("../../../docs/vectors-4.json", import.meta.url), "utf8"));
const evm = await startEvm();

type Extension = NonNullable<Header["extension"]>;
const plain: Extension = { epoch: 0, registry: noise("registry"), role: { kind: "plain" } };
const closing: Extension = { ...plain, role: { kind: "closing", terms: noise("terms") } };
const trailing: Extension = { ...plain, role: { kind: "trailing" } };

async function deploy(chain: Chain): Promise<Bridge> {
  const keys = entriesOf(chain.genesis);
  const { bridge } = await Bridge.create(chain, evm.signer, termsWith(0), keys);
  await bridge.enroll(keys);
  return bridge;
}

function forgeOf(blocks_per_slot: number, slot_bytes: number): Forge {
  const { validators: _, ...genesis } = vectors.genesis;
  return new Forge([1n], { ...genesis, blocks_per_slot, slot_bytes });
}

test("the pinned receipts' blocks are judged as they are marked", async () => {
  const receipts = vectors.proofs.filter(({ kind }: { kind: string }) => kind === "receipt");
  assert.ok(receipts.length >= 7);
  for (const { about, valid, proof } of receipts) {
    const bridge = await deploy(new Chain(vectors.genesis));
    assert.equal((await outcome(bridge.accept(proof.finality))) === "succeeded", valid, about);
  }
});

test("the fields are found after an extension of any length, and a trailing block is refused", async () => {
  const forge = forgeOf(4, 2_000_000);
  const options = [{}, { heard: "01" }, { reserved: noise(1) }, { heard: "01", reserved: noise(1) }];
  for (const [at, more] of options.entries()) {
    const bridge = await deploy(forge.chain);
    const first = forge.header(undefined, [], { extension: { ...closing, ...more }, height: 10 * at + 1 });
    const child = (extension: Extension) => forge.header(first, [], { extension: { ...extension, ...more } });
    assert.equal(await outcome(bridge.accept(forge.finality([first, child(plain)]))), "WrongRole");
    assert.equal(await outcome(bridge.accept(forge.finality([child(trailing)]))), "WrongRole");
    await bridge.accept(forge.finality([first, child(trailing)]));
    assert.equal(await bridge.read<string>("hashAt", first.height), `0x${checkpointOf(first).hash}`);
  }
});

test("a descendant may fill its room to the byte, by the pinned calendar", async () => {
  const bridges = new Map<number, Bridge>();
  for (const [height, row] of vectors.calendar.entries()) {
    const forge = forgeOf(row.blocks_per_slot, row.slot_bytes);
    const bridge = bridges.get(row.blocks_per_slot) ?? (await deploy(forge.chain));
    bridges.set(row.blocks_per_slot, bridge);
    const parent = forge.header(undefined, [], { extension: plain, beat: row.parent_beat, height });
    const withBody = (bytes: number) => {
      const child = forge.header(parent, [], {
        extension: plain,
        beat: row.beat,
        body: { root: noise(0), bytes },
      });
      return outcome(bridge.accept(forge.finality([parent, child])));
    };
    const verdicts = [await withBody(row.room + 1), await withBody(row.room)];
    assert.deepEqual(verdicts, ["BodyOverItsRoom", "succeeded"], JSON.stringify(row));
  }
});
