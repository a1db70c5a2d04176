// A file that holds its old value or its new one, whole, after a crash or a power cut.

import { randomUUID } from "node:crypto";
import { closeSync, fsyncSync, openSync, renameSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";

function sync(path: string): void {
  const file = openSync(path, "r");
  fsyncSync(file);
  closeSync(file);
}

/** Replaces a file with a value's JSON. */
export function save(path: string, value: unknown): void {
  const draft = `${path}.${randomUUID()}.new`;
  writeFileSync(draft, JSON.stringify(value, null, 2));
  sync(draft);
  renameSync(draft, path);
  sync(dirname(path));
}
