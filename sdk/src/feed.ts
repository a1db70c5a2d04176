// Following the chain block by block, through nodes that may be slow on purpose.

import { Branch, type Sample, headerAt } from "./branch.js";
import type { Chain } from "./chain.js";
import { isAt, isTrue, placeOf } from "./doubts.js";
import { Invalid, ensure, parse, u32 } from "./encoding.js";
import { type Parting, loneEnd, partingIn } from "./evidence.js";
import { Inquest, checkNoConflict, checkOneBranch, endOf, forked, isSameEnd, reachOf } from "./fork.js";
import type { Cursor, Evidence, FeedBlock, Finalization, Place } from "./formats.js";
import { checkpointOf, epochOf, roleOf } from "./header.js";
import { Lookout } from "./lookout.js";
import type { Ask, Nodes } from "./nodes.js";
import { Pacer } from "./pacer.js";
import { type FeedStep, checkFeedBlock, follows, originOf } from "./proofs.js";
import type { Sighting } from "./sightings.js";
import { sources } from "./statements/answers.js";
import type { AccountStatement } from "./statements/audit.js";
import { paced } from "./steps.js";
import { Forked, Problem, Refusals } from "./trouble.js";

const PAGE_BLOCKS = 100;
/** The certificates of this many blocks are checked together. A handover among them costs that gain. */
const BLOCKS_TOGETHER = 16;
/** A cursor this close to the clock has caught up. Far ahead of it, the clock says nothing of the chain's end. */
const CAUGHT_UP_SLOTS = 3;

const SECOND_PAST = "it shows a second past, by keys that have left since";
const WRONG_CURSOR =
  "the cursor's height or epoch is not that of its checkpoint. Give a cursor as a feed yielded it, or one from cursorNow()";

/** No block: the cursor stays where it is, and now records a fork. */
interface ForkStep {
  block?: undefined;
  cursor: Cursor;
}

/** What later blocks are checked against. It moves on only with a page that is taken. */
interface Proofs {
  /** The block whose proof reaches furthest. A cursor holds only the end of its own, which may be nearer. */
  furthest?: FeedBlock;
  /** The ends in the first cursor, which are all that is left of their proofs, and which later blocks may not reach. */
  inherited: Finalization[];
}

export class Feed {
  readonly #nodes: Nodes;
  readonly #waitMs: number;
  readonly #timeoutMs: number;
  readonly #signal: AbortSignal | undefined;
  readonly #pacer: Pacer;
  readonly #lookout: Lookout;
  #refusals: Refusals;
  /** By epoch. They outlive a turn, since a long proof can take more than that to check. */
  readonly #checkedHeaders = new Map<number, Map<string, number>>();
  #proofs: Proofs = { inherited: [] };
  #branch: Branch | undefined;
  /** The cursor that the program gave. */
  #start: Cursor | undefined;
  /** The node that showed the tip of the branch. */
  #server = 0;
  /** For each node, the last of its blocks from before the remembered ones that the serving node was found to share. */
  readonly #shared = new Map<number, string>();
  /** For each node that is behind, its last block, while the branch has yet to be followed back to that. */
  readonly #unreached = new Map<number, Sample>();
  /** Set once two blocks of one height are final. No block is yielded after that. */
  #inquest: Inquest | undefined;

  constructor(nodes: Nodes, waitMs: number, timeoutMs: number, signal: AbortSignal | undefined) {
    this.#nodes = nodes;
    this.#waitMs = waitMs;
    this.#timeoutMs = timeoutMs;
    this.#signal = signal;
    this.#pacer = new Pacer(nodes.urls.length);
    this.#refusals = new Refusals(nodes.urls);
    this.#lookout = new Lookout(nodes, timeoutMs, signal, (node, over) => this.#compare(node, over));
  }

  /** Every final block after `cursor`, until there is proof of a fork. That is then handed to every node. */
  async *follow(cursor: Cursor): AsyncGenerator<FeedStep | ForkStep> {
    const lookout = this.#lookout;
    this.#branch = new Branch((this.#start = cursor));
    this.#proofs = { inherited: (cursor.ahead ?? []).concat(cursor.finalized_by ?? []) };
    try {
      if (cursor.epoch) await this.#nodes.reachOrigin(cursor.epoch, this.#signal);
      const { forks, doubt, ...unforked } = cursor;
      const isDoubted = doubt?.chain === this.#nodes.chain.id && isAt(cursor, doubt.place);
      const saved = [...(forks ?? []), ...(isDoubted ? [{ ...doubt.fork, ifAt: doubt.place }] : [])];
      this.#inquest = await this.#reopen(saved, cursor.height);
      if (!this.#inquest) cursor = unforked;
      for (;;) {
        if (this.#inquest) {
          yield { cursor: (cursor = await this.#record(this.#inquest, cursor)) };
          await this.#inquire(this.#inquest);
        }
        const serving = this.#pacer.node;
        lookout.check();
        const [steps, cameMs] = [await this.#page(cursor, lookout.silenceOf(serving)), Date.now()];
        for (const step of steps) {
          const finalMs = this.#finalBy(this.#lastTimeIn(step.block), cameMs);
          await this.#clear(finalMs, step === steps[0] ? serving : undefined);
          if (this.#inquest) break;
          cursor = step.cursor;
          yield step;
        }
      }
    } catch (error) {
      if (!(error instanceof Forked)) throw error;
      // Neither waits for the other: a node may hang, and the caller may not come back.
      const handing = this.#nodes.handIn(error, this.#signal, this.#timeoutMs);
      const stopped = withFork(cursor, partingIn(error.evidence as Evidence));
      try {
        if (stopped !== cursor) yield { cursor: stopped };
      } finally {
        await handing;
      }
      throw error;
    } finally {
      lookout.close();
    }
  }

  /** Passes on statements of the blocks after `height`, until there is proof of a fork. */
  async *guard(
    statements: AsyncIterable<AccountStatement>,
    height: number,
  ): AsyncGenerator<AccountStatement> {
    try {
      const inquest = await this.#reopen([], height);
      if (inquest) await this.#inquire(inquest);
      for await (const statement of statements) {
        const source = sources.get(statement.closing);
        if (source) (this.#branch ??= new Branch(source.cursor)).extend(source.cursor);
        this.#server = source?.node ?? this.#server;
        const finalMs = this.#finalBy(statement.closing.time, Date.now());
        await this.#clear(finalMs, statement.postings.length > 0 ? this.#server : undefined);
        if (this.#inquest) await this.#inquire(this.#inquest);
        yield statement;
      }
    } catch (error) {
      if (error instanceof Forked) await this.#nodes.handIn(error, this.#signal, this.#timeoutMs);
      throw error;
    } finally {
      this.#lookout.close();
    }
  }

  /**
   * Looks among a cursor's forks, and those that the client has seen, for one that does not prove spent.
   * Throws `Forked` if its culprits are known, and otherwise returns the search for them.
   */
  async #reopen(saved: Sighting[], height: number): Promise<Inquest | undefined> {
    const { epochs, sightings } = this.#nodes;
    const isSpent = (fork: Parting) => epochs.isSpent(fork);
    const live = () => [...saved.filter((fork) => !isSpent(fork)), ...sightings.all(isSpent)];
    if (live().length > 0) await this.#nodes.hearOfHandovers(this.#timeoutMs, this.#signal);
    let inquest: Inquest | undefined;
    for (const fork of live()) {
      const { ifOrigin, ifAt } = fork;
      const ownPlace = ifAt && this.#start && isAt(this.#start, ifAt) ? ifAt : undefined;
      if (!ownPlace && ((ifOrigin && !epochs.has(ifOrigin)) || (ifAt && !(await this.#settle(fork, ifAt)))))
        continue;
      const chain = await this.#nodes.until(this.#signal, (ask) => ask.reach(fork.epoch));
      const isOfAnotherPast = (fork.evidence?.epoch?.origin ?? chain.origin.hash) !== chain.origin.hash;
      if (fork.evidence && !isOfAnotherPast) throw forked(chain, fork.evidence);
      if (!fork.evidence && (!inquest || inquest.ifAt))
        inquest = new Inquest(chain, [...fork.ends], height, 0, ownPlace);
    }
    return inquest;
  }

  /** Whether a place is true, if the nodes can tell. The note of the fork that rests on it then stands alone, or goes. */
  async #settle({ epoch, ends }: Parting, place: Place): Promise<boolean | undefined> {
    const verdict = await isTrue(this.#nodes, place, this.#timeoutMs, this.#signal);
    if (verdict) this.#nodes.sightings.add({ epoch, ends });
    if (verdict !== undefined) this.#nodes.sightings.remove(sightingOf({ epoch, ends }, place));
    return verdict;
  }

  /** The cursor that stops later feeds. Throws if the fork only came of a mistake in it. */
  async #record(inquest: Inquest, cursor: Cursor): Promise<Cursor> {
    const [fork, place] = [{ epoch: inquest.chain.epoch.number, ends: [...inquest.sides] }, inquest.ifAt];
    const verdict = !place || (await this.#settle(fork, place));
    ensure(verdict !== false, WRONG_CURSOR);
    if (place && !verdict) return { ...cursor, doubt: { chain: inquest.chain.id, place, fork } };
    inquest.ifAt = undefined;
    return withFork(cursor, fork);
  }

  #open(inquest: Inquest | undefined): void {
    if (!inquest || this.#inquest) return;
    const [{ chain, sides }, { epochs }] = [inquest, this.#nodes];
    // No node may show that handover again. It has no justification, but the other branch's link can convict without one.
    const closed =
      chain !== epochs.latest && epochs.chainIn(chain.epoch.number + 1).handover!.finality.certificate;
    if (closed && sides.length < 2) sides.push(loneEnd(closed));
    ensure(!epochs.isSpent({ epoch: chain.epoch.number, ends: sides }), SECOND_PAST);
    this.#inquest = inquest;
    this.#nodes.sightings.add(sightingOf({ epoch: chain.epoch.number, ends: [...sides] }, inquest.ifAt));
  }

  /** As `Lookout.clear`. A server that does not show its own past then gets no further, or it could hide its branch. */
  async #clear(finalMs: number, served: number | undefined): Promise<void> {
    await this.#lookout.clear(finalMs, served);
    for (const node of this.#nodes.urls.keys()) {
      for (let at = this.#server, sample; !this.#inquest && (sample = this.#unreached.get(node)); at++) {
        this.#lookout.check();
        const [{ height }, server] = [sample, at % this.#nodes.urls.length];
        if (!(await this.#nodes.once(server, this.#signal, (ask) => this.#branch!.retrace(height, ask))))
          continue;
        await this.#compare(node, this.#signal, sample).catch((trouble) => {
          this.#signal?.throwIfAborted();
          this.#lookout.noteUncompared(node, trouble);
        });
        if (this.#unreached.get(node) === sample) this.#unreached.delete(node);
        break;
      }
    }
  }

  /** Opens an inquest if a node proves another final block than the feed's branch has at that height. Throws if it cannot tell. */
  async #compare(node: number, signal: AbortSignal | undefined, sample?: Sample): Promise<void> {
    const [branch, serving] = [this.#branch, this.#server];
    if (!branch || (node === serving && !sample)) return;
    const at = <T>(which: number, turn: (ask: Ask) => Promise<T>) =>
      this.#nodes.withDeadline(which, signal, this.#timeoutMs, turn);
    await at(node, async (ask) => {
      const { height, hash } = sample ?? (await branch.sample(ask));
      let [cursor, ours] = [branch.tip, branch.hashAt(height)];
      if (!sample) this.#unreached.delete(node);
      if (height === 0 || (hash && hash === (ours ?? this.#shared.get(node)))) return;
      if (!ours && branch.isWithinReach(height)) return void this.#unreached.set(node, { height, hash });
      if (!ours) {
        if (hash === checkpointOf(await at(serving, (own) => headerAt(height, own))).hash)
          return void this.#shared.set(node, hash);
        ({ cursor } = await at(serving, (own) => anyBlockAt(height, own)));
        ours = cursor.checkpoint.hash;
      }
      try {
        const theirs = await anyBlockAt(height, ask);
        if (theirs.cursor.checkpoint.hash !== ours) this.#open(this.#inquestInto(cursor, theirs.block, node));
      } catch (trouble) {
        const inquest =
          trouble instanceof Invalid && this.#inquestIntoParting(await ask.epochs.parting(ask), node);
        if (!inquest) throw trouble;
        this.#open(inquest);
      }
    });
  }

  /** Searches one node after another, the one that showed the other branch first. It ends only by throwing. */
  async #inquire(inquest: Inquest): Promise<never> {
    const epoch = inquest.chain.epoch.number;
    const blockIn = async (ask: Ask, height: number) => {
      try {
        const json = await ask(`/v1/blocks/${height}`);
        // A later epoch may have another origin than the client knows.
        if (json.finality?.header?.extension?.epoch > epoch) return undefined;
        return (await this.#verify(height, json, ask)).block;
      } catch (trouble) {
        if (trouble instanceof Problem && trouble.code === "not_found") return undefined;
        throw trouble;
      }
    };
    const hasBothSides = inquest.sides.filter(({ justify }) => justify.vote.kind === "justify").length === 2;
    const closingBlock = async (ask: Ask) => {
      const handover = hasBothSides ? undefined : (await ask(`/v1/handovers?after=${epoch}`)).handovers?.[0];
      return handover && blockIn(ask, parse(u32, handover.finality?.header?.height));
    };
    for (let node = inquest.witness; ; node = (node + 1) % this.#nodes.urls.length) {
      this.#lookout.check();
      await this.#nodes.once(node, this.#signal, (ask) =>
        inquest.search(
          (height) => blockIn(ask, height),
          () => closingBlock(ask),
        ),
      );
    }
  }

  /** Gives one node a turn. Returns the verified blocks after `cursor` that it had, which may be none. */
  async #page(cursor: Cursor, silence: AbortSignal | undefined): Promise<FeedStep[]> {
    let startMs = performance.now();
    // `AbortSignal.any` would leave an entry on the caller's signal for good.
    const [over, ends] = [new AbortController(), [this.#signal, silence]];
    const abort = () => over.abort(ends.find((end) => end?.aborted)?.reason);
    for (const end of ends) end?.addEventListener("abort", abort);
    if (ends.some((end) => end?.aborted)) abort();
    const attempt = async (ask: Ask) => {
      const verified = await this.#fetch(cursor, ask).catch(async (trouble) => {
        const conflict = this.#nodes.panel.conflicts().find((each) => !ask.epochs.isSpent(each));
        if (conflict) this.#open(this.#inquestIntoParting(conflict, conflict.node));
        else if (trouble instanceof Invalid)
          this.#open(
            this.#inquestIntoParting(await ask.epochs.parting(ask).catch(() => undefined), ask.node),
          );
        throw trouble;
      });
      if (verified.length === 0) return undefined;
      // What a node lacked before says nothing of the next block.
      this.#refusals = new Refusals(this.#nodes.urls);
      return verified;
    };
    const turn = this.#nodes
      .once(this.#pacer.node, over.signal, attempt, this.#refusals)
      .finally(() => ends.forEach((end) => end?.removeEventListener("abort", abort)));
    const steps = await turn.catch((error) => {
      if (error !== silence?.reason) throw error;
      this.#nodes.onTrouble(
        this.#nodes.urls[this.#pacer.node]!,
        new Error("it is silent, while another node answers"),
      );
      // It rests as if it had been waited for.
      startMs -= this.#timeoutMs;
      return undefined;
    });
    const last = steps?.at(-1)?.block;
    const coveredMs = (steps ?? []).reduce((sum, { block }) => sum + this.#chainOf(block).beatMs, 0);
    const lag = last && this.#chainOf(last).slotOf(last.finality.header.beat) - this.#nodes.chain.slotNow();
    const caughtUp = lag !== undefined && Math.abs(lag) <= CAUGHT_UP_SLOTS;
    const nowMs = performance.now();
    this.#pacer.judge({ coveredMs, tookMs: nowMs - startMs, caughtUp }, nowMs);
    return steps ?? [];
  }

  async #fetch(cursor: Cursor, ask: Ask): Promise<FeedStep[]> {
    const route = `/v1/feed?after=${cursor.height}&limit=${PAGE_BLOCKS}&wait_ms=${this.#waitMs}`;
    const { blocks } = await ask(route).catch((trouble) => {
      if (!(trouble instanceof Problem && trouble.code === "history_unavailable")) throw trouble;
      throw new Problem(trouble.code, `it does not keep block ${cursor.height + 1}`, trouble.retry);
    });
    ensure(Array.isArray(blocks), "the answer is no page of blocks");
    if (blocks.length === 0)
      throw new Error(`it has no block after ${cursor.height}: it is behind, or the chain has stalled`);
    const steps: FeedStep[] = [];
    let proofs = this.#proofs;
    for (const [at, json] of blocks.slice(0, PAGE_BLOCKS).entries()) {
      if (at % BLOCKS_TOGETHER === 0) await foresee(blocks.slice(at, at + BLOCKS_TOGETHER), ask);
      const step = await this.#verify(cursor.height + 1, json, ask);
      const [chain, ours, { header }] = [this.#chainOf(step.block), cursor.finalized_by, step.block.finality];
      // Even a block that follows can leave the branch through which the cursor became final.
      if (originOf(chain, cursor) === chain.origin.hash) {
        try {
          if (ours && !isSameEnd(ours, step.block))
            checkNoConflict(chain, [ours, ...proofs.inherited], step.block);
          if (proofs.furthest) checkOneBranch(chain, proofs.furthest, step.block);
        } catch (error) {
          ensure(
            !(error instanceof Forked && ask.epochs.isSpent(partingIn(error.evidence as Evidence))),
            SECOND_PAST,
          );
          throw error;
        }
      }
      if (!follows(chain, step.block, cursor)) {
        this.#open(this.#inquestInto(cursor, step.block, this.#pacer.node));
        return [];
      }
      if (roleOf(header) === "closing") {
        // Votes under two origins never conflict, so nothing of the old epoch is kept.
        [cursor, proofs] = [step.cursor, { inherited: [] }];
        steps.push(step);
        continue;
      }
      if (!proofs.furthest || reachOf(step.block) > reachOf(proofs.furthest))
        proofs = { ...proofs, furthest: step.block };
      const ahead = endsAfter(step.block, proofs);
      cursor = ahead.length > 0 ? { ...step.cursor, ahead } : step.cursor;
      steps.push({ ...step, cursor });
    }
    // Each block names the one before, and each epoch its origin.
    await ask.confirm(steps.at(-1)!.block.finality.header);
    await this.#lookout.checkServer(this.#pacer.node);
    [this.#proofs, this.#server] = [proofs, ask.node];
    for (const step of steps) this.#branch?.extend(step.cursor);
    for (const epoch of this.#checkedHeaders.keys())
      if (epoch < (cursor.epoch?.number ?? 0)) this.#checkedHeaders.delete(epoch);
    return steps;
  }

  /** For a final block that a node has shown, and that is not on the cursor's branch. */
  #inquestInto(cursor: Cursor, block: FeedBlock, witness: number): Inquest {
    // A cursor that neither holds a certificate nor is at a closing block may just be wrong.
    const isAtOrigin = cursor.checkpoint.hash === cursor.epoch?.origin;
    ensure(cursor.finalized_by || isAtOrigin, "the block does not follow the cursor");
    const [ours, theirs] = [cursor.epoch?.number ?? 0, epochOf(block.finality.header)];
    let chain = this.#nodes.epochs.chainIn(Math.min(ours, theirs));
    if (ours <= theirs && originOf(chain, cursor) !== chain.origin.hash) chain = chain.previous ?? chain;
    const shared = chain.epoch.number;
    const home = this.#nodes.epochs.chainIn(Math.min(ours, this.#nodes.epochs.latest.epoch.number));
    const own = originOf(home, cursor) === home.origin.hash && cursor.finalized_by;
    if (own) checkOwn(home, own);
    const sides = [ours === shared && own, theirs === shared && endOf(block)];
    return new Inquest(
      chain,
      sides.filter((side) => !!side),
      cursor.height,
      witness,
      cursor.checkpoint === this.#start?.checkpoint ? placeOf(cursor) : undefined,
    );
  }

  /** The blocks of a branch that has made another handover look forged. */
  #inquestIntoParting(parting: Parting | undefined, witness: number): Inquest | undefined {
    if (!parting) return undefined;
    const [{ epochs }, { epoch, ends }] = [this.#nodes, parting];
    return new Inquest(epochs.chainIn(epoch), [...ends], epochs.chainIn(epoch + 1).epoch.height, witness);
  }

  #chainOf({ finality }: FeedBlock): Chain {
    return this.#nodes.epochs.chainIn(epochOf(finality.header));
  }

  /** By the chain's own dates, with a slot to spare for the votes and the clocks. */
  #finalBy(made: Date, cameMs: number): number {
    return Math.min(cameMs, made.getTime() + this.#nodes.chain.genesis.slot_ms);
  }

  #lastTimeIn(block: FeedBlock): Date {
    const { header, descendants } = block.finality;
    return this.#chainOf(block).timeOf((descendants.at(-1) ?? header).beat);
  }

  /** A true proof may hold any number of headers, so the signal and the lookout get a turn before each. */
  async #verify(height: number, json: any, ask: Ask): Promise<FeedStep> {
    const chain = await ask.fetchRest(json?.finality);
    const checked = this.#checkedHeaders.get(chain.epoch.number) ?? new Map<string, number>();
    this.#checkedHeaders.set(chain.epoch.number, checked);
    return paced(checkFeedBlock(chain, height, json, checked), () => {
      this.#signal?.throwIfAborted();
      this.#lookout.check();
    });
  }
}

/**
 * The ends that a feed which starts anew must still hold. The furthest stands for all that this one has checked,
 * since they are on its branch, so a node cannot make a cursor grow by more than two for each start:
 * the old cursor's own end, and the furthest.
 */
function endsAfter(block: FeedBlock, { furthest = block, inherited }: Proofs): Finalization[] {
  const { round } = block.finality.certificate.vote.target;
  return [...inherited, endOf(furthest)].filter(({ finalize }) => finalize.vote.target.round > round);
}

export async function blockAt(height: number, ask: Ask): Promise<FeedStep> {
  const step = await anyBlockAt(height, ask);
  await ask.confirm(step.block.finality.header);
  return step;
}

/** Of whatever branch. */
async function anyBlockAt(height: number, ask: Ask): Promise<FeedStep> {
  const json = await ask(`/v1/blocks/${height}`);
  return paced(checkFeedBlock(await ask.fetchRest(json.finality), height, json, new Map()));
}

/** A cursor of epoch 0 names no origin, so only its certificate shows whose it is. */
function checkOwn(chain: Chain, { finalize }: Finalization): void {
  try {
    chain.checkQuorum(finalize);
  } catch (cause) {
    throw new Invalid("the cursor is of another chain than the genesis", { cause });
  }
}

function sightingOf(fork: Parting, ifAt: Place | undefined): Sighting {
  return { ...fork, ...(ifAt && { ifOrigin: ifAt.epoch, ifAt }) };
}

function withFork(cursor: Cursor, { epoch, ends }: Parting): Cursor {
  const [forks, { doubt: _, ...undoubted }] = [cursor.forks ?? [], cursor];
  if (forks.some((fork) => fork.epoch === epoch)) return cursor;
  return { ...undoubted, forks: [...forks, { epoch, ends: [...ends] }] };
}

async function foresee(blocks: any[], ask: Ask): Promise<void> {
  const chain = await ask.reach(blocks[0]?.finality?.header?.extension?.epoch ?? 0);
  const certificates = blocks.flatMap((block) => [
    block?.finality?.header?.parent_certificate,
    block?.justification,
    block?.finality?.certificate,
  ]);
  await paced(chain.foreseeing(certificates.filter(Boolean)));
}
