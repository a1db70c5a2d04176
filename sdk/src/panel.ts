// What a client asks all of its nodes before it believes a proof from one.
//
// Keys that have left can sign a second past, whose signatures are as good as the true one's. A node can hide the
// handovers that show their leaving, show forged ones, or show a forged block between true ones. So the client takes the
// handovers of all its nodes, stops if those conflict, and believes no block of an old epoch for its signatures alone.

import { ancestors } from "./branch.js";
import type { Chain } from "./chain.js";
import { ensure, parse, u32 } from "./encoding.js";
import type { Parting } from "./evidence.js";
import type { Checkpoint, Header } from "./formats.js";
import { checkpointOf, epochOf } from "./header.js";
import type { Ask, Nodes } from "./nodes.js";
import { afterInput } from "./steps.js";
import { Problem } from "./trouble.js";

/** How long a node has to answer, and if it has, then again for as long as handovers come. */
const TURN_MS = 4000;
/** An answer that comes after the turn still counts, for this long. */
const REQUEST_MS = 10_000;
/** A node that has failed is asked no more often than this. */
const RETRY_MS = 1000;
/** One that proofs have waited for rests this many times as long, or one that fails slowly would delay them all. */
const REST_FACTOR = 8;
/** A silent node that has not been asked for this long may be well again, and is waited for. */
const FORGIVEN_MS = 60_000;
/** How long after one node the next is asked for a page of headers too, and after how long a busy one is asked again. */
const STAGGER_MS = 250;
/** For how long a node's answer stands on a chain with no epochs, which must change its rules before a key can leave. */
const FIXED_SET_MS = 600_000;
/** So many blocks are put to each node at a time. */
const WORDS_AT_ONCE = 16;
const SILENT = "it has not shown its handovers, for which a proof waits up to 4 s";
/** Enough for the links of 50 busy epochs. */
const MAX_ANCHORS = 100_000;

interface Member {
  /** The client's epoch when the node last had no other handovers, and until when that answer stands. */
  agreed: { epoch: number; untilMs: number };
  conflict?: Parting | undefined;
  restsUntilMs?: number;
  /** When its last question ended. */
  endedMs?: number;
  /** It let its last turn pass. It is still asked, but not waited for, or it could stop any client. */
  isSilent?: boolean | undefined;
  /** Set while a question is open. It ends with that, or with its turn. */
  turn?: Promise<void> | undefined;
}

const pause = (ms: number): Promise<void> => new Promise((resume) => setTimeout(resume, ms));

/** Seats change once in an epoch, and one change leaves no quorum free to sign again. */
const lastingMs = ({ epoch, genesis }: Chain): number =>
  epoch.parameters.epoch_slots * genesis.slot_ms || FIXED_SET_MS;

export class Panel {
  readonly #nodes: Nodes;
  /** None if there is only one node. */
  readonly #members: Member[];
  /** By height, blocks from which hashes lead to a handover: one for each page that was read. */
  readonly #anchors = new Map<number, Checkpoint>();
  /** The hashes of blocks that every node has, so that a statement which outlasts its turn does not begin anew. */
  readonly #vouched = new Set<string>();
  /** The node that gave the last page. */
  #quickest = 0;
  #linking = Promise.resolve();

  constructor(nodes: Nodes) {
    const agreed = { epoch: 0, untilMs: nodes.chain.genesis.start + lastingMs(nodes.chain) };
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
  async agree(signal: AbortSignal): Promise<void> {
    signal.throwIfAborted();
    const hearAll = async () => {
      for (let known; known !== (known = this.#nodes.epochs.latest);)
        await Promise.all(this.#members.map((member, node) => this.#hear(member, node)));
    };
    let abort = () => {};
    await new Promise((resolve, reject) => {
      abort = () => {
        reject(signal.reason);
        for (const [node, { turn, isSilent }] of this.#members.entries())
          if (turn && !isSilent) this.#blame(node);
      };
      signal.addEventListener("abort", abort);
      hearAll().then(resolve, reject);
    }).finally(() => signal.removeEventListener("abort", abort));
  }

  /**
   * Throws if a header is of an old epoch, and not of the past that the handovers vouch for. A link may take an epoch's
   * headers, so it is given up if all the nodes say that they have the blocks. An honest one then does.
   */
  async confirm(headers: Header[], signal: AbortSignal): Promise<void> {
    const isOpen = (header: Header) =>
      this.#nodes.epochs.isOld(epochOf(header)) && !this.#vouched.has(checkpointOf(header).hash);
    const [old, over] = [this.#members.length > 0 ? headers.filter(isOpen) : [], new AbortController()];
    if (old.length === 0) return;
    const [ended, due] = [AbortSignal.any([signal, over.signal]), old.values()];
    const linkAll = async () => {
      for (const header of old) await this.#checkLinked(header, ended);
    };
    const askAll = async () => {
      for (const header of due) await this.#vouch(header, ended);
    };
    const linked = linkAll();
    const agreed = Promise.all(old.slice(0, WORDS_AT_ONCE).map(askAll)).catch(() => linked);
    await Promise.race([linked, agreed]).finally(() => over.abort());
  }

  /** As `confirm`, by the hashes alone, since all the nodes may be one liar. Calls take turns, or each would read them all. */
  async tie(header: Header, signal: AbortSignal): Promise<void> {
    const linked = this.#linking.then(() => this.#checkLinked(header, signal));
    this.#linking = linked.catch(() => {});
    return linked;
  }

  async #checkLinked(header: Header, signal: AbortSignal): Promise<void> {
    const { hash } = await this.#link(epochOf(header), header.height, signal);
    ensure(
      hash === checkpointOf(header).hash,
      "the block is of a second past, which keys that have left have signed",
    );
  }

  async #vouch(header: Header, signal: AbortSignal): Promise<void> {
    // A signal with many listeners makes Node.js warn.
    const [own, getter] = [
      checkpointOf(header),
      (node: number) => this.#getter(node, AbortSignal.any([signal])),
    ];
    await Promise.all(this.#members.map((_, node) => ancestors(own, header.height - 1, getter(node))));
    if (this.#vouched.size >= MAX_ANCHORS) this.#vouched.clear();
    this.#vouched.add(own.hash);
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
    const ask = async (_: string, place: number) => {
      const node = (first + place) % this.#nodes.urls.length;
      if (place > 0) await pause(place * STAGGER_MS);
      const page = await ancestors(last, after, this.#getter(node, ended));
      this.#quickest = node;
      return page;
    };
    return Promise.any(this.#nodes.urls.map(ask))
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

  #isDue({ agreed, conflict, restsUntilMs = -Infinity }: Member): boolean {
    const stands = agreed.epoch === this.#nodes.epochs.latest.epoch.number && Date.now() < agreed.untilMs;
    return !stands && !conflict && performance.now() >= restsUntilMs;
  }

  async #ask(member: Member, node: number, endTurn: () => void): Promise<void> {
    const [{ epochs, sightings }, getter, atMs] = [this.#nodes, this.#getter(node), Date.now()];
    let [isLate, hasAnswered, cancel] = [false, false, () => {}];
    const get = (path: string) => getter(path).then((answer) => ((hasAnswered = true), answer));
    const wait = (before = epochs.latest) => {
      const end = () => {
        if (hasAnswered && epochs.latest !== before) return wait();
        if (!member.isSilent) this.#blame(node);
        member.isSilent = isLate = true;
        endTurn();
      };
      cancel = afterInput(TURN_MS, end, member.isSilent);
    };
    const compare = async () => {
      // Handovers that do not verify may go on from another past.
      const [followed] = await Promise.allSettled([epochs.fetch(Infinity, get)]);
      const chain = epochs.latest;
      const conflict = (member.conflict = await epochs.parting(get));
      if (!conflict && followed.status === "rejected") throw followed.reason;
      if (conflict && !epochs.isSpent(conflict)) sightings.add(conflict);
      member.agreed = {
        epoch: chain.epoch.number,
        untilMs: Date.now() + Math.min(restMs(), lastingMs(chain)),
      };
      this.#prolong(member.agreed, node, atMs).catch(() => {});
    };
    const restMs = () =>
      Math.max(RETRY_MS, isLate ? 0 : REST_FACTOR * Math.min(performance.now() - startMs, TURN_MS));
    const startMs = performance.now();
    member.isSilent &&= startMs < member.endedMs! + FORGIVEN_MS;
    wait();
    // One broken connection must not hide what the node knows.
    await compare()
      .catch((trouble) => (isLate ? Promise.reject(trouble) : compare()))
      .catch(() => (member.restsUntilMs = performance.now() + restMs()));
    cancel();
    Object.assign(member, { isSilent: isLate, turn: undefined, endedMs: performance.now() });
    endTurn();
  }

  /** A node that is behind knows nothing of later handovers. So its answer is only as new as its last block. */
  async #prolong(agreed: Member["agreed"], node: number, askedMs: number): Promise<void> {
    const [chain, status] = [
      this.#nodes.epochs.chainIn(agreed.epoch),
      await this.#getter(node)("/v1/status"),
    ];
    if (status.epoch > agreed.epoch) return;
    const lastMs = chain.genesis.start + chain.genesis.slot_ms * parse(u32, status.final_slot);
    agreed.untilMs = Math.max(agreed.untilMs, Math.min(askedMs, lastMs) + lastingMs(chain));
  }

  #blame(node: number): void {
    this.#nodes.onTrouble(this.#nodes.urls[node]!, new Error(SILENT));
  }

  /** It waits out a node that is busy, or that limits this client's rate. With no signal, it keeps no program alive. */
  #getter(node: number, signal?: AbortSignal): (path: string) => Promise<Record<string, any>> {
    const persist = async (ask: Ask, path: string) => {
      for (; ; await pause(STAGGER_MS)) {
        try {
          return await ask(path);
        } catch (trouble) {
          if (!(trouble instanceof Problem && ["busy", "rate_limited"].includes(trouble.code))) throw trouble;
        }
      }
    };
    return (path) => this.#nodes.withDeadline(node, signal, REQUEST_MS, (ask) => persist(ask, path), !signal);
  }
}
