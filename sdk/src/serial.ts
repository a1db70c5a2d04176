// What a transfer is, by the range of its nonce.

import { ensure, hash, parse, u64 } from "./encoding.js";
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
export function nonceOfOrder(number: bigint | string): string {
  const order = BigInt(parse(u64, typeof number === "bigint" ? String(number) : number));
  ensure(order < FIRST.order, "an order's number is below 2^63");
  return String(FIRST.order + order);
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
