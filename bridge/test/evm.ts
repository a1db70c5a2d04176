// A real EVM for each file of tests: anvil, with the rules and the cap on a transaction's gas of Osaka.

import { spawn } from "node:child_process";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { after } from "node:test";

import { HDNodeWallet, type JsonRpcProvider, type TransactionRequest, Wallet } from "ethers";

import { connect } from "../src/evm.js";

const ANVIL = createRequire(import.meta.url).resolve("@foundry-rs/anvil/bin.mjs");

/** The wallets that anvil funds. */
export function funded(number: number): HDNodeWallet {
  const phrase = "test test test test test test test test test test test junk";
  return HDNodeWallet.fromPhrase(phrase, "", `m/44'/60'/0'/0/${number}`);
}

export interface Evm {
  rpc: string;
  provider: JsonRpcProvider;
  signer: Wallet;
}

/** Estimating gas runs a transaction some twenty times. This runs it once to learn of a refusal, and allows the most. */
class QuickSigner extends Wallet {
  override async estimateGas(request: TransactionRequest) {
    const gasLimit = 2n ** 24n;
    await this.call({ ...request, gasLimit });
    return gasLimit;
  }
}

/** anvil calls a block final once 64 are on top of it. */
export async function finalizeAll({ provider }: Evm): Promise<void> {
  await provider.send("anvil_mine", [64]);
}

export async function startEvm(hardfork = "osaka", ...flags: string[]): Promise<Evm> {
  const args = [ANVIL, "--port", "0", "--hardfork", hardfork, "--enable-tx-gas-limit", ...flags];
  const anvil = spawn(process.execPath, args, { stdio: ["ignore", "pipe", "inherit"] });
  const rpc = await new Promise<string>((resolve, reject) => {
    anvil.once("exit", () => reject(new Error("anvil did not start")));
    createInterface(anvil.stdout).on("line", (line) => {
      if (line.startsWith("Listening on ")) resolve(line.replace("Listening on ", "http://"));
    });
  });
  // Anvil's own methods, which mine and revert, must not be repeated however slow they are.
  const provider = connect(rpc, 3_600_000);
  process.once("exit", () => anvil.kill());
  after(() => {
    provider.destroy();
    anvil.kill();
  });
  return { rpc, provider, signer: new QuickSigner(funded(0).privateKey, provider) };
}
