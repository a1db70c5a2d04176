// Long work is written once, as a generator that yields wherever it may be interrupted. An offline verifier runs it
// to its end. The client lets the event loop turn meanwhile.

/** How long work goes on before timers and input get a turn. */
const SLICE_MS = 10;
/** A pause of the process costs a node's turn two of these at most. */
const TICK_MS = 250;

export type Steps<T> = Generator<void, T, void>;

const later: (resume: () => void) => unknown = globalThis.setImmediate ?? setTimeout;
let sliceEndMs = 0;
/** All who wait share the next slice, or many tasks together would hold the loop for a slice each. */
let pause: Promise<void> | undefined;

/** Await this in a long loop. It waits only once a slice of time has been used. */
export function breathe(): Promise<void> | undefined {
  if (performance.now() < sliceEndMs) return undefined;
  return (pause ??= new Promise((resume) =>
    later(() => {
      [sliceEndMs, pause] = [performance.now() + SLICE_MS, undefined];
      resume();
    }),
  ));
}

export function finish<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** `check` runs between the steps, and ends the work by throwing. */
export async function paced<T>(steps: Steps<T>, check?: () => void): Promise<T> {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
    for (let waiting; (waiting = breathe());) await waiting;
    check?.();
  }
}

/** Counts the time in which this process could have heard from a node, and not that in which it stood still. */
export class Stopwatch {
  #countedMs = 0;
  #tickedMs = performance.now();
  readonly #ticks = setInterval(() => {
    this.#countedMs = Math.max(this.ms, this.#countedMs + TICK_MS);
    this.#tickedMs = performance.now();
  }, TICK_MS);

  constructor() {
    this.#ticks.unref?.();
  }

  get ms(): number {
    return this.#countedMs + Math.min(performance.now() - this.#tickedMs, 2 * TICK_MS);
  }

  stop(): void {
    clearInterval(this.#ticks);
  }
}

/** A timer by a `Stopwatch`. It lets input have a turn first, since this process may have been too busy to read it. Returns what cancels it. */
export function afterInput(ms: number, act: () => void, isBackground = false): () => void {
  const stopwatch = new Stopwatch();
  let timer: ReturnType<typeof setTimeout>;
  const wait = () => {
    timer = setTimeout(
      () => {
        if (stopwatch.ms < ms) return wait();
        stopwatch.stop();
        timer = setTimeout(act);
      },
      Math.max(0, ms - stopwatch.ms),
    );
    if (isBackground) timer.unref?.();
  };
  wait();
  return () => (stopwatch.stop(), clearTimeout(timer));
}
