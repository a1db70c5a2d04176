// What becomes of an id with letters beyond ASCII if it is read, or saved, in another encoding than UTF-8.
// The command line has the same rule.

import { createMultibyteDecoder, createMultibyteEncoder } from "@exodus/bytes/multi-byte.js";
import { createSinglebyteDecoder, createSinglebyteEncoder } from "@exodus/bytes/single-byte.js";
import { utf8fromStringLoose, utf8toString } from "@exodus/bytes/utf8.js";

import { plain } from "./looks.js";

/** What spreadsheets and databases take text for, by the system and its language. */
const SINGLE_BYTE = [874, 1250, 1251, 1252, 1253, 1254, 1255, 1256, 1257, 1258]
  .map((number) => `windows-${number}`)
  .concat("macintosh", "iso-8859-1");
const MULTI_BYTE = ["shift_jis", "gbk", "big5", "euc-kr"];

type Change = (id: string) => string;

const both = (decode: (bytes: Uint8Array) => string, encode: (text: string) => Uint8Array): Change[] => [
  (id) => decode(utf8fromStringLoose(id)),
  (id) => {
    const bytes = encode(id);
    return utf8toString(Uint8Array.from([...bytes, ...trimmedFrom(bytes)]));
  },
];

/** A letter's last bytes may have been misread as no-break spaces, and then trimmed. */
function trimmedFrom(bytes: Uint8Array): number[] {
  const [before = 0, last = 0] = [bytes.at(-2), bytes.at(-1)];
  return last >= 0xe0 ? [0xa0, 0xa0] : last >= 0xc0 || (last >= 0x80 && before >= 0xe0) ? [0xa0] : [];
}

/** Their tables take memory, which most queues never need. */
let changes: Change[] | undefined;
const encodeWestern = createSinglebyteEncoder("windows-1252");

/**
 * Encoders write `?` for a letter that they lack. One is meant if it follows the id's last word, or begins a query: one
 * with a key, as in `?order-id=5`, or the only one of a URL.
 */
export function hasLostALetter(id: string): boolean {
  const [start = "", ...rest] = id.replace(/(?<=[\p{L}\p{N}])\?$/u, "").split("?");
  const isUrl = start.includes("://") && rest.length === 1 && /^[^ ]+$/.test(rest[0]!);
  return id.includes("\uFFFD") || !(isUrl || rest.every((each) => /^[\w.[\]%-]+=/.test(each)));
}

/** Most ids differ only in a number at their start or end, which no encoding changes. */
const byMiddle = new Map<string, string[]>();
const REMEMBERED_MIDDLES = 1000;

/** The plain forms of the ids that this one, as it is spelt, may have been made from or into. */
export function recodingsOf(id: string): string[] {
  // A misreading can join the next character to a letter, or an accent to the one before.
  const found = /.?\P{ASCII}(?:.*\P{ASCII})?.{0,2}/su.exec(id);
  if (!found) return [];
  const [start, middle, end] = [id.slice(0, found.index), found[0], id.slice(found.index + found[0].length)];
  if (byMiddle.size >= REMEMBERED_MIDDLES) byMiddle.clear();
  // The dots keep a space at either end.
  const forms = byMiddle.get(middle) ?? recode(middle).map((each) => plain(`.${each}.`).slice(1, -1));
  byMiddle.set(middle, forms);
  return forms.map((each) => (start + each + end).replace(/\s+/g, " ").trim());
}

/** It may have been misread twice. */
function recode(id: string): string[] {
  changes ??= [
    ...SINGLE_BYTE.flatMap((it) => both(createSinglebyteDecoder(it, true), createSinglebyteEncoder(it))),
    ...MULTI_BYTE.flatMap((it) => both(createMultibyteDecoder(it, true), createMultibyteEncoder(it))),
  ];
  const forms = changes.flatMap((change) => {
    const once = attempt(change, id);
    return [...once, ...once.flatMap((each) => attempt(change, each))];
  });
  const western = (letter: string) => (attempt(encodeWestern, letter).length > 0 ? letter : "?");
  return [...new Set([...forms, id.replace(/\P{ASCII}/gu, "?"), id.replace(/\P{ASCII}/gu, western)])];
}

/** Nothing, if the text has no form in that encoding. */
function attempt<T>(change: (text: string) => T, text: string): T[] {
  try {
    return [change(text)];
  } catch {
    return [];
  }
}
