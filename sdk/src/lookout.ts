// A node on one branch of a fork can serve it on time for ever, so a feed asks all its nodes for evidence.

import type { Forked, Nodes } from "./nodes.js";

/** A node rests for this multiple of the time that its answer took, which bounds its share of the process. */
const REST_FACTOR = 8;

interface Watch {
  /** When to ask it next. */
  dueMs: number;
  question?: Promise<void>;
  /** Whether no block may be yielded until the question has ended. */
  blocks?: boolean;
}

export class Lookout {
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;
  readonly #signal: AbortSignal | undefined;
  readonly #closed = new AbortController();
  readonly #watches: Watch[];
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
    const startMs = Date.now();
    for (const [node, watch] of this.#watches.entries()) {
      if (watch.question || startMs < watch.dueMs) continue;
      // A feed that runs comes here in every turn. So this one has just started, or was left standing.
      watch.blocks = startMs > watch.dueMs + this.#nodes.timeoutMs;
      watch.question = this.#nodes.forkAt(node, this.#closed.signal, this.#timeoutMs).then((fork) => {
        this.#fork ??= fork;
        const restMs = Math.max(this.#nodes.chain.genesis.slot_ms, REST_FACTOR * (Date.now() - startMs));
        this.#watches[node] = { dueMs: Date.now() + restMs };
      });
    }
  }

  /** The same, but first hears out each node that was long unasked. The one that is `serving` has not halted. */
  async clear(serving: number): Promise<void> {
    this.check();
    await Promise.all(this.#watches.map((watch, node) => node !== serving && watch.blocks && watch.question));
    if (this.#fork) throw this.#fork;
  }

  /** Drops the open questions, which would keep the process alive. */
  readonly close = (): void => {
    this.#signal?.removeEventListener("abort", this.close);
    this.#closed.abort();
  };
}
