// Talks to an EVM node that may lose a request, an answer or a transaction, while the contract's delay runs.
//
// Only blocks say what has happened. A transaction in the pool may yet be replaced, so no trial counts it. And an
// offer that seems to have failed may have been taken, so each is signed here, and its hash kept, before it is sent.

import { setTimeout as sleep } from "node:timers/promises";

import { FetchRequest, JsonRpcProvider, isError, keccak256 } from "ethers";
import type { PerformActionRequest, Provider, Signer } from "ethers";
import type { TransactionReceipt, TransactionRequest } from "ethers";
import { httpUrl } from "tessel-sdk";

import { Pace, answerTo } from "./requests.js";

const ASK_AGAIN_MS = 10_000;
/** A little more than one of Ethereum's blocks. */
const RESEND_MS = 15_000;
/** A node may show a nonce as used this long before it has the receipt. */
const RECEIPT_MS = 15_000;
const PAUSE_MS = 1000;
const MINING_MS = 600_000;
/** An offer of this many times the going fees is not waiting for its price, so it is sent again as it is. */
const AMPLE = 4n;
/** `maxFeePerGas` is only a limit, and is not paid. So it may go this high, to replace an earlier run's offer. */
const AMPLE_LIMIT = 8n;
/** Others' transactions can come between the estimate and the block. Each word that they clear costs 17,100 more. */
const SPARE_GAS = 60_000n;
/** EIP-7825. */
const MAX_GAS = 2n ** 24n;
/** After this many offers in a row that leave the node with nothing for their nonce, its error is final. */
const MAX_REFUSALS = 3;
const MAX_QUOTED_CHARS = 1000;

type Fees = Partial<Record<"maxFeePerGas" | "maxPriorityFeePerGas" | "gasPrice", bigint>>;

const min = (a: bigint, b: bigint): bigint => (a < b ? a : b);
const max = (a: bigint, b: bigint): bigint => (a > b ? a : b);

/** A transaction passed its trial, and failed once mined. Somebody else's came first. */
export class Reverted extends Error {
  override name = "Reverted";
}

/** ethers' full message holds the whole request, and its short one leaves out what the EVM node said. */
export function wordsOf(error: any): string {
  const said: unknown = (error.error ?? error.info?.error)?.message;
  const quoted = typeof said === "string" ? `: ${JSON.stringify(said.slice(0, MAX_QUOTED_CHARS))}` : "";
  return (error.shortMessage ?? error.message) + quoted;
}

/** ethers names no block for an estimate of gas, and some nodes then run it on top of their pool. */
class LatestBlockProvider extends JsonRpcProvider {
  override getRpcRequest(request: PerformActionRequest) {
    const rpc = super.getRpcRequest(request);
    if (!rpc || request.method !== "estimateGas") return rpc;
    return { ...rpc, args: [rpc.args[0], request.transaction.blockTag ?? "latest"] };
  }
}

export function connect(rpc: string, askAgainMs = ASK_AGAIN_MS): JsonRpcProvider {
  const connection = new FetchRequest(httpUrl(rpc, "EVM_RPC").href);
  const pace = new Pace(askAgainMs);
  connection.getUrlFunc = (request) => answerTo(request, pace, () => !provider.destroyed);
  const provider = new LatestBlockProvider(connection, undefined, {
    // With its cache, ethers would give two transactions in a row the same nonce.
    cacheTimeout: -1,
    batchMaxCount: 1,
    // Or it would ask for the chain's id beside nearly every request.
    staticNetwork: true,
  });
  return provider;
}

/**
 * Sends a transaction until it is mined. It takes the first nonce that no block has used, so it replaces whatever
 * an earlier attempt left in the pool, and never waits behind that. So nothing else may use the key meanwhile.
 * The signer must hold its key, and have its provider from `connect`.
 */
export async function transact(
  signer: Signer,
  request: TransactionRequest,
  resendMs = RESEND_MS,
): Promise<TransactionReceipt> {
  const [provider, deadlineMs] = [signer.provider as Provider, Date.now() + MINING_MS];
  const hashes = new Set<string>();
  for (;;) {
    // The nonce comes first. Then an earlier attempt that is mined after the trial has used this very nonce.
    const nonce = await signer.getNonce("latest");
    const gas = await signer.estimateGas(request);
    const gasLimit = max(gas, min(gas + SPARE_GAS, MAX_GAS));
    const receipt = await bid(signer, { ...request, nonce, gasLimit }, hashes, resendMs, deadlineMs)
      // If no offer has a receipt, another transaction used the nonce.
      .then((end) => poll(() => receiptAmong(provider, hashes), end === "used" ? RECEIPT_MS : 0))
      .catch((cause) => {
        if (hashes.size === 0) throw cause;
        const offers = [...hashes].join(", ");
        throw new Error(`${wordsOf(cause)}; one of these may yet be mined: ${offers}`, {
          cause,
        });
      });
    if (receipt?.status === 1) return receipt;
    if (receipt) throw new Reverted(`transaction ${receipt.hash} reverted`);
  }
}

/**
 * Offers rising fees until a block has used the request's nonce, or a reorganization has dropped an earlier one, behind
 * which it would wait for ever. Adds the hash of each offer to `hashes`.
 */
async function bid(
  signer: Signer,
  request: TransactionRequest & { nonce: number },
  hashes: Set<string>,
  resendMs: number,
  deadlineMs: number,
): Promise<"used" | "stranded"> {
  const provider = signer.provider as Provider;
  const isUsed = async (blockTag: "latest" | "pending") => (await signer.getNonce(blockTag)) > request.nonce;
  let fees: Fees = {};
  let [isOutbid, refusals] = [false, 0];
  while (Date.now() < deadlineMs) {
    fees = raised(fees, await goingFees(provider), isOutbid);
    const offer = await signer.signTransaction(await signer.populateTransaction({ ...request, ...fees }));
    hashes.add(keccak256(offer));
    const trouble: unknown = await provider.broadcastTransaction(offer).then(
      () => undefined,
      (error) => error,
    );
    isOutbid = isError(trouble, "REPLACEMENT_UNDERPRICED");
    // An answer can be lost, and each kind of node has its own words for "I have that already" and "that nonce is used".
    const isHeld = !trouble || isOutbid || (await isUsed("pending"));
    refusals = isHeld ? 0 : refusals + 1;
    if (refusals === MAX_REFUSALS) throw trouble;
    // There is nothing to outbid.
    if (!isHeld) fees = {};
    const waitMs = isHeld && !isOutbid ? resendMs : Math.min(PAUSE_MS, resendMs);
    if (await poll(() => isUsed("latest").catch(() => false), waitMs)) return "used";
    if (isHeld && (await signer.getNonce("pending")) < request.nonce) return "stranded";
  }
  if (isOutbid)
    throw new Error(
      "EVM_RPC says that an earlier transaction of EVM_KEY offers more: wait for that one, or replace it",
    );
  throw new Error(
    "a transaction was not mined in ten minutes: check EVM_RPC, and that EVM_KEY can pay for gas",
  );
}

async function goingFees(provider: Provider): Promise<Fees> {
  const { maxFeePerGas, maxPriorityFeePerGas, gasPrice } = await provider.getFeeData();
  if (maxFeePerGas !== null && maxPriorityFeePerGas !== null) return { maxFeePerGas, maxPriorityFeePerGas };
  return gasPrice === null ? {} : { gasPrice };
}

/**
 * A pool takes a replacement only if each of its fees is a tenth higher. These are an eighth higher, or the going
 * ones, and none rises once it is ample.
 */
function raised(last: Fees, going: Fees, isOutbid: boolean): Fees {
  const { maxFeePerGas: limit = 0n } = going;
  const mostOf = (name: keyof Fees, fee: bigint): bigint => {
    if (name === "maxFeePerGas") return (isOutbid ? AMPLE_LIMIT : AMPLE) * fee;
    // To follow the base fee takes a higher tip too. With the base fee, this one is under three times the going price.
    return (last.maxFeePerGas ?? limit) < limit ? max(AMPLE * fee, limit) : AMPLE * fee;
  };
  return Object.fromEntries(
    (Object.entries(going) as [keyof Fees, bigint][]).map(([name, fee]) => {
      const before = last[name];
      if (before === undefined) return [name, fee];
      return [name, max(max(before, fee), min(before + before / 8n + 1n, mostOf(name, fee)))];
    }),
  );
}

/** One that was stranded may be mined after its successor, and then reverts. */
async function receiptAmong(provider: Provider, hashes: Set<string>): Promise<TransactionReceipt | null> {
  let failed: TransactionReceipt | null = null;
  for (const hash of hashes) {
    const receipt = await provider.getTransactionReceipt(hash);
    if (receipt?.status === 1) return receipt;
    failed ??= receipt;
  }
  return failed;
}

/**
 * Asks until the answer is truthy, or the time is up. ethers' own `wait` can miss a block, and then sleeps until
 * the next, which on a test chain never comes.
 */
async function poll<T>(ask: () => Promise<T>, withinMs: number): Promise<T> {
  const deadlineMs = Date.now() + withinMs;
  for (let pauseMs = 5; ; pauseMs = Math.min(2 * pauseMs, PAUSE_MS)) {
    const isLast = Date.now() >= deadlineMs;
    const answer = await ask();
    if (answer || isLast) return answer;
    await sleep(pauseMs);
  }
}
