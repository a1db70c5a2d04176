// Withdrawal queues on the running chain, and what it has paid for them.

import { setMaxListeners } from "node:events";
import { readdirSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";

import {
  type Block,
  Client,
  type Cursor,
  type Order,
  type SignedTransfer,
  type Transfer,
} from "../src/index.js";
import { Wallet, type WithdrawalOptions, Withdrawals } from "../src/index.js";
import { chain, dir, nodes, signal } from "./devnet.js";
import { node } from "./node.js";

setMaxListeners(0, signal);

export const client = new Client(chain, nodes);
export const to = Wallet.dev(0).address;

export const journalOf = (wallet: number) => join(dir, `queue-${wallet}`);
export const entriesOf = (folder: string) => readdirSync(folder).filter((name) => /^\d+$/.test(name));

export function open(wallet: number, urls = nodes, options: Partial<WithdrawalOptions> = {}) {
  return Withdrawals.open(new Client(chain, urls), Wallet.dev(wallet), journalOf(wallet), {
    maxFee: 64n,
    ...options,
  });
}

const history: Transfer[] = [];
let reading = Promise.resolve(chain.firstCursor);

async function readOn(cursor: Cursor, beat: number): Promise<Cursor> {
  for await (const step of client.blocks(cursor, { signal })) {
    history.push(...step.block.transfers);
    cursor = step.cursor;
    if (step.block.finality.header.beat >= beat) break;
  }
  return cursor;
}

/** Every transfer that the chain has paid from a wallet, by the feed. */
export async function paidBy(wallet: number): Promise<Transfer[]> {
  const beat = chain.beatNow() + 1;
  await (reading = reading.then((cursor) => readOn(cursor, beat)));
  const { address } = Wallet.dev(wallet);
  return history.filter(({ from }) => from === address);
}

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

export const saying = (batch: unknown[], answer: unknown) => ({ transfers: batch.map(() => answer) });
