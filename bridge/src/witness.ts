// What a watcher asks of one node. The SDK bounds the time and the memory that each answer can cost.

import { type Ask, type Evidence, type FeedBlock, Forked, type Nodes, Problem } from "tessel-sdk";
import { checkpointOf, forkIn, type formats, verifyFinality } from "tessel-sdk";

/** So that a long list of old blocks holds up neither the next question for evidence nor a new block. */
const BLOCKS_PER_ROUND = 256;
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

export class Witness {
  /** When it last said that it is a node of this chain. */
  heardMs = Date.now();
  /** What the contract accepted and this node has not confirmed, by height. */
  readonly #open = new Map<number, { block: Accepted; tries: number; isPruned?: boolean }>();

  constructor(
    readonly nodes: Nodes,
    readonly node: number,
    readonly findings: Findings,
  ) {}

  get url(): string {
    return this.nodes.urls[this.node] as string;
  }

  /** What it has not confirmed, but for blocks that it says it keeps no longer, of which only an archive can know. */
  get owed(): Accepted[] {
    return [...this.#open.values()].flatMap(({ block, isPruned }) => (isPruned ? [] : [block]));
  }

  add(block: Accepted): void {
    this.#open.set(block.height, { block, tries: 0 });
  }

  /** One round of questions. A failure in one keeps none of the others from being asked. */
  async question(signal: AbortSignal): Promise<void> {
    await this.#turn(signal, (ask) => this.#askForEvidence(ask));
    await this.#turn(signal, (ask) => this.#askForChain(ask));
    // The least asked come first, so one that the node cannot give is in no other's way.
    const due = [...this.#open.values()].sort((a, b) => a.tries - b.tries || b.block.height - a.block.height);
    const lacking: number[] = [];
    for (const each of due.slice(0, BLOCKS_PER_ROUND)) {
      each.tries++;
      if (!(await this.#turn(signal, (ask) => this.#compare(ask, each.block, lacking)))) break;
    }
    if (lacking[0] !== undefined)
      throw new Error(
        `it does not have block ${lacking[0]}, which the bridge accepted (${lacking.length} in all)`,
      );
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
  async #askForChain(ask: Ask): Promise<void> {
    if ((await ask("/v1/status")).chain !== this.nodes.chain.id)
      throw new Error("it is no node of this chain");
    this.heardMs = Date.now();
  }

  async #compare(ask: Ask, block: Accepted, lacking: number[]): Promise<void> {
    const answer = ask(`/v1/blocks/${block.height}`).catch((trouble) => {
      const open = this.#open.get(block.height);
      if (open?.block === block) open.isPruned = trouble instanceof Problem && trouble.code === PRUNED;
      throw trouble;
    });
    const json = await unless(["not_found", PRUNED], answer);
    if (!json) return void lacking.push(block.height);
    const { finality } = json as FeedBlock;
    if (finality.header.height !== block.height) throw new Error(`that is not block ${block.height}`);
    // Only what the contract checks is checked. A block's other certificates could take minutes.
    if (checkpointOf(finality.header).hash === block.hash) this.findings.confirmed(block);
    else {
      await ask.complete(finality);
      this.findings.contradicted(verifyFinality(this.nodes.chain, finality));
    }
    if (this.#open.get(block.height)?.block === block) this.#open.delete(block.height);
  }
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
