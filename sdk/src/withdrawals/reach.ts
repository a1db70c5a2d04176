// How far a process may sign, though its journal may have gone back without anyone's knowing.
//
// A transfer that the journal has lost may still be in flight. If it has the wallet's next nonce, it and a new one with
// that nonce exclude each other. Only one that is *ahead* of that nonce could pay an order a second time. So:
//
// 1. A transfer that is signed ahead expires within `MOST_VALID_SLOTS` of the block that paid the wallet's last.
//    The chain thus shows when all such have expired, whoever signed them, and with whatever options.
// 2. A new process signs nothing until then, and then only with the next nonce. If its proof was old, that nonce is
//    used, and the transfer harmless.
// 3. Once a transfer that was signed in its time is paid, nothing that was lost can be. It may then sign ahead.

import { slotOf } from "../calendar.js";
import type { Chain } from "../chain.js";
import type { Books } from "./books.js";
import type { Standing } from "./watch.js";

/** No transfer of a queue's is valid for longer. Each queue relies on this of all earlier ones, so it must never fall. */
export const MOST_VALID_SLOTS = 8;
/** A transfer that is signed with less time than this would expire on its way. */
const LEAST_AHEAD_SLOTS = 3;

export interface Reach {
  /** The wallet's next nonce, if a transfer may be signed with it. */
  next?: bigint;
  /** The last slot in which a transfer with a later nonce may be valid, if one may be signed. */
  aheadUntil?: number;
}

export class Reacher {
  readonly #chain: Chain;
  readonly #books: Books;
  /** When the process began. A clock that is set back takes it along. */
  #firstBeat: number;
  /** For a journal with no receipt: the first proof of the wallet's present nonce. */
  #first: Standing | undefined;

  constructor(chain: Chain, books: Books) {
    [this.#chain, this.#books, this.#firstBeat] = [chain, books, chain.beatNow()];
  }

  /** The books must account for just the nonces that this proof shows to be used. */
  at(standing: Standing): Reach {
    const [{ paidBeat, hasPaidAnew }, { nonce, beat, slot, closedSlot }] = [this.#books, standing];
    this.#firstBeat = Math.min(this.#firstBeat, this.#chain.beatNow());
    if (this.#first?.nonce !== nonce) this.#first = standing;
    const until = slotOf(this.#chain.genesis, paidBeat ?? this.#first.beat) + MOST_VALID_SLOTS;
    if (hasPaidAnew) return { next: nonce, ...(until >= slot + LEAST_AHEAD_SLOTS && { aheadUntil: until }) };
    // On an earlier block it could sign the very transfer that a lost journal did, and take that one's receipt for news.
    const isClear = beat >= this.#firstBeat && (nonce === 0n || closedSlot >= until);
    return isClear ? { next: nonce } : {};
  }
}
