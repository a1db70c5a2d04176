import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import { addressOf, ensure, hash, isAddress, u32 } from "./encoding.js";
import { type SignedTransfer, type Transfer, transferId } from "./formats.js";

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

  /** Development wallet `number`. Anyone can derive its key, so it must never hold real money. */
  static dev(number: number): Wallet {
    return new Wallet(hash("tessel/dev-wallet", u32, number));
  }

  /** Throws `Invalid` for a mistyped address, a key of low order or an impossible number. */
  sign(payment: Omit<Transfer, "from">): SignedTransfer {
    ensure(isAddress(payment.to), "the recipient is mistyped, or is a key for which anyone can sign");
    const transfer = { ...payment, from: this.address };
    return { transfer, signature: bytesToHex(ed25519.sign(hexToBytes(transferId(transfer)), this.#seed)) };
  }
}
