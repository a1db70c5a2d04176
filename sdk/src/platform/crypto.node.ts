// The arithmetic in native code: blst for certificates, and Node.js's own OpenSSL for wallets and hashes.

import { createPrivateKey, createPublicKey, hash, sign, verify } from "node:crypto";
import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";

import blst from "@chainsafe/blst";
import { sha256 } from "@noble/hashes/sha2.js";

import type { Crypto } from "./primitives.js";

export type Key = blst.PublicKey;

/** A thread takes as long to start as this many validators take to check without it. */
const FEW_VALIDATORS = 8;
const VALIDATORS_PER_THREAD = 50;
const MAX_THREADS = 8;

const base64url = (bytes: Uint8Array): string => Buffer.from(bytes).toString("base64url");
const jwkOf = (publicKey: Uint8Array) => ({ kty: "OKP", crv: "Ed25519", x: base64url(publicKey) });

export const crypto: Crypto<Key> = {
  // For the 65 bytes of a tree's node, making a Buffer costs more than native code saves.
  sha256,
  sha256Hex: (bytes) => hash("sha256", bytes),
  voteKey: (hex) => blst.PublicKey.fromHex(hex),

  claimsAtOnce: 16,
  areSigned(claims) {
    try {
      const sets = claims.map(({ keys, message, signature }) => ({
        msg: message,
        pk: blst.aggregatePublicKeys(keys),
        sig: blst.Signature.fromHex(signature),
      }));
      // The two flags refuse a sum that is the identity, and a signature outside the subgroup.
      if (sets.length === 1) return blst.verify(sets[0]!.msg, sets[0]!.pk, sets[0]!.sig, true, true);
      return blst.verifyMultipleAggregateSignatures(sets, true, true);
    } catch {
      // The library throws for what is not the one spelling of a point.
      return false;
    }
  },

  signerOf(seed, publicKey) {
    const key = createPrivateKey({ format: "jwk", key: { ...jwkOf(publicKey), d: base64url(seed) } });
    return (message) => sign(null, message, key);
  },

  checkerOf(publicKey) {
    const key = createPublicKey({ format: "jwk", key: jwkOf(publicKey) });
    return (message, signature) => verify(null, message, key, signature);
  },

  startAdmitting(validators) {
    if (validators.length <= FEW_VALIDATORS) return undefined;
    const shared = (length: number) => new Int32Array(new SharedArrayBuffer(4 * length));
    const workerData = { validators, passed: shared(validators.length), taken: shared(1) };
    const length = Math.min(
      Math.ceil(validators.length / VALIDATORS_PER_THREAD),
      availableParallelism(),
      MAX_THREADS,
    );
    const threads = Array.from({ length }, () =>
      new Worker(new URL("admitter.js", import.meta.url), { workerData, execArgv: [] }).on("error", (error) =>
        process.emitWarning(`validators' keys are checked slowly, since a thread failed: ${error}`),
      ),
    );
    return {
      hasPassed: (at) => Atomics.load(workerData.passed, at) === 1,
      ended: Promise.all(threads.map((thread) => new Promise((resolve) => thread.on("exit", resolve)))),
      stop: () => threads.forEach((thread) => void thread.terminate()),
    };
  },
};
