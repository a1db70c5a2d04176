// How a final transfer that the journal does not know is entered in it. There is no IO here.

import { ensure } from "../encoding.js";
import { type Receipt, transferId } from "../formats.js";
import type { Books } from "./books.js";
import type { Fact, Order } from "./facts.js";
import { termsOf } from "./marks.js";

/** `paid` is the order that the transfer paid, null if it paid none, and undefined if nobody has said. */
export function skipping(books: Books, receipt: Receipt, paid: Order | null | undefined): Fact[] {
  const { transfer } = receipt;
  const [id, nonce, terms] = [transferId(transfer), BigInt(transfer.nonce), termsOf(transfer)];
  // Only those before it tell which batch it is from.
  ensure(nonce <= books.firstUnpaid, `first skip the transfer with nonce ${books.firstUnpaid}`);
  const own = books.factOf(receipt);
  if (own) return [own];
  const moment = books.momentOf(receipt);
  const dated = { receipt, per_slot: moment.per_slot };
  const isNew = nonce === books.firstUnpaid;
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

/**
 * The same, with the choice made. `closed` is the order that the caller's books closed with this transfer. Without one
 * it counts for an equal order among those that are `asked` for: which of them does not matter, as each is paid once.
 */
export function reconciling(
  books: Books,
  receipt: Receipt,
  closed: Order | undefined,
  asked: Set<string>,
): Fact[] {
  const { transfer } = receipt;
  const nonce = BigInt(transfer.nonce);
  if (nonce < books.firstUnpaid) return [];
  ensure(
    nonce === books.firstUnpaid,
    `the cursor is from after the transfer with nonce ${books.firstUnpaid}`,
  );
  if (closed || books.isMark(transfer) || books.factOf(receipt)) return skipping(books, receipt, closed);
  const fits = (order: Order) => asked.has(order.id) && termsOf(order) === termsOf(transfer);
  const open = [...books.open.values()].find(({ order }) => fits(order));
  ensure(open, `transfer ${transferId(transfer)} paid no order that you know of: the key may be stolen`);
  return skipping(books, receipt, open.order);
}
