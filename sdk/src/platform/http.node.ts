// One HTTP request to a node that may be hostile.
//
// This is not left to `fetch`, which does more than is asked and cannot always be stopped. In Node.js 20, a node can
// make it forget its signal, keep a connection for ever, or throw an error that nobody can catch.

import { type IncomingMessage, STATUS_CODES, request as httpRequest } from "node:http";
import { request as httpsRequest } from "node:https";

import { type Calling, plainAgent, secureAgent } from "./agents.js";
import type { Answer, Exchange } from "./primitives.js";
import { proxyFor } from "./proxy.js";

export { hangUp } from "./agents.js";

const STALE: (string | undefined)[] = ["ECONNRESET", "EPIPE"];

/** It undoes no compression. */
export const exchange: Exchange = async (url, headers, json, read, signal, isBackground) => {
  signal.throwIfAborted();
  const over = new AbortController();
  const [send, direct] = url.protocol === "https:" ? [httpsRequest, secureAgent] : [httpRequest, plainAgent];
  const calling: Calling = { over: over.signal, isBackground };
  const request = send(url, {
    method: json === undefined ? "GET" : "POST",
    headers,
    agent: proxyFor(url, over.signal) ?? direct,
    ...calling,
  });
  if (isBackground) request.on("socket", (socket) => socket.unref());
  let abort = () => {};
  let isAwaited = true;
  try {
    return await new Promise((resolve, reject) => {
      signal.addEventListener("abort", (abort = () => reject(signal.reason)));
      request
        .on("error", (error: NodeJS.ErrnoException) => {
          // The node closed an idle connection just as it was used again. Each try uses one up, so this ends.
          const isStale = request.reusedSocket && isAwaited && STALE.includes(error.code);
          if (isStale) resolve(exchange(url, headers, json, read, signal, isBackground));
          else reject(error);
        })
        .on("response", (response) => {
          isAwaited = false;
          read(response).then((text) => resolve(answerOf(response, text)), reject);
        });
      request.end(json);
    });
  } finally {
    isAwaited = false;
    signal.removeEventListener("abort", abort);
    // A connection whose request and answer are both whole is back in the pool by now, and stays open.
    request.destroy();
    // With no reason it would make an error, and its stack, for each request.
    over.abort("the request is over");
  }
};

function answerOf({ statusCode: status = 0 }: IncomingMessage, text: string): Answer {
  return { status, reason: STATUS_CODES[status] ?? "", text };
}
