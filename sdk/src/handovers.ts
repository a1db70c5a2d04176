// From one epoch to the next: checking a handover, and fetching those that lead to a proof's epoch.

import { fromHex } from "@exodus/bytes/hex.js";

import { Chain, entering } from "./chain.js";
import { ensure, freeze, hash, outline, parse, u32 } from "./encoding.js";
import { nextEpoch } from "./epoch.js";
import { type Parting, loneEnd } from "./evidence.js";
import { type Cursor, type Finality, Handover, type Header, Terms, TrustedCheckpoint } from "./formats.js";
import { isOutlived, isSpent } from "./halting.js";
import { checkpointOf, epochOf } from "./header.js";
import { verifyFinality } from "./proofs.js";
import { notebooks } from "./sightings.js";
import { breathe } from "./steps.js";

/** The fewest after which a fork among many validators can be spent (E13). */
const OLD_AFTER_HANDOVERS = 32;

/** Thousands of receipts may carry the same handovers. This saves checking their newcomers' keys for each. */
const successors = new WeakMap<Chain, Chain>();

/** E4. The chain in the next epoch, if this one's quorum made the handover final. */
export function verifyHandover(chain: Chain, json: unknown): Chain {
  const handover = outline(Handover, json);
  const { header } = verifyFinality(chain, handover.finality);
  const [role, origin] = [header.extension?.role, checkpointOf(header)];
  const isCommitted = role?.kind === "closing" && role.terms === hash("tessel/terms", Terms, handover.terms);
  ensure(isCommitted, "the block does not close the epoch on these terms");
  let next = successors.get(chain);
  if (next?.origin.hash !== origin.hash) {
    const epoch = nextEpoch(chain.epoch, header, origin, structuredClone(handover.terms));
    successors.set(chain, (next = entering(chain, epoch, freeze(structuredClone(handover)))));
  }
  return next;
}

/** For a chain in epoch 0 that came from `withCheckpoint`, the same in the checkpoint's epoch. */
const checkpoints = new WeakMap<Chain, Chain>();

/** The chain in the epoch of the checkpoint that the program keeps, or else in epoch 0. */
export const keptOf = ({ atGenesis }: Chain): Chain => checkpoints.get(atGenesis) ?? atGenesis;

/**
 * The chain for a program that keeps a checkpoint: the JSON from `tessel checkpoint`, or `{ handovers }` of a chain that
 * it trusts. Its clients' proofs leave those handovers out, and verify with this chain or one with a later checkpoint.
 */
export function withCheckpoint(chain: Chain, checkpoint: unknown): Chain {
  const { finalized_by, handovers = finalized_by && [] } = (checkpoint ?? {}) as Record<string, unknown>;
  ensure(Array.isArray(handovers), "expected a checkpoint, as `tessel checkpoint` saves it");
  if (Object.keys(checkpoint!).some((name) => name !== "handovers")) parse(TrustedCheckpoint, checkpoint);
  // One of its own, so that other holders of `chain` still get whole proofs.
  const first = new Chain(chain.genesis, { checkedId: chain.id });
  const notebook = notebooks.get(chain.atGenesis);
  if (notebook) notebooks.set(first, notebook);
  checkpoints.set(first, handovers.reduce<Chain>(verifyHandover, first));
  return first;
}

/** A proof of the chain's epoch as it is saved, with the handovers after an epoch: by default that of any checkpoint. */
export function withHandovers<Proof extends object>(
  chain: Chain,
  proof: Proof,
  after = keptOf(chain).epoch.number,
): Proof {
  if (chain.epoch.number <= after) return proof;
  return { ...proof, handovers: after === 0 ? chain.handovers : chain.handovers.slice(after) };
}

/** A proof as it travels and as a journal holds it. Its handovers would grow with the chain's age. */
export function withoutHandovers<Proof extends object>(proof: Proof): Proof {
  const { handovers: _, ...rest } = proof as Proof & { handovers?: unknown };
  return rest as Proof;
}

type Get = (path: string) => Promise<Record<string, any>>;

/** The epochs that a client has verified. It keeps the first good handover of each: only a fork can make a second. */
export class Epochs {
  readonly #chains: Chain[] = [];
  /** The latest epoch whose origin the program has vouched for, by its chain or a cursor. */
  trusted: number;

  constructor(chain: Chain) {
    this.adopt(keptOf(chain));
    this.adopt(chain);
    this.trusted = this.latest.epoch.number;
  }

  /** Takes the epochs that lead to this one, if they go on from those that are known. */
  adopt(chain: Chain): void {
    const later = [];
    let each: Chain | undefined = chain;
    for (; each && each.epoch.number >= this.#chains.length; each = each.previous) later.push(each);
    if (each?.origin.hash === this.#chains.at(-1)?.origin.hash)
      for (const next of later.reverse()) this.#chains.push(next);
  }

  get latest(): Chain {
    return this.#chains.at(-1)!;
  }

  /** The chain in an epoch that has been reached. */
  chainIn(epoch: number): Chain {
    const chain = this.#chains[epoch];
    ensure(chain, `no handovers have led to epoch ${epoch}`);
    return chain;
  }

  has({ number, origin }: NonNullable<Cursor["epoch"]>): boolean {
    return this.#chains[number]?.origin.hash === origin;
  }

  /** E13, by the handovers up to an epoch that are not dated after the clock. Those who signed both ends are the culprits. */
  isSpent({ epoch, ends }: Parting, upTo = Infinity): boolean {
    const [chains, now] = [this.#chains.slice(epoch, upTo + 1), this.latest.slotNow()];
    const ahead = chains.findIndex((chain) => chain.epoch.slot > now);
    const bitmaps = ends.map(({ finalize }) => fromHex(finalize.signers));
    const signedAll = (number: number) =>
      bitmaps.every((bits) => ((bits[number >> 3] ?? 0) >> (number & 7)) & 1);
    if (ahead >= 0) chains.length = ahead;
    // An earlier release saved no signers, and judged by the epoch alone.
    if (ends.length === 0) return chains[0]?.isRetiredBy(chains.at(-1)!) ?? false;
    const epochs = chains.map((chain) => chain.epoch);
    return isSpent(epochs, [...(epochs[0]?.validators.keys() ?? [])].filter(signedAll));
  }

  /** Whether keys that have little left to lose may be enough to sign this epoch's blocks. */
  isOld(epoch: number): boolean {
    const [then, { validators: now, number }] = [this.chainIn(epoch).epoch.validators, this.latest.epoch];
    if (then === now) return false;
    const staying = [...then].filter(([seat, { vote_key }]) => now.get(seat)?.vote_key === vote_key);
    return number - epoch >= OLD_AFTER_HANDOVERS || isOutlived(then.size, staying.length, now.size);
  }

  /** Throws unless this verified block can still speak for the present. */
  checkLive(header: Header): void {
    // The handover names its closing block by hash, whoever has left with it.
    if (checkpointOf(header).hash === this.latest.origin.hash) return;
    const chain = this.chainIn(epochOf(header));
    ensure(!chain.isRetiredBy(this.latest), `the keys of epoch ${chain.epoch.number} are retired`);
  }

  /** The proof of the block that closed a header's epoch, if the client has reached the next. */
  closeOf(header: Header): Finality | undefined {
    return this.#chains[epochOf(header) + 1]?.handover?.finality;
  }

  /** Whether a header claims to be later than the block that closed its epoch. */
  isAfterClose(header: Header | undefined): boolean {
    const closing = header && this.closeOf(header)?.header;
    return !!closing && (header.height > closing.height || header.beat > closing.beat);
  }

  /** The fork, if a node closes an epoch with another final block than this client knows. */
  async parting(get: Get): Promise<Parting | undefined> {
    // The last epoch that the node begins as the client does, and has closed, is below `end`. Mostly it is just below.
    for (
      let [low, end] = [0, this.latest.epoch.number], at = end - 1;
      low < end;
      at = Math.floor((low + end) / 2)
    ) {
      const [shared, ours] = [this.chainIn(at), this.chainIn(at + 1)];
      const theirs = (await get(`/v1/handovers?after=${at}`)).handovers?.[0];
      if (theirs?.terms?.previous_origin !== shared.origin.hash) end = at;
      else if (verifyHandover(shared, theirs).origin.hash === ours.origin.hash) low = at + 1;
      else
        return { epoch: at, ends: [ours.handover, theirs].map((each) => loneEnd(each.finality.certificate)) };
    }
    return undefined;
  }

  async reach(json: unknown, get: Get): Promise<Chain> {
    const epoch = parse(u32, json);
    await this.fetch(epoch, get);
    return this.chainIn(epoch);
  }

  /** Each page must bring the client further, so a node can keep it busy only with handovers that are true. */
  async fetch(epoch: number, get: Get): Promise<void> {
    for (let after = -1; after < this.latest.epoch.number && this.latest.epoch.number < epoch;) {
      after = this.latest.epoch.number;
      const { handovers } = await get(`/v1/handovers?after=${after}`);
      ensure(Array.isArray(handovers), "the answer is no page of handovers");
      for (const [at, handover] of handovers.entries()) {
        await breathe();
        // Another call may have got further meanwhile.
        if (after + at === this.latest.epoch.number) this.#chains.push(verifyHandover(this.latest, handover));
      }
    }
  }
}
