// Keeps the contract in the chain's epoch. Any number of relayers and depositors may be doing that at once.

import { setTimeout as sleep } from "node:timers/promises";

import { ZeroHash } from "ethers";
import type { Chain } from "tessel-sdk";

import { type Bridge, Refused } from "./bridge.js";
import { entriesOf, entryOf } from "./calldata.js";
import { Reverted } from "./evm.js";

const [MAX_SETBACKS, PAUSE_MS] = [20, 250];
/** What the contract says when another's transaction came first, or a reorganization has dropped one. */
const OVERTAKEN = [
  "NotTheNextEpoch",
  "NotTheNextKeys",
  "KeysMissing",
  "UnknownEpoch",
  "ClosingBlockNotAccepted",
];

/** The contract has taken a handover that the chain has not, too long ago for a proof of that to freeze it. */
export class Astray extends Error {
  override name = "Astray";

  constructor(epoch: number) {
    super(`ALARM: the contract is on another branch from epoch ${epoch} on: have the watchers close it`);
  }
}

/**
 * Gives the contract every handover and key that it lacks, up to the chain's epoch. If it is on another branch,
 * this one's closing block proves the fork, and the contract then refuses with `Frozen`.
 */
export async function follow(bridge: Bridge, chain: Chain, log = (_line: string) => {}): Promise<void> {
  for (let setbacks = 1; ; setbacks++) {
    const latest = Number(await bridge.read("latestEpoch"));
    try {
      return await advance(bridge, latest, chain, log);
    } catch (error) {
      const isOvertaken = error instanceof Refused && OVERTAKEN.includes(error.reason);
      // An EVM node that is behind can make the contract seem astray.
      if (!(isOvertaken || error instanceof Reverted || error instanceof Astray)) throw error;
      if (Number(await bridge.read("latestEpoch")) > latest) setbacks = 0;
      if (setbacks === MAX_SETBACKS) throw error;
      await sleep(PAUSE_MS);
    }
  }
}

async function advance(bridge: Bridge, latest: number, chain: Chain, log: (line: string) => void) {
  const first = Number(await bridge.read("firstEpoch"));
  if (chain.epoch.number < first)
    throw new RangeError(
      `the contract starts in epoch ${first}, and takes nothing of epoch ${chain.epoch.number}`,
    );
  let shared = chain.inEpoch(Math.min(latest, chain.epoch.number));
  for (; !(await bridge.hasEntered(shared)); shared = shared.previous!)
    if (shared.epoch.number === first) throw new Astray(first);

  const { number } = shared.epoch;
  if (number === latest && (await bridge.read("awaitedKeys")) !== ZeroHash)
    await bridge.enroll(
      number === first ? entriesOf(shared.epoch) : shared.handovers.at(-1)!.terms.seated.map(entryOf),
    );
  for (const handover of chain.handovers.slice(number)) {
    await bridge.handOver(handover).catch((error) => {
      const isPast =
        error instanceof Refused && ["NotTheNextEpoch", "OutsideItsEpoch"].includes(error.reason);
      throw isPast && number < latest ? new Astray(number + 1) : error;
    });
    log(`the contract has entered epoch ${handover.terms.epoch}`);
  }
}
