// The receipts of paid orders: from memory, from the journal, or for an archived order from its block.

import type { Client } from "../client.js";
import type { Receipt } from "../formats.js";
import { withHandovers, withoutHandovers } from "../handovers.js";
import { epochOf } from "../header.js";
import { abridged } from "../runs.js";
import type { Books } from "./books.js";
import type { Fact } from "./facts.js";
import type { Journal } from "./journal.js";
import { GONE_BACK } from "./log.js";
import { termsOf } from "./marks.js";
import { fromJournal, inTurn, unlessAborted } from "./waiting.js";

/** Each takes a file or a request, and room for thousands of receipts. */
const READS_AT_ONCE = 8;

type ByNonce = Map<string, Receipt>;
const byNonce = (receipts: Receipt[]): ByNonce =>
  new Map(receipts.map((each) => [each.transfer.nonce, each]));

/** A receipt as the journal holds it: without handovers, and without the headers of hours with no finality. */
export function brief(receipt: Receipt): Receipt {
  return { ...withoutHandovers(receipt), finality: abridged(receipt.finality) };
}

export class Receipts {
  /** Those that this process has saved in the last round. Each serves one call, so a later one notices a restore. */
  readonly fresh: ByNonce = new Map();
  readonly #client: Client;
  readonly #journal: Journal;
  readonly #books: Books;
  /** The reads that have not ended, by what they read. Each goes on until the signal of the call that began it aborts. */
  readonly #reads = new Map<string, { done: Promise<ByNonce>; signal: AbortSignal | undefined }>();
  /** The end of the last read in each lane. A lane has one read at a time. */
  readonly #lanes: Promise<unknown>[] = Array.from({ length: READS_AT_ONCE }, () => Promise.resolve());

  constructor(client: Client, journal: Journal, books: Books) {
    [this.#client, this.#journal, this.#books] = [client, journal, books];
  }

  /** The receipt of an order that the books have as paid, as it verifies offline. */
  async of(id: string, signal: AbortSignal | undefined): Promise<Receipt> {
    const saved = await this.#find(id, signal);
    await inTurn();
    const finality = await this.#client.whole(saved.finality, { signal });
    const [receipt, { header }] = [{ ...saved, finality }, finality];
    return epochOf(header) > 0 ? withHandovers(this.#client.chainOf(header), receipt) : receipt;
  }

  async #find(id: string, signal: AbortSignal | undefined): Promise<Receipt> {
    const books = this.#books;
    const { order, paid, archive } = books.closed.get(id)!;
    const nonce = String(paid!.nonce);
    let receipt = this.fresh.get(nonce);
    this.fresh.delete(nonce);
    if (!receipt && archive === undefined) {
      const reading = this.#inEntry(paid!.entry);
      receipt = (await fromJournal(reading, signal).catch(() => void signal?.throwIfAborted()))?.get(nonce);
      // Another process may have archived it just now.
      if (!receipt) await fromJournal(books.refresh(), signal);
      if (
        !receipt &&
        (books.closed.has(id) ? books.closed.get(id)!.archive === undefined : !books.knows(id))
      ) {
        await reading;
        throw new Error(GONE_BACK);
      }
    }
    receipt ??= (await this.#inBlock(paid!.height, signal)).get(nonce);
    if (!receipt || termsOf(receipt.transfer) !== termsOf(order)) throw new Error(GONE_BACK);
    return receipt;
  }

  #inEntry(entry: number): Promise<ByNonce> {
    return this.#shared(`entry ${entry}`, undefined, async () => {
      const facts: Fact[] = JSON.parse((await this.#journal.read(entry)) ?? "[]");
      return facts.flatMap((fact) => (fact.kind === "paid" ? [fact.receipt] : []));
    });
  }

  #inBlock(height: number, signal: AbortSignal | undefined): Promise<ByNonce> {
    const isWanted = ({ from }: Receipt["transfer"]) => from === this.#books.owner!.address;
    return this.#shared(`block ${height}`, signal, () =>
      this.#client.receiptsAt(height, { signal, isWanted }),
    );
  }

  /** Thousands may ask at once, in any order, so they share each read. */
  async #shared(
    what: string,
    signal: AbortSignal | undefined,
    read: () => Promise<Receipt[]>,
  ): Promise<ByNonce> {
    for (;;) {
      let begun = this.#reads.get(what);
      if (!begun) {
        const done = this.#lanes.shift()!.then(read).then(byNonce);
        const end = () => void this.#reads.delete(what);
        this.#reads.set(what, (begun = { done, signal }));
        this.#lanes.push(done.then(end, end));
      }
      try {
        return await unlessAborted(begun.done, signal);
      } catch (error) {
        if (signal?.aborted || !begun.signal?.aborted) throw error;
      }
    }
  }
}
