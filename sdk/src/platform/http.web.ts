// One HTTP request, from a browser.

import type { Exchange, HangUp } from "./primitives.js";

/** Not every browser can iterate a stream. */
async function* chunksOf(body: ReadableStream<Uint8Array> | null): AsyncGenerator<Uint8Array> {
  const reader = body?.getReader();
  try {
    for (let chunk; (chunk = (await reader?.read())?.value);) yield chunk;
  } finally {
    reader?.cancel().catch(() => {});
  }
}

export const exchange: Exchange = async (url, headers, json, read, signal) => {
  const post = json === undefined ? {} : { method: "POST", body: json };
  const { status, body } = await fetch(url, {
    headers,
    signal,
    redirect: "error",
    credentials: "omit",
    ...post,
  });
  return { status, reason: "", text: await read(chunksOf(body)) };
};

/** A page has no say in which connection is used. */
export const hangUp: HangUp = () => {};
