// A genesis of any size, whose validators' secrets are known.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import { POSSESSION_TAG } from "../src/admission.js";
import { hash, u32 } from "../src/encoding.js";
import type { Genesis, Validator } from "../src/formats.js";
import { readVectors } from "./pinned.js";

const { G1, G2 } = bls12_381;

/** Small secrets sign quickly, and cost as much to verify as any. */
export const secretOf = (number: number) => BigInt(1000 + number * number);

function founder(number: number): Validator {
  const key = G1.Point.BASE.multiplyUnsafe(secretOf(number)).toBytes(true);
  return {
    name: `validator ${number}`,
    vote_key: bytesToHex(key),
    proof_of_possession: G2.hashToCurve(key, { DST: POSSESSION_TAG })
      .multiplyUnsafe(secretOf(number))
      .toHex(true),
    network_key: bytesToHex(x25519.getPublicKey(hexToBytes(hash("", u32, number)))),
  };
}

export function genesisOf(length: number): Genesis {
  return {
    ...readVectors("vectors-4.json").genesis,
    validators: Array.from({ length }, (_, number) => founder(number)),
  };
}
