// What to sign next. There is no IO here, and no clock but the chain's.

import type { Transfer } from "../formats.js";
import type { Books, Open, Order } from "./books.js";
import { MOST_VALID_SLOTS, type Reach } from "./reach.js";

/** The most orders that are signed and not yet paid. Signing blocks the event loop, at about 2 ms each. */
export const WINDOW = 250;

/** What the queue has learned for one round. */
export interface View {
  /** The wallet, as proved in a final block of `slot`. No order in the books has a lower nonce. */
  balance: bigint;
  slot: number;
  reach: Reach;
  /** The orders that have no nonce and may be given one, in the order in which they came. */
  wanted: Order[];
  /** The least fee for each payee, as far as known. */
  leastFees: Map<string, bigint>;
  /** The transfers, by signature, that the nodes have had for a whole round while the chain went on. */
  overdue: Set<string>;
  /** A node's word for what gets into a block. */
  feeNow: bigint;
}

export interface Plan {
  payments: { id: string; payment: Omit<Transfer, "chain" | "from"> }[];
  /** Orders that the balance does not cover. They hold no nonce, so they hold up no other. */
  unfunded: string[];
  /** Whether it may sign nothing yet, since transfers that the journal has lost could be in flight. */
  isWaiting: boolean;
}

const min = (a: bigint, b: bigint) => (a < b ? a : b);
const max = (a: bigint, b: bigint) => (a > b ? a : b);
const latest = ({ signings }: Open) => signings.at(-1)!;

export function plan(books: Books, view: View, maxFee: bigint, validSlots: number): Plan {
  const made: Plan = { payments: [], unfunded: [], isWaiting: view.reach.next === undefined };
  const usual = view.slot + Math.min(validSlots, MOST_VALID_SLOTS);
  const sign = ({ id, to, amount, tag }: Order, nonce: bigint, fee: bigint) => {
    const limit = nonce === view.reach.next ? usual : view.reach.aheadUntil;
    // What is out of reach keeps its share of the balance, and is signed in a later round.
    if (limit === undefined) return;
    const last_valid_slot = Math.min(usual, limit);
    made.payments.push({
      id,
      payment: { to, amount, fee: String(fee), nonce: String(nonce), last_valid_slot, tag },
    });
  };

  // An order's fee never falls, so its latest transfer is its dearest.
  let spare = view.balance;
  for (const open of books.signed.values())
    spare -= BigInt(open.order.amount) + BigInt(latest(open).transfer.fee);

  for (const [nonce, open] of books.signed) {
    const { transfer, signature } = latest(open);
    const fee = BigInt(transfer.fee);
    const bid = min(max(max(2n * fee, 1n), view.feeNow), min(maxFee, fee + spare));
    // A node that holds the earlier transfer takes another only for a tenth more.
    const raises = view.overdue.has(signature) && bid > fee && 10n * bid >= 11n * fee;
    if (raises) spare -= bid - fee;
    if (raises || transfer.last_valid_slot < view.slot) sign(open.order, nonce, raises ? bid : fee);
  }

  let [nonce, room] = [books.nextNonce, WINDOW - books.signed.size];
  for (const order of view.wanted) {
    if (room <= 0) break;
    const fee = view.leastFees.get(order.to);
    const cost = BigInt(order.amount) + (fee ?? 0n);
    if (cost > spare) made.unfunded.push(order.id);
    else if (fee !== undefined) {
      sign(order, nonce++, fee);
      [spare, room] = [spare - cost, room - 1];
    }
  }
  return made;
}
