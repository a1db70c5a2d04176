// A node on one branch of a fork can serve it on time for ever, so a feed asks all its nodes for evidence, and for
// their own branches, before it yields what one has served. A node has a whole turn to answer. One that lets it pass is
// still asked, and is not waited for until it answers again, or it could stop any feed.

import type { Nodes } from "./nodes.js";
import { Stopwatch, afterInput } from "./steps.js";
import type { Forked } from "./trouble.js";

/** No block waits longer for one answer, however patient the client is. */
const MAX_TURN_MS = 10_000;
/** Old blocks wait for a node for one turn, and beyond that for one part in this many of the time. */
const REST_FACTOR = 8;
/** A node that says nothing for half a slot, or for this if that is longer, is no longer relied on for blocks. */
const MIN_GRACE_MS = 1000;
/** The blocks of one page share a round of answers for this long. */
const FRESH_MS = 1000;
/** One broken connection, or a moment's overload, must not hide a node's proof. */
const RETRY_PAUSES_MS = [0, 100, 400];

interface Watch {
  /** When the last question that has ended was put. */
  askedMs: number;
  /** When the time that it has cost will be made up for. */
  repaidMs: number;
  /** How long its last answer took. One that is only slow has twice that before it seems to hang. */
  tookMs?: number;
  /** Whether it let its last turn pass. */
  isMute?: boolean;
  /** Why its last answer could not be read, and when that is to be told. */
  failure?: { trouble: unknown; dueMs: number } | undefined;
  /** While its branch cannot be compared, when that is next to be told. */
  uncomparedDueMs?: number | undefined;
  /** Ends with the open question, or with its turn. */
  hearing?: Promise<void> | undefined;
  /** Aborts if the grace ends with no word from this node, though another has answered. */
  silence?: AbortSignal | undefined;
}

/** For how long each of a client's nodes has left earlier feeds unanswered. Or short feeds would each wait anew, in vain. */
const silencesMs = new WeakMap<Nodes, number[]>();

/** Sets a node's branch against the feed's. */
type Compare = (node: number, signal: AbortSignal) => Promise<void>;

export class Lookout {
  readonly #compare: Compare;
  readonly #silencesMs: number[];
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;
  readonly #signal: AbortSignal | undefined;
  readonly #closed = new AbortController();
  readonly #watches: Watch[];
  #askedMs = -Infinity;
  #clearedMs = -Infinity;
  #fork: Forked | undefined;

  constructor(nodes: Nodes, timeoutMs: number, signal: AbortSignal | undefined, compare: Compare) {
    this.#nodes = nodes;
    this.#compare = compare;
    silencesMs.set(nodes, (this.#silencesMs = silencesMs.get(nodes) ?? nodes.urls.map(() => 0)));
    this.#timeoutMs = timeoutMs;
    this.#signal = signal;
    this.#watches = nodes.urls.map(() => ({ askedMs: -Infinity, repaidMs: 0 }));
    signal?.addEventListener("abort", this.close);
  }

  /** Throws `Forked` once a node has proved a fork. Asks each node about once a slot, without waiting. */
  check(): void {
    if (this.#fork) throw this.#fork;
    if (Date.now() < this.#askedMs + this.#nodes.chain.genesis.slot_ms) return;
    this.#askedMs = Date.now();
    for (const node of this.#watches.keys()) void this.#ask(node);
  }

  /** For a node that has just served a page, and so has not halted and does not hang. Throws if its evidence is unreadable. */
  async checkServer(node: number): Promise<void> {
    const watch = this.#watches[node]!;
    const isUnreadable = () => watch.failure && !watch.isMute;
    watch.silence = undefined;
    if (watch.askedMs === -Infinity || isUnreadable()) await this.#ask(node);
    if (this.#fork) throw this.#fork;
    if (isUnreadable()) throw unreadable(watch.failure!.trouble);
  }

  /**
   * Throws `Forked` if a node proves a fork. Call it before each block, with a time by which that was final. For the
   * first of a page, name the node that has just `served` it.
   */
  async clear(finalMs: number, served?: number): Promise<void> {
    const hear = async (watch: Watch, node: number) => {
      // A question that is open was asked too early to count, unless the node is excused by its answer.
      if (!this.#isExcused(watch, finalMs)) await watch.hearing;
      if (!this.#isExcused(watch, finalMs)) await this.#ask(node);
    };
    if (served !== undefined || finalMs > this.#clearedMs || Date.now() >= this.#clearedMs + FRESH_MS) {
      await Promise.all(this.#watches.map((watch, node) => node !== served && hear(watch, node)));
      this.#clearedMs = Date.now();
    }
    if (this.#fork) throw this.#fork;
    this.#signal?.throwIfAborted();
  }

  /** Aborts when a node seems to hang. A request for blocks cannot tell, since it may be held until there is one. */
  silenceOf(node: number): AbortSignal | undefined {
    return this.#watches[node]?.silence;
  }

  /** A slow node could keep a feed from ever catching up. So one answer of its own stands for all that was final before. */
  #isExcused({ isMute, askedMs, repaidMs }: Watch, finalMs: number): boolean {
    return isMute || (askedMs >= finalMs && repaidMs > Date.now() + REST_FACTOR * MAX_TURN_MS);
  }

  /** Joins the open question, if there is one. */
  #ask(node: number): Promise<void> {
    const [watch, closed] = [this.#watches[node]!, this.#closed.signal];
    if (closed.aborted) return Promise.resolve();
    return (watch.hearing ??= new Promise((resolve) => {
      const silence = new AbortController();
      watch.silence = silence.signal;
      const graceMs = Math.max(this.#nodes.chain.genesis.slot_ms / 2, MIN_GRACE_MS, 2 * (watch.tookMs ?? 0));
      const cancelGrace = afterInput(graceMs, () => {
        if (watch.silence && this.#watches.some(({ hearing }) => !hearing)) silence.abort();
      });
      const [askedMs, leftMs] = [
        Date.now(),
        Math.max(MAX_TURN_MS - this.#silencesMs[node]!, MIN_GRACE_MS / 2),
      ];
      const cancelTurn = afterInput(leftMs, () => ((watch.isMute = true), resolve()));
      void this.#question(node).then(() => {
        cancelGrace();
        cancelTurn();
        this.#silencesMs[node] = closed.aborted ? this.#silencesMs[node]! + Date.now() - askedMs : 0;
        watch.hearing = watch.silence = undefined;
        resolve();
      });
    }));
  }

  async #question(node: number): Promise<void> {
    const [watch, closed, askedMs] = [this.#watches[node]!, this.#closed.signal, Date.now()];
    const stopwatch = new Stopwatch();
    // A timer may be a little early by this clock.
    const isOver = () => stopwatch.ms >= 0.99 * Math.min(this.#timeoutMs, MAX_TURN_MS);
    const insist = async <T>(question: () => Promise<T>, hasBeenFailing: boolean): Promise<T> => {
      for (const pauseMs of hasBeenFailing ? [] : RETRY_PAUSES_MS) {
        try {
          return await question();
        } catch (trouble) {
          if (closed.aborted || isOver()) throw trouble;
          await new Promise((resume) => setTimeout(resume, pauseMs));
        }
      }
      return question();
    };
    const comparing = insist(() => this.#compare(node, closed), watch.uncomparedDueMs !== undefined).then(
      () => (watch.uncomparedDueMs = undefined),
      (trouble) => ({ trouble }),
    );
    try {
      const fork = await insist(() => this.#nodes.forkAt(node, closed, this.#timeoutMs), !!watch.failure);
      this.#fork ??= fork;
      // No other answer matters now.
      if (fork) this.close();
      watch.failure = undefined;
    } catch (trouble) {
      if (closed.aborted) return stopwatch.stop();
      this.#noteFailure(node, trouble);
    }
    const uncompared = await comparing;
    stopwatch.stop();
    // A node that is down or slow is told of once that has lasted for a turn.
    if (uncompared && (watch.failure || isOver())) watch.uncomparedDueMs ??= askedMs + 0.99 * MAX_TURN_MS;
    if (uncompared && !watch.failure) this.noteUncompared(node, uncompared.trouble);
    const repaidMs = Math.max(watch.repaidMs, askedMs) + REST_FACTOR * (Date.now() - askedMs);
    Object.assign(watch, {
      askedMs,
      repaidMs,
      isMute: isOver(),
      tookMs: watch.failure ? 0 : Date.now() - askedMs,
    });
  }

  /** No one node may stop a feed, so that goes on. Its user must know that it may be on a branch of its own. */
  noteUncompared(node: number, cause: unknown): void {
    const watch = this.#watches[node]!;
    if (this.#closed.signal.aborted || Date.now() < (watch.uncomparedDueMs ?? 0)) return;
    watch.uncomparedDueMs = Date.now() + MAX_TURN_MS;
    const message = `its branch cannot be compared with the feed's, so a fork may go unseen: ${cause}`;
    this.#nodes.onTrouble(this.#nodes.urls[node]!, new Error(message, { cause }));
  }

  /** The feed goes on without this node's word, which its user must know if that lasts. */
  #noteFailure(node: number, trouble: unknown): void {
    const [watch, nextMs] = [this.#watches[node]!, Date.now() + MAX_TURN_MS];
    const dueMs = watch.failure?.dueMs ?? nextMs;
    const isDue = Date.now() >= dueMs;
    watch.failure = { trouble, dueMs: isDue ? nextMs : dueMs };
    if (isDue) this.#nodes.onTrouble(this.#nodes.urls[node]!, unreadable(trouble));
  }

  /** Drops the open questions, which would keep the process alive. */
  readonly close = (): void => {
    this.#signal?.removeEventListener("abort", this.close);
    this.#closed.abort();
  };
}

function unreadable(cause: unknown): Error {
  return new Error(`its evidence cannot be read, so it may know of a fork: ${cause}`, { cause });
}
