import { fromHex, toHex } from "@exodus/bytes/hex.js";
import { ed25519 } from "@noble/curves/ed25519.js";

import { crypto } from "#crypto";

import { isAddress, readPayee, spelled } from "./address.js";
import type { Chain } from "./chain.js";
import { devWalletsLike } from "./dev-endings.js";
import { address as Address, addressOf, encode, ensure, hash, u32 } from "./encoding.js";
import { type SignedTransfer, type Transfer } from "./formats.js";
import { messageOf, serialOf } from "./serial.js";

/** A wallet knows no genesis. This is ten times the fee for a new account, on a chain with the default fees. */
const MOST_FEE = 110n;

/** The development wallets that this process has made. Their addresses look like any other. */
const derived = new Set<string>();
/** The chain of the published test vectors, whose transfers are between those wallets. */
const VECTORS_CHAIN = "fixture";

const devSeed = (number: number): string => hash("tessel/dev-wallet", u32, number);

/** Addresses get copied from a devnet, so its wallets are known though nobody has made them here. */
function isFunded(address: string): boolean {
  return devWalletsLike(address).some((number) => new Wallet(devSeed(number)).address === address);
}

export function isDevelopment(chain: Chain): boolean {
  return chain.genesis.name === "devnet";
}

/** Throws `Invalid` if one of these is a development wallet's, and the chain is not a development chain. */
export function checkNoDevWallet(chain: Chain, ...addresses: string[]): void {
  const isPublic = (address: string) =>
    derived.has(address) || (chain.genesis.name !== VECTORS_CHAIN && isFunded(address));
  ensure(
    isDevelopment(chain) || !addresses.some(isPublic),
    "anyone can derive a development wallet's key, so it works only on a chain that is named devnet",
  );
}

/** The one spelling of a recipient. Throws `Invalid` unless it can be paid. */
export function payee(address: string): string {
  ensure(isAddress(address), "the recipient is mistyped, or is a key for which anyone can sign");
  return spelled(address);
}

/** The same terms with a plain address, and with the tag that theirs may carry. Throws `Invalid` if it has another. */
export function withPayee<T extends { to: string; tag?: string | null | undefined }>(
  terms: T,
): T & { tag?: T["tag"] | string } {
  const { to, tag } = /^tslt1/i.test(terms.to) ? readPayee(terms.to) : { to: terms.to, tag: undefined };
  ensure(
    tag === undefined || (terms.tag ?? tag) === tag,
    `the address carries the tag ${tag}, and another was given too`,
  );
  return { ...terms, to: payee(to), ...(tag && { tag }) };
}

type Payment = Omit<Transfer, "from">;
/** `account` is one whose spending key signs. */
type Limit = { maxFee?: bigint; changesSettings?: boolean; account?: string };

/** What a client and a queue sign with: a `Wallet`, or a `RemoteWallet`. */
export interface Signer {
  readonly address: string;
  /** Whether it signs with the account's spending key, which must leave a reserve. */
  readonly isSpendingKey?: boolean;
  sign(payment: Payment, limit?: Limit): SignedTransfer | Promise<SignedTransfer>;
}

/** The transfer, and the bytes to sign for it. */
function prepared(
  key: string,
  payment: Payment,
  limit: Limit,
): [Omit<SignedTransfer, "signature">, Uint8Array] {
  const { maxFee = MOST_FEE, changesSettings = false, account = key } = limit;
  const transfer = { ...withPayee(payment), from: account };
  ensure(!changesSettings || account === key, "only the account's own key can change its settings");
  const message = messageOf(transfer);
  ensure(
    changesSettings || serialOf(transfer).series !== "change",
    "that nonce would change the account's settings, and is no payment's",
  );
  if (!(BigInt(transfer.fee) <= maxFee))
    throw new RangeError(`the fee of ${transfer.fee} is over ${maxFee}: if that is meant, give maxFee`);
  return [{ transfer, ...(account !== key && { signer: key }) }, fromHex(message)];
}

function spending(key: Signer, from: string): Signer {
  const account = spelled(from);
  return {
    address: account,
    isSpendingKey: account !== key.address,
    sign: (payment, limit) => key.sign(payment, { ...limit, account }),
  };
}

/** A secret key. It is held in a private field, which neither JSON nor a log shows. */
export class Wallet {
  readonly address: string;
  readonly #seed: Uint8Array;
  #sign: ((id: Uint8Array) => Uint8Array) | undefined;

  /** From 32 random bytes, or from the text of a key file that `tessel wallet new` wrote. */
  constructor(seed: Uint8Array | string) {
    ensure(
      typeof seed !== "string" || !seed.includes('"crypto"'),
      "that key file is encrypted: use openWallet",
    );
    // The hex decoder's own error would quote the secret.
    ensure(
      typeof seed !== "string" || /^[0-9a-f]{64}$/i.test(seed.trim()),
      "that is not the text of a key file",
    );
    this.#seed = typeof seed === "string" ? fromHex(seed.trim()) : Uint8Array.from(seed);
    this.address = addressOf(ed25519.getPublicKey(this.#seed));
  }

  /** Development wallet `number`. Anyone can derive its key, so a client refuses it on any other chain. */
  static dev(number: number): Wallet {
    const wallet = new Wallet(devSeed(number));
    derived.add(wallet.address);
    return wallet;
  }

  /**
   * Throws `Invalid` for a mistyped address, a key of low order or an impossible number. A fee is burned in full, so
   * one over `maxFee` throws `RangeError`.
   */
  sign(payment: Payment, limit: Limit = {}): SignedTransfer {
    const [unsigned, id] = prepared(this.address, payment, limit);
    this.#sign ??= crypto.signerOf(this.#seed, encode(Address, this.address));
    return { ...unsigned, signature: toHex(this.#sign(id)) };
  }

  /** Signs for the account whose spending key this is. */
  spendingFrom(account: string): Signer {
    return spending(this, account);
  }
}

/** Makes a plain Ed25519 signature over the 32 bytes of `id`, which for an order are a hash of its id. The transfer comes along for a policy to look at. */
export type SignId = (id: Uint8Array, transfer: Readonly<Transfer>) => Promise<Uint8Array>;

/** A key that is held elsewhere, as by a KMS or an HSM. */
export class RemoteWallet {
  readonly address: string;
  readonly #signId: SignId;
  readonly #isSigned: (id: Uint8Array, signature: Uint8Array) => boolean;

  /** `addressOf(publicKey)` gives the address of a key's 32 bytes. */
  constructor(address: string, signId: SignId) {
    [this.address, this.#signId] = [spelled(address), signId];
    this.#isSigned = crypto.checkerOf(encode(Address, this.address));
  }

  /** As `Wallet.sign`. It also throws if the signature that comes back is not this address's. */
  async sign(payment: Payment, limit: Limit = {}): Promise<SignedTransfer> {
    const [unsigned, id] = prepared(this.address, payment, limit);
    const signature = await this.#signId(id.slice(), { ...unsigned.transfer });
    if (!(signature instanceof Uint8Array && signature.length === 64 && this.#isSigned(id, signature)))
      throw new Error(`the signer did not return the 64 bytes of an Ed25519 signature by ${this.address}`);
    return { ...unsigned, signature: toHex(signature) };
  }

  /** Signs for the account whose spending key this is. */
  spendingFrom(account: string): Signer {
    return spending(this, account);
  }
}
