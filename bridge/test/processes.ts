// A devnet in a folder of its own, and other programs that end with the tests.

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";

import { Chain, Client, type Receipt, Wallet } from "tessel-sdk";

import { VAULT } from "./forge.js";
import { TESSEL } from "./rust.js";
import { HANG_MS, until } from "./scene.js";

export const bounded = () => ({ signal: AbortSignal.timeout(HANG_MS) });

const dir = mkdtempSync(join(tmpdir(), "tessel-bridge-"));
export const path = (name: string) => join(dir, name);
export const read = (name: string) => JSON.parse(readFileSync(path(name), "utf8"));
process.env.XDG_CACHE_HOME = dir;
/** Where signers mirror their records. It stands for the machine's memory. */
const memory = mkdtempSync("/dev/shm/tessel-bridge-");
export const freshMemory = () => ({ ...process.env, TESSEL_MIRROR_DIR: mkdtempSync(join(memory, "boot-")) });
const running = new Set<ChildProcess>();

export function start(program: string, args: string[], env = process.env): ChildProcess {
  // A devnet that ends by itself says why.
  const errors = program === TESSEL ? "inherit" : "ignore";
  const child = spawn(program, args, {
    env,
    stdio: ["ignore", args.includes("watch") ? "pipe" : "ignore", errors],
  });
  running.add(child);
  return child;
}

export async function stop(child: ChildProcess, how: NodeJS.Signals = "SIGTERM"): Promise<void> {
  if (child.kill(how)) await once(child, "exit");
}

after(async () => {
  await Promise.all([...running].map((child) => stop(child)));
  for (const each of [dir, memory]) rmSync(each, { recursive: true });
});

/** Starts the devnet, or resumes it from what is on its disks, as after a reboot. */
export async function startDevnet(...options: string[]) {
  rmSync(path("net/nodes.json"), { force: true });
  const devnet = start(
    TESSEL,
    ["devnet", "--validators", "4", "--wallets", "20", "--slot-ms", "1000", "--dir", path("net"), ...options],
    freshMemory(),
  );
  await until(() => existsSync(path("net/nodes.json")) || devnet.exitCode !== null);
  const urls: string[] = read("net/nodes.json");
  return { devnet, urls, client: new Client(new Chain(read("net/genesis.json")), urls) };
}

export async function depositBy(
  client: Client,
  wallet: number,
  amount: number,
  tag: string | null,
): Promise<Receipt> {
  const { chain } = client;
  const payment = { chain: chain.id, to: VAULT, amount: String(amount), fee: "1", nonce: "0", tag };
  const signed = Wallet.dev(wallet).sign({ ...payment, last_valid_slot: chain.slotNow() + 1000 });
  const settlement = await client.send(signed, bounded());
  assert.ok(settlement.paid);
  return settlement.receipt;
}

/** Where a watcher that has just been started listens. */
export async function urlOf({ stdout }: ChildProcess): Promise<string> {
  const [line] = await once(createInterface(stdout!), "line", bounded());
  return `http://127.0.0.1:${line.split(" ").at(-1)}`;
}
