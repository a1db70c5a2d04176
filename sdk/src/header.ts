// S2: how headers fit together.

import { MAX_BODY_BYTES, room } from "./calendar.js";
import type { Chain } from "./chain.js";
import { ensure, hash, same } from "./encoding.js";
import { Checkpoint, Header, Vote } from "./formats.js";

export function checkpointOf(header: Header): Checkpoint {
  const domain = header.extension ? "tessel/header4" : "tessel/header";
  return { round: header.round, hash: hash(domain, Header, header) };
}

export const epochOf = (header: Header): number => header.extension?.epoch ?? 0;

export function roleOf(header: Header): "plain" | "closing" | "trailing" {
  return header.extension?.role.kind ?? "plain";
}

/** A block of the chain's epoch could have this extension. */
function checkFitsEpoch(chain: Chain, header: Header): void {
  const [{ extension, body }, { number, parameters }] = [header, chain.epoch];
  const epoch = epochOf(header);
  ensure(
    epoch === number,
    `a block of epoch ${epoch} cannot be checked in epoch ${number}, with no handovers or checkpoint that lead to it`,
  );
  const isOfVersion3 = parameters.rules === 3 && roleOf(header) === "plain";
  ensure(!extension === isOfVersion3, "a header has another version than its epoch");
  if (typeof extension?.heard === "string") chain.members(extension.heard);
  const isEmpty = body.bytes === 0 && /^0+$/.test(body.root) && header.transfers === 0;
  ensure(isEmpty || roleOf(header) !== "trailing", "a trailing block is not empty");
}

/** E3: a proof may be about this block. A trailing one could show a transfer expired that the next epoch pays. */
export function checkProvable(chain: Chain, header: Header): void {
  checkFitsEpoch(chain, header);
  ensure(roleOf(header) !== "trailing", "the block trails the one that closed its epoch");
}

export const versionOf = (header: Header): number => (header.extension ? 4 : 3);

export function checkVersion({ version }: { version: number }, header: Header): void {
  ensure(version === versionOf(header), "the proof's version is not that of its header");
}

export function linkOf(header: Header): Vote {
  return { kind: "justify", source: header.parent, target: checkpointOf(header) };
}

export function checkExtends(chain: Chain, header: Header, parent: Header): void {
  const vote = header.parent_certificate?.vote;
  const follows =
    header.height === parent.height + 1 && same(Checkpoint, header.parent, checkpointOf(parent));
  ensure(follows && vote && same(Vote, vote, linkOf(parent)), "a header does not extend the one before it");
  checkFitsEpoch(chain, header);
  ensure(
    (roleOf(header) === "trailing") === (roleOf(parent) !== "plain"),
    "a closing block's descendants trail it, and no others do",
  );
  ensure(parent.beat < header.beat, "a header's beat is not later than its parent's");
  ensure(
    header.body.bytes <= room(chain.epoch.parameters, parent.beat, header.beat),
    "a body is over its room",
  );
}

export function checkWellFormed(chain: Chain, header: Header): void {
  const { parent, parent_certificate: certificate, body } = header;
  if (certificate) {
    const { vote, signers } = certificate;
    ensure(
      vote.kind === "justify" && same(Checkpoint, vote.target, parent),
      "a header does not certify its parent",
    );
    chain.members(signers);
  } else {
    ensure(
      header.height === chain.epoch.height + 1 &&
        same(Checkpoint, parent, chain.origin) &&
        roleOf(header) !== "trailing",
      "a header lacks its parent's certificate",
    );
  }
  ensure(parent.round < header.round, "a header's round is not later than its parent's");
  checkFitsEpoch(chain, header);
  ensure(chain.epoch.validators.has(header.proposer), "a header's proposer is no validator");
  ensure(body.bytes <= MAX_BODY_BYTES, "a body does not fit");
  ensure(body.bytes > 0 || /^0+$/.test(body.root), "an empty body has a root");
}
