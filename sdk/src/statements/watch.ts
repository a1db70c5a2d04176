// Following a few accounts, and not the whole chain.

import { ensure } from "../encoding.js";
import type { Ask, Nodes } from "../nodes.js";
import { Refusals } from "../trouble.js";
import { Absences } from "./absences.js";
import { entriesIn, standingAt, standingIn } from "./answers.js";
import { type AccountStatement, Audit, type Posting, type Standing, hiddenIn } from "./audit.js";
import { STRETCH_ENTRIES, historyOf } from "./history.js";

/**
 * Statements that follow one another from `start`, which `node` gave. A node whose last is `lagMs` behind the clock must be
 * catching up fast.
 */
export async function* watching(
  nodes: Nodes,
  node: number,
  addresses: string[],
  start: Standing,
  lagMs: number,
  signal: AbortSignal | undefined,
): AsyncGenerator<AccountStatement> {
  yield { opening: start, postings: [], closing: start };
  let [standing, refusals] = [start, new Refusals(nodes.urls)];
  const absences = new Absences(nodes, addresses, signal);
  try {
    for (;;) {
      const opening = standing;
      const next = async (ask: Ask) => {
        const news = await nextAfter(opening, addresses, ask);
        await absences.check("postings" in news ? news.closing : news, ask.node);
        return news;
      };
      const news = await nodes.once(node, signal, next, refusals);
      const statement =
        news && ("postings" in news ? news : await fromHistory(start, opening, news, nodes, signal));
      if (statement) [standing, refusals] = [statement.closing, new Refusals(nodes.urls)];
      const keepsUp =
        statement &&
        (Date.now() - standing.time.getTime() <= lagMs || statement.postings.length >= STRETCH_ENTRIES);
      if (!keepsUp) node = (node + 1) % nodes.urls.length;
      if (statement) yield statement;
    }
  } finally {
    absences.close();
  }
}

/**
 * The next statement. If the stream is too far from its first balances, or if those prove that an account was left out
 * of `opening`, this gives only later balances, up to which the accounts' histories are to be read.
 */
async function nextAfter(
  opening: Standing,
  addresses: string[],
  ask: Ask,
): Promise<AccountStatement | Standing> {
  const { events } = await ask(`/v1/feed/accounts?addresses=${addresses}&after=${opening.height}`);
  const blocks = events.flatMap((each: any) => (each.event === "block" ? [each.block] : []));
  const [entries, { balances }] = [await entriesIn(blocks, ask), events.at(-1)];
  const height = entries.at(-1)?.receipt.finality.header.height ?? opening.height;
  const closing = await (balances
    ? standingIn(balances, addresses, ask)
    : standingAt(addresses, height, ask));
  ensure(closing.height > opening.height, "its balances are no later than the last");
  if (!balances || hiddenIn(opening, closing).length > 0) {
    ensure(hiddenIn(closing, opening).length === 0, "an account is left out");
    return closing;
  }
  const audit = new Audit(addresses, opening);
  for (const entry of entries) audit.add(entry);
  return audit.close(closing);
}

/** It goes back to the watch's `start` for an account that a node has denied, so those transfers come late. */
async function fromHistory(
  start: Standing,
  opening: Standing,
  closing: Standing,
  nodes: Nodes,
  signal: AbortSignal | undefined,
): Promise<AccountStatement> {
  const [denied, lists] = [hiddenIn(opening, closing), [] as Posting[][]];
  for (const address of Object.keys(closing.accounts)) {
    const from = (denied.includes(address) ? start : opening).height + 1;
    lists.push((await historyOf(nodes, address, closing, { from, to: closing.height }, signal)).postings);
  }
  const inOrder = ({ receipt: one }: Posting, { receipt: other }: Posting) =>
    one.finality.header.height - other.finality.header.height || one.index - other.index;
  return { opening, postings: lists.flat().sort(inOrder), closing };
}
