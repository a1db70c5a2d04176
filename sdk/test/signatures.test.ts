// Signatures that are checked together, or in other threads, are refused exactly as they are one by one.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { Worker } from "node:worker_threads";

import { bls12_381 } from "@noble/curves/bls12-381.js";

import { Chain, Client, type FeedBlock, Invalid, type formats } from "../src/index.js";
import { crypto } from "../src/platform/crypto.node.js";
import { finish } from "../src/steps.js";
import { genesisOf } from "./founders.js";
import { node } from "./node.js";
import { pinned, vectors } from "./pinned.js";

const { G1, G2 } = bls12_381;
const genesis = genesisOf(20);
const shifted = (signature: string, by: typeof G2.Point.BASE) =>
  G2.Point.fromHex(signature).add(by).toHex(true);

async function markedByThread(validators: formats.Validator[]): Promise<number[]> {
  const shared = (length: number) => new Int32Array(new SharedArrayBuffer(4 * length));
  const workerData = { validators, passed: shared(validators.length), taken: shared(1) };
  await once(new Worker(new URL("../src/platform/admitter.js", import.meta.url), { workerData }), "exit");
  return [...workerData.passed];
}

test("a thread passes true keys, and no batch that holds a false one", async () => {
  const [a, b] = genesis.validators as [formats.Validator, formats.Validator];
  assert.deepEqual(await markedByThread(genesis.validators), new Array(20).fill(1));
  const pairs = [
    [{}, { proof_of_possession: a.proof_of_possession }],
    [{}, { vote_key: "c0".padEnd(96, "0"), proof_of_possession: "c0".padEnd(192, "0") }],
    [{}, { vote_key: "ff".repeat(48) }],
    [{}, { network_key: "00".repeat(32) }],
    // Their sum is the true one.
    [
      { proof_of_possession: shifted(a.proof_of_possession, G2.Point.BASE) },
      { proof_of_possession: shifted(b.proof_of_possession, G2.Point.BASE.negate()) },
    ],
  ];
  for (const [ofA, ofB] of pairs)
    assert.deepEqual(
      await markedByThread([
        { ...a, ...ofA },
        { ...b, ...ofB },
      ]),
      [0, 0],
    );
});

test("a genesis that threads help to check is refused for any one rogue key, by its number", async () => {
  assert.equal((await Chain.check(genesis)).id, new Chain(genesis).id);
  for (const number of [1, 19]) {
    const { proof_of_possession } = genesis.validators[0]!;
    const validators = genesis.validators.with(number, {
      ...genesis.validators[number]!,
      proof_of_possession,
    });
    const refusal = new RegExp(`validator ${number} has not proved`);
    assert.throws(() => new Chain({ ...genesis, validators }), refusal);
    await assert.rejects(Chain.check({ ...genesis, validators }), refusal);
  }
});

test("two false certificates whose errors cancel out do not pass together", () => {
  const chain = new Chain(vectors.genesis);
  const [one, other] = pinned("three blocks").blocks.map((block: FeedBlock) => block.justification);
  const forged = [
    { ...one, signature: shifted(one.signature, G2.Point.BASE) },
    { ...other, signature: shifted(other.signature, G2.Point.BASE.negate()) },
  ];
  finish(chain.foreseeing(forged));
  for (const certificate of forged) assert.throws(() => chain.checkQuorum(certificate), Invalid);
});

test("keys that cancel out sign nothing, alone or in a batch", () => {
  const keys = [G1.Point.BASE, G1.Point.BASE.negate()].map((key) => crypto.voteKey(key.toHex(true)));
  const claim = { keys, message: Uint8Array.of(1), signature: "c0".padEnd(192, "0") };
  assert.deepEqual([crypto.areSigned([claim]), crypto.areSigned([claim, claim])], [false, false]);
});

test("a feed checks the certificates of a run of blocks in one batch", async (t) => {
  const url = await node(t, { "/v1/feed": pinned("three blocks"), "/": { code: "not_found" } });
  const [chain, { mock }] = [new Chain(vectors.genesis), t.mock.method(crypto, "areSigned")];
  for await (const { cursor } of new Client(chain, [url]).blocks(chain.firstCursor))
    if (cursor.height === 3) break;
  assert.equal(mock.callCount(), 1);
});
