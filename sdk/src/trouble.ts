// Why a call gets no answer: what nodes say, when that ends the call, and how it is told if nobody listens.

import type { Verdict } from "./evidence.js";
import type { Receipt } from "./formats.js";

/** A node that keeps failing gets a line this often. */
const REPEAT_MS = 30_000;

/** Asking the same node again mends none of these. */
const ADVICE = new Map([
  ["history_unavailable", "List an archive, which keeps all blocks"],
  ["no_statements", "List a follower or an archive, which keep accounts' transfers"],
  ["wrong_chain", "Check the genesis file and the URLs"],
  [
    "two_pasts",
    "The chain has forked, or keys that have left have signed a second past. Ask someone you trust which is true, and leave the other node out",
  ],
  ["unprovable", "A wallet has no failure proofs until somebody has paid it"],
  ["unknown_route", "Give each node's URL without /v1"],
  ["unauthorized", "Check the key or the password in each URL"],
  ["malformed", "If a URL has a query, its gateway must not pass that on to the node"],
]);

/** A node said no. That is its word, and settles nothing. */
export class Problem extends Error {
  override name = "Problem";

  constructor(
    readonly code: string,
    message: string,
    /** Whether the same request can succeed later, or at another node. */
    readonly retry: boolean,
  ) {
    super(`${message} (${code})`);
  }
}

/** There is verified proof of a fork. Stop crediting and paying, and keep `evidence`. */
export class Forked extends Error {
  override name = "Forked";

  constructor(
    readonly verdict: Verdict,
    readonly evidence: unknown,
  ) {
    super(`two quorums contradict each other, which convicts ${verdict.culprits.length} validators`);
  }
}

/** None of these nodes can answer. That is their word and no proof: **a transfer that was sent may still be paid.** */
export class Unavailable extends Error {
  override name = "Unavailable";

  constructor(
    /** What they said, such as `history_unavailable` or `not_found`. */
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** The order was cancelled, and will never be paid. */
export class Cancelled extends Error {
  override name = "Cancelled";

  constructor(
    message: string,
    /** What proves that of a numbered order. */
    readonly receipt?: Receipt,
  ) {
    super(message);
  }
}

/** The order's number has paid another payee, amount or tag, as `receipt` proves. This payment needs a new one. */
export class OtherTerms extends Error {
  override name = "OtherTerms";

  constructor(readonly receipt: Receipt) {
    const { amount, to, tag } = receipt.transfer;
    super(`this order was PAID with other terms: ${amount} to ${to}${tag ? ` with tag ${tag}` : ""}`);
  }
}

/** What each node last said in one call. A node that is down may come back, so only refusals by all end it. */
export class Refusals {
  readonly #lasting = new Map<number, Problem>();

  constructor(readonly names: string[]) {}

  /** Notes how a node's turn ended. Throws `Unavailable` once every node's refusal is one that lasts. */
  note(node: number, trouble: unknown): void {
    if (!(trouble instanceof Problem && ADVICE.has(trouble.code))) return void this.#lasting.delete(node);
    if (this.#lasting.set(node, trouble).size < this.names.length) return;
    const advice = new Set([...this.#lasting.values()].map(({ code }) => ADVICE.get(code)));
    const words = this.names.map((name, each) => `${name}: ${this.#lasting.get(each)!.message}`);
    throw new Unavailable(trouble.code, ["no node can answer", ...advice, ...words].join(". "));
  }
}

/** Returns what writes a line to standard error, unless it has lately written one on the same subject. */
export function warner(): (subject: string, line: unknown) => void {
  const saidMs = new Map<string, number>();
  return (subject, line) => {
    if (performance.now() < (saidMs.get(subject) ?? -Infinity) + REPEAT_MS) return;
    saidMs.set(subject, performance.now());
    console.warn(`tessel: ${subject}: ${line}`);
  };
}
