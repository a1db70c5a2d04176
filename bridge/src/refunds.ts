// The deposits that the contract can never pay. Tessel has no contracts, so only the vault's holder can send them back.

import { type Transfer, transferId } from "tessel-sdk";

import type { Bridge } from "./bridge.js";
import { keyOf } from "./calldata.js";

/**
 * Lines of `id,to,amount`, each deposit once. One with a tag is listed only once the bridge is frozen
 * for good, since until then its tag may yet be registered, and it would be paid on both chains.
 */
export async function refundsAmong(bridge: Bridge, deposits: Transfer[]): Promise<string[]> {
  const blockTag = await bridge.finalFreeze();
  const rows = new Map<string, string>();
  for (const deposit of deposits) {
    const { from, nonce, amount, tag } = deposit;
    const isOwed =
      !tag || (blockTag !== undefined && !(await bridge.read("isPaid", keyOf(from), nonce, { blockTag })));
    const id = transferId(deposit);
    if (isOwed && amount !== "0") rows.set(id, `refund-${id},${from},${amount}`);
  }
  return [...rows.values()];
}
