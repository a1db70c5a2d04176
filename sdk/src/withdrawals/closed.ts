// The orders that are paid or cancelled, of which the journal keeps less and less.
//
// First it has the receipt. An *archive* then keeps a line, by which the receipt can be fetched. A *fold* at last keeps
// only the id, which is enough never to pay it again.

import type { Archive, Fact, Fold, Order, Row, Summary } from "./facts.js";
import { Ids, pack } from "./ids.js";
import { plain } from "./looks.js";
import { differInCase } from "./spellings.js";

const ARCHIVE_ROWS = 5000;
/** A fold is written again with more ids until it has this many items. */
const FOLD_ITEMS = 20_000;

export interface Closed {
  order: Order;
  /** A receipt is large, so only the number of the entry that holds it stays in memory. */
  paid: { entry: number; nonce: bigint; height: number } | undefined;
  /** The entry that keeps the order once that one is deleted. */
  archive?: number;
}

/** An archive is folded once it is from before `foldedSlot`, and `lines` are newer. Before `keptSlot` it is dropped. */
export interface Keeping {
  keptSlot: number;
  foldedSlot?: number;
  lines?: number;
}

export class ClosedOrders {
  /** Whether an archive was ever dropped. */
  #hasForgotten = false;
  readonly #byId = new Map<string, Closed>();
  readonly #unarchived = new Set<Closed>();
  /** Oldest first, by their entries. A fold has no orders. */
  readonly #archives = new Map<number, Archive & { orders: Closed[] }>();
  readonly #folded = { paid: new Ids(), cancelled: new Ids() };
  #lastFold: (Fold & { entry: number }) | undefined;

  static async read(summary: Summary, archives: AsyncIterable<[number, Fact[]]>): Promise<ClosedOrders> {
    const [read, listed] = [new ClosedOrders(), new Map(summary.archives.map((each) => [each.entry, each]))];
    for await (const [entry, [fact]] of archives) {
      if (fact?.kind !== "archived" && fact?.kind !== "folded")
        throw new Error(`entry ${entry} of the journal was written by a later version of the SDK`);
      for (const [id, to, amount, tag, nonce, height] of fact.kind === "archived" ? fact.rows : []) {
        const paid = nonce === undefined ? undefined : { entry, nonce: BigInt(nonce), height: height! };
        read.add({ order: { id, to, amount, tag: tag ?? undefined }, paid });
      }
      read.noteArchive(fact, listed.get(entry)!);
    }
    read.#hasForgotten = summary.hasForgotten;
    return read;
  }

  /** These four are about the orders that are not folded. */
  get size(): number {
    return this.#byId.size;
  }

  get(id: string): Closed | undefined {
    return this.#byId.get(id);
  }

  has(id: string): boolean {
    return this.#byId.has(id);
  }

  [Symbol.iterator]() {
    return this.#byId.entries();
  }

  /** For any order that was ever closed, unless it is forgotten. */
  outcomeOf(id: string): "paid" | "cancelled" | undefined {
    const closed = this.#byId.get(id);
    if (closed ? closed.paid : this.#folded.paid.has(id)) return "paid";
    return closed || this.#folded.cancelled.has(id) ? "cancelled" : undefined;
  }

  /** The folded id that has this plain form, if there is one. */
  foldedAs(form: string): string | undefined {
    return this.#folded.paid.spellings.spellingOf(form) ?? this.#folded.cancelled.spellings.spellingOf(form);
  }

  /**
   * A folded id that this one may be a changed copy of. Its payee is gone, so any such id counts. But where ids
   * go by their capitals, most new ones would have such a twin.
   */
  foldedLike(changed: string, goesByCase: boolean, countsUp: boolean): string | undefined {
    const both = [this.#folded.paid.spellings, this.#folded.cancelled.spellings];
    const isCaseMeant = goesByCase || both.some((each) => each.goesByCase);
    return both
      .flatMap((each) => each.alike(changed, countsUp))
      .find((id) => !(isCaseMeant && differInCase(plain(id), plain(changed))));
  }

  add(closed: Closed): void {
    this.#byId.set(closed.order.id, closed);
    this.#unarchived.add(closed);
  }

  /** The next entry that is due before a summary. */
  nextArchive({ foldedSlot = -Infinity, lines = 0 }: Keeping): Fact | undefined {
    const rows: Row[] = [];
    for (const { order, paid } of this.#unarchived) {
      const terms = [order.id, order.to, order.amount, order.tag ?? null] as const;
      if (rows.push(paid ? [...terms, String(paid.nonce), paid.height] : [...terms]) === ARCHIVE_ROWS) break;
    }
    if (rows.length > 0) return { kind: "archived", rows };

    const [replaces, orders] = [[] as number[], [] as Closed[]];
    for (const archive of this.#archives.values()) {
      if (archive.orders.length === 0) continue;
      const newer = this.size - orders.length - archive.orders.length;
      if (archive.slot >= foldedSlot || newer < lines || orders.length >= ARCHIVE_ROWS) break;
      replaces.push(archive.entry);
      orders.push(...archive.orders);
    }
    return orders.length > 0 ? this.#fold(replaces, orders) : undefined;
  }

  summary({ keptSlot }: Keeping): Pick<Summary, "kind" | "archives" | "hasForgotten"> {
    const kept = [...this.#archives.values()].filter(({ slot }) => slot >= keptSlot);
    return {
      kind: kept.some(({ orders }) => orders.length === 0) ? "summary2" : "summary",
      archives: kept.map(({ entry, sum, slot }) => ({ entry, sum, slot })),
      hasForgotten: this.#hasForgotten || kept.length < this.#archives.size,
    };
  }

  noteArchive(fact: Extract<Fact, { kind: "archived" | "folded" }>, archive: Archive): void {
    const orders = fact.kind === "archived" ? fact.rows.map(([id]) => this.#byId.get(id)!) : [];
    this.#archives.set(archive.entry, { ...archive, orders });
    for (const closed of orders) {
      closed.archive = archive.entry;
      this.#unarchived.delete(closed);
    }
    if (fact.kind === "archived") return;
    const replaced =
      this.#lastFold && fact.replaces.includes(this.#lastFold.entry) ? this.#lastFold : undefined;
    for (const outcome of ["paid", "cancelled"] as const)
      this.#folded[outcome].add(fact[outcome], replaced?.[outcome]);
    for (const entry of fact.replaces) this.#drop(entry);
    this.#lastFold = { ...fact, entry: archive.entry };
  }

  noteSummary({ archives, hasForgotten }: Summary): void {
    const kept = new Set(archives.map(({ entry }) => entry));
    for (const entry of this.#archives.keys()) if (!kept.has(entry)) this.#drop(entry);
    this.#hasForgotten = hasForgotten;
  }

  #fold(replaces: number[], orders: Closed[]): Fold {
    const last = this.#lastFold;
    const hasRoom =
      last && this.#archives.has(last.entry) && last.paid.length + last.cancelled.length < FOLD_ITEMS;
    const [paid, cancelled] = hasRoom ? [[...last.paid], [...last.cancelled]] : [[], []];
    for (const closed of orders) (closed.paid ? paid : cancelled).push(closed.order.id);
    return {
      kind: "folded",
      replaces: replaces.concat(hasRoom ? last.entry : []),
      paid: pack(paid),
      cancelled: pack(cancelled),
    };
  }

  #drop(entry: number): void {
    for (const { order } of this.#archives.get(entry)?.orders ?? []) this.#byId.delete(order.id);
    this.#archives.delete(entry);
  }
}
