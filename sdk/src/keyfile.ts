// Key files that have a password. docs/protocol/formats.md specifies them.

import { fromHex, toHex } from "@exodus/bytes/hex.js";
import { scryptAsync } from "@noble/hashes/scrypt.js";
import { sha256 } from "@noble/hashes/sha2.js";

import { Invalid, ensure } from "./encoding.js";
import { Wallet } from "./wallet.js";

/** Beyond this a file is damaged, and would exhaust the memory or never open. */
const MAX_SCRYPT_BYTES = 2 ** 31;
const DAMAGED = "that key file is damaged; restore it from a backup";

/** The wallet in the text of a key file, whether or not that has a password. Throws `Invalid` if it is wrong. */
export async function openWallet(text: string, password = ""): Promise<Wallet> {
  if (!text.trim().startsWith("{")) return new Wallet(text);
  try {
    return await decrypt(
      text.trim(),
      password
        .normalize("NFKD")
        .replace(/\p{Cc}/gu, "")
        .trim(),
    );
  } catch (error) {
    // A parser's own error could quote the file.
    throw error instanceof Invalid ? error : new Invalid(DAMAGED);
  }
}

async function decrypt(text: string, password: string): Promise<Wallet> {
  const { kind, address, crypto: sealed } = JSON.parse(text);
  ensure(kind !== "share", "that is one share of a key, which signs only through `tessel transfer sign`");
  ensure(kind === "wallet", "that is not the text of a key file");
  ensure(password !== "", "that key file has a password, and none was given");
  const { subtle } = globalThis.crypto;
  ensure(subtle, "a browser decrypts only in a page that is served over HTTPS");
  const { kdf, checksum, cipher } = sealed;
  const { n, r, p, salt } = kdf.params;
  ensure(kdf.function === "scrypt" && 128 * n * r * p <= MAX_SCRYPT_BYTES, DAMAGED);
  const stretched = await scryptAsync(password, fromHex(salt), { N: n, r, p, dkLen: 32 });
  const message = Uint8Array.from(fromHex(cipher.message));
  const sum = sha256.create().update(stretched.subarray(16)).update(message).digest();
  ensure(toHex(sum) === checksum.message, "that is not the key file's password");
  const key = await subtle.importKey("raw", stretched.slice(0, 16), "AES-CTR", false, ["decrypt"]);
  const counter = Uint8Array.from(fromHex(cipher.params.iv));
  const seed = await subtle.decrypt({ name: "AES-CTR", counter, length: 128 }, key, message);
  const wallet = new Wallet(new Uint8Array(seed));
  ensure(wallet.address === address, DAMAGED);
  return wallet;
}
