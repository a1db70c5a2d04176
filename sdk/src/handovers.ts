// From one epoch to the next: checking a handover, and fetching those that lead to a proof's epoch.

import { type Chain, entering } from "./chain.js";
import { ensure, freeze, hash, outline, parse, u32 } from "./encoding.js";
import { nextEpoch } from "./epoch.js";
import { type Finality, Handover, type Header, Terms } from "./formats.js";
import { checkpointOf, epochOf } from "./header.js";
import { verifyFinality } from "./proofs.js";
import { breathe } from "./steps.js";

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

/** A proof of the chain's epoch as it is saved, so that it verifies with nothing but the genesis. */
export function withHandovers<Proof extends object>(chain: Chain, proof: Proof): Proof {
  return chain.epoch.number === 0 ? proof : { ...proof, handovers: chain.handovers };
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

  constructor(chain: Chain) {
    this.adopt(chain);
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

  /** Throws unless this epoch's keys can still speak for the present, or prove a fork. */
  checkLive(chain: Chain): void {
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

  /** The epoch that a node closes with another final block than this client knows, if there is one. */
  async parting(get: Get): Promise<Chain | undefined> {
    for (let ours = this.latest; ours.previous; ours = ours.previous) {
      const shared = ours.previous;
      const theirs = (await get(`/v1/handovers?after=${shared.epoch.number}`)).handovers?.[0];
      if (theirs?.terms?.previous_origin !== shared.origin.hash) continue;
      return verifyHandover(shared, theirs).origin.hash === ours.origin.hash ? undefined : shared;
    }
    return undefined;
  }

  /** Each page must bring the client further, so a node can keep it busy only with handovers that are true. */
  async reach(json: unknown, get: Get): Promise<Chain> {
    const epoch = parse(u32, json);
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
    return this.chainIn(epoch);
  }
}
