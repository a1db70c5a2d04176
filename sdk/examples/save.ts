// Files that hold a whole value or none, after a crash or a power cut, and with several processes at work.

import { randomUUID } from "node:crypto";
import { closeSync, existsSync, fsyncSync, linkSync, openSync, readFileSync } from "node:fs";
import { renameSync, rmSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";

export function sync(path: string): void {
  const file = openSync(path, "r");
  fsyncSync(file);
  closeSync(file);
}

function writeBeside(path: string, value: unknown): string {
  const draft = `${path}.${randomUUID()}.new`;
  writeFileSync(draft, JSON.stringify(value, null, 2));
  sync(draft);
  return draft;
}

/** Replaces a file with a value's JSON. */
export function save(path: string, value: unknown): void {
  renameSync(writeBeside(path, value), path);
  sync(dirname(path));
}

/** Creates a file with a value's JSON, unless it exists. Of all who try, exactly one is told `true`. */
export function create(path: string, value: unknown): boolean {
  const draft = writeBeside(path, value);
  try {
    linkSync(draft, path);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EEXIST") return false;
    throw error;
  } finally {
    rmSync(draft);
  }
  sync(dirname(path));
  return true;
}

/** A file's value, if it exists. Its creator may have died before syncing, so this makes it last first. */
export function load<T>(path: string): T | undefined {
  if (!existsSync(path)) return undefined;
  sync(dirname(path));
  return JSON.parse(readFileSync(path, "utf8"));
}
