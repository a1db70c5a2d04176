// Paying an account's numbered orders, with no journal. The Rust client's `Payer` works in the same way.
//
// The chain pays each number at most once. So signing an order again is always safe, and every kind of trouble is met
// in one way: by another round, if need be with a new signature.

import { fromHex } from "@exodus/bytes/hex.js";

import { spelled } from "./address.js";
import type { Client } from "./client.js";
import { address, addressOf, ensure, hash, optional, parse, u64 } from "./encoding.js";
import type { AccountProof, Receipt, SignedTransfer, Transfer } from "./formats.js";
import { type Choice, changeOf, choiceOf, isCancellation, nonceOfOrder, paysAs } from "./serial.js";
import { breathe } from "./steps.js";
import { Cancelled, OtherTerms, Problem, Unavailable } from "./trouble.js";
import { type Signer, checkNoDevWallet, payee, withPayee } from "./wallet.js";

/** A last valid slot is a multiple of this, so payers that are given one order at about one time sign one transfer. */
const LIFE_SLOTS = 32;
/** Behind a balancer, a refusal may come from a node that lags. So it stands only once it has come in this many rounds. */
const REFUSALS = 6;
const MOST_AT_ONCE = 20_000;
const ORDER_BYTES = 100;
/** The numbers of so many orders share one record. */
const PAGE = 256n;
const PASSING = [
  "pending",
  "expired",
  "outbid",
  "busy",
  "stalled",
  "catching_up",
  "rate_limited",
  "undecided",
];
const OUTDATED = ["pending", "expired", "outbid", "busy", "fee_too_low"];

const SHORT =
  "the wallet's final balance does not cover it; it waits at a node until funds come, or it expires";

const OLD_ORDERS =
  "this account paid orders on the chain from whose balances this one was founded, and each could be paid again here; " +
  "close them in your books, and then give oldOrdersClosed";

type Extra = "opening" | "record";
/** What to add to the fee for a refusal. A node that misses both names only the record. */
const EXTRAS = new Map<string, Extra[]>([
  ["opening_fee_missing", ["opening"]],
  ["record_fee_missing", ["record", "opening"]],
]);

export interface NumberedOrder {
  /** From 0 to 2^63 − 1. Numbers that lie close together cost the least fee. */
  order: bigint | number | string;
  /** An address, which may carry its tag. */
  to: string;
  amount: string;
  tag?: string | undefined;
}

export interface PayerOptions {
  /** The most to burn for one order. A node that lies can cost you that. The default is ten times the fee for a new account. */
  maxFee?: bigint;
}

interface Abortable {
  signal?: AbortSignal | undefined;
}

interface SetOptions extends Abortable {
  /** Allows orders although the account has paid some before a fork. Off, since this chain would pay each of those again. */
  oldOrdersClosed?: boolean;
}

type Draft = Pick<Transfer, "to" | "amount" | "tag" | "nonce">;
/** What a node has said lately: the fee that would get in, and the slot of a final block with the account's balance then. */
type News = { feeNow: bigint; slot: number; balance?: bigint | undefined; heardMs: number };

/**
 * Pays one account's orders. Any number of payers may do so at once, on any machines, with only the key in common.
 * For a spending key, give it `wallet.spendingFrom(account)`.
 */
export class Payer {
  readonly #client: Client;
  readonly #signer: Signer;
  readonly #maxFee: bigint | undefined;
  #news: Promise<News> | undefined;
  /** The accounts and records that an order is paying for. Others that need the same wait for it. */
  readonly #buying = new Map<string, Promise<unknown>>();
  #room: number;
  /** The orders that wait for room, the first at `#next`. */
  #queue: (() => void)[] = [];
  #next = 0;

  constructor(client: Client, signer: Signer, { maxFee }: PayerOptions = {}) {
    checkNoDevWallet(client.chain, signer.address);
    [this.#client, this.#signer, this.#maxFee] = [client, signer, maxFee];
    this.#room = Math.min(Math.ceil(client.chain.epoch.parameters.slot_bytes / ORDER_BYTES), MOST_AT_ONCE);
  }

  /**
   * Pays an order unless it is paid already, and returns its verified receipt either way. Call it for thousands at once.
   *
   * It throws `OtherTerms` or `Cancelled`, with a receipt, if the number is used for good. After any other error, such
   * as a `Problem` for want of funds, **the order may still be paid:** ask again, or cancel it.
   */
  async pay({ order, ...terms }: NumberedOrder, { signal }: Abortable = {}): Promise<Receipt> {
    const { to, amount, tag } = withPayee(terms);
    const draft = {
      to,
      amount: parse(u64, amount),
      tag: parse(optional(u64), tag) ?? undefined,
      nonce: nonceOfOrder(order),
    };
    const [receipt] = await this.#settle(draft, signal);
    if (paysAs(receipt.transfer, { ...draft, from: this.#signer.address })) return receipt;
    throw isCancellation(receipt.transfer)
      ? new Cancelled(`order ${order} was cancelled`, receipt)
      : new OtherTerms(receipt);
  }

  /** Uses an order's number up, unless its payment comes first. The receipt proves either end, and it is safe to repeat. */
  async cancel(
    order: NumberedOrder["order"],
    { signal }: Abortable = {},
  ): Promise<{ cancelled: boolean; receipt: Receipt }> {
    const [receipt] = await this.#settle(
      { to: this.#signer.address, amount: "0", nonce: nonceOfOrder(order) },
      signal,
    );
    return { cancelled: isCancellation(receipt.transfer), receipt };
  }

  /** Changes the settings that are named, and waits until that is final. It takes the account's own key. */
  async set(change: Partial<Choice>, { signal, oldOrdersClosed }: SetOptions = {}): Promise<Receipt> {
    const [account, named] = [
      this.#signer.address,
      Object.entries(change).filter(([, value]) => value !== undefined),
    ];
    const own = await this.#client.account(account, { signal });
    const { settings } = own;
    const { takes_orders = false, tags_from, spending_key } = settings?.policy ?? {};
    let present: Choice = {
      orders: takes_orders,
      requireTag: typeof tags_from === "number",
      spendingKey: spending_key ?? null,
    };
    // A variable that is unset must not pass for the replacing of a stolen key.
    if (named.length === 0) throw new TypeError("no setting is given: for no spending key, give null");
    for (const [name, value] of named) {
      if (!(name in present)) throw new TypeError(`an account has no setting ${name}`);
      if (name !== "spendingKey" && typeof value !== "boolean")
        throw new TypeError(`${name} must be true or false`);
    }
    ensure(
      !change.spendingKey || spelled(change.spendingKey) !== account,
      "that is the account's own key: for no other, give null",
    );
    const isFirst = change.orders && !takes_orders && BigInt(settings?.orders ?? 0) === 0n;
    if (isFirst && oldOrdersClosed !== true && (await this.#hasOldOrders(own, signal)))
      throw new Problem("old_orders", OLD_ORDERS, false);
    // A node that lags proves old settings. The receipt of each change that it has missed then shows the next.
    for (let number = BigInt(settings?.changes ?? 0); ; number++) {
      const draft = changeOf(account, number, { ...present, ...Object.fromEntries(named) });
      // By chance, or the receipt of an equal change that has since been undone could pass for this one's.
      const [receipt, isOwn] = await this.#settle(
        { ...draft, to: payee(draft.to) },
        signal,
        Math.floor(256 * Math.random()),
      );
      if (isOwn) return receipt;
      present = choiceOf(receipt.transfer);
    }
  }

  /** Whether the genesis marks the account as having paid orders on the chain whose balances it took over. */
  async #hasOldOrders(own: AccountProof, signal: AbortSignal | undefined): Promise<boolean> {
    const isInGenesis = ({ number }: AccountProof) => number < this.#client.chain.genesis.state.accounts;
    if (!isInGenesis(own)) return false;
    const mark = addressOf(fromHex(hash("tessel/old-orders", address, own.account.address)));
    return this.#client.account(mark, { signal }).then(isInGenesis, (error) => {
      if (error instanceof Unavailable && error.code === "not_found") return false;
      throw error;
    });
  }

  /** The receipt of whichever transfer takes the draft's nonce, and whether this call has signed that. */
  async #settle(draft: Draft, signal: AbortSignal | undefined, longer?: number): Promise<[Receipt, boolean]> {
    checkNoDevWallet(this.#client.chain, draft.to);
    if (this.#room-- <= 0) await new Promise<void>((resume) => this.#queue.push(resume));
    const [bought, end] = withResolver();
    try {
      return await this.#rounds(draft, bought, signal, longer);
    } finally {
      end();
      if (this.#room++ < 0) this.#queue[this.#next++]!();
      if (2 * this.#next > this.#queue.length) [this.#queue, this.#next] = [this.#queue.slice(this.#next), 0];
    }
  }

  async #rounds(
    draft: Draft,
    ended: Promise<void>,
    signal: AbortSignal | undefined,
    longer?: number,
  ): Promise<[Receipt, boolean]> {
    const [client, slotMs] = [this.#client, this.#client.chain.genesis.slot_ms];
    const purchases = { opening: draft.to, record: String(BigInt(draft.nonce) / PAGE) };
    const [extras, awaited] = [new Set<Extra>(), new Set<Extra>()];
    const lacks = (code: string) => EXTRAS.get(code)?.find((each) => !extras.has(each));
    let news = await this.#hear(Infinity);
    // One crowded moment must not cost for ever.
    let bid = Date.now() - news.heardMs < slotMs ? news.feeNow : 0n;
    let signed: SignedTransfer | undefined;
    for (let refusals = 0, shortRounds = 0; ;) {
      await breathe();
      signal?.throwIfAborted();
      const [fee, present] = [this.#fee(extras, bid), Math.max(client.chain.slotNow(), news.slot)];
      if (signed?.transfer.fee !== String(fee) || signed.transfer.last_valid_slot <= present) {
        const last_valid_slot = present - (present % LIFE_SLOTS) + 2 * LIFE_SLOTS + (longer ?? 0);
        const payment = { ...draft, chain: client.chain.id, fee: String(fee), last_valid_slot };
        signed = await this.#signer.sign(payment, { maxFee: fee, changesSettings: longer !== undefined });
      }
      const answer = await client.offer(signed, (code) => lacks(code) !== undefined, { signal });
      if (!(answer instanceof Problem)) {
        const { fee, last_valid_slot } = answer.transfer;
        const isOwn =
          paysAs(answer.transfer, signed.transfer) &&
          fee === signed.transfer.fee &&
          last_valid_slot === signed.transfer.last_valid_slot;
        return [answer, isOwn];
      }
      const [{ code }, extra] = [answer, lacks(answer.code)];
      if (extra) {
        const [what, other] = [purchases[extra], this.#buying.get(purchases[extra])];
        if (other && !awaited.has(extra)) {
          awaited.add(extra);
          await within(2 * slotMs, other);
        } else {
          extras.add(extra);
          if (!other)
            this.#buying.set(
              what,
              ended.then(() => this.#buying.delete(what)),
            );
        }
        continue;
      }
      if (!PASSING.includes(code) && ++refusals === REFUSALS) throw answer;
      if (OUTDATED.includes(code)) {
        news = await this.#hear(slotMs / 4);
        // A node keeps an order for which the funds have run out. Once is not enough, since it may just have been paid.
        const isShort = code === "pending" && (news.balance ?? Infinity) < BigInt(draft.amount) + fee;
        shortRounds = isShort ? shortRounds + 1 : 0;
        if (shortRounds === 2) throw new Problem("insufficient_funds", SHORT, true);
        // What is to be cancelled may be waiting at that node, which gives its place only to a higher fee.
        const beating = code === "outbid" && isCancellation(signed.transfer) ? 2n * fee : 0n;
        bid = [bid, news.feeNow, beating].reduce((one, other) => (one > other ? one : other));
      }
      await within(slotMs / 10);
    }
  }

  #most(): bigint {
    const { least, opening } = this.#client.chainOf().epoch.parameters.fees;
    return this.#maxFee ?? 10n * (BigInt(least) + BigInt(opening));
  }

  /** The least, and what nodes have said is missing. So no payee is looked up. */
  #fee(extras: Set<Extra>, bid: bigint): bigint {
    const [{ least, opening }, most] = [this.#client.chainOf().epoch.parameters.fees, this.#most()];
    const openings = Number(extras.has("opening")) + 3 * Number(extras.has("record"));
    const needed = BigInt(least) + BigInt(openings) * BigInt(opening);
    if (needed > most)
      throw new RangeError(`the fee would be ${needed}, over ${most}: if that is meant, give maxFee`);
    return bid < needed ? needed : bid < most ? bid : most;
  }

  /** Asks the nodes unless it has within `ageMs`. That also brings the handovers that set the present fees. */
  async #hear(ageMs: number): Promise<News> {
    const [client, asked] = [this.#client, this.#news];
    const known = await asked;
    if (known && Date.now() - known.heardMs < ageMs) return known;
    const ask = async (): Promise<News> => {
      const signal = AbortSignal.timeout(client.chain.genesis.slot_ms);
      const [feeNow, proof] = await Promise.all([
        client.feeNow(2n ** 64n, { signal }).catch(() => 0n),
        client.account(this.#signer.address, { signal }).catch(() => undefined),
      ]);
      const slot = proof ? client.slotOf(proof.finality.header) : 0;
      const latest =
        known && known.slot > slot ? known : { slot, balance: proof && BigInt(proof.account.balance) };
      return { ...latest, feeNow, heardMs: Date.now() };
    };
    return this.#news === asked ? (this.#news = ask()) : this.#news!;
  }
}

function withResolver(): [Promise<void>, () => void] {
  let resolve = () => {};
  return [new Promise<void>((given) => (resolve = given)), resolve];
}

/** Waits this long, or until `sooner`. */
function within(ms: number, sooner?: Promise<unknown>): Promise<void> {
  return new Promise((resume) => {
    const timer = setTimeout(resume, ms);
    sooner?.then(() => resume(clearTimeout(timer)));
  });
}
