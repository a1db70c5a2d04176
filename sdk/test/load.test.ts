// When a genesis's proofs of possession may be left out. A rogue key shows whether they were.

import assert from "node:assert/strict";
import { chmodSync, mkdirSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";

import { hash } from "../src/encoding.js";
import { Genesis } from "../src/formats.js";
import { Invalid, loadChain } from "../src/index.js";
import { chain, vectors } from "./pinned.js";

function folder(t: TestContext) {
  const dir = mkdtempSync(join(tmpdir(), "tessel-load-"));
  t.after(() => rmSync(dir, { recursive: true }));
  const [good, rogue, notes] = [join(dir, "good.json"), join(dir, "rogue.json"), join(dir, "notes")];
  const [first, second, ...rest] = vectors.genesis.validators;
  const validators = [first, { ...second, proof_of_possession: first.proof_of_possession }, ...rest];
  writeFileSync(good, JSON.stringify(vectors.genesis));
  writeFileSync(rogue, JSON.stringify({ ...vectors.genesis, validators }));
  return { good, rogue, notes, rogueId: hash("tessel/genesis", Genesis, { ...vectors.genesis, validators }) };
}

test("a genesis that passes is noted, and one that differs or fails is checked every time", (t) => {
  const { good, rogue, notes } = folder(t);
  assert.equal(loadChain(good, { notes }).id, chain.id);
  for (let run = 0; run < 2; run++) assert.throws(() => loadChain(rogue, { notes }), Invalid);
  assert.deepEqual(readdirSync(notes), [chain.id]);
});

test("a pinned id takes no other genesis, even one that was noted", (t) => {
  const { good, notes, rogueId } = folder(t);
  loadChain(good, { notes });
  assert.throws(() => loadChain(good, { notes, checkedId: rogueId }), Invalid);
});

test("a note counts only where no other user could have left it", (t) => {
  const { rogue, notes, rogueId } = folder(t);
  mkdirSync(notes, 0o700);
  writeFileSync(join(notes, rogueId), "", { mode: 0o600 });
  assert.equal(loadChain(rogue, { notes }).id, rogueId);
  chmodSync(notes, 0o1777);
  assert.throws(() => loadChain(rogue, { notes }), Invalid);
});
