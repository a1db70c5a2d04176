// An example relayer: follows Tessel's feed, and carries each deposit to the contract.
//
// Paying once is the contract's work, so any number of relayers may run, and be killed at any time.
// A relayer's file only keeps it from missing a deposit, or starting again from the genesis.

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { ZeroAddress, getBytes } from "ethers";
import { type Client, type Cursor, type Evidence, type FeedBlock, Forked } from "tessel-sdk";
import { abridged, addressOf, isAbridged, transferId } from "tessel-sdk";

import { type Bridge, type Proof, Refused, Reverted } from "./bridge.js";
import { Tree } from "./tree.js";

const PAUSE_MS = 1000;

interface Progress {
  bridge: string;
  cursor: Cursor;
  /** Deposits up to the cursor that are not yet paid, oldest first. */
  waiting: Proof[];
}

export interface RelayOptions {
  file: string;
  /** The relayer pays the gas, so it leaves smaller deposits to their owners. */
  leastAmount: bigint;
  log: (line: string) => void;
}

/** Returns only once the bridge is frozen for good. A reorganization can take a freeze back before that. */
export async function relay(bridge: Bridge, client: Client, options: RelayOptions): Promise<void> {
  let evidence: Evidence | undefined;
  for (; !(await bridge.isFrozenForGood()); await sleep(PAUSE_MS)) {
    if (await bridge.read("frozen")) continue;
    evidence ??= await carry(bridge, client, options);
    // Whoever had the transaction that came first, the next round sees what it did.
    if (evidence) await bridge.freeze(evidence).catch((trouble) => options.log(`cannot freeze: ${trouble}`));
    options.log("carrying no deposits: the chain has forked, and the freeze is not final yet");
  }
}

/** Carries deposits until the contract is frozen, or until the feed proves a fork. It returns that proof. */
export async function carry(
  bridge: Bridge,
  client: Client,
  options: RelayOptions,
): Promise<Evidence | undefined> {
  const { file, leastAmount, log } = options;
  const vault = addressOf(getBytes(await bridge.read<string>("vault")));
  const progress: Progress = existsSync(file)
    ? JSON.parse(readFileSync(file, "utf8"))
    : { bridge: bridge.address, cursor: client.chain.firstCursor, waiting: [] };
  if (progress.bridge !== bridge.address) throw new Error(`${file} belongs to the bridge ${progress.bridge}`);

  try {
    for await (const { block, cursor } of client.blocks(progress.cursor)) {
      const deposits = await depositsIn(block, bridge, vault, leastAmount);
      if (deposits.length > 0) await bridge.accept(block.finality);
      progress.waiting.push(...deposits);
      for (let next; (next = progress.waiting[0]) && (await settle(bridge, client, next, log));)
        progress.waiting.shift();
      progress.cursor = cursor;
      writeFileSync(`${file}.new`, JSON.stringify(progress), { flush: true });
      renameSync(`${file}.new`, file);
    }
  } catch (error) {
    if (error instanceof Forked) return error.evidence as Evidence;
    if (!(error instanceof Refused && error.reason === "Frozen")) throw error;
  }
  return undefined;
}

async function depositsIn(block: FeedBlock, bridge: Bridge, vault: string, leastAmount: bigint) {
  const deposits: Proof[] = [];
  let tree: Tree | undefined;
  for (const [index, transfer] of block.transfers.entries()) {
    const { from, to, tag, amount } = transfer;
    if (to !== vault || from === vault || !tag || BigInt(amount) < leastAmount) continue;
    if ((await bridge.read("recipientOf", tag)) === ZeroAddress) continue;
    tree ??= new Tree(block.transfers);
    deposits.push({ transfer, index, path: tree.path(index), finality: abridged(block.finality) });
  }
  return deposits;
}

/** Whether we are done with the deposit: it is paid, by us or by anyone, or it cannot be. */
async function settle(
  bridge: Bridge,
  client: Client,
  deposit: Proof,
  log: RelayOptions["log"],
): Promise<boolean> {
  try {
    // The block is known already, unless the EVM chain has reorganized.
    const { finality } = deposit;
    if (!(await bridge.knows(finality.header)))
      await bridge.accept(isAbridged(finality) ? await client.whole(finality) : finality);
    const { hash } = await bridge.pay(deposit);
    log(`paid ${deposit.transfer.amount} for ${transferId(deposit.transfer)} in ${hash}`);
    return true;
  } catch (error) {
    if (error instanceof Reverted) return false;
    if (error instanceof Refused && error.reason === "TooEarly") return false;
    if (error instanceof Refused && error.reason === "AlreadyPaid") return true;
    if (!(error instanceof Refused && error.reason === "UnknownTag")) throw error;
    // A reorganization has dropped the registration. It may never come back, and others wait behind this one.
    log(`left ${transferId(deposit.transfer)} to its owner: its tag is not registered any more`);
    return true;
  }
}
