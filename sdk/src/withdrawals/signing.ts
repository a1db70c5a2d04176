// Signing a round's transfers, with a signer that may be far away, slow or down.

import type { SignedTransfer } from "../formats.js";
import { breathe } from "../steps.js";
import type { Signer } from "../wallet.js";
import type { Payment } from "./plan.js";
import { unlessAborted } from "./waiting.js";

const SIGNINGS_AT_ONCE = 32;

/**
 * Signs from the first on, for `forMs` or until the signer fails, and waits for its answers until `timeUp`. Returns
 * those up to the first that is missing, since no later nonce could be paid. Throws if that is none.
 */
export async function signSome(
  signer: Signer,
  chain: string,
  due: Payment[],
  forMs: number,
  timeUp: AbortSignal,
): Promise<SignedTransfer[]> {
  const [signed, failures, endMs] = [[] as SignedTransfer[], [] as unknown[], performance.now() + forMs];
  let next = 0;
  const work = async () => {
    for (
      ;
      next < due.length && failures.length === 0 && (next === 0 || performance.now() < endMs);
      await breathe()
    ) {
      const at = next++;
      const { payment } = due[at]!;
      signed[at] = await signer.sign({ ...payment, chain }, { maxFee: BigInt(payment.fee) });
    }
  };
  const lanes = Array.from({ length: SIGNINGS_AT_ONCE }, () => work().catch((error) => failures.push(error)));
  await unlessAborted(Promise.all(lanes), timeUp).catch(() => {});
  if (!signed[0]) throw failures[0] ?? new Error("the signer does not answer");
  const gap = signed.findIndex((each) => !each);
  return signed.slice(0, gap < 0 ? undefined : gap);
}
