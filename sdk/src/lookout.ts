// A node on one branch of a fork can serve it on time for ever, so a feed asks all its nodes for evidence.

import type { Forked, Nodes } from "./nodes.js";

/** A node rests for this multiple of the time that its answer took, which bounds its share of the process. */
const REST_FACTOR = 8;
/** A block waits for a node's answer for half a slot, or for this if that is longer. The question then stays open. */
const MIN_GRACE_MS = 1000;

interface Watch {
  /** When to ask it next. */
  dueMs: number;
  question?: Promise<void>;
  /** Ends with the question or with its grace. Until then, no block may be yielded. */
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
      const question = this.#nodes.forkAt(node, this.#closed.signal, this.#timeoutMs).then((fork) => {
        this.#fork ??= fork;
        const restMs = Math.max(this.#nodes.chain.genesis.slot_ms, REST_FACTOR * (Date.now() - startMs));
        this.#watches[node] = { dueMs: Date.now() + restMs };
      });
      watch.question = question;
      // A feed that runs comes here in every turn. So this one has just started, or was left standing.
      if (startMs > watch.dueMs + this.#nodes.timeoutMs) Object.assign(watch, this.#hearOut(question));
    }
  }

  /** The same, but first hears out each node that was long unasked. The one that is `serving` has not halted. */
  async clear(serving: number): Promise<void> {
    this.check();
    await Promise.all(this.#watches.map((watch, node) => node !== serving && watch.hearing));
    if (this.#fork) throw this.#fork;
  }

  /** Aborts when a node seems to hang. A request for blocks cannot tell, since it may be held until there is one. */
  silenceOf(node: number): AbortSignal | undefined {
    return this.#watches[node]?.silence;
  }

  #hearOut(question: Promise<void>): Pick<Watch, "hearing" | "silence"> {
    const silence = new AbortController();
    const graceMs = Math.max(this.#nodes.chain.genesis.slot_ms / 2, MIN_GRACE_MS);
    const hearing = new Promise<void>((resolve) => {
      const giveUp = () => {
        if (this.#watches.some((watch) => !watch.question)) silence.abort();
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
