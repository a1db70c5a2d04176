// The deposits that the contract can never pay. Tessel has no contracts, so only the vault's holder can send them back.

import { type Client, type Cursor, type Transfer, transferId } from "tessel-sdk";

import type { Bridge } from "./bridge.js";
import { checkNothingIsLost, loadProgress, unpaidIn } from "./progress.js";
import { dealingsIn, isFromAWallet, vaultOf } from "./vault.js";

const LOOKED_UP_TOGETHER = 100;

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
  const { cursor } = progress;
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
  // A relayer reads no more after a fork or a freeze, and cannot tell what it has missed.
  const sawFork = Boolean(cursor.forks ?? cursor.doubt);
  const mayHaveForked = sawFork || (!client && frozenIn !== undefined);
  if (!mayHaveForked)
    return { rows: (client ? await lessTagsRequired(owed, client, warn) : owed).map(rowOf), lack: undefined };
  const why = sawFork ? "for a fork." : "as the bridge is frozen. If the chain has not forked, give a URL.";
  return {
    rows: lessRefunded(owed, dealings, vault, warn).map(rowOf),
    lack: `this list may not be whole: the relayer stopped at height ${cursor.height} ${why} After a fork, do not pay it: give --transfers FILE, from \`tessel state --of ${vault} --transfers FILE\``,
  };
}

/** What `tessel state --transfers` writes. */
interface Extract {
  chain: string;
  address: string;
  after: number;
  transfers: Transfer[];
}

/** What is owed after a fork, by the vault's transfers in the blocks that the successor keeps. */
export async function refundsAfterFork(bridge: Bridge, json: unknown, warn: Warn): Promise<Refunds> {
  const [{ chain, address, after, transfers }, vault] = [Object(json) as Extract, await vaultOf(bridge)];
  if (chain !== bridge.chain.id || address !== vault)
    throw new Error(`--transfers must be from \`tessel state --of ${vault}\`, on the bridge's chain`);
  const [{ height }, frozenIn] = [await bridge.firstCursor(), await bridge.finalFreeze()];
  if (after > height)
    throw new Error(`--transfers lacks blocks ${height + 1} to ${after}: take it from an archive's store`);
  if (frozenIn === undefined)
    throw new Error("the bridge may still mint: freeze it, and run this again once that is final");
  const owed = await owedAmong(
    bridge,
    transfers.filter(({ from }) => from !== vault),
    frozenIn,
  );
  const open = new Set(lessRefunded(owed, dealingsIn({ transfers }, vault), vault, warn));
  // The chain does not show which of equal deposits was paid back, and `tessel pay` would refuse that one's id.
  const inDoubt = new Set(owed.filter((each) => !open.has(each)).map(termsOf));
  const rows = [...open].map((each) => (inDoubt.has(termsOf(each)) ? rowAs("owed", each) : rowOf(each)));
  return { rows, lack: undefined };
}

const termsOf = ({ from, amount }: Transfer): string => `${from},${amount}`;
const rowAs = (prefix: string, deposit: Transfer): string =>
  `${prefix}-${transferId(deposit)},${termsOf(deposit)}`;
export const rowOf = (deposit: Transfer): string => rowAs("refund", deposit);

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
    if (!isFromAWallet(deposit)) continue;
    const isOwed = !deposit.tag || (frozenIn !== undefined && !(await bridge.isPaid(deposit, frozenIn)));
    if (isOwed && deposit.amount !== "0") owed.set(transferId(deposit), deposit);
  }
  return [...owed.values()];
}

/** No refund with no tag can be paid to such a depositor, and only that knows which tag is right. */
async function lessTagsRequired(owed: Transfer[], client: Client, warn: Warn): Promise<Transfer[]> {
  const [depositors, strict] = [[...new Set(owed.map(({ from }) => from))], new Set<string>()];
  while (depositors.length > 0)
    await client.leastFees(depositors.splice(0, LOOKED_UP_TOGETHER), {
      onAccount: ({ account, settings }) => settings?.policy.tags_from != null && strict.add(account.address),
    });
  for (const deposit of owed.filter(({ from }) => strict.has(from)))
    warn(
      `Left out, as its depositor requires a tag. Ask for its address with a tag, and pay that under this same id: ${rowOf(deposit)}`,
    );
  return owed.filter(({ from }) => !strict.has(from));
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
      `Left out, as transfer ${id} paid it back. Add it if that was for something else, or the successor lacks it: ${rowOf(open.get(refunded)!)}`,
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
