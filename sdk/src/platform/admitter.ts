// A thread that checks validators' keys in batches, and marks those that pass. It never says that one fails: the main
// thread checks whatever is unmarked, and names the culprit.
//
// blst's bindings hash under the tag of votes only, so proofs of possession need another library. mcl starts
// asynchronously and keeps its settings in globals, neither of which matters in a thread of its own.

import { randomBytes } from "node:crypto";
import { workerData } from "node:worker_threads";

import { fromHex } from "@exodus/bytes/hex.js";
import { hash_to_field } from "@noble/curves/abstract/hash-to-curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import mcl from "mcl-wasm";

import { POSSESSION_TAG, isProper } from "../admission.js";
import type { Validator } from "../formats.js";

const BATCH = 16;
/** A batch with a false proof passes once in 2^64 times, as in blst. */
const WEIGHT_BYTES = 8;

const { validators, passed, taken } = workerData as {
  validators: Validator[];
  passed: Int32Array;
  taken: Int32Array;
};

await mcl.init(mcl.BLS12_381);
mcl.setETHserialization(true);
mcl.setMapToMode(mcl.IRTF);
mcl.verifyOrderG1(true);
mcl.verifyOrderG2(true);
const minusGenerator = mcl.neg(mcl.deserializeHexStrToG1(bls12_381.G1.Point.BASE.toHex(true)));

/** RFC 9380's `hash_to_curve`. Clearing the cofactor is linear, so it may come before the sum. */
function hashed(voteKey: string): mcl.G2 {
  const elements = hash_to_field(fromHex(voteKey), 2, { ...bls12_381.G2.defaults, DST: POSSESSION_TAG });
  const [one, other] = elements.map((parts) => {
    const element = new mcl.Fp2();
    element.setStr(parts.join(" "));
    return element.mapToG2();
  });
  return mcl.add(one!, other!);
}

function passes(batch: Validator[]): boolean {
  const [weights, proofs, loops] = [[] as mcl.Fr[], [] as mcl.G2[], [] as mcl.GT[]];
  for (const { vote_key, proof_of_possession, network_key } of batch) {
    const [key, proof, weight] = [new mcl.G1(), new mcl.G2(), new mcl.Fr()];
    try {
      key.deserializeHexStr(vote_key);
      proof.deserializeHexStr(proof_of_possession);
    } catch {
      // It is no point of the group.
      return false;
    }
    const isCanonical =
      key.serializeToHexStr() === vote_key && proof.serializeToHexStr() === proof_of_possession;
    if (key.isZero() || !isCanonical || !isProper(network_key)) return false;
    weight.setLittleEndian(randomBytes(WEIGHT_BYTES));
    weights.push(weight);
    proofs.push(proof);
    loops.push(mcl.millerLoop(mcl.mul(key, weight), hashed(vote_key)));
  }
  const signed = mcl.millerLoop(minusGenerator, mcl.mulVec(proofs, weights));
  return mcl.finalExp(loops.reduce((product, loop) => mcl.mul(product, loop), signed)).isOne();
}

for (let end; (end = validators.length - Atomics.add(taken, 0, BATCH)) > 0;) {
  const start = Math.max(end - BATCH, 0);
  if (passes(validators.slice(start, end))) for (let at = start; at < end; at++) Atomics.store(passed, at, 1);
}
