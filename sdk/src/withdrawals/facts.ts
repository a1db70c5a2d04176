// What a queue writes in its journal. Every form that any release has written must stay readable.

import type { Receipt, SignedTransfer, Transfer } from "../formats.js";
import type { Packed } from "./ids.js";

export interface Order {
  /** Your own name for it, which makes it safe to ask again. Only its hash reaches the chain, if it is cancelled. */
  id: string;
  to: string;
  amount: string;
  tag?: string | undefined;
}

/** A cancellation's mark names `markedAs`, or else the id as it is spelled, as an older SDK's always did. */
export type Item = { id: string; fee: string; cancels?: true; markedAs?: string };

/** A block's time: its beat, and how many make a slot in its epoch. An older SDK knew only those of the genesis. */
export interface Moment {
  beat: number;
  per_slot?: number | undefined;
}

/** A closed order, and if it was paid, with what nonce and in which block. */
export type Row = [
  id: string,
  to: string,
  amount: string,
  tag: string | null,
  nonce?: string,
  height?: number,
];

/** An `archived` entry, its checksum, and the slot by which its orders were closed. */
export interface Archive {
  entry: number;
  sum: string;
  slot: number;
}

/** The ids alone of the orders in the archives that it replaces. It is then listed as an archive itself. */
export interface Fold {
  kind: "folded";
  replaces: number[];
  paid: Packed;
  cancelled: Packed;
}

/** All of the books between two batches. The fields are explained in books.ts. */
export interface Summary {
  /** The second if it lists a fold. An older SDK must refuse that, or it would pay those ids again. */
  kind: "summary" | "summary2";
  owner: Extract<Fact, { kind: "opened" }>;
  archives: Archive[];
  hasForgotten: boolean;
  open: [Order, fee: string][];
  unclaimed: [terms: string, transfers: string[]][];
  lostMarks: [tag: string, nonce: string][];
  lostPayments: [terms: string, nonce: string][];
  doubts?: [terms: string, ids: string[]][];
  /** The log adds this: the starts of the checksums of the latest entries before this one. */
  lineage?: string;
  nextNonce: string;
  time: number;
  batchEnd: number;
  lostEnd: number;
}

export type Fact =
  | Summary
  | Fold
  | { kind: "archived"; rows: Row[] }
  | { kind: "opened"; version: 1; chain: string; address: string; nonce: string }
  | { kind: "ordered"; order: Order }
  /** The seal has the next nonce, as proved at this beat, and the items those after it. */
  | ({ kind: "batch"; tag: string; fee?: string; items: Item[] } & Moment)
  | { kind: "signed"; id: string | undefined; signed: SignedTransfer }
  /** `rivals` are equal orders, for any of which the transfer may have been signed. */
  | { kind: "paid"; id: string; receipt: Receipt; per_slot?: number; rivals?: string[] }
  /** A mark was paid in a block of this beat. */
  | ({ kind: "marked"; transfer: Transfer } & Moment)
  /** Only an older SDK writes this. */
  | { kind: "cancelled"; id: string }
  | { kind: "skipped"; receipt: Receipt; per_slot?: number; paidNone?: true }
  /** `recover` was called, or `reconcile` has guessed. No order is signed until the next `resumed`. */
  | { kind: "restored"; validSlots?: number }
  /** Every transfer signed so far has expired, and this was the wallet's nonce after that, in a block of this beat. */
  | ({ kind: "expired" | "resumed"; nonce: string } & Moment);

export const isSummary = (fact?: Fact): fact is Summary =>
  fact?.kind === "summary" || fact?.kind === "summary2";
