// Why an order is paid at most once, and never once it is cancelled, whatever tail the journal loses.
//
// A mark is a transfer of nothing from the wallet to itself, with a tag. Orders go in batches, and each batch begins
// with a *seal*, a mark with a fresh tag. One entry holds the seal and gives each of the batch's orders its nonce.
//
// 1. A batch's orders are signed only once its seal is paid, and expire within `BATCH_SLOTS` of that block.
// 2. A batch is made only when the books account for every earlier nonce, and the last seal's batch has used all its
//    nonces or has expired.
// 3. An order is cancelled by a batch that has, in place of its payment, a mark whose tag is the hash of its id.
//
// The chain pays one seal for each nonce, and no other books have that tag. So a seal's receipt shows that its books
// were right about the present, and that no other batch can be paid. Books that have lost a paid seal stop at its
// nonce, and learn from its block how long to wait. Nothing rests on a clock, or on which process does what.

import { randomBytes } from "node:crypto";

import { hash, text } from "../encoding.js";
import type { Transfer } from "../formats.js";
import { plain } from "./looks.js";

/** Each queue relies on this of all that share its wallet, before and after it, so it must never change. */
export const BATCH_SLOTS = 16;

/** All that the chain shows of an order. */
export type Terms = Pick<Transfer, "to" | "amount" | "tag">;

export const termsOf = ({ to, amount, tag }: Terms) => `${to} ${amount} ${tag ?? ""}`;

export const markOf = (wallet: string, tag: string): Terms => ({ to: wallet, amount: "0", tag });

export function isMark(wallet: string, { to, amount, tag }: Terms): boolean {
  return to === wallet && amount === "0" && typeof tag === "string";
}

// A seal's tag also says which orders follow it, as far as 64 bits can. From the top it has 32 random bits, 4 for how
// many orders it names, and 28 that are shared out among their ids' hashes.
const [COUNT_BITS, NAME_BITS] = [4n, 28n];
export const MOST_NAMED = 14;

const widthOf = (count: bigint): bigint => NAME_BITS / count;
const lowBits = (bits: bigint, value: bigint): bigint => BigInt.asUintN(Number(bits), value);
const nameOf = (salt: bigint, id: string, width: bigint): bigint =>
  lowBits(width, BigInt(`0x${hash("tessel/seal", text, JSON.stringify([String(salt), plain(id)]))}`));

export function sealTag(ids: string[]): string {
  const [salt, named] = [BigInt(randomBytes(4).readUInt32BE()), ids.slice(0, MOST_NAMED)];
  const count = BigInt(named.length);
  let names = BigInt(randomBytes(4).readUInt32BE());
  for (const id of named.reverse()) names = (names << widthOf(count)) | nameOf(salt, id, widthOf(count));
  return String((((salt << COUNT_BITS) | count) << NAME_BITS) | lowBits(NAME_BITS, names));
}

/** Which ids a seal allows for the transfer so many nonces after it. One wrong id in 2 to the power of `bits` fits too. */
export function namedBy(
  tag: string,
  after: bigint,
): { bits: number; fits: (id: string) => boolean } | undefined {
  const [count, salt] = [
    lowBits(COUNT_BITS, BigInt(tag) >> NAME_BITS),
    BigInt(tag) >> (NAME_BITS + COUNT_BITS),
  ];
  if (after < 1n || after > count) return undefined;
  const width = widthOf(count);
  const name = lowBits(width, BigInt(tag) >> ((after - 1n) * width));
  return { bits: Number(width), fits: (id) => nameOf(salt, id, width) === name };
}

export function cancelTag(id: string): string {
  // Not every string has UTF-8, but its JSON does.
  return String(BigInt(`0x${hash("tessel/cancel", text, JSON.stringify(id)).slice(0, 16)}`));
}
