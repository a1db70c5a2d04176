// Following the chain block by block, through nodes that may be slow on purpose.

import type { Chain } from "./chain.js";
import { Invalid, ensure, parse, u32 } from "./encoding.js";
import { Inquest, checkNoConflict, checkOneBranch, endOf, isSameEnd, reachOf } from "./fork.js";
import type { Cursor, Evidence, FeedBlock, Finalization } from "./formats.js";
import { epochOf, roleOf } from "./header.js";
import { Lookout } from "./lookout.js";
import type { Ask, Nodes } from "./nodes.js";
import { Pacer } from "./pacer.js";
import { type FeedStep, checkFeedBlock, follows, originOf } from "./proofs.js";
import { paced } from "./steps.js";
import { Forked, Problem, Refusals } from "./trouble.js";

const PAGE_BLOCKS = 100;
/** The certificates of this many blocks are checked together. A handover among them costs that gain. */
const BLOCKS_TOGETHER = 16;
/** A cursor this close to the clock has caught up. Far ahead of it, the clock says nothing of the chain's end. */
const CAUGHT_UP_SLOTS = 3;

/** No block: the cursor stays where it is, and now records a fork. */
interface ForkStep {
  block?: undefined;
  cursor: Cursor;
}

export class Feed {
  readonly #nodes: Nodes;
  readonly #waitMs: number;
  readonly #timeoutMs: number;
  readonly #signal: AbortSignal | undefined;
  readonly #pacer: Pacer;
  readonly #lookout: Lookout;
  #refusals: Refusals;
  readonly #checkedHeaders = new Map<string, number>();
  /** The block whose proof reaches furthest. A cursor holds only the end of its own, which may be nearer. */
  #furthest: FeedBlock | undefined;
  /** The ends in the first cursor, which are all that is left of their proofs, and which later blocks may not reach. */
  #inherited: Finalization[] = [];
  /** Set once two blocks of one height are final. No block is yielded after that. */
  #inquest: Inquest | undefined;

  constructor(nodes: Nodes, waitMs: number, timeoutMs: number, signal: AbortSignal | undefined) {
    this.#nodes = nodes;
    this.#waitMs = waitMs;
    this.#timeoutMs = timeoutMs;
    this.#signal = signal;
    this.#pacer = new Pacer(nodes.urls.length);
    this.#refusals = new Refusals(nodes.urls);
    this.#lookout = new Lookout(nodes, timeoutMs, signal);
  }

  /** Every final block after `cursor`, until there is proof of a fork. That is then handed to every node. */
  async *follow(cursor: Cursor): AsyncGenerator<FeedStep | ForkStep> {
    const lookout = this.#lookout;
    this.#inherited = (cursor.ahead ?? []).concat(cursor.finalized_by ?? []);
    try {
      if (cursor.epoch) await this.#nodes.reachOrigin(cursor.epoch, this.#signal);
      if (cursor.forks) cursor = await this.#reopen(cursor);
      for (;;) {
        const serving = this.#pacer.node;
        lookout.check();
        const steps = await this.#page(cursor, lookout.silenceOf(serving));
        if (this.#inquest) {
          cursor = withFork(cursor, this.#inquest.chain.epoch.number, this.#inquest.sides);
          yield { cursor };
          await this.#inquire(this.#inquest);
        }
        for (const step of steps) {
          await lookout.clear(step === steps[0] ? serving : undefined);
          this.#signal?.throwIfAborted();
          cursor = step.cursor;
          yield step;
        }
      }
    } catch (error) {
      if (!(error instanceof Forked)) throw error;
      await this.#nodes.handIn(error, this.#signal, this.#timeoutMs);
      const stopped = withFork(cursor, (error.evidence as Evidence).epoch?.number ?? 0, []);
      if (stopped !== cursor) yield { cursor: stopped };
      throw error;
    } finally {
      lookout.close();
    }
  }

  /** Goes on searching for the culprits of the cursor's forks. It returns only if all their signers prove retired. */
  async #reopen({ forks, ...cursor }: Cursor): Promise<Cursor> {
    const { epochs } = this.#nodes;
    await this.#nodes.hearOfHandovers(this.#timeoutMs, this.#signal);
    for (const { epoch, ends } of forks ?? []) {
      const chain = await this.#nodes.until(this.#signal, (ask) => ask.reach(epoch));
      if (!chain.isRetiredBy(epochs.latest))
        await this.#inquire(new Inquest(chain, [...ends], cursor.height, 0));
    }
    return cursor;
  }

  /** Searches one node after another, the one that showed the other branch first. It ends only by throwing. */
  async #inquire(inquest: Inquest): Promise<never> {
    const epoch = inquest.chain.epoch.number;
    const blockAt = async (ask: Ask, height: number) => {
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
    const hasBothSides = inquest.sides.length === 2;
    const closingBlock = async (ask: Ask) => {
      const handover = hasBothSides ? undefined : (await ask(`/v1/handovers?after=${epoch}`)).handovers?.[0];
      return handover && blockAt(ask, parse(u32, handover.finality?.header?.height));
    };
    for (let node = inquest.witness; ; node = (node + 1) % this.#nodes.urls.length) {
      this.#lookout.check();
      await this.#nodes.once(node, this.#signal, (ask) =>
        inquest.search(
          (height) => blockAt(ask, height),
          () => closingBlock(ask),
        ),
      );
    }
  }

  /** Gives one node a turn. Returns the verified blocks after `cursor` that it had, which may be none. */
  async #page(cursor: Cursor, silence: AbortSignal | undefined): Promise<FeedStep[]> {
    let startMs = performance.now();
    const signal = silence ? AbortSignal.any([silence, this.#signal ?? silence]) : this.#signal;
    const attempt = async (ask: Ask) => {
      const verified = await this.#fetch(cursor, ask).catch(async (trouble) => {
        if (trouble instanceof Invalid)
          this.#inquest = await this.#inquestIntoHandovers(ask).catch(() => undefined);
        throw trouble;
      });
      if (verified.length === 0) return undefined;
      // What a node lacked before says nothing of the next block.
      this.#refusals = new Refusals(this.#nodes.urls);
      return verified;
    };
    const turn = this.#nodes.once(this.#pacer.node, signal, attempt, this.#refusals);
    const steps = await turn.catch((error) => {
      if (error !== silence?.reason) throw error;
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
    for (const [at, json] of blocks.slice(0, PAGE_BLOCKS).entries()) {
      if (at % BLOCKS_TOGETHER === 0) await foresee(blocks.slice(at, at + BLOCKS_TOGETHER), ask);
      const step = await this.#verify(cursor.height + 1, json, ask);
      const [chain, ours] = [this.#chainOf(step.block), cursor.finalized_by];
      // Even a block that follows can leave the branch through which the cursor became final.
      if (originOf(chain, cursor) === chain.origin.hash) {
        if (ours && !isSameEnd(ours, step.block))
          checkNoConflict(chain, [ours, ...this.#inherited], step.block);
        if (this.#furthest) checkOneBranch(chain, this.#furthest, step.block);
      }
      if (!follows(chain, step.block, cursor)) {
        this.#inquest = this.#inquestInto(cursor, step.block);
        return [];
      }
      if (roleOf(step.block.finality.header) === "closing") {
        // Votes under two origins never conflict, so nothing of the old epoch is kept.
        [cursor, this.#furthest, this.#inherited] = [step.cursor, undefined, []];
        this.#checkedHeaders.clear();
        steps.push(step);
        continue;
      }
      if (!this.#furthest || reachOf(step.block) > reachOf(this.#furthest)) this.#furthest = step.block;
      const ahead = this.#endsAfter(step.block);
      cursor = ahead.length > 0 ? { ...step.cursor, ahead } : step.cursor;
      steps.push({ ...step, cursor });
    }
    return steps;
  }

  /** For a final block that has the height after the cursor's, and does not follow it. */
  #inquestInto(cursor: Cursor, block: FeedBlock): Inquest {
    // A cursor that neither holds a certificate nor is at a closing block may just be wrong.
    const isAtOrigin = cursor.checkpoint.hash === cursor.epoch?.origin;
    ensure(cursor.finalized_by || isAtOrigin, "the block does not follow the cursor");
    const [ours, theirs] = [cursor.epoch?.number ?? 0, epochOf(block.finality.header)];
    let chain = this.#nodes.epochs.chainIn(Math.min(ours, theirs));
    if (ours <= theirs && originOf(chain, cursor) !== chain.origin.hash) chain = chain.previous ?? chain;
    this.#nodes.epochs.checkLive(chain);
    const shared = chain.epoch.number;
    const sides = [ours === shared && cursor.finalized_by, theirs === shared && endOf(block)];
    return new Inquest(
      chain,
      sides.filter((side) => !!side),
      cursor.height,
      this.#pacer.node,
    );
  }

  /** The blocks of a branch that has made another handover look forged. */
  async #inquestIntoHandovers(ask: Ask): Promise<Inquest | undefined> {
    const { epochs } = this.#nodes;
    const chain = await epochs.parting(ask);
    if (!chain) return undefined;
    epochs.checkLive(chain);
    return new Inquest(chain, [], epochs.chainIn(chain.epoch.number + 1).epoch.height, this.#pacer.node);
  }

  #chainOf({ finality }: FeedBlock): Chain {
    return this.#nodes.epochs.chainIn(epochOf(finality.header));
  }

  /**
   * The ends that a feed which starts anew must still hold. The furthest stands for all that this one has checked,
   * since they are on its branch, so a node cannot make a cursor grow by more than two for each start:
   * the old cursor's own end, and the furthest.
   */
  #endsAfter(block: FeedBlock): Finalization[] {
    const { round } = block.finality.certificate.vote.target;
    const ends = [...this.#inherited, endOf(this.#furthest ?? block)];
    return ends.filter(({ finalize }) => finalize.vote.target.round > round);
  }

  /** A true proof may hold any number of headers, so the signal and the lookout get a turn before each. */
  async #verify(height: number, json: any, ask: Ask): Promise<FeedStep> {
    const chain = await ask.complete(json?.finality);
    return paced(checkFeedBlock(chain, height, json, this.#checkedHeaders), () => {
      this.#signal?.throwIfAborted();
      this.#lookout.check();
    });
  }
}

function withFork(cursor: Cursor, epoch: number, ends: Finalization[]): Cursor {
  const forks = cursor.forks ?? [];
  if (forks.some((fork) => fork.epoch === epoch)) return cursor;
  return { ...cursor, forks: [...forks, { epoch, ends: [...ends] }] };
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
