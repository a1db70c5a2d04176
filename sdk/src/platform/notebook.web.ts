// An item in a browser's local storage for each fork that was seen.

import type { Notebook } from "../sightings.js";

/** A worker has none, and the user may have turned it off. The program then still has the cursor. */
function storage(): Storage | undefined {
  try {
    return localStorage;
  } catch {
    return undefined;
  }
}

export function notebookUnder(prefix: string): Notebook {
  return {
    read() {
      const items = storage();
      return Array.from({ length: items?.length ?? 0 }, (_, at) => items!.key(at) ?? "")
        .filter((key) => key.startsWith(prefix))
        .flatMap((key) => {
          // Another tab may have just removed it.
          const json = items!.getItem(key);
          return json === null ? [] : [[key.slice(prefix.length), JSON.parse(json)]];
        });
    },

    write(name, sighting) {
      try {
        localStorage.setItem(prefix + name, JSON.stringify(sighting));
      } catch (error) {
        console.warn(`tessel: the chain has FORKED, and only a saved cursor will remember that: ${error}`);
      }
    },

    remove: (name) => storage()?.removeItem(prefix + name),
  };
}
