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

/** A plain form without capitals, or a number's leading zeros. Two ids that share only this may well be two orders. */
export const loose = (form: string): string => form.toLowerCase().replace(/^0+(?=[0-9]+$)/, "");

/** What editors and keyboards put in the place of plain characters. */
const STAND_INS = {
  "-": [..."\u2010\u2011\u2012\u2013\u2014\u2212\uFF0D"],
  " ": ["  ", ..."\t\u00A0\u2009\u202F\u3000"],
  "'": ["’"],
};
/** What clings to an id that was read from a file, or copied. */
const CLINGING = ["\r\n", ..."\r\n\t \u00A0\u200B\u200E\uFEFF"];
/** From each visible character of ASCII to its full-width form. */
const WIDENING = 0xfee0;

/** The likely spellings of a plain form. */
export function disguises(form: string): string[] {
  const widen = (letter: string) => String.fromCharCode(letter.charCodeAt(0) + WIDENING);
  const all = [
    ...Object.entries(STAND_INS).flatMap(([usual, others]) => others.map((it) => form.replaceAll(usual, it))),
    ...CLINGING.flatMap((stray) => [stray + form, form + stray]),
    ...[/[0-9]/g, /[0-9a-z]/gi, /[!-~]/g].map((letters) => form.replace(letters, widen)),
    `\uFEFF${form}\r`,
    form.normalize("NFD"),
  ];
  return [...new Set(all)].filter((each) => each !== form);
}
