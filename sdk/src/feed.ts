// Following the chain block by block, through nodes that may be slow on purpose.

import type { Chain } from "./chain.js";
import { ensure } from "./encoding.js";
import type { Cursor } from "./formats.js";
import { Lookout } from "./lookout.js";
import type { Ask, Nodes } from "./nodes.js";
import { Pacer } from "./pacer.js";
import { type FeedStep, checkFeedBlock } from "./proofs.js";

/** Checking a block takes a while here, so pages are kept short. */
const PAGE_BLOCKS = 20;
/** A cursor this close to the clock has caught up. */
const CAUGHT_UP_SLOTS = 3;

export class Feed {
  readonly #chain: Chain;
  readonly #nodes: Nodes;
  readonly #waitMs: number;
  readonly #signal: AbortSignal | undefined;
  readonly #pacer: Pacer;
  readonly #checkedHeaders = new Set<string>();

  constructor(nodes: Nodes, waitMs: number, signal: AbortSignal | undefined) {
    this.#chain = nodes.chain;
    this.#nodes = nodes;
    this.#waitMs = waitMs;
    this.#signal = signal;
    this.#pacer = new Pacer(nodes.urls.length);
  }

  /** Every final block after `cursor`, until any node proves a fork. */
  async *follow(cursor: Cursor): AsyncGenerator<FeedStep> {
    const lookout = new Lookout(this.#nodes);
    try {
      for (;;) {
        lookout.check(this.#pacer.node);
        for (const step of await this.#page(cursor)) {
          this.#signal?.throwIfAborted();
          lookout.check(this.#pacer.node);
          cursor = step.cursor;
          yield step;
        }
      }
    } finally {
      lookout.close();
    }
  }

  /** Gives one node a turn. Returns the verified blocks after `cursor` that it had, which may be none. */
  async #page(cursor: Cursor): Promise<FeedStep[]> {
    const startMs = performance.now();
    const steps = await this.#nodes.once(this.#pacer.node, this.#signal, async (ask) => {
      const verified = await this.#fetch(cursor, ask);
      return verified.length > 0 ? verified : undefined;
    });
    const { slot } = (steps?.at(-1)?.cursor ?? cursor).checkpoint;
    const coveredMs = (slot - cursor.checkpoint.slot) * this.#chain.genesis.slot_ms;
    const caughtUp = steps !== undefined && slot + CAUGHT_UP_SLOTS >= this.#chain.slotNow();
    const nowMs = performance.now();
    this.#pacer.judge({ coveredMs, tookMs: nowMs - startMs, caughtUp }, nowMs);
    return steps ?? [];
  }

  async #fetch(cursor: Cursor, ask: Ask): Promise<FeedStep[]> {
    const { blocks } = await ask(
      `/v1/feed?after=${cursor.height}&limit=${PAGE_BLOCKS}&wait_ms=${this.#waitMs}`,
    );
    ensure(Array.isArray(blocks), "the answer is no page of blocks");
    const steps: FeedStep[] = [];
    for (const json of blocks) steps.push(await this.#verify(steps.at(-1)?.cursor ?? cursor, json));
    return steps;
  }

  /** A true proof may hold any number of headers, so timers and the signal get a turn before each. */
  async #verify(cursor: Cursor, json: unknown): Promise<FeedStep> {
    const checks = checkFeedBlock(this.#chain, cursor, json, this.#checkedHeaders);
    for (;;) {
      const check = checks.next();
      if (check.done) return check.value;
      await new Promise((resume) => setTimeout(resume));
      this.#signal?.throwIfAborted();
    }
  }
}
