// Each function takes parsed JSON from anyone. It returns it with its type, or throws `Invalid`.
// It checks against the chain in one epoch. saved.ts follows the handovers in a file.

import { fromHex } from "@exodus/bytes/hex.js";

import { readPayee, spelled } from "./address.js";
import { slotClosedBy } from "./calendar.js";
import type { Chain } from "./chain.js";
import { Invalid, digitsOf, encode, ensure, outline, parse, same } from "./encoding.js";
import { AccountProof, Balances, Checkpoint, type Cursor, FailureProof, FeedBlock } from "./formats.js";
import { Finality, Header, Inclusion, Leaf, Receipt, type Transfer, Vote, transferId } from "./formats.js";
import {
  checkExtends,
  checkProvable,
  checkVersion,
  checkWellFormed,
  checkpointOf,
  linkOf,
  roleOf,
} from "./header.js";
import { isLinked } from "./runs.js";
import { hasUsed, paysAs, serialOf } from "./serial.js";
import { type Steps, finish } from "./steps.js";
import { climb, growing } from "./tree.js";

const KNOWN_HEADERS_PER_PAUSE = 256;

/**
 * S4. Returns the header that the certificate names. This parses the descendants, from that header backwards, so
 * the first that is made up ends the work.
 */
function checkFinality(chain: Chain, { header, descendants, certificate }: Finality): Header {
  checkProvable(chain, header);
  const last = parse(Header, descendants.length > 0 ? descendants.at(-1) : header);
  const finalizes = same(Vote, certificate.vote, { kind: "finalize", target: checkpointOf(last) });
  ensure(finalizes, "the certificate does not finalize the last header");
  try {
    chain.checkQuorum(certificate);
  } catch (error) {
    // A proof of a balance or of a block does not name its chain.
    if (error instanceof Invalid)
      error.message += ": the proof is false, or for another chain than the genesis";
    throw error;
  }
  const unchecked = isLinked(chain, descendants) ? Math.min(descendants.length, 1) : descendants.length;
  for (let at = unchecked - 1; at >= 0; at--)
    checkExtends(chain, descendants[at]!, parse(Header, at > 0 ? descendants[at - 1] : header));
  return last;
}

/** `finality.header` is final. However long the proof, this checks one signature. */
export function verifyFinality(chain: Chain, json: unknown): Finality {
  const finality = outline(Finality, json);
  checkFinality(chain, finality);
  return finality;
}

function checkChain(chain: Chain, transfer: Transfer): void {
  ensure(
    transfer.chain === chain.id,
    `the transfer is for another chain, ${transfer.chain}, and the genesis is of ${chain.id}`,
  );
}

/** What a receipt must be for. A field that is left out may be anything. A tag of null or undefined must be absent. */
export interface Expected {
  from?: string;
  to?: string;
  amount?: string | bigint;
  tag?: string | bigint | null | undefined;
}

/** What `readRequest` has returned. Whoever pays a request adds no tag, so one that has none expects none. */
export const requests = new WeakSet<Expected>();

/** A field that is misspelt or undefined must not pass for one that was checked. */
function checkExpected(transfer: Transfer, expected: Expected): void {
  const names = ["from", "to", "amount", "tag"] as const;
  for (const name in expected)
    if (!names.some((known) => known === name))
      throw new TypeError(`a receipt can be checked for from, to, amount and tag, and not for ${name}`);
  // A field may be a getter or inherited, as in the rows of many database libraries.
  const isGiven = (name: keyof Expected): boolean =>
    name in Object(expected) || expected?.[name] !== undefined;
  const given = names.filter((name) => isGiven(name) || (name === "tag" && requests.has(expected)));
  // An order that was not found, or a promise of one, must not pass for `{}`.
  if (given.length === 0 && expected?.constructor !== Object)
    throw new TypeError("give what is expected as an object with from, to, amount or tag");
  for (const name of given) {
    const value = expected[name] as string;
    const terms =
      name === "to"
        ? readPayee(value)
        : { [name]: name === "from" ? spelled(value) : value == null ? "none" : digitsOf(value, name) };
    for (const [field, wanted] of Object.entries(terms)) {
      const found = transfer[field as keyof Expected] ?? "none";
      ensure(
        found === wanted,
        `the receipt is for another payment: "${field}" is ${found}, and not ${wanted}`,
      );
    }
  }
}

/** `receipt.transfer` was paid. Anyone can have a true receipt for something else, so say what you expect. */
export function verifyReceipt(chain: Chain, json: unknown, ...expected: [expected?: Expected]): Receipt {
  const isFailure = (json as FailureProof | null)?.kind === "failure";
  ensure(!isFailure, "that is no receipt: it claims that a transfer was NOT paid");
  const receipt = outline(Receipt, json);
  checkChain(chain, receipt.transfer);
  if (expected.length > 0) checkExpected(receipt.transfer, expected[0]!);
  checkIncluded(receipt);
  checkFinality(chain, receipt.finality);
  return receipt;
}

/** The same for a block that is known to be final. The receipt gets that `finality` in place of its own. */
export function verifyReceiptIn(chain: Chain, finality: Finality, json: object): Receipt {
  const { finality: _, ...rest } = json as Receipt;
  const receipt = { ...parse(Inclusion, rest), finality };
  checkChain(chain, receipt.transfer);
  checkIncluded(receipt);
  return receipt;
}

function checkIncluded(receipt: Receipt): void {
  const [{ transfer, index, path }, { header }] = [receipt, receipt.finality];
  const root = climb(fromHex(transferId(transfer)), index, header.transfers, path);
  ensure(root === header.transfers_root, "the block does not hold the transfer");
  checkVersion(receipt, header);
}

/** `proof.account` stood so after `proof.finality.header`, which may be old. */
export function verifyAccount(chain: Chain, json: unknown): AccountProof {
  const proof = outline(AccountProof, json);
  checkInState(proof.finality.header.state, proof);
  checkVersion(proof, proof.finality.header);
  checkFinality(chain, proof.finality);
  return proof;
}

/** Each account stood so after `balances.finality.header`, or in the genesis. */
export function verifyBalances(chain: Chain, json: unknown): Balances {
  const balances = outline(Balances, json);
  const { state } = balances.finality?.header ?? chain.genesis;
  if (balances.finality) checkFinality(chain, balances.finality);
  for (const proved of balances.accounts) checkInState(state, proved);
  return balances;
}

function checkInState(
  state: Header["state"],
  { account, settings, number, path }: Balances["accounts"][number],
): void {
  ensure(
    climb(encode(Leaf, { account, settings }), number, state.accounts, path) === state.root,
    "the state has no such account",
  );
}

/** `proof.transfer` was not paid, and never can be. */
export function verifyFailure(chain: Chain, json: unknown): FailureProof {
  const proof = outline(FailureProof, json);
  const { id, transfer, reason } = proof;
  checkChain(chain, transfer);
  ensure(id === transferId(transfer), "the proof is about another transfer");
  checkVersion(proof, (reason.kind === "expired" ? reason.sender : reason.rival).finality.header);
  if (reason.kind === "expired") {
    const { account, settings, finality } = verifyAccount(chain, reason.sender);
    ensure(account.address === transfer.from, "the account is not the sender's");
    const isUsed = hasUsed({ account, settings }, transfer);
    ensure(isUsed !== undefined, "an order does not fail by expiring, since it can be signed again");
    ensure(!isUsed, "the transfer's nonce was used");
    const closed = slotClosedBy(chain.epoch.parameters, finality.header.beat);
    ensure(closed >= transfer.last_valid_slot, "the transfer had not expired");
  } else {
    const rival = verifyReceipt(chain, reason.rival).transfer;
    ensure(
      rival.from === transfer.from && rival.nonce === transfer.nonce,
      "the rival has another sender or nonce",
    );
    ensure(transferId(rival) !== id, "the rival is the transfer itself");
    ensure(
      !paysAs(rival, transfer) || serialOf(transfer).series !== "order",
      "the rival has paid this order on the same terms",
    );
  }
  return proof;
}

/** A verified block, and the cursor after it. */
export interface FeedStep {
  block: FeedBlock;
  cursor: Cursor;
}

/** This is the whole of the final block after `cursor`, with its certificates whole (S6). Also returns the next cursor. */
export function verifyFeedBlock(chain: Chain, cursor: Cursor, json: unknown): FeedStep {
  ensure(originOf(chain, cursor) === chain.origin.hash, "the cursor is of another epoch");
  const step = finish(checkFeedBlock(chain, cursor.height + 1, json, new Map()));
  ensure(follows(chain, step.block, cursor), "the block does not follow the cursor");
  return step;
}

/** The receipts of some of a verified block's transfers. They share its `finality`. */
export function* receiptsIn(block: FeedBlock, isWanted: (transfer: Transfer) => boolean): Steps<Receipt[]> {
  const [{ version, finality, transfers }, receipts] = [block, [] as Receipt[]];
  let tree;
  for (const [index, transfer] of transfers.entries()) {
    if (!isWanted(transfer)) continue;
    tree ??= yield* growing(transfers);
    receipts.push({ kind: "receipt", version, transfer, index, path: tree.path(index), finality });
    yield;
  }
  return receipts;
}

/** A cursor after which comes a block of the chain's epoch. */
export function cursorAt(
  { epoch: { number, origin } }: Chain,
  height: number,
  checkpoint: Checkpoint,
): Cursor {
  return { height, checkpoint, ...(number > 0 && { epoch: { number, origin: origin.hash } }) };
}

/** `chain` is in the block's epoch. */
export function follows(chain: Chain, block: FeedBlock, cursor: Cursor): boolean {
  const isOfEpoch =
    (cursor.epoch?.number ?? 0) === chain.epoch.number && originOf(chain, cursor) === chain.origin.hash;
  return isOfEpoch && same(Checkpoint, block.finality.header.parent, cursor.checkpoint);
}

/** The hash that the cursor's epoch began with. */
export const originOf = (chain: Chain, cursor: Cursor): string => cursor.epoch?.origin ?? chain.id;

/**
 * This is the whole of a final block of `height`, on some branch. There is a pause before each header.
 * `checkedHeaders` holds the hashes of later final headers that have passed already, since each may be in
 * the proof of every block before it. With each is the height from which all up to it have passed.
 */
export function* checkFeedBlock(
  chain: Chain,
  height: number,
  json: unknown,
  checkedHeaders: Map<string, number>,
): Steps<FeedStep> {
  const block = outline(FeedBlock, json);
  const { finality, justification, transfers } = block;
  const { header, descendants } = finality;
  ensure(header.height === height, "the block is of another height");
  checkVersion(block, header);
  const last = checkFinality(chain, finality);
  const isKnown = (checkedHeaders.get(checkpointOf(last).hash) ?? Infinity) <= height;
  for (const each of isKnown ? [] : [header, ...descendants]) {
    const { hash } = checkpointOf(each);
    // Even hashing them all takes seconds, in a run of hours.
    if (!checkedHeaders.has(hash) || each.height % KNOWN_HEADERS_PER_PAUSE === 0) yield;
    if (!checkedHeaders.has(hash)) {
      checkWellFormed(chain, each);
      if (each.parent_certificate) chain.checkQuorum(each.parent_certificate);
    }
    checkedHeaders.set(hash, height);
  }
  ensure(same(Vote, justification.vote, linkOf(last)), "the certificate does not justify the last header");
  chain.checkQuorum(justification);
  ensure(transfers.length === header.transfers, "the transfers are not the block's");
  const { root } = yield* growing(transfers);
  ensure(root === header.transfers_root, "the transfers are not the block's");
  const checkpoint = checkpointOf(header);
  checkedHeaders.delete(checkpoint.hash);
  const finalized_by = { justify: justification, finalize: finality.certificate };
  if (roleOf(header) !== "closing")
    return { block, cursor: { ...cursorAt(chain, height, checkpoint), finalized_by } };
  // Votes under two origins never conflict, so the old epoch's are of no use against the new one's.
  const epoch = { number: chain.epoch.number + 1, origin: checkpoint.hash };
  return { block, cursor: { height, checkpoint, epoch } };
}
