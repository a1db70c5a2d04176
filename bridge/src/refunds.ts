// The deposits that the contract can never pay. Tessel has no contracts, so only the vault's holder can send them back.

import { Client, type Cursor, Forked, Nodes, type Transfer, transferId, verifyFeedBlock } from "tessel-sdk";

import type { Bridge } from "./bridge.js";
import { checkNothingIsLost, loadProgress, unpaidIn } from "./progress.js";
import { dealingsIn, vaultOf } from "./relay.js";

const ANSWER_MS = 30_000;

type Warn = (line: string) => void;

/** The vault's dealings after a relayer's cursor, as far as they have been read. */
interface Reading {
  vault: string;
  cursor: Cursor;
  dealings: Transfer[];
  isForked: boolean;
}

/** Lines of `id,to,amount`, by a relayer's file, and with URLs up to now. Throws if any line may be missing. */
export async function allRefunds(
  bridge: Bridge,
  file: string,
  urls: string[],
  warn: Warn,
): Promise<string[]> {
  checkNothingIsLost(file);
  const [vault, progress] = [await vaultOf(bridge), await loadProgress(file, bridge)];
  const reading: Reading = {
    vault,
    cursor: progress.cursor,
    dealings: [],
    isForked: !!progress.cursor.forks,
  };
  for await (const transfer of unpaidIn(file, progress)) reading.dealings.push(transfer);
  if (urls.length > 0) await readOn(bridge, urls, reading, warn);
  const frozenIn = await bridge.finalFreeze();
  if (frozenIn === undefined && (await bridge.read("frozen")))
    throw new Error(
      "the bridge is frozen, and EVM_RPC does not show that to be final: run this again once it does",
    );

  const { cursor, dealings, isForked } = reading;
  if (urls.length === 0 || isForked) warn(`This lists deposits up to height ${cursor.height}.`);
  const owed = await owedAmong(
    bridge,
    dealings.filter(({ from }) => from !== vault),
    frozenIn,
  );
  return (isForked ? lessRefunded(owed, dealings, vault, warn) : owed).map(rowOf);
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

async function readOn({ chain }: Bridge, urls: string[], reading: Reading, warn: Warn): Promise<void> {
  const onTrouble = (url: string, why: unknown) => warn(`${url}: ${why}`);
  if (!reading.isForked) await readFeed(new Client(chain, urls, { onTrouble }), reading);
  if (reading.isForked) await readBranch(new Nodes(chain, urls, ANSWER_MS, onTrouble), reading);
}

/** Up to now, or to the first sign of a fork. */
async function readFeed(client: Client, reading: Reading): Promise<void> {
  const [now, forked] = [client.chain.timeOf(client.chain.beatNow()), new AbortController()];
  try {
    for await (const { block, cursor } of client.blocks(reading.cursor, {
      signal: forked.signal,
      onFork: () => forked.abort(),
    })) {
      reading.dealings.push(...dealingsIn(block, reading.vault));
      reading.cursor = cursor;
      const { header } = block.finality;
      if (client.chainOf(header).timeOf(header.beat) >= now) return;
    }
  } catch (error) {
    if (!(error instanceof Forked || forked.signal.aborted)) throw error;
    reading.isForked = true;
  }
}

/** A feed stops at a fork, but nodes still serve their blocks one by one. Each node's must follow on from the last's. */
async function readBranch(nodes: Nodes, reading: Reading): Promise<void> {
  for (const [node, url] of nodes.urls.entries()) {
    try {
      const { height } = await nodes.withDeadline(node, undefined, ANSWER_MS, (ask) => ask("/v1/status"));
      while (!(reading.cursor.height >= height)) {
        const { block, cursor } = await nodes.withDeadline(node, undefined, ANSWER_MS, async (ask) => {
          const json = await ask(`/v1/blocks/${reading.cursor.height + 1}`);
          return verifyFeedBlock(await ask.complete(json.finality), reading.cursor, json);
        });
        reading.dealings.push(...dealingsIn(block, reading.vault));
        reading.cursor = cursor;
      }
    } catch (cause) {
      throw new Error(
        `${url} does not show block ${reading.cursor.height + 1}: ${cause}. ` +
          "List an archive of the branch that was kept. If the relayer read the other, name a new --file",
        { cause },
      );
    }
  }
}
