// The attacks fail on the contract, and succeed on copies of it that each lack one check.

import assert from "node:assert/strict";
import { test } from "node:test";

import { ATTACKS } from "./attacks.js";
import { evm, testMutants } from "./mutants.js";
import { Scene, outcome } from "./scene.js";

for (const [error, attacks] of Object.entries(ATTACKS)) {
  test(`${error} refuses its attacks (${Object.keys(attacks).length})`, async () => {
    for (const [about, attack] of Object.entries(attacks))
      assert.equal(await outcome(attack(await Scene.set(evm))), error, about);
  });
}

/** The checks and effects that are no `require`, and the halves of those that are. */
const OTHERS = [
  {
    code: "Bls.verify(key, POSSESSION_TAG, Bls.compress(key), entry.proof);",
    instead: "",
    error: "BadSignature",
  },
  { code: "isSeated[keccak256(key)] = true;", instead: "", error: "RepeatedKey" },
  { code: "number < MAX_VALIDATORS && ", instead: "", error: "SeatNotFree" },
  { code: " && terms.previousOrigin == originOf[old].hash", instead: "", error: "NotTheNextEpoch" },
  { code: " || isPastTheClose", instead: "", error: "Frozen" },
  { code: " || height < course.closing", instead: "", error: "Frozen" },
  { code: 'checkWatchers("close", abi.encode(generation), signatures);', instead: "", error: "NotAWatcher" },
  { code: ">= members.quorum()", instead: ">= members.quorum() - 1", error: "NoQuorum" },
  { code: "checkQuorum(epoch, votes[0], seals[0]);", instead: "", error: "BadSignature" },
  { code: "checkQuorum(epoch, votes[1], seals[1]);", instead: "", error: "NoQuorum" },
  { code: "keccak256(one) != keccak256(other)", instead: "true", error: "NoConflict" },
  { code: "? from < otherFrom", instead: "? from <= otherFrom", error: "NoConflict" },
  { code: ": otherFrom < from", instead: ": otherFrom <= from", error: "NoConflict" },
  { code: ": from + 1;", instead: ": from + 2;", error: "NoConflict" },
  { code: "== last.hash()", instead: "!= 0", error: "BadSignature" },
  { code: "frozen = true;", instead: "", error: "Frozen" },
  { code: "hashAt[height] != 0 || ", instead: "", error: "Frozen" },
  { code: " + delaySeconds", instead: "", error: "TooEarly" },
  { code: ") > next.watchers.length", instead: ") >= next.watchers.length", error: "NoMajority" },
  { code: "last = signer;", instead: "", error: "SignersOutOfOrder" },
  { code: "] == generation", instead: "] != 0", error: "NotAWatcher" },
  {
    code: 'checkWatchers("watchers", abi.encode(generation, next), signatures);',
    instead: "",
    error: "NotAWatcher",
  },
  { code: "paidNonces[word] = paid | bit;", instead: "", error: "AlreadyPaid" },
];

testMutants(OTHERS);
