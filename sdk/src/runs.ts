// Fetching the descendants that a node has left out of a proof.
//
// They come in pages, backwards from the header that the certificate names, so nothing is kept that is not final. A
// run serves every block in it, and what has come outlives the turn, so that a slow link still gets there. Each node
// has room of its own: a liar can neither fill the memory nor push out what an honest node has sent. That room takes
// several runs, or a call that needs many turns would start again whenever a block of another stretch is asked for.

import type { Chain } from "./chain.js";
import { ensure, freeze, parse, same } from "./encoding.js";
import { Checkpoint, Finality, type Header, HeaderPage } from "./formats.js";
import { checkExtends, checkpointOf } from "./header.js";

/**
 * Seven hours of five blocks a second. No proof shows that there is no nearer certificate, so without a limit a node could
 * make a client fetch the whole chain.
 */
export const MAX_DESCENDANTS = 2 ** 17;
const PAGE_HEADERS = 256;
/** A proof with no more descendants than this is small enough to copy for each transfer. */
const FEW_DESCENDANTS = 16;
/** A run that nobody has asked for in this long makes way for the next. */
const KEPT_MS = 600_000;

type Get = (path: string) => Promise<unknown>;

interface Run {
  /** In the epoch of the headers. */
  chain: Chain;
  end: Checkpoint;
  /** Oldest first. */
  headers: Header[];
  usedMs: number;
  /** The page that is on its way. */
  coming?: Promise<void> | undefined;
}

/** Lists in which each header is known to extend the one before, on that chain. They are frozen, so that stays true. */
const linked = new WeakMap<Header[], Chain>();

export function isLinked(chain: Chain, descendants: Header[]): boolean {
  return linked.get(descendants) === chain;
}

/** The proof without a long run of descendants, to be saved many times over. `Client.whole` puts them back. */
export function abridged(finality: Finality): Finality {
  return finality.descendants.length > FEW_DESCENDANTS ? { ...finality, descendants: [] } : finality;
}

export function isAbridged(json: any): boolean {
  return json?.descendants?.length === 0 && json.certificate?.vote?.target?.round > json.header?.round;
}

function endsAt(run: Run, chain: Chain, { round, hash }: Checkpoint): boolean {
  return run.chain === chain && run.end.round === round && run.end.hash === hash;
}

/** A whole page of headers above the height `after`. Only the last is checked: it is `end`. */
export async function pageUpTo(end: Checkpoint, after: number, get: Get): Promise<Header[]> {
  const json = await get(`/v1/headers/${end.round}?after=${after}`);
  const { headers } = parse(HeaderPage, json);
  const last = headers.at(-1);
  ensure(last && same(Checkpoint, checkpointOf(last), end), "the headers do not lead to the certificate");
  // A short page would buy the node more time.
  ensure(headers.length === Math.min(last.height - after, PAGE_HEADERS), "the page of headers is not whole");
  return headers;
}

export class Runs {
  /** For each node, the last used first. */
  readonly #held = new Map<number, Run[]>();

  constructor(readonly maxDescendants: number) {}

  /** Puts the descendants back, if this is an abridged proof. It is then still to be verified. */
  async complete(chain: Chain, node: number, get: Get, json: unknown): Promise<void> {
    if (!isAbridged(json)) return;
    const { header, certificate } = parse(Finality, json);
    const { kind, target } = certificate.vote;
    // The certificate is checked first, so that nothing is kept that is not final.
    if (!this.#held.get(node)?.some((run) => endsAt(run, chain, target))) {
      ensure(kind === "finalize", "the certificate does not finalize the last header");
      chain.checkQuorum(certificate);
    }
    (json as Finality).descendants = await this.upTo(chain, node, get, header.height, target);
  }

  /** The headers above the height `after`, up to a checkpoint that is known to be final. */
  async upTo(chain: Chain, node: number, get: Get, after: number, end: Checkpoint): Promise<Header[]> {
    const run = this.#runTo(chain, node, end);
    while ((run.headers[0]?.height ?? Infinity) > after + 1) {
      // Another call's page may fail with that call's deadline, which is no reason for this one to.
      if (run.coming) await run.coming.catch(() => {});
      else await (run.coming = this.#extend(run, get, after).finally(() => (run.coming = undefined)));
    }
    const descendants = run.headers.slice(after + 1 - run.headers[0]!.height);
    linked.set(Object.freeze(descendants) as Header[], chain);
    return descendants;
  }

  #runTo(chain: Chain, node: number, end: Checkpoint): Run {
    const fits = (run: Run) => endsAt(run, chain, end);
    const held = this.#held.get(node) ?? [];
    const run = held.find(fits) ?? { chain, end: { ...end }, headers: [], usedMs: 0 };
    run.usedMs = performance.now();
    // It takes what other nodes have sent, and waits for none of them.
    for (const other of [...this.#held.values()].flat().filter(fits))
      if (other.headers.length > run.headers.length) run.headers = other.headers;
    this.#held.set(node, [run, ...this.#worthKeeping(held.filter((other) => other !== run))]);
    return run;
  }

  /** As many as hold `maxDescendants` together. Each counts as a page at least, which bounds their number. */
  #worthKeeping(runs: Run[]): Run[] {
    let room = this.maxDescendants;
    const isRecent = ({ usedMs }: Run) => performance.now() < usedMs + KEPT_MS;
    return runs
      .filter(isRecent)
      .filter(({ headers }) => (room -= Math.max(headers.length, PAGE_HEADERS)) >= 0);
  }

  async #extend(run: Run, get: Get, after: number): Promise<void> {
    const later = run.headers;
    const end = later[0]?.parent ?? run.end;
    const headers = await pageUpTo(end, after, get);
    ensure(
      headers.at(-1)!.height - after + later.length <= this.maxDescendants,
      "the proof has more descendants than this client holds: if every node's has, raise maxDescendants",
    );
    for (const [at, header] of headers.entries()) {
      const child = headers[at + 1] ?? later[0];
      if (child) checkExtends(run.chain, child, header);
    }
    freeze(headers);
    if (headers.length + later.length > run.headers.length) run.headers = headers.concat(later);
  }
}
