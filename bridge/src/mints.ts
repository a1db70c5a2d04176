// Keeps an eye on mints until their EVM blocks are final, since a reorganization can take them back.

import type { Block } from "ethers";

import type { Bridge, Proof } from "./bridge.js";
import type { Progress } from "./progress.js";

const LOOK_MS = 2000;

export class Mints {
  readonly #bridge: Bridge;
  readonly #progress: Progress;
  #dueMs = 0;
  /** The latest block at the last look. */
  #head: Block | undefined;
  /** The deposits that are minted in that block. They need no other look while it stands. */
  #confirmed = new WeakSet<Proof>();

  constructor(bridge: Bridge, progress: Progress) {
    [this.#bridge, this.#progress] = [bridge, progress];
  }

  /**
   * Forgets the mints that are final, and puts those that were dropped back in line. True if there may have been a
   * reorganization since the last call.
   */
  async review(onDropped: (deposit: Proof) => void): Promise<boolean> {
    const [bridge, progress, last] = [this.#bridge, this.#progress, this.#head];
    if (progress.minted.length + progress.waiting.length === 0 || performance.now() < this.#dueMs)
      return false;
    const head = (await bridge.provider.getBlock("latest"))!;
    // Asked second, or a reorganization between the two answers would never be noticed.
    const stands = last && (await bridge.provider.getBlock(last.number))?.hash === last.hash;
    if (!stands) this.#confirmed = new WeakSet();

    const kept: Proof[] = [];
    for (const deposit of progress.minted.slice(await this.#countFinal())) {
      if (this.#confirmed.has(deposit) || (await bridge.isPaid(deposit.transfer, head.number))) {
        this.#confirmed.add(deposit);
        kept.push(deposit);
      } else {
        onDropped(deposit);
        progress.waiting.push(deposit);
      }
    }
    [progress.minted, this.#head, this.#dueMs] = [kept, head, performance.now() + LOOK_MS];
    return !stands;
  }

  /** How many of the oldest mints are shown to be final. */
  async #countFinal(): Promise<number> {
    const [bridge, { minted }] = [this.#bridge, this.#progress];
    let count = 0;
    try {
      const final = minted.length > 0 && (await bridge.provider.getBlock("finalized"));
      if (final)
        while (minted[count] && (await bridge.isPaid(minted[count]!.transfer, final.number))) count++;
    } catch {
      // That block may be older than the contract, or unknown to the node. To keep a mint for longer does no harm.
    }
    return count;
  }
}
