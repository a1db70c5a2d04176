// The branch that a feed has read, to be set against those of its other nodes. Honest nodes that never saw a private
// branch have no evidence, so only this shows that the feed is on one.

import { ensure, parse, same, u32 } from "./encoding.js";
import { Checkpoint, type Cursor, type Header } from "./formats.js";
import { checkpointOf } from "./header.js";
import type { Ask } from "./nodes.js";
import { pageUpTo } from "./runs.js";
import { Problem } from "./trouble.js";

/** Nearly an hour of five blocks a second. */
const REMEMBERED_BLOCKS = 2 ** 14;
/** A summary that begins at this transfer lists none. */
const PAST_ALL_TRANSFERS = 2 ** 31;

/** A node's word for its final header at a height. */
export async function headerAt(height: number, ask: Ask): Promise<any> {
  return (await ask(`/v1/blocks/${height}/summary?from=${PAST_ALL_TRANSFERS}`)).header;
}

/** A whole page of the headers above the height `after` that end with `last`, oldest first, believed for their hashes. */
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

export class Branch {
  /** After the last block that was verified, which may not have been yielded yet. */
  tip: Cursor;
  /** By their heights. */
  readonly #hashes = new Map<number, string>();

  constructor(start: Cursor) {
    this.tip = start;
    this.extend(start);
  }

  extend(cursor: Cursor): void {
    this.tip = cursor;
    this.#hashes.set(cursor.height, cursor.checkpoint.hash).delete(cursor.height - REMEMBERED_BLOCKS);
  }

  hashAt(height: number): string | undefined {
    return this.#hashes.get(height);
  }

  /** The highest height that a node shares with this branch, and its word for the hash there, if it gives one. */
  async sample(ask: Ask): Promise<{ height: number; hash: string | undefined }> {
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
