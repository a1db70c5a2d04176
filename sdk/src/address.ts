// Addresses as people enter them. What is signed, or read from a proof, has only the spelling in lower case.

import { address as Address, isAddress as isSpelledAddress, parse } from "./encoding.js";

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
