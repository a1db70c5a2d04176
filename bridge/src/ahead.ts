// A feed sees a fork only while it is being read. So it is read on while its reader waits for many transactions.

/** Gives a source's items in order, and then its end or its error. It asks for each only when that is wanted, unless told to `readOn`. */
export class ReadAhead<T> {
  readonly #source: AsyncGenerator<T>;
  readonly #early: Promise<IteratorResult<T>>[] = [];
  #isWanted = false;
  #isReading = false;

  constructor(source: AsyncGenerator<T>) {
    this.#source = source;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<T> {
    try {
      for (
        let next;
        !(next = await (this.#early.shift() ?? this.#source.next())).done;
        this.#isWanted = false
      )
        yield next.value;
    } finally {
      this.#isWanted = false;
      // Not waited for, since a read that is under way may never end.
      this.#source.return(undefined).catch(() => {});
    }
  }

  /** Until the reader comes back for its next item. */
  readOn(): void {
    this.#isWanted = true;
    // Its error reaches the reader in its turn.
    if (!this.#isReading) this.#read().catch(() => {});
  }

  async #read(): Promise<void> {
    for (this.#isReading = true; this.#isWanted;) {
      this.#early.push(this.#source.next());
      if ((await this.#early.at(-1)!).done) return;
    }
    this.#isReading = false;
  }
}
