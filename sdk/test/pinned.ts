import { readFileSync } from "node:fs";

import { Chain } from "../src/index.js";

export function readVectors(name: string) {
  return JSON.parse(readFileSync(new URL(`../../../docs/${name}`, import.meta.url), "utf8"));
}

export const vectors = readVectors("vectors.json");
export const chain = new Chain(vectors.genesis);

export function pinned(about: string) {
  return vectors.proofs.find((vector: { about: string }) => vector.about === about).proof;
}
