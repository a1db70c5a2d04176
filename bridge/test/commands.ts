// The command line with the forged chain's genesis, and servers for it to call.

import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { type RequestListener, Server, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, after, beforeEach } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { funded } from "./evm.js";
import { VAULT } from "./forge.js";
import { ROSTER, forge } from "./scene.js";

export const CLI = fileURLToPath(new URL("../src/cli.js", import.meta.url));
export const TERMS = ["--vault", VAULT, "--watchers", ROSTER.watchers.join()];

const dir = mkdtempSync(join(tmpdir(), "tessel-commands-"));
after(() => rmSync(dir, { recursive: true }));

export function saved(name: string, content: string | Buffer): string {
  writeFileSync(join(dir, name), content);
  return join(dir, name);
}

// Each test and each command is a new user, since the tests share a chain and its forks are noted in the cache.
const newCache = () => ({ XDG_CACHE_HOME: mkdtempSync(join(dir, "cache-")) });

beforeEach(() => void Object.assign(process.env, newCache()));

const usual = {
  ...process.env,
  TESSEL_GENESIS: saved("genesis.json", JSON.stringify(forge.chain.genesis)),
  TESSEL_CHECKED_ID: forge.chain.id,
  EVM_KEY: funded(3).privateKey,
};

/** Rejects unless it exits 0. The error has `stdout` and `stderr` too. In a `shell` line, the command is "$@". */
export function command(args: string[], env: NodeJS.ProcessEnv, shell?: string) {
  const [program, ...rest] = [...(shell ? ["sh", "-c", shell, "-"] : []), process.execPath, CLI, ...args];
  return promisify(execFile)(program!, rest, { env: { ...usual, ...newCache(), ...env } });
}

/** Serves until the test ends. Returns the URL. */
export async function listen(t: TestContext, answer: RequestListener | Server): Promise<string> {
  const server = answer instanceof Server ? answer : createServer(answer);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
