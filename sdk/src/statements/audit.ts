// Checks that a list of transfers leads from one proved balance to another. There is no IO here.
//
// Nonces and the count of orders leave no room to drop a payment by the account, and the balance then fixes the sum of
// those to it. Each entry is proved and comes once. So all that a list can lack is transfers to the account of amount 0.

import { ensure } from "../encoding.js";
import type { Account, Receipt, Settings } from "../formats.js";
import { countsOf, serialOf } from "../serial.js";

/** Some accounts after one final block. */
export interface Standing {
  height: number;
  /** When that block's beat began. */
  time: Date;
  /** How many accounts the chain had. */
  opened: number;
  /** By address, with the order in which each was opened. That an address has none is the node's word. */
  accounts: Record<string, Account & { number: number; settings?: Settings }>;
}

export interface Entry {
  receipt: Receipt;
  /** When its block's beat began. */
  time: Date;
}

/** A transfer, as it bears on one account. */
export interface Posting extends Entry {
  /** The sender or the recipient, just after the transfer. */
  account: Account;
  /** The number of the order that this account has paid or cancelled by it. */
  order?: bigint;
}

/** The transfers of some accounts in the blocks after `opening` and up to `closing`, oldest first. */
export interface AccountStatement {
  opening: Standing;
  postings: Posting[];
  closing: Standing;
}

/** Accounts are numbered as they open, and never close. So another proof shows which were wrongly left out of this one. */
export function hiddenIn(standing: Standing, other: Standing): string[] {
  const existing = Object.values(other.accounts).filter(({ number }) => number < standing.opened);
  return existing.map(({ address }) => address).filter((address) => !standing.accounts[address]);
}

function sumsOf({ accounts }: Standing, address: string): { balance: bigint } & ReturnType<typeof countsOf> {
  const { balance = "0", nonce = "0", settings } = accounts[address] ?? {};
  return { balance: BigInt(balance), ...countsOf({ nonce }, settings) };
}

export class Audit {
  readonly postings: Posting[] = [];
  readonly #opening: Standing;
  readonly #running: Map<string, ReturnType<typeof sumsOf>>;
  #last: { height: number; index: number };

  constructor(addresses: string[], opening: Standing) {
    this.#opening = opening;
    this.#running = new Map(addresses.map((address) => [address, sumsOf(opening, address)]));
    this.#last = { height: opening.height, index: Infinity };
  }

  /** Takes the next entry, which has been verified. It makes a posting for each of the accounts that it names. */
  add(entry: Entry): void {
    const { transfer, index, finality } = entry.receipt;
    const [{ height }, last] = [finality.header, this.#last];
    ensure(
      height > last.height || (height === last.height && index > last.index),
      "a transfer is out of order",
    );
    this.#last = { height, index };
    const named = [...new Set([transfer.from, transfer.to])].filter((address) => this.#running.has(address));
    ensure(named.length > 0, "a transfer is of another account");
    const { series, number } = serialOf(transfer);
    for (const address of named) {
      const sums = this.#running.get(address)!;
      if (address === transfer.from) {
        sums.balance -= BigInt(transfer.amount) + BigInt(transfer.fee);
        const isNext = number === sums[series]++ || series === "order";
        ensure(isNext && sums.balance >= 0n, "a transfer is left out");
      }
      if (address === transfer.to) sums.balance += BigInt(transfer.amount);
      this.postings.push({
        ...entry,
        account: { address, balance: String(sums.balance), nonce: String(sums.plain) },
        ...(address === transfer.from && series === "order" && { order: number }),
      });
    }
  }

  close(closing: Standing): AccountStatement {
    const opening = this.#opening;
    ensure(this.#last.height <= closing.height, "a transfer is later than the closing balance");
    ensure(
      hiddenIn(opening, closing).length + hiddenIn(closing, opening).length === 0,
      "an account is left out",
    );
    for (const [address, sums] of this.#running) {
      const proved = sumsOf(closing, address);
      const names = ["balance", "plain", "change", "order"] as const;
      ensure(
        names.every((name) => sums[name] === proved[name]),
        "a transfer is left out",
      );
    }
    return { opening, postings: this.postings, closing };
  }
}
