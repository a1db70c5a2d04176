// A cursor's height, checkpoint and epoch are signed by nobody. One that was edited, or is of another chain, differs from
// the final blocks just as one of another branch does. So a fork that rests on it is only a doubt, until hashes tell.

import { ancestors } from "./branch.js";
import { same } from "./encoding.js";
import { type Cursor, Place } from "./formats.js";
import { epochOf, roleOf } from "./header.js";
import type { Ask, Nodes } from "./nodes.js";

export const placeOf = ({ height, checkpoint, epoch }: Cursor): Place => ({
  height,
  checkpoint,
  ...(epoch && { epoch }),
});

export const isAt = (cursor: Cursor, place: Place): boolean => same(Place, placeOf(cursor), place);

/** Whether a block of this chain is at that place. Undefined if no node shows the block, or the handovers to its epoch. */
export async function isTrue(
  nodes: Nodes,
  { height, checkpoint, epoch }: Place,
  waitMs: number,
  signal: AbortSignal | undefined,
): Promise<boolean | undefined> {
  const isOfThisChain = !epoch || nodes.epochs.has(epoch);
  const begun = isOfThisChain ? nodes.epochs.chainIn(epoch?.number ?? 0).epoch : undefined;
  if (begun?.origin.hash === checkpoint.hash)
    return begun.height === height && begun.origin.round === checkpoint.round;
  const over = new AbortController();
  const ended = AbortSignal.any([over.signal, ...(signal ? [signal] : [])]);
  const read = async (ask: Ask) => (await ancestors(checkpoint, begun?.height ?? 0, ask)).at(-1);
  const header = await Promise.any(nodes.urls.map((_, node) => nodes.withDeadline(node, ended, waitMs, read)))
    .catch(() => signal?.throwIfAborted())
    .finally(() => over.abort());
  if (!header) return undefined;
  const next = epochOf(header) + (roleOf(header) === "closing" ? 1 : 0);
  if (header.height !== height || next !== (epoch?.number ?? 0)) return false;
  return isOfThisChain || undefined;
}
