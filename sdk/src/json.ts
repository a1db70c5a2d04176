// JSON.parse keeps the last of two fields with one name, and reads 1.0 as 1. Other readers do otherwise,
// so a file that has either could prove one thing here and another there.

import { Invalid, ensure } from "./encoding.js";
import { type Steps, finish } from "./steps.js";

/** Proofs and pages of the feed are about ten deep. */
const MAX_DEPTH = 32;
/** Most of an honest text is hashes and signatures, so it is well above these averages. */
const MIN_CHARS_PER_CONTAINER = 32;
const MIN_CHARS_PER_COMMA = 12;
/** Allowed beyond the averages: for short texts, and for evidence that lists every validator. */
const SPARE_CONTAINERS = 256;
const SPARE_COMMAS = 4096;
/** All the formats together have about 60 field names. The engine takes seconds over many, or over long ones. */
const MAX_NAMES = 256;
const MAX_NAME_CHARS = 128;

const FIELDS_PER_STEP = 1 << 14;

/** Where the string ends that begins at this quotation mark, or the text's length. */
function endOfString(text: string, start: number): number {
  for (let end = start; (end = text.indexOf('"', end + 1)) >= 0;) {
    let backslashes = 0;
    while (text[end - backslashes - 1] === "\\") backslashes++;
    if (backslashes % 2 === 0) return end;
  }
  return text.length;
}

/**
 * Two characters can cost `JSON.parse` a hundred bytes, and running out of memory cannot be caught. So this comes first.
 * What it returns is true if the text is JSON.
 */
function* checkingShape(text: string): Steps<{ fields: number; hasOddNumber: boolean }> {
  let [depth, containers, commas, fields, stringStart, stringEnd] = [0, 0, 0, 0, 0, 0];
  let hasOddNumber = false;
  const names = new Set<string>();
  for (let at = 0; at < text.length; at++) {
    const char = text[at];
    if (char === '"') {
      stringStart = at;
      stringEnd = at = endOfString(text, at);
    } else if (char === ":") {
      ensure(stringEnd - stringStart <= MAX_NAME_CHARS, "a field's name is too long");
      ensure(
        names.add(text.slice(stringStart, stringEnd)).size <= MAX_NAMES,
        "the JSON has too many field names",
      );
      if (++fields % FIELDS_PER_STEP === 0) yield;
    } else if (char === ",") commas++;
    else if (char === "{" || char === "[") {
      containers++;
      ensure(++depth <= MAX_DEPTH, "the JSON is nested too deeply");
    } else if (char === "}" || char === "]") depth--;
    else if (char === "-" || char === "." || char === "E") hasOddNumber = true;
    // In `true` and `false`, it follows a letter.
    else if (char === "e" && text[at - 1]! <= "9") hasOddNumber = true;
  }
  const maxContainers = SPARE_CONTAINERS + text.length / MIN_CHARS_PER_CONTAINER;
  const maxCommas = SPARE_COMMAS + text.length / MIN_CHARS_PER_COMMA;
  ensure(containers <= maxContainers && commas <= maxCommas, "the JSON has too many values for its length");
  return { fields, hasOddNumber };
}

function fieldsIn(value: unknown): number {
  if (typeof value !== "object" || value === null) return 0;
  const items = Array.isArray(value) ? value : Object.values(value);
  let fields = items === value ? 0 : items.length;
  for (const item of items) fields += fieldsIn(item);
  return fields;
}

/** A node's readings may be negative or have fractions, so its answer `mayHaveAnyNumber`. Each field that is used is checked for its type. */
export function* parsingJson(text: string, mayHaveAnyNumber = false): Steps<unknown> {
  const { fields, hasOddNumber } = yield* checkingShape(text);
  let value: unknown;
  try {
    // Node.js leaves a file's byte-order mark in its text.
    value = JSON.parse(text.replace(/^\uFEFF/, ""));
  } catch {
    throw new Invalid("that is not JSON");
  }
  ensure(mayHaveAnyNumber || !hasOddNumber, "a number is not in plain digits");
  if (fields >= FIELDS_PER_STEP) yield;
  ensure(fieldsIn(value) === fields, "an object repeats a field");
  return value;
}

/** Use this in place of `JSON.parse` for a proof or a genesis. Throws `Invalid`. */
export function parseJson(text: string): unknown {
  return finish(parsingJson(text));
}
