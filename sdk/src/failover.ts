// When to call another node, and which. docs/use/api.md gives the policy, which the Rust client shares.

import type { Chain } from "./chain.js";

/** However short the slots, a round trip takes time. */
const MIN_SILENCE_MS = 500;
const MIN_HURRIED_MS = 400;
/** Patience grows up to this factor, so that a stalled chain is not flooded with what it already holds. */
export const MAX_GROWTH = 4;
/**
 * A client that has seen prompt receipts expects them, and asks another node sooner. Each moves its patience down by the
 * first of these, and each late one up by the second, so that one transfer in ten at most is sent twice for that.
 */
const HASTE_STEP_MS = 2;
const CALM_STEP_MS = 9 * HASTE_STEP_MS;
/**
 * Each receipt that the home brings unaided earns it one, and each probe that is paid halves what it has. From the first
 * of these it is trusted, so two rounds of probes expose any home.
 */
const TRUSTED_CREDIT = 8;
const MOST_CREDIT = 64;
const MOST_PROBES = 2;
/** So many calls may be turned away by a node that is behind. Then any node must do, since all may be. */
const CHOOSY_CALLS = 2;

/** Whether a call, after so many `earlier` ones for its transfer, asks to be refused by a node that is behind. */
export function isChoosy(earlier: number, nodes: number): boolean {
  return earlier < CHOOSY_CALLS && earlier + 1 < nodes;
}

/**
 * How long after calling a node to call another too, with `earlier` calls before that one. A node that works
 * answers at once, and has the receipt after the gap between two blocks and the time to finalize one.
 * Only the genesis bounds these, so no node can stretch them.
 *
 * `holders` have said "pending" so far. A third of the nodes may do that and no more, and it takes five to leave under
 * one transfer in a hundred with only those. So once one has had its time, the next three get a quarter of it.
 */
export function patienceMs(chain: Chain, heard: "nothing" | "pending", earlier: number, holders = 1): number {
  const slotMs = chain.genesis.slot_ms;
  const silenceMs = Math.max(Math.floor((3 * slotMs) / 20), MIN_SILENCE_MS);
  const pendingMs = Math.max(Math.max(chain.beatMs, slotMs / 4) + (3 * slotMs) / 16, silenceMs);
  if (heard === "pending" && holders >= 2 && holders <= 4) return Math.max(pendingMs / 4, MIN_HURRIED_MS);
  return (heard === "pending" ? pendingMs : silenceMs) * Math.min(Math.max(earlier - 1, 1), MAX_GROWTH);
}

/** A client keeps to its home node until that lets it down, and then moves to the other with the best record. */
export class Roster {
  /** How often in a row each node has lost its place as the home. */
  readonly #strikes: number[];
  #home = 0;
  /** How much less than its patience the first node to take a transfer gets. */
  hasteMs = 0;
  /** A new home inherits it, or a client that moved while the chain was slow would never settle. */
  #credit = 0;
  /** How many of the home's transfers are being probed. */
  #probes = 0;

  constructor(nodes: number) {
    this.#strikes = new Array<number>(nodes).fill(0);
  }

  /** The home, and then the others from the best to the worst. */
  order(): number[] {
    const [, ...others] = this.#strikes.map((_, step) => (this.#home + step) % this.#strikes.length);
    return [this.#home, ...others.sort((a, b) => this.#strikes[a]! - this.#strikes[b]!)];
  }

  /** Only the home is struck, so all the calls that one slow block delays count once. */
  letDown(node: number): void {
    if (node !== this.#home) return;
    this.#strikes[node]!++;
    this.#home = this.order()[1] ?? node;
    this.#probes = 0;
  }

  /** Whether the client has had enough receipts to put a late one down to the chain. */
  get isCalm(): boolean {
    return this.#credit >= TRUSTED_CREDIT;
  }

  /**
   * What to do about a transfer that is late at the only node to have it. When the chain itself is slow, more calls only
   * add load. So a home that has served well keeps most, and a few probes show whether it is at fault.
   */
  onLate(node: number): "leave" | "probe" | "bear" {
    if (node !== this.#home || !this.isCalm) return "leave";
    if (this.#probes === MOST_PROBES) return "bear";
    this.#probes++;
    return "probe";
  }

  /** A transfer that this node took first has been paid. */
  paid(node: number, how: "unaided" | "borne" | "probed"): void {
    if (node !== this.#home) return;
    if (how === "unaided") this.#credit = Math.min(this.#credit + 1, MOST_CREDIT);
    else if (how === "borne") this.#credit = MOST_CREDIT;
    else [this.#credit, this.#probes] = [this.#credit >> 1, Math.max(this.#probes - 1, 0)];
  }

  /** The first node to take a transfer has brought its receipt in time, or has not. */
  timed(chain: Chain, isPrompt: boolean): void {
    const promptMs = Math.max(chain.beatMs + chain.genesis.slot_ms / 5, patienceMs(chain, "nothing", 0));
    const hasteMs = this.hasteMs + (isPrompt ? HASTE_STEP_MS : -CALM_STEP_MS);
    this.hasteMs = Math.max(Math.min(hasteMs, patienceMs(chain, "pending", 0) - promptMs), 0);
  }

  /** A node has brought a verified answer before another was called. */
  served(node: number): void {
    this.#strikes[node] = 0;
  }
}
