// Types that are described once, and give both the check of a value's JSON and its Borsh.

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";

/** A value is malformed, or a proof is false. */
export class Invalid extends Error {
  override name = "Invalid";
}

export function ensure(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Invalid(otherwise);
}

/** Appends the Borsh of a JSON value to `out`, or throws if it is not a `T`. */
export type Type<T> = ((value: unknown, out: number[] & { isOutline?: true }) => void) & { json?: T };
export type Json<Of> = Of extends { json?: infer T } ? T : never;

export function encode<T>(type: Type<T>, value: T): Uint8Array {
  const out: number[] = [];
  type(value, out);
  return Uint8Array.from(out);
}

export function parse<T>(type: Type<T>, value: unknown): T {
  type(value, []);
  return value as T;
}

/** `parse`, less the items of each `longList`. Parse those one by one, once it is proved that they belong. */
export function outline<T>(type: Type<T>, value: unknown): T {
  type(value, Object.assign([], { isOutline: true as const }));
  return value as T;
}

function append(bytes: Uint8Array, out: number[]): void {
  for (const byte of bytes) out.push(byte);
}

function littleEndian(value: bigint, size: number, out: number[]): void {
  ensure(value >= 0n && value < 1n << BigInt(8 * size), `${value} does not fit ${size} bytes`);
  for (let i = 0; i < size; i++, value >>= 8n) out.push(Number(value & 0xffn));
}

function integer(size: number): Type<number> {
  return (value, out) => {
    ensure(typeof value === "number" && Number.isSafeInteger(value), "expected a whole number");
    littleEndian(BigInt(value), size, out);
  };
}

export const u8 = integer(1);
export const u16 = integer(2);
export const u32 = integer(4);
export const time = integer(8);

export const u64: Type<string> = (value, out) => {
  ensure(typeof value === "string" && /^(0|[1-9][0-9]{0,19})$/.test(value), "expected a string of digits");
  littleEndian(BigInt(value), 8, out);
};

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
  ensure(
    typeof value === "string" && value.length <= 2 * maxBytes,
    `expected at most ${maxBytes} bytes in hex`,
  );
  ensure(value.length % 2 === 0 && /^[0-9a-f]*$/.test(value), "expected lower-case hex");
  return hexToBytes(value);
}

export function fixed(size: number): Type<string> {
  return (value, out) => {
    const raw = unhex(value, size);
    ensure(raw.length === size, `expected ${size} bytes`);
    append(raw, out);
  };
}

function counted(raw: Uint8Array, out: number[]): void {
  u32(raw.length, out);
  append(raw, out);
}

export function bytes(maxBytes: number): Type<string> {
  return (value, out) => counted(unhex(value, maxBytes), out);
}

export const text: Type<string> = (value, out) => {
  // Half of a surrogate pair has no UTF-8, and would be hashed as U+FFFD is.
  ensure(typeof value === "string" && !/\p{Surrogate}/u.test(value), "expected a string");
  counted(utf8ToBytes(value), out);
};

const PREFIX = "tsl";

export function addressOf(publicKey: Uint8Array): string {
  return bech32m.encode(PREFIX, bech32m.toWords(publicKey));
}

function keyOf(address: unknown): Uint8Array | undefined {
  if (typeof address !== "string" || address !== address.toLowerCase()) return undefined;
  const decoded = bech32m.decodeUnsafe(address);
  const key = decoded && decoded.prefix === PREFIX ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  return key && key.length === 32 ? key : undefined;
}

/** Whether anyone can sign for this key, by the rules of ZIP 215. */
function hasLowOrder(key: Uint8Array): boolean {
  try {
    return ed25519.Point.fromBytes(key, true).isSmallOrder();
  } catch {
    // It is no point at all, so nobody can.
    return false;
  }
}

/** Whether this is an address that can be paid: its checksum is correct, and its key is not of low order. */
export function isAddress(value: unknown): boolean {
  const key = keyOf(value);
  return key !== undefined && !hasLowOrder(key);
}

export const address: Type<string> = (value, out) => {
  const key = keyOf(value);
  ensure(key, "expected an address (tsl1...) with a correct checksum");
  append(key, out);
};

export function optional<T>(type: Type<T>): Type<T | null | undefined> {
  return (value, out) => {
    const present = value !== null && value !== undefined;
    out.push(present ? 1 : 0);
    if (present) type(value, out);
  };
}

/** A field that version 4 added. Where it is absent it has no Borsh, so version 3 keeps its bytes. */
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
  const inOrder = Object.entries(fields);
  return (value, out) => {
    const given = object(value);
    ensure(
      Object.keys(given).every((name) => Object.hasOwn(fields, name)),
      "an object has an unknown field",
    );
    for (const [name, type] of inOrder) type(given[name], out);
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
    out.push(position);
    type(fields, out);
  };
}

/** `domain` and then `value`: what is hashed or signed. */
export function inDomain<T>(domain: string, type: Type<T>, value: T): Uint8Array {
  return encode(struct({ domain: text, value: type as Type<unknown> }), { domain, value });
}

export function hash<T>(domain: string, type: Type<T>, value: T): string {
  return bytesToHex(sha256(inDomain(domain, type, value)));
}

export function same<T>(type: Type<T>, one: T, other: T): boolean {
  return bytesToHex(encode(type, one)) === bytesToHex(encode(type, other));
}
