// Which node a feed asks next. One that hangs, or doles out old blocks slowly, tells no lie. So nodes are
// judged by their pace: how much of the chain's time a page covered, for the time that it cost.

/** A node of this pace is kept. At less, one that barely beats the clock could put off catching up at will. */
const GOOD_PACE = 2;
/** A slow node rests for this multiple of the time that its turn took, which bounds its share of the feed's time. */
const REST_FACTOR = 8;

export interface Turn {
  /** A beat for each block that came, which is the least that the chain took to make them. */
  coveredMs: number;
  /** To fetch and to verify. */
  tookMs: number;
  /** Whether the turn brought the cursor up to the clock, where no node can be faster than the chain. */
  caughtUp: boolean;
}

interface Standing {
  node: number;
  pace: number;
  restsUntilMs: number;
}

export class Pacer {
  #current: Standing = { node: 0, pace: 0, restsUntilMs: 0 };
  /** The longest unasked comes first. */
  #others: Standing[];

  constructor(nodes: number) {
    this.#others = Array.from({ length: nodes - 1 }, (_, at) => ({ ...this.#current, node: at + 1 }));
  }

  /** The number of the node to ask. */
  get node(): number {
    return this.#current.node;
  }

  /** Keeps a good node. Otherwise moves to the next that has rested, or if none has to the fastest. */
  judge({ coveredMs, tookMs, caughtUp }: Turn, nowMs: number): void {
    const pace = coveredMs / Math.max(tookMs, 1);
    if (caughtUp || pace >= GOOD_PACE) return;
    const restsUntilMs = nowMs + REST_FACTOR * tookMs;
    const all = [...this.#others, { node: this.node, pace, restsUntilMs }];
    this.#current =
      all.find((each) => each.restsUntilMs <= nowMs) ??
      all.reduce((fastest, each) => (each.pace > fastest.pace ? each : fastest));
    this.#others = all.filter((each) => each !== this.#current);
  }
}
