// Finding the ids that may be another one, changed in typing or saving.

import { plain } from "./looks.js";
import { type Terms, termsOf } from "./marks.js";
import { KEPT_DIGITS, areSwapped, predecessorOf, valuesOf } from "./rewrites.js";

/** A plain form without capitals, or a number's leading zeros. Two ids that share only this may well be two orders. */
const loose = (form: string): string => form.toLowerCase().replace(/^0+(?=[0-9]+$)/, "");

/** Most ids are their own loose form and have no other value, so they take no room here. */
export class Spellings {
  readonly #byKey = new Map<string, string[]>();

  add(id: string): void {
    const form = plain(id);
    for (const key of new Set([loose(form), ...valuesOf(form).own]))
      if (key !== id && !this.#byKey.get(key)?.push(id)) this.#byKey.set(key, [id]);
  }

  /** Among these are all that were added and have this id's loose form. */
  near(id: string): string[] {
    return this.#under(loose(plain(id)));
  }

  /** An order that was added, and that this one is likely to be, with an id that has changed on its way. */
  namesakeOf<T extends Terms & { id: string }>(
    order: T,
    orderOf: (id: string) => T | undefined,
  ): T | undefined {
    const form = plain(order.id);
    const isLikely = (other: T) =>
      /^[0-9]+$/.test(form) && loose(plain(other.id)) === loose(form)
        ? other.to === order.to
        : termsOf(other) === termsOf(order) && !areSwapped(form, plain(other.id));
    const ids = [...this.near(order.id), ...this.#ofEqualValue(form, !!orderOf(predecessorOf(form) ?? ""))];
    return ids.flatMap((id) => orderOf(id) ?? []).find(isLikely);
  }

  /** Ids that count up pass their own shortened forms, as `7.10` does `7.1`. But any id may itself have lost digits. */
  #ofEqualValue(form: string, isCounted: boolean): string[] {
    const all = () => valuesOf(form).sought.flatMap((key) => this.#under(key));
    if (isCounted && /[.,]/.test(form)) return all().filter((id) => plain(id).length >= form.length);
    return isCounted && form.length > KEPT_DIGITS ? this.#under(`rounds to ${form}`) : all();
  }

  #under(key: string): string[] {
    return [key, ...(this.#byKey.get(key) ?? [])];
  }
}
