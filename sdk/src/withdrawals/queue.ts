// Pays each order exactly once. books.ts says why no more than once.
//
// A round proves the wallet's nonce and balance, signs what is due, saves it, and only then sends it. Nothing
// is saved on a node's word, and nothing that matters is kept only in memory. So a round can be cut off
// anywhere, and several processes can run rounds at once.

import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { slotOf } from "../calendar.js";
import type { Client } from "../client.js";
import { ensure, isAddress, optional, parse, u64 } from "../encoding.js";
import { type Receipt, type SignedTransfer, transferId } from "../formats.js";
import type { Wallet } from "../wallet.js";
import { Books, type Fact, type Order } from "./books.js";
import { FolderJournal, type Journal } from "./journal.js";
import { type Plan, type View, WINDOW, plan } from "./plan.js";

/** How long the nodes have for each step of a round. A transfer that outlasts its step gets a higher fee. */
const STEP_SLOTS = 2;
const MIN_STEP_MS = 3000;
/** A used nonce with no receipt is reported after this many rounds. One could be a slow node. */
const ROUNDS_BEFORE_ALARM = 3;
const LOOKUPS_AT_ONCE = 25;
const DEFAULT_VALID_SLOTS = 30;

export interface WithdrawalOptions {
  /** The most that any one order pays in fees, and so the most that nodes can cost you by lying or stalling. */
  maxFee: bigint;
  /** For a new journal of a wallet that has paid before: how many transfers it has made. */
  firstNonce?: bigint;
  /** How long each transfer is valid. One that expires is signed again. The default is 30. */
  validSlots?: number;
  /** Told in each round of what only you can mend. The orders stay in the queue, and **may still be paid**. */
  onBlocked?: (block: Block) => void;
}

export type Block =
  /** Pay into the wallet, or `cancel` these. */
  | { reason: "funds"; orders: string[] }
  /** No node shows that one of the queue's transfers used this nonce. List an archive, or see `skip`. */
  | { reason: "nonce"; nonce: bigint };

/** The order was cancelled before anything was signed for it, and will never be paid. */
export class Cancelled extends Error {
  override name = "Cancelled";
}

export class Withdrawals {
  readonly #client: Client;
  readonly #wallet: Wallet;
  readonly #books: Books;
  readonly #options: WithdrawalOptions;
  /** Orders that are not in the books yet. Those that come together are saved together. */
  readonly #arrivals = new Map<string, Order>();
  readonly #leastFees = new Map<string, bigint>();
  #round: Promise<void> | undefined;
  /** What the last round sent in vain, and the slot in which it began. */
  #sent = { signatures: new Set<string>(), slot: 0 };
  #unexplainedRounds = 0;
  #lastRead: { entry: number; receipts: Promise<Map<string, Receipt>> } | undefined;

  private constructor(client: Client, wallet: Wallet, books: Books, options: WithdrawalOptions) {
    [this.#client, this.#wallet, this.#books, this.#options] = [client, wallet, books, options];
  }

  /** `journal` is a folder, or a store of your own. From now on, nothing else may sign with `wallet`. */
  static async open(
    client: Client,
    wallet: Wallet,
    journal: string | Journal,
    options: WithdrawalOptions,
  ): Promise<Withdrawals> {
    const { least, opening } = client.chain.genesis.fees;
    const most = BigInt(least) + BigInt(opening);
    if (!(options.maxFee >= most))
      throw new RangeError(`maxFee must be ${most} or more, to pay a new account`);
    const { validSlots = DEFAULT_VALID_SLOTS } = options;
    if (!Number.isInteger(validSlots) || validSlots < 2 || validSlots > 2 ** 20)
      throw new RangeError("validSlots must be from 2 to 2^20");
    const books = new Books(typeof journal === "string" ? await FolderJournal.open(journal) : journal);
    const [chain, address, nonce] = [
      client.chain.id,
      wallet.address,
      parse(u64, String(options.firstNonce ?? 0)),
    ];
    await books.commit(() => (books.owner ? [] : [{ kind: "opened", version: 1, chain, address, nonce }]));
    const { owner } = books;
    ensure(owner?.version === 1, "the journal was written by a later version of the SDK");
    ensure(owner.chain === chain && owner.address === address, "the journal is another wallet's or chain's");
    return new Withdrawals(client, wallet, books, options);
  }

  /**
   * Saves the order unless its id is known, and returns its receipt once it is paid. Call it for any number of
   * orders at once, and for the same order as often as you like. While any call waits, all saved orders are worked on.
   *
   * `Invalid` means that this call saved nothing: the order is malformed, or its id is that of a different one.
   * After any other error but `Cancelled`, and after `signal` aborts, **the order may still be paid.**
   */
  async pay({ id, to, amount, tag }: Order, { signal }: { signal?: AbortSignal } = {}): Promise<Receipt> {
    ensure(typeof id === "string" && id !== "", "an order needs an id, as a string");
    ensure(isAddress(to), "the recipient is mistyped, or is a key for which anyone can sign");
    const order = { id, to, amount: parse(u64, amount), tag: parse(optional(u64), tag) ?? undefined };
    signal?.throwIfAborted();
    const saved = await this.#save(order);
    const isSame = saved.to === to && saved.amount === amount && saved.tag === order.tag;
    ensure(isSame, `${id} is already the id of an order of ${saved.amount} to ${saved.to}`);
    while (this.#books.open.has(id)) {
      signal?.throwIfAborted();
      this.#round ??= this.#runRound().finally(() => (this.#round = undefined));
      await unlessAborted(this.#round, signal);
    }
    return this.#receiptOf(id);
  }

  /** Whether the order is now sure never to be paid. Once it has been signed, it is too late. */
  async cancel(id: string): Promise<boolean> {
    const { open, closed } = this.#books;
    await this.#books.commit(() => (open.get(id)?.signings.length === 0 ? [{ kind: "cancelled", id }] : []));
    ensure(open.has(id) || closed.has(id), `there is no order ${id}`);
    return closed.has(id) && closed.get(id)?.paidIn === undefined;
  }

  /**
   * Lets the queue pass a nonce that was used by a transfer which is not in its journal, given that transfer's id.
   * Any order that had the nonce gets another. So first make sure that the transfer did not pay one of your orders,
   * as it would have if the journal came from a backup, and that the key has not been stolen.
   */
  async skip(id: string, options: { signal?: AbortSignal } = {}): Promise<void> {
    const receipt = await this.#client.receipt(id, options);
    ensure(receipt.transfer.from === this.#wallet.address, "that transfer is from another wallet");
    const [books, nonce] = [this.#books, BigInt(receipt.transfer.nonce)];
    await books.commit(() => {
      const signings = books.signed.get(nonce)?.signings;
      ensure(
        !signings?.some(({ transfer }) => transferId(transfer) === id),
        "the queue signed that transfer",
      );
      ensure(nonce <= books.nextNonce, `first skip the transfer with nonce ${books.nextNonce}`);
      return signings || nonce === books.nextNonce ? [{ kind: "skipped", receipt }] : [];
    });
  }

  /** Returns the order that the books have under this one's id. */
  async #save(order: Order): Promise<Order> {
    const find = (id: string) => (this.#books.open.get(id) ?? this.#books.closed.get(id))?.order;
    while (!find(order.id)) {
      this.#arrivals.set(order.id, order);
      await this.#books.commit(() => {
        for (const id of this.#arrivals.keys()) if (find(id)) this.#arrivals.delete(id);
        return [...this.#arrivals.values()].map((order) => ({ kind: "ordered", order }));
      });
    }
    return find(order.id) as Order;
  }

  async #receiptOf(id: string): Promise<Receipt> {
    const entry = this.#books.closed.get(id)?.paidIn;
    if (entry === undefined) throw new Cancelled(`order ${id} was cancelled`);
    if (this.#lastRead?.entry !== entry) this.#lastRead = { entry, receipts: this.#books.receiptsIn(entry) };
    const read = this.#lastRead;
    try {
      return (await read.receipts).get(id) as Receipt;
    } finally {
      if (this.#lastRead === read) this.#lastRead = undefined;
    }
  }

  async #runRound(): Promise<void> {
    const [books, { chain }] = [this.#books, this.#client];
    const minBeat = Math.max(chain.beatNow() - chain.genesis.blocks_per_slot, books.beat);
    const proof = await this.#step((signal) =>
      this.#client.account(this.#wallet.address, { signal, minBeat }),
    );
    // Read after the proof, the books hold every transfer of the queue's that the proof reflects.
    await books.commit(() => []);
    if (!proof) return;
    const [nonce, { beat }] = [BigInt(proof.account.nonce), proof.finality.header];
    const firstUnpaid = () => books.signed.keys().next().value ?? books.nextNonce;
    if (firstUnpaid() < nonce) {
      await this.#explain(nonce);
      this.#unexplainedRounds = firstUnpaid() < nonce ? this.#unexplainedRounds + 1 : 0;
      if (this.#unexplainedRounds < ROUNDS_BEFORE_ALARM) return;
      return this.#options.onBlocked?.({ reason: "nonce", nonce: firstUnpaid() });
    }
    this.#unexplainedRounds = 0;

    const view = await this.#look(BigInt(proof.account.balance), slotOf(chain.genesis, beat));
    let made: Plan | undefined;
    await books.commit(() => {
      // Another process may have saved a later receipt, which the balance does not reflect.
      const { maxFee, validSlots = DEFAULT_VALID_SLOTS } = this.#options;
      made = books.beat <= beat ? plan(books, view, maxFee, validSlots) : undefined;
      const sign = (payment: Plan["payments"][number]["payment"]) =>
        this.#wallet.sign({ ...payment, chain: chain.id });
      return made?.payments.map(({ id, payment }) => ({ kind: "signed", id, signed: sign(payment) })) ?? [];
    });
    if (!made) return;
    for (const { payment } of made.payments) this.#leastFees.delete(payment.to);
    if (made.unfunded.length > 0) this.#options.onBlocked?.({ reason: "funds", orders: made.unfunded });
    const due = [...books.signed.values()].flatMap(({ signings }) => signings.slice(-1));
    await this.#send(due);
    this.#sent = { signatures: new Set(due.map(({ signature }) => signature)), slot: view.slot };
  }

  /** Finds out which transfers used the nonces below this one. Nothing is signed until all are the queue's own. */
  #explain(nonce: bigint): Promise<void> {
    return this.#send(
      [...this.#books.signed].flatMap(([used, { signings }]) => (used < nonce ? signings : [])),
    );
  }

  /** Asks the nodes about fees. Whatever they have not said in time is asked again in the next round. */
  async #look(balance: bigint, slot: number): Promise<View> {
    const [books, leastFees] = [this.#books, this.#leastFees];
    const overdue = slot > this.#sent.slot ? this.#sent.signatures : new Set<string>();
    const isLate = [...books.signed.values()].some(({ signings }) => overdue.has(signings.at(-1)!.signature));
    const asking = isLate && this.#step((signal) => this.#client.feeNow(this.#options.maxFee, { signal }));
    const feeNow = (await asking) || 0n;

    const wanted = [...books.open.values()]
      .filter(({ order, signings }) => signings.length === 0 && BigInt(order.amount) <= balance)
      .flatMap(({ order }) => (leastFees.has(order.to) ? [] : [order.to]));
    const payees = [...new Set(wanted)].slice(0, WINDOW - books.signed.size);
    await this.#step(async (signal) => {
      const lookUp = async () => {
        for (let to; (to = payees.shift());) leastFees.set(to, await this.#client.leastFee(to, { signal }));
      };
      await Promise.all(Array.from({ length: LOOKUPS_AT_ONCE }, lookUp));
    });
    return { balance, slot, leastFees, overdue, feeNow };
  }

  /** Sends transfers from the books, and saves the receipts that come. */
  async #send(transfers: SignedTransfer[]): Promise<void> {
    if (transfers.length === 0) return sleep(this.#client.chain.beatMs);
    const receipts: Receipt[] = [];
    await this.#step((signal) =>
      this.#client.sendAll(transfers, (receipt) => receipts.push(receipt), { signal }),
    );
    await this.#books.commit(() =>
      receipts.flatMap((receipt): Fact[] => {
        const open = this.#books.signed.get(BigInt(receipt.transfer.nonce));
        return open ? [{ kind: "paid", id: open.order.id, receipt }] : [];
      }),
    );
  }

  /** Gives `undefined` if the time runs out. */
  async #step<T>(work: (signal: AbortSignal) => Promise<T>): Promise<T | undefined> {
    const timeUp = new AbortController();
    setMaxListeners(LOOKUPS_AT_ONCE, timeUp.signal);
    const timer = setTimeout(
      () => timeUp.abort(),
      Math.max(STEP_SLOTS * this.#client.chain.genesis.slot_ms, MIN_STEP_MS),
    );
    try {
      return await work(timeUp.signal);
    } catch (error) {
      if (error !== timeUp.signal.reason) throw error;
      return undefined;
    } finally {
      clearTimeout(timer);
      timeUp.abort();
    }
  }
}

/** Others may be waiting for the same work, so it goes on. */
function unlessAborted(work: Promise<void>, signal: AbortSignal | undefined): Promise<void> {
  if (!signal) return work;
  // One signal may well be shared by thousands of orders.
  setMaxListeners(0, signal);
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort);
    work.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}
