// Gets one request through to an EVM node. Any request may fail in any way, and each is safe to repeat: it reads, or
// it offers a signed transaction, which can be mined only once.
//
// A freeze takes dozens of requests in a row, so it cannot start again whenever one fails. Failures have too many
// forms to list. So this lists the answers, and repeats after everything else.

import { setMaxListeners } from "node:events";
import http from "node:http";
import https from "node:https";
import { setTimeout as sleep } from "node:timers/promises";

import { FetchRequest, type GetUrlResponse, toUtf8String } from "ethers";
import { proxyFor } from "tessel-sdk";

const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 1000;
/** Limits are counted by the second, and a refused request may count too. */
const LIMITED_PAUSE_MS = 1000;
/** How much of a slow answer's time is still remembered after the next answer. */
const FADE = 0.9;
const TOO_MANY_REQUESTS = 429;
const REDIRECTS = [301, 302, 307, 308];
const MAX_REDIRECTS = 5;
/** How gateways refuse a method or its parameters. A 404 or a 408 is what they say while their node is away. */
const REFUSALS = [400, 401, 403, 405, 413, 422];
/** The codes of EIP-1474. */
const [REVERTED, NO_SUCH_METHOD, INVALID_PARAMS, LIMIT_EXCEEDED] = [3, -32601, -32602, -32005];
const REFUSED_OFFER = /insufficient funds|nonce too low|underpriced|already (known|imported)/i;

/** A request ends once it has had one kind of outcome this often. */
const TRIES = {
  answer: 1,
  /** An error in the node's own words, which may be its answer. The tries take about 3 s. */
  doubtful: 8,
  /** No reply to this request. About half a minute, since the URL may be wrong. */
  lost: 35,
  /** Only the request's own time ends these. */
  limited: Infinity,
};
type Kind = keyof typeof TRIES;

interface Call {
  id: number;
  method: string;
  params: unknown[];
}

/** When to repeat a request to one node. A repeat adds to its load, so it must not come sooner than an answer could. */
export class Pace {
  /** The longest that its recent answers took. */
  #slowestMs = 0;

  /** No wait is longer than `longestMs`. */
  constructor(readonly longestMs: number) {}

  answeredIn(ms: number): void {
    this.#slowestMs = Math.max(ms, FADE * this.#slowestMs);
  }

  afterSilenceMs(repeats: number): number {
    const firstMs = Math.max(this.longestMs / 8, 2 * this.#slowestMs);
    return Math.min(firstMs * 2 ** repeats, this.longestMs);
  }

  afterFailureMs(kind: Kind, repeats: number): number {
    // At random, since requests that keep in step could use up the limit for each other for ever.
    if (kind === "limited") return Math.min(LIMITED_PAUSE_MS * (1 + Math.random()), this.longestMs);
    return Math.min(FIRST_PAUSE_MS * 2 ** repeats, LONGEST_PAUSE_MS, this.longestMs);
  }
}

/** A request that is met with silence is also repeated, on new connections. The first stays open, since it may only be slow. */
export async function answerTo(
  request: FetchRequest,
  pace: Pace,
  isWanted: () => boolean,
): Promise<GetUrlResponse> {
  const call: Call = JSON.parse(toUtf8String(request.body as Uint8Array));
  const agent = new (/^https:/i.test(request.url) ? https : http).Agent();
  const over = new AbortController();
  // The wait for silence of each try listens.
  setMaxListeners(0, over.signal);
  const seen = { answer: 0, doubtful: 0, lost: 0, limited: 0 };
  try {
    return await new Promise((resolve, reject) => {
      const ask = async (through?: http.Agent): Promise<Kind> => {
        const startMs = performance.now();
        const outcome = await fetchOnce(request, over.signal, through).catch((error: Error) => error);
        const kind = outcome instanceof Error ? "lost" : kindOf(outcome, call);
        if (kind === "answer") pace.answeredIn(performance.now() - startMs);
        if (++seen[kind] < TRIES[kind]) return kind;
        if (outcome instanceof Error) reject(outcome);
        else resolve(outcome);
        return kind;
      };
      const askThroughSilence = async (): Promise<Kind> => {
        const first = ask();
        for (let repeats = 0; ; repeats++) {
          const kind = await Promise.race([first, sleep(pace.afterSilenceMs(repeats), undefined, over)]);
          if (kind) return kind;
          void ask(agent);
        }
      };
      const askAfterFailures = async () => {
        for (let repeats = 0; isWanted(); repeats++)
          await sleep(pace.afterFailureMs(await askThroughSilence(), repeats), undefined, over);
        throw new Error("the provider was closed");
      };
      const giveUp = async () => {
        await sleep(request.timeout, undefined, over);
        throw new Error(
          seen.limited > 0
            ? "EVM_RPC keeps answering that there are too many requests: raise its limit, or use another"
            : "EVM_RPC does not answer: check it, or use another",
        );
      };
      for (const task of [askAfterFailures, giveUp]) task().catch(reject);
    });
  } finally {
    over.abort();
    agent.destroy();
  }
}

/** It follows redirects itself, since ethers would repeat nothing behind one. An agent serves only its own protocol. */
async function fetchOnce(
  request: FetchRequest,
  over: AbortSignal,
  agent?: http.Agent,
  hops = 0,
): Promise<GetUrlResponse> {
  const through = proxyFor(new URL(request.url), over) ?? agent;
  const response = await FetchRequest.createGetUrlFunc(through && { agent: through })(request);
  if (!REDIRECTS.includes(response.statusCode)) return response;
  if (hops === MAX_REDIRECTS) throw new Error("EVM_RPC redirects without end");
  const next = request.redirect(response.headers.location ?? "");
  const isAlike = new URL(next.url).protocol === new URL(request.url).protocol;
  return fetchOnce(next, over, isAlike ? agent : undefined, hops + 1);
}

function kindOf({ statusCode, body }: GetUrlResponse, call: Call): Kind {
  // If ethers saw this, it would sleep for up to minutes.
  if (statusCode === TOO_MANY_REQUESTS) return "limited";
  const reply = replyIn(body);
  // A gateway may refuse a method, or its parameters, in words of its own.
  if (reply?.id !== call.id) return REFUSALS.includes(statusCode) ? "doubtful" : "lost";
  if ("error" in reply) return kindOfError(reply.error ?? {}, call);
  if (statusCode >= 300 || !("result" in reply)) return "lost";
  return reply.result !== null || mayBeNull(call) ? "answer" : "doubtful";
}

function kindOfError(
  { code, message, data }: { code?: unknown; message?: unknown; data?: unknown },
  { method, params }: Call,
): Kind {
  const says = (words: RegExp) => typeof message === "string" && words.test(message);
  if (code === REVERTED || /revert/i.test(JSON.stringify([message, data]))) return "answer";
  if (code === NO_SUCH_METHOD || code === INVALID_PARAMS) return "answer";
  if (method === "eth_sendRawTransaction" && says(REFUSED_OFFER)) return "answer";
  if (params[0] === "finalized" && says(/finalized/i)) return "answer";
  if (code === TOO_MANY_REQUESTS || says(/rate.?limit|too many requests/i)) return "limited";
  return code === LIMIT_EXCEEDED ? "limited" : "doubtful";
}

function mayBeNull({ method, params }: Call): boolean {
  if (method === "eth_getBlockByNumber") return params[0] !== "latest";
  return !method.startsWith("eth_") || /ByHash$|Receipt$/.test(method);
}

function replyIn(body: Uint8Array | null): { id?: unknown; result?: unknown; error?: object } | undefined {
  try {
    return JSON.parse(toUtf8String(body ?? "0x"));
  } catch {
    return undefined;
  }
}
