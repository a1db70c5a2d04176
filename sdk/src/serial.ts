// What a transfer is, by the range of its nonce.

import { digitsOf, ensure, hash, parse, u64 } from "./encoding.js";
import { type Account, Hash, type Settings, type Transfer, transferId } from "./formats.js";

const FIRST = { plain: 0n, change: 1n << 62n, order: 1n << 63n };

/** A place in one of a sender's three series: its plain transfers, its changes of settings, and its orders. */
export interface Serial {
  series: keyof typeof FIRST;
  number: bigint;
}

export function serialOf({ nonce }: Pick<Transfer, "nonce">): Serial {
  const value = BigInt(nonce);
  const series = value >= FIRST.order ? "order" : value >= FIRST.change ? "change" : "plain";
  return { series, number: value - FIRST[series] };
}

/** The nonce of the transfer that pays this order. Throws `Invalid` unless its number is from 0 to 2^63 − 1. */
export function nonceOfOrder(number: bigint | number | string): string {
  const order = BigInt(parse(u64, digitsOf(number, "an order's number")));
  ensure(order < FIRST.order, "an order's number is below 2^63");
  return String(FIRST.order + order);
}

type Terms = Pick<Transfer, "from" | "nonce" | "to" | "amount" | "tag">;

/** Whether two transfers are signings of one payment. Their fees and last valid slots may differ. */
export function paysAs(one: Terms, other: Terms): boolean {
  return (["from", "nonce", "to", "amount", "tag"] as const).every(
    (name) => (one[name] ?? null) === (other[name] ?? null),
  );
}

/** Whether an order's transfer only uses its number up. */
export function isCancellation(transfer: Terms): boolean {
  return serialOf(transfer).series === "order" && transfer.to === transfer.from && transfer.amount === "0";
}

/** An account's settings, as its owner chooses them. */
export interface Choice {
  /** Whether it takes numbered orders. */
  orders: boolean;
  /** Whether the chain refuses transfers to it that have no tag. */
  requireTag: boolean;
  /** The address of a key that may pay from it too. */
  spendingKey: string | null;
}

/** The terms of an account's change of this number. */
export function changeOf(
  account: string,
  number: bigint,
  { orders, requireTag, spendingKey }: Choice,
): Omit<Terms, "from"> {
  const tag = String((orders ? 1 : 0) + (requireTag ? 2 : 0));
  return { to: spendingKey ?? account, amount: "0", tag, nonce: String(FIRST.change + number) };
}

export function choiceOf({ from, to, tag }: Terms): Choice {
  return {
    orders: Number(tag) % 2 === 1,
    requireTag: Number(tag) >= 2,
    spendingKey: to === from ? null : to,
  };
}

/** What is signed. Only a plain transfer's is its id, so a wallet that knows no other kind cannot be made to sign one. */
export function messageOf(transfer: Transfer): string {
  const id = transferId(transfer);
  return serialOf(transfer).series === "plain" ? id : hash("tessel/numbered", Hash, id);
}

/** How many transfers of each series an account has made. */
export function countsOf(
  { nonce }: Pick<Account, "nonce">,
  settings?: Settings | null,
): Record<Serial["series"], bigint> {
  return {
    plain: BigInt(nonce),
    change: BigInt(settings?.changes ?? 0),
    order: BigInt(settings?.orders ?? 0),
  };
}

/** Whether the sender has used this transfer's nonce. No count tells that of an order, so then it is undefined. */
export function hasUsed(
  { account, settings }: { account: Account; settings?: Settings | null | undefined },
  transfer: Pick<Transfer, "nonce">,
): boolean | undefined {
  const { series, number } = serialOf(transfer);
  return series === "order" ? undefined : countsOf(account, settings)[series] > number;
}
