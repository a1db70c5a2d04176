// A devnet's founders and their successors, handled as docs/operate/seats.md says.

import { execFile } from "node:child_process";
import { hkdfSync } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { promisify } from "node:util";

import { concat, getBytes, sha256, toBigInt, toUtf8Bytes } from "ethers";

import { Fr } from "./forge.js";
import { freshMemory, path, start } from "./processes.js";
import { TESSEL } from "./rust.js";

const tessel = (...args: string[]) => promisify(execFile)(TESSEL, args);

/** Starts a node with a new key, which follows these until it has a seat. Returns its URL. */
export async function startHeir(founder: number, urls: string[]): Promise<string> {
  // Linux answers on all of 127/8, so an address made of this process's id has its ports to itself.
  const { pid } = process;
  const address = `127.${128 + (pid >> 16)}.${(pid >> 8) & 255}.${pid & 255}:${24_000 + founder}`;
  const [home, name] = [["--home", path(`heir-${founder}`)], `heir-${founder}`];
  await tessel("keys", "new", ...home, "--name", name, "--address", address);
  const places = ["--http", "--udp", "--address"].map((option) => `${option}=${address}`);
  await tessel("init", ...home, "--network", path("net"), ...places, ...urls.map((url) => `--follow=${url}`));
  const config = path(`${name}/config.toml`);
  writeFileSync(config, `statements = true\n${readFileSync(config)}`);
  start(TESSEL, ["node", ...home], { ...freshMemory(), RUST_LOG: "error" });
  return `http://${address}`;
}

/** Orders a founder's seat to go to its heir. Returns the owner's escrow. */
export async function rotate(founder: number, url: string): Promise<string> {
  const order = [
    `--owner=dev:${10 + founder}`,
    `--node=${url}`,
    `--genesis=${path("net/genesis.json")}`,
    "--json",
  ];
  await tessel("validator", "claim", "--home", path(`net/validator-${founder}`), ...order);
  const { stdout } = await tessel("validator", "rotate", "--home", path(`heir-${founder}`), ...order);
  return JSON.parse(stdout).escrow;
}

/** Its vote key, which is KeyGen of the BLS standard on a hash of its seed. */
export function secretOf(founder: number): bigint {
  const seed = readFileSync(path(`net/validator-${founder}/validator.key`), "utf8").trim();
  const material = sha256(concat(["0x0f000000", toUtf8Bytes("tessel/vote-key"), `0x${seed}`]));
  const salt = getBytes(sha256(toUtf8Bytes("BLS-SIG-KEYGEN-SALT-")));
  return Fr.create(
    toBigInt(new Uint8Array(hkdfSync("sha256", getBytes(`${material}00`), salt, Uint8Array.of(0, 48), 48))),
  );
}
