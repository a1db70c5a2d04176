// The attacks fail on the contract, and succeed on copies of it that each lack one check.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { type Sources, compile, readSources } from "../src/compile.js";
import { ATTACKS } from "./attacks.js";
import { startEvm } from "./evm.js";
import { Scene, outcome } from "./scene.js";

// The copies are not optimized, and so are too large for a real chain. The other files deploy within the limit.
const evm = await startEvm("osaka", "--disable-code-size-limit");
const sources = readSources();

for (const [error, attacks] of Object.entries(ATTACKS)) {
  test(`${error} refuses its attacks (${Object.keys(attacks).length})`, async () => {
    for (const [about, attack] of Object.entries(attacks))
      assert.equal(await outcome(attack(await Scene.set(evm))), error, about);
  });
}

/** Each `require` of the contracts, found in their text so that a new one cannot go untested. */
const REQUIRES = Object.values(sources).flatMap((text) =>
  [...text.matchAll(/\brequire\([^;]*?(\w+)\(\)\s*\);/g)].map(([code, error]) => ({
    code,
    instead: "",
    error: error!,
  })),
);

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
  { code: "paidNonces[word] |= bit;", instead: "", error: "AlreadyPaid" },
];

/** Without these the attack still fails, but further on, and with an error that says less. */
const FAILS_LATER: Record<string, string> = {
  PrecompileFailed: "BadSignature",
  UnknownTag: "ERC20InvalidReceiver",
  BeatNotLater: "Panic",
  UnknownEpoch: "BitmapLength",
};

function mutate(code: string, instead: string): Sources {
  assert.equal(Object.values(sources).join().split(code).length, 2, "the code must occur once");
  return Object.fromEntries(
    Object.entries(sources).map(([name, text]) => [name, text.replace(code, instead)]),
  );
}

describe("an attack gets past the contract without", () => {
  assert.equal(REQUIRES.length, Object.values(sources).join().split("require(").length - 1);
  for (const { code, instead, error } of [...REQUIRES, ...OTHERS]) {
    test(code, async () => {
      const mutant = compile(mutate(code, instead), { quickly: true });
      const outcomes = [];
      for (const attack of Object.values(ATTACKS[error] ?? {})) {
        outcomes.push(
          await outcome(attack(await Scene.set(evm, mutant))).catch(() => "reverted with no reason"),
        );
        if (outcomes.includes(FAILS_LATER[error] ?? "succeeded")) return;
      }
      assert.fail(`the attacks that ${error} refuses still fail: ${outcomes.join(", ")}`);
    });
  }
});
