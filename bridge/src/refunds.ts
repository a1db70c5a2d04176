// The deposits that the contract can never pay. Tessel has no contracts, so only the vault's holder can send them back.

import { type Client, type Transfer, transferId } from "tessel-sdk";

import type { Bridge } from "./bridge.js";
import { checkNothingIsLost, loadProgress, unpaidIn } from "./progress.js";
import { depositsSince } from "./relay.js";

/**
 * Lines of `id,to,amount`, each deposit once. One with a tag is listed only once the bridge is frozen
 * for good, since until then its tag may yet be registered, and it would be paid on both chains.
 */
export async function refundsAmong(
  bridge: Bridge,
  deposits: AsyncIterable<Transfer>,
  frozenIn?: number,
): Promise<string[]> {
  const blockTag = frozenIn ?? (await bridge.finalFreeze());
  const rows = new Map<string, string>();
  for await (const deposit of deposits) {
    const { from, amount, tag } = deposit;
    const isOwed = !tag || (blockTag !== undefined && !(await bridge.isPaid(deposit, blockTag)));
    const id = transferId(deposit);
    if (isOwed && amount !== "0") rows.set(id, `refund-${id},${from},${amount}`);
  }
  return [...rows.values()];
}

/** All that is owed by a relayer's file, which ends at `height`, and with a client up to now. Throws if any may be missing. */
export async function allRefunds(
  bridge: Bridge,
  file: string,
  client?: Client,
): Promise<{ rows: string[]; height: number }> {
  checkNothingIsLost(file);
  const progress = await loadProgress(file, bridge);
  const later = client ? await depositsSince(bridge, client, progress.cursor) : [];
  const frozenIn = await bridge.finalFreeze();
  if (frozenIn === undefined && (await bridge.read("frozen")))
    throw new Error(
      "the bridge is frozen, and EVM_RPC does not show that to be final: run this again once it does",
    );
  async function* deposits(): AsyncGenerator<Transfer> {
    yield* unpaidIn(file, progress);
    yield* later;
  }
  return { rows: await refundsAmong(bridge, deposits(), frozenIn), height: progress.cursor.height };
}
