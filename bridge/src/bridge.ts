// A deployed Bridge.sol, spoken to in Tessel's own types.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import {
  AbiCoder,
  Contract,
  ContractFactory,
  type ContractRunner,
  Interface,
  ZeroAddress,
  isError,
} from "ethers";
import type { Provider, Signer, TransactionReceipt, TransactionRequest } from "ethers";
import type { Chain, Cursor, Evidence, Receipt, Transfer, formats } from "tessel-sdk";
import { chainOf, checkpointOf, roleOf, spelled } from "tessel-sdk";

import { type Entry, acceptArguments, allegedFork, entriesOf, entryOf, freezeArguments } from "./calldata.js";
import { batchesOf, handOverArguments, keyOf, keysHashes, payArguments, startOf } from "./calldata.js";
import type { Artifact } from "./compile.js";
import { transact } from "./evm.js";
import { type Post, type Roster, type Site, rosterOf } from "./statements.js";
import type { Vouchers } from "./vouchers.js";

/** In one transaction. With the worst certificate of 1,200, that is well under 1.5 million gas. */
export const MAX_DESCENDANTS = 24;

/** A node that is behind has about half a minute to catch up. */
const [MAX_TRIALS, TRIAL_PAUSE_MS] = [60, 500];

export const BUILT: Artifact = JSON.parse(readFileSync(new URL("../Bridge.json", import.meta.url), "utf8"));

/** A receipt, less what only a file needs. */
export type Proof = Omit<Receipt, "kind" | "version">;

export interface Terms {
  /** The Tessel address that takes deposits. */
  vault: string;
  delaySeconds: number;
  roster: Roster;
}

/** The contract said no, and `reason` is the name of its error. */
export class Refused extends Error {
  override name = "Refused";

  constructor(readonly reason: string) {
    super(`the contract refused: ${reason}`);
  }
}

/** The transaction that creates a bridge. Its bytes fix all its terms but the later rosters. */
export function creation(chain: Chain, terms: Terms, entries: Entry[], { abi, bytecode } = BUILT) {
  return new ContractFactory(abi, bytecode).getDeployTransaction(
    startOf(chain, entries),
    keyOf(spelled(terms.vault)),
    terms.delaySeconds,
    terms.roster,
  );
}

const rosterIn = ([watchers, threshold]: [string[], bigint]) => rosterOf([...watchers], Number(threshold));

/** The first epoch and roster, if this transaction has the contract's code. */
function foundingIn(data = ""): { epoch?: number; roster?: Roster } {
  if (!data.startsWith(BUILT.bytecode)) return {};
  const { inputs } = new Interface(BUILT.abi).deploy;
  const { start, first } = AbiCoder.defaultAbiCoder().decode(
    inputs,
    `0x${data.slice(BUILT.bytecode.length)}`,
  );
  return { epoch: Number(start.epoch), roster: rosterIn(first) };
}

/** ethers gives this name to any failure of a call or an estimate. Only one with data is surely the contract's. */
function refusalIn(error: unknown, abi: Interface): Refused | undefined {
  if (!isError(error, "CALL_EXCEPTION") || !error.data || error.data === "0x") return undefined;
  return new Refused(abi.parseError(error.data)?.name ?? error.data);
}

/** Repeats a call or a trial in a named block, which a node that is behind does not have yet. */
async function patiently<T>(attempt: () => Promise<T>): Promise<T> {
  for (let trials = 1; ; trials++) {
    try {
      return await attempt();
    } catch (error) {
      if (!isError(error, "CALL_EXCEPTION") || trials === MAX_TRIALS) throw error;
      await sleep(TRIAL_PAUSE_MS);
    }
  }
}

export class Bridge {
  readonly contract: Contract;
  readonly provider: Provider;
  /** The EVM block of the last transaction that was sent here. */
  #minedIn: number | undefined;

  constructor(
    readonly chain: Chain,
    readonly address: string,
    runner: ContractRunner,
  ) {
    if (!runner.provider) throw new Error("the signer is connected to no chain");
    [this.contract, this.provider] = [new Contract(address, BUILT.abi, runner), runner.provider];
  }

  /** Creates a contract that starts in the chain's epoch. It believes nothing until `enroll` has run. */
  static async create(chain: Chain, signer: Signer, terms: Terms, entries: Entry[], artifact = BUILT) {
    const request = await creation(chain, terms, entries, artifact);
    const created = await transact(signer, request).catch((error) => {
      throw refusalIn(error, new Interface(artifact.abi)) ?? error;
    });
    const bridge = new Bridge(chain, created.contractAddress as string, signer);
    bridge.#minedIn = created.blockNumber;
    return { bridge, created };
  }

  /**
   * The bridge that transaction `hash` created. Throws unless it is this code, with these terms, and starts in the
   * chain's epoch or an earlier one.
   */
  static async check(chain: Chain, provider: Provider, terms: Terms, hash: string): Promise<Bridge> {
    const [sent, created] = [await provider.getTransaction(hash), await provider.getTransactionReceipt(hash)];
    const { epoch = 0, roster = terms.roster } = foundingIn(sent?.data);
    if (epoch > chain.epoch.number)
      throw new Error(`that contract starts in epoch ${epoch}: give the URL of a node that has reached it`);
    const first = chain.inEpoch(epoch);
    const { data } = await creation(first, { ...terms, roster }, entriesOf(first.epoch));
    if (sent?.data !== data || created?.status !== 1 || !created.contractAddress)
      throw new Error(
        "that transaction did not create this release's contract for this genesis, vault and delay",
      );
    const bridge = new Bridge(chain, created.contractAddress, provider);
    const { watchers, threshold } = await bridge.roster();
    if (threshold !== terms.roster.threshold || watchers.join() !== terms.roster.watchers.join())
      throw new Error(`that bridge has other watchers: ${threshold} of ${watchers.join()}`);
    return bridge;
  }

  async checkChain(): Promise<void> {
    if ((await this.read("chain")) !== `0x${this.chain.id}`)
      throw new Error("BRIDGE is for another Tessel chain");
    await this.read("latestEpoch").catch((cause) => {
      if (!isError(cause, "CALL_EXCEPTION")) throw cause;
      throw new Error("BRIDGE is of an earlier release: see docs/use/bridge.md on moving a vault over", {
        cause,
      });
    });
  }

  async site(): Promise<Site> {
    return { evmChain: (await this.provider.getNetwork()).chainId, address: this.address };
  }

  async post(): Promise<Post> {
    const delaySeconds = Number(await this.read<bigint>("delaySeconds"));
    return { ...(await this.site()), chain: this.chain.id, delaySeconds };
  }

  async roster(): Promise<Roster> {
    return rosterIn(await this.read("roster"));
  }

  /** Where the feed begins for the contract's first epoch. */
  async firstCursor(): Promise<Cursor> {
    const number = Number(await this.read("firstEpoch"));
    if (number === 0) return this.chain.firstCursor;
    const [hash, round, height] = await this.read<[string, bigint, bigint]>("originOf", number);
    const checkpoint = { round: Number(round), hash: hash.slice(2) };
    return { height: Number(height), checkpoint, epoch: { number, origin: checkpoint.hash } };
  }

  /** Whether the contract has entered the chain's epoch, and on the same branch. */
  async hasEntered({ epoch }: Chain): Promise<boolean> {
    return (await this.read<string[]>("originOf", epoch.number))[0] === `0x${epoch.origin.hash}`;
  }

  /** Brings those of the latest epoch's newcomers that the contract still lacks. In its first epoch, all are new. */
  async enroll(entries: Entry[]): Promise<TransactionReceipt[]> {
    // A node that lacks the new contract would answer with nothing, and estimate next to no gas.
    const at = async () => ({ blockTag: await this.#currentBlock() });
    const awaited = await patiently(async () => this.read<string>("awaitedKeys", await at()));
    const sent = [];
    for (const batch of batchesOf(entries.slice(Math.max(0, keysHashes(entries).indexOf(awaited)))))
      sent.push(await patiently(async () => this.send("enroll", ...batch, await at())));
    return sent;
  }

  /** Takes the contract from its latest epoch into the next, with all the newcomers' keys. */
  async handOver(handover: formats.Handover): Promise<TransactionReceipt[]> {
    const accepted = await this.accept(handover.finality);
    const entered = await this.send("handOver", ...handOverArguments(handover));
    return [accepted ?? [], entered, await this.enroll(handover.terms.seated.map(entryOf))].flat();
  }

  /** Returns the tag of this address, which must have its checksum. Registers it, unless that has been done. */
  async register(recipient: string): Promise<bigint> {
    const tag = await this.read<bigint>("tagOf", recipient);
    let owner = await this.read<string>("recipientOf", tag);
    if (owner === ZeroAddress) {
      try {
        // The receipt is the proof. A read after it may come from a node that is behind.
        await this.send("register", recipient);
        return tag;
      } catch (error) {
        if (!(error instanceof Refused && error.reason === "TagTaken")) throw error;
        owner = await this.read("recipientOf", tag);
      }
    }
    if (owner === ZeroAddress)
      throw new Error("that tag is registered, but EVM_RPC does not show whose: run this again");
    if (owner !== recipient) throw new Error("that tag is somebody else's");
    return tag;
  }

  /**
   * Shows the contract a final block, unless it has that one already. A long proof goes in several
   * transactions, so verify it first, or you may pay for its true end before its false start is refused.
   * It gives up between two of them if `isOvertaken` says so, which is told how many descendants are left.
   */
  async accept(
    finality: formats.Finality,
    isOvertaken = (_left: number) => false,
  ): Promise<TransactionReceipt | undefined> {
    if (await this.knows(finality.header)) return undefined;
    const { descendants } = finality;
    // An earlier block of the same run has left accepted headers all along it, so only the first stage is new.
    let end = descendants.length;
    for (const [at, header] of end > MAX_DESCENDANTS ? descendants.slice(0, MAX_DESCENDANTS).entries() : [])
      if (await this.knows(header)) end = Math.min(end, at + 1);
    for (
      let start = Math.floor((end - 1) / MAX_DESCENDANTS) * MAX_DESCENDANTS;
      start > 0;
      start -= MAX_DESCENDANTS
    ) {
      const stage = { header: descendants[start - 1]!, descendants: descendants.slice(start, end) };
      const call = roleOf(stage.header) === "trailing" ? "anchor" : "accept";
      if (!(await this.knows(stage.header)))
        await this.send(call, ...acceptArguments({ ...finality, ...stage }));
      end = start;
      if (isOvertaken(end)) return undefined;
    }
    return this.send("accept", ...acceptArguments({ ...finality, descendants: descendants.slice(0, end) }));
  }

  /** Whether the contract has accepted this header, or anchored it if it is trailing. */
  async knows(header: formats.Header): Promise<boolean> {
    const hash = `0x${checkpointOf(header).hash}`;
    if (roleOf(header) === "trailing") return this.read("isAnchor", hash);
    return (await this.read<string>("hashAt", header.height)) === hash;
  }

  isPaid({ from, nonce }: Transfer, blockTag: number): Promise<boolean> {
    return this.read("isPaid", keyOf(from), nonce, { blockTag });
  }

  pay(proof: Proof): Promise<TransactionReceipt> {
    return this.send("pay", ...payArguments(proof));
  }

  async vouch(header: formats.Header, vouchers: Vouchers): Promise<TransactionReceipt> {
    const signatures = await vouchers(await this.post(), await this.roster(), header);
    return this.send("vouch", `0x${header.transfers_root}`, header.transfers, signatures);
  }

  /** Pays a deposit of an accepted block. The watchers are asked only if their word is all that it lacks. */
  async redeem(proof: Proof, vouchers: Vouchers): Promise<TransactionReceipt> {
    try {
      return await this.pay(proof);
    } catch (error) {
      if (!(error instanceof Refused && error.reason === "NotVouched")) throw error;
      await this.vouch(proof.finality.header, vouchers);
      return this.pay(proof);
    }
  }

  /** Does nothing if the evidence alleges no fork, or the contract is frozen already. It must know the fork's epoch. */
  async freeze(evidence: Evidence): Promise<void> {
    const chain = chainOf(this.chain.atGenesis, evidence);
    const fork = allegedFork(chain, evidence);
    if (fork && !(await this.read("frozen")))
      await this.send("freeze", ...freezeArguments(...fork, chain.epoch.number));
  }

  /** A final EVM block in which it is frozen, if there is one. A later freeze can be taken back by a reorganization. */
  async finalFreeze(): Promise<number | undefined> {
    if (!(await this.read("frozen"))) return undefined;
    const blockTag = (await this.provider.getBlock("finalized"))?.number;
    if (blockTag === undefined || (await this.provider.getCode(this.address, blockTag)) === "0x")
      return undefined;
    return (await this.read("frozen", { blockTag })) ? blockTag : undefined;
  }

  read<T>(name: string, ...args: unknown[]): Promise<T> {
    return this.contract.getFunction(name).staticCall(...args);
  }

  /** Sends a transaction and waits until it is mined. What would be refused is not sent, and costs nothing. */
  async send(name: string, ...args: unknown[]): Promise<TransactionReceipt> {
    const request = await this.contract.getFunction(name).populateTransaction(...args);
    for (let trials = 1; ; trials++) {
      try {
        const receipt = await transact(this.contract.runner as Signer, request);
        this.#minedIn = receipt.blockNumber;
        return receipt;
      } catch (error) {
        const refused = refusalIn(error, this.contract.interface);
        if (!refused) throw error;
        await this.#confirm(refused, request);
        if (trials === MAX_TRIALS)
          throw new Error(
            "EVM_RPC keeps answering from before the last transaction: check that it is current",
          );
        await sleep(TRIAL_PAUSE_MS);
      }
    }
  }

  async #currentBlock(): Promise<number> {
    return Math.max(this.#minedIn ?? 0, await this.provider.getBlockNumber());
  }

  /**
   * A refusal may come from a node that lacks the last transaction sent here, on which this one builds. So it is
   * tried again in a block, named by its number, that is not before that one. Throws the refusal unless it passes.
   */
  async #confirm(refused: Refused, request: TransactionRequest): Promise<void> {
    // Only a node that has the accepted block says that it is too early.
    if (this.#minedIn === undefined || refused.reason === "TooEarly") throw refused;
    try {
      await this.provider.call({ ...request, blockTag: await this.#currentBlock() });
    } catch (error) {
      // After a reorganization there may be no such block.
      throw refusalIn(error, this.contract.interface) ?? refused;
    }
  }
}
