// Reading a genesis file, and checking its proofs of possession only once for each user.

import { mkdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";

import { legacyHookDecode } from "@exodus/bytes/encoding-lite.js";

import { Chain, chainIdOf } from "./chain.js";
import { parseJson } from "./json.js";
import { notebookIn } from "./platform/notebook.js";
import { defaults, notebooks } from "./sightings.js";

export interface LoadOptions {
  /** The id of a chain that you, or someone you trust, has checked. Any other genesis is refused. */
  // A start with 1,200 validators then takes 0.1 s, where it took 10 s of processor time, the first one too. Off, since it skips the check
  // that keeps rogue keys out. Give it where no note can last, as in a container. See journal/67.
  checkedId?: string | undefined;
  /**
   * Where ids are noted once they have passed: by default `tessel/checked` in the user's cache. It is never
   * beside the genesis, where a note could arrive along with the file. A fork that a client verifies is noted there too.
   */
  notes?: string;
}

const defaultNotes = (): string =>
  join(process.env.XDG_CACHE_HOME || join(homedir(), ".cache"), "tessel", "checked");

defaults.notebookOf = ({ id }) => notebookIn(() => join(defaultNotes(), `${id}.forks`));

/** A file's text, in UTF-8 or by its byte-order mark, as Windows and spreadsheets save it. */
export function readText(file: string): string {
  // `parseJson` drops one mark too, and must still refuse a file that has two.
  return legacyHookDecode(readFileSync(file)).replace(/^\uFEFF/, "$&$&");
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

/** A genesis's JSON, its chain if that needs no check, and what notes that it has passed one. */
function read(
  file: string,
  options: LoadOptions,
): [json: unknown, known: Chain | undefined, noted: (chain: Chain) => Chain] {
  const json = parseJson(readText(file));
  const notes = () => options.notes ?? defaultNotes();
  const id = chainIdOf(json);
  const checkedId = options.checkedId ?? (isNoted(notes(), id) ? id : undefined);
  const withNotebook = (chain: Chain) => {
    notebooks.set(
      chain,
      notebookIn(() => join(notes(), `${id}.forks`)),
    );
    return chain;
  };
  return [
    json,
    checkedId === undefined ? undefined : withNotebook(new Chain(json, { checkedId })),
    (chain) => withNotebook(note(notes(), chain)),
  ];
}

function note(notes: string, chain: Chain): Chain {
  try {
    mkdirSync(notes, { recursive: true, mode: 0o700 });
    writeFileSync(join(notes, chain.id), "", { mode: 0o600 });
  } catch (error) {
    process.emitWarning(
      `the genesis will be checked in full at every start, unless its id is pinned: ${error}`,
    );
  }
  return chain;
}

/** The first load of a genesis checks all of it, unless its id is given. The id is a hash of every field. */
export function loadChain(file: string, options: LoadOptions = {}): Chain {
  const [json, known, noted] = read(file, options);
  return known ?? noted(new Chain(json));
}

/** `loadChain`, while the event loop goes on turning. */
export async function loadChainAsync(file: string, options: LoadOptions = {}): Promise<Chain> {
  const [json, known, noted] = read(file, options);
  return known ?? noted(await Chain.check(json));
}
