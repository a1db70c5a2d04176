// A relayer: follows Tessel's feed, and carries each handover and deposit to the contract.
//
// Paying once is the contract's work, so any number of relayers may run, and be killed at any time.
// A relayer's file only keeps it from missing a deposit, or starting again from the genesis.

import { setTimeout as sleep } from "node:timers/promises";

import { type Block, ZeroAddress } from "ethers";
import {
  type Client,
  type Cursor,
  type Evidence,
  type FeedBlock,
  Forked,
  type Header,
  Invalid,
  Unavailable,
  chainOf,
  epochOf,
} from "tessel-sdk";
import { type Transfer, type Tree, abridged, isAbridged, transferId, treeOf } from "tessel-sdk";

import { ReadAhead } from "./ahead.js";
import { type Bridge, type Proof, Refused } from "./bridge.js";
import { Reverted, wordsOf } from "./evm.js";
import { Astray, follow } from "./follow.js";
import { Mints } from "./mints.js";
import { type Progress, leave, loadProgress, saveProgress } from "./progress.js";
import { dealingsIn, isDeposit, vaultOf } from "./vault.js";
import { Unvouched, type Vouchers } from "./vouchers.js";

const PAUSE_MS = 1000;
/** Asking about deposits that cannot be paid yet gets one part in this many of the time, or the feed would fall behind. */
const REST_FACTOR = 8;
/** One slow answer, of the EVM node or of a watcher, must not put off the next question for long. */
const LONGEST_WAIT_MS = 10_000;
/** How far the two chains' clocks may differ. */
const SKEW_MS = 300_000;
/** How long a node has to show the handovers of its branch. */
const WITNESS_MS = 20_000;
/** A deposit that fails rests twice as long each time, up to this. */
const LONGEST_REST_MS = 600_000;
/** With more blocks than this read ahead, those that hold nothing of the vault's are not kept. */
const MOST_IDLE_AHEAD = 1000;
const TAGS_AT_ONCE = 32;

/** Asked between two transactions of a long run. True once the feed has seen a fork. */
type MustStop = () => boolean;

export interface RelayOptions {
  file: string;
  /** The relayer pays the gas, so it leaves smaller deposits to their owners. */
  leastAmount: bigint;
  vouchers: Vouchers;
  log: (line: string) => void;
  /** A new client for each node by itself. One client holds the handovers of one branch only. */
  witnesses?: () => Client[];
}

/**
 * Returns only once the bridge is frozen for good. A reorganization can take a freeze back before that. It throws only
 * what no waiting can mend, and otherwise starts again from its file.
 */
export async function relay(bridge: Bridge, client: Client, options: RelayOptions): Promise<void> {
  for (let evidence: Evidence | undefined; ; await sleep(PAUSE_MS)) {
    try {
      if ((await bridge.finalFreeze()) !== undefined) return;
      if (await bridge.read("frozen")) continue;
      evidence ??= await carryOrContest(bridge, client, options);
    } catch (error) {
      if ([Astray, Invalid, Unavailable].some((kind) => error instanceof kind)) throw error;
      options.log(`trying again: ${wordsOf(error)}`);
      continue;
    }
    // Whoever had the transaction that came first, the next round sees what it did.
    if (evidence)
      await prove(bridge, evidence).catch((trouble) => {
        options.log(`cannot freeze: ${wordsOf(trouble)}`);
        // Its keys mean nothing to the contract, and the feed may only have lacked the handovers that retire them.
        if (trouble instanceof RangeError || (trouble instanceof Refused && trouble.reason === "Retired"))
          evidence = undefined;
      });
    options.log(
      `carrying no deposits: ${evidence ? "the chain has forked" : "the bridge is frozen"}, and the freeze is not final yet`,
    );
  }
}

/**
 * As `carry`. A feed that has seen two branches may search for the culprits without end. The contract needs none if a
 * branch has closed an epoch, so meanwhile it is shown each node's handovers.
 */
async function carryOrContest(
  bridge: Bridge,
  client: Client,
  options: RelayOptions,
): Promise<Evidence | undefined> {
  const over = new AbortController();
  let contesting: Promise<void> | undefined;
  try {
    return await new Promise((resolve, reject) => {
      const onFork = () =>
        (contesting ??= contest(bridge, options, over.signal).then(() => resolve(undefined)));
      carry(bridge, client, options, onFork).then(resolve, reject);
    });
  } finally {
    over.abort();
    // The key makes one transaction at a time.
    await contesting;
  }
}

/** Returns once the contract is frozen, or `over` has aborted. */
async function contest(bridge: Bridge, { log, witnesses }: RelayOptions, over: AbortSignal): Promise<void> {
  log("ALARM: the chain has forked. Unless the bridge is frozen soon, have the watchers close it");
  const clients = witnesses?.() ?? [];
  for (let turn = 0; !over.aborted; turn++) {
    try {
      await sleep(PAUSE_MS, undefined, { signal: over });
      if (await bridge.read("frozen")) return;
      const witness = clients[turn % clients.length];
      if (!witness) continue;
      const timeUp = AbortSignal.timeout(WITNESS_MS);
      // A branch that has stalled has no recent block, and its handovers serve as well.
      await witness
        .chainNow({ signal: AbortSignal.any([over, timeUp]) })
        .catch(() => timeUp.aborted || over.throwIfAborted());
      await follow(bridge, witness.chainOf(), log);
    } catch (error) {
      if (!over.aborted && !isFrozen(error)) log(`cannot freeze: ${wordsOf(error)}`);
    }
  }
}

/** Freezes the contract by saved evidence. It may lack the fork's epoch, or be frozen by the way there. */
export async function prove(bridge: Bridge, evidence: Evidence): Promise<void> {
  try {
    await follow(bridge, chainOf(bridge.chain.atGenesis, evidence));
    await bridge.freeze(evidence);
  } catch (error) {
    if (!isFrozen(error)) throw error;
  }
}

/** When to ask again, after a question that was put at `startMs` and has just ended. */
function afterRest(startMs: number): number {
  const nowMs = performance.now();
  return Math.min(startMs + REST_FACTOR * (nowMs - startMs), nowMs + LONGEST_WAIT_MS);
}

const isFrozen = (error: unknown) => error instanceof Refused && error.reason === "Frozen";
/** Whether the trouble may be with one block or deposit alone, so that others must not wait for it. */
const isSetback = (error: unknown) =>
  error instanceof Reverted || (error instanceof Refused && !isFrozen(error));

/** Carries deposits until the contract is frozen, or until the feed proves a fork. It returns that proof. */
export async function carry(
  bridge: Bridge,
  client: Client,
  options: RelayOptions,
  afterFork: () => unknown = () => {},
): Promise<Evidence | undefined> {
  const { file, leastAmount, log } = options;
  const [vault, progress] = [await vaultOf(bridge), await loadProgress(file, bridge)];

  const setAside = (deposit: Proof) => {
    log(`set ${transferId(deposit.transfer)} aside: its tag is not registered, as far as EVM_RPC knows`);
    (progress.unregistered ??= []).push(deposit);
  };
  const reviewed = new WeakSet<Proof>();
  const [mints, rests] = [
    new Mints(bridge, progress),
    new WeakMap<Proof, { forMs: number; untilMs: number }>(),
  ];
  let [dueMs, reviewMs, epoch] = [0, 0, 0];
  /** How many blocks have been read and not yet dealt with, and whether a fork has come after them, with what cursor. */
  let [unserved, isForked, forkCursor] = [0, false, undefined as Cursor | undefined];
  const feed = new ReadAhead(read());
  const mustStop = () => (feed.readOn(), isForked);
  const showAll = (proofs: Proof[]) =>
    isForked ? Promise.resolve() : startDelays(bridge, client, proofs, mustStop);
  const serveLine = async () => {
    for (
      let at = 0, hasTried = false, next;
      performance.now() >= dueMs && (next = progress.waiting[at]);
      at++
    ) {
      const [startMs, rest] = [performance.now(), rests.get(next)];
      if (rest && startMs < rest.untilMs) continue;
      if (isForked || (hasTried && mustStop())) return;
      hasTried = true;
      const outcome = await settle(bridge, client, next, options, mustStop);
      if (outcome === "later" || outcome === "unvouched") {
        dueMs = afterRest(startMs);
        break;
      }
      if (outcome === "failed") {
        const forMs = rest ? Math.min(2 * rest.forMs, LONGEST_REST_MS) : PAUSE_MS;
        rests.set(next, { forMs, untilMs: performance.now() + forMs });
        continue;
      }
      progress.waiting.splice(at--, 1);
      if (outcome === "unregistered") setAside(next);
      else progress.minted.push(next);
    }
  };
  const onDropped = ({ transfer }: Proof) =>
    log(`${transferId(transfer)} waits again: EVM_RPC no longer shows its mint`);
  // Saved sooner, its cursor would pass over blocks. And the key makes one transaction at a time.
  const recordFork = () => {
    if (!forkCursor || unserved > 0) return;
    progress.cursor = forkCursor;
    saveProgress(file, progress);
    afterFork();
  };
  async function* read() {
    const isWanted = (each: Transfer) =>
      isDeposit(each, vault) && Boolean(each.tag) && BigInt(each.amount) >= leastAmount;
    const onFork = (cursor: Cursor) => {
      [isForked, forkCursor] = [true, cursor];
      recordFork();
    };
    try {
      for await (const { block, cursor } of client.blocks(progress.cursor, { onFork })) {
        const [left, wanted] = [
          dealingsIn(block, vault).filter((each) => !isWanted(each)),
          proofsIn(block, isWanted),
        ];
        if (unserved > MOST_IDLE_AHEAD && left.length + wanted.length === 0) continue;
        unserved++;
        yield { header: block.finality?.header, cursor, left, wanted };
      }
    } catch (error) {
      isForked ||= error instanceof Forked;
      throw error;
    }
  }
  const catchUp = async (header: Header) => {
    if (progress.cursor.epoch && progress.cursor.epoch.number > epoch) {
      await follow(bridge, client.chainOf(header), log);
      epoch = progress.cursor.epoch.number;
    }
    // A reorganization drops accepted blocks too. Their delays must start again together, and not one after another.
    if (await mints.review(onDropped)) await showAll(progress.waiting);
    const startMs = performance.now();
    const head = progress.unregistered && startMs >= reviewMs && (await bridge.provider.getBlock("latest"));
    if (head) {
      reviewMs = afterRest(startMs);
      await review(bridge, client, progress, head, reviewed, options, showAll, mustStop);
    }
  };

  try {
    for await (const { header, cursor, left, wanted } of feed) {
      if (!isForked) await catchUp(header);
      leave(file, progress, left);
      const deposits = [];
      const known = new Set(isForked ? wanted : await registeredAmong(bridge, wanted, mustStop));
      for (const deposit of wanted) {
        if (known.has(deposit)) deposits.push(deposit);
        else setAside(deposit);
      }
      await showAll(deposits);
      progress.waiting.push(...deposits);
      await serveLine();
      progress.cursor = cursor;
      if (--unserved === 0 || !isForked) saveProgress(file, progress);
      recordFork();
    }
  } catch (error) {
    if (error instanceof Forked) return error.evidence as Evidence;
    if (!isFrozen(error)) throw error;
  }
  return undefined;
}

function proofsIn(block: FeedBlock, isWanted: (transfer: Transfer) => boolean): Proof[] {
  const deposits: Proof[] = [];
  let tree: Tree | undefined;
  for (const [index, transfer] of block.transfers.entries()) {
    if (!isWanted(transfer)) continue;
    tree ??= treeOf(block.transfers);
    deposits.push({ transfer, index, path: tree.path(index), finality: abridged(block.finality) });
  }
  return deposits;
}

/**
 * Anyone can make thousands of deposits with made-up tags, and true ones wait meanwhile. So many are asked about at once.
 * After a fork the rest count as registered, so that none is given up unasked.
 */
async function registeredAmong(
  bridge: Bridge,
  deposits: Proof[],
  mustStop: MustStop,
  blockTag: number | "latest" = "latest",
): Promise<Proof[]> {
  const [tags, registered] = [[...new Set(deposits.map(({ transfer }) => transfer.tag))], new Set<unknown>()];
  const lookUp = async (tag: unknown) =>
    (await bridge.read("recipientOf", tag, { blockTag })) !== ZeroAddress && registered.add(tag);
  do await Promise.all(tags.splice(0, TAGS_AT_ONCE).map(lookUp));
  while (tags.length > 0 && !mustStop());
  for (const tag of tags) registered.add(tag);
  return deposits.filter(({ transfer }) => registered.has(transfer.tag));
}

/**
 * Looks again at the deposits that were set aside. A tag is registered before its deposit is made, so only an EVM
 * block that is later than the deposit can show that it was not. Anyone can make such deposits, and true ones wait
 * meanwhile, so each gets two looks: at the first such block, and at the first that is later whatever the clocks' skew.
 */
async function review(
  bridge: Bridge,
  client: Client,
  progress: Progress,
  head: Block,
  reviewed: WeakSet<Proof>,
  { file, log }: RelayOptions,
  showAll: (proofs: Proof[]) => Promise<void>,
  mustStop: MustStop,
): Promise<void> {
  const ageOf = ({ finality: { header } }: Proof) => {
    const chain = epochOf(header) > 0 ? client.chainOf(header) : bridge.chain.atGenesis;
    return 1000 * head.timestamp - chain.timeOf(header.beat).getTime();
  };
  const [all, kept] = [progress.unregistered ?? [], [] as Proof[]];
  const due = all.filter((deposit) => ageOf(deposit) > (reviewed.has(deposit) ? SKEW_MS : 0));
  // By its number, since the next answer may come from a node that is further behind.
  const registered = await registeredAmong(bridge, due, mustStop, head.number);
  for (const deposit of due) reviewed.add(deposit);
  const [found, lost] = [new Set(registered), [] as Transfer[]];
  for (const deposit of all.filter((each) => !found.has(each))) {
    if (ageOf(deposit) <= SKEW_MS) kept.push(deposit);
    else lost.push(deposit.transfer);
  }
  leave(file, progress, lost);
  for (const transfer of lost) log(`left ${transferId(transfer)} to its owner: its tag is not registered`);
  await showAll(registered);
  progress.waiting.push(...registered);
  if (kept.length > 0) progress.unregistered = kept;
  else delete progress.unregistered;
}

/** A block that fails here is shown again in its deposit's turn. */
async function startDelays(
  bridge: Bridge,
  client: Client,
  proofs: Proof[],
  mustStop: MustStop,
): Promise<void> {
  const blocks = [...new Map(proofs.map((each) => [each.finality.header.height, each])).values()];
  for (const [at, proof] of blocks.entries()) {
    if (at > 0 && mustStop()) return;
    await show(bridge, client, proof, mustStop).catch((error) => isSetback(error) || Promise.reject(error));
  }
}

/** Has the contract accept the deposit's block, which starts its delay. False if it had to stop first. */
async function show(
  bridge: Bridge,
  client: Client,
  { finality }: Proof,
  mustStop: MustStop,
): Promise<boolean> {
  if (await bridge.knows(finality.header)) return true;
  // A reorganization may have dropped a handover.
  if (epochOf(finality.header) > 0) await follow(bridge, client.chainOf(finality.header));
  // Each descendant costs gas, and a node may have chosen a far certificate for that.
  const whole = isAbridged(finality) ? await client.whole(finality, { shortest: true }) : finality;
  let hasStopped = false;
  await bridge.accept(whole, () => (hasStopped = mustStop()));
  return !hasStopped;
}

/** Tries to pay a deposit. It is "paid" also if somebody else did that. */
async function settle(
  bridge: Bridge,
  client: Client,
  deposit: Proof,
  { vouchers, log }: RelayOptions,
  mustStop: MustStop,
): Promise<"paid" | "later" | "failed" | "unvouched" | "unregistered"> {
  try {
    // The block is known already, unless the EVM chain has reorganized.
    if (!(await show(bridge, client, deposit, mustStop))) return "later";
    const { hash } = await bridge.redeem(deposit, vouchers);
    log(`paid ${deposit.transfer.amount} for ${transferId(deposit.transfer)} in ${hash}`);
    return "paid";
  } catch (error) {
    if (error instanceof Unvouched) {
      log(`deposits wait: ${error.message}`);
      return "unvouched";
    }
    // A reorganization has dropped the watchers' word, or they were replaced after they had given it.
    if (error instanceof Refused && ["NotVouched", "NotAWatcher", "TooFewWatchers"].includes(error.reason))
      return "later";
    if (error instanceof Refused && error.reason === "TooEarly") return "later";
    if (error instanceof Refused && error.reason === "AlreadyPaid") return "paid";
    // The EVM node is behind, or a reorganization has dropped the registration. Others wait behind this one.
    if (error instanceof Refused && error.reason === "UnknownTag") return "unregistered";
    if (!isSetback(error)) throw error;
    log(`cannot pay ${transferId(deposit.transfer)} now: ${wordsOf(error)}`);
    return "failed";
  }
}
