// Signing a round's transfers, with a signer that may be far away, slow or down.

import type { SignedTransfer } from "../formats.js";
import { breathe } from "../steps.js";
import type { Signer } from "../wallet.js";
import type { Books } from "./books.js";
import type { Order } from "./facts.js";
import { BATCH_SLOTS } from "./marks.js";
import type { Payment } from "./plan.js";
import { unlessAborted } from "./waiting.js";

const SIGNINGS_AT_ONCE = 32;

export interface Signings {
  /** Those up to the first that is missing, since no later nonce could be paid. */
  signed: SignedTransfer[];
  /** All that the signer has signed, also beyond that one. */
  answered: Payment[];
  failures: Map<Payment, unknown>;
}

/** Signs from the first on, for `forMs` or until the signer fails, and waits for its answers until `timeUp`. */
export async function signSome(
  signer: Signer,
  chain: string,
  due: Payment[],
  forMs: number,
  timeUp: AbortSignal,
): Promise<Signings> {
  const [signed, failures, endMs] = [
    [] as SignedTransfer[],
    new Map<Payment, unknown>(),
    performance.now() + forMs,
  ];
  let next = 0;
  const work = async () => {
    for (
      ;
      next < due.length && failures.size === 0 && (next === 0 || performance.now() < endMs);
      await breathe()
    ) {
      const at = next++;
      const { payment } = due[at]!;
      try {
        signed[at] = await signer.sign({ ...payment, chain }, { maxFee: BigInt(payment.fee) });
      } catch (error) {
        failures.set(due[at]!, error);
      }
    }
  };
  const lanes = Array.from({ length: SIGNINGS_AT_ONCE }, work);
  await unlessAborted(Promise.all(lanes), timeUp).catch(() => {});
  const gap = signed.findIndex((each) => !each);
  return {
    signed: signed.slice(0, gap < 0 ? undefined : gap),
    answered: due.filter((_, at) => signed[at]),
    failures,
  };
}

/** A rest doubles with each batch that the order holds up, up to this. */
const LONGEST_REST_SLOTS = 64 * BATCH_SLOTS;

/**
 * The orders that the signer has refused. Each holds up the later nonces until its batch has expired, so it then rests,
 * and after that goes last.
 */
export class RefusedOrders {
  readonly #byId = new Map<string, { error: unknown; batchEnd: number; restSlots: number }>();
  /** Those whose calls are to throw after this round. */
  readonly #told = new Set<string>();

  /** Throws if the signer has failed at the first nonce, and no order is to blame for that. */
  note({ signed, answered, failures }: Signings, due: Payment[], books: Books): void {
    const orderOf = ({ id, payment }: Payment) => (books.isMark(payment) ? undefined : id);
    for (const { id } of answered) if (id !== undefined) this.#byId.delete(id);
    for (const [payment, error] of failures) {
      const [id, { batchEnd }] = [orderOf(payment), books];
      if (id === undefined) continue;
      const last = this.#byId.get(id) ?? { batchEnd, restSlots: BATCH_SLOTS };
      const restSlots = Math.min(last.restSlots * (last.batchEnd === batchEnd ? 1 : 2), LONGEST_REST_SLOTS);
      this.#byId.set(id, { error, batchEnd, restSlots });
      // While earlier orders get signed, a failure may only be a limit on the rate.
      if (signed.length === 0) this.#told.add(id);
    }
    const first = due[0]!;
    if (signed.length > 0 || (failures.has(first) && orderOf(first) !== undefined)) return;
    throw failures.get(first) ?? new Error("the signer does not answer");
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
    return this.#told.has(id) ? this.#byId.get(id) : undefined;
  }

  forgetFindings(): void {
    this.#told.clear();
  }
}
