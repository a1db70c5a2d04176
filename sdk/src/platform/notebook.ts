// A folder with a file for each fork that was seen.

import { existsSync, mkdirSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { basename, join } from "node:path";

import type { Notebook } from "../sightings.js";
import { replaceFile } from "./files.js";

/** `folder` throws for a user with no home. That user, and one who cannot write there, still has the cursor. */
export function notebookIn(folder: () => string): Notebook {
  const exists = () => {
    try {
      return existsSync(folder());
    } catch {
      return false;
    }
  };
  return {
    read: () =>
      (exists() ? readdirSync(folder()) : [])
        .filter((name) => name.endsWith(".json"))
        .map((name) => [basename(name, ".json"), JSON.parse(readFileSync(join(folder(), name), "utf8"))]),

    write(name, sighting) {
      try {
        mkdirSync(folder(), { recursive: true, mode: 0o700 });
        replaceFile(join(folder(), `${name}.json`), JSON.stringify(sighting), `${process.pid}.new`);
      } catch (error) {
        process.emitWarning(`the chain has FORKED, and only a saved cursor will remember that: ${error}`);
      }
    },

    remove(name) {
      try {
        rmSync(join(folder(), `${name}.json`));
      } catch {
        // If it is there still, the next start judges it again.
      }
    },
  };
}
