// A node on one branch of a fork can serve it on time for ever, so a feed asks its other nodes for evidence.

import type { Forked, Nodes } from "./nodes.js";

export class Lookout {
  readonly #nodes: Nodes;
  readonly #closed = new AbortController();
  /** The nodes with no question open, the longest unasked first. One that hangs holds up no other. */
  readonly #idle: number[];
  #askedInSlot: number | undefined;
  #fork: Forked | undefined;

  constructor(nodes: Nodes) {
    this.#nodes = nodes;
    this.#idle = [...nodes.urls.keys()];
  }

  /** Throws `Forked` once a node has proved a fork. Once a slot, asks a node other than `serving`, without waiting. */
  check(serving: number): void {
    if (this.#fork) throw this.#fork;
    const slot = this.#nodes.chain.slotNow();
    const node = this.#idle.find((each) => each !== serving);
    if (slot === this.#askedInSlot || node === undefined) return;
    this.#askedInSlot = slot;
    this.#idle.splice(this.#idle.indexOf(node), 1);
    void this.#nodes.forkAt(node, this.#closed.signal).then((fork) => {
      this.#fork ??= fork;
      this.#idle.push(node);
    });
  }

  /** Drops the open questions, which would keep the process alive. */
  close(): void {
    this.#closed.abort();
  }
}
