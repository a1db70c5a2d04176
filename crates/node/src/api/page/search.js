// From what somebody has typed or pasted to the page that it names.

import { ask, count, get, known, reasonOf, tamed, validatorPath } from "./common.js";
import { leavers } from "./epochs.js";

/** Nodes keep no index of blocks' hashes, so only the latest are looked through. */
export const SEARCHED_BLOCKS = 1024;

const squeezed = (text) => text.replace(/\s/g, "").toLowerCase();

/** Nothing, if it is none of the things that have a page. */
export function pathFor(query) {
  const plain = squeezed(query);
  if (!plain) return undefined;
  // These come before any name, or a validator could take another thing's for its own.
  const [, hash] = /^(?:0x)?([\da-f]{64})$/.exec(plain) ?? [];
  if (hash) return `transfer/${hash}`;
  // It may carry a tag, or be the payee of a payment request.
  const [, address] = /^(?:tessel:)?(tslt?1[^?]*)/.exec(plain) ?? [];
  if (address) return `account/${encodeURIComponent(address)}`;
  if (/^\d[\d,_]*$/.test(plain)) return `block/${plain.replace(/\D/g, "")}`;
  const [, number] = /^\s*#\s*(\d+)(\s|$)/.exec(query) ?? [];
  if (number) return `validator/${number}`;
  const all = [...known.validators.flatMap((entry, number) => ({ number, entry })), ...leavers()];
  const named = all.find(({ entry }) => entry.name === query) ?? all.find(({ entry }) => squeezed(tamed(entry.name)) === plain);
  return named && validatorPath(named.number, named.entry);
}

/**
 * The page for a search, or an error that says why there is none. A wallet's secret key looks like an id or a hash, so the
 * node is told only the first 24 digits until it has shown the rest.
 */
export async function search(query) {
  const path = pathFor(query);
  if (!path) throw new Error("That is no height, hash, id or address, and no validator has that name.");
  const [kind, hash] = path.split("/");
  if (kind !== "transfer") return path;
  const answer = await ask(`v1/transfers/${hash.slice(0, 24).padEnd(64, "0")}?prefix=true`);
  if (answer.id === hash) return path;
  const height = await heightOf(hash, await get("v1/status"));
  if (height) return `block/${height}`;
  const reason = answer.id || answer.code === "not_found"
    ? `This node holds no such transfer, and none of its last ${count(SEARCHED_BLOCKS)} blocks has that hash.`
    : reasonOf(answer);
  throw new Error(`It may have been paid, or be paid later, so do not pay it again. ${reason} Try an archive.`);
}

/** The height of the block with this hash, if it is among the latest. Each header has its parent's. */
export async function heightOf(hash, status) {
  if (hash === status.finalized.hash) return status.height;
  const after = Math.max(0, status.height - SEARCHED_BLOCKS);
  for (let [round, height] = [status.finalized.round, status.height]; ; ) {
    let { headers } = await ask(`v1/headers/${round}?after=${after}`);
    // A block that trails the epoch before may have the same round.
    if (headers?.at(-1).extension?.role.kind === "trailing") ({ headers } = await ask(`v1/headers/${round}?after=${height - 1}`));
    const child = headers?.find(({ parent }) => parent.hash === hash);
    if (child || !(headers?.[0].height > after + 1)) return child && child.height - 1;
    [round, height] = [headers[0].parent.round, headers[0].height - 1];
  }
}
