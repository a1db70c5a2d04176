// The forks that a client has verified. A cursor records them too, but only once its program has saved it.

import type { Chain } from "./chain.js";
import type { Evidence, Finalization } from "./formats.js";

export interface Sighting {
  epoch: number;
  /** The ends of the branches, while the culprits are not known. */
  ends: Finalization[];
  /** Without handovers. */
  evidence?: Evidence;
}

/** Where sightings outlive the process. */
export interface Notebook {
  read(): Sighting[];
  /** Returns once it is durable. It replaces any sighting of that name. */
  write(name: string, sighting: Sighting): void;
  remove(name: string): void;
}

/** By the chain in epoch 0. `loadChain` gives it one. */
export const notebooks = new WeakMap<Chain, Notebook>();

const nameOf = ({ evidence, epoch }: Sighting): string => `${evidence ? "evidence" : "branches"}-${epoch}`;

export class Sightings {
  readonly #notebook: Notebook | undefined;
  readonly #held = new Map<string, Sighting>();

  constructor(chain: Chain) {
    this.#notebook = notebooks.get(chain.atGenesis);
  }

  add(sighting: Sighting): void {
    const name = nameOf(sighting);
    if (this.#held.has(name)) return;
    this.#held.set(name, sighting);
    this.#notebook?.write(name, sighting);
  }

  /** For one that retired keys have signed. It could stop a later client, before that has heard of their leaving. */
  drop(sighting: Sighting): void {
    this.#held.delete(nameOf(sighting));
    this.#notebook?.remove(nameOf(sighting));
  }

  all(): Sighting[] {
    return [...this.#held.values(), ...(this.#notebook?.read() ?? [])];
  }
}
