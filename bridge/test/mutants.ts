// Copies of the contract that each lack one check. Two files of tests share them out, since each takes a compiler's run.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { type Sources, compile, readSources } from "../src/compile.js";
import { ATTACKS } from "./attacks.js";
import { startEvm } from "./evm.js";
import { Scene, outcome } from "./scene.js";

// The copies are not optimized, and so are too large for a real chain. The other files deploy within the limit.
export const evm = await startEvm("osaka", "--disable-code-size-limit");
export const sources = readSources();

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

export function testMutants(mutations: { code: string; instead: string; error: string }[]): void {
  describe("an attack gets past the contract without", () => {
    for (const { code, instead, error } of mutations) {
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
}
