// Turning two final blocks of one height into evidence.
//
// Their own certificates need not conflict. But a branch that has passed the other's finalized checkpoint has
// one link that ends there or jumps over it, and that link convicts.

import type { Chain } from "./chain.js";
import { same } from "./encoding.js";
import { evidenceBetween, verifyEvidence } from "./evidence.js";
import { Checkpoint, type Evidence, type FeedBlock, type Finalization, type Place, Vote } from "./formats.js";
import { withHandovers } from "./handovers.js";
import { checkpointOf, epochOf, roleOf } from "./header.js";
import { Forked } from "./trouble.js";

const MAX_HEIGHT = 2 ** 32 - 1;

/** The error for evidence of the chain's epoch. What it holds verifies with nothing but the genesis. */
export function forked(chain: Chain, evidence: Evidence): Forked {
  return new Forked(verifyEvidence(chain, evidence), withHandovers(chain, evidence, 0));
}

/** The links that lead to a checkpoint conflict with neither of its own certificates. */
export function isSameEnd({ justify, finalize }: Finalization, block: FeedBlock): boolean {
  const { justification, finality } = block;
  return same(Vote, justify.vote, justification.vote) && same(Vote, finalize.vote, finality.certificate.vote);
}

/** Throws `Forked` if a certificate of a verified block conflicts with one of those held. */
export function checkNoConflict(chain: Chain, held: Finalization[], block: FeedBlock): void {
  const { header, descendants, certificate } = block.finality;
  const links = [header, ...descendants].flatMap((each) => each.parent_certificate ?? []);
  const ours = held.flatMap(({ justify, finalize }) => [justify, finalize]);
  const evidence = evidenceBetween(chain, ours, [...links, block.justification, certificate]);
  if (evidence) throw forked(chain, evidence);
}

export function endOf({ justification, finality }: FeedBlock): Finalization {
  return { justify: justification, finalize: finality.certificate };
}

/** The height of the header that a block's finalize certificate names. */
export function reachOf({ finality }: FeedBlock): number {
  return finality.header.height + finality.descendants.length;
}

/**
 * Throws `Forked` if the proofs of two verified blocks run through different headers. The one that ends in the later
 * round then has a link that ends at the other's end, or jumps over it.
 */
export function checkOneBranch(chain: Chain, one: FeedBlock, other: FeedBlock): void {
  const [near, far] = reachOf(one) <= reachOf(other) ? [one, other] : [other, one];
  const { header, descendants } = far.finality;
  const twin = reachOf(near) === header.height ? header : descendants[reachOf(near) - header.height - 1];
  if (!twin || same(Checkpoint, checkpointOf(twin), near.finality.certificate.vote.target)) return;
  checkNoConflict(chain, [endOf(near)], far);
  checkNoConflict(chain, [endOf(far)], near);
}

export class Inquest {
  readonly #closings = new Set<string>();

  constructor(
    /** In the last epoch that both branches share. */
    readonly chain: Chain,
    /** A finalization of each branch. One that has left the epoch gets its closing block's, once that is found. */
    readonly sides: Finalization[],
    /** The cursor's, near which both links are. */
    readonly height: number,
    /** The node that showed the other branch. */
    readonly witness: number,
    /** The cursor's, while one branch is only its word. */
    public ifAt?: Place | undefined,
  ) {}

  /** Bisects one node's verified blocks for the link at each side, since it may be on either. Always throws. */
  async search(
    blockAt: (height: number) => Promise<FeedBlock | undefined>,
    closingBlock: () => Promise<FeedBlock | undefined>,
  ): Promise<never> {
    const epoch = this.chain.epoch.number;
    const held = this.sides.flatMap(({ justify, finalize }) => [justify, finalize]);
    const evidence = evidenceBetween(this.chain, held, held);
    if (evidence) throw forked(this.chain, evidence);
    const closing = await closingBlock();
    if (
      closing &&
      epochOf(closing.finality.header) === epoch &&
      roleOf(closing.finality.header) === "closing"
    ) {
      checkNoConflict(this.chain, this.sides, closing);
      // A closing block has an end for each trailing one, so a node could otherwise add sides without limit.
      const { hash } = checkpointOf(closing.finality.header);
      if (!this.#closings.has(hash)) this.sides.push(endOf(closing));
      this.#closings.add(hash);
    }
    for (const { finalize } of this.sides) {
      const sought = finalize.vote.target.round;
      for (
        let [low, at, high] = [this.chain.epoch.height + 1, this.height, MAX_HEIGHT];
        low <= high;
        at = Math.floor((low + high) / 2)
      ) {
        const block = await blockAt(at);
        if (!block || epochOf(block.finality.header) !== epoch) {
          high = at - 1;
          continue;
        }
        checkNoConflict(this.chain, this.sides, block);
        const { header } = block.finality;
        const [source, target] = [header.parent.round, checkpointOf(header).round];
        // Each block is later than its parent, so the link is no more blocks away than it is rounds.
        if (sought <= source) [low, high] = [Math.max(low, at - 1 - (source - sought)), at - 1];
        else if (target < sought) [low, high] = [at + 1, Math.min(high, at + sought - target)];
        else break;
      }
    }
    if (this.ifAt)
      throw new Error(
        "the cursor was changed or is of another chain than the genesis, or else the chain has FORKED",
      );
    throw new Error("the chain has FORKED, and this node lacks the block that names the culprits");
  }
}
