// Types that are described once, and give both the check of a value's JSON and its Borsh.

import { fromBech32m, toBech32m } from "@exodus/bytes/bech32.js";
import { fromHex, toHex } from "@exodus/bytes/hex.js";
import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";

import { crypto } from "#crypto";

/** A value is malformed, or a proof is false. */
export class Invalid extends Error {
  override name = "Invalid";
}

export function ensure(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Invalid(otherwise);
}

const DIGITS = Int8Array.from({ length: 128 }, (_, code) =>
  "0123456789abcdef".indexOf(String.fromCharCode(code)),
);
const digitAt = (hex: string, at: number): number => DIGITS[hex.charCodeAt(at)] ?? -1;

/** Borsh as it is written. A feed encodes every transfer of the chain, so one buffer serves for them all. */
class Out {
  bytes = new Uint8Array(4096);
  length = 0;
  isOutline = false;

  #reserve(size: number): void {
    if (this.length + size <= this.bytes.length) return;
    const written = this.bytes;
    this.bytes = new Uint8Array(2 * (this.length + size));
    this.bytes.set(written);
  }

  append(bytes: Uint8Array): void {
    this.#reserve(bytes.length);
    this.bytes.set(bytes, this.length);
    this.length += bytes.length;
  }

  /** False unless it is all lower-case hex. A receipt has a dozen hashes, and a library would allocate for each. */
  appendHex(hex: string): boolean {
    this.#reserve(hex.length / 2);
    for (let at = 0; at < hex.length; at += 2) {
      const byte = (digitAt(hex, at) << 4) | digitAt(hex, at + 1);
      if (byte < 0) return false;
      this.bytes[this.length++] = byte;
    }
    return true;
  }

  littleEndian(value: number, size: number): void {
    this.#reserve(size);
    for (let at = 0; at < size; at++, value = Math.floor(value / 256))
      this.bytes[this.length++] = value & 255;
  }
}

/** Appends the Borsh of a JSON value to `out`, or throws if it is not a `T`. */
export type Type<T> = ((value: unknown, out: Out) => void) & { json?: T };
export type Json<Of> = Of extends { json?: infer T } ? T : never;

/** It is taken while in use, since a value's getter could encode another. */
let idle: Out | undefined;

/** The bytes are good until the next call. */
function write<T>(type: Type<T>, value: unknown, prefix?: Uint8Array, isOutline = false): Uint8Array {
  const out = idle ?? new Out();
  idle = undefined;
  out.length = 0;
  out.isOutline = isOutline;
  if (prefix) out.append(prefix);
  type(value, out);
  idle = out;
  return out.bytes.subarray(0, out.length);
}

export function encode<T>(type: Type<T>, value: T): Uint8Array {
  return write(type, value).slice();
}

export function parse<T>(type: Type<T>, value: unknown): T {
  write(type, value);
  return value as T;
}

/** `parse`, less the items of each `longList`. Parse those one by one, once it is proved that they belong. */
export function outline<T>(type: Type<T>, value: unknown): T {
  write(type, value, undefined, true);
  return value as T;
}

/** Makes a JSON value and all inside it read-only, so that what was checked of it stays true. */
export function freeze<T>(value: T): T {
  if (typeof value === "object" && value !== null) Object.values(Object.freeze(value)).forEach(freeze);
  return value;
}

function integer(size: number): Type<number> {
  const limit = 256 ** size;
  return (value, out) => {
    ensure(typeof value === "number" && Number.isSafeInteger(value), "expected a whole number");
    if (value < 0 || value >= limit) throw new Invalid(`${value} does not fit ${size} bytes`);
    out.littleEndian(value, size);
  };
}

export const u8 = integer(1);
export const u16 = integer(2);
export const u32 = integer(4);
export const time = integer(8);

export const bool: Type<boolean> = (value, out) => {
  ensure(typeof value === "boolean", "expected true or false");
  u8(Number(value), out);
};

/** A number with no more digits is below 2^53. */
const SAFE_DIGITS = 15;

export const u64: Type<string> = (value, out) => {
  ensure(typeof value === "string" && /^(0|[1-9][0-9]{0,19})$/.test(value), "expected a string of digits");
  if (value.length <= SAFE_DIGITS) return out.littleEndian(Number(value), 8);
  const large = BigInt(value);
  ensure(large < 1n << 64n, `${value} does not fit 8 bytes`);
  out.littleEndian(Number(BigInt.asUintN(32, large)), 4);
  out.littleEndian(Number(large >> 32n), 4);
};

/** A whole number that a program gave, as the formats spell it. `String` would also take `[5]`, or a float that has lost digits. */
export function digitsOf(value: unknown, name: string): string {
  const isExact = typeof value === "string" || typeof value === "bigint" || Number.isSafeInteger(value);
  ensure(isExact, `give ${name} as a bigint or a string of digits`);
  return String(value);
}

export function versioned(...known: number[]): Type<number> {
  return (value, out) => {
    ensure(known.includes(value as number), `only version ${known.join(" or ")} is known`);
    u32(value, out);
  };
}

/** What a proof says that it is. This has no Borsh. */
export function kind<Name extends string>(name: Name): Type<Name> {
  return (value) => ensure(value === name, `expected the kind "${name}"`);
}

function unhex(value: unknown, maxBytes: number): Uint8Array {
  if (typeof value !== "string" || value.length > 2 * maxBytes)
    throw new Invalid(`expected at most ${maxBytes} bytes in hex`);
  ensure(value.length % 2 === 0 && /^[0-9a-f]*$/.test(value), "expected lower-case hex");
  return fromHex(value);
}

export function fixed(size: number): Type<string> {
  return (value, out) => {
    if (typeof value === "string" && value.length === 2 * size && out.appendHex(value)) return;
    unhex(value, size);
    throw new Invalid(`expected ${size} bytes`);
  };
}

function counted(raw: Uint8Array, out: Out): void {
  u32(raw.length, out);
  out.append(raw);
}

export function bytes(maxBytes: number): Type<string> {
  return (value, out) => counted(unhex(value, maxBytes), out);
}

export const text: Type<string> = (value, out) => {
  // Half of a surrogate pair has no UTF-8, and would be hashed as U+FFFD is.
  ensure(typeof value === "string" && !/\p{Surrogate}/u.test(value), "expected a string");
  counted(new TextEncoder().encode(value), out);
};

const PREFIX = "tsl";

export function addressOf(publicKey: Uint8Array): string {
  return toBech32m(PREFIX, publicKey);
}

function keyOf(address: unknown): Uint8Array | undefined {
  // The library refuses mixed case, so this rules out capitals.
  if (typeof address !== "string" || !address.startsWith(PREFIX)) return undefined;
  try {
    const { prefix, bytes } = fromBech32m(address);
    return prefix === PREFIX && bytes.length === 32 ? bytes : undefined;
  } catch {
    return undefined;
  }
}

/** ZIP 215 reads a point's y modulo p, and takes either sign of x. */
const yOf = (key: Uint8Array): bigint => ed25519.Point.Fp.create(BigInt.asUintN(255, bytesToNumberLE(key)));
const LOW_ORDER_YS = new Set(ED25519_TORSION_SUBGROUP.map((point) => yOf(fromHex(point))));

/** Whether anyone can sign for this key. */
const hasLowOrder = (key: Uint8Array): boolean => LOW_ORDER_YS.has(yOf(key));

/** Whether this is an address that can be paid: its checksum is correct, and its key is not of low order. */
export function isAddress(value: unknown): boolean {
  const key = keyOf(value);
  return key !== undefined && !hasLowOrder(key);
}

export const address: Type<string> = (value, out) => {
  const key = keyOf(value);
  ensure(key, "expected an address (tsl1...) with a correct checksum");
  out.append(key);
};

export function optional<T>(type: Type<T>): Type<T | null | undefined> {
  return (value, out) => {
    const present = value !== null && value !== undefined;
    u8(present ? 1 : 0, out);
    if (present) type(value, out);
  };
}

/** A field that a later version added. Where it is absent it has no Borsh, so earlier values keep their bytes. */
export function added<T>(type: Type<T>): Type<T | null | undefined> {
  return (value, out) => {
    if (value !== null && value !== undefined) type(value, out);
  };
}

export function list<T>(type: Type<T>, maxItems = Infinity): Type<T[]> {
  return (value, out) => {
    ensure(Array.isArray(value), "expected an array");
    ensure(value.length <= maxItems, `expected at most ${maxItems} items`);
    u32(value.length, out);
    for (const item of value) type(item, out);
  };
}

/** A list that can be long in a true proof, so that a false one could take seconds to parse. */
export function longList<T>(type: Type<T>): Type<T[]> {
  const whole = list(type);
  return (value, out) => whole(out.isOutline && Array.isArray(value) ? [] : value, out);
}

type Fields = Record<string, Type<unknown>>;
type MayBeAbsent<F> = { [K in keyof F]: null extends Json<F[K]> ? K : never }[keyof F];
type Struct<F> = { [K in Exclude<keyof F, MayBeAbsent<F>>]: Json<F[K]> } & {
  [K in MayBeAbsent<F>]?: Json<F[K]>;
};

function object(value: unknown): Record<string, unknown> {
  ensure(typeof value === "object" && value !== null && !Array.isArray(value), "expected an object");
  return value as Record<string, unknown>;
}

export function struct<F extends Fields>(fields: F): Type<Struct<F>> {
  const [names, types] = [Object.keys(fields), Object.values(fields)];
  const known = new Set(names);
  return (value, out) => {
    const given = object(value);
    for (const name of Object.keys(given)) ensure(known.has(name), "an object has an unknown field");
    for (let at = 0; at < names.length; at++) types[at]!(given[names[at]!], out);
  };
}

export function variants<V extends Record<string, Fields>>(
  kinds: V,
): Type<{ [K in keyof V]: { kind: K } & Struct<V[K]> }[keyof V]> {
  const [names, types] = [Object.keys(kinds), Object.values(kinds).map(struct)];
  return (value, out) => {
    const { kind, ...fields } = object(value);
    const position = names.findIndex((name) => name === kind);
    const type = types[position];
    ensure(type, "an object has an unknown kind");
    u8(position, out);
    type(fields, out);
  };
}

const prefixes = new Map<string, Uint8Array>();

function prefixOf(domain: string): Uint8Array {
  let prefix = prefixes.get(domain);
  if (!prefix) prefixes.set(domain, (prefix = encode(text, domain)));
  return prefix;
}

/** `domain` and then `value`: what is hashed or signed. */
export function inDomain<T>(domain: string, type: Type<T>, value: T): Uint8Array {
  return write(type, value, prefixOf(domain)).slice();
}

export function hash<T>(domain: string, type: Type<T>, value: T): string {
  return crypto.sha256Hex(write(type, value, prefixOf(domain)));
}

export function same<T>(type: Type<T>, one: T, other: T): boolean {
  return toHex(write(type, one)) === toHex(write(type, other));
}
