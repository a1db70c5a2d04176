// JSON.parse keeps the last of two fields with one name, and reads 1.0 as 1. Other readers do otherwise,
// so a file that has either could prove one thing here and another there.

import { Invalid, ensure } from "./encoding.js";

/** In valid JSON: a string with the colon that makes it a field's name, a number, or a brace. */
const TOKENS = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|(-?[0-9][0-9.eE+-]*)|[{}]/g;

/** Use this in place of `JSON.parse` for a proof or a genesis. Throws `Invalid`. */
export function parseJson(text: string): unknown {
  let value: unknown;
  try {
    value = JSON.parse(text);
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
