// Addresses as people enter them. What is signed, or read from a proof, has only the spelling in lower case.

import { fromBech32m, toBech32m } from "@exodus/bytes/bech32.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";

import { Invalid, address as Address, addressOf, encode, isAddress as isSpelledAddress } from "./encoding.js";
import { digitsOf, parse, struct, u64 } from "./encoding.js";

/** A wallet that knows only plain addresses refuses this prefix, and so cannot drop the tag. */
const TAGGED_PREFIX = "tslt";
const Tagged = struct({ to: Address, tag: u64 });

/** Bech32 may be all in capitals, as QR codes carry it, and never mixed. */
function folded(value: unknown): unknown {
  return typeof value === "string" && /^[A-Z0-9]+$/.test(value) ? value.toLowerCase() : value;
}

/** The one spelling of an address. Throws `Invalid` if it is mistyped. */
export function spelled(address: string): string {
  return parse(Address, folded(address));
}

/** Whether this is an address that can be paid: its checksum is correct, and its key is not of low order. */
export function isAddress(value: unknown): boolean {
  return isSpelledAddress(folded(value));
}

/** One string that holds an address and a tag, for a customer to copy. */
export function taggedAddress(address: string, tag: bigint | string): string {
  return toBech32m(TAGGED_PREFIX, encode(Tagged, { to: spelled(address), tag: digitsOf(tag, "a tag") }));
}

/** A payment's `to` and `tag`, from an address that is plain or tagged. Throws `Invalid` if it is mistyped. */
export function readPayee(text: string): { to: string; tag?: string } {
  const spelling = folded(text);
  if (typeof spelling !== "string" || !spelling.startsWith(`${TAGGED_PREFIX}1`)) return { to: spelled(text) };
  try {
    const { prefix, bytes } = fromBech32m(spelling);
    if (prefix === TAGGED_PREFIX && bytes.length === 40)
      return { to: addressOf(bytes.subarray(0, 32)), tag: String(bytesToNumberLE(bytes.subarray(32))) };
  } catch {
    // The library's error would not say what was expected.
  }
  throw new Invalid("expected a tagged address (tslt1...) with a correct checksum");
}
