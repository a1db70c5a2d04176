// S2: how headers fit together.

import { MAX_BODY_BYTES, room } from "./calendar.js";
import type { Chain } from "./chain.js";
import { ensure, hash, same } from "./encoding.js";
import { Checkpoint, Header, Vote } from "./formats.js";

export function checkpointOf(header: Header): Checkpoint {
  return { round: header.round, hash: hash("tessel/header", Header, header) };
}

export function linkOf(header: Header): Vote {
  return { kind: "justify", source: header.parent, target: checkpointOf(header) };
}

export function checkExtends(chain: Chain, header: Header, parent: Header): void {
  const vote = header.parent_certificate?.vote;
  const follows =
    header.height === parent.height + 1 && same(Checkpoint, header.parent, checkpointOf(parent));
  ensure(follows && vote && same(Vote, vote, linkOf(parent)), "a header does not extend the one before it");
  ensure(parent.beat < header.beat, "a header's beat is not later than its parent's");
  ensure(header.body.bytes <= room(chain.genesis, parent.beat, header.beat), "a body is over its room");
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
      header.height === 1 && same(Checkpoint, parent, chain.origin),
      "a header lacks its parent's certificate",
    );
  }
  ensure(parent.round < header.round, "a header's round is not later than its parent's");
  ensure(header.proposer < chain.size, "a header's proposer is no validator");
  ensure(body.bytes <= MAX_BODY_BYTES, "a body does not fit");
  ensure(body.bytes > 0 || /^0+$/.test(body.root), "an empty body has a root");
}
