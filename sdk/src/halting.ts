// E13: which forks stop a client. crates/protocol/src/seats/halting.rs has the same test.

import type { Epoch } from "./epoch.js";

const FROZEN_EPOCHS = 31;
/** A smaller set can be gone long before a deposit thaws. */
const LARGE_SET = 100;

export type Seating = Pick<Epoch, "validators" | "slot"> & { parameters: { epoch_slots: number } };

/** Whether all but so many of a set make its quorum, with the liars whom the present set can bear. */
export function isOutlived(sizeThen: number, staying: number, sizeNow: number): boolean {
  return sizeThen - staying + Math.floor(sizeNow / 3) >= Math.ceil((2 * sizeThen) / 3);
}

/** Whether a fork of the first of these consecutive epochs no longer halts. `culprits` signed both its certificates. */
export function isSpent([then, ...later]: Seating[], culprits: number[]): boolean {
  if (!then) return false;
  const [{ size }, frozenSlots] = [then.validators, FROZEN_EPOCHS * then.parameters.epoch_slots];
  let [seated, staying] = [then.validators, [...then.validators.keys()]];
  let fewSince: number | undefined;
  return later.some(({ validators, slot }, at) => {
    if (validators !== seated) {
      // A number is vacant for an epoch at least between two holders.
      staying = staying.filter((number) => validators.has(number));
      [seated, culprits] = [validators, culprits.filter((number) => validators.has(number))];
    }
    fewSince = 3 * culprits.length < validators.size ? (fewSince ?? at) : undefined;
    if (fewSince === undefined) return false;
    const hasThawed = at - fewSince >= FROZEN_EPOCHS && slot >= later[fewSince]!.slot + frozenSlots;
    return hasThawed || (size < LARGE_SET && isOutlived(size, staying.length, validators.size));
  });
}
