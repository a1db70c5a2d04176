import { readFileSync } from "node:fs";

import { hash, u32 } from "../src/encoding.js";
import { Chain, Wallet } from "../src/index.js";
import { defaults } from "../src/sightings.js";

// The tests share these chains, so a fork that one noted would stop the others.
export const { notebookOf } = defaults;
defaults.notebookOf = undefined;

export function readVectors(name: string) {
  return JSON.parse(readFileSync(new URL(`../../../docs/${name}`, import.meta.url), "utf8"));
}

export const vectors = readVectors("vectors.json");
export const chain = new Chain(vectors.genesis);

/** The vectors' chain is no development chain, so its wallets are made from their keys. */
export const walletOf = (number: number) => new Wallet(hash("tessel/dev-wallet", u32, number));

export function pinned(about: string) {
  return vectors.proofs.find((vector: { about: string }) => vector.about === about).proof;
}
