// What a watcher asks of one node. The SDK bounds the time and the memory that each answer can cost.
//
// Anyone can have the contract accept true blocks, to hide a forked one among them. So the node must be able to
// confirm blocks faster than an EVM chain can accept them. Their headers are compared first: neighbours by the page,
// and many pages at once. Only a block that is not confirmed in that way is fetched.

import {
  type Ask,
  type Evidence,
  type FeedBlock,
  Forked,
  type Header,
  type Nodes,
  Problem,
} from "tessel-sdk";
import { checkpointOf, forkIn, type formats, verifyFinality } from "tessel-sdk";

/** For each stage of a round, so that a long list holds up neither the next question for evidence nor a new block. */
const STAGE_MS = 4000;
/** Questions for headers that are open at once. */
const LANES = 16;
const PAGE_HEADERS = 256;
/** For fewer blocks than this, a page is mostly waste. */
const WORTH_A_PAGE = 8;
/** A page is asked for only across gaps of at most this, so that no block buys more headers than that. */
const MOST_GAP = 2;
/** A summary that begins at this transfer lists none. */
const PAST_ALL_TRANSFERS = 2 ** 31;
const PRUNED = "history_unavailable";

/** A block that the contract accepted, and when the watcher learned of that. */
export interface Accepted {
  height: number;
  hash: string;
  sinceMs: number;
}

export interface Findings {
  /** The node says that it has the same block. That is only its word. */
  confirmed(block: Accepted): void;
  /** Verified proof that another block of the same height is final. */
  contradicted(finality: formats.Finality): void;
  /** Verified evidence of a fork. */
  forked(evidence: Evidence): void;
}

/** A block that a node has not confirmed. */
interface Open {
  block: Accepted;
  /** Its place among all that the contract accepted. */
  place: number;
  /** How often the node was asked for its header, and for all of it. */
  skims: number;
  fetches: number;
  /** What the node last said of its header. */
  header?: "differs" | "pruned" | undefined;
}

const differs = ({ header }: Open) => header === "differs";

export class Witness {
  /** When it last said that it is a node of this chain. */
  heardMs = Date.now();
  /** What the contract accepted and this node has not confirmed, by height. */
  readonly #open = new Map<number, Open>();
  #added = 0;

  constructor(
    readonly nodes: Nodes,
    readonly node: number,
    readonly findings: Findings,
  ) {}

  get url(): string {
    return this.nodes.urls[this.node] as string;
  }

  /** What it has not confirmed, but for blocks whose headers it says it does not keep, of which only an archive can know. */
  get owed(): Accepted[] {
    return [...this.#open.values()].flatMap(({ block, header }) => (header === "pruned" ? [] : [block]));
  }

  add(block: Accepted): void {
    this.#open.set(block.height, { block, place: this.#added++, skims: 0, fetches: 0 });
  }

  /** One round of questions. A failure in one keeps none of the others from being asked. */
  async question(signal: AbortSignal): Promise<void> {
    await this.#turn(signal, (ask) => this.#askForEvidence(ask));
    let tip = Infinity;
    await this.#turn(signal, async (ask) => void (tip = await this.#askForHeight(ask)));
    const open = [...this.#open.values()];
    const lacking = open.map(({ block }) => block.height).filter((height) => height > tip);
    const due = open.filter(({ block }) => block.height <= tip);
    // A block that is known to differ waits for no others, though the last attempt to fetch it failed.
    const [differing, others] = [due.filter(differs), due.filter((each) => !differs(each))];
    await this.#fetch(signal, differing, lacking);
    await this.#fetch(signal, await this.#skim(signal, others), lacking);
    if (lacking[0] !== undefined)
      throw new Error(
        `it does not have block ${lacking[0]}, which the bridge accepted (${lacking.length} in all)`,
      );
  }

  /** Compares as many headers as there is time for. Returns the blocks that it asked about. */
  async #skim(signal: AbortSignal, due: Open[]): Promise<Open[]> {
    // The least asked come first, so one that the node cannot give is in no other's way. Of those, half of the lanes
    // take the first accepted, whose delay ends first. The others take the last accepted, since a watcher that has just
    // started has a long list of blocks whose delay is over.
    const runs = runsOf(due);
    const queues = [1, -1].map((way) =>
      [...runs].sort(([a], [b]) => b!.skims - a!.skims || way * (a!.place - b!.place)),
    );
    const [untaken, asked, endMs] = [new Set(runs), new Set<Open>(), Date.now() + STAGE_MS];
    const note = (each: Open) => (each.skims++, asked.add(each));
    const lane = async (queue: Open[][]) => {
      for (let run; (run = queue.pop());) {
        if (!untaken.delete(run)) continue;
        for (const each of run) {
          if (asked.has(each)) continue;
          if (Date.now() > endMs) return;
          note(each);
          const compare = async (ask: Ask) => {
            const header = await this.#askForHeader(ask, each);
            const below = run.filter((other) => !asked.has(other) && other.block.height < each.block.height);
            if (header && below.length >= WORTH_A_PAGE && (await this.#askForPage(ask, header, below)))
              below.forEach(note);
          };
          if (!(await this.#turn(signal, compare))) return;
        }
      }
    };
    await Promise.all(Array.from({ length: LANES }, (_, at) => lane(queues[at % 2]!)));
    return [...asked];
  }

  /** Fetches those that are still open, one at a time since an answer may be large. First come any that differ. */
  async #fetch(signal: AbortSignal, asked: Open[], lacking: number[]): Promise<void> {
    const due = asked.filter((each) => this.#open.get(each.block.height) === each);
    const endMs = Date.now() + STAGE_MS;
    for (const each of due.sort((a, b) => Number(differs(b)) - Number(differs(a)) || a.fetches - b.fetches)) {
      if (each.header === "pruned") lacking.push(each.block.height);
      else if (Date.now() <= endMs) {
        each.fetches++;
        await this.#turn(signal, (ask) => this.#compare(ask, each, lacking));
      }
    }
  }

  /** Whether the node answered. If not, the SDK has said why. */
  async #turn(signal: AbortSignal, attempt: (ask: Ask) => Promise<void>): Promise<boolean> {
    try {
      return (await this.nodes.once(this.node, signal, (ask) => attempt(ask).then(() => true))) ?? false;
    } catch (error) {
      if (!(error instanceof Forked)) throw error;
      this.findings.forked(error.evidence as Evidence);
      return false;
    }
  }

  async #askForEvidence(ask: Ask): Promise<void> {
    const json = await unless(["not_found"], ask("/v1/evidence"));
    const evidence = json && forkIn(this.nodes.chain, json);
    if (evidence) this.findings.forked(evidence);
  }

  /** A wrong URL has no evidence either, so only this tells a quiet node from none. */
  async #askForHeight(ask: Ask): Promise<number> {
    const { chain, height } = await ask("/v1/status");
    if (chain !== this.nodes.chain.id) throw new Error("it is no node of this chain");
    this.heardMs = Date.now();
    return typeof height === "number" ? height : Infinity;
  }

  async #askForHeader(ask: Ask, open: Open): Promise<Header | undefined> {
    const answer = ask(`/v1/blocks/${open.block.height}/summary?from=${PAST_ALL_TRANSFERS}`).catch(
      (trouble) => {
        open.header = trouble instanceof Problem && trouble.code === PRUNED ? "pruned" : undefined;
        throw trouble;
      },
    );
    const summary = (await unless(["not_found", PRUNED], answer)) as { header: Header } | undefined;
    if (summary) this.#compareHeader(open, summary.header);
    return summary?.header;
  }

  /** Whether the node has the headers of these blocks, which are within a page below its header `last`. */
  async #askForPage(ask: Ask, last: Header, below: Open[]): Promise<boolean> {
    const after = Math.min(...below.map(({ block }) => block.height)) - 1;
    const answer = ask(`/v1/headers/${Number(last.round)}?after=${after}`);
    const json = (await unless(["not_found", PRUNED], answer)) as { headers: Header[] } | undefined;
    if (!json) return false;
    for (const each of below) this.#compareHeader(each, json.headers[each.block.height - after - 1]);
    return true;
  }

  #compareHeader(open: Open, header: Header | undefined): void {
    const { block } = open;
    if (header?.height !== block.height) throw new Error(`that is not the header of block ${block.height}`);
    if (checkpointOf(header).hash !== block.hash) return void (open.header = "differs");
    this.findings.confirmed(block);
    this.#close(open);
  }

  async #compare(ask: Ask, open: Open, lacking: number[]): Promise<void> {
    const { block } = open;
    const json = await unless(["not_found", PRUNED], ask(`/v1/blocks/${block.height}`));
    if (!json) return void lacking.push(block.height);
    const { finality } = json as FeedBlock;
    if (finality.header.height !== block.height) throw new Error(`that is not block ${block.height}`);
    // Only what the contract checks is checked. A block's other certificates could take minutes.
    if (checkpointOf(finality.header).hash === block.hash) this.findings.confirmed(block);
    else {
      await ask.complete(finality);
      this.findings.contradicted(verifyFinality(this.nodes.chain, finality));
    }
    this.#close(open);
  }

  /** Unless a reorganization has put another block at its height meanwhile. */
  #close(open: Open): void {
    if (this.#open.get(open.block.height) === open) this.#open.delete(open.block.height);
  }
}

/** Groups the close neighbours that are worth a page, the least asked and then the highest first. Any other is alone. */
function runsOf(due: Open[]): Open[][] {
  const pageOf = (height: number) => Math.floor(height / PAGE_HEADERS);
  const runs: Open[][] = [];
  let above = Infinity;
  for (const each of [...due].sort((a, b) => b.block.height - a.block.height)) {
    const { height } = each.block;
    if (above - height <= MOST_GAP && pageOf(above) === pageOf(height)) runs.at(-1)!.push(each);
    else runs.push([each]);
    above = height;
  }
  return runs.flatMap((run) =>
    run.length > WORTH_A_PAGE ? [run.sort((a, b) => a.skims - b.skims)] : run.map((each) => [each]),
  );
}

/** The answer, or nothing if the node refuses with one of these codes. */
async function unless(codes: string[], answer: ReturnType<Ask>): Promise<object | undefined> {
  try {
    return await answer;
  } catch (trouble) {
    if (trouble instanceof Problem && codes.includes(trouble.code)) return undefined;
    throw trouble;
  }
}
