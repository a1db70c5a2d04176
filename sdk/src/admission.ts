// The checks on a validator's keys, in a genesis or a handover. One rogue key could forge a quorum.

import { fromHex, toHex } from "@exodus/bytes/hex.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";

import { crypto } from "#crypto";

import { Invalid, ensure } from "./encoding.js";
import type { Validator } from "./formats.js";
import { type Key, isSigned } from "./platform/crypto.web.js";
import type { Threads } from "./platform/primitives.js";
import { type Steps, finish, paced } from "./steps.js";

export const POSSESSION_TAG = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/** Whether an X25519 key is the canonical spelling of a point of prime order. */
export function isProper(networkKey: string): boolean {
  const { Point } = ed25519;
  const { Fp } = Point;
  try {
    const u = Fp.fromBytes(fromHex(networkKey));
    return Point.fromBytes(Fp.toBytes(Fp.div(Fp.sub(u, 1n), Fp.add(u, 1n)))).isTorsionFree();
  } catch {
    // The library throws for a number of p or more, and for what is not on the curve.
    return false;
  }
}

function checkKeys({ vote_key, proof_of_possession, network_key }: Validator, number: number): void {
  ensure(isProper(network_key), `validator ${number} has an invalid network key`);
  let key: Key;
  try {
    key = bls12_381.G1.Point.fromHex(vote_key);
  } catch {
    throw new Invalid(`validator ${number} has an invalid key`);
  }
  ensure(!key.is0() && toHex(key.toBytes(true)) === vote_key, `validator ${number} has an invalid key`);
  const proved = isSigned(key, POSSESSION_TAG, fromHex(vote_key), proof_of_possession);
  ensure(proved, `validator ${number} has not proved that it holds its key`);
}

type Seats = [number, Validator][];

const threadsFor = (seats: Seats): Threads | undefined =>
  crypto.startAdmitting(seats.map(([, validator]) => validator));

/** Checks each validator that no other thread has passed, so a thread that fails only costs time. */
function* admitting(seats: Seats, threads: Threads | undefined): Steps<void> {
  try {
    for (const [at, [number, validator]] of seats.entries()) {
      yield;
      if (!threads?.hasPassed(at)) checkKeys(validator, number);
    }
  } finally {
    threads?.stop();
  }
}

/** It works from the first towards the threads, since it could not tell whether one that it waited for had died. */
export function admit(seats: Seats): void {
  finish(admitting(seats, threadsFor(seats)));
}

export async function admitAsync(seats: Seats): Promise<void> {
  const threads = threadsFor(seats);
  await threads?.ended;
  await paced(admitting(seats, threads));
}
