// S5: who broke the rules, from signatures alone.

import type { Chain } from "./chain.js";
import { ensure, parse, same } from "./encoding.js";
import { type Certificate, Evidence, type Finalization, Header, type Proposal, Vote } from "./formats.js";
import { checkVersion, checkWellFormed, checkpointOf } from "./header.js";

export interface Verdict {
  /** The validators convicted, ascending. */
  culprits: number[];
  /** Whether two quorums contradict each other. If so, credit no more deposits. */
  fork: boolean;
}

/** Two branches of one epoch, as a cursor holds them. */
export interface Parting {
  epoch: number;
  ends: Finalization[];
}

/** A branch of which only one certificate is known. */
export const loneEnd = (certificate: Certificate): Finalization => ({
  justify: certificate,
  finalize: certificate,
});

/** For evidence of one fork. */
export function partingIn({ epoch, charges }: Evidence): Parting {
  const certificates = charges.flatMap(({ offence }) =>
    offence.kind === "votes" ? [offence.first, offence.second] : [],
  );
  return { epoch: epoch?.number ?? 0, ends: certificates.map(loneEnd) };
}

/** How evidence names the chain and its epoch. */
function headOf({
  id,
  epoch: { number, origin, parameters },
}: Chain): Pick<Evidence, "version" | "chain" | "epoch"> {
  if (parameters.rules === 3) return { version: 3, chain: id };
  return { version: 4, chain: id, epoch: { number, origin: origin.hash } };
}

function parseEvidence(chain: Chain, json: unknown): Evidence {
  const [evidence, { version, epoch }] = [parse(Evidence, json), headOf(chain)];
  ensure(evidence.chain === chain.id, "the evidence is for another chain");
  const isOfEpoch = evidence.epoch?.number === epoch?.number && evidence.epoch?.origin === epoch?.origin;
  ensure(isOfEpoch && evidence.version === version, "the evidence is of another epoch");
  return evidence;
}

function span(vote: Vote): { from: number; to: number } {
  const target = 2 * vote.target.round;
  return vote.kind === "justify"
    ? { from: 2 * vote.source.round, to: target }
    : { from: target, to: target + 1 };
}

function conflict(first: Vote, second: Vote): boolean {
  const [a, b] = [span(first), span(second)];
  const surround = (a.from < b.from && b.to < a.to) || (b.from < a.from && a.to < b.to);
  return surround || (a.to === b.to && !same(Vote, first, second));
}

function judgeVotes(chain: Chain, first: Certificate, second: Certificate): Verdict {
  ensure(conflict(first.vote, second.vote), "the votes do not conflict");
  const [some, others] = [chain.checkSigned(first), new Set(chain.checkSigned(second))];
  const culprits = some.filter((signer) => others.has(signer));
  return { culprits, fork: Math.min(some.length, others.size) >= chain.quorum };
}

function judgeProposals(chain: Chain, first: Proposal, second: Proposal): Verdict {
  const [a, b] = [first.header, second.header];
  ensure(
    a.round === b.round && a.proposer === b.proposer && !same(Header, a, b),
    "the proposals do not conflict",
  );
  for (const { header, signature } of [first, second]) {
    checkVersion(headOf(chain), header);
    checkWellFormed(chain, header);
    chain.checkSignature([header.proposer], { kind: "proposal", block: checkpointOf(header) }, signature);
  }
  return { culprits: [a.proposer], fork: false };
}

/**
 * The first fork that is not spent, as evidence by itself. Throws if it is false. That costs two signature checks,
 * whereas a few culprits could sign enough true charges against themselves to keep `verifyEvidence` busy for many slots.
 */
export function forkIn(
  chain: Chain,
  json: unknown,
  isSpent: (fork: Parting) => boolean = () => false,
): Evidence | undefined {
  const claimsQuorum = (certificate: Certificate) =>
    chain.members(certificate.signers).length >= chain.quorum;
  const evidence = parseEvidence(chain, json);
  for (const { culprits: listed, offence } of evidence.charges) {
    if (offence.kind !== "votes" || !claimsQuorum(offence.first) || !claimsQuorum(offence.second)) continue;
    if (isSpent({ epoch: chain.epoch.number, ends: [offence.first, offence.second].map(loneEnd) })) continue;
    const { culprits } = judgeVotes(chain, offence.first, offence.second);
    const convicted = new Set(culprits);
    ensure(
      listed.every((culprit) => convicted.has(culprit)),
      "a culprit is listed that the signatures do not convict",
    );
    return { ...evidence, charges: [{ culprits, offence }] };
  }
  return undefined;
}

/** The evidence that two of these quorum certificates make, one from each list, if any do. */
export function evidenceBetween(
  chain: Chain,
  ours: Certificate[],
  theirs: Certificate[],
): Evidence | undefined {
  for (const second of theirs) {
    const first = ours.find(({ vote }) => conflict(vote, second.vote));
    if (!first) continue;
    const { culprits } = judgeVotes(chain, first, second);
    return {
      kind: "evidence",
      ...headOf(chain),
      charges: [{ culprits, offence: { kind: "votes", first, second } }],
    };
  }
  return undefined;
}

export function verifyEvidence(chain: Chain, json: unknown): Verdict {
  const evidence = parseEvidence(chain, json);
  ensure(evidence.charges.length > 0, "there is no charge");
  const convicted = new Set<number>();
  let fork = false;
  for (const { culprits, offence } of evidence.charges) {
    const verdict =
      offence.kind === "votes"
        ? judgeVotes(chain, offence.first, offence.second)
        : judgeProposals(chain, offence.first, offence.second);
    const newly = verdict.culprits.filter((culprit) => !convicted.has(culprit));
    ensure(newly.join() === culprits.join(), "the culprits listed are not those that the signatures convict");
    ensure(newly.length > 0 || (verdict.fork && !fork), "a charge adds nothing");
    for (const culprit of newly) convicted.add(culprit);
    fork ||= verdict.fork;
  }
  return { culprits: [...convicted].sort((a, b) => a - b), fork };
}
