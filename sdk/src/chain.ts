// A checked genesis, and the validators' signatures that can be checked against it.

import { fromHex } from "@exodus/bytes/hex.js";

import { type Key, crypto } from "#crypto";

import { admit, admitAsync } from "./admission.js";
import { slotOf } from "./calendar.js";
import { Invalid, ensure, hash, inDomain, parse, struct } from "./encoding.js";
import { type Epoch, firstEpoch } from "./epoch.js";
import { Certificate, type Checkpoint, type Cursor, Genesis, type Handover } from "./formats.js";
import { Hash, Statement } from "./formats.js";
import type { Claim } from "./platform/primitives.js";
import type { Steps } from "./steps.js";

/** A block's receipts share a certificate, and so do neighbouring blocks, so the latest are remembered. */
const REMEMBERED_CERTIFICATES = 1024;

const Message = struct({ origin: Hash, statement: Statement });
const Remembered = struct({ origin: Hash, certificate: Certificate });

export const chainIdOf = (genesis: unknown): string => hash("tessel/genesis", Genesis, genesis as Genesis);

/** What a later epoch's `Chain` is made from, in place of a genesis. */
class Succession {
  constructor(
    readonly previous: Chain,
    readonly epoch: Epoch,
    /** The one that began this epoch. */
    readonly handover: Handover,
  ) {}
}

/** The chain in the next epoch. The caller has verified the handover, but for its newcomers' keys. */
export function entering(previous: Chain, epoch: Epoch, handover: Handover): Chain {
  return new Chain(new Succession(previous, epoch, handover));
}

/** A chain in one of its epochs. A genesis gives it in epoch 0. */
export class Chain {
  readonly genesis: Genesis;
  readonly id: string;
  readonly epoch: Epoch;
  /** The same chain in epoch 0. */
  readonly atGenesis: Chain;
  /** The same chain in the epoch before. */
  readonly previous: Chain | undefined;
  /** The one that began this epoch. */
  readonly handover: Handover | undefined;
  #handovers: WeakRef<readonly Handover[]> | undefined;
  readonly #keys = new Map<number, Key>();
  readonly #bitmapBytes: number;
  /** How many signed each certificate that has passed, in any epoch. The oldest comes first. */
  readonly #signed = new Map<string, number>();

  /**
   * Accepts the parsed JSON of a genesis. This checks a signature for each validator, which for 1,200 takes seconds in
   * Node.js and a minute in a browser. `checkedId` skips that: it is the `id` of a chain that was made without it, by you
   * or by someone you trust. Never take it from a node or from the file itself, since one rogue key can forge a quorum.
   */
  constructor(json: unknown, { checkedId }: { checkedId?: string } = {}) {
    const previous = (this.previous = json instanceof Succession ? json.previous : undefined);
    if (json instanceof Succession) {
      [this.genesis, this.id, this.#signed] = [
        json.previous.genesis,
        json.previous.id,
        json.previous.#signed,
      ];
      [this.epoch, this.atGenesis, this.handover] = [json.epoch, json.previous.atGenesis, json.handover];
    } else {
      [this.genesis, this.id] = [parse(Genesis, json), chainIdOf(json)];
      [this.epoch, this.atGenesis] = [firstEpoch(this.genesis, this.id), this];
      const { slot_ms } = this.genesis;
      ensure(slot_ms >= 50 && slot_ms <= 3_600_000, "a slot lasts from 50 ms to an hour");
    }
    const { validators } = this.epoch;
    this.#bitmapBytes = (Math.max(...validators.keys()) >> 3) + 1;
    if (validators === previous?.epoch.validators) {
      this.#keys = previous.#keys;
      return;
    }
    const known = previous ? previous.#keys : new Map<number, Key>();
    if (checkedId === undefined) admit([...validators].filter(([number]) => !known.has(number)));
    else ensure(checkedId === this.id, "the genesis is not that of the chain whose id was given");
    for (const [number, { vote_key }] of validators)
      this.#keys.set(number, known.get(number) ?? crypto.voteKey(vote_key));
  }

  /** `new Chain(json)`, while the event loop goes on turning. */
  static async check(json: unknown): Promise<Chain> {
    const checkedId = chainIdOf(json);
    await admitAsync([...firstEpoch(json as Genesis, checkedId).validators]);
    return new Chain(json, { checkedId });
  }

  /** Those that lead from the genesis to this epoch. All its proofs share the list, for as long as any is held. */
  get handovers(): readonly Handover[] {
    const held = this.#handovers?.deref();
    if (held || !this.handover) return held ?? [];
    const handovers = [this.handover];
    for (let each = this.previous!; each.handover; each = each.previous!) handovers.push(each.handover);
    this.#handovers = new WeakRef(Object.freeze(handovers.reverse()));
    return handovers;
  }

  /** The same chain in this epoch, or in an earlier one. */
  inEpoch(number: number): Chain {
    let chain = number === this.epoch.number ? this : this.previous;
    while (chain && chain.epoch.number !== number) chain = chain.previous;
    ensure(chain, `no handovers have led to epoch ${number}`);
    return chain;
  }

  /**
   * E13. Whether so many of this epoch's keys have left by `present` that they could sign a second past, with the liars
   * whom the present validators can bear.
   */
  isRetiredBy(present: Chain): boolean {
    const [then, now] = [this.epoch.validators, present.epoch.validators];
    if (then === now || present.epoch.number <= this.epoch.number) return false;
    let gone = 0;
    for (const [number, { vote_key }] of then) if (now.get(number)?.vote_key !== vote_key) gone++;
    return gone > 0 && gone + present.size - present.quorum >= this.quorum;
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

  /** When a beat of this epoch begins. */
  timeOf(beat: number): Date {
    const [{ start, slot_ms }, { blocks_per_slot }] = [this.genesis, this.epoch.parameters];
    return new Date(start + Math.ceil((beat * slot_ms) / blocks_per_slot));
  }

  /** The current slot, by this machine's clock. */
  slotNow(): number {
    return this.slotOf(this.beatNow());
  }

  /** The slot of a beat of this epoch. For a block of any epoch, use `client.slotOf`. */
  slotOf(beat: number): number {
    return slotOf(this.epoch.parameters, beat);
  }

  /** The bytes that a validator signs. */
  message(statement: Statement): Uint8Array {
    return inDomain("tessel/statement", Message, { origin: this.origin.hash, statement });
  }

  /** The validators in a bitmap, ascending. Throws unless it fits. */
  members(signers: string): number[] {
    const [bitmap, members] = [fromHex(signers), [] as number[]];
    ensure(bitmap.length === this.#bitmapBytes, "a bitmap has the wrong length");
    for (let member = 0; member < 8 * bitmap.length; member++) {
      if (((bitmap[member >> 3]! >> (member & 7)) & 1) === 0) continue;
      ensure(this.#keys.has(member), "a bitmap names a validator that does not exist");
      members.push(member);
    }
    return members;
  }

  checkSignature(members: number[], statement: Statement, signature: string): void {
    ensure(crypto.areSigned([this.#claim(members, statement, signature)]), "a signature is not its signers'");
  }

  /** Checks that a certificate is signed, by however few, and returns the signers. */
  checkSigned(certificate: Certificate): number[] {
    this.#countSigners(certificate);
    return this.members(certificate.signers);
  }

  /** S1. */
  checkQuorum(certificate: Certificate): void {
    ensure(this.#countSigners(certificate) >= this.quorum, "less than a quorum signed");
  }

  /**
   * Checks together the signatures of certificates that will soon be asked about, which is cheaper. It decides nothing:
   * it stops at one that is malformed or false, and the rest are then checked one by one in their turn.
   */
  *foreseeing(certificates: unknown[]): Steps<void> {
    try {
      const byDigest = new Map((certificates as Certificate[]).map((each) => [this.#digestOf(each), each]));
      const news = [...byDigest].filter(([digest]) => !this.#signed.has(digest));
      while (news.length > 0) {
        yield;
        const some = news.splice(0, crypto.claimsAtOnce);
        const claims = some.map(([, each]) =>
          this.#claim(this.members(each.signers), statementOf(each), each.signature),
        );
        if (!crypto.areSigned(claims)) return;
        for (const [at, [digest]] of some.entries()) this.#remember(digest, claims[at]!.keys.length);
      }
    } catch (error) {
      if (!(error instanceof Invalid)) throw error;
    }
  }

  #digestOf(certificate: Certificate): string {
    return hash("", Remembered, { origin: this.origin.hash, certificate });
  }

  #claim(members: number[], statement: Statement, signature: string): Claim<Key> {
    const keys = members.map((member) => this.#keys.get(member));
    ensure(keys.length > 0 && keys.every((key) => key !== undefined), "the signers are not validators");
    return { keys, message: this.message(statement), signature };
  }

  #countSigners(certificate: Certificate): number {
    const digest = this.#digestOf(certificate);
    if (!this.#signed.has(digest)) {
      const members = this.members(certificate.signers);
      this.checkSignature(members, statementOf(certificate), certificate.signature);
      this.#remember(digest, members.length);
    }
    return this.#signed.get(digest)!;
  }

  #remember(digest: string, signers: number): void {
    if (this.#signed.size >= REMEMBERED_CERTIFICATES) this.#signed.delete(this.#signed.keys().next().value!);
    this.#signed.set(digest, signers);
  }
}

function statementOf({ vote }: Certificate): Statement {
  ensure(vote.kind === "finalize" || vote.source.round < vote.target.round, "a vote goes back in time");
  return { kind: "vote", vote };
}
