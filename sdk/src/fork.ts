// Turning two final blocks of one height into evidence.
//
// Their own certificates need not conflict. But a branch that has passed the other's finalized checkpoint has
// one link that ends there or jumps over it, and that link convicts.

import type { Chain } from "./chain.js";
import { same } from "./encoding.js";
import { evidenceBetween, verifyEvidence } from "./evidence.js";
import { Checkpoint, type FeedBlock, type Finalization, Vote } from "./formats.js";
import { checkpointOf } from "./header.js";
import { Forked } from "./trouble.js";

const MAX_HEIGHT = 2 ** 32 - 1;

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
  if (evidence) throw new Forked(verifyEvidence(chain, evidence), evidence);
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
  constructor(
    readonly chain: Chain,
    /** The cursor's finalization, and the other branch's. */
    readonly sides: Finalization[],
    /** The cursor's, near which both links are. */
    readonly height: number,
    /** The node that showed the other branch. */
    readonly witness: number,
  ) {}

  /** Bisects one node's verified blocks for the link at each side, since it may be on either. Always throws. */
  async search(blockAt: (height: number) => Promise<FeedBlock | undefined>): Promise<never> {
    for (const { finalize } of this.sides) {
      const sought = finalize.vote.target.round;
      for (
        let [low, at, high] = [1, this.height, MAX_HEIGHT];
        low <= high;
        at = Math.floor((low + high) / 2)
      ) {
        const block = await blockAt(at);
        if (!block) {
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
    throw new Error("the chain has FORKED, and this node lacks the block that names the culprits");
  }
}
