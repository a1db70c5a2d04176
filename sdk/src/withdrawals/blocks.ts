// Why a queue cannot go on, and when that is worth telling. docs/use/exchanges.md says what to do about each.

import { warner } from "../trouble.js";

export type Block =
  /** Pay into the wallet, or `cancel` these. */
  | { reason: "funds"; orders: string[] }
  /** The chain's rules forbid these as they stand, and `code` says why. Others are paid meanwhile. */
  | { reason: "refused"; code: string; orders: string[] }
  /** No node shows that one of the queue's transfers used this nonce. List an archive, or see `skip`. */
  | { reason: "nonce"; nonce: bigint }
  /** A transfer that was skipped has these orders' payee, amount and tag. Tell `skip` what it paid. */
  | { reason: "lookalike"; orders: string[]; transfer: string }
  /** The journal is past this nonce, which is unused, as when `firstNonce` was too high. See `recover`. */
  | { reason: "gap"; nonce: bigint }
  /** The final blocks advance, and are all old by this machine's clock. It is ahead, or the nodes lag. */
  | { reason: "clock" }
  /** No node shows a new final block. The chain has stalled, or the nodes are out of reach. */
  | { reason: "stalled" }
  /** The chain goes on, and does not pay this nonce. `maxFee` is too low, or the nodes pass nothing on. */
  | { reason: "untaken"; nonce: bigint }
  /** The least fee for these orders is over `maxFee`. Others are paid meanwhile. */
  | { reason: "untaken"; nonce: bigint; orders: string[] };

/** The refusals that neither waiting nor a higher fee mends, and what does. */
export const LASTING = new Map([
  ["tag_missing", "Its payee requires a tag. Cancel it, and pay it with the tag under a new id"],
  ["reserve", "A spending key must leave a reserve in the account. Pay into it, or cancel the order"],
  ["not_spending_key", "The key is not the account's spending key. Open the queue with the present one"],
  ["old_rules", "The chain's rules have no spending keys yet. Open the queue with the account's own key"],
  ["overflow", "Its amount and fee are too large. Cancel it"],
  ["weak_address", "Anyone can sign for its payee. Cancel it"],
]);

function adviceOn(block: Block): string {
  switch (block.reason) {
    case "funds":
      return "the wallet cannot cover the order and its fees. Pay into it, or cancel the order";
    case "refused":
      return `the chain refuses the order (${block.code}). ${LASTING.get(block.code)}`;
    case "nonce":
      return `the journal does not know what used nonce ${block.nonce}. List an archive, or after a restore call reconcile`;
    case "lookalike":
      return `transfer ${block.transfer} may have paid the order. Tell skip what it paid`;
    case "gap":
      return `the journal is past nonce ${block.nonce}, which is unused. Call recover`;
    case "clock":
      return "all final blocks are old by this machine's clock. Set it, or list nodes that keep up";
    case "stalled":
      return "no node shows a new final block";
    case "untaken":
      if ("orders" in block) return `the least fee for order ${block.orders[0]} is over maxFee. Raise that`;
      return `the chain does not take nonce ${block.nonce}. Raise maxFee, or list other nodes`;
  }
}

/** The queue cannot go on with an order until somebody acts. The order stays in it, and **may still be paid**. */
export class Blocked extends Error {
  override name = "Blocked";

  constructor(readonly block: Block) {
    super(`${adviceOn(block)}. The order stays in the queue, and may still be paid`);
  }
}

/** For a queue that has no `onBlocked`. What can end by itself is logged, and the rest ends the calls that it holds up. */
export class Unattended {
  readonly #warn = warner();
  #ofAll: Block | undefined;
  readonly #byOrder = new Map<string, Block>();

  readonly onBlocked = (block: Block): void => {
    if ("orders" in block && block.reason !== "untaken")
      for (const id of block.orders) this.#byOrder.set(id, block);
    else if (block.reason === "nonce" || block.reason === "gap") this.#ofAll = block;
    else this.#warn(`the withdrawal queue waits (${block.reason})`, adviceOn(block));
  };

  /** What the last round found to hold this order up. */
  blockOf(id: string): Block | undefined {
    return this.#byOrder.get(id) ?? this.#ofAll;
  }

  forget(): void {
    this.#ofAll = undefined;
    this.#byOrder.clear();
  }
}

/** One round could be a slow node. */
const ROUNDS_BEFORE_ALARM = 3;
/** Doubling the fee may yet mend it. */
const ROUNDS_UNTAKEN = 8;
/** Most stalls end by themselves, and nobody who pays can shorten them. */
const ROUNDS_STALLED = 20;

/** Tells of what has held a queue up for several rounds with no progress between them. */
export class Alarm {
  /** What it last told. */
  latest: Block | undefined;
  readonly #rounds = new Map<string, number>();

  constructor(readonly onBlocked: (block: Block) => void) {}

  note(block: Block): void {
    // Seals may be paid, and move the nonce, while no order is.
    const key =
      "nonce" in block && block.reason !== "untaken" ? `${block.reason} ${block.nonce}` : block.reason;
    // A queue that moves from one nonce to the next is not held up.
    for (const other of this.#rounds.keys())
      if (other !== key && other.startsWith(block.reason)) this.#rounds.delete(other);
    const rounds = (this.#rounds.get(key) ?? 0) + 1;
    this.#rounds.set(key, rounds);
    if (rounds >= patienceWith(block)) this.onBlocked((this.latest = block));
  }

  /** Forgets all but the rounds that were held up for these reasons. */
  clear(...kept: Block["reason"][]): void {
    for (const key of this.#rounds.keys())
      if (!kept.some((reason) => key.startsWith(reason))) this.#rounds.delete(key);
  }
}

function patienceWith({ reason }: Block): number {
  if (reason === "stalled") return ROUNDS_STALLED;
  return reason === "untaken" ? ROUNDS_UNTAKEN : ROUNDS_BEFORE_ALARM;
}
