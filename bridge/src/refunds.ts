// The deposits that the contract can never pay. Tessel has no contracts, so only the vault's holder can send them back.

import { type Client, type Cursor, type Transfer, transferId } from "tessel-sdk";

import type { Bridge } from "./bridge.js";
import { checkNothingIsLost, loadProgress, unpaidIn } from "./progress.js";
import { dealingsIn, vaultOf } from "./relay.js";

type Warn = (line: string) => void;

export interface Refunds {
  /** Lines of `id,to,amount`. */
  rows: string[];
  /** Why some may be missing, if no later run could find them. */
  lack: string | undefined;
}

/** What is owed by a relayer's file, and with a client up to now. Throws if another run could list more. */
export async function allRefunds(
  bridge: Bridge,
  file: string,
  client: Client | undefined,
  warn: Warn,
): Promise<Refunds> {
  checkNothingIsLost(file);
  const [vault, progress, dealings] = [
    await vaultOf(bridge),
    await loadProgress(file, bridge),
    [] as Transfer[],
  ];
  const { cursor, isCutShort } = progress;
  // What was left under this name for an earlier bridge may still be there.
  for await (const each of unpaidIn(file, progress))
    if (each.chain === bridge.chain.id && [each.from, each.to].includes(vault)) dealings.push(each);
  if (client) for await (const each of dealingsSince(client, vault, cursor)) dealings.push(each);
  const frozenIn = await bridge.finalFreeze();
  if (frozenIn === undefined && (await bridge.read("frozen")))
    throw new Error(
      "the bridge is frozen, and EVM_RPC does not show that to be final: run this again once it does",
    );

  if (!client) warn(`This lists deposits up to height ${cursor.height}.`);
  const owed = await owedAmong(
    bridge,
    dealings.filter(({ from }) => from !== vault),
    frozenIn,
  );
  // A relayer reads no more once the contract is frozen, so its file may know nothing of the fork.
  const mayHaveMissedFork = !client && frozenIn !== undefined && !cursor.forks;
  const advice = "later deposits from the vault's balances, with `tessel state --height`";
  let lack: string | undefined;
  if (isCutShort)
    lack = `this list is not whole: the relayer was at height ${cursor.height} when the chain halted. Find ${advice}`;
  else if (mayHaveMissedFork)
    lack = `this list may not be whole: the bridge is frozen, and the relayer stopped at height ${cursor.height} without seeing a fork. If the chain has not forked, give a URL. If it has, find ${advice}`;
  const listed = cursor.forks || mayHaveMissedFork ? lessRefunded(owed, dealings, vault, warn) : owed;
  return { rows: listed.map(rowOf), lack };
}

export const rowOf = (deposit: Transfer): string =>
  `refund-${transferId(deposit)},${deposit.from},${deposit.amount}`;

/**
 * Each deposit once. One with a tag is owed only once the bridge is frozen for good, since until then its tag may yet be
 * registered, and it would be paid on both chains.
 */
export async function owedAmong(
  bridge: Bridge,
  deposits: AsyncIterable<Transfer> | Transfer[],
  frozenIn: number | undefined,
): Promise<Transfer[]> {
  const owed = new Map<string, Transfer>();
  for await (const deposit of deposits) {
    const isOwed = !deposit.tag || (frozenIn !== undefined && !(await bridge.isPaid(deposit, frozenIn)));
    if (isOwed && deposit.amount !== "0") owed.set(transferId(deposit), deposit);
  }
  return [...owed.values()];
}

/** A payer's journal is of one chain, so on a successor it would not stop a second refund. */
function lessRefunded(owed: Transfer[], dealings: Transfer[], vault: string, warn: Warn): Transfer[] {
  const open = new Map(owed.map((deposit) => [transferId(deposit), deposit]));
  const earlier = new Map<string, string[]>();
  for (const [id, { from, to, amount }] of new Map(dealings.map((each) => [transferId(each), each]))) {
    if (open.has(id)) earlier.set(`${from} ${amount}`, [...(earlier.get(`${from} ${amount}`) ?? []), id]);
    const refunded = from === vault && earlier.get(`${to} ${amount}`)?.shift();
    if (!refunded) continue;
    warn(
      `Left out, as transfer ${id} paid it back. Add it if the successor lacks that: ${rowOf(open.get(refunded)!)}`,
    );
    open.delete(refunded);
  }
  return [...open.values()];
}

async function* dealingsSince(client: Client, vault: string, cursor: Cursor): AsyncGenerator<Transfer> {
  const now = client.chain.timeOf(client.chain.beatNow());
  const onFork = () =>
    Promise.reject(new Error("the chain has forked: run the relayer until it ends, and give no URL"));
  for await (const { block } of client.blocks(cursor, { onFork })) {
    yield* dealingsIn(block, vault);
    const { header } = block.finality;
    if (client.chainOf(header).timeOf(header.beat) >= now) return;
  }
}
