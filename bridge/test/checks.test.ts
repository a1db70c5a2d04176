// No `require` of the contract can be done without.

import assert from "node:assert/strict";

import { sources, testMutants } from "./mutants.js";

/** Each `require` of the contracts, found in their text so that a new one cannot go untested. */
const REQUIRES = Object.values(sources).flatMap((text) =>
  [...text.matchAll(/\brequire\([^;]*?(\w+)\(\)\s*\);/g)].map(([code, error]) => ({
    code,
    instead: "",
    error: error!,
  })),
);

assert.equal(REQUIRES.length, Object.values(sources).join().split("require(").length - 1);
testMutants(REQUIRES);
