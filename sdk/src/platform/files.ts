import { closeSync, fsyncSync, openSync, renameSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";

/** After a crash or a power cut the file has its old text or the new, whole. Writers at one time need their own `suffix`. */
export function replaceFile(path: string, text: string, suffix = "new"): void {
  writeFileSync(`${path}.${suffix}`, text, { flush: true });
  renameSync(`${path}.${suffix}`, path);
  const folder = openSync(dirname(path), "r");
  try {
    fsyncSync(folder);
  } finally {
    closeSync(folder);
  }
}
