// The Merkle tree over a block's transfers, and over the accounts.

import { fromHex, toHex } from "@exodus/bytes/hex.js";
import { equalBytes } from "@noble/curves/utils.js";

import { crypto } from "#crypto";

import { ensure } from "./encoding.js";
import { type Transfer, transferId } from "./formats.js";
import { type Steps, finish } from "./steps.js";

const HASHES_PER_STEP = 512;
/** What is hashed: a byte that tells a leaf from a parent, and then at most an account with all its settings. */
const input = new Uint8Array(1 + 48 + 103);
const parentInput = input.subarray(0, 65);

function leaf(content: Uint8Array): Uint8Array {
  input[0] = 0;
  input.set(content, 1);
  return crypto.sha256(input.subarray(0, 1 + content.length));
}

function parent(left: Uint8Array, right: Uint8Array): Uint8Array {
  input[0] = 1;
  input.set(left, 1);
  input.set(right, 33);
  return crypto.sha256(parentInput);
}

/** A block from the feed holds all its transfers, so their receipts can be made from it. */
export class Tree {
  /** From the leaves up to the root. */
  readonly #levels: Uint8Array[][];

  constructor(levels: Uint8Array[][]) {
    this.#levels = levels;
  }

  get root(): string {
    return toHex(this.#levels.at(-1)?.[0] ?? new Uint8Array(32));
  }

  path(index: number): string[] {
    const siblings = this.#levels.map((level, height) => level[(index >> height) ^ 1]);
    return siblings.filter((sibling) => sibling !== undefined).map((sibling) => toHex(sibling));
  }
}

/** Hashing a transfer parses it. */
export function* growing(transfers: Transfer[]): Steps<Tree> {
  let level: Uint8Array[] = [];
  for (const transfer of transfers)
    if (level.push(leaf(fromHex(transferId(transfer)))) % HASHES_PER_STEP === 0) yield;
  const levels = [level];
  while (level.length > 1) {
    const below = level;
    levels.push((level = []));
    for (let at = 0; at < below.length; at += 2) {
      const right = below[at + 1];
      if (level.push(right ? parent(below[at]!, right) : below[at]!) % HASHES_PER_STEP === 0) yield;
    }
  }
  return new Tree(levels);
}

export const treeOf = (transfers: Transfer[]): Tree => finish(growing(transfers));

/** The last step at each place in a path. A statement's neighbouring entries differ only in their first few. */
const steps: { node: Uint8Array; sibling: string; isRight: boolean; above: Uint8Array }[] = [];

function step(place: number, node: Uint8Array, sibling: string, isRight: boolean): Uint8Array {
  const last = steps[place];
  if (
    last?.sibling === sibling &&
    last.isRight === isRight &&
    (last.node === node || equalBytes(last.node, node))
  )
    return last.above;
  const above = isRight ? parent(fromHex(sibling), node) : parent(node, fromHex(sibling));
  steps[place] = { node, sibling, isRight, above };
  return above;
}

/** The root that `path`, which has been parsed, leads to from leaf `index` of `count`. */
export function climb(content: Uint8Array, index: number, count: number, path: string[]): string {
  ensure(index < count, "the leaf is outside the tree");
  let [node, used] = [leaf(content), 0];
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    if (index % 2 === 0 && index + 1 === count) continue;
    const sibling = path[used++];
    ensure(sibling, "the path is too short");
    node = step(used, node, sibling, index % 2 === 1);
  }
  ensure(used === path.length, "the path is too long");
  return toHex(node);
}

/**
 * The path of each of these transfers of a block of `count`, from the `siblings` that are above none of them: from the
 * leaves up, and on each level from the left. Nothing is verified.
 */
export function* unbundling(
  leaves: { index: number; transfer: Transfer }[],
  count: number,
  siblings: string[],
): Steps<string[][]> {
  const paths = leaves.map((): string[] => []);
  let level = new Map(leaves.map(({ index, transfer }) => [index, leaf(fromHex(transferId(transfer)))]));
  let [places, used] = [leaves.map(({ index }) => index), 0];
  const siblingOf = (place: number) => (place % 2 === 0 ? place + 1 : place - 1);
  for (let width = count; width > 1; width = Math.ceil(width / 2)) {
    yield;
    for (const sibling of [...level.keys()].sort((one, other) => one - other).map(siblingOf)) {
      if (sibling >= width || level.has(sibling)) continue;
      ensure(used < siblings.length, "a bundle has too few siblings");
      level.set(sibling, fromHex(siblings[used++]!));
    }
    const [texts, above] = [new Map<number, string>(), new Map<number, Uint8Array>()];
    for (const [place, node] of level) {
      texts.set(place, toHex(node));
      const right = level.get(place + 1);
      if (place % 2 === 0) above.set(place / 2, right ? parent(node, right) : node);
    }
    for (const [at, place] of places.entries()) {
      const sibling = texts.get(siblingOf(place));
      if (sibling) paths[at]!.push(sibling);
    }
    [level, places] = [above, places.map((place) => Math.floor(place / 2))];
  }
  ensure(used === siblings.length, "a bundle has too many siblings");
  return paths;
}
