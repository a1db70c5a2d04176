// JSON.parse keeps the last of two fields with one name, and reads 1.0 as 1. Other readers do otherwise,
// so a file that has either could prove one thing here and another there.

import { Invalid, ensure } from "./encoding.js";

/** In valid JSON: a string with the colon that makes it a field's name, a number, or a brace. */
const TOKENS = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|(-?[0-9][0-9.eE+-]*)|[{}]/g;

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

/** Two characters can cost `JSON.parse` a hundred bytes, and running out of memory cannot be caught. */
function checkShape(text: string): void {
  let [depth, containers, commas, stringStart, stringEnd] = [0, 0, 0, 0, 0];
  const names = new Set<string>();
  for (let at = 0; at < text.length; at++) {
    const char = text[at];
    if (char === '"') {
      for (stringStart = at++; at < text.length && text[at] !== '"'; at++) if (text[at] === "\\") at++;
      stringEnd = at;
    } else if (char === ":") {
      ensure(stringEnd - stringStart <= MAX_NAME_CHARS, "a field's name is too long");
      ensure(
        names.add(text.slice(stringStart, stringEnd)).size <= MAX_NAMES,
        "the JSON has too many field names",
      );
    } else if (char === "{" || char === "[") {
      containers++;
      ensure(++depth <= MAX_DEPTH, "the JSON is nested too deeply");
    } else if (char === "}" || char === "]") depth--;
    else if (char === ",") commas++;
  }
  const maxContainers = SPARE_CONTAINERS + text.length / MIN_CHARS_PER_CONTAINER;
  const maxCommas = SPARE_COMMAS + text.length / MIN_CHARS_PER_COMMA;
  ensure(containers <= maxContainers && commas <= maxCommas, "the JSON has too many values for its length");
}

/** Use this in place of `JSON.parse` for a proof or a genesis. Throws `Invalid`. */
export function parseJson(text: string): unknown {
  checkShape(text);
  let value: unknown;
  try {
    // Node.js leaves a file's byte-order mark in its text.
    value = JSON.parse(text.replace(/^\uFEFF/, ""));
  } catch {
    throw new Invalid("that is not JSON");
  }
  const namesInOpenObjects: Set<string>[] = [];
  for (const [token, string, colon, number] of text.matchAll(TOKENS)) {
    if (token === "{") namesInOpenObjects.push(new Set());
    else if (token === "}") namesInOpenObjects.pop();
    else if (number) ensure(/^[0-9]+$/.test(number), "a number is not in plain digits");
    else if (colon) {
      const [name, names] = [JSON.parse(string!), namesInOpenObjects.at(-1)!];
      ensure(!names.has(name), "an object repeats a field");
      names.add(name);
    }
  }
  return value;
}
