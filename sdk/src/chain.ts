// A checked genesis, and the validators' signatures that can be checked against it.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import { slotOf } from "./calendar.js";
import { Invalid, ensure, hash, inDomain, parse, struct } from "./encoding.js";
import { type Epoch, firstEpoch } from "./epoch.js";
import {
  Certificate,
  type Checkpoint,
  type Cursor,
  Genesis,
  Hash,
  Statement,
  type Validator,
} from "./formats.js";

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

function provedKey({ vote_key, proof_of_possession }: Validator, number: number): Key {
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

function admittedKey(validator: Validator, number: number): Key {
  ensure(isProper(validator.network_key), `validator ${number} has an invalid network key`);
  return provedKey(validator, number);
}

/** What a later epoch's `Chain` is made from, in place of a genesis. */
class Succession {
  constructor(
    readonly previous: Chain,
    readonly epoch: Epoch,
  ) {}
}

/** The chain in the next epoch. The caller has verified the handover, but for its newcomers' keys. */
export function entering(previous: Chain, epoch: Epoch): Chain {
  return new Chain(new Succession(previous, epoch));
}

/** A chain in one of its epochs. A genesis gives it in epoch 0. */
export class Chain {
  readonly genesis: Genesis;
  readonly id: string;
  readonly epoch: Epoch;
  /** The same chain in epoch 0. */
  readonly atGenesis: Chain;
  readonly #keys = new Map<number, Key>();
  readonly #signed = new Set<string>();

  /**
   * Accepts the parsed JSON of a genesis. This checks a signature for each validator, which takes most of a
   * minute for 1,200. `checkedId` skips that: it is the `id` of a chain that was made without it, by you or by
   * someone you trust. Never take it from a node or from the file itself, since one rogue key can forge a quorum.
   */
  constructor(json: unknown, { checkedId }: { checkedId?: string } = {}) {
    if (json instanceof Succession) {
      const { previous, epoch } = json;
      [this.genesis, this.id] = [previous.genesis, previous.id];
      [this.epoch, this.atGenesis] = [epoch, previous.atGenesis];
      for (const [number, validator] of epoch.validators)
        this.#keys.set(number, previous.#keys.get(number) ?? admittedKey(validator, number));
      return;
    }
    this.genesis = parse(Genesis, json);
    this.id = hash("tessel/genesis", Genesis, this.genesis);
    [this.epoch, this.atGenesis] = [firstEpoch(this.genesis, this.id), this];
    const { slot_ms } = this.genesis;
    ensure(slot_ms >= 50 && slot_ms <= 3_600_000, "a slot lasts from 50 ms to an hour");
    const isChecked = checkedId !== undefined;
    ensure(!isChecked || checkedId === this.id, "the genesis is not that of the chain whose id was given");
    for (const [number, validator] of this.epoch.validators)
      this.#keys.set(number, isChecked ? knownKey(validator.vote_key) : admittedKey(validator, number));
  }

  /** How many validators there are. */
  get size(): number {
    return this.epoch.validators.size;
  }

  get quorum(): number {
    return Math.ceil((2 * this.size) / 3);
  }

  /** The epoch's origin. In epoch 0 that is the genesis, as a checkpoint. */
  get origin(): Checkpoint {
    return this.epoch.origin;
  }

  /** Where the feed starts. */
  get firstCursor(): Cursor {
    return { height: 0, checkpoint: this.atGenesis.origin };
  }

  /** The least time from one block's beat to the next. */
  get beatMs(): number {
    return this.genesis.slot_ms / this.epoch.parameters.blocks_per_slot;
  }

  /** The current beat, by this machine's clock. A block's time is its beat. */
  beatNow(): number {
    const [{ start, slot_ms }, { blocks_per_slot }] = [this.genesis, this.epoch.parameters];
    return Math.max(0, Math.floor(((Date.now() - start) * blocks_per_slot) / slot_ms));
  }

  /** The current slot, by this machine's clock. */
  slotNow(): number {
    return this.slotOf(this.beatNow());
  }

  /** A block's slot, by which transfers expire. The chain may be ahead of the clock, so count their life from a recent block's. */
  slotOf(beat: number): number {
    return slotOf(this.epoch.parameters, beat);
  }

  /** The bytes that a validator signs. */
  message(statement: Statement): Uint8Array {
    return inDomain("tessel/statement", struct({ origin: Hash, statement: Statement }), {
      origin: this.origin.hash,
      statement,
    });
  }

  /** The validators in a bitmap, ascending. Throws unless it fits. */
  members(signers: string): number[] {
    const bitmap = [...hexToBytes(signers)];
    const highest = Math.max(...this.epoch.validators.keys());
    ensure(bitmap.length === (highest >> 3) + 1, "a bitmap has the wrong length");
    const members = bitmap.flatMap((byte, at) =>
      [0, 1, 2, 3, 4, 5, 6, 7].flatMap((bit) => ((byte >> bit) & 1 ? [8 * at + bit] : [])),
    );
    ensure(
      members.every((member) => this.epoch.validators.has(member)),
      "a bitmap names a validator that does not exist",
    );
    return members;
  }

  checkSignature(members: number[], statement: Statement, signature: string): void {
    const keys = members.flatMap((member) => this.#keys.get(member) ?? []);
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
