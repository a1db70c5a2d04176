// The SDK against the vectors of version 4. vectors.test.ts has those of version 3.

import assert from "node:assert/strict";
import { test } from "node:test";

import { bytesToHex } from "@noble/hashes/utils.js";

import { room, slotClosedBy, slotOf } from "../src/calendar.js";
import { inDomain } from "../src/encoding.js";
import { Genesis, Header, Terms } from "../src/formats.js";
import { Chain, Invalid, checkpointOf, parseJson, verifyAccount, verifyEvidence } from "../src/index.js";
import { chainOf, verifyFailure, verifyFeed, verifyReceipt } from "../src/index.js";
import * as fromNodes from "../src/proofs.js";
import { readVectors, vectors as old } from "./pinned.js";

const vectors = readVectors("vectors-4.json");
const chain = new Chain(vectors.genesis);
const verifiers: Record<string, (chain: Chain, proof: unknown) => unknown> = {
  receipt: verifyReceipt,
  balance: verifyAccount,
  failure: verifyFailure,
  evidence: verifyEvidence,
  feed: verifyFeed,
};

function judge(valid: boolean, verify: () => unknown): void {
  if (valid) verify();
  else assert.throws(verify, Invalid);
}

test("every signed byte, and the calendar, are as pinned", () => {
  assert.equal(bytesToHex(inDomain("tessel/genesis", Genesis, vectors.genesis)), vectors.genesis_bytes);
  assert.equal(chain.id, vectors.chain);
  for (const { header, bytes, hash } of vectors.headers) {
    assert.equal(bytesToHex(inDomain("tessel/header4", Header, header)), bytes);
    assert.equal(checkpointOf(header).hash, hash);
  }
  for (const { statement, bytes } of vectors.statements)
    assert.equal(bytesToHex(chain.message(statement)), bytes);
  for (const row of vectors.calendar) {
    assert.deepEqual(
      [slotOf(row, row.beat), slotClosedBy(row, row.beat), room(row, row.parent_beat, row.beat)],
      [row.slot, row.closes_slot, row.room],
    );
  }
});

test("a genesis has the fields of its version, within their limits, and asks for nothing that has no rule", () => {
  const bad = [
    { version: 3 },
    { seats: undefined },
    { rules: 11 },
    { blocks_per_slot: 41 },
    { slot_bytes: 39_999 },
    { slot_bytes: 80_000_001 },
    { epoch_slots: 1 },
    { deposit: "1" },
    { seats: 1 },
  ];
  for (const change of bad) judge(false, () => new Chain({ ...vectors.genesis, ...change }));
  judge(false, () => new Chain({ ...old.genesis, slot_bytes: 2_000_000 }));
  assert.equal(new Chain({ ...vectors.genesis, blocks_per_slot: 40, slot_bytes: 80_000_000 }).beatMs, 100);
});

for (const { kind, about, valid, proof } of vectors.proofs) {
  test(`${kind}, ${about}: ${valid ? "valid" : "refused"}`, () => {
    judge(valid, () => verifiers[kind]!(chain, proof));
    if (proof.version) judge(false, () => verifiers[kind]!(chain, { ...proof, version: 3 }));
  });
}

for (const { about, valid, genesis, proof } of vectors.files) {
  test(`a file, ${about}: ${valid ? "valid" : "refused"}`, () =>
    judge(valid, () => verifyReceipt(genesis ? new Chain(parseJson(genesis)) : chain, parseJson(proof))));
}

const later = readVectors("vectors-handovers.json");
const founded = new Chain(later.genesis);
const saved = (about: string) =>
  later.proofs.find((vector: { about: string }) => vector.about === about).proof;

for (const { kind, about, valid, proof } of later.proofs) {
  test(`after a handover, ${kind}, ${about}: ${valid ? "valid" : "refused"}`, () =>
    judge(valid, () => verifiers[kind]!(founded, proof)));
}

test("a saved proof gives the chain in its epoch, and is returned with its handovers", () => {
  assert.equal(bytesToHex(inDomain("tessel/terms", Terms, later.terms.terms)), later.terms.bytes);
  const receipt = saved("after every founder has left");
  const last = chainOf(founded, receipt);
  assert.deepEqual(
    [last.epoch.number, [...last.epoch.validators.keys()], last.beatMs],
    [2, [4, 5, 8, 9], 200],
  );
  assert.deepEqual(verifyReceipt(last, saved("after one handover")), saved("after one handover"));
  assert.deepEqual(verifyEvidence(founded, saved("a fork among newcomers")), {
    culprits: [5, 8],
    fork: true,
  });
  const { cursor } = verifyFeed(founded, saved("three epochs from the genesis"));
  assert.deepEqual(cursor.epoch, { number: 2, origin: last.origin.hash });
  for (const handovers of [[], null, {}])
    judge(false, () =>
      verifyReceipt(founded, { ...saved("a closing block, final through trailing ones"), handovers }),
    );
});

test("a proof from a node may not bring handovers of its own, in place of those that the client holds", () => {
  const { sender } = saved("expired by the new calendar").reason;
  verifyAccount(founded, sender);
  judge(false, () => fromNodes.verifyAccount(founded, sender));
});
