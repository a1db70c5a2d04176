// What one node says about accounts, verified piece by piece. audit.ts checks that the pieces add up.

import type { Chain } from "../chain.js";
import { ensure } from "../encoding.js";
import { loneEnd } from "../evidence.js";
import type { Cursor, Header, Leaf } from "../formats.js";
import { withHandovers } from "../handovers.js";
import { checkpointOf } from "../header.js";
import type { Ask } from "../nodes.js";
import { cursorAt, verifyBalances, verifyFinality, verifyReceiptIn } from "../proofs.js";
import { breathe, paced } from "../steps.js";
import type { Entry, Standing } from "./audit.js";

/** The block that proves some balances, and the node that showed it, for the other nodes to be compared with. */
export const sources = new WeakMap<Standing, { node: number; cursor: Cursor }>();

export async function standingIn(json: any, addresses: string[], ask: Ask): Promise<Standing> {
  const chain = await ask.complete(json?.finality);
  const { finality, accounts } = verifyBalances(chain, json);
  ensure(
    accounts.every(({ account }) => addresses.includes(account.address)),
    "a balance is of another account",
  );
  const standing = standingOf(chain, finality?.header, accounts);
  if (finality) {
    const cursor = cursorAt(chain, standing.height, checkpointOf(finality.header));
    sources.set(standing, {
      node: ask.node,
      cursor: { ...cursor, finalized_by: loneEnd(finality.certificate) },
    });
  }
  return standing;
}

/** With no header, it is that of the genesis. */
export function standingOf(
  chain: Chain,
  header: Header | undefined,
  proved: (Leaf & { number: number })[],
): Standing {
  return {
    height: header?.height ?? 0,
    time: chain.timeOf(header?.beat ?? 0),
    opened: (header ?? chain.genesis).state.accounts,
    accounts: Object.fromEntries(
      proved.map(({ account, settings, number }) => [
        account.address,
        { ...account, number, ...(settings && { settings }) },
      ]),
    ),
  };
}

export async function standingAt(addresses: string[], height: number, ask: Ask): Promise<Standing> {
  const standing = await standingIn(
    await ask(`/v1/balances?addresses=${addresses}&height=${height}`),
    addresses,
    ask,
  );
  ensure(standing.height === height, "the balances are of another block");
  return standing;
}

/** The height of the last block before a time. The node must have a later one. */
export async function heightBefore(time: Date, ask: Ask): Promise<number> {
  const dated = async (json: unknown) => {
    const chain = await ask.complete(json);
    const { height, beat } = verifyFinality(chain, json).header;
    return { height, isBefore: chain.timeOf(beat) < time };
  };
  const { before, after } = await ask(`/v1/heights?time=${time.toISOString()}`);
  if (!after) throw new Error(`it has no block from ${time.toISOString()} on`);
  const [last, next] = [before ? await dated(before) : { height: 0, isBefore: true }, await dated(after)];
  ensure(
    last.isBefore && !next.isBefore && next.height === last.height + 1,
    "the blocks are not those around that time",
  );
  return last.height;
}

export async function entriesIn(blocks: any, ask: Ask): Promise<Entry[]> {
  const hasEntries = (block: any) => Array.isArray(block?.entries) && block.entries.length > 0;
  ensure(Array.isArray(blocks) && blocks.every(hasEntries), "expected blocks with entries");
  const [entries, foreseen] = [[] as Entry[], new Set<Chain>()];
  for (const [at, { finality, entries: listed }] of blocks.entries()) {
    const chain = await ask.fetchRest(finality);
    if (!foreseen.has(chain))
      await paced(chain.foreseeing(blocks.slice(at).map((each) => each.finality?.certificate)));
    foreseen.add(chain);
    const version = verifyFinality(chain, finality).header.extension ? 4 : 3;
    for (const entry of listed) {
      await breathe();
      const receipt = verifyReceiptIn(chain, finality, { kind: "receipt", version, ...entry });
      entries.push({ receipt: withHandovers(chain, receipt), time: chain.timeOf(finality.header.beat) });
    }
  }
  if (blocks.length > 0) await ask.confirm(...blocks.map(({ finality }) => finality.header));
  return entries;
}
