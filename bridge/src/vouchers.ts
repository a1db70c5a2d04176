// How watchers' signatures reach whoever pays the gas: GET /v1/vouchers/HEIGHT, with errors as a node gives them.

import { type Server, createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { recoverAddress } from "ethers";
import { type Chain, type Header, Nodes } from "tessel-sdk";

import { type Post, type Roster, blockDigest, byAddress } from "./statements.js";
import { type Watcher, Withheld } from "./watch.js";

/** Each request costs the watcher's nodes five questions, so only this many are at work. */
const MAX_OPEN_REQUESTS = 8;
/** A watcher's own nodes may be slow. */
const ANSWER_MS = 30_000;
const AGAIN_MS = 1000;

export function serve(watcher: Pick<Watcher, "sign">): Server {
  let open = 0;
  const answerTo = async (path: string): Promise<[status: number, json: object]> => {
    const height = /^\/v1\/vouchers\/([1-9][0-9]{0,9})(\?|$)/.exec(path)?.[1];
    if (!height) return [404, { code: "unknown_route", message: "this is a watcher", retry: false }];
    if (open >= MAX_OPEN_REQUESTS) return [503, { code: "busy", message: "ask again", retry: true }];
    open++;
    try {
      return [200, { signature: await watcher.sign(Number(height)) }];
    } catch (error) {
      if (!(error instanceof Withheld)) throw error;
      return [503, { code: error.code, message: error.message, retry: true }];
    } finally {
      open--;
    }
  };
  return createServer(async ({ url = "" }, response) => {
    const [status, json] = await answerTo(url);
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(json));
  });
}

/** Too few watchers sign for a block now. Its deposits are not lost, and can be paid once enough do. */
export class Unvouched extends Error {
  override name = "Unvouched";
}

/** The signatures that the contract needs for this header, in its order. Throws `Unvouched`. */
export type Vouchers = (post: Post, roster: Roster, header: Header) => Promise<string[]>;

/** Asks the watchers at these URLs. None is trusted, and none that hangs holds up those that are enough. */
export function vouchersAt(chain: Chain, urls: string[], answerMs = ANSWER_MS): Vouchers {
  return async (post, { watchers, threshold }, header) => {
    const [signatures, reasons, enough] = [
      new Map<string, string>(),
      new Map<string, string>(),
      new AbortController(),
    ];
    const nodes = new Nodes(chain, urls, answerMs, (url, why) => reasons.set(url, `${url}: ${why}`));
    const askWatcher = (watcher: number) =>
      nodes.once(watcher, enough.signal, async (ask) => {
        const { signature } = await ask(`/v1/vouchers/${header.height}`);
        if (!/^0x[0-9a-f]{128}1[bc]$/.test(signature)) throw new Error("that is no signature");
        const signer = recoverAddress(blockDigest(post, header), signature);
        if (!watchers.includes(signer))
          throw new Error("it is not on the roster, or signs for another block, bridge or delay");
        if (signatures.size < threshold) signatures.set(signer, signature);
        if (signatures.size === threshold) enough.abort();
        return true;
      });
    const firsts = urls.map((_, watcher) => askWatcher(watcher));
    // While one hangs, those that were a moment early or busy may become enough.
    const insist = async (first: Promise<unknown>, watcher: number) => {
      for (let hasSigned = await first; !hasSigned; hasSigned = await askWatcher(watcher))
        await sleep(AGAIN_MS, undefined, { signal: enough.signal });
    };
    const insisting = Promise.allSettled(firsts.map(insist));
    await Promise.allSettled(firsts);
    enough.abort();
    await insisting;
    if (signatures.size === threshold)
      return [...signatures.keys()].sort(byAddress).map((signer) => signatures.get(signer)!);
    const count = `${signatures.size} watchers sign for block ${header.height}, and it takes ${threshold}`;
    throw new Unvouched([count, ...reasons.values()].join(". "));
  };
}
