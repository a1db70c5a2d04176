// An exact set of ids, in which those that count up take no room: `w-17` to `w-90000` are a few runs.

import { loose, plain } from "./looks.js";
import { SERIALS, valuesOf } from "./rewrites.js";
import { Spellings } from "./spellings.js";

/** One id, or the first of a run and how many it has. */
export type Packed = (string | [first: string, count: number])[];
/** From the first number up to the one before `end`. */
type Run = [first: number, end: number];

/** More digits than this could be rounded. */
const MAX_DIGITS = 15;
/** A run of up to this many may have days in its middle and none at its ends, as `2027-01/00` to `2027-01/99` has. */
const MOST_DAYS = 100;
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

/** What ids share if they differ only in their last number, their capitals or their leading zeros. */
function familyOf(id: string): [family: string, number: number] {
  const [stem, number] = split(loose(plain(id)));
  const [before, , after] = JSON.parse(stem);
  return [JSON.stringify([before, after]), number];
}

/** The ids of a run that cannot be found by its family: those that may be dates or decimals, and its ends. */
function* notable(first: string, count: number): Generator<string> {
  const [stem, start] = split(first);
  const last = joined(stem, start + count - 1);
  const isRegular = familyOf(first)[1] === start && familyOf(last)[1] === start + count - 1;
  const isInteger = /^[0-9]+$/.test(first);
  const hasValues = [first, last].some((id) => valuesOf(plain(id)).own.length > 0);
  yield first;
  if (!isRegular || isInteger || hasValues || count <= MOST_DAYS) {
    const [from, end] = isRegular && isInteger ? [SERIALS.first, SERIALS.end] : [0, Infinity];
    for (let at = Math.max(start + 1, from); at < Math.min(start + count - 1, end); at++)
      yield joined(stem, at);
  }
  // A number that was rounded from one of a run's is that of an end too, unless the run holds it.
  yield last;
}

export class Ids {
  readonly #single = new Set<string>();
  readonly #runs = new Map<string, Run[]>();
  /** The stems of the runs whose ids are not their own loose forms, by their family. */
  readonly #oddStems = new Map<string, Set<string>>();
  readonly spellings = new Spellings((key) => this.#withLooseForm(key));

  /** `items` must include those that were `replaced`, which are only dropped to save memory. */
  add(items: Packed, replaced: Packed = []): void {
    for (const item of items) {
      for (const id of typeof item === "string" ? [item] : notable(...item))
        if (!this.has(id)) this.spellings.add(id);
      if (typeof item === "string") this.#single.add(item);
      else this.#noteIfOdd(item[0]);
    }
    const kept = new Set(items);
    for (const item of replaced) if (typeof item === "string" && !kept.has(item)) this.#single.delete(item);
    merge(this.#runs, items.filter(Array.isArray) as Packed);
  }

  #noteIfOdd(first: string): void {
    if (loose(plain(first)) === first) return;
    const [[family], [stem]] = [familyOf(first), split(first)];
    this.#oddStems.set(family, (this.#oddStems.get(family) ?? new Set<string>()).add(stem));
  }

  #withLooseForm(key: string): string[] {
    if (this.#oddStems.size === 0) return this.has(key) ? [key] : [];
    const [family, number] = familyOf(key);
    const odd = [...(this.#oddStems.get(family) ?? [])].map((stem) => joined(stem, number));
    return [key, ...odd.filter((id) => loose(plain(id)) === key)].filter((id) => this.has(id));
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
