// What a queue's journal adds up to. marks.ts says why no order is paid twice.
//
// A batch gives each of its orders a nonce, and all the order's transfers have that one. The chain pays a nonce once,
// so it pays the order at most once. No two orders have one nonce, so no transfer counts for two. An order loses its
// nonce only on proof that none of its transfers can be paid: a receipt that shows some other transfer using the nonce,
// or a final block in which the batch has expired with the nonce unused.

import { slotOf } from "../calendar.js";
import { type Genesis, type Receipt, type SignedTransfer, type Transfer, transferId } from "../formats.js";
import { type Journal, checksum } from "./journal.js";
import { BATCH_SLOTS, type Terms, cancelTag, isMark, markOf, termsOf } from "./marks.js";

export interface Order {
  /** Your own name for it, which makes it safe to ask again. Only its hash reaches the chain, if it is cancelled. */
  id: string;
  to: string;
  amount: string;
  tag?: string | undefined;
}

export type Item = { id: string; fee: string; cancels?: true };

export type Fact =
  | { kind: "opened"; version: 1; chain: string; address: string; nonce: string }
  | { kind: "ordered"; order: Order }
  /** The seal has the next nonce, as proved at this beat, and the items those after it. */
  | { kind: "batch"; tag: string; beat: number; items: Item[] }
  | { kind: "signed"; id: string | undefined; signed: SignedTransfer }
  | { kind: "paid"; id: string; receipt: Receipt }
  /** A mark was paid in a block of this beat. */
  | { kind: "marked"; transfer: Transfer; beat: number }
  /** Only an older SDK writes this. */
  | { kind: "cancelled"; id: string }
  | { kind: "skipped"; receipt: Receipt; paidNone?: true }
  /** `recover` was called. No order is signed until the next `resumed`. */
  | { kind: "restored"; validSlots?: number }
  /** Every transfer signed so far has expired, and this was the wallet's nonce after that, in a block of this beat. */
  | { kind: "expired" | "resumed"; nonce: string; beat: number };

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

/** A receipt is large, so only the number of the entry that holds it stays in memory. */
type Closed = { order: Order; paid: { entry: number; nonce: bigint } | undefined };

/** Each takes a file, and room for a whole batch of receipts. */
const READS_AT_ONCE = 8;

export const GONE_BACK = "the journal has gone back, as to a backup: open the queue again";

export class Books {
  owner: Extract<Fact, { kind: "opened" }> | undefined;
  /** In the order in which they came. */
  readonly open = new Map<string, Open>();
  readonly closed = new Map<string, Closed>();
  /** The nonces that are given out and not known to be used, ascending. */
  readonly places = new Map<bigint, Place>();
  /** The ids of skipped transfers, by their terms, of which nobody has said whether they paid an order. */
  readonly unclaimed = new Map<string, Set<string>>();
  nextNonce = 0n;
  /** Of the latest receipt or proof in the books. A proof from before it could hide a payment. */
  beat = 0;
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
  /** The first nonce of each terms among the transfers of which only the caller of `skip` can say what they paid. */
  readonly #lostPayments = new Map<string, bigint>();
  readonly #journal: Journal;
  readonly #genesis: Genesis;
  #entries = 0;
  #lastSum: string | undefined;
  #turn: Promise<unknown> = Promise.resolve();
  /** The `refresh` that has not begun, while nothing else waits behind it. */
  #refresh: Promise<void> | undefined;
  /** The reads of receipts that have not ended, by entry. */
  readonly #reads = new Map<number, Promise<Map<string, Receipt>>>();
  /** The end of the last read in each lane. A lane has one read at a time. */
  readonly #lanes: Promise<unknown>[] = Array.from({ length: READS_AT_ONCE }, () => Promise.resolve());

  constructor(journal: Journal, genesis: Genesis) {
    [this.#journal, this.#genesis] = [journal, genesis];
  }

  /**
   * Reads what others have written, and saves what `decide` makes of it. If another process writes first, that is
   * read and `decide` is called again. So it must have no effects: only what is in the books may be acted on.
   */
  commit(decide: () => Fact[]): Promise<void> {
    this.#refresh = undefined;
    const committed: Promise<void> = this.#turn.then(async () => {
      if (this.#refresh === committed) this.#refresh = undefined;
      for (;;) {
        await this.#readOn();
        await this.#checkEnd();
        const facts = decide();
        if (facts.length === 0) return;
        // Each entry names the one before it, so that none is ever read as part of another history.
        const text = JSON.stringify([{ ...facts[0], after: this.#lastSum }, ...facts.slice(1)]);
        if (!(await this.#journal.create(this.#entries, text))) continue;
        await this.#checkEnd();
        return this.#enter(facts, text);
      }
    });
    this.#turn = committed.catch(() => {});
    return committed;
  }

  /** Reads what others have written, after this call and after every earlier commit. Thousands may share one read. */
  refresh(): Promise<void> {
    return (this.#refresh ??= this.commit(() => []));
  }

  orderOf(id: string): Order | undefined {
    return (this.open.get(id) ?? this.closed.get(id))?.order;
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

  /** The nonce of a mark that the journal had lost, and that was to cancel this order. No batch may pay it. */
  lostMarkOf(id: string): bigint | undefined {
    return this.#lostMarks.size > 0 ? this.#lostMarks.get(cancelTag(id)) : undefined;
  }

  /**
   * Whether that mark proves the order unpaid. It does not if an equal payment was lost before it. Earlier books may
   * have been told that it was this order's, and have paid another order in its place. Then a transfer that is yet to
   * be skipped counts for this one, and only a new seal can show that there is none.
   */
  isCancelledByLostMark(order: Order): boolean {
    const [mark, payment] = [this.lostMarkOf(order.id), this.#lostPayments.get(termsOf(order))];
    return mark !== undefined && (payment === undefined || mark < payment);
  }

  /** A skipped transfer that may have paid this order. */
  lookalikeOf(order: Order): string | undefined {
    return this.unclaimed.get(termsOf(order))?.values().next().value;
  }

  /** How a receipt is entered, if it is for what its nonce was given out for. The journal may have lost the signing. */
  factOf(receipt: Receipt): Fact | undefined {
    const [{ transfer }, { beat }] = [receipt, receipt.finality.header];
    const place = this.#placeOf(transfer, beat);
    if (!place) return undefined;
    return this.isMark(transfer)
      ? { kind: "marked", transfer, beat }
      : { kind: "paid", id: place.id!, receipt };
  }

  /** The receipts in one entry, by order. Thousands may ask at once, in any order, so they share each read. */
  receiptsIn(entry: number): Promise<Map<string, Receipt>> {
    const begun = this.#reads.get(entry);
    if (begun) return begun;
    const turn = this.#lanes.shift()!;
    const read = turn.then(() => this.#readReceipts(entry));
    const end = () => void this.#reads.delete(entry);
    this.#reads.set(entry, read);
    this.#lanes.push(read.then(end, end));
    return read;
  }

  async #readReceipts(entry: number): Promise<Map<string, Receipt>> {
    const facts: Fact[] = JSON.parse((await this.#journal.read(entry)) ?? "[]");
    return new Map(facts.flatMap((fact) => (fact.kind === "paid" ? [[fact.id, fact.receipt]] : [])));
  }

  #placeOf(transfer: Transfer, beat: number): Place | undefined {
    const [nonce, id] = [BigInt(transfer.nonce), transferId(transfer)];
    const place = this.places.get(nonce);
    if (!place?.terms || termsOf(place.terms) !== termsOf(transfer)) return undefined;
    const isInBatch = nonce === this.seal || slotOf(this.#genesis, beat) <= this.batchEnd;
    return isInBatch || place.signings.some((each) => transferId(each.transfer) === id) ? place : undefined;
  }

  async #readOn(): Promise<void> {
    for (let text; (text = await this.#journal.read(this.#entries)) !== undefined;) {
      const facts = JSON.parse(text);
      // An older SDK names none.
      if (facts[0].after !== undefined && facts[0].after !== this.#lastSum) {
        await this.#checkEnd();
        throw new Error(
          `entry ${this.#entries} of the journal follows one that was lost: those before it are a backup`,
        );
      }
      this.#enter(facts, text);
    }
  }

  /** A process that outlived a restore would write where no later one reads, and answer from what that one lacks. */
  async #checkEnd(): Promise<void> {
    if (this.#entries === 0) return;
    const text = await this.#journal.read(this.#entries - 1);
    if (text === undefined || checksum(text) !== this.#lastSum) throw new Error(GONE_BACK);
  }

  #enter(facts: Fact[], text: string): void {
    for (const fact of facts) this.#apply(fact);
    this.#entries++;
    this.#lastSum = checksum(text);
  }

  #apply(fact: Fact): void {
    switch (fact.kind) {
      case "opened":
        [this.owner, this.nextNonce] = [fact, BigInt(fact.nonce)];
        return;
      case "ordered":
        this.open.set(fact.order.id, { order: fact.order, fee: 0n });
        return this.#closeIfMarked(fact.order);
      case "batch":
        return this.#begin(fact);
      case "signed":
        return this.#noteSigning(fact.id, fact.signed);
      case "paid":
        this.#notePayment(fact.receipt);
        return this.#close(fact.id, { entry: this.#entries, nonce: BigInt(fact.receipt.transfer.nonce) });
      case "marked":
        return this.#noteMark(fact.transfer, fact.beat);
      case "cancelled":
        return this.#close(fact.id, undefined);
      case "skipped": {
        const { transfer } = fact.receipt;
        this.#notePayment(fact.receipt);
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
        this.beat = Math.max(this.beat, fact.beat);
        return this.#releaseFrom(BigInt(fact.nonce));
      default:
        throw new Error(`entry ${this.#entries} of the journal was written by a later version of the SDK`);
    }
  }

  #begin({ tag, beat, items }: Extract<Fact, { kind: "batch" }>): void {
    const { address } = this.owner!;
    [this.seal, this.batchEnd, this.beat] = [this.nextNonce++, -1, Math.max(this.beat, beat)];
    this.recovery &&= { validSlots: this.recovery.validSlots, nonce: this.seal };
    const fee = BigInt(this.#genesis.fees.least);
    this.places.set(this.seal, { terms: markOf(address, tag), fee, signings: [] });
    for (const { id, fee, cancels } of items) {
      const open = this.open.get(id)!;
      const terms = cancels ? markOf(address, cancelTag(id)) : open.order;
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

  #noteMark(transfer: Transfer, beat: number): void {
    const [nonce, slot] = [BigInt(transfer.nonce), slotOf(this.#genesis, beat)];
    const place = this.#placeOf(transfer, beat);
    if (place && nonce === this.seal) {
      [this.seal, this.batchEnd] = [undefined, slot + BATCH_SLOTS];
      // Books that begin again at the same first nonce would miss an order below it, so seals fill a gap.
      const isPastGap = nonce + 1n >= BigInt(this.owner!.nonce);
      if (this.recovery?.nonce === nonce && isPastGap) this.recovery.slot = slot;
    }
    this.#spend(transfer, beat);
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

  #notePayment({ transfer, finality: { header } }: Receipt): void {
    const terms = termsOf(transfer);
    if (!this.#placeOf(transfer, header.beat) && !this.#lostPayments.has(terms))
      this.#lostPayments.set(terms, BigInt(transfer.nonce));
    this.#spend(transfer, header.beat);
  }

  /** A nonce is used, so nothing that was signed with it can be paid from now on. */
  #spend(transfer: Transfer, beat: number): void {
    const nonce = BigInt(transfer.nonce);
    // A batch whose seal has lost its nonce was never signed.
    if (nonce === this.seal) this.#releaseFrom(nonce);
    this.#release(nonce);
    this.unclaimed.get(termsOf(transfer))?.delete(transferId(transfer));
    if (nonce === this.nextNonce) this.nextNonce++;
    this.beat = Math.max(this.beat, beat);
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
    this.closed.set(id, { order, paid });
    this.open.delete(id);
  }
}
