// What a queue's journal adds up to.
//
// An order gets a nonce with its first signature, and all its later transfers have the same one. The chain pays a
// nonce once, so it pays the order at most once. No two orders have one nonce, so no transfer counts for two.
// An order changes its nonce only after a receipt has shown that some other transfer used it.

import type { Receipt, SignedTransfer } from "../formats.js";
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
  | { kind: "skipped"; receipt: Receipt };

export interface Open {
  order: Order;
  /** All that were signed for it with its present nonce, oldest first. */
  signings: SignedTransfer[];
}

/** A receipt is large, so only the number of the entry that holds it stays in memory. */
type Closed = { order: Order; paidIn: number | undefined };

export class Books {
  owner: Extract<Fact, { kind: "opened" }> | undefined;
  /** In the order in which they came. */
  readonly open = new Map<string, Open>();
  readonly closed = new Map<string, Closed>();
  /** The open orders that have a nonce, by that nonce and ascending. */
  readonly signed = new Map<bigint, Open>();
  nextNonce = 0n;
  /** Of the latest receipt. A balance from before it would be too high. */
  beat = 0;
  readonly #journal: Journal;
  #entries = 0;
  #turn: Promise<unknown> = Promise.resolve();

  constructor(journal: Journal) {
    this.#journal = journal;
  }

  /**
   * Reads what others have written, and saves what `decide` makes of it. If another process writes first, that is
   * read and `decide` is called again. So it must have no effects: only what is in the books may be acted on.
   */
  commit(decide: () => Fact[]): Promise<void> {
    const committed = this.#turn.then(async () => {
      for (;;) {
        for (let text; (text = await this.#journal.read(this.#entries)) !== undefined;) {
          this.#enter(JSON.parse(text));
        }
        const facts = decide();
        if (facts.length === 0) return;
        if (await this.#journal.create(this.#entries, JSON.stringify(facts))) return this.#enter(facts);
      }
    });
    this.#turn = committed.catch(() => {});
    return committed;
  }

  /** The receipts in one entry, by order. */
  async receiptsIn(entry: number): Promise<Map<string, Receipt>> {
    const facts: Fact[] = JSON.parse((await this.#journal.read(entry)) ?? "[]");
    return new Map(facts.flatMap((fact) => (fact.kind === "paid" ? [[fact.id, fact.receipt]] : [])));
  }

  #enter(facts: Fact[]): void {
    for (const fact of facts) this.#apply(fact);
    this.#entries++;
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
        if (nonce === this.nextNonce) this.nextNonce++;
        return;
      }
      case "paid":
        this.#spend(fact.receipt);
        return this.#close(fact.id, this.#entries);
      case "cancelled":
        return this.#close(fact.id, undefined);
      case "skipped":
        return this.#spend(fact.receipt);
      default:
        throw new Error(`entry ${this.#entries} of the journal was written by a later version of the SDK`);
    }
  }

  /** A nonce is used, so nothing that was signed with it can be paid from now on. */
  #spend({ transfer, finality }: Receipt): void {
    const nonce = BigInt(transfer.nonce);
    this.signed.get(nonce)?.signings.splice(0);
    this.signed.delete(nonce);
    if (nonce === this.nextNonce) this.nextNonce++;
    this.beat = Math.max(this.beat, finality.header.beat);
  }

  #close(id: string, paidIn: number | undefined): void {
    this.closed.set(id, { order: (this.open.get(id) as Open).order, paidIn });
    this.open.delete(id);
  }
}
