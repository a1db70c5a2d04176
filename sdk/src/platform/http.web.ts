// One HTTP request, from a browser.

import { ensure } from "../encoding.js";
import type { Exchange } from "./primitives.js";

export const exchange: Exchange = async (url, headers, json, maxBytes, signal) => {
  const post = json === undefined ? {} : { method: "POST", body: json };
  const options = { headers, signal, redirect: "error", credentials: "omit" } as const;
  const { status, body } = await fetch(url, { ...options, ...post });
  let size = 0;
  const bounded = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, rest) {
      ensure((size += chunk.length) <= maxBytes, "the answer is too long");
      rest.enqueue(chunk);
    },
  });
  return { status, reason: "", text: await new Response(body?.pipeThrough(bounded)).text() };
};
