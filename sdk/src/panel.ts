// What a client asks all of its nodes before it believes a proof from one.
//
// Keys that have left can sign a second past, whose signatures are as good as the true one's. A node can hide the
// handovers that show their leaving, show forged ones, or show a forged block between true ones. So the client takes the
// handovers of all its nodes, stops if those conflict, and believes no block of an old epoch for its signatures alone.

import { ancestors } from "./branch.js";
import { ensure } from "./encoding.js";
import type { Parting } from "./evidence.js";
import type { Checkpoint, Header } from "./formats.js";
import { checkpointOf, epochOf } from "./header.js";
import type { Nodes } from "./nodes.js";
import { afterInput } from "./steps.js";
import { Problem } from "./trouble.js";

/** How long a node has to answer, and then again for as long as handovers come. */
const TURN_MS = 4000;
/** An answer that comes after the turn still counts, for this long. */
const REQUEST_MS = 10_000;
/** A node that has failed is asked no more often than this. */
const RETRY_MS = 1000;
/** How long after one node the next is asked for a page of headers too, and after how long a busy one is asked again. */
const STAGGER_MS = 250;
/** For how long a node's answer stands on a chain with no epochs, which must change its rules before a key can leave. */
const FIXED_SET_MS = 600_000;
/** Enough for the links of 50 busy epochs. */
const MAX_ANCHORS = 100_000;

interface Member {
  /** The client's epoch and the time when the node last had no other handovers. */
  agreed: { epoch: number; atMs: number };
  conflict?: Parting | undefined;
  failedMs?: number;
  /** It let its last turn pass. It is still asked, but not waited for, or it could stop any client. */
  isSilent?: boolean;
  /** Set while a question is open. It ends with that, or with its turn. */
  turn?: Promise<void> | undefined;
}

const pause = (ms: number): Promise<void> => new Promise((resume) => setTimeout(resume, ms));

export class Panel {
  readonly #nodes: Nodes;
  /** None if there is only one node. */
  readonly #members: Member[];
  /** By height, blocks from which hashes lead to a handover: one for each page that was read. */
  readonly #anchors = new Map<number, Checkpoint>();
  /** The node that gave the last page. */
  #quickest = 0;

  constructor(nodes: Nodes) {
    const agreed = { epoch: 0, atMs: nodes.chain.genesis.start };
    this.#nodes = nodes;
    this.#members = nodes.urls.length > 1 ? nodes.urls.map(() => ({ agreed })) : [];
  }

  /** Handovers that conflict with the client's. Only an origin that the program trusts can tell which past is the second. */
  conflicts(): (Parting & { node: number })[] {
    const { epochs } = this.#nodes;
    return this.#members.flatMap(({ conflict }, node) =>
      conflict && !epochs.isSpent(conflict, epochs.trusted) ? [{ ...conflict, node }] : [],
    );
  }

  /** Takes the handovers of every node that may have news, and throws if they conflict. */
  async agree(): Promise<void> {
    for (let known; known !== (known = this.#nodes.epochs.latest);)
      await Promise.all(this.#members.map((member, node) => this.#hear(member, node)));
  }

  /**
   * Throws if the header is of an old epoch, and not of the past that the handovers vouch for. A link may take an epoch's
   * headers, so it is given up if all the nodes say that they have the block. An honest one then does.
   */
  async confirm(header: Header, signal: AbortSignal): Promise<void> {
    const { epochs } = this.#nodes;
    if (this.#members.length === 0 || !epochs.isOld(epochOf(header))) return;
    const [own, over] = [checkpointOf(header), new AbortController()];
    const ended = AbortSignal.any([signal, over.signal]);
    const linked = this.#link(epochOf(header), header.height, ended);
    const words = this.#members.map((_, node) =>
      ancestors(own, header.height - 1, this.#getter(node, ended)),
    );
    const agreed = Promise.all(words).then(
      () => own,
      () => linked,
    );
    const block = await Promise.race([linked, agreed]).finally(() => over.abort());
    ensure(block.hash === own.hash, "the block is of a second past, which keys that have left have signed");
  }

  /** The epoch's block of this height, or else its nearest, by the hashes back from its closing one. */
  async #link(epoch: number, wanted: number, signal: AbortSignal): Promise<Checkpoint> {
    const [own, next] = [
      this.#nodes.epochs.chainIn(epoch).epoch,
      this.#nodes.epochs.chainIn(epoch + 1).epoch,
    ];
    wanted = Math.min(Math.max(wanted, own.height + 1), next.height);
    let height = wanted;
    while (height < next.height && !this.#anchors.has(height)) height++;
    let block = this.#anchors.get(height) ?? next.origin;
    while (height > wanted) {
      const page = await this.#page(block, wanted, signal);
      [height, block] = [page[0]!.height - 1, page[0]!.parent];
      if (this.#anchors.size >= MAX_ANCHORS) this.#anchors.clear();
      // A feed wants the blocks of the last page next.
      for (const each of height === wanted ? page : [page[0]!])
        this.#anchors.set(each.height - 1, each.parent);
    }
    return block;
  }

  /** From whichever node is quickest, so that none can draw a link out. */
  async #page(last: Checkpoint, after: number, signal: AbortSignal): Promise<Header[]> {
    const [first, over] = [this.#quickest, new AbortController()];
    const ended = AbortSignal.any([signal, over.signal]);
    const ask = async (_: Member, place: number) => {
      const node = (first + place) % this.#members.length;
      if (place > 0) await pause(place * STAGGER_MS);
      const page = await ancestors(last, after, this.#getter(node, ended));
      this.#quickest = node;
      return page;
    };
    return Promise.any(this.#members.map(ask))
      .catch(({ errors }: AggregateError) => Promise.reject(errors[0]))
      .finally(() => over.abort());
  }

  async #hear(member: Member, node: number): Promise<void> {
    if (this.#isDue(member)) member.turn ??= new Promise((end) => void this.#ask(member, node, end));
    if (!member.isSilent) await member.turn;
    const [conflict] = this.conflicts();
    if (!conflict) return;
    const url = this.#nodes.urls[conflict.node];
    throw new Problem(
      "two_pasts",
      `${url} and another node prove different ends of epoch ${conflict.epoch}`,
      false,
    );
  }

  #isDue({ agreed, conflict, failedMs = -Infinity }: Member): boolean {
    const { epoch, genesis } = this.#nodes.epochs.latest;
    // Seats change once in an epoch, and one change leaves no quorum free to sign again.
    const lastsMs = epoch.parameters.epoch_slots * genesis.slot_ms || FIXED_SET_MS;
    const stands = agreed.epoch === epoch.number && Date.now() < agreed.atMs + lastsMs;
    return !stands && !conflict && performance.now() >= failedMs + RETRY_MS;
  }

  async #ask(member: Member, node: number, endTurn: () => void): Promise<void> {
    const [{ epochs, sightings }, get, atMs] = [this.#nodes, this.#getter(node), Date.now()];
    let [isLate, cancel] = [false, () => {}];
    const wait = (before = epochs.latest) => {
      cancel = afterInput(TURN_MS, () => {
        if (epochs.latest !== before) return wait();
        member.isSilent = isLate = true;
        endTurn();
      });
    };
    const compare = async () => {
      // Handovers that do not verify may go on from another past.
      const [followed] = await Promise.allSettled([epochs.fetch(Infinity, get)]);
      const epoch = epochs.latest.epoch.number;
      const conflict = (member.conflict = await epochs.parting(get));
      if (!conflict && followed.status === "rejected") throw followed.reason;
      if (conflict && !epochs.isSpent(conflict)) sightings.add(conflict);
      member.agreed = { epoch, atMs };
    };
    wait();
    // One broken connection must not hide what the node knows.
    await compare()
      .catch((trouble) => (isLate ? Promise.reject(trouble) : compare()))
      .catch(() => (member.failedMs = performance.now()));
    cancel();
    Object.assign(member, { isSilent: isLate, turn: undefined });
    endTurn();
  }

  /** It waits out a node that is busy, or that limits this client's rate. */
  #getter(node: number, signal?: AbortSignal): (path: string) => Promise<Record<string, any>> {
    return (path) =>
      this.#nodes.withDeadline(node, signal, REQUEST_MS, async (ask) => {
        for (; ; await pause(STAGGER_MS)) {
          try {
            return await ask(path);
          } catch (trouble) {
            if (!(trouble instanceof Problem && ["busy", "rate_limited"].includes(trouble.code)))
              throw trouble;
          }
        }
      });
  }
}
