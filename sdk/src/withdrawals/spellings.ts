// Finding the ids that may be another one, changed in typing or saving.

import { loose, plain } from "./looks.js";
import { type Terms, termsOf } from "./marks.js";
import { hasLostALetter, recodingsOf } from "./recodings.js";
import { areSwapped, textOf, valuesOf } from "./rewrites.js";

export const differInCase = (one: string, other: string): boolean =>
  one !== other && one.toLowerCase() === other.toLowerCase();

const marksOf = (form: string): number[] => Array.from(form.matchAll(/\?/g), ({ index }) => index);

/** An index of a set of ids. Most are their own loose form and have no other value, so they take no room here. */
export class Spellings {
  /** Whether two of the ids differ only in their capitals, as those of a counter in base 62 do. */
  goesByCase = false;
  readonly #byKey = new Map<string, string[]>();
  /** The ids' letters beyond ASCII, and the places at which they have a `?`. */
  readonly #letters = new Set<string>();
  readonly #marks = new Set<number>();
  readonly #unindexed: (key: string) => string[];

  /** `unindexed` gives the set's ids that have this loose form and were not filed under it, such as the form itself. */
  constructor(unindexed: (key: string) => string[]) {
    this.#unindexed = unindexed;
  }

  add(id: string): void {
    const form = plain(id);
    for (const letter of id.match(/\P{ASCII}/gu) ?? []) this.#letters.add(letter);
    for (const at of marksOf(form)) this.#marks.add(at);
    this.goesByCase ||= this.#under(loose(form)).some((other) => differInCase(plain(other), form));
    for (const key of new Set([loose(form), ...valuesOf(form).own]))
      if (key !== id && !this.#byKey.get(key)?.push(id)) this.#byKey.set(key, [id]);
  }

  /** The id that has this plain form. */
  spellingOf(form: string): string | undefined {
    return this.#under(loose(form)).find((id) => plain(id) === form);
  }

  /** The ids that may have been changed into this one, or made from it. */
  alike(changed: string, countsUp: boolean): string[] {
    const form = plain(changed);
    const find = (id: string) => this.#keysOf(id, countsUp).flatMap((key) => this.#under(key));
    const text = textOf(changed) ?? textOf(form);
    // No saving changes the text and leaves the formula, so `="1.1"` is no form of `="1.10"`.
    const mayBeSaved = (other?: string) => !other || loose(other) === loose(plain(text!));
    const ids = [...find(changed), ...(text ? find(text).filter((id) => mayBeSaved(textOf(plain(id)))) : [])];
    return ids.filter((id) => !areSwapped(form, plain(id)));
  }

  /** The equal order that this one may be, with an id that has changed on its way. */
  namesakeOf<T extends Terms & { id: string }>(
    order: T,
    countsUp: boolean,
    orderOf: (id: string) => T | undefined,
  ): T | undefined {
    return this.alike(order.id, countsUp)
      .flatMap((id) => orderOf(id) ?? [])
      .find((other) => termsOf(other) === termsOf(order));
  }

  #keysOf(changed: string, countsUp: boolean): string[] {
    const form = plain(changed);
    const forms = [form, ...recodingsOf(changed), ...this.#withOtherMarks(form)];
    return [...forms.map(loose), ...valuesOf(form, countsUp).sought];
  }

  /** With one `?` more, with none, or with a letter in the place of one that seems to begin a query. */
  #withOtherMarks(form: string): string[] {
    const more = [...this.#marks].map((at) => `${form.slice(0, at)}?${form.slice(at)}`);
    if (!form.includes("?") || hasLostALetter(form)) return more;
    const whole = marksOf(form).flatMap((at) =>
      [...this.#letters].map((letter) => plain(form.slice(0, at) + letter + form.slice(at + 1))),
    );
    return [...more, form.replaceAll("?", ""), ...whole];
  }

  #under(key: string): string[] {
    return [...this.#unindexed(key), ...(this.#byKey.get(key) ?? [])];
  }
}
