// Orders that the signer or the nodes refuse. One that has a nonce holds up the later ones until its batch has expired,
// so it then rests, and after that goes last.

import type { Transfer } from "../formats.js";
import { type Block, LASTING } from "./blocks.js";
import type { Books } from "./books.js";
import type { Order } from "./facts.js";
import { BATCH_SLOTS } from "./marks.js";
import type { Payment } from "./plan.js";
import type { Signings } from "./signing.js";

/** A rest doubles with each batch that the order holds up, up to this. */
const LONGEST_REST_SLOTS = 64 * BATCH_SLOTS;

/** The signer's error, or the nodes' code. */
type Cause = { error: unknown; code?: undefined } | { code: string };

export class RefusedOrders {
  readonly #byId = new Map<string, { cause: Cause; batchEnd: number; restSlots: number }>();
  /** Those that this round has found to be held up. */
  readonly #told = new Set<string>();
  /** What nodes have said of this round's nonces. One that holds a transfer outweighs any that refuse it. */
  readonly #words = new Map<string, string>();

  /** Throws if the signer has failed at the first nonce, and no order is to blame for that. */
  noteSignings({ signed, answered, failures }: Signings, due: Payment[], books: Books): void {
    const orderOf = ({ id, payment }: Payment) => (books.isMark(payment) ? undefined : id);
    for (const { id } of answered)
      if (id !== undefined && !this.#byId.get(id)?.cause.code) this.#byId.delete(id);
    for (const [payment, error] of failures) {
      const id = orderOf(payment);
      if (id === undefined) continue;
      this.#refuse(id, { error }, books);
      // While earlier orders get signed, a failure may only be a limit on the rate.
      if (signed.length === 0) this.#told.add(id);
    }
    const first = due[0]!;
    if (signed.length > 0 || (failures.has(first) && orderOf(first) !== undefined)) return;
    throw failures.get(first) ?? new Error("the signer does not answer");
  }

  readonly onWord = ({ nonce }: Transfer, word: string): void => {
    if (word === "pending" || (LASTING.has(word) && !this.#words.has(nonce))) this.#words.set(nonce, word);
  };

  /** Call it once the nodes have had their time. True if they refuse the first nonce that is unpaid. */
  noteWords(books: Books): boolean {
    for (const id of this.#byId.keys()) if (!books.open.has(id)) this.#byId.delete(id);
    const refusals = [...this.#words].filter(
      ([nonce, word]) => word !== "pending" && books.places.has(BigInt(nonce)),
    );
    for (const [nonce, code] of refusals) {
      const { id } = books.places.get(BigInt(nonce))!;
      // With no seal, none of its batch is paid. That is no order's fault.
      const ids = id === undefined ? [...books.places.values()].flatMap((place) => place.id ?? []) : [id];
      for (const each of ids) {
        this.#refuse(each, { code }, books, id === undefined);
        this.#told.add(each);
      }
    }
    return refusals.some(([nonce]) => BigInt(nonce) === books.firstUnpaid);
  }

  #refuse(id: string, cause: Cause, { batchEnd }: Books, isBlameless = false): void {
    const last = this.#byId.get(id) ?? { batchEnd, restSlots: BATCH_SLOTS };
    const restSlots = Math.min(last.restSlots * (last.batchEnd === batchEnd ? 1 : 2), LONGEST_REST_SLOTS);
    this.#byId.set(id, { cause, batchEnd: isBlameless ? -Infinity : batchEnd, restSlots });
  }

  has(id: string): boolean {
    return this.#byId.has(id);
  }

  /** These orders as a batch in this slot should have them. */
  arrange(orders: Order[], slot: number): Order[] {
    const rested = orders.filter(({ id }) => {
      const refusal = this.#byId.get(id);
      const isResting = refusal && slot < refusal.batchEnd + refusal.restSlots;
      if (isResting) this.#told.add(id);
      return refusal && !isResting;
    });
    return orders.filter(({ id }) => !this.has(id)).concat(rested);
  }

  /** What the last round found the signer to have against this order. */
  findingOn(id: string): { error: unknown } | undefined {
    const cause = this.#told.has(id) ? this.#byId.get(id)?.cause : undefined;
    return cause && "error" in cause ? cause : undefined;
  }

  /** What this round has found the nodes to have against any. */
  blocks(): Block[] {
    const byCode = new Map<string, string[]>();
    for (const id of this.#told) {
      const code = this.#byId.get(id)?.cause.code;
      if (code) (byCode.get(code) ?? byCode.set(code, []).get(code)!).push(id);
    }
    return [...byCode].map(([code, orders]) => ({ reason: "refused", code, orders }));
  }

  forgetFindings(): void {
    this.#told.clear();
    this.#words.clear();
  }
}
