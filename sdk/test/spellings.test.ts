// Every node of every pinned vector, spelled in some other way, is refused. The node has the same test.

import assert from "node:assert/strict";
import { test } from "node:test";

import { type Type, parse } from "../src/encoding.js";
import * as formats from "../src/formats.js";
import { Invalid, parseJson } from "../src/index.js";
import { vectors } from "./pinned.js";

const PROOFS: Record<string, Type<unknown>> = {
  receipt: formats.Receipt,
  balance: formats.AccountProof,
  failure: formats.FailureProof,
  evidence: formats.Evidence,
  feed: formats.FeedPage,
};

const write = (value: unknown) => JSON.stringify(value);

/** The text of a value with one node misspelled, in every way. `name` is that of its field. */
function* misspellings(value: any, name = ""): Generator<string> {
  const text = write(value);
  if (Array.isArray(value)) {
    yield* ["{}", "null"];
    const items = value.map(write);
    for (const [at, item] of value.entries()) {
      for (const other of misspellings(item)) yield `[${items.with(at, other)}]`;
    }
    return;
  }
  yield `[${text}]`;
  if (value === null) yield* ["[]", "{}", "0", "false", '""'];
  else if (typeof value === "number") yield* [`"${text}"`, `${text}.0`, `${text}e0`, `-${text}`];
  else if (name === "name") yield "0";
  else if (typeof value === "string") {
    yield* [value, text.toUpperCase(), `"0${value}"`].filter((other) => other !== text);
    if (name === "kind") yield* ["0", "1", `{${text}:null}`];
  } else {
    const fields = Object.entries(value);
    const members = fields.map(([name, field]) => `"${name}":${write(field)}`);
    yield write(Object.values(value));
    for (const member of [...members, '"extra":1', '"extra":null']) yield `{${members},${member}}`;
    for (const [at, [name, field]] of fields.entries()) {
      for (const other of misspellings(field, name)) yield `{${members.with(at, `"${name}":${other}`)}}`;
    }
  }
}

function assertOneSpelling(type: Type<unknown>, value: unknown): void {
  parse(type, parseJson(write(value)));
  for (const other of misspellings(value)) assert.throws(() => parse(type, parseJson(other)), Invalid, other);
}

test("no pinned value has a second spelling", () => {
  assertOneSpelling(formats.Genesis, vectors.genesis);
  for (const { transfer } of vectors.transfers) assertOneSpelling(formats.Transfer, transfer);
  for (const { header } of vectors.headers) assertOneSpelling(formats.Header, header);
  for (const { kind, proof } of vectors.proofs) assertOneSpelling(PROOFS[kind]!, proof);
});

test("a field is repeated even if its name is escaped, and never by what a string holds", () => {
  assert.throws(() => parseJson(String.raw`{"a":1,"\u0061" :2}`), Invalid);
  const tricky = { a: '\\"a":1.5 }', b: { a: 1 }, c: ["a", "a"] };
  assert.deepEqual(parseJson(JSON.stringify(tricky, null, 2)), tricky);
});
