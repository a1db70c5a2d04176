// `tessel verify` and the SDK on what a quorum has truly signed, beside a checkpoint of another past.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  type Header,
  Invalid,
  linkOf,
  verifyEvidence,
  verifyFeed,
  verifyReceipt,
  withCheckpoint,
} from "tessel-sdk";

import { Forge } from "./forge.js";
import { rustVerdict } from "./rust.js";

const founders = Forge.of(4);
const transfers = [founders.deposit(1n)];
const first = founders.header(undefined, transfers);
const ours = founders.next([], [], first);
const later = (forge: Forge) => forge.header(undefined, transfers, { beat: 50 });
const header = later(ours);
const finalized_by = { justify: ours.certify(linkOf(header)), finalize: ours.finality([header]).certificate };
const checkpoint = { version: 1, header, finalized_by, handovers: ours.chain.handovers };

/** Without the checkpoint, and with it. Both verifiers must agree. */
function verdicts(given: unknown): boolean[] {
  const proof = JSON.parse(JSON.stringify(given));
  const verify = { receipt: verifyReceipt, feed: verifyFeed, evidence: verifyEvidence }[
    proof.kind as string
  ]!;
  return [undefined, checkpoint].map((kept) => {
    const { valid } = rustVerdict(founders.chain.genesis, proof, kept);
    const judge = () => verify(kept ? withCheckpoint(founders.chain, kept) : founders.chain, proof);
    if (valid) judge();
    else assert.throws(judge, Invalid);
    return valid;
  });
}

function proofsOf(forge: Forge, header: Header): unknown[] {
  const receipt = forge.receipt(transfers, 0, forge.finality([header]));
  const { version, finality, handovers } = receipt as any;
  const block = { kind: "block", version, finality, justification: forge.certify(linkOf(header)), transfers };
  return [receipt, { kind: "feed", blocks: [block], handovers }];
}

test("B2009: a checkpoint binds receipts and pages of the feed alike", () => {
  const theirs = founders.next();
  const closing = ours.chain.handover!.finality.header;
  const otherClose = {
    ...theirs.chain.handover!.finality.header,
    transfers: 1,
    transfers_root: first.transfers_root,
  };
  const cases: [Forge, Header, boolean][] = [
    [founders, first, true],
    [ours, header, true],
    [theirs, later(theirs), false],
    [founders, founders.header(closing, transfers), false],
    [founders, founders.header(first, transfers, { height: 999 }), false],
    [founders, otherClose, false],
  ];
  for (const [at, [forge, header, isOurs]] of cases.entries())
    for (const proof of proofsOf(forge, header))
      assert.deepEqual(verdicts(proof), [true, isOurs], `case ${at}`);
});

test("B2009: evidence may leave out the handovers that a checkpoint has", () => {
  assert.deepEqual(verdicts({ ...ours.fork(), handovers: undefined }), [false, true]);
});

test("B2009: a checkpoint that is malformed is refused", () => {
  assert.throws(() => withCheckpoint(founders.chain, { ...checkpoint, header: {} }), Invalid);
});
