// An absent field may be left out or be null, and no verdict may depend on which.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  Chain,
  Invalid,
  verifyAccount,
  verifyEvidence,
  verifyFailure,
  verifyFeed,
  verifyReceipt,
} from "../src/index.js";
import { readVectors } from "./pinned.js";

const verifiers: Record<string, (chain: Chain, proof: unknown) => unknown> = {
  receipt: verifyReceipt,
  balance: verifyAccount,
  failure: verifyFailure,
  evidence: verifyEvidence,
  feed: verifyFeed,
};

/** By a field that only that type has. */
const OPTIONAL: Record<string, string[]> = {
  last_valid_slot: ["tag"],
  transfers_root: ["extension", "parent_certificate"],
  registry: ["heard", "reserved"],
  account: ["settings"],
  takes_orders: ["tags_from", "spending_key"],
  charges: ["epoch"],
};

/** Each copy in which one absent field has its other spelling. */
function* respellings(value: any): Generator<unknown> {
  if (typeof value !== "object" || value === null) return;
  for (const name of Object.keys(value).flatMap((key) => OPTIONAL[key] ?? [])) {
    const { [name]: given, ...rest } = value;
    if (given == null) yield given === null ? rest : { ...rest, [name]: null };
  }
  for (const [key, item] of Object.entries(value))
    for (const other of respellings(item))
      yield Array.isArray(value) ? value.with(Number(key), other) : { ...value, [key]: other };
}

for (const file of ["vectors.json", "vectors-4.json", "vectors-handovers.json", "vectors-settings.json"]) {
  test(`B2004: each proof of ${file} keeps its verdict however an absent field is spelled`, () => {
    const { genesis, proofs } = readVectors(file);
    const chain = new Chain(genesis);
    for (const { kind, about, valid, proof } of proofs)
      for (const other of respellings(proof)) {
        if (valid) verifiers[kind]!(chain, other);
        else assert.throws(() => verifiers[kind]!(chain, other), Invalid, about);
      }
  });
}
