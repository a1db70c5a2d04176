// A watcher: freezes the bridge if any node can prove a fork.
//
// Colluders may show their branch to the contract and to nobody else, so it is not enough to wait for a node
// to have evidence. Each block that the contract accepts is compared with each node's. No node is trusted:
// a false answer is refused before any gas is paid.

import { setTimeout as sleep } from "node:timers/promises";

import { type Evidence, type FeedBlock, checkpointOf, verifyFeedBlock } from "tessel-sdk";

import type { Bridge } from "./bridge.js";

const PAUSE_MS = 1000;
const ANSWER_MS = 10_000;
/** Room for a full block. */
const MAX_ANSWER_BYTES = 32 << 20;
/** Providers refuse to search longer ranges for logs. */
const MAX_LOG_BLOCKS = 2000;
/** A reorganization can put another event into a block that was already read. */
const REREAD_BLOCKS = 64;

export interface WatchOptions {
  /** The EVM block from which to read what the contract accepted. */
  fromBlock: number;
  log: (line: string) => void;
}

/** Returns only once the bridge is frozen. */
export async function watch(bridge: Bridge, urls: string[], options: WatchOptions): Promise<void> {
  // Each node has a loop of its own, so that one which stalls or lies holds no other up.
  await Promise.all(urls.map((url) => new Witness(bridge, url, options).run()));
}

class Witness {
  /** What the contract accepted and this node has not confirmed, by height. */
  readonly #open = new Map<number, string>();
  /** The hashes in the blocks that are read again, so that each is confirmed once. */
  #recent = new Set<string>();
  #nextBlock: number;

  constructor(
    readonly bridge: Bridge,
    readonly url: string,
    readonly options: WatchOptions,
  ) {
    this.#nextBlock = options.fromBlock;
  }

  async run(): Promise<void> {
    for (; ; await sleep(PAUSE_MS)) {
      try {
        if (await this.bridge.read("frozen")) return;
        const evidence = await this.#ask<Evidence>("/v1/evidence");
        if (evidence) await this.bridge.freeze(evidence);
        await this.#readEvents();
        for (const [height, hash] of this.#open) await this.#compare(height, hash);
      } catch (trouble) {
        this.options.log(`${this.url}: ${trouble}`);
      }
    }
  }

  async #readEvents(): Promise<void> {
    const [last, read] = [await this.bridge.provider.getBlockNumber(), new Set<string>()];
    for (let first = this.#nextBlock; first <= last; first += MAX_LOG_BLOCKS) {
      for (const [height, hash] of await this.bridge.accepted(
        first,
        Math.min(first + MAX_LOG_BLOCKS - 1, last),
      )) {
        if (!this.#recent.has(hash)) this.#open.set(height, hash);
        read.add(hash);
      }
    }
    [this.#recent, this.#nextBlock] = [read, Math.max(this.#nextBlock, last - REREAD_BLOCKS)];
  }

  async #compare(height: number, hash: string): Promise<void> {
    const block = await this.#ask<FeedBlock>(`/v1/blocks/${height}`);
    if (!block)
      return this.options.log(`${this.url} does not have block ${height}, which the bridge accepted`);
    const { header } = block.finality;
    if (checkpointOf(header).hash === hash) return void this.#open.delete(height);
    // A node must not have us pay for anything but the block that freezes the bridge.
    verifyFeedBlock(this.bridge.chain, { height: height - 1, checkpoint: header.parent }, block);
    await this.bridge.accept(block.finality);
  }

  /** The node's unchecked answer, or nothing if it says no. */
  async #ask<T>(path: string): Promise<T | undefined> {
    const response = await fetch(this.url + path, {
      redirect: "error",
      signal: AbortSignal.timeout(ANSWER_MS),
    });
    const chunks: Uint8Array[] = [];
    let size = 0;
    for await (const chunk of response.body ?? []) {
      if ((size += chunk.length) > MAX_ANSWER_BYTES) throw new Error("the answer is too long");
      chunks.push(chunk);
    }
    return response.ok ? JSON.parse(Buffer.concat(chunks).toString()) : undefined;
  }
}
