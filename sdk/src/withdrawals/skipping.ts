// How a final transfer that the journal does not know is entered in it. There is no IO here.

import { ensure } from "../encoding.js";
import { type Receipt, transferId } from "../formats.js";
import type { Books } from "./books.js";
import type { Fact, Order } from "./facts.js";
import { MOST_NAMED, namedBy, termsOf } from "./marks.js";

/** A seal that has this many bits for an order, and fits only one, is taken at its word. */
const SURE_BITS = 14;

/**
 * `paid` is the order that the transfer paid, null if it paid none, and undefined if nobody has said. `next` is the
 * first nonce for which neither the books nor the entry's earlier facts account.
 */
export function skipping(
  books: Books,
  receipt: Receipt,
  paid: Order | null | undefined,
  next: bigint = books.firstUnpaid,
): Fact[] {
  const { transfer } = receipt;
  const [id, nonce, terms] = [transferId(transfer), BigInt(transfer.nonce), termsOf(transfer)];
  // Only those before it tell which batch it is from.
  ensure(nonce <= next, `first skip the transfer with nonce ${next}`);
  const own = books.factOf(receipt);
  if (own) return [own];
  const moment = books.momentOf(receipt);
  const dated = { receipt, per_slot: moment.per_slot };
  const isNew = nonce === next;
  if (books.isMark(transfer)) return isNew ? [{ kind: "marked", transfer, ...moment }] : [];
  const isFree = isNew || books.unclaimed.get(terms)?.has(id);

  if (paid === null) return isFree ? [{ kind: "skipped", ...dated, paidNone: true }] : [];
  if (paid === undefined) {
    const alike = isFree && [...books.open.values()].find(({ order }) => termsOf(order) === terms);
    ensure(
      !alike,
      `that transfer may have paid order ${alike && alike.order.id}: say which it paid, as \`paid\``,
    );
    return isNew ? [{ kind: "skipped", ...dated }] : [];
  }

  const known = books.orderOf(paid.id);
  const fits = termsOf(paid) === terms && termsOf(known ?? paid) === terms;
  ensure(fits, `that transfer has another payee, amount or tag than order ${paid.id}`);
  const closed = books.closed.get(paid.id);
  if (closed?.paid?.nonce === nonce) return [];
  ensure(
    !books.closed.outcomeOf(paid.id) && !books.isCancelledByLostMark(paid),
    `order ${paid.id} was cancelled, or paid by another transfer`,
  );
  ensure(isFree, "the journal has already accounted for that transfer's nonce");
  const ordered: Fact[] = known ? [] : [{ kind: "ordered", order: paid }];
  return [...ordered, { kind: "paid", id: paid.id, ...dated }];
}

/** For a transfer that the journal gives to this order, and with which the caller's books have `closed` one. */
export function checkClosed(books: Books, id: string, closed: Order | undefined): void {
  ensure(
    !closed || books.spellingOf(closed.id) === id,
    `this journal gives order ${id} the transfer that closed ${closed?.id}: begin again with an older backup or none`,
  );
}

/** A transfer of the wallet's, and the order that the caller's books closed with it, if any. */
export interface Lost {
  receipt: Receipt;
  closed: Order | undefined;
}

/**
 * The same with the choice made, for as many of these as one entry can take. They are in the order of their nonces.
 * One that closed no order counts for an equal order among those that are `asked` for, and if it can for the one that its
 * seal names. Otherwise a backup may yet show that it was another's, so the others are noted as its rivals. Such a guess
 * also begins a recovery, whose seal that backup will be seen to lack.
 *
 * All are judged by the books as they are now. So whatever changes how a later one is judged has an entry to itself:
 * a mark, and a transfer with the seal's nonce. For the same reason an entry closes no order twice.
 */
export function reconciling(books: Books, lost: Lost[], asked: Set<string>): Fact[] {
  const [facts, taken] = [[] as Fact[], new Set<string>()];
  const unpaid = new Map<string, Order[]>();
  for (const { order } of [...books.open.values()].reverse()) {
    if (!asked.has(order.id)) continue;
    const terms = termsOf(order);
    if (!unpaid.get(terms)?.push(order)) unpaid.set(terms, [order]);
  }
  const marks = books.lostMarksFrom(books.firstUnpaid - BigInt(MOST_NAMED));
  const guesses = new Map<string, Fact | undefined>();
  let hadChoice = false;
  const enter = ({ receipt, closed }: Lost, nonce: bigint): Fact[] => {
    const { transfer } = receipt;
    ensure(BigInt(transfer.nonce) === nonce, `the cursor is from after the transfer with nonce ${nonce}`);
    const own = books.factOf(receipt);
    if (own?.kind === "paid") checkClosed(books, own.id, closed);
    if (closed || books.isMark(transfer) || own) return skipping(books, receipt, closed, nonce);
    const equal = unpaid.get(termsOf(transfer)) ?? [];
    while (equal.length > 0 && taken.has(equal.at(-1)!.id)) equal.pop();
    ensure(
      equal.length > 0,
      `transfer ${transferId(transfer)} paid no order that you know of: the key may be stolen`,
    );
    // Any of these marks may be its seal. The earliest that fits is taken, since a seal comes before its cancellations.
    const [named] = marks.flatMap(([tag, at]) => {
      const name = namedBy(tag, nonce - at);
      const orders = name ? equal.filter(({ id }) => !taken.has(id) && name.fits(id)) : [];
      return orders.length > 0
        ? { order: orders.at(-1), isSure: orders.length === 1 && name!.bits >= SURE_BITS }
        : [];
    });
    const more = skipping(books, receipt, named?.order ?? equal.at(-1), nonce);
    if (!named?.isSure) guesses.set(termsOf(transfer), more.at(-1));
    hadChoice ||= !named?.isSure && equal.length > 1;
    return more;
  };

  let nonce = books.firstUnpaid;
  for (const one of lost.filter(({ receipt }) => BigInt(receipt.transfer.nonce) >= books.firstUnpaid)) {
    if (books.isMark(one.receipt.transfer) || nonce === books.seal) {
      if (facts.length === 0) facts.push(...enter(one, nonce));
      break;
    }
    const isEntered = nonce < books.nextNonce && !books.places.has(nonce);
    if (isEntered) break;
    try {
      const more = enter(one, nonce++);
      const paid = more.at(-1);
      if (paid?.kind !== "paid" || taken.has(paid.id)) break;
      taken.add(paid.id);
      facts.push(...more);
    } catch (error) {
      // Those before it are saved first, since `skip` takes only the next nonce.
      if (facts.length > 0) break;
      throw error;
    }
  }
  for (const [terms, guess] of guesses)
    if (guess?.kind === "paid")
      guess.rivals = unpaid.get(terms)!.flatMap(({ id }) => (taken.has(id) || id === guess.id ? [] : id));
  return hadChoice ? [...facts, { kind: "restored" }] : facts;
}
