import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import { isAddress, spelled } from "./address.js";
import type { Chain } from "./chain.js";
import { addressOf, ensure, hash, u32 } from "./encoding.js";
import { type SignedTransfer, type Transfer, transferId } from "./formats.js";

/** A wallet knows no genesis. This is ten times the fee for a new account, on a chain with the default fees. */
const MOST_FEE = 110n;

/** The development wallets that this process has made. Their addresses look like any other. */
const derived = new Set<string>();

export function isDevelopment(chain: Chain): boolean {
  return chain.genesis.name === "devnet";
}

/** Throws `Invalid` if one of these is a development wallet's, and the chain is not a development chain. */
export function checkNoDevWallet(chain: Chain, ...addresses: string[]): void {
  ensure(
    isDevelopment(chain) || !addresses.some((address) => derived.has(address)),
    "anyone can derive a development wallet's key, so it works only on a chain that is named devnet",
  );
}

/** The one spelling of a recipient. Throws `Invalid` unless it can be paid. */
export function payee(address: string): string {
  ensure(isAddress(address), "the recipient is mistyped, or is a key for which anyone can sign");
  return spelled(address);
}

/** A secret key. It is held in a private field, which neither JSON nor a log shows. */
export class Wallet {
  readonly address: string;
  readonly #seed: Uint8Array;

  /** From 32 random bytes, or from the text of a key file that `tessel wallet new` wrote. */
  constructor(seed: Uint8Array | string) {
    // The hex decoder's own error would quote the secret.
    ensure(
      typeof seed !== "string" || /^[0-9a-f]{64}$/i.test(seed.trim()),
      "that is not the text of a key file",
    );
    this.#seed = typeof seed === "string" ? hexToBytes(seed.trim()) : Uint8Array.from(seed);
    this.address = addressOf(ed25519.getPublicKey(this.#seed));
  }

  /** Development wallet `number`. Anyone can derive its key, so a client refuses it on any other chain. */
  static dev(number: number): Wallet {
    const wallet = new Wallet(hash("tessel/dev-wallet", u32, number));
    derived.add(wallet.address);
    return wallet;
  }

  /**
   * Throws `Invalid` for a mistyped address, a key of low order or an impossible number. A fee is burned in full, so
   * one over `maxFee` throws `RangeError`.
   */
  sign(payment: Omit<Transfer, "from">, { maxFee = MOST_FEE }: { maxFee?: bigint } = {}): SignedTransfer {
    const transfer = { ...payment, to: payee(payment.to), from: this.address };
    const id = transferId(transfer);
    if (!(BigInt(transfer.fee) <= maxFee))
      throw new RangeError(`the fee of ${transfer.fee} is over ${maxFee}: if that is meant, give maxFee`);
    return { transfer, signature: bytesToHex(ed25519.sign(hexToBytes(id), this.#seed)) };
  }
}
