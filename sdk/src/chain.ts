// A checked genesis, and the validators' signatures that can be checked against it.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import { slotOf } from "./calendar.js";
import { Invalid, ensure, hash, inDomain, parse, struct } from "./encoding.js";
import { Certificate, type Checkpoint, type Cursor, Genesis, Hash, Statement } from "./formats.js";

const bls = bls12_381.longSignatures;
type Key = ReturnType<typeof bls.getPublicKey>;

const SIGNATURE_TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/** A block's receipts share a certificate, and a pairing is slow here, so the latest are remembered. */
const REMEMBERED_CERTIFICATES = 256;

function isSigned(key: Key, tag: string, message: Uint8Array, signature: string): boolean {
  try {
    const point = bls12_381.G2.Point.fromHex(signature);
    return bytesToHex(point.toBytes(true)) === signature && bls.verify(point, bls.hash(message, tag), key);
  } catch {
    // The library throws for what is no point of the group, and for the identity.
    return false;
  }
}

function provedKey({ vote_key, proof_of_possession }: Genesis["validators"][number], number: number): Key {
  let key: Key;
  try {
    key = bls12_381.G1.Point.fromHex(vote_key);
  } catch {
    throw new Invalid(`validator ${number} has an invalid key`);
  }
  ensure(!key.is0() && bytesToHex(key.toBytes(true)) === vote_key, `validator ${number} has an invalid key`);
  const proved = isSigned(key, POSSESSION_TAG, hexToBytes(vote_key), proof_of_possession);
  ensure(proved, `validator ${number} has not proved that it holds its key`);
  return key;
}

/** A key that has passed `provedKey` before. This leaves out the check of its subgroup, which costs the most. */
function knownKey(voteKey: string): Key {
  const { Point } = bls12_381.G1;
  const { Fp } = Point;
  const [flagged, xBits] = [BigInt(`0x${voteKey}`), 381n];
  const x = flagged & ((1n << xBits) - 1n);
  const y = Fp.sqrt(Fp.add(Fp.mul(Fp.sqr(x), x), 4n));
  const isLarger = ((flagged >> xBits) & 1n) === 1n;
  return Point.fromAffine({ x, y: 2n * y > Fp.ORDER === isLarger ? y : Fp.neg(y) });
}

/** Whether an X25519 key is the canonical spelling of a point of prime order. */
function isProper(networkKey: string): boolean {
  const { Point } = ed25519;
  const { Fp } = Point;
  try {
    const u = Fp.fromBytes(hexToBytes(networkKey));
    return Point.fromBytes(Fp.toBytes(Fp.div(Fp.sub(u, 1n), Fp.add(u, 1n)))).isTorsionFree();
  } catch {
    // The library throws for a number of p or more, and for what is not on the curve.
    return false;
  }
}

export class Chain {
  readonly genesis: Genesis;
  readonly id: string;
  readonly size: number;
  readonly quorum: number;
  /** The genesis as a checkpoint. */
  readonly origin: Checkpoint;
  readonly #keys: Key[];
  readonly #signed = new Set<string>();

  /**
   * Accepts the parsed JSON of a genesis. This checks a signature for each validator, which takes most of a
   * minute for 1,200. `checkedId` skips that: it is the `id` of a chain that was made without it, by you or by
   * someone you trust. Never take it from a node or from the file itself, since one rogue key can forge a quorum.
   */
  constructor(json: unknown, { checkedId }: { checkedId?: string } = {}) {
    this.genesis = parse(Genesis, json);
    const { validators, slot_ms, blocks_per_slot, fees } = this.genesis;
    this.id = hash("tessel/genesis", Genesis, this.genesis);
    this.size = validators.length;
    this.quorum = Math.ceil((2 * this.size) / 3);
    this.origin = { round: 0, hash: this.id };
    ensure(this.size >= 1 && this.size <= 2048, "a genesis lists 1 to 2,048 validators");
    ensure(slot_ms >= 50 && slot_ms <= 3_600_000, "a slot lasts from 50 ms to an hour");
    ensure(blocks_per_slot >= 1 && blocks_per_slot <= 4, "a slot holds 1 to 4 blocks");
    ensure(BigInt(fees.least) + BigInt(fees.opening) < 1n << 64n, "the fees add up to 2^64 or more");
    for (const field of ["name", "vote_key", "network_key"] as const) {
      ensure(new Set(validators.map((entry) => entry[field])).size === this.size, `a ${field} is repeated`);
    }
    if (checkedId !== undefined) {
      ensure(checkedId === this.id, "the genesis is not that of the chain whose id was given");
      this.#keys = validators.map(({ vote_key }) => knownKey(vote_key));
      return;
    }
    for (const [number, { network_key }] of validators.entries()) {
      ensure(isProper(network_key), `validator ${number} has an invalid network key`);
    }
    this.#keys = validators.map(provedKey);
  }

  /** Where the feed starts. */
  get firstCursor(): Cursor {
    return { height: 0, checkpoint: this.origin };
  }

  /** The least time from one block's beat to the next. */
  get beatMs(): number {
    return this.genesis.slot_ms / this.genesis.blocks_per_slot;
  }

  /** The current beat, by this machine's clock. A block's time is its beat. */
  beatNow(): number {
    const { start, slot_ms, blocks_per_slot } = this.genesis;
    return Math.max(0, Math.floor(((Date.now() - start) * blocks_per_slot) / slot_ms));
  }

  /** The current slot, by this machine's clock. */
  slotNow(): number {
    return this.slotOf(this.beatNow());
  }

  /** A block's slot, by which transfers expire. The chain may be ahead of the clock, so count their life from a recent block's. */
  slotOf(beat: number): number {
    return slotOf(this.genesis, beat);
  }

  /** The bytes that a validator signs. */
  message(statement: Statement): Uint8Array {
    return inDomain("tessel/statement", struct({ chain: Hash, statement: Statement }), {
      chain: this.id,
      statement,
    });
  }

  /** The validators in a bitmap, ascending. Throws unless it fits. */
  members(signers: string): number[] {
    const bitmap = [...hexToBytes(signers)];
    ensure(bitmap.length === Math.ceil(this.size / 8), "a bitmap has the wrong length");
    const members = bitmap.flatMap((byte, at) =>
      [0, 1, 2, 3, 4, 5, 6, 7].flatMap((bit) => ((byte >> bit) & 1 ? [8 * at + bit] : [])),
    );
    ensure(
      members.every((member) => member < this.size),
      "a bitmap names a validator that does not exist",
    );
    return members;
  }

  checkSignature(members: number[], statement: Statement, signature: string): void {
    const keys = members.flatMap((member) => this.#keys[member] ?? []);
    ensure(keys.length > 0 && keys.length === members.length, "the signers are not validators");
    const sum = keys.reduce((sum, key) => sum.add(key));
    ensure(
      isSigned(sum, SIGNATURE_TAG, this.message(statement), signature),
      "a signature is not its signers'",
    );
  }

  /** Checks that a certificate is signed, by however few, and returns the signers. */
  checkSigned(certificate: Certificate): number[] {
    const { vote, signers, signature } = certificate;
    const [members, digest] = [this.members(signers), hash("", Certificate, certificate)];
    if (!this.#signed.has(digest)) {
      ensure(vote.kind === "finalize" || vote.source.round < vote.target.round, "a vote goes back in time");
      this.checkSignature(members, { kind: "vote", vote }, signature);
      if (this.#signed.size >= REMEMBERED_CERTIFICATES) this.#signed.clear();
      this.#signed.add(digest);
    }
    return members;
  }

  /** S1. */
  checkQuorum(certificate: Certificate): void {
    ensure(this.checkSigned(certificate).length >= this.quorum, "less than a quorum signed");
  }
}
