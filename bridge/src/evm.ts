// Talks to an EVM node that may lose a request or a transaction, while the contract's delay runs.

import http from "node:http";
import https from "node:https";
import { setTimeout as sleep } from "node:timers/promises";

import { FetchRequest, JsonRpcProvider, isError } from "ethers";
import type { Provider, Signer, TransactionReceipt, TransactionRequest } from "ethers";

const ASK_AGAIN_MS = 10_000;
/** A little more than one of Ethereum's blocks. */
const RESEND_MS = 15_000;
const PAUSE_MS = 1000;
const MINING_MS = 600_000;
/** An offer of this many times the going fees is not waiting for its price, so it is sent again as it is. */
const AMPLE = 4n;

type Fees = Partial<Record<"maxFeePerGas" | "maxPriorityFeePerGas" | "gasPrice", bigint>>;

/** A transaction passed its trial, and failed once mined. Somebody else's came first. */
export class Reverted extends Error {
  override name = "Reverted";
}

/** A request with no answer is repeated on new connections. The first stays open, since it may only be slow. */
export function connect(rpc: string, askAgainMs = ASK_AGAIN_MS): JsonRpcProvider {
  const connection = new FetchRequest(rpc);
  connection.getUrlFunc = async (request) => {
    const agent = new (/^https:/i.test(request.url) ? https : http).Agent();
    const [ask, askAgain] = [FetchRequest.createGetUrlFunc(), FetchRequest.createGetUrlFunc({ agent })];
    let timer: NodeJS.Timeout | undefined;
    try {
      return await new Promise((resolve, reject) => {
        ask(request).then(resolve, reject);
        timer = setInterval(() => askAgain(request).then(resolve, () => {}), askAgainMs);
      });
    } finally {
      clearInterval(timer);
      agent.destroy();
    }
  };
  // With its cache, ethers would give two transactions in a row the same nonce.
  return new JsonRpcProvider(connection, undefined, { cacheTimeout: -1, batchMaxCount: 1 });
}

/**
 * Sends a transaction until it is mined. It takes the first nonce that no block has used, so it replaces whatever
 * an earlier attempt left in the pool, and never waits behind that. So nothing else may use the key meanwhile.
 */
export async function transact(
  signer: Signer,
  request: TransactionRequest,
  resendMs = RESEND_MS,
): Promise<TransactionReceipt> {
  for (const deadlineMs = Date.now() + MINING_MS; Date.now() < deadlineMs;) {
    const receipt = await bid(signer, request, await signer.getNonce("latest"), resendMs, deadlineMs);
    if (receipt?.status === 1) return receipt;
    if (receipt) throw new Reverted(`transaction ${receipt.hash} reverted`);
  }
  throw new Error(
    "a transaction was not mined in ten minutes: check EVM_RPC, and that EVM_KEY can pay for gas",
  );
}

/** Offers rising fees for one nonce. Gives nothing if another transaction uses it, or the time runs out. */
async function bid(
  signer: Signer,
  request: TransactionRequest,
  nonce: number,
  resendMs: number,
  deadlineMs: number,
) {
  const provider = signer.provider as Provider;
  const hashes = new Set<string>();
  let fees: Fees = {};
  let gasLimit: bigint | null = null;
  for (let isOutbid = false; Date.now() < deadlineMs;) {
    fees = raised(fees, await goingFees(provider), isOutbid);
    try {
      // Only the first offer has a trial. A later one could fail it because an earlier one has just been mined.
      const sent = await signer.sendTransaction({ ...request, ...fees, nonce, gasLimit });
      hashes.add(sent.hash);
      [gasLimit, isOutbid] = [sent.gasLimit as bigint, false];
    } catch (error) {
      isOutbid = isError(error, "REPLACEMENT_UNDERPRICED");
      const isHopeless = isError(error, "CALL_EXCEPTION") || isError(error, "INSUFFICIENT_FUNDS");
      if (isHopeless && hashes.size === 0) throw error;
      // Each kind of node has its own words for "I have that already" and "that nonce is used".
      const isTaken = isOutbid || (await signer.getNonce("pending")) > nonce;
      if (!isTaken && hashes.size === 0) throw error;
      // The pool has lost the last offer and refuses this one, as when the base fee has just risen. There is nothing to outbid.
      if (!isTaken) fees = {};
    }
    const receipt = await mined(
      provider,
      hashes,
      hashes.size === 0 ? Math.min(PAUSE_MS, resendMs) : resendMs,
    );
    if (receipt) return receipt;
    // A node may show the nonce as used before it has the receipt.
    if ((await signer.getNonce("latest")) > nonce)
      return mined(provider, hashes, hashes.size === 0 ? 0 : resendMs);
  }
  return undefined;
}

async function goingFees(provider: Provider): Promise<Fees> {
  const { maxFeePerGas, maxPriorityFeePerGas, gasPrice } = await provider.getFeeData();
  if (maxFeePerGas !== null && maxPriorityFeePerGas !== null) return { maxFeePerGas, maxPriorityFeePerGas };
  return gasPrice === null ? {} : { gasPrice };
}

/** A pool takes a replacement only if each of its fees is a tenth higher. These are an eighth higher, or the going ones. */
function raised(last: Fees, going: Fees, isOutbid: boolean): Fees {
  const parts = Object.entries(going) as [keyof Fees, bigint][];
  if (!isOutbid && parts.every(([name, fee]) => (last[name] ?? -1n) >= AMPLE * fee)) return last;
  return Object.fromEntries(
    parts.map(([name, fee]) => {
      const least = last[name] === undefined ? 0n : last[name] + last[name] / 8n + 1n;
      return [name, fee > least ? fee : least];
    }),
  );
}

/** ethers' own `wait` can miss the block, and then sleeps until the next, which on a test chain never comes. */
async function mined(provider: Provider, hashes: Set<string>, withinMs: number) {
  const deadlineMs = Date.now() + withinMs;
  for (let pauseMs = 5; ; pauseMs = Math.min(2 * pauseMs, PAUSE_MS)) {
    for (const hash of hashes) {
      const receipt = await provider.getTransactionReceipt(hash);
      if (receipt) return receipt;
    }
    if (Date.now() >= deadlineMs) return undefined;
    await sleep(pauseMs);
  }
}
