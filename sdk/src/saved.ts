// Proofs as they are saved in files, which carry the handovers from the genesis, or from a checkpoint, to their epoch.
//
// The verifiers in proofs.ts and evidence.ts refuse handovers. The client uses those, and fetches the handovers once.

import type { Chain } from "./chain.js";
import { ensure, outline, same } from "./encoding.js";
import * as evidence from "./evidence.js";
import { type Cursor, type FeedBlock, FeedPage, type Handover, Header } from "./formats.js";
import { keptOf, verifyHandover } from "./handovers.js";
import { epochOf, roleOf } from "./header.js";
import * as proofs from "./proofs.js";

/** A file's handovers, and the rest of it. A failure proof has them in the proof that is inside it. */
function split(json: any): [handovers: unknown[], rest: unknown] {
  const inner = json?.reason?.kind === "expired" ? "sender" : "rival";
  if (json?.kind === "failure" && json.reason?.[inner]?.handovers !== undefined) {
    const [handovers, rest] = split(json.reason[inner]);
    return [handovers, { ...json, reason: { ...json.reason, [inner]: rest } }];
  }
  if (json?.kind === "failure" || json?.handovers === undefined) return [[], json];
  const { handovers, ...rest } = json;
  ensure(Array.isArray(handovers) && handovers.length > 0, "expected handovers, or no such field");
  return [handovers, rest];
}

/** The chain in a saved proof's epoch. Only there do its beats and its validators' numbers mean anything. */
export function chainOf(chain: Chain, json: unknown): Chain {
  const [[handovers], kept] = [split(json), keptOf(chain)];
  const first = handovers.length > 0 ? (handovers[0] as any)?.terms?.epoch - 1 : statedEpoch(json);
  if (handovers.length === 0 && (kept === chain.atGenesis || first === undefined)) return chain;
  if (handovers.length === 0 && first === chain.epoch.number) return chain;
  ensure(!(first! > kept.epoch.number), `it needs a checkpoint of epoch ${first} or later`);
  const last = handovers.reduce<Chain>(verifyHandover, kept.inEpoch(first! > 0 ? first! : 0));
  checkBlock(chain, last.inEpoch(Math.min(last.epoch.number, kept.epoch.number)).handover?.finality.header);
  return last;
}

/** Refuses a block that is higher than the checkpoint's close of its epoch, or is another close. That epoch's keys may have signed it since. */
function checkBlock(chain: Chain, header: Header | undefined): void {
  const kept = keptOf(chain);
  if (!header || epochOf(header) >= kept.epoch.number) return;
  const closing = kept.inEpoch(epochOf(header) + 1).handover!.finality.header;
  const mayPrecede = roleOf(header) === "plain" && header.height <= closing.height;
  ensure(
    mayPrecede || same(Header, header, closing),
    "its blocks or handovers are not the checkpoint's, so one of the two is from a fork or a forged past",
  );
}

/** The block that a receipt, a balance proof or a failure proof is about. */
function headerOf(json: any): Header | undefined {
  return (json?.reason?.sender ?? json?.reason?.rival ?? json)?.finality?.header;
}

/** That of the evidence, or of the block which a proof is about, unless it is 0. */
function statedEpoch(json: any): number | undefined {
  const epoch = json?.kind === "evidence" ? json.epoch?.number : headerOf(json)?.extension?.epoch;
  return typeof epoch === "number" ? epoch : undefined;
}

/** The proof is returned as it was given, with its handovers. */
function following<More extends unknown[], T>(verify: (chain: Chain, json: unknown, ...more: More) => T) {
  return (chain: Chain, json: unknown, ...more: More): T => {
    verify(chainOf(chain, json), split(json)[1], ...more);
    checkBlock(chain, headerOf(json));
    return json as T;
  };
}

/** `receipt.transfer` was paid. Anyone can have a true receipt for something else, so say what you expect. */
export const verifyReceipt = following(proofs.verifyReceipt);
/** `proof.account` stood so after `proof.finality.header`, which may be old. */
export const verifyAccount = following(proofs.verifyAccount);
/** `proof.transfer` was not paid, and never can be. */
export const verifyFailure = following(proofs.verifyFailure);

export function verifyEvidence(chain: Chain, json: unknown): evidence.Verdict {
  return evidence.verifyEvidence(chainOf(chain, json), split(json)[1]);
}

/**
 * These are consecutive final blocks, each whole, from a file and so with no cursor. Unless the first has height 1,
 * nothing ties it to the genesis: compare `after` with a cursor of your own.
 */
export function verifyFeed(
  chain: Chain,
  json: unknown,
): { blocks: FeedBlock[]; after: Cursor; cursor: Cursor } {
  const [handovers, page] = split(json);
  const { blocks } = outline(FeedPage, page);
  ensure(blocks[0], "the page holds no block");
  if (handovers.length > 0) chain = chain.atGenesis;
  const chainFor = ({ finality }: FeedBlock): Chain => {
    while (chain.epoch.number < Math.min(finality.header.extension?.epoch ?? 0, handovers.length))
      chain = verifyHandover(chain, handovers[chain.epoch.number]);
    return chain;
  };
  const { height, parent } = blocks[0].finality.header;
  const after = height > 1 ? proofs.cursorAt(chainFor(blocks[0]), height - 1, parent) : chain.firstCursor;
  let cursor = after;
  for (const block of blocks) ({ cursor } = proofs.verifyFeedBlock(chainFor(block), cursor, block));
  ensure(chain.epoch.number >= handovers.length, "the page has a handover too many");
  for (const { finality } of [...(handovers as Handover[]), ...blocks]) checkBlock(chain, finality.header);
  return { blocks, after, cursor };
}
