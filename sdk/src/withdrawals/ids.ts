// An exact set of ids, in which those that count up take no room: `w-17` to `w-90000` are a few runs.

import { plain } from "./looks.js";

/** One id, or the first of a run and how many it has. */
export type Packed = (string | [first: string, count: number])[];
/** From the first number up to the one before `end`. */
type Run = [first: number, end: number];

/** More digits than this could be rounded. */
const MAX_DIGITS = 15;
const isDigit = (letter = "") => letter >= "0" && letter <= "9";

const unpacked = (item: Packed[number]): [first: string, count: number] =>
  typeof item === "string" ? [item, 1] : item;

/** An id's last number, and all else about it. The number's width is part of that, since `w-07` is not `w-7`. */
function split(id: string): [stem: string, number: number] {
  let end = id.length;
  while (end > 0 && !isDigit(id[end - 1])) end--;
  let start = end;
  while (end - start < MAX_DIGITS && isDigit(id[start - 1])) start--;
  return [JSON.stringify([id.slice(0, start), end - start, id.slice(end)]), Number(id.slice(start, end))];
}

function joined(stem: string, number: number): string {
  const [before, width, after] = JSON.parse(stem);
  return before + (width > 0 ? String(number).padStart(width, "0") : "") + after;
}

/** Adds to `runs`, whose lists stay ascending and apart. */
function merge(runs: Map<string, Run[]>, items: Packed): Map<string, Run[]> {
  const touched = new Set<string>();
  for (const item of items) {
    const [id, count] = unpacked(item);
    const [stem, first] = split(id);
    if (!runs.has(stem)) runs.set(stem, []);
    runs.get(stem)!.push([first, first + count]);
    touched.add(stem);
  }
  for (const stem of touched) {
    const merged: Run[] = [];
    for (const [first, end] of runs.get(stem)!.sort(([one], [other]) => one - other)) {
      const last = merged.at(-1);
      if (last && first <= last[1]) last[1] = Math.max(last[1], end);
      else merged.push([first, end]);
    }
    runs.set(stem, merged);
  }
  return runs;
}

export function pack(items: Packed): Packed {
  return [...merge(new Map(), items)].flatMap(([stem, runs]) =>
    runs.map(([first, end]): Packed[number] =>
      end - first > 1 ? [joined(stem, first), end - first] : joined(stem, first),
    ),
  );
}

export class Ids {
  readonly #single = new Set<string>();
  readonly #runs = new Map<string, Run[]>();
  /** The ids, and the stems of whole runs, that are not in their plain form, by that form. */
  readonly #oddIds = new Map<string, string>();
  readonly #oddStems = new Map<string, Set<string>>();

  /** `items` must include those that were `replaced`, which are only dropped to save memory. */
  add(items: Packed, replaced: Packed = []): void {
    for (const item of replaced) if (typeof item === "string") this.#single.delete(item);
    for (const item of items) if (typeof item === "string") this.#single.add(item);
    merge(this.#runs, items.filter(Array.isArray) as Packed);
    for (const item of items) this.#noteIfOdd(...unpacked(item));
  }

  /** The id in the set that has this plain form, if there is one. */
  spellingOf(form: string): string | undefined {
    if (this.has(form)) return form;
    if (this.#oddStems.size === 0) return this.#oddIds.get(form);
    const [stem, number] = split(form);
    const alike = [...(this.#oddStems.get(stem) ?? [])].map((odd) => joined(odd, number));
    return this.#oddIds.get(form) ?? alike.find((id) => this.has(id));
  }

  #noteIfOdd(first: string, count: number): void {
    if (plain(first) === first) return;
    const [[stem, start], [plainStem, plainStart]] = [split(first), split(plain(first))];
    const isRunAlike =
      count > 1 && start === plainStart && plain(joined(stem, start + 1)) === joined(plainStem, start + 1);
    if (isRunAlike)
      this.#oddStems.set(plainStem, (this.#oddStems.get(plainStem) ?? new Set<string>()).add(stem));
    else
      for (let at = start; at < start + count; at++)
        this.#oddIds.set(plain(joined(stem, at)), joined(stem, at));
  }

  has(id: string): boolean {
    if (this.#single.has(id)) return true;
    if (this.#runs.size === 0) return false;
    const [stem, number] = split(id);
    const runs = this.#runs.get(stem) ?? [];
    let [low, high] = [0, runs.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (runs[middle]![1] <= number) low = middle + 1;
      else high = middle;
    }
    return low < runs.length && runs[low]![0] <= number;
  }
}
