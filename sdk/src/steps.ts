// Long work is written once, as a generator that yields wherever it may be interrupted. An offline verifier runs it
// to its end. The client lets the event loop turn meanwhile.

/** How long work goes on before timers and input get a turn. */
const SLICE_MS = 10;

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

/** A timer that lets input have a turn first, since this process may have been too busy to read it. Returns what cancels it. */
export function afterInput(ms: number, act: () => void, isBackground = false): () => void {
  let timer = setTimeout(() => (timer = setTimeout(act)), ms);
  if (isBackground) timer.unref?.();
  return () => clearTimeout(timer);
}
