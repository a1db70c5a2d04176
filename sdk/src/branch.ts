// The branch that a feed has read, to be set against those of its other nodes. Honest nodes that never saw a private
// branch have no evidence, so only this shows that the feed is on one.

import { ensure, parse, same, u32 } from "./encoding.js";
import { Checkpoint, type Cursor, type Header } from "./formats.js";
import { checkpointOf } from "./header.js";
import type { Ask } from "./nodes.js";
import { pageUpTo } from "./runs.js";
import { Problem } from "./trouble.js";

/** Over an hour of five blocks a second. */
const REMEMBERED_BLOCKS = 20_000;
/** A summary that begins at this transfer lists none. */
const PAST_ALL_TRANSFERS = 2 ** 31;

/** A node's word for its final header at a height. */
export async function headerAt(height: number, ask: Ask): Promise<any> {
  return (await ask(`/v1/blocks/${height}/summary?from=${PAST_ALL_TRANSFERS}`)).header;
}

/** A whole page of the headers above the height `after` that end with `last`, oldest first, believed for their hashes.
 * Unless `after` is in the epoch of `last` or at its origin, a node may answer with a trailing block of that round. */
export async function ancestors(
  last: Checkpoint,
  after: number,
  get: (path: string) => Promise<unknown>,
): Promise<Header[]> {
  const headers = await pageUpTo(last, after, get);
  const isChild = ({ parent }: Header, at: number) => same(Checkpoint, parent, checkpointOf(headers[at]!));
  ensure(headers.slice(1).every(isChild), "a header does not follow from the one before it");
  return headers;
}

/** A node's word for the hash at a height, if it gives one. */
export interface Sample {
  height: number;
  hash: string | undefined;
}

export class Branch {
  /** After the last block that was verified, which may not have been yielded yet. */
  tip: Cursor;
  /** By their heights. */
  readonly #blocks = new Map<number, Checkpoint>();

  constructor(start: Cursor) {
    this.tip = start;
    this.extend(start);
  }

  extend(cursor: Cursor): void {
    this.tip = cursor;
    this.#blocks.set(cursor.height, cursor.checkpoint);
    if (this.#blocks.size < 2 * REMEMBERED_BLOCKS) return;
    for (const height of this.#blocks.keys()) if (!this.isWithinReach(height)) this.#blocks.delete(height);
  }

  hashAt(height: number): string | undefined {
    return this.#blocks.get(height)?.hash;
  }

  /** Further back, a node that is catching up could cost a feed every header of the chain. */
  isWithinReach(height: number): boolean {
    return height > this.tip.height - REMEMBERED_BLOCKS;
  }

  /** Follows the hashes back to a height below the tip. What has come is kept, though the turn ends. */
  async retrace(height: number, ask: Ask): Promise<true> {
    let above = height;
    while (above < this.tip.height && !this.#blocks.has(above)) above++;
    while (above > height) {
      // Across a handover, a round may name a trailing block too.
      let chain = ask.epochs.latest;
      while (chain.epoch.height >= above) chain = chain.previous!;
      const page = await ancestors(this.#blocks.get(above)!, Math.max(height, chain.epoch.height), ask);
      for (const header of page) this.#blocks.set(header.height - 1, header.parent);
      above = page[0]!.height - 1;
    }
    return true;
  }

  /** At the highest height that a node shares with this branch. */
  async sample(ask: Ask): Promise<Sample> {
    const [theirs, { height, checkpoint }] = [parse(u32, (await ask("/v1/status")).height), this.tip];
    if (theirs === 0 || height === 0) return { height: 0, hash: undefined };
    if (theirs < height) return { height: theirs, hash: checkpointOf(await headerAt(theirs, ask)).hash };
    try {
      // Unlike a summary, this makes no node fetch a body that it has pruned.
      const { headers } = await ask(`/v1/headers/${checkpoint.round}?after=${height - 1}`);
      return { height, hash: checkpointOf(headers[0]).hash };
    } catch (trouble) {
      if (!(trouble instanceof Problem && trouble.code === "not_found")) throw trouble;
      return { height, hash: undefined };
    }
  }
}
