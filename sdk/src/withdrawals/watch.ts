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

/** The moment before which transfers may have been signed that the journal lacks. */
interface Start {
  ms: number;
  /** By the clock or by the chain, whichever says later. */
  slot: number;
  /** Whether every node has been asked where the chain is. */
  survey?: "begun" | "ended";
}

export class Watch {
  readonly #client: Client;
  readonly #address: string;
  #start: Start;
  /** The latest block in which a node has proved the wallet, recent or not. */
  #latestBeat: number | undefined;
  #isDenied = false;
  #hasAdvanced = false;

  constructor(client: Client, address: string) {
    [this.#client, this.#address] = [client, address];
    this.#start = this.#now();
  }

  restart(): void {
    this.#start = this.#now();
  }

  /**
   * The slot in which the watch was made or restarted. A slow clock and a node that lags would agree on one that is
   * too early, so the first call asks every node, and there is no answer until each has had its turn.
   */
  startSlot(): number | undefined {
    const start = this.#start;
    if (!start.survey) {
      start.survey = "begun";
      this.#client
        .accountAtEach(this.#address, (proof) => this.#note(proof))
        .then(() => (start.survey = "ended"));
    }
    return start.survey === "ended" ? start.slot : undefined;
  }

  /** Why the last call of `prove` did not end, as far as the nodes' answers tell. */
  get obstacle(): "funds" | "clock" | "stalled" {
    if (this.#latestBeat === undefined && this.#isDenied) return "funds";
    return this.#hasAdvanced ? "clock" : "stalled";
  }

  /** Takes a block of `leastBeat` or later, and within a slot of the clock: an older one could hide a payment. */
  async prove(leastBeat: number, signal: AbortSignal): Promise<Standing> {
    const { chain } = this.#client;
    const minBeat = Math.max(chain.beatNow() - chain.genesis.blocks_per_slot, leastBeat);
    this.#isDenied = this.#hasAdvanced = false;
    const onMiss = (old?: AccountProof) => (old ? this.#note(old) : (this.#isDenied = true));
    return this.#note(await this.#client.account(this.#address, { signal, minBeat, onMiss }));
  }

  #now(): Start {
    return { ms: performance.now(), slot: this.#client.chain.slotNow() };
  }

  #note({ account, finality }: AccountProof): Standing {
    const [{ genesis }, { beat }] = [this.#client.chain, finality.header];
    const [slot, closedSlot] = [slotOf(genesis, beat), slotClosedBy(genesis, beat)];
    const slotsSince = Math.floor((performance.now() - this.#start.ms) / genesis.slot_ms);
    this.#start.slot = Math.max(this.#start.slot, slot - slotsSince);
    if (beat > (this.#latestBeat ?? -1)) [this.#latestBeat, this.#hasAdvanced] = [beat, true];
    return { balance: BigInt(account.balance), nonce: BigInt(account.nonce), beat, slot, closedSlot };
  }
}
