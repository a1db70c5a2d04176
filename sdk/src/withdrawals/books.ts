// What a queue's journal adds up to.
//
// An order gets a nonce with its first signature, and all its later transfers have the same one. The chain pays a
// nonce once, so it pays the order at most once. No two orders have one nonce, so no transfer counts for two.
// An order changes its nonce only on proof that none of its transfers can be paid: a receipt that shows some other
// transfer using the nonce or a final block in which they have expired with the nonce unused.

import { randomUUID } from "node:crypto";

import { type Receipt, type SignedTransfer, type Transfer, transferId } from "../formats.js";
import type { Journal } from "./journal.js";

export interface Order {
  /** Your own name for it, which makes it safe to ask again. It never reaches the chain. */
  id: string;
  to: string;
  amount: string;
  tag?: string | undefined;
}

export type Fact =
  | { kind: "opened"; version: 1; chain: string; address: string; nonce: string }
  | { kind: "ordered"; order: Order }
  | { kind: "signed"; id: string; signed: SignedTransfer }
  | { kind: "paid"; id: string; receipt: Receipt }
  | { kind: "cancelled"; id: string }
  | { kind: "skipped"; receipt: Receipt; paidNone?: true }
  /** Entries may have been lost before this one. Nothing is signed until the next `resumed`. */
  | { kind: "restored" }
  /** Every transfer signed so far has expired, and this was the wallet's nonce after that, in a block of this beat. */
  | { kind: "resumed"; nonce: string; beat: number };

/** All that the chain shows of an order. */
export const termsOf = ({ to, amount, tag }: Order | Transfer) => `${to} ${amount} ${tag ?? ""}`;

export interface Open {
  order: Order;
  /** All that were signed for it with its present nonce, oldest first. */
  signings: SignedTransfer[];
}

/** A receipt is large, so only the number of the entry that holds it stays in memory. */
type Closed = { order: Order; paid: { entry: number; nonce: bigint } | undefined };

export class Books {
  owner: Extract<Fact, { kind: "opened" }> | undefined;
  /** In the order in which they came. */
  readonly open = new Map<string, Open>();
  readonly closed = new Map<string, Closed>();
  /** The open orders that have a nonce, by that nonce and ascending. */
  readonly signed = new Map<bigint, Open>();
  /** Nonces whose orders turned out to have been paid with others. Nobody knows yet what became of these. */
  readonly vacated = new Set<bigint>();
  /** The ids of skipped transfers, by their terms, of which nobody has said whether they paid an order. */
  readonly unclaimed = new Map<string, Set<string>>();
  isRecovering = false;
  nextNonce = 0n;
  /** Of the latest receipt or recovery. A proof from before it could hide a payment. */
  beat = 0;
  /** Of the latest receipt. */
  paidBeat: number | undefined;
  /** Whether a transfer has been paid that was signed, by any process, since `countFromNow`. */
  hasPaidAnew = false;
  /** The ids of such transfers, until one is. */
  #anew: Set<string> | undefined;
  readonly #journal: Journal;
  readonly #onRestored: () => void;
  #entries = 0;
  #lastText: string | undefined;
  #turn: Promise<unknown> = Promise.resolve();

  /** `onRestored` is told of each call of `recover`, by any process, as it is read or written. */
  constructor(journal: Journal, onRestored = () => {}) {
    [this.#journal, this.#onRestored] = [journal, onRestored];
  }

  /**
   * Reads what others have written, and saves what `decide` makes of it. If another process writes first, that is
   * read and `decide` is called again. So it must have no effects: only what is in the books may be acted on.
   */
  commit(decide: () => Fact[]): Promise<void> {
    const committed = this.#turn.then(async () => {
      for (;;) {
        await this.#readOn();
        const facts = decide();
        if (facts.length === 0) return;
        await this.#checkEnd();
        // The same facts may be written in the same place after a restore, and must not pass for this entry.
        const text = JSON.stringify([{ ...facts[0], salt: randomUUID() }, ...facts.slice(1)]);
        if (await this.#journal.create(this.#entries, text)) return this.#enter(facts, text);
      }
    });
    this.#turn = committed.catch(() => {});
    return committed;
  }

  /** Whatever is entered from now on was decided after any loss of entries. */
  countFromNow(): void {
    [this.#anew, this.hasPaidAnew] = [new Set(), false];
  }

  orderOf(id: string): Order | undefined {
    return (this.open.get(id) ?? this.closed.get(id))?.order;
  }

  /** Whether this is a transfer of an open order's. */
  hasSigned(transfer: Transfer): boolean {
    const [id, open] = [transferId(transfer), this.signed.get(BigInt(transfer.nonce))];
    return open?.signings.some((signed) => transferId(signed.transfer) === id) ?? false;
  }

  /** The lowest nonce of which the books do not know what it paid. */
  get firstUnpaid(): bigint {
    const first = this.signed.keys().next().value ?? this.nextNonce;
    return [...this.vacated].reduce((least, nonce) => (nonce < least ? nonce : least), first);
  }

  /** A skipped transfer that may have paid this order. */
  lookalikeOf(order: Order): string | undefined {
    return this.unclaimed.get(termsOf(order))?.values().next().value;
  }

  /** The receipts in one entry, by order. */
  async receiptsIn(entry: number): Promise<Map<string, Receipt>> {
    const facts: Fact[] = JSON.parse((await this.#journal.read(entry)) ?? "[]");
    return new Map(facts.flatMap((fact) => (fact.kind === "paid" ? [[fact.id, fact.receipt]] : [])));
  }

  async #readOn(): Promise<void> {
    const first = this.#entries;
    for (let text; (text = await this.#journal.read(this.#entries)) !== undefined;) {
      // Since a restore, others may have written more entries than were lost.
      if (this.#entries === first) await this.#checkEnd();
      this.#enter(JSON.parse(text), text);
    }
  }

  /** A process that outlived a restore would write where no later one reads, or miss what that one wrote. Both would pay. */
  async #checkEnd(): Promise<void> {
    if (this.#entries > 0 && (await this.#journal.read(this.#entries - 1)) !== this.#lastText)
      throw new Error("the journal has gone back, as to a backup: open the queue again");
  }

  #enter(facts: Fact[], text: string): void {
    for (const fact of facts) this.#apply(fact);
    this.#entries++;
    this.#lastText = text;
  }

  #apply(fact: Fact): void {
    switch (fact.kind) {
      case "opened":
        [this.owner, this.nextNonce] = [fact, BigInt(fact.nonce)];
        return;
      case "ordered":
        this.open.set(fact.order.id, { order: fact.order, signings: [] });
        return;
      case "signed": {
        const [open, nonce] = [this.open.get(fact.id) as Open, BigInt(fact.signed.transfer.nonce)];
        open.signings.push(fact.signed);
        this.signed.set(nonce, open);
        this.#anew?.add(transferId(fact.signed.transfer));
        if (nonce === this.nextNonce) this.nextNonce++;
        return;
      }
      case "paid":
        if (this.#anew?.has(transferId(fact.receipt.transfer)))
          [this.#anew, this.hasPaidAnew] = [undefined, true];
        this.#spend(fact.receipt);
        return this.#close(fact.id, { entry: this.#entries, nonce: BigInt(fact.receipt.transfer.nonce) });
      case "cancelled":
        return this.#close(fact.id, undefined);
      case "skipped": {
        const { transfer } = fact.receipt;
        this.#spend(fact.receipt);
        if (fact.paidNone) return;
        const alike = this.unclaimed.get(termsOf(transfer)) ?? new Set();
        this.unclaimed.set(termsOf(transfer), alike.add(transferId(transfer)));
        return;
      }
      case "restored":
        this.isRecovering = true;
        this.countFromNow();
        return this.#onRestored();
      case "resumed":
        this.beat = Math.max(this.beat, fact.beat);
        return this.#resume(BigInt(fact.nonce));
      default:
        throw new Error(`entry ${this.#entries} of the journal was written by a later version of the SDK`);
    }
  }

  /** A nonce is used, so nothing that was signed with it can be paid from now on. */
  #spend({ transfer, finality }: Receipt): void {
    const nonce = BigInt(transfer.nonce);
    // Whoever signed a transfer that the books lack may have more in flight.
    if (this.hasPaidAnew && !this.hasSigned(transfer)) this.countFromNow();
    this.#release(nonce);
    this.unclaimed.get(termsOf(transfer))?.delete(transferId(transfer));
    if (nonce === this.nextNonce) this.nextNonce++;
    this.paidBeat = Math.max(this.paidBeat ?? 0, finality.header.beat);
    this.beat = Math.max(this.beat, this.paidBeat);
  }

  #resume(unused: bigint): void {
    for (const nonce of [...this.signed.keys(), ...this.vacated]) if (nonce >= unused) this.#release(nonce);
    if (unused < this.nextNonce) this.nextNonce = unused;
    this.isRecovering = false;
  }

  #release(nonce: bigint): void {
    this.signed.get(nonce)?.signings.splice(0);
    this.signed.delete(nonce);
    this.vacated.delete(nonce);
  }

  #close(id: string, paid: Closed["paid"]): void {
    const { order, signings } = this.open.get(id) as Open;
    if (signings[0]) {
      const nonce = BigInt(signings[0].transfer.nonce);
      this.#release(nonce);
      this.vacated.add(nonce);
    }
    this.closed.set(id, { order, paid });
    this.open.delete(id);
  }
}
