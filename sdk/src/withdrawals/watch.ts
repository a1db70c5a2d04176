// What the chain proves about a queue's wallet, and why it proves nothing if it does not.

import { slotClosedBy, slotOf } from "../calendar.js";
import type { Client } from "../client.js";
import type { AccountProof } from "../formats.js";

/** The wallet, after a final block. */
export interface Standing {
  balance: bigint;
  nonce: bigint;
  beat: number;
  slot: number;
  /** No later block can hold a transfer whose last valid slot is this or less. */
  closedSlot: number;
}

export class Watch {
  readonly #client: Client;
  readonly #address: string;
  /** The latest block in which a node has proved the wallet, recent or not. */
  #latestBeat: number | undefined;
  #isDenied = false;
  #hasAdvanced = false;

  constructor(client: Client, address: string) {
    [this.#client, this.#address] = [client, address];
  }

  /** Why the last call of `prove` did not end, as far as the nodes' answers tell. */
  get obstacle(): "funds" | "clock" | "stalled" {
    if (this.#latestBeat === undefined && this.#isDenied) return "funds";
    return this.#hasAdvanced ? "clock" : "stalled";
  }

  /** Takes a block of `leastBeat` or later, and within a slot of the clock: what is signed on an older one would soon expire. */
  async prove(leastBeat: number, signal: AbortSignal): Promise<Standing> {
    const { chain } = this.#client;
    const minBeat = Math.max(chain.beatNow() - chain.genesis.blocks_per_slot, leastBeat);
    this.#isDenied = this.#hasAdvanced = false;
    const onMiss = (old?: AccountProof) => (old ? this.#note(old) : (this.#isDenied = true));
    return this.#note(await this.#client.account(this.#address, { signal, minBeat, onMiss, wait: true }));
  }

  #note({ account, finality }: AccountProof): Standing {
    const [{ genesis }, { beat }] = [this.#client.chain, finality.header];
    const [slot, closedSlot] = [slotOf(genesis, beat), slotClosedBy(genesis, beat)];
    if (beat > (this.#latestBeat ?? -1)) [this.#latestBeat, this.#hasAdvanced] = [beat, true];
    return { balance: BigInt(account.balance), nonce: BigInt(account.nonce), beat, slot, closedSlot };
  }
}
