// What to do next. There is no IO here, and no clock but the chain's.

import type { SignedTransfer, Transfer } from "../formats.js";
import type { Books } from "./books.js";
import type { Fact, Item, Order } from "./facts.js";
import { termsOf } from "./marks.js";
import type { Standing } from "./watch.js";

/** The most orders in a batch. Its seal takes a turn of the chain, and so do its orders. */
export const BATCH_ORDERS = 10_000;
/** No transfer of a queue's is valid for longer. */
export const MOST_VALID_SLOTS = 8;
/** `recover` pays a seal for each nonce of a gap, so it fills none that is wider. */
export const MOST_GAP = 250n;

/** The orders that have no nonce and may be given one, in the order in which they came. */
export interface Wishes {
  cancels: Order[];
  pays: Order[];
}

/** What the queue has learned about fees for one round. */
export interface Fees {
  /** For a mark. */
  least: bigint;
  most: bigint;
  /** The least for each payee, as far as known. */
  byPayee: Map<string, bigint>;
  /** The payees that are proved to require a tag. */
  wantTags: Set<string>;
  /** The transfers, by signature, that the nodes have had for a whole round while the chain went on. */
  overdue: Set<string>;
  /** A node's word for what gets into a block. */
  now: bigint;
}

export interface Batch {
  items: Item[];
  /** Orders that the balance does not cover. They hold no nonce, so they hold up no other. */
  unfunded: string[];
  /** The same for those that are to be cancelled. */
  uncancellable: string[];
  /** Whether an order was left out because no node has said what it costs, or because a handover has raised that beyond `most`. */
  lacksFees: boolean;
  /** Those of them that cost more than `most`. */
  tooDear: string[];
  /** Orders that lack a tag which their payee requires. They hold no nonce either. */
  untagged: string[];
}

export interface Payment {
  id: string | undefined;
  payment: Omit<Transfer, "chain" | "from">;
}

const min = (a: bigint, b: bigint) => (a < b ? a : b);
const max = (a: bigint, b: bigint) => (a > b ? a : b);

/** What this proof shows to be over: a batch that has not used all its nonces, or the wait of `recover`. */
export function ended(
  books: Books,
  { nonce, moment, time, closedSlot }: Standing,
  validSlots: number,
): Fact[] {
  const { recovery, places, firstUnpaid } = books;
  if (books.time > time || books.seal !== undefined || firstUnpaid < nonce) return [];
  const proof = { nonce: String(nonce), ...moment };
  if (firstUnpaid > nonce ? recovery && firstUnpaid - nonce <= MOST_GAP : places.size > 0) {
    const signings = [...places.values()].flatMap(({ signings }) => signings);
    const isValid = signings.some(({ transfer }) => transfer.last_valid_slot > closedSlot);
    return isValid || books.batchEnd > closedSlot ? [] : [{ kind: "expired", ...proof }];
  }
  if (recovery?.slot === undefined) return [];
  const end = recovery.slot + Math.max(recovery.validSlots, validSlots, MOST_VALID_SLOTS);
  return closedSlot >= end ? [{ kind: "resumed", ...proof }] : [];
}

/** Whether this proof shows just the nonces that the books account for. Another process may have moved them on. */
export function isCurrent(books: Books, { nonce, time }: Standing): boolean {
  return books.time <= time && books.firstUnpaid === nonce;
}

/** Whether no transfer of any earlier batch can be paid, and `recover` is not waiting. */
export function mayBegin(books: Books, standing: Standing): boolean {
  const isQuiet = books.places.size === 0 && standing.closedSlot >= books.lostEnd;
  return isQuiet && isCurrent(books, standing) && books.recovery?.slot === undefined;
}

export function batch(books: Books, balance: bigint, { cancels, pays }: Wishes, fees: Fees): Batch {
  const made: Batch = {
    items: [],
    unfunded: [],
    uncancellable: [],
    lacksFees: false,
    tooDear: [],
    untagged: [],
  };
  if (fees.least > fees.most) return { ...made, lacksFees: true };
  // The seal comes first.
  let spare = balance - fees.least;
  const add = (item: Item, cost: bigint) => {
    if (made.items.length === BATCH_ORDERS) return;
    if (cost > spare) return void (item.cancels ? made.uncancellable : made.unfunded).push(item.id);
    made.items.push(item);
    spare -= cost;
  };
  for (const { id } of cancels) {
    const markedAs = books.aliasOf(id);
    add({ id, fee: String(fees.least), cancels: true, ...(markedAs && { markedAs }) }, fees.least);
  }
  for (const { id, to, amount, tag } of pays) {
    if (made.items.length === BATCH_ORDERS) break;
    if (!tag && fees.wantTags.has(to)) {
      made.untagged.push(id);
      continue;
    }
    const [least, left] = [fees.byPayee.get(to), spare - BigInt(amount)];
    if ((least === undefined || least > fees.most) && left >= 0n) {
      made.lacksFees = true;
      if (least !== undefined) made.tooDear.push(id);
      continue;
    }
    const fee = max(least ?? 0n, min(books.open.get(id)!.fee, min(fees.most, left)));
    add({ id, fee: String(fee) }, BigInt(amount) + fee);
  }
  return made;
}

/** The seal until it is paid, and then the rest of its batch: each for the first time, once expired, or for more. */
export function payments(
  books: Books,
  { balance, slot }: Standing,
  fees: Fees,
  validSlots: number,
): Payment[] {
  const { seal, places, batchEnd } = books;
  const usual = slot + Math.min(validSlots, MOST_VALID_SLOTS);
  const last_valid_slot = seal === undefined ? Math.min(usual, batchEnd) : usual;
  if (last_valid_slot < slot || (seal === undefined && books.recovery)) return [];

  // A fee never falls, so each place's latest transfer is its dearest.
  let spare = balance;
  for (const { terms, fee } of places.values()) spare -= BigInt(terms?.amount ?? 0) + fee;

  const made: Payment[] = [];
  for (const [nonce, { id, terms, fee, signings }] of places) {
    if (!terms || (seal !== undefined && nonce !== seal)) continue;
    const latest = signings.at(-1);
    // Only its seal can end a batch. If fees have risen, that takes its orders' money, and the last wait for funds.
    const going = max(fees.now, fees.least);
    const means = nonce === seal ? max(fee + spare, min(going, balance)) : fee + spare;
    const bid = min(max(max(2n * fee, 1n), going), min(fees.most, means));
    // A node that holds the earlier transfer takes another only for a tenth more.
    const isOutbid = latest && fees.overdue.has(latest.signature) && bid > fee && 10n * bid >= 11n * fee;
    const raises = isOutbid || (fee < fees.least && bid >= fees.least);
    if (raises) spare -= bid - fee;
    else if (latest && latest.transfer.last_valid_slot >= slot) continue;
    const { to, amount, tag } = terms;
    const payment = {
      to,
      amount,
      fee: String(raises ? bid : fee),
      nonce: String(nonce),
      last_valid_slot,
      tag,
    };
    made.push({ id, payment });
  }
  return made;
}

export function isSigningOf(payment: Payment["payment"], { transfer }: SignedTransfer): boolean {
  const fields = ["nonce", "fee", "last_valid_slot"] as const;
  return (
    termsOf(payment) === termsOf(transfer) && fields.every((field) => payment[field] === transfer[field])
  );
}
