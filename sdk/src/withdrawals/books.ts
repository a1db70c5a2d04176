// What a queue's journal adds up to. marks.ts says why no order is paid twice.
//
// A batch gives each of its orders a nonce, and all the order's transfers have that one. The chain pays a nonce once,
// so it pays the order at most once. No two orders have one nonce, so no transfer counts for two. An order loses its
// nonce only on proof that none of its transfers can be paid: a receipt that shows some other transfer using the nonce,
// or a final block in which the batch has expired with the nonce unused.

import { type Genesis, type Header, type Receipt, type SignedTransfer } from "../formats.js";
import { type Transfer, transferId } from "../formats.js";
import { type Closed, ClosedOrders, type Keeping } from "./closed.js";
import type { Fact, Moment, Order, Summary } from "./facts.js";
import type { Journal } from "./journal.js";
import { GONE_BACK, Log } from "./log.js";
import { disguises, plain } from "./looks.js";
import { BATCH_SLOTS, type Terms, cancelTag, isMark, markOf, termsOf } from "./marks.js";
import { Spellings } from "./spellings.js";

export interface Open {
  order: Order;
  /** The nonce that is to pay or to cancel it. */
  nonce?: bigint | undefined;
  /** The most that was bid for paying it, so that a later batch need not begin again from the least. */
  fee: bigint;
}

/** What a nonce was given out for. */
export interface Place {
  /** The seal has no order. */
  id?: string;
  /** None if the order turned out to have been paid with another nonce. */
  terms?: Terms;
  fee: bigint;
  /** Oldest first. */
  signings: SignedTransfer[];
}

/** About what a summary takes for an open order. One is written only when it replaces twice as much. */
const OPEN_BYTES = 150;

export class Books {
  owner: Extract<Fact, { kind: "opened" }> | undefined;
  /** In the order in which they came. */
  readonly open = new Map<string, Open>();
  closed = new ClosedOrders();
  /** The nonces that are given out and not known to be used, ascending. */
  readonly places = new Map<bigint, Place>();
  /** The ids of skipped transfers, by their terms, of which nobody has said whether they paid an order. */
  readonly unclaimed = new Map<string, Set<string>>();
  nextNonce = 0n;
  /** Of the latest receipt or proof in the books, as `timeOf` gives it. A proof from before it could hide a payment. */
  time = 0;
  /** The nonce of a seal that is not yet paid. */
  seal: bigint | undefined;
  /** The last slot in which the orders of the books' latest batch may be valid, once its seal is paid. */
  batchEnd = -1;
  /** The same for the batches that the journal has lost. */
  lostEnd = -1;
  /** Until it has ended. `nonce` is that of a seal which was made after the call, and `slot` that of its block. */
  recovery: { validSlots: number; nonce?: bigint; slot?: number } | undefined;
  /** The first nonce of each tag among the marks that the journal has lost. Some cancelled orders that it may yet be asked for. */
  readonly #lostMarks = new Map<string, bigint>();
  /** What `lostMarkOf` has found, among so many marks. It takes dozens of hashes, and is asked in every round. */
  readonly #searches = new WeakMap<Order, { marks: number; nonce: bigint | undefined }>();
  /** The first nonce of each terms among the transfers of which only the caller of `skip` can say what they paid. */
  readonly #lostPayments = new Map<string, bigint>();
  /** By their terms, the open orders for which a transfer may have been signed that now counts for an equal one. */
  readonly #doubts = new Map<string, Set<string>>();
  /** Of the orders that are not folded. */
  #spellings = this.#newSpellings();
  readonly #log: Log;
  readonly #genesis: Genesis;

  /** `perSlotOf` gives the beats in a slot of a header's epoch. */
  constructor(
    journal: Journal,
    genesis: Genesis,
    readonly perSlotOf: (header: Header) => number,
  ) {
    this.#genesis = genesis;
    this.#log = new Log(journal, {
      enter: (facts, entry, sum) => facts.forEach((fact) => this.#apply(fact, entry, sum)),
      restart: (summary, archives) => this.#restart(summary, archives),
    });
  }

  /** As `Log.commit`. */
  commit(decide: () => Fact[]): Promise<void> {
    return this.#log.commit(decide);
  }

  refresh(): Promise<void> {
    return this.#log.refresh();
  }

  /** Between batches, once the entries take `mostBytes`, replaces them. */
  async compact(mostBytes: number, keeping: Keeping): Promise<void> {
    const isDue = () =>
      this.places.size === 0 &&
      !this.recovery &&
      this.#log.bytes > Math.max(mostBytes, 2 * OPEN_BYTES * this.open.size);
    while (isDue())
      await this.commit(() => (isDue() ? [this.closed.nextArchive(keeping) ?? this.#summary(keeping)] : []));
  }

  /** In slots since the genesis, with a fraction. Unlike a beat, it rises across a handover too. */
  timeOf({ beat, per_slot = this.#genesis.blocks_per_slot }: Moment): number {
    return beat / per_slot;
  }

  momentOf({ finality: { header } }: Receipt): Required<Moment> {
    return { beat: header.beat, per_slot: this.perSlotOf(header) };
  }

  orderOf(id: string): Order | undefined {
    return (this.open.get(id) ?? this.closed.get(id))?.order;
  }

  /** Also if only its id is left. */
  knows(id: string): boolean {
    return this.open.has(id) || this.closed.outcomeOf(id) !== undefined;
  }

  /** The spelling in which the books have this id, or else the id as it is. An older SDK may have saved several. */
  spellingOf(id: string): string {
    if (this.knows(id)) return id;
    const form = plain(id);
    return this.#spellings.spellingOf(form) ?? this.closed.foldedAs(form) ?? id;
  }

  /** The id of an order that this one may be, with an id that was changed in typing or saving. */
  namesakeOf(order: Order, countsUp: boolean): string | undefined {
    const recent = this.#spellings.namesakeOf(order, countsUp, (id) => this.orderOf(id));
    return recent?.id ?? this.closed.foldedLike(order.id, this.#spellings.goesByCase, countsUp);
  }

  /** The open orders that another history of the journal may show as paid by the transfer of this one, or of an equal. */
  rivalsOf(order: Order | undefined): ReadonlySet<string> | undefined {
    return order && this.#doubts.size > 0 ? this.#doubts.get(termsOf(order)) : undefined;
  }

  /** The marks that the journal had lost, from this nonce on. */
  lostMarksFrom(first: bigint): [tag: string, nonce: bigint][] {
    return [...this.#lostMarks].filter(([, nonce]) => nonce >= first);
  }

  /** The lowest nonce of which the books do not know what it paid. */
  get firstUnpaid(): bigint {
    return this.places.keys().next().value ?? this.nextNonce;
  }

  /** Whether this order has a nonce that is to pay it. */
  isPaying(id: string): boolean {
    const nonce = this.open.get(id)?.nonce;
    return nonce !== undefined && !this.isMark(this.places.get(nonce)!.terms!);
  }

  isMark(terms: Terms): boolean {
    return isMark(this.owner!.address, terms);
  }

  /** An id's plain form, if that differs from it and is no other order's id, as it may be in an older journal. */
  aliasOf(id: string): string | undefined {
    const form = plain(id);
    return form === id || this.knows(form) ? undefined : form;
  }

  /** The nonce of a mark that the journal had lost, and that was to cancel this order. No batch may pay it. */
  lostMarkOf(order: Order): bigint | undefined {
    const [{ id }, marks] = [order, this.#lostMarks.size];
    if (marks > 0 && this.#searches.get(order)?.marks !== marks) {
      // An older SDK's mark is a hash of the id as it was spelled then.
      const others = [plain(id), ...disguises(plain(id))];
      const markOf = (spelling: string) => this.#lostMarks.get(cancelTag(spelling));
      const alias = others.find((other) => markOf(other) !== undefined && !this.knows(other));
      this.#searches.set(order, { marks, nonce: markOf(id) ?? markOf(alias ?? id) });
    }
    return marks > 0 ? this.#searches.get(order)!.nonce : undefined;
  }

  /**
   * Whether that mark proves the order unpaid. It does not if an equal payment was lost before it. Earlier books may
   * have been told that it was this order's, and have paid another order in its place. Then a transfer that is yet to
   * be skipped counts for this one, and only a new seal can show that there is none.
   */
  isCancelledByLostMark(order: Order): boolean {
    // Not by its alias, since an older journal may go on to pay such an order. It gets a new mark instead.
    const mark = this.#lostMarks.get(cancelTag(order.id));
    const payment = this.#lostPayments.get(termsOf(order));
    return mark !== undefined && (payment === undefined || mark < payment);
  }

  /** A skipped transfer that may have paid this order. */
  lookalikeOf(order: Order): string | undefined {
    return this.unclaimed.size > 0 ? this.unclaimed.get(termsOf(order))?.values().next().value : undefined;
  }

  /** How a receipt is entered, if it is for what its nonce was given out for. The journal may have lost the signing. */
  factOf(receipt: Receipt): Fact | undefined {
    const [{ transfer }, moment] = [receipt, this.momentOf(receipt)];
    const place = this.#placeOf(transfer, this.timeOf(moment));
    if (!place) return undefined;
    return this.isMark(transfer)
      ? { kind: "marked", transfer, ...moment }
      : { kind: "paid", id: place.id!, receipt, per_slot: moment.per_slot };
  }

  #placeOf(transfer: Transfer, time: number): Place | undefined {
    const nonce = BigInt(transfer.nonce);
    const place = this.places.get(nonce);
    if (!place?.terms || termsOf(place.terms) !== termsOf(transfer)) return undefined;
    if (nonce === this.seal || Math.floor(time) <= this.batchEnd) return place;
    return place.signings.some((each) => transferId(each.transfer) === transferId(transfer))
      ? place
      : undefined;
  }

  #summary(keeping: Keeping): Summary {
    const listed = (nonces: Map<string, bigint>) =>
      [...nonces].map(([key, nonce]): [string, string] => [key, String(nonce)]);
    return {
      ...this.closed.summary(keeping),
      owner: this.owner!,
      open: [...this.open.values()].map(({ order, fee }) => [order, String(fee)]),
      unclaimed: [...this.unclaimed].map(([terms, transfers]) => [terms, [...transfers]]),
      doubts: [...this.#doubts].map(([terms, ids]) => [terms, [...ids]]),
      lostMarks: listed(this.#lostMarks),
      lostPayments: listed(this.#lostPayments),
      nextNonce: String(this.nextNonce),
      time: this.time,
      batchEnd: this.batchEnd,
      lostEnd: this.lostEnd,
    };
  }

  async #restart(summary: Summary, archives: AsyncIterable<[number, Fact[]]>): Promise<void> {
    const closed = await ClosedOrders.read(summary, archives);
    // The entries that would show a restore are deleted, but no later history lacks an order that was closed.
    if (!summary.hasForgotten)
      for (const [id] of this.closed) if (!closed.outcomeOf(id)) throw new Error(GONE_BACK);

    for (const map of [
      this.open,
      this.places,
      this.unclaimed,
      this.#lostMarks,
      this.#lostPayments,
      this.#doubts,
    ])
      map.clear();
    for (const [order, fee] of summary.open) this.open.set(order.id, { order, fee: BigInt(fee) });
    for (const [terms, transfers] of summary.unclaimed) this.unclaimed.set(terms, new Set(transfers));
    for (const [terms, ids] of summary.doubts ?? []) this.#doubts.set(terms, new Set(ids));
    for (const [tag, nonce] of summary.lostMarks) this.#lostMarks.set(tag, BigInt(nonce));
    for (const [terms, nonce] of summary.lostPayments) this.#lostPayments.set(terms, BigInt(nonce));
    [this.closed, this.nextNonce, this.seal, this.recovery] = [
      closed,
      BigInt(summary.nextNonce),
      undefined,
      undefined,
    ];
    ({ owner: this.owner, time: this.time, batchEnd: this.batchEnd, lostEnd: this.lostEnd } = summary);
    this.#listSpellings();
  }

  #newSpellings(): Spellings {
    return new Spellings((id) => (this.orderOf(id) ? [id] : []));
  }

  #listSpellings(): void {
    this.#spellings = this.#newSpellings();
    for (const orders of [this.closed, this.open]) for (const [id] of orders) this.#spellings.add(id);
  }

  #apply(fact: Fact, entry: number, sum: string): void {
    switch (fact.kind) {
      case "opened":
        [this.owner, this.nextNonce] = [fact, BigInt(fact.nonce)];
        return;
      case "ordered":
        this.open.set(fact.order.id, { order: fact.order, fee: 0n });
        this.#spellings.add(fact.order.id);
        return this.#closeIfMarked(fact.order);
      case "batch":
        return this.#begin(fact);
      case "signed":
        return this.#noteSigning(fact.id, fact.signed);
      case "paid": {
        const { transfer, finality } = fact.receipt;
        this.#notePayment(fact);
        if (fact.rivals?.length)
          this.#doubts.set(
            termsOf(transfer),
            new Set([...(this.#doubts.get(termsOf(transfer)) ?? []), ...fact.rivals]),
          );
        return this.#close(fact.id, { entry, nonce: BigInt(transfer.nonce), height: finality.header.height });
      }
      case "archived":
      case "folded":
        return this.closed.noteArchive(fact, { entry, sum, slot: Math.floor(this.time) });
      case "summary":
      case "summary2":
        this.closed.noteSummary(fact);
        return this.#listSpellings();
      case "marked":
        return this.#noteMark(fact.transfer, this.timeOf(fact));
      case "cancelled":
        return this.#close(fact.id, undefined);
      case "skipped": {
        const { transfer } = fact.receipt;
        this.#notePayment(fact);
        if (fact.paidNone) return;
        const alike = this.unclaimed.get(termsOf(transfer)) ?? new Set();
        this.unclaimed.set(termsOf(transfer), alike.add(transferId(transfer)));
        return;
      }
      case "restored":
        this.recovery = { validSlots: Math.max(fact.validSlots ?? 0, this.recovery?.validSlots ?? 0) };
        return;
      case "expired":
      case "resumed":
        if (fact.kind === "resumed") this.recovery = undefined;
        this.time = Math.max(this.time, this.timeOf(fact));
        return this.#releaseFrom(BigInt(fact.nonce));
      default:
        throw new Error(`entry ${entry} of the journal was written by a later version of the SDK`);
    }
  }

  #begin(batch: Extract<Fact, { kind: "batch" }>): void {
    const [{ tag, items }, { address }] = [batch, this.owner!];
    [this.seal, this.batchEnd, this.time] = [this.nextNonce++, -1, Math.max(this.time, this.timeOf(batch))];
    this.recovery &&= { validSlots: this.recovery.validSlots, nonce: this.seal };
    const fee = BigInt(batch.fee ?? this.#genesis.fees.least);
    this.places.set(this.seal, { terms: markOf(address, tag), fee, signings: [] });
    for (const { id, fee, cancels, markedAs = id } of items) {
      const open = this.open.get(id)!;
      const terms = cancels ? markOf(address, cancelTag(markedAs)) : open.order;
      open.nonce = this.nextNonce++;
      this.places.set(open.nonce, { id, terms, fee: BigInt(fee), signings: [] });
    }
  }

  #noteSigning(id: string | undefined, signed: SignedTransfer): void {
    const [nonce, fee] = [BigInt(signed.transfer.nonce), BigInt(signed.transfer.fee)];
    const open = id === undefined ? undefined : this.open.get(id);
    // An older SDK had no batches, and gave an order its nonce by signing.
    if (open && nonce === this.nextNonce) {
      open.nonce = this.nextNonce++;
      this.places.set(nonce, { id: open.order.id, terms: open.order, fee, signings: [] });
    }
    const place = this.places.get(nonce)!;
    place.signings.push(signed);
    place.fee = fee;
    if (open && place.terms === open.order) open.fee = fee;
  }

  #noteMark(transfer: Transfer, time: number): void {
    const [nonce, slot] = [BigInt(transfer.nonce), Math.floor(time)];
    const place = this.#placeOf(transfer, time);
    if (place && nonce === this.seal) {
      [this.seal, this.batchEnd] = [undefined, slot + BATCH_SLOTS];
      // Books that begin again at the same first nonce would miss an order below it, so seals fill a gap.
      const isPastGap = nonce + 1n >= BigInt(this.owner!.nonce);
      if (this.recovery?.nonce === nonce && isPastGap) this.recovery.slot = slot;
    }
    this.#spend(transfer, time);
    if (place) return place.id === undefined ? undefined : this.#close(place.id, undefined);

    // It may be a seal or cancel an order, and only the lost entries said which.
    this.lostEnd = slot + BATCH_SLOTS;
    if (slot > this.batchEnd) this.#releaseFrom(nonce + 1n);
    if (!this.#lostMarks.has(transfer.tag!)) this.#lostMarks.set(transfer.tag!, nonce);
    for (const { order } of this.open.values()) this.#closeIfMarked(order);
  }

  #closeIfMarked(order: Order): void {
    if (this.isCancelledByLostMark(order)) this.#close(order.id, undefined);
  }

  #notePayment({ receipt, per_slot }: Extract<Fact, { receipt: Receipt }>): void {
    const { transfer, finality } = receipt;
    const [terms, time] = [termsOf(transfer), this.timeOf({ beat: finality.header.beat, per_slot })];
    if (!this.#placeOf(transfer, time) && !this.#lostPayments.has(terms))
      this.#lostPayments.set(terms, BigInt(transfer.nonce));
    this.#spend(transfer, time);
  }

  /** A nonce is used, so nothing that was signed with it can be paid from now on. */
  #spend(transfer: Transfer, time: number): void {
    const nonce = BigInt(transfer.nonce);
    // A batch whose seal has lost its nonce was never signed.
    if (nonce === this.seal) this.#releaseFrom(nonce);
    this.#release(nonce);
    this.unclaimed.get(termsOf(transfer))?.delete(transferId(transfer));
    if (nonce === this.nextNonce) this.nextNonce++;
    this.time = Math.max(this.time, time);
  }

  #releaseFrom(first: bigint): void {
    for (const nonce of this.places.keys()) if (nonce >= first) this.#release(nonce);
    if (first < this.nextNonce) this.nextNonce = first;
    this.seal = undefined;
  }

  #release(nonce: bigint): void {
    const id = this.places.get(nonce)?.id;
    if (id !== undefined) this.open.get(id)!.nonce = undefined;
    this.places.delete(nonce);
  }

  #close(id: string, paid: Closed["paid"]): void {
    const { order, nonce } = this.open.get(id)!;
    if (nonce !== undefined) this.places.set(nonce, { fee: 0n, signings: [] });
    this.closed.add({ order, paid });
    this.open.delete(id);
    const rivals = this.#doubts.get(termsOf(order));
    if (rivals?.delete(id) && rivals.size === 0) this.#doubts.delete(termsOf(order));
  }
}
