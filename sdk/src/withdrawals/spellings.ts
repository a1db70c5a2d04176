// Ids that look the same to a person are one id. Files, databases and spreadsheets change them in such ways unnoticed.
// The command line has the same rule.

/** Cyrillic and Greek letters and curly quotes, each above the ASCII that it looks like. */
const TWINS = "АВЕКМНОРСТХІЈЅаеорсухіјѕΑΒΕΖΗΙΚΜΝΟΡΤΥΧο‘’“”";
const ASCII = "ABEKMHOPCTXIJSaeopcyxijsABEZHIKMNOPTYXo''\"\"";

/** What all spellings of an id share. */
export function plain(id: string): string {
  if (/^[!-~]*$/.test(id)) return id;
  return id
    .replace(/\p{White_Space}/gu, " ")
    .replace(/\p{Default_Ignorable_Code_Point}/gu, "")
    .normalize("NFKD")
    .replace(/\p{Dash}/gu, "-")
    .replace(/[^ -~]/g, (letter) => ASCII[TWINS.indexOf(letter)] ?? letter)
    .normalize("NFC")
    .replace(/ +/g, " ")
    .trim();
}

/** The same without capitals, or a number's leading zeros. Two ids that share only this may well be two orders. */
export const loose = (id: string): string =>
  plain(id)
    .toLowerCase()
    .replace(/^0+(?=[0-9]+$)/, "");

/** Finds ids by their loose form. Most are their own, and take no room here. */
export class Spellings {
  readonly #byLoose = new Map<string, string[]>();

  add(id: string): void {
    const key = loose(id);
    if (key !== id) this.#byLoose.set(key, [...(this.#byLoose.get(key) ?? []), id]);
  }

  /** Among these are all that were added and have this id's loose form. */
  near(id: string): string[] {
    const key = loose(id);
    return [key, ...(this.#byLoose.get(key) ?? [])];
  }
}
