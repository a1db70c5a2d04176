// A node on one branch of a fork can serve it on time for ever, so a feed asks all its nodes for evidence before it
// yields what one has served.

import type { Nodes } from "./nodes.js";
import type { Forked } from "./trouble.js";

/** A node that takes longer than this is slow. It then rests, so it cannot hold up every page. */
const PROMPT_MS = 500;
/** A slow node rests for this multiple of the time that its answer took, which bounds its share of the feed's time. */
const REST_FACTOR = 8;
/** A block waits for a node's answer for half a slot, or for this if that is longer. The question then stays open. */
const MIN_GRACE_MS = 1000;
/** The blocks of one page share a round of answers for this long. */
const FRESH_MS = 1000;

interface Watch {
  /** When it may be asked next. */
  dueMs: number;
  /** Ends with the open question, or with its grace. Until then, no block may be yielded. */
  hearing?: Promise<void>;
  /** Aborts if the grace ends with no word from this node, though another has answered. */
  silence?: AbortSignal;
}

export class Lookout {
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;
  readonly #signal: AbortSignal | undefined;
  readonly #closed = new AbortController();
  readonly #watches: Watch[];
  #askedMs = -Infinity;
  #clearedMs = -Infinity;
  #fork: Forked | undefined;

  constructor(nodes: Nodes, timeoutMs: number, signal: AbortSignal | undefined) {
    this.#nodes = nodes;
    this.#timeoutMs = timeoutMs;
    this.#signal = signal;
    this.#watches = nodes.urls.map(() => ({ dueMs: 0 }));
    signal?.addEventListener("abort", this.close);
  }

  /** Throws `Forked` once a node has proved a fork. Asks each node about once a slot, without waiting. */
  check(): void {
    if (this.#fork) throw this.#fork;
    if (Date.now() < this.#askedMs + this.#nodes.chain.genesis.slot_ms) return;
    this.#askedMs = Date.now();
    this.#askAll();
  }

  /**
   * Asks every node that is not slow, and throws `Forked` if one proves a fork. Call it before each block, and for the
   * first of a page name the node that has just `served` it. That one has not halted, and does not hang.
   */
  async clear(served: number | undefined): Promise<void> {
    if (served !== undefined) delete this.#watches[served]!.silence;
    if (served !== undefined || Date.now() >= this.#clearedMs + FRESH_MS) {
      const hearAll = () => Promise.all(this.#watches.map(({ hearing }, node) => node !== served && hearing));
      // A question that is open was asked too early to count.
      await hearAll();
      this.#askAll(served);
      await hearAll();
      this.#clearedMs = Date.now();
    }
    if (this.#fork) throw this.#fork;
  }

  /** Aborts when a node seems to hang. A request for blocks cannot tell, since it may be held until there is one. */
  silenceOf(node: number): AbortSignal | undefined {
    return this.#watches[node]?.silence;
  }

  #askAll(but?: number): void {
    const startMs = Date.now();
    for (const [node, watch] of this.#watches.entries()) {
      if (node === but || watch.hearing || startMs < watch.dueMs) continue;
      const question = this.#nodes.forkAt(node, this.#closed.signal, this.#timeoutMs).then((fork) => {
        this.#fork ??= fork;
        const tookMs = Date.now() - startMs;
        this.#watches[node] = { dueMs: tookMs > PROMPT_MS ? Date.now() + REST_FACTOR * tookMs : 0 };
      });
      Object.assign(watch, this.#hearOut(question));
    }
  }

  #hearOut(question: Promise<void>): Pick<Watch, "hearing" | "silence"> {
    const silence = new AbortController();
    const graceMs = Math.max(this.#nodes.chain.genesis.slot_ms / 2, MIN_GRACE_MS);
    const hearing = new Promise<void>((resolve) => {
      const giveUp = () => {
        if (this.#watches.some((watch) => !watch.hearing)) silence.abort();
        resolve();
      };
      // This process may have been too busy to read an answer that came in time, so input gets a turn first.
      const timer = setTimeout(() => setImmediate(giveUp), graceMs);
      question.then(() => (clearTimeout(timer), resolve()));
    });
    return { hearing, silence: silence.signal };
  }

  /** Drops the open questions, which would keep the process alive. */
  readonly close = (): void => {
    this.#signal?.removeEventListener("abort", this.close);
    this.#closed.abort();
  };
}
