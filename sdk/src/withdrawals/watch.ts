// What the chain proves about a queue's wallet, and why it proves nothing if it does not.

import { slotClosedBy, slotOf } from "../calendar.js";
import type { Client } from "../client.js";
import type { AccountProof } from "../formats.js";
import type { Moment } from "./facts.js";

/** The wallet, after a final block. */
export interface Standing {
  /** What its key may spend. */
  balance: bigint;
  nonce: bigint;
  moment: Moment;
  /** As `Books.timeOf` gives it. */
  time: number;
  slot: number;
  /** No later block can hold a transfer whose last valid slot is this or less. */
  closedSlot: number;
}

/** More than a time can be off by rounding, and less than lies between any two beats. */
const ROUNDING_SLOTS = 1e-4;

export class Watch {
  readonly #client: Client;
  readonly #address: string;
  readonly #isSpendingKey: boolean;
  /** The latest block in which a node has proved the wallet, recent or not. */
  #latestTime: number | undefined;
  #isDenied = false;
  #hasAdvanced = false;

  constructor(client: Client, address: string, isSpendingKey = false) {
    [this.#client, this.#address, this.#isSpendingKey] = [client, address, isSpendingKey];
  }

  /** Why the last call of `prove` did not end, as far as the nodes' answers tell. */
  get obstacle(): "funds" | "clock" | "stalled" {
    if (this.#latestTime === undefined && this.#isDenied) return "funds";
    return this.#hasAdvanced ? "clock" : "stalled";
  }

  /** Takes a block of `leastTime` or later, and within a slot of the clock: what is signed on an older one would soon expire. */
  async prove(leastTime: number, signal: AbortSignal): Promise<Standing> {
    const { chain } = this.#client;
    const perSlot = chain.epoch.parameters.blocks_per_slot;
    const minBeat = Math.max(chain.beatNow() - perSlot, (leastTime - ROUNDING_SLOTS) * perSlot);
    this.#isDenied = this.#hasAdvanced = false;
    const onMiss = (old?: AccountProof) => (old ? this.#note(old) : (this.#isDenied = true));
    return this.#note(await this.#client.account(this.#address, { signal, minBeat, onMiss, wait: true }));
  }

  #note({ account, finality }: AccountProof): Standing {
    const [{ parameters }, { beat }] = [this.#client.chainOf(finality.header).epoch, finality.header];
    const [slot, closedSlot] = [slotOf(parameters, beat), slotClosedBy(parameters, beat)];
    const [moment, time] = [
      { beat, per_slot: parameters.blocks_per_slot },
      beat / parameters.blocks_per_slot,
    ];
    if (time > (this.#latestTime ?? -1)) [this.#latestTime, this.#hasAdvanced] = [time, true];
    const reserve = this.#isSpendingKey
      ? BigInt(parameters.fees.least) + BigInt(parameters.fees.opening)
      : 0n;
    const spare = BigInt(account.balance) - reserve;
    return { balance: spare > 0n ? spare : 0n, nonce: BigInt(account.nonce), moment, time, slot, closedSlot };
  }
}
