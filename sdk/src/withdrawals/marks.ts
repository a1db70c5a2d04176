// Why an order is paid at most once, and never once it is cancelled, whatever tail the journal loses.
//
// A mark is a transfer of nothing from the wallet to itself, with a tag. Orders go in batches, and each batch begins
// with a *seal*, a mark with a random tag. One entry holds the seal and gives each of the batch's orders its nonce.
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

/** Each queue relies on this of all that share its wallet, before and after it, so it must never change. */
export const BATCH_SLOTS = 16;

/** All that the chain shows of an order. */
export type Terms = Pick<Transfer, "to" | "amount" | "tag">;

export const termsOf = ({ to, amount, tag }: Terms) => `${to} ${amount} ${tag ?? ""}`;

export const markOf = (wallet: string, tag: string): Terms => ({ to: wallet, amount: "0", tag });

export function isMark(wallet: string, { to, amount, tag }: Terms): boolean {
  return to === wallet && amount === "0" && typeof tag === "string";
}

export const sealTag = () => String(randomBytes(8).readBigUInt64BE());

export function cancelTag(id: string): string {
  // Not every string has UTF-8, but its JSON does.
  return String(BigInt(`0x${hash("tessel/cancel", text, JSON.stringify(id)).slice(0, 16)}`));
}
