// Submitting many transfers, and checking the receipts that come back.

import { statusesIn } from "./bundles.js";
import type { Chain } from "./chain.js";
import { ensure } from "./encoding.js";
import { type Finality, type Receipt, type SignedTransfer, transferId } from "./formats.js";
import type { AccountProof, Transfer } from "./formats.js";
import { withHandovers } from "./handovers.js";
import type { Ask, Nodes } from "./nodes.js";
import { verifyAccount, verifyReceipt, verifyReceiptIn } from "./proofs.js";
import { hasUsed, paysAs, serialOf } from "./serial.js";
import { breathe, paced } from "./steps.js";

export const MAX_BATCH_TRANSFERS = 1000;
/** The headers that one batch's receipts should hold together: about 5 MB among 1,200 validators. */
const BATCH_HEADERS = 4000;
/** A batch is this many times smaller after one that failed, and at most this many times larger otherwise. */
const BATCH_FACTOR = 8;

/** The proofs that have passed in one answer, by height. The receipts of a block share one. */
export type Blocks = Map<number, [Chain, Finality]>;

/** A transfer that is valid for this long after an epoch's end is not of its time. It is half of the usual epoch. */
const OUTLIVING_MS = 12 * 3_600_000;

/** The receipt in a node's answer about a transfer, or the one with this id. An order's may be that of an earlier signing. */
export async function receiptOf(
  sent: string | Transfer,
  { receipt: json }: Record<string, any>,
  ask: Ask,
  blocks?: Blocks,
): Promise<Receipt> {
  await breathe();
  const known = blocks?.get(json?.finality?.header?.height);
  const chain = known?.[0] ?? (await ask.complete(json?.finality));
  const receipt = known ? verifyReceiptIn(...known, json) : verifyReceipt(chain, json);
  blocks?.set(receipt.finality.header.height, [chain, receipt.finality]);
  const isOrder = serialOf(receipt.transfer).series === "order";
  const isSame = (id: string) => transferId(receipt.transfer) === id;
  ensure(
    typeof sent === "string"
      ? isSame(sent)
      : isOrder
        ? paysAs(receipt.transfer, sent)
        : isSame(transferId(sent)),
    "the receipt is for another transfer",
  );
  // No count shows that an order's number is used, and the node has chosen this signing of it.
  if (chain.isRetiredBy(ask.epochs.latest) && isOrder) await ask.tie(receipt.finality.header);
  else if (chain.isRetiredBy(ask.epochs.latest)) {
    await checkNonceUsed(receipt.transfer, ask);
    // A rival may have used it.
    const slots = receipt.transfer.last_valid_slot - ask.epochs.chainIn(chain.epoch.number + 1).epoch.slot;
    if (slots * chain.genesis.slot_ms > OUTLIVING_MS) await ask.tie(receipt.finality.header);
  }
  return withHandovers(chain, receipt);
}

/** An account by the word of keys that are not retired. */
export async function accountOf(address: string, ask: Ask): Promise<AccountProof> {
  const json = await ask(`/v1/accounts/${address}/proof`);
  const chain = await ask.complete(json.finality);
  const proof = verifyAccount(chain, json);
  ask.epochs.checkLive(proof.finality.header);
  ensure(proof.account.address === address, "the proof is about another account");
  return withHandovers(chain, proof);
}

/** The account that was last proved in each turn, since a batch has many transfers of one sender. */
const senders = new WeakMap<Ask, AccountProof>();

/** Retired keys could sign a receipt for a transfer that was never paid. */
async function checkNonceUsed({ from, nonce }: Transfer, ask: Ask): Promise<void> {
  if (senders.get(ask)?.account.address !== from) senders.set(ask, await accountOf(from, ask));
  ensure(hasUsed(senders.get(ask)!, { nonce }), "only retired keys say that the transfer was paid");
}

export const STILL_PENDING =
  "the transfer is still pending: an earlier nonce or a higher fee is due, or the chain has stalled";

/** Only the code is quoted, since a message could hold a secret from the node's URL. */
function wordIn(answer: any): string {
  const code = String(answer?.code ?? answer?.status);
  return /^[a-z_]{1,40}$/.test(code) ? code : "";
}

export type OnWord = (transfer: Transfer, word: string) => void;

function refusalOf({ transfer }: SignedTransfer, answer: unknown): string {
  const code = wordIn(answer);
  return `it does not take transfer ${transferId(transfer)}${code && ` (${code})`}`;
}

export class Batches {
  readonly #nodes: Nodes;
  readonly #waitMs: number;
  #batchSize = MAX_BATCH_TRANSFERS;

  constructor(nodes: Nodes, waitMs: number) {
    [this.#nodes, this.#waitMs] = [nodes, waitMs];
  }

  /** How many transfers the next batch may have. */
  get size(): number {
    return this.#batchSize;
  }

  /** As `Client.sendAll`. */
  async send(
    transfers: SignedTransfer[],
    onReceipt: (receipt: Receipt) => void,
    signal: AbortSignal | undefined,
    onWord?: OnWord,
  ): Promise<void> {
    const placeOf = ({ transfer }: SignedTransfer) => `${transfer.from} ${transfer.nonce}`;
    const unpaid = new Set(transfers.map(placeOf));
    const offer = async (part: SignedTransfer[], ask: Ask, waitMs: number) => {
      const due = part.filter((signed) => unpaid.has(placeOf(signed)));
      let refusal: string | undefined;
      while (due.length > 0) {
        const batch = due.splice(0, this.#batchSize);
        const answers = await this.submit(batch, ask, waitMs);
        const blocks: Blocks = new Map();
        for (const [at, signed] of batch.entries()) {
          if (answers[at]?.status !== "finalized") onWord?.(signed.transfer, wordIn(answers[at]));
          if (answers[at]?.status !== "finalized" || !unpaid.has(placeOf(signed))) continue;
          const receipt = await receiptOf(signed.transfer, answers[at], ask, blocks);
          // Another node's turn may have brought it meanwhile.
          if (unpaid.has(placeOf(signed))) onReceipt(receipt);
          unpaid.delete(placeOf(signed));
        }
        const at = batch.findIndex(
          (signed, at) => unpaid.has(placeOf(signed)) && answers[at]?.status !== "pending",
        );
        if (at >= 0) refusal ??= refusalOf(batch[at]!, answers[at]);
      }
      return refusal;
    };
    const over = new AbortController();
    const abort = () => over.abort(signal?.reason);
    const send = (part: SignedTransfer[], onOffered: () => void) =>
      // A turn counts only if it ends the work, or a node could keep its place by doling out receipts.
      this.#nodes.until(AbortSignal.any([over.signal]), async (ask, pending) => {
        await offer(part, ask, 0);
        onOffered();
        pending();
        const refusal = await offer(part, ask, this.#waitMs);
        if (part.every((signed) => !unpaid.has(placeOf(signed)))) return true;
        throw new Error(refusal ?? STILL_PENDING);
      });
    signal?.throwIfAborted();
    signal?.addEventListener("abort", abort);
    try {
      // Each part has its own turns, or no node could answer before the next is called. It follows the one before
      // as soon as a node has answered for that.
      const sending: Promise<unknown>[] = [];
      for (let at = 0; at < transfers.length && !over.signal.aborted; at += MAX_BATCH_TRANSFERS) {
        const part = transfers.slice(at, at + MAX_BATCH_TRANSFERS);
        await new Promise<void>((next) =>
          sending.push(
            send(part, next)
              .catch((error) => over.abort(error))
              .finally(next),
          ),
        );
      }
      await Promise.all(sending);
      over.signal.throwIfAborted();
    } finally {
      signal?.removeEventListener("abort", abort);
    }
  }

  /**
   * Sends one batch, and sizes the next. Each receipt repeats the headers that made its block final, unless the node
   * leaves them out, so the answer to a full batch can be too long or too slow. Sizes need no trust: the
   * worst that a liar can do is to cost a few more requests.
   */
  async submit(transfers: SignedTransfer[], ask: Ask, waitMs: number): Promise<any[]> {
    const size = this.#batchSize;
    const answer = await ask(`/v1/transfers/batch?wait_ms=${waitMs}`, { transfers }).catch((trouble) => {
      // A wait that is cut short says nothing about the answer's length.
      if (waitMs === 0) this.#batchSize = Math.ceil(transfers.length / BATCH_FACTOR);
      throw trouble;
    });
    const statuses = answer.transfers ?? (await paced(statusesIn(answer.updates, transfers)));
    ensure(Array.isArray(statuses), "the answer is no batch");
    const taken = statuses
      .slice(0, transfers.length)
      .filter((each) => each?.receipt || each?.status === "pending");
    const runs = taken.map(({ receipt }) => receipt?.finality?.descendants).filter(Array.isArray);
    const fitting = Math.ceil(BATCH_HEADERS / (1 + Math.max(0, ...runs.map((run) => run.length))));
    if (taken.length > 0) this.#batchSize = Math.min(BATCH_FACTOR * size, fitting, MAX_BATCH_TRANSFERS);
    return statuses;
  }
}
