// Signing a round's transfers, with a signer that may be far away, slow or down.

import type { SignedTransfer } from "../formats.js";
import { breathe } from "../steps.js";
import type { Signer } from "../wallet.js";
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
