// The arithmetic in plain JavaScript, for browsers.

import { toHex } from "@exodus/bytes/hex.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";

import type { Crypto } from "./primitives.js";

const bls = bls12_381.longSignatures;
export type Key = ReturnType<typeof bls.getPublicKey>;

const SIGNATURE_TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

export function isSigned(key: Key, tag: string, message: Uint8Array, signature: string): boolean {
  try {
    const point = bls12_381.G2.Point.fromHex(signature);
    return toHex(point.toBytes(true)) === signature && bls.verify(point, bls.hash(message, tag), key);
  } catch {
    // The library throws for what is no point of the group, and for the identity.
    return false;
  }
}

export const crypto: Crypto<Key> = {
  sha256,
  sha256Hex: (bytes) => toHex(sha256(bytes)),

  voteKey(hex) {
    const { Point } = bls12_381.G1;
    const { Fp } = Point;
    const [flagged, xBits] = [BigInt(`0x${hex}`), 381n];
    const x = flagged & ((1n << xBits) - 1n);
    const y = Fp.sqrt(Fp.add(Fp.mul(Fp.sqr(x), x), 4n));
    const isLarger = ((flagged >> xBits) & 1n) === 1n;
    return Point.fromAffine({ x, y: 2n * y > Fp.ORDER === isLarger ? y : Fp.neg(y) });
  },

  claimsAtOnce: 1,
  areSigned: (claims) =>
    claims.every(({ keys, message, signature }) => {
      const sum = keys.reduce((sum, key) => sum.add(key));
      return isSigned(sum, SIGNATURE_TAG, message, signature);
    }),

  signerOf: (seed) => (message) => ed25519.sign(message, seed),
  checkerOf: (publicKey) => (message, signature) => ed25519.verify(signature, message, publicKey),
  startAdmitting: () => undefined,
};
