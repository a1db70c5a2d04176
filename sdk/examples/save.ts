// A file that holds its old value or its new one, whole, after a crash or a power cut.

import { randomUUID } from "node:crypto";
import {
  closeSync,
  fsyncSync,
  linkSync,
  lstatSync,
  openSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { dirname } from "node:path";

import { readText } from "../src/index.js";

function sync(path: string): void {
  const file = openSync(path, "r");
  fsyncSync(file);
  closeSync(file);
}

/** A file's JSON, if there is a file. Throws if it is of another kind, and never quotes it: it may be a key. */
export function load<T>(path: string, isOurs: (json: any) => boolean): T | undefined {
  const stats = lstatSync(path, { throwIfNoEntry: false });
  if (!stats) return undefined;
  try {
    const json = stats.isFile() ? JSON.parse(readText(path)) : undefined;
    if (json && isOurs(json)) return json;
  } catch (error) {
    if (!(error instanceof SyntaxError)) throw error;
  }
  throw new Error(`${path} holds something else, and is left as it is: move it, or choose another name`);
}

/** Writes a value's JSON. It replaces only a file for which `isOurs` holds. */
export function save(path: string, value: unknown, isOurs: (json: any) => boolean): void {
  const draft = `${path}.${randomUUID()}.new`;
  try {
    writeFileSync(draft, JSON.stringify(value, null, 2));
    sync(draft);
    if (!create(draft, path) && load(path, isOurs)) renameSync(draft, path);
  } finally {
    rmSync(draft, { force: true });
  }
  sync(dirname(path));
}

/** Unlike a rename, a link replaces nothing. */
function create(draft: string, path: string): boolean {
  try {
    linkSync(draft, path);
    return true;
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EEXIST") return false;
    throw error;
  }
}
