import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import type { HDNodeWallet } from "ethers";
import type { Receipt, Transfer, formats } from "tessel-sdk";

import { Bridge, Refused, type Terms } from "../src/bridge.js";
import { type Entry, acceptArguments, entriesOf } from "../src/calldata.js";
import type { Artifact } from "../src/compile.js";
import { blockDigest, byAddress, rosterOf } from "../src/statements.js";
import type { Vouchers } from "../src/vouchers.js";
import { type Evm, funded } from "./evm.js";
import { Forge, VAULT, range } from "./forge.js";

export const RECIPIENT = funded(9).address;
/** A quorum is 7, and the bitmap has six spare bits. */
export const forge = Forge.of(10);
export const entries = entriesOf(forge.chain.genesis);

/** In the order of their addresses. Two must sign. */
export const WATCHERS = [40, 41, 42].map(funded).sort((one, other) => byAddress(one.address, other.address));
export const ROSTER = rosterOf(WATCHERS.map(({ address }) => address));
export const termsWith = (delaySeconds: number): Terms => ({ vault: VAULT, delaySeconds, roster: ROSTER });

export const signedBy = (signers: HDNodeWallet[], digest: string) =>
  signers.map(({ signingKey }) => signingKey.sign(digest).serialized);

/** Watchers that sign for anything, so that the contract's other checks can be tested. */
export const credulous: Vouchers = async (post, _, header) =>
  signedBy(WATCHERS.slice(0, 2), blockDigest(post, header));

/** A fresh bridge for `forge`, with a registered recipient, and the means to make others. */
export class Scene {
  bridge!: Bridge;
  tag!: bigint;

  private constructor(
    readonly evm: Evm,
    readonly artifact: Artifact | undefined,
  ) {}

  static async set(evm: Evm, artifact?: Artifact): Promise<Scene> {
    return new Scene(evm, artifact).open(forge);
  }

  async create({ chain }: Forge, keys: Entry[], terms = termsWith(0)): Promise<Bridge> {
    return (await Bridge.create(chain, this.evm.signer, terms, keys, this.artifact)).bridge;
  }

  async open(own: Forge, delaySeconds = 0): Promise<this> {
    const keys = own === forge ? entries : entriesOf(own.chain.genesis);
    this.bridge = await this.create(own, keys, termsWith(delaySeconds));
    await this.bridge.enroll(keys);
    await this.bridge.send("register", RECIPIENT);
    this.tag = await this.bridge.read("tagOf", RECIPIENT);
    return this;
  }

  /** Five deposits, so that the tree has odd levels. The first has the changes. */
  deposits(changes: Partial<Transfer> = {}): Transfer[] {
    return range(5).map((i) => forge.deposit(this.tag, i === 0 ? changes : { nonce: String(i) }));
  }

  /** Has a block accepted and vouched for. */
  async show(finality: formats.Finality): Promise<void> {
    await this.bridge.send("accept", ...acceptArguments(finality));
    await this.bridge.vouch(finality.header, credulous);
  }

  async redeem(receipt: Receipt): Promise<void> {
    await this.show(receipt.finality);
    await this.bridge.pay(receipt);
  }

  /** Something that must work before the attack proper, and so cannot be mistaken for its refusal. */
  async first(step: Promise<unknown>): Promise<void> {
    await assert.doesNotReject(step);
  }
}

/** The name of the error with which the contract refused, or "succeeded". */
export async function outcome(attempt: Promise<unknown>): Promise<string> {
  try {
    await attempt;
    return "succeeded";
  } catch (error) {
    if (error instanceof Refused) return error.reason;
    throw error;
  }
}

/** For each wait by itself, and only so that what never happens fails its test instead of hanging it. */
export const HANG_MS = 300_000;

export async function until(condition: () => boolean | Promise<boolean>): Promise<void> {
  for (const endMs = Date.now() + HANG_MS; !(await condition()); await sleep(50))
    assert.ok(Date.now() < endMs, `this never came true: ${condition}`);
}
