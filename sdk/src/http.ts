// One HTTP request to a node that may be hostile.
//
// This is not left to `fetch`, which does more than is asked and cannot always be stopped. In Node.js 20, a node can
// make it forget its signal, keep a connection for ever, or throw an error that nobody can catch.

import { type IncomingMessage, request as httpRequest } from "node:http";
import { request as httpsRequest } from "node:https";

import { ensure } from "./encoding.js";
import { lookup } from "./names.js";
import { proxyFor } from "./proxy.js";

export interface Answer {
  status: number;
  text: string;
}

/** Posts `json`, or without it gets. It follows no redirect and undoes no compression, and leaves nothing running. */
export async function exchange(
  url: URL,
  credentials: Record<string, string>,
  json: string | undefined,
  maxBytes: number,
  signal: AbortSignal,
): Promise<Answer> {
  signal.throwIfAborted();
  // A long run of descendants is then left out of each proof, to be fetched once.
  const headers = { ...credentials, prefer: "return=minimal" };
  const options =
    json === undefined
      ? { headers }
      : { method: "POST", headers: { ...headers, "content-type": "application/json" } };
  const over = new AbortController();
  const agent = proxyFor(url, over.signal);
  const request = (url.protocol === "https:" ? httpsRequest : httpRequest)(url, {
    ...options,
    lookup,
    agent,
  });
  let abort = () => {};
  try {
    return await new Promise((resolve, reject) => {
      signal.addEventListener("abort", (abort = () => reject(signal.reason)));
      request
        .on("error", reject)
        .on("response", (response) => read(response, maxBytes).then(resolve, reject));
      request.end(json);
    });
  } finally {
    signal.removeEventListener("abort", abort);
    // A connection whose request and answer are both whole is back in the pool by now, and stays open.
    request.destroy();
    if (agent) over.abort();
  }
}

/** All goes into one buffer, since a chunk of one byte would take many to keep. */
async function read(response: IncomingMessage, maxBytes: number): Promise<Answer> {
  let [bytes, size] = [Buffer.alloc(0), 0];
  for await (const chunk of response as AsyncIterable<Buffer>) {
    const needed = size + chunk.length;
    ensure(needed <= maxBytes, "the answer is too long");
    if (needed > bytes.length) bytes = Buffer.concat([bytes], Math.min(2 * needed, maxBytes));
    size += chunk.copy(bytes, size);
  }
  return { status: response.statusCode ?? 0, text: bytes.toString("utf8", 0, size) };
}
