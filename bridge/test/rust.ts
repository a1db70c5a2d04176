// The Rust verifier, as a second opinion. TESSEL names the program, if it is not in target/debug.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

export const TESSEL =
  process.env.TESSEL ?? fileURLToPath(new URL("../../../target/debug/tessel", import.meta.url));

export function rustVerdict(
  genesis: unknown,
  proof: unknown,
  checkpoint?: unknown,
): { valid: boolean; fork: boolean } {
  const dir = mkdtempSync(join(tmpdir(), "tessel-bridge-"));
  writeFileSync(join(dir, "genesis.json"), JSON.stringify(genesis));
  writeFileSync(join(dir, "proof.json"), JSON.stringify(proof));
  const args = ["verify", join(dir, "proof.json"), "--genesis", join(dir, "genesis.json")];
  if (checkpoint) {
    writeFileSync(join(dir, "checkpoint.json"), JSON.stringify(checkpoint));
    args.push("--checkpoint", join(dir, "checkpoint.json"));
  }
  const { status, stdout, stderr, error } = spawnSync(TESSEL, args, { encoding: "utf8" });
  rmSync(dir, { recursive: true });
  // A file that it cannot read would be refused for the wrong reason.
  assert.ok(status === 0 || status === 1, String(error ?? stdout + stderr));
  return { valid: status === 0, fork: status === 0 && stdout.includes("FORKED") };
}
