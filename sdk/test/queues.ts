// Withdrawal queues on the running chain, and what it has paid for them.

import { setMaxListeners } from "node:events";
import { readFileSync, readdirSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";

import {
  type Block,
  Chain,
  Client,
  type Cursor,
  type Order,
  type SignedTransfer,
  type Transfer,
} from "../src/index.js";
import { Wallet, type WithdrawalOptions, Withdrawals, transferId } from "../src/index.js";
import { isMark, termsOf } from "../src/withdrawals/marks.js";
import { chain, dir, nodes, signal } from "./devnet.js";
import { node } from "./node.js";

setMaxListeners(0, signal);

export const quiet = { onTrouble: () => {} };
export const client = new Client(chain, nodes, quiet);
export const to = Wallet.dev(0).address;

export const journalOf = (wallet: number) => join(dir, `queue-${wallet}`);
export const entriesOf = (folder: string) => readdirSync(folder).filter((name) => /^\d+$/.test(name));

/** All that a journal holds. An entry's first line is its checksum. */
export const factsIn = (folder: string): any[] =>
  entriesOf(folder).flatMap((name) => JSON.parse(readFileSync(join(folder, name), "utf8").split("\n")[1]!));

export function open(wallet: number, urls = nodes, options: Partial<WithdrawalOptions> = {}) {
  return Withdrawals.open(new Client(chain, urls, quiet), Wallet.dev(wallet), journalOf(wallet), {
    maxFee: 64n,
    onBlocked: () => {},
    ...options,
  });
}

// The chain grows with the clock, and on a busy machine faster than its certificates can be checked. These nodes are honest.
const trusted = new Chain(chain.genesis, { checkedId: chain.id });
trusted.checkQuorum = () => {};
const auditor = new Client(trusted, nodes, quiet);
const history: Transfer[] = [];
let reading = Promise.resolve(chain.firstCursor);

async function readOn(cursor: Cursor, beat: number): Promise<Cursor> {
  for await (const step of auditor.blocks(cursor, { signal })) {
    history.push(...step.block.transfers);
    cursor = step.cursor;
    if (step.block.finality.header.beat >= beat) break;
  }
  return cursor;
}

/** Every transfer that the chain has paid from a wallet, by the feed. */
export async function sentBy(wallet: number): Promise<Transfer[]> {
  const beat = chain.beatNow() + 1;
  await (reading = reading.then((cursor) => readOn(cursor, beat)));
  const { address } = Wallet.dev(wallet);
  return history.filter(({ from }) => from === address);
}

export const isOwnMark = (transfer: Transfer) => isMark(transfer.from, transfer);

/** Those of them that are not the queue's marks, which move nothing. */
export const paidBy = async (wallet: number) => (await sentBy(wallet)).filter((each) => !isOwnMark(each));

export const amountsPaidBy = async (wallet: number) => (await paidBy(wallet)).map(({ amount }) => amount);

/** What `onBlocked` says first, when a queue is opened and asked for these orders. */
export function blockOf(
  wallet: number,
  orders: Order[],
  options: Partial<WithdrawalOptions> = {},
  through = client,
): Promise<Block> {
  const blocked = new AbortController();
  const onBlocked = (block: Block) => blocked.abort(block);
  signal.addEventListener("abort", () => blocked.abort("nothing was said"));
  return Withdrawals.open(through, Wallet.dev(wallet), journalOf(wallet), {
    maxFee: 64n,
    ...options,
    onBlocked,
  })
    .then((queue) => Promise.all(orders.map((order) => queue.pay(order, blocked))))
    .then(
      () => "all were paid",
      (block) => block,
    );
}

export async function forward(path: string, body?: unknown): Promise<any> {
  const post = body === undefined ? {} : { method: "POST", body: JSON.stringify(body) };
  return fetch(nodes[0] + path, post).then(
    (response) => response.json(),
    () => null,
  );
}

/** What a real node answers to this request. */
export async function relay(request: IncomingMessage): Promise<any> {
  return forward(request.url!, request.method === "POST" ? await json(request).catch(() => null) : undefined);
}

/** A real node, but for what it does with batches. */
export function gate(
  t: TestContext,
  take: (batch: SignedTransfer[], path: string) => unknown,
): Promise<string> {
  return node(t, {
    "/v1/transfers/batch": async (request: IncomingMessage) => {
      const body: any = await json(request).catch(() => undefined);
      return body ? take(body.transfers, request.url!) : null;
    },
    "/": ({ url }: IncomingMessage) => forward(url!),
  });
}

/** The same, for the batches that hold a payment. */
export const paymentGate: typeof gate = (t, take) =>
  gate(t, (transfers, path) =>
    transfers.every(({ transfer }) => isOwnMark(transfer))
      ? forward(path, { transfers })
      : take(transfers, path),
  );

/** Does as the guide says for the wallet's transfers, as far as they are marks or have the terms of these orders. */
export async function skipAll(queue: Withdrawals, wallet: number, orders: Order[] = []): Promise<void> {
  for (const transfer of await sentBy(wallet)) {
    const paid = orders.find((order) => termsOf(order) === termsOf(transfer));
    if (!paid && !isOwnMark(transfer)) return;
    await queue.skip(transferId(transfer), { signal, paid });
  }
}

export const saying = (batch: unknown[], answer: unknown) => ({ transfers: batch.map(() => answer) });
