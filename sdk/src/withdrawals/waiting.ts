// Waiting for work that thousands of calls share.

import { setMaxListeners } from "node:events";
import { setImmediate as nextTurn } from "node:timers/promises";

/** Adding a listener takes a look at each that the signal has, so calls with one signal share one. */
const waits = new WeakMap<Promise<unknown>, Map<AbortSignal, Promise<unknown>>>();

/** Others may be waiting for the same work, so it goes on. It has `graceMs` more once the signal aborts. */
export function unlessAborted<T>(work: Promise<T>, signal: AbortSignal | undefined, graceMs = 0): Promise<T> {
  if (!signal) return work;
  const bySignal = waits.get(work) ?? new Map();
  waits.set(work, bySignal);
  if (bySignal.has(signal)) return bySignal.get(signal);
  // One signal may well be shared by many queues, and by the requests for their receipts.
  setMaxListeners(0, signal);
  const wait = new Promise<T>((resolve, reject) => {
    let timer: NodeJS.Timeout | undefined;
    const abort = () =>
      graceMs > 0 ? (timer = setTimeout(reject, graceMs, signal.reason)) : reject(signal.reason);
    if (signal.aborted) abort();
    signal.addEventListener("abort", abort);
    work.then(resolve, reject).finally(() => {
      clearTimeout(timer);
      signal.removeEventListener("abort", abort);
    });
  });
  bySignal.set(signal, wait);
  return wait;
}

/** A call that is aborted still ends after its write, unless the journal hangs. */
const JOURNAL_GRACE_MS = 3000;

export function fromJournal<T>(work: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  return unlessAborted(work, signal, JOURNAL_GRACE_MS);
}

const CALLS_PER_TURN = 2000;
/** The calls that have come since the event loop last turned, and when the last of them may go on. */
let [calls, turn] = [0, Promise.resolve()];

/** Calls that wake together await this, which lets the event loop turn between each few thousand. */
export function inTurn(): Promise<void> {
  if (calls++ === 0) setImmediate(() => (calls = 0));
  if (calls % CALLS_PER_TURN === 0) turn = turn.then(() => nextTurn());
  return turn;
}
