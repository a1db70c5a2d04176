// The forks that a client has verified. A cursor records them too, but only once its program has saved it.

import type { Chain } from "./chain.js";
import { hash, text } from "./encoding.js";
import { type Parting, partingIn } from "./evidence.js";
import type { Cursor, Evidence, Place } from "./formats.js";
import { notebookUnder } from "./platform/notebook.web.js";

export interface Sighting extends Parting {
  /** Without handovers. */
  evidence?: Evidence;
  /** One branch was only a cursor's word, and may be of another chain. It is a fork if this origin is of this one. */
  ifOrigin?: Cursor["epoch"];
  /** That cursor may be wrong too. It is a fork if a block is at this place. */
  ifAt?: Place | undefined;
}

/** Where sightings outlive the process. */
export interface Notebook {
  read(): [name: string, Sighting][];
  /** Returns once it is durable. It replaces any sighting of that name. */
  write(name: string, sighting: Sighting): void;
  remove(name: string): void;
}

/** By the chain in epoch 0. `loadChain` gives it one. */
export const notebooks = new WeakMap<Chain, Notebook>();
/** For any other chain. Where there are files, those take its place. */
export const defaults: { notebookOf: ((chain: Chain) => Notebook) | undefined } = {
  notebookOf: (chain) => notebookUnder(`tessel/forks/${chain.id}/`),
};

/** Forks by other signers have other names, or a spent one could mask a live one. */
function nameOf({ evidence, epoch, ends, ifOrigin, ifAt }: Sighting): string {
  const place = ifAt ? [ifAt.height, ifAt.checkpoint.round, ifAt.checkpoint.hash, ifAt.epoch?.number] : [];
  const traits = [ifOrigin?.origin, ...ends.map(({ finalize }) => finalize.signers), ...place].join();
  return `${evidence ? "evidence" : "branches"}-${epoch}-${hash("", text, traits)}`;
}

export class Sightings {
  readonly #notebook: Notebook | undefined;
  readonly #held = new Map<string, Sighting>();

  constructor(chain: Chain) {
    this.#notebook = notebooks.get(chain.atGenesis) ?? defaults.notebookOf?.(chain);
  }

  add(sighting: Sighting): void {
    const name = nameOf(sighting);
    if (this.#held.has(name)) return;
    this.#held.set(name, sighting);
    this.#notebook?.write(name, sighting);
  }

  remove(sighting: Sighting): void {
    this.#held.delete(nameOf(sighting));
    this.#notebook?.remove(nameOf(sighting));
  }

  /** Drops those that are spent. They could stop a later client, before that has heard of the handovers. */
  all(isSpent: (fork: Parting) => boolean): Sighting[] {
    const all = new Map([...this.#held, ...(this.#notebook?.read() ?? [])]);
    for (const [name, sighting] of all) {
      if (!isSpent(sighting.evidence ? partingIn(sighting.evidence) : sighting)) continue;
      for (const each of [all, this.#held]) each.delete(name);
      this.#notebook?.remove(name);
    }
    return [...all.values()];
  }
}
