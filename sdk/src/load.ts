// Reading a genesis file, and checking its proofs of possession only once for each user.

import { mkdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";

import { legacyHookDecode } from "@exodus/bytes/encoding-lite.js";

import { Chain } from "./chain.js";
import { hash } from "./encoding.js";
import { Genesis } from "./formats.js";
import { parseJson } from "./json.js";

export interface LoadOptions {
  /** The id of a chain that you, or someone you trust, has checked. Any other genesis is refused. */
  // A start with 1,200 validators then takes 0.5 s for 41 s, the first one too. Off, since it skips the check
  // that keeps rogue keys out. Give it where no note can last, as in a container. See journal/67.
  checkedId?: string | undefined;
  /**
   * Where ids are noted once they have passed: by default `tessel/checked` in the user's cache. It is never
   * beside the genesis, where a note could arrive along with the file.
   */
  notes?: string;
}

/** A file's text, in UTF-8 or by its byte-order mark, as Windows and spreadsheets save it. */
export function readText(file: string): string {
  return legacyHookDecode(readFileSync(file));
}

/** Whoever can write a note can have a rogue key accepted. */
function isOursAlone(path: string): boolean {
  const status = statSync(path);
  return status.uid === process.getuid?.() && (status.mode & 0o022) === 0;
}

function isNoted(notes: string, id: string): boolean {
  try {
    return isOursAlone(notes) && isOursAlone(join(notes, id));
  } catch {
    return false;
  }
}

/** The first load of a genesis checks all of it, unless its id is given. The id is a hash of every field. */
export function loadChain(file: string, options: LoadOptions = {}): Chain {
  const json = parseJson(readText(file));
  if (options.checkedId !== undefined) return new Chain(json, { checkedId: options.checkedId });
  const notes =
    options.notes ?? join(process.env.XDG_CACHE_HOME || join(homedir(), ".cache"), "tessel", "checked");
  const id = hash("tessel/genesis", Genesis, json as Genesis);
  if (isNoted(notes, id)) return new Chain(json, { checkedId: id });
  const chain = new Chain(json);
  try {
    mkdirSync(notes, { recursive: true, mode: 0o700 });
    writeFileSync(join(notes, id), "", { mode: 0o600 });
  } catch (error) {
    process.emitWarning(
      `the genesis will be checked in full at every start, unless its id is pinned: ${error}`,
    );
  }
  return chain;
}
