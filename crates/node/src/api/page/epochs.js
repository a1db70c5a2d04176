// The validators and the beats of each epoch, from the genesis and the handovers.

import { get, known } from "./common.js";

let [genesis, handovers] = [null, []];

/** Its validators are by their numbers, with a hole for each that is vacant. */
export function epochOf(number) {
  const validators = [...genesis.validators];
  for (const { terms } of handovers.slice(0, number)) {
    for (const left of terms.left) delete validators[left];
    for (const seat of terms.seated) validators[seat.number] = seat.validator;
  }
  return { validators, parameters: handovers[number - 1]?.terms.parameters ?? genesis };
}

/** Fetches the handovers up to an epoch, and returns them. */
async function reach(number) {
  for (let after = -1; after < handovers.length && handovers.length < number; ) {
    after = handovers.length;
    handovers.push(...(await get(`v1/handovers?after=${after}`)).handovers);
  }
  return handovers.slice(0, number);
}

export async function follow(status) {
  if (known.chain === status.chain && known.epoch === status.epoch) return;
  if (known.chain !== status.chain) [genesis, handovers] = [await get("v1/genesis"), []];
  const epoch = (await reach(status.epoch)).length;
  Object.assign(known, epochOf(epoch), { chain: status.chain, epoch });
}

/** The status, with the beats and the validators of a block's own epoch. */
export async function settingOf(header, status) {
  const { validators, parameters } = epochOf((await reach(header.extension?.epoch ?? 0)).length);
  return { ...status, members: validators, blocks_per_slot: parameters.blocks_per_slot };
}

/** The validators of the epoch that has this round. */
export const membersIn = (round) => epochOf(handovers.findLastIndex(({ finality }) => finality.header.round < round) + 1).validators;

/** Each that has left, with the first epoch without it. The latest come first. */
export function leavers() {
  const [validators, all] = [[...(genesis?.validators ?? [])], []];
  handovers.forEach(({ terms }, closed) => {
    all.push(...terms.left.map((number) => ({ number, entry: validators[number], epoch: closed + 1 })));
    for (const seat of terms.seated) validators[seat.number] = seat.validator;
  });
  return all.reverse();
}

/** A proof's URL, with the handovers that lead to it, so that it can be checked with only the genesis. */
export async function forSaving(proof) {
  const own = await reach(proof.finality.header.extension?.epoch ?? 0);
  const file = own.length > 0 ? { ...proof, handovers: own } : proof;
  return URL.createObjectURL(new Blob([JSON.stringify(file)], { type: "application/json" }));
}
