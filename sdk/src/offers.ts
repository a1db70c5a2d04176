// One round for each of many orders: every node that is needed gets a turn, and the orders travel in batches.

import { type Batches, type Blocks, MAX_BATCH_TRANSFERS, receiptOf } from "./batches.js";
import { ensure } from "./encoding.js";
import type { Receipt, SignedTransfer } from "./formats.js";
import type { Ask, Nodes } from "./nodes.js";
import { problemOf } from "./request.js";
import { serialOf } from "./serial.js";
import { Forked, Problem, Unavailable } from "./trouble.js";

/** A batch is answered only once all of it is settled, so one stuck order delays the others by this part of a slot. */
const WAIT_SLOTS = 1 / 4;
const WAITS = 8;
const PENDING = new Problem("pending", "it is not final yet", true);

export interface Offer {
  signed: SignedTransfer;
  /** Whether a refusal ends the round at once, since the payer can mend it. */
  isMendable(code: string): boolean;
  /** The receipt of whatever has used its nonce. */
  rivalAt(ask: Ask): Promise<Receipt | undefined>;
}

interface Open extends Offer {
  /** The best that a node has said. */
  word?: Problem;
  isOver?: boolean;
  end(answer: Receipt | Problem): void;
  fail(error: unknown): void;
}

/** The receipt of whatever has used an order's number, or nothing by this node's word. */
export async function orderAt(account: string, number: bigint, ask: Ask): Promise<Receipt | undefined> {
  const json = await ask(`/v1/accounts/${account}/orders/${number}`).catch((trouble) => {
    if (!(trouble instanceof Problem && trouble.code === "not_found")) throw trouble;
  });
  if (!json) return undefined;
  const receipt = await receiptOf(json.id, json, ask);
  const { series, number: its } = serialOf(receipt.transfer);
  ensure(
    receipt.transfer.from === account && series === "order" && its === number,
    "the receipt is for another order",
  );
  return receipt;
}

export class Offers {
  readonly #nodes: Nodes;
  readonly #batches: Batches;
  #gathering: Open[] | undefined;

  constructor(nodes: Nodes, batches: Batches) {
    [this.#nodes, this.#batches] = [nodes, batches];
  }

  /** A verified receipt, or else the best that any node has said. */
  make(offer: Offer, signal: AbortSignal | undefined): Promise<Receipt | Problem> {
    return new Promise((resolve, reject) => {
      const abort = () => open.fail(signal?.reason);
      const closing =
        <T>(settle: (value: T) => void) =>
        (value: T) => {
          open.isOver = true;
          aborts.get(signal!)?.delete(abort);
          settle(value);
        };
      const open: Open = { ...offer, end: closing(resolve), fail: closing(reject) };
      if (signal) onAbort(signal, abort);
      if (!this.#gathering || this.#gathering.length === MAX_BATCH_TRANSFERS) {
        const part = (this.#gathering = []);
        setTimeout(() => this.#round(part));
      }
      this.#gathering.push(open);
    });
  }

  async #round(part: Open[]): Promise<void> {
    if (this.#gathering === part) this.#gathering = undefined;
    const [lastRound, waitMs] = [
      AbortSignal.abort(),
      Math.ceil(WAIT_SLOTS * this.#nodes.chain.genesis.slot_ms),
    ];
    const turn = async (ask: Ask, pending: () => void) => {
      let held = await this.#submit(part, ask, 0);
      pending();
      for (let waits = 0; waits < WAITS && held.length > 0; waits++)
        held = await this.#submit(held, ask, waitMs);
      return part.every((each) => each.isOver) || undefined;
    };
    const error = await this.#nodes.until(undefined, turn, lastRound).then(
      () => undefined,
      (error) => error,
    );
    const isLasting = error instanceof Forked || error instanceof Unavailable;
    for (const each of part)
      if (isLasting) each.fail(error);
      else each.end(each.word ?? new Problem("undecided", "no node has answered", true));
  }

  /** Returns those that the node holds. */
  async #submit(offers: Open[], ask: Ask, waitMs: number): Promise<Open[]> {
    const [due, held] = [offers.filter((each) => !each.isOver), [] as Open[]];
    while (due.length > 0) {
      const [batch, blocks] = [due.splice(0, this.#batches.size), new Map() as Blocks];
      const answers = await this.#batches.submit(
        batch.map(({ signed }) => signed),
        ask,
        waitMs,
      );
      const used: Open[] = [];
      const wordOf = ({ status, code = status, message = status, retry }: any = {}) =>
        problemOf(this.#nodes.endpoint(ask.node), { code: String(code), message, retry });
      for (const [at, each] of batch.entries()) {
        const { status, code } = answers[at] ?? {};
        if (each.isOver) continue;
        if (status === "finalized") each.end(await receiptOf(each.signed.transfer, answers[at], ask, blocks));
        else if (each.isMendable(code)) each.end(wordOf(answers[at]));
        else if (code === "nonce_used") used.push(each);
        else if (each.word !== PENDING) each.word = status === "pending" ? PENDING : wordOf(answers[at]);
        if (status === "pending") held.push(each);
      }
      // Behind a balancer, a look-up may reach a node that is not as far on. The next round then asks again.
      for (const each of used) await each.rivalAt(ask).then((rival) => rival && each.end(rival));
    }
    return held;
  }
}

/** Thousands of calls may share a signal, and each listener would make the next slower to add. */
const aborts = new WeakMap<AbortSignal, Set<() => void>>();

function onAbort(signal: AbortSignal, abort: () => void): void {
  if (!aborts.has(signal)) {
    aborts.set(signal, new Set());
    signal.addEventListener("abort", () => aborts.get(signal)!.forEach((each) => each()), { once: true });
  }
  if (signal.aborted) abort();
  else aborts.get(signal)!.add(abort);
}
