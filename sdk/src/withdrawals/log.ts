// A journal as one history, which several processes read and extend without a lock.
//
// Each entry names the one before it. A *summary* is an entry that stands for all before it, but for the archives that
// it lists, and the rest are then deleted. A process that was slow may find the next entry missing and write its own
// there. So after every read or write it asks where the journal now begins, and starts again if it was left behind.

import { breathe } from "../steps.js";
import { type Fact, type Summary, isSummary } from "./facts.js";
import { type Journal, checksum } from "./journal.js";

export const GONE_BACK = "the journal has gone back, as to a backup: open the queue again";
/** What an entry counts as beyond its text, so that their number is bounded too. */
const ENTRY_BYTES = 16_000;
/** A summary names this many entries before it, each by this many digits of its checksum. */
const [LINEAGE_ENTRIES, LINEAGE_DIGITS] = [8192, 8];

/** What the entries are added up into. */
export interface Reader {
  enter(facts: Fact[], entry: number, sum: string): void;
  /** Replaces all that was entered, at one instant and only if every archive can be read. */
  restart(summary: Summary, archives: AsyncIterable<[entry: number, Fact[]]>): Promise<void>;
}

export class Log {
  /** The size of the entries after the last summary. */
  bytes = 0;
  readonly #journal: Journal;
  readonly #reader: Reader;
  #entries = 0;
  #last: { text: string; sum: string } | undefined;
  #lastSummary = 0;
  /** As a summary would have it, if it were the next entry. */
  #lineage = "";
  /** The last entry that is known to be of the history. Later ones may be a slow process's. */
  #sure: { entry: number; sum: string } | undefined;
  #turn: Promise<unknown> = Promise.resolve();
  /** The `refresh` that has not begun, while nothing else waits behind it. */
  #refresh: Promise<void> | undefined;

  constructor(journal: Journal, reader: Reader) {
    [this.#journal, this.#reader] = [journal, reader];
  }

  /**
   * Reads what others have written, and saves what `decide` makes of it. If another process writes first, that is
   * read and `decide` is called again. So it must have no effects: only what is in the books may be acted on.
   */
  commit(decide: () => Fact[]): Promise<void> {
    this.#refresh = undefined;
    const committed: Promise<void> = this.#turn.then(async () => {
      if (this.#refresh === committed) this.#refresh = undefined;
      for (;;) {
        await this.#catchUp();
        const facts = decide();
        if (facts.length === 0 || (await this.#write(facts))) return;
      }
    });
    this.#turn = committed.catch(() => {});
    return committed;
  }

  /** Reads what others have written, after this call and after every earlier commit. Thousands may share one read. */
  refresh(): Promise<void> {
    return (this.#refresh ??= this.commit(() => []));
  }

  /** False if the entry may not be part of the history. */
  async #write(facts: Fact[]): Promise<boolean> {
    await breathe();
    const lineage = isSummary(facts[0]) ? this.#lineage : undefined;
    const text = JSON.stringify([{ ...facts[0], lineage, after: this.#last?.sum }, ...facts.slice(1)]);
    await breathe();
    if (!(await this.#journal.create(this.#entries, text))) return false;
    if (await this.#leftBehind(this.#checkEnd())) return false;
    this.#enter(facts, text);
    if (isSummary(facts[0]))
      await this.#journal.pruning?.dropBefore(
        this.#lastSummary,
        facts[0].archives.map(({ entry }) => entry),
      );
    return true;
  }

  async #catchUp(): Promise<void> {
    let first = await this.#leftBehind(this.#readOn());
    while (first) first = await this.#leftBehind(this.#restartAt(first), first);
  }

  /** Waits for a read. If the journal then begins after `known`, the read does not count, and this returns where. */
  async #leftBehind(reading: Promise<void>, known = 0): Promise<number | undefined> {
    await reading.catch(() => {});
    const first = (await this.#journal.pruning?.first()) ?? 0;
    if (first > Math.max(this.#lastSummary, known)) return first;
    await reading;
    this.#sure = this.#last && { entry: this.#entries - 1, sum: this.#last.sum };
    return undefined;
  }

  async #restartAt(first: number): Promise<void> {
    const [text, summary] = await this.#needed(first);
    if (!isSummary(summary[0])) throw new Error(`entry ${first} of the journal should be a summary`);
    const { lineage = "" } = summary[0];
    this.#checkDescent(first, lineage);
    await this.#reader.restart(summary[0], this.#archivesOf(summary[0]));
    this.#lineage = extended(lineage, checksum(text));
    [this.#entries, this.#last, this.#lastSummary, this.bytes] = [
      first + 1,
      { text, sum: checksum(text) },
      first,
      0,
    ];
    await this.#readOn();
  }

  /** `#checkEnd`, for a last entry that a summary has replaced. */
  #checkDescent(summary: number, lineage: string): void {
    if (!this.#sure) return;
    const at = lineage.length - (summary - this.#sure.entry) * LINEAGE_DIGITS;
    if (at >= 0 && !lineage.startsWith(this.#sure.sum.slice(0, LINEAGE_DIGITS), at))
      throw new Error(GONE_BACK);
  }

  async *#archivesOf({ archives }: Summary): AsyncGenerator<[number, Fact[]]> {
    for (const { entry, sum } of archives) yield [entry, (await this.#needed(entry, sum))[1]];
  }

  async #needed(entry: number, sum?: string): Promise<[string, Fact[]]> {
    const text = await this.#journal.read(entry);
    if (text === undefined || (sum !== undefined && sum !== checksum(text)))
      throw new Error(
        `entry ${entry} of the journal is missing or damaged: without it, an order could be paid twice`,
      );
    await breathe();
    return [text, JSON.parse(text)];
  }

  async #readOn(): Promise<void> {
    for (let text; (text = await this.#journal.read(this.#entries)) !== undefined;) {
      const facts = JSON.parse(text);
      // An older SDK names none.
      if (facts[0].after !== undefined && facts[0].after !== this.#last?.sum) {
        await this.#checkEnd();
        throw new Error(
          `entry ${this.#entries} of the journal follows one that was lost: those before it are a backup`,
        );
      }
      this.#enter(facts, text);
    }
    await this.#checkEnd();
  }

  /** A process that outlived a restore would write where no later one reads, and answer from what that one lacks. */
  async #checkEnd(): Promise<void> {
    if (this.#last && (await this.#journal.read(this.#entries - 1)) !== this.#last.text)
      throw new Error(GONE_BACK);
  }

  #enter(facts: Fact[], text: string): void {
    const sum = checksum(text);
    this.#reader.enter(facts, this.#entries, sum);
    if (isSummary(facts[0])) [this.#lastSummary, this.bytes] = [this.#entries, 0];
    else this.bytes += text.length + ENTRY_BYTES;
    this.#entries++;
    this.#last = { text, sum };
    this.#lineage = extended(this.#lineage, sum);
  }
}

function extended(lineage: string, sum: string): string {
  return (lineage + sum.slice(0, LINEAGE_DIGITS)).slice(-LINEAGE_ENTRIES * LINEAGE_DIGITS);
}
