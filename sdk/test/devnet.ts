// A running chain. TESSEL names the program, if it is not in target/debug.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, beforeEach } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Chain } from "../src/index.js";

export const here = (path: string) => fileURLToPath(new URL(path, import.meta.url));
export const tessel = process.env.TESSEL ?? here("../../../target/debug/tessel");
export const dir = mkdtempSync(join(tmpdir(), "tessel-sdk-"));
export const genesis = join(dir, "genesis.json");
export const read = (name: string) => JSON.parse(readFileSync(join(dir, name), "utf8"));

const givingUp = new AbortController();
const giveUp = () => givingUp.abort(new Error("a test hangs"));
const patience = setTimeout(giveUp, Number(process.env.TESSEL_GIVE_UP_MS ?? 900_000)).unref();
// From each test's start, so that it does not matter how many a file has.
beforeEach(() => void patience.refresh());
/** Only so that a broken chain fails the tests instead of hanging them. */
export const { signal } = givingUp;

export async function until(condition: () => boolean): Promise<void> {
  while (!condition()) await sleep(50, undefined, { signal });
}

export async function stop(child: ChildProcess, how: NodeJS.Signals): Promise<void> {
  if (child.kill(how)) await once(child, "exit");
}

// The examples note the chains that they have checked, and that must not outlive the tests.
process.env.XDG_CACHE_HOME = dir;
const founding = process.env.TESSEL_FIRST_EPOCH ? ["--newest-rules"] : [];
export const devnet = spawn(
  tessel,
  ["devnet", "--validators", "4", "--wallets", "55", "--slot-ms", "1000", "--dir", dir, ...founding],
  { stdio: ["ignore", "ignore", "inherit"] },
);
after(async () => {
  await stop(devnet, "SIGTERM");
  rmSync(dir, { recursive: true });
});
await until(() => existsSync(join(dir, "nodes.json")) || devnet.exitCode !== null);

export const nodes: string[] = read("nodes.json");
export const chain = new Chain(read("genesis.json"));
