// One HTTP request to a node that may be hostile.
//
// This is not left to `fetch`, which does more than is asked and cannot always be stopped. In Node.js 20, a node can
// make it forget its signal, keep a connection for ever, or throw an error that nobody can catch.

import { type IncomingMessage, STATUS_CODES, request as httpRequest } from "node:http";
import { request as httpsRequest } from "node:https";

import { ensure } from "../encoding.js";
import { lookup } from "./names.js";
import type { Answer, Exchange } from "./primitives.js";
import { proxyFor } from "./proxy.js";

/** It undoes no compression. */
export const exchange: Exchange = async (url, headers, json, maxBytes, signal) => {
  signal.throwIfAborted();
  const over = new AbortController();
  const agent = proxyFor(url, over.signal);
  const request = (url.protocol === "https:" ? httpsRequest : httpRequest)(url, {
    method: json === undefined ? "GET" : "POST",
    headers,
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
};

/** All goes into one buffer, since a chunk of one byte would take many to keep. */
async function read(response: IncomingMessage, maxBytes: number): Promise<Answer> {
  let [bytes, size] = [Buffer.alloc(0), 0];
  for await (const chunk of response as AsyncIterable<Buffer>) {
    const needed = size + chunk.length;
    ensure(needed <= maxBytes, "the answer is too long");
    if (needed > bytes.length) bytes = Buffer.concat([bytes], Math.min(2 * needed, maxBytes));
    size += chunk.copy(bytes, size);
  }
  const status = response.statusCode ?? 0;
  return { status, reason: STATUS_CODES[status] ?? "", text: bytes.toString("utf8", 0, size) };
}
