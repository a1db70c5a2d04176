// Compiles contracts/ with the pinned solc. The same sources give the same bytes on any machine.

import { readFileSync, readdirSync } from "node:fs";
import { createRequire } from "node:module";

import type { InterfaceAbi } from "ethers";

const require = createRequire(import.meta.url);
const CONTRACTS = new URL("../../contracts/", import.meta.url);

export interface Artifact {
  abi: InterfaceAbi;
  bytecode: string;
}

/** Each file's text, by its name. */
export type Sources = Record<string, string>;

export function readSources(): Sources {
  const read = (name: string) => [name, readFileSync(new URL(name, CONTRACTS), "utf8")];
  return Object.fromEntries(readdirSync(CONTRACTS).map(read));
}

/** `quickly` skips the optimizer, for code that only a test will run. */
export function compile(sources: Sources, { quickly = false } = {}): Artifact {
  const input = {
    language: "Solidity",
    sources: Object.fromEntries(Object.entries(sources).map(([name, content]) => [name, { content }])),
    settings: {
      evmVersion: "prague",
      viaIR: !quickly,
      optimizer: { enabled: !quickly, runs: 10_000 },
      // Otherwise a changed comment would change the code that `check` compares.
      metadata: { bytecodeHash: "none" },
      outputSelection: { "Bridge.sol": { Bridge: ["abi", "evm.bytecode.object"] } },
    },
  };
  const fromPackage = (path: string) => ({ contents: readFileSync(require.resolve(path), "utf8") });
  const output = JSON.parse(require("solc").compile(JSON.stringify(input), { import: fromPackage }));
  const complaints: { severity: string; formattedMessage: string }[] = output.errors ?? [];
  const fatal = complaints.filter(({ severity }) => severity === "error" || !quickly);
  if (fatal.length > 0) throw new Error(fatal.map((each) => each.formattedMessage).join("\n"));
  const { abi, evm } = output.contracts["Bridge.sol"].Bridge;
  return { abi, bytecode: `0x${evm.bytecode.object}` };
}
