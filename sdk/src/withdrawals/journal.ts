// Where a withdrawal queue keeps what it has decided: numbered entries, each written once and never changed.

import { createHash, randomUUID } from "node:crypto";
import { link, mkdir, open, readFile, readdir, rm, stat, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";

/** In a database, this is a table whose primary key is the number. No lock is needed. */
export interface Journal {
  /** An entry, if it exists. One that has been returned must survive a power cut. */
  read(number: number): Promise<string | undefined>;
  /** Creates an entry whole and durably, unless it exists. Of all who try, at most one is told `true`. */
  create(number: number, text: string): Promise<boolean>;
  /** Without this, the journal only grows. */
  readonly pruning?: Pruning;
}

export interface Pruning {
  /** The highest number that `dropBefore` has recorded, or 0. */
  first(): Promise<number>;
  /** Records this number durably, unless a higher one is. Only then deletes the entries before it, but for `kept`. */
  dropBefore(number: number, kept: number[]): Promise<void>;
}

const ENTRY_NAME = /^[0-9]{12}$/;
/** An empty file, named after the entry at which the journal begins. */
const FIRST_NAME = /^[0-9]{12}\.first$/;
/** An older draft was left by a process that died. */
const DRAFT_MS = 3_600_000;

export const checksum = (text: string) => createHash("sha256").update(text).digest("hex");
const codeOf = (error: unknown) => (error as NodeJS.ErrnoException).code;

async function sync(folder: string): Promise<void> {
  const handle = await open(folder, "r");
  await handle.sync().finally(() => handle.close());
}

/** A file for each entry. It gets its name only once it is whole and synced, so a torn write is never read. */
export class FolderJournal implements Journal {
  readonly #folder: string;
  /** How many entries there were at the start. These are synced, and none may be missing. */
  readonly #known: number;

  private constructor(folder: string, known: number) {
    this.#folder = folder;
    this.#known = known;
  }

  /** Creates the folder if there is none. Its parent must exist. */
  static async open(path: string): Promise<FolderJournal> {
    const folder = resolve(path);
    await mkdir(folder, 0o700).catch((error) => codeOf(error) === "EEXIST" || Promise.reject(error));
    const names = (await readdir(folder)).filter((name) => ENTRY_NAME.test(name));
    await Promise.all([sync(folder), sync(dirname(folder))]);
    return new FolderJournal(
      folder,
      names.reduce((known, name) => Math.max(known, Number(name) + 1), 0),
    );
  }

  async read(number: number): Promise<string | undefined> {
    const path = this.#pathOf(number);
    const content = await readFile(path, "utf8").catch((error) =>
      codeOf(error) === "ENOENT" ? undefined : Promise.reject(error),
    );
    if (content === undefined && number >= this.#known) return undefined;
    const text = content?.slice(content.indexOf("\n") + 1) ?? "";
    if (!content?.startsWith(`${checksum(text)}\n`)) {
      throw new Error(`${path} is missing or damaged. Restore it: without it, an order could be paid twice`);
    }
    // Whoever created it may have died before syncing its name.
    if (number >= this.#known) await sync(this.#folder);
    return text;
  }

  async create(number: number, text: string): Promise<boolean> {
    const draft = join(this.#folder, `${randomUUID()}.draft`);
    const file = await open(draft, "wx");
    try {
      await file.writeFile(`${checksum(text)}\n${text}`);
      await file.sync();
      await link(draft, this.#pathOf(number));
    } catch (error) {
      if (codeOf(error) === "EEXIST") return false;
      throw error;
    } finally {
      await file.close();
      await rm(draft, { force: true });
    }
    await sync(this.#folder);
    return true;
  }

  readonly pruning: Pruning = {
    first: async () => {
      const names = (await readdir(this.#folder)).filter((name) => FIRST_NAME.test(name));
      return Math.max(0, ...names.map((name) => parseInt(name, 10)));
    },

    dropBefore: async (number, kept) => {
      await writeFile(`${this.#pathOf(number)}.first`, "", { flush: true });
      await sync(this.#folder);
      const keptNumbers = new Set(kept);
      for (const name of await readdir(this.#folder)) {
        const path = join(this.#folder, name);
        const isReplaceable =
          FIRST_NAME.test(name) || (ENTRY_NAME.test(name) && !keptNumbers.has(Number(name)));
        const draft = name.endsWith(".draft") ? await stat(path).catch(() => undefined) : undefined;
        const isLeftOver = draft !== undefined && draft.mtimeMs < Date.now() - DRAFT_MS;
        if (isLeftOver || (isReplaceable && parseInt(name, 10) < number)) await rm(path, { force: true });
      }
    },
  };

  #pathOf(number: number): string {
    return join(this.#folder, String(number).padStart(12, "0"));
  }
}
