// What an epoch fixes, and the checks on that which a genesis and a handover share.

import { V3_SLOT_BYTES, slotOf } from "./calendar.js";
import { ensure } from "./encoding.js";
import { type Checkpoint, type Genesis, type Header, MAX_VALIDATORS } from "./formats.js";
import type { Parameters, Terms, Validator } from "./formats.js";

export interface Epoch {
  number: number;
  /** The block that it builds on, over whose hash its validators sign. */
  origin: Checkpoint;
  /** The origin's height. */
  height: number;
  /** The origin's slot. */
  slot: number;
  parameters: Parameters;
  /** By their numbers, some of which may be vacant. */
  validators: Map<number, Validator>;
}

function checked(epoch: Epoch): Epoch {
  const { rules, blocks_per_slot: blocks, slot_bytes, fees, epoch_slots, deposit, seats } = epoch.parameters;
  const [entries, mostBlocks] = [[...epoch.validators.values()], rules === 3 ? 4 : 40];
  ensure(entries.length >= 1 && entries.length <= MAX_VALIDATORS, "a chain has 1 to 2,048 validators");
  ensure(blocks >= 1 && blocks <= mostBlocks, `a slot holds 1 to ${mostBlocks} blocks`);
  ensure(
    slot_bytes >= 10_000 * blocks && slot_bytes <= 80_000_000,
    "a slot holds from 10,000 bytes for each block to 80,000,000 in all",
  );
  ensure(BigInt(fees.least) + BigInt(fees.opening) < 1n << 64n, "the fees add up to 2^64 or more");
  ensure(
    rules > 4 || (epoch_slots === 0 && deposit === "0" && seats === 0),
    "epoch_slots, deposit and seats are 0 under these rules",
  );
  for (const field of ["name", "vote_key", "network_key"] as const)
    ensure(new Set(entries.map((entry) => entry[field])).size === entries.length, `a ${field} is repeated`);
  return epoch;
}

export function firstEpoch(genesis: Genesis, id: string): Epoch {
  const { version, blocks_per_slot, fees, rules, slot_bytes, epoch_slots, deposit, seats } = genesis;
  ensure(
    [rules, slot_bytes, epoch_slots, deposit, seats].every((field) => (field == null) === (version === 3)),
    "a genesis of version 4 has rules, slot_bytes, epoch_slots, deposit and seats, and one of 3 has none",
  );
  ensure(version === 3 || (rules! >= 4 && rules! <= 10), "only versions 4 to 10 of the rules are known");
  const parameters = {
    rules: rules ?? 3,
    blocks_per_slot,
    slot_bytes: slot_bytes ?? V3_SLOT_BYTES,
    fees,
    epoch_slots: epoch_slots ?? 0,
    deposit: deposit ?? "0",
    seats: seats ?? 0,
  };
  const validators = new Map(genesis.validators.entries());
  return checked({ number: 0, origin: { round: 0, hash: id }, height: 0, slot: 0, parameters, validators });
}

/** The epoch that these terms begin, after the closing block whose checkpoint is `origin`. No signature is checked. */
export function nextEpoch(old: Epoch, { height, beat }: Header, origin: Checkpoint, terms: Terms): Epoch {
  const { epoch: number, previous_origin, parameters, left, seated } = terms;
  ensure(number === old.number + 1 && previous_origin === old.origin.hash, "the terms follow another epoch");
  ensure(parameters.rules >= 4, "the terms name rules of before version 4");
  const ascend = (numbers: number[]) => numbers.every((each, at) => at === 0 || numbers[at - 1]! < each);
  ensure(ascend(left) && ascend(seated.map((seat) => seat.number)), "the terms are out of order");
  // A client holds every epoch, so those with the same validators share them.
  const validators = left.length + seated.length > 0 ? new Map(old.validators) : old.validators;
  for (const leaver of left) ensure(validators.delete(leaver), "the terms remove somebody who has no seat");
  for (const seat of seated) {
    const isFree = seat.number < MAX_VALIDATORS && !old.validators.has(seat.number);
    ensure(isFree, "the terms give out a number that is not free");
    validators.set(seat.number, seat.validator);
  }
  return checked({ number, origin, height, slot: slotOf(old.parameters, beat), parameters, validators });
}
