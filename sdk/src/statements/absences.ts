// That an address was never paid has no proof, so every node gets to say otherwise. A program that resumes after
// balances that deny an account never learns of an earlier payment to it.

import { ensure } from "../encoding.js";
import type { Ask, Nodes } from "../nodes.js";
import { afterInput } from "../steps.js";
import { standingIn } from "./answers.js";
import { type Standing, hiddenIn } from "./audit.js";

const LEAST_INQUIRY_MS = 2000;

interface Witness {
  /** Its last answer, though that came late. */
  shown?: Standing | undefined;
  /** It let its last turn pass. It is still asked, but to wait for it at each statement would keep a watch behind. */
  isSilent?: boolean;
  /** Set while a question is open. It ends with that, or with its turn. */
  turn?: Promise<void> | undefined;
}

export class Absences {
  readonly #nodes: Nodes;
  readonly #addresses: string[];
  readonly #witnesses: Witness[];
  readonly #signal: AbortSignal | undefined;
  readonly #closed = new AbortController();

  constructor(nodes: Nodes, addresses: string[], signal: AbortSignal | undefined) {
    [this.#nodes, this.#addresses, this.#signal] = [nodes, addresses, signal];
    this.#witnesses = nodes.urls.map(() => ({}));
    signal?.addEventListener("abort", this.close);
  }

  /** Throws if another node proves an account that the `server` has left out of these balances. */
  async check(closing: Standing, server: number): Promise<void> {
    const denied = this.#addresses.filter((address) => !closing.accounts[address]);
    if (denied.length === 0) return;
    const shows = async (witness: Witness, node: number) => {
      if (node === server) return false;
      witness.turn ??= new Promise((end) => void this.#ask(witness, node, denied, end));
      if (!witness.isSilent) await witness.turn;
      return !!witness.shown && hiddenIn(closing, witness.shown).length > 0;
    };
    ensure(!(await Promise.all(this.#witnesses.map(shows))).includes(true), "an account is left out");
  }

  async #ask(witness: Witness, node: number, denied: string[], endTurn: () => void): Promise<void> {
    let isLate = false;
    const cancel = afterInput(Math.max(this.#nodes.chain.genesis.slot_ms, LEAST_INQUIRY_MS), () => {
      witness.isSilent = isLate = true;
      endTurn();
    });
    const question = async (ask: Ask) =>
      standingIn(await ask(`/v1/balances?addresses=${denied}`), denied, ask);
    const shown = await this.#nodes
      .withDeadline(node, this.#closed.signal, this.#nodes.timeoutMs, question)
      .catch(() => undefined);
    cancel();
    Object.assign(witness, { shown, isSilent: isLate, turn: undefined });
    endTurn();
  }

  /** Drops the open questions, which would keep the process alive. */
  readonly close = (): void => {
    this.#signal?.removeEventListener("abort", this.close);
    this.#closed.abort();
  };
}
