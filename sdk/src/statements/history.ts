// An account's transfers in a period.
//
// They come in stretches, each from one node and between proved balances of its own. So a node that leaves one out is
// known at once, and the next goes on from where it stopped.

import { ensure } from "../encoding.js";
import { patienceMs } from "../failover.js";
import type { Ask, Nodes } from "../nodes.js";
import { entriesIn, heightBefore, standingAt } from "./answers.js";
import { type AccountStatement, Audit, type Entry, type Posting, type Standing, hiddenIn } from "./audit.js";

/** A turn counts only if it brings this many or the rest, so a node cannot keep its place by doling out empty pages. */
export const STRETCH_ENTRIES = 500;

/** Whatever is left out is open: from the genesis, and up to now. */
export interface Period {
  /** Heights, both included. */
  from?: number;
  to?: number;
  /** A block's time is when its beat began. */
  since?: Date;
  before?: Date;
}

export function checkPeriod({ from = 0, to = 0, since, before }: Period): void {
  if (![from, to].every((height) => Number.isInteger(height) && height >= 0 && height < 2 ** 32))
    throw new RangeError("a height must be a whole number");
  if (![since, before].every((time) => time === undefined || (time instanceof Date && time.getTime() >= 0)))
    throw new RangeError("since and before must be valid Dates, from 1970 on");
}

/** `latest` has the account, and is no earlier than the period's end unless that is a height. */
export async function historyOf(
  nodes: Nodes,
  address: string,
  latest: Standing,
  period: Period,
  signal: AbortSignal | undefined,
): Promise<AccountStatement> {
  const balanceAt = (height: number) =>
    nodes.until(signal, (ask) => standingLike(latest, address, height, ask));
  const end = period.to === undefined ? latest : await balanceAt(period.to);
  const lastBefore = (time: Date) =>
    time > end.time ? end.height : nodes.until(signal, (ask) => heightBefore(time, ask));
  const to = period.before ? await lastBefore(period.before) : end.height;
  const after = Math.max((period.from ?? 1) - 1, period.since ? await lastBefore(period.since) : 0);
  const closing = to === end.height ? end : await balanceAt(to);
  const opening = after >= to ? closing : await balanceAt(after);

  const stretches: Posting[][] = [];
  for (let reached = opening; reached.height < closing.height;) {
    const start = reached;
    // A balance costs a node as much as a page, so a stretch goes on for a good part of the time that a node is given.
    const endMs = Date.now() + patienceMs(nodes.epochs.latest, "pending", 0) / 3;
    const stretch = await nodes.until(signal, (ask, pending) =>
      stretchAfter(start, closing, endMs, address, ask, pending),
    );
    stretches.push(stretch.postings);
    reached = stretch.closing;
  }
  return { opening, postings: stretches.flat(), closing };
}

async function standingLike(known: Standing, address: string, height: number, ask: Ask): Promise<Standing> {
  const standing = await standingAt([address], height, ask);
  ensure(!hiddenIn(standing, known).includes(address), "an account is left out");
  return standing;
}

async function stretchAfter(
  opening: Standing,
  end: Standing,
  endMs: number,
  address: string,
  ask: Ask,
  pending: () => void,
): Promise<AccountStatement> {
  const route = `/v1/accounts/${address}/transfers?from=${opening.height + 1}&to=${end.height}`;
  const audit = new Audit([address], opening);
  let [height, index] = [opening.height + 1, 0];
  /** Those of the block at `height`, which goes on in the next page. */
  let unfinished: Entry[] = [];
  const fetchPage = () => ask(`${route}&cursor=${height}-${index}`);
  let ahead: ReturnType<Ask> | undefined;
  while (ahead || (height <= end.height && audit.postings.length < STRETCH_ENTRIES)) {
    const { blocks, next } = await (ahead ?? fetchPage());
    pending();
    const [nextHeight = NaN, nextIndex = NaN] =
      next === null ? [Infinity] : (/^(\d+)-(\d+)$/.exec(next) ?? []).slice(1).map(Number);
    ensure(
      nextHeight > height || (nextHeight === height && nextIndex > index),
      "its pages do not lead to the end",
    );
    [height, index] = [nextHeight, nextIndex];
    // The node makes the next page while this one is verified. If this one is false, nobody waits for that.
    ahead = height <= end.height && Date.now() < endMs ? fetchPage() : undefined;
    ahead?.catch(() => {});
    const entries = unfinished.concat(await entriesIn(blocks, ask));
    unfinished = [];
    for (const entry of entries) {
      if (entry.receipt.finality.header.height < height) audit.add(entry);
      else unfinished.push(entry);
    }
    ensure(
      unfinished.length <= (unfinished[0]?.receipt.finality.header.transfers ?? 0),
      "a transfer is repeated",
    );
  }
  return audit.close(height > end.height ? end : await standingLike(end, address, height - 1, ask));
}
