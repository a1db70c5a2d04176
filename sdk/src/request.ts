// One request to one node, and what its answer means.

import { exchange } from "#http";

import { readBody } from "./body.js";
import { ensure } from "./encoding.js";
import type { Endpoint } from "./endpoint.js";
import { parsingJson } from "./json.js";
import { paced } from "./steps.js";
import { Problem } from "./trouble.js";

/** Room for a page of the feed that ends with a full block, or a batch's receipts. */
const MAX_ANSWER_BYTES = 32 << 20;
/** Room for the proof of an account, a page of headers, or a block's summary. */
const MAX_SHORT_BYTES = 1 << 20;
/** Half of this is room for a line of 1,000 entries. */
const MAX_STREAM_BYTES = 4 << 20;
const MAX_LINES = 10_000;
const STREAM = "/v1/feed/accounts";
const BATCH = "/v1/transfers/batch";
const MAX_QUOTED_CHARS = 1000;
/** How gateways refuse a key or a password. */
const UNAUTHORIZED = [401, 403];

function maxBytesAt(path: string): number {
  if (path.startsWith(STREAM)) return MAX_STREAM_BYTES;
  return /^\/v1\/(accounts\/\w+\/proof|headers\/|blocks\/\d+\/summary)/.test(path)
    ? MAX_SHORT_BYTES
    : MAX_ANSWER_BYTES;
}

/** A node's words go into logs, so they can neither fill one nor begin a line. */
export function quoted(words: unknown): string {
  return String(words)
    .slice(0, MAX_QUOTED_CHARS)
    .replace(/\p{Cc}/gu, " ");
}

function linesIn(text: string): string[] {
  const lines = text.trimEnd().split("\n", MAX_LINES + 1);
  ensure(lines.length <= MAX_LINES, "the answer has too many lines");
  return lines;
}

async function objectIn(text: string): Promise<Record<string, unknown>> {
  const json = await paced(parsingJson(text, true));
  ensure(typeof json === "object" && json !== null, "the answer is not an object");
  return json as Record<string, unknown>;
}

/** The JSON object that a node answers with. The stream of accounts gives its `events`, up to its first balances or for 2 MB. */
export async function request(
  node: Endpoint,
  path: string,
  body: unknown,
  signal: AbortSignal,
  isBackground = false,
): Promise<Record<string, any>> {
  const [target, sent] = [node.at(path), JSON.stringify(body)];
  // A long run of descendants is then left out of each proof, to be fetched once.
  const headers: Record<string, string> = { ...node.headers, prefer: "return=minimal" };
  if (sent !== undefined) headers["content-type"] = "application/json";
  if (path.startsWith(BATCH)) headers.accept = "application/json; form=compact";
  const isStream = path.startsWith(STREAM);
  const read = (chunks: AsyncIterable<Uint8Array>) =>
    readBody(chunks, maxBytesAt(path), isStream ? '{"event":"balances"' : undefined);
  const { status, reason: words, text } = await exchange(target, headers, sent, read, signal, isBackground);
  ensure(status < 300 || status >= 400, "the answer is a redirect: give the node's own URL");
  const reason = `HTTP ${status} ${words}`;
  if (UNAUTHORIZED.includes(status)) throw new Problem("unauthorized", reason, false);
  // A gateway's own error, whose words may quote the URL.
  if (status >= 400 && !/"code"\s*:\s*"|"status"\s*:\s*"expired"/.test(text))
    throw new Problem("gateway", reason, true);
  const objects: Record<string, any>[] = [];
  for (const line of isStream ? linesIn(text) : [text]) objects.push(await objectIn(line));
  const json = (isStream && objects.at(-1)?.problem) || objects[0];
  if (typeof json.code !== "string") return isStream ? { events: objects } : json;
  throw problemOf(node, json);
}

export function problemOf(node: Endpoint, json: Record<string, any>): Problem {
  const code = /^[a-z_]+$/.test(json.code) ? json.code : node.hide(json.code);
  return new Problem(quoted(code), quoted(node.hide(String(json.message))), json.retry === true);
}
