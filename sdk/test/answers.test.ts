// Every answer that a running node's OpenAPI description allows, with each field absent, null, least and most.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Endpoint } from "../src/endpoint.js";
import { Client } from "../src/index.js";
import { request } from "../src/request.js";
import { chain, nodes, signal } from "./devnet.js";
import { listen } from "./node.js";

const get = async (path: string): Promise<any> => (await fetch(nodes[0] + path)).json();
const { paths, components } = await get("/openapi.json");

const EXTREMES = ["absent", "null", "least", "most"] as const;
type Extreme = (typeof EXTREMES)[number];

const resolved = (schema: any): any =>
  schema.$ref ? resolved(components.schemas[schema.$ref.split("/").at(-1)]) : schema;

/** As text, since JavaScript has no 64-bit numbers. Of several forms it takes the one at `choice`. */
function instance(given: any, extreme: Extreme, choice: number): string {
  const [schema, isMost] = [resolved(given), extreme === "most"];
  const [types, forms] = [[schema.type].flat(), schema.oneOf ?? schema.anyOf];
  if (extreme === "null" && (types.includes("null") || forms?.some(({ type }: any) => type === "null")))
    return "null";
  const filled = forms?.filter(({ type }: any) => type !== "null");
  if (filled) return instance(filled[choice % filled.length], extreme, choice);
  if (schema.allOf) {
    const parts = schema.allOf.map((part: any) => instance(part, extreme, choice));
    if (parts.length === 1) return parts[0];
    return `{${parts.map((part: string) => part.slice(1, -1)).filter(Boolean)}}`;
  }
  if (schema.enum) return JSON.stringify(schema.enum[choice % schema.enum.length]);
  if (types.includes("integer"))
    return String(isMost ? (schema.maximum ?? 2n ** 64n - 1n) : (schema.minimum ?? -(2n ** 63n)));
  if (types.includes("number")) return isMost ? "1.7976931348623157e308" : "-5e-324";
  if (types.includes("boolean")) return String(isMost);
  if (types.includes("string")) return isMost ? '"18446744073709551615"' : '"0"';
  if (types.includes("array"))
    return `[${Array(isMost ? 3 : 1).fill(instance(schema.items, extreme, choice))}]`;
  const fields = Object.entries(schema.properties ?? {})
    .filter(([name]) => extreme !== "absent" || schema.required?.includes(name))
    .map(([name, field]) => `"${name}":${instance(field, extreme, choice)}`);
  return `{${fields}}`;
}

test("B2003: each answer that the description allows can be read", async (t) => {
  let [text, count] = ["", 0];
  const node = new Endpoint(await listen(t, (_, response) => response.end(text)), 1);
  for (const [path, methods] of Object.entries<any>(paths))
    for (const { responses } of Object.values<any>(methods))
      for (const { content } of Object.values<any>(responses)) {
        const schema = content?.["application/json"]?.schema;
        for (const extreme of schema ? EXTREMES : [])
          for (let choice = 0; choice < 6; choice++, count++) {
            text = instance(schema, extreme, choice);
            await request(node, "/v1/status", undefined, signal).catch((error) =>
              assert.equal(error.name, "Problem", `${path}: ${error}: ${text}`),
            );
          }
      }
  assert.ok(count > 500);
});

test("B2003: no field of a status that a call does not need keeps it from its answer", async (t) => {
  const { properties, required } = resolved(
    paths["/v1/status"].get.responses[200].content["application/json"].schema,
  );
  const needed = ["chain", "height", "epoch", "final_slot", "fee_now"];
  for (const extreme of EXTREMES) {
    const url = await listen(t, async ({ url }, response) => {
      const real = await get(url!);
      const fields = Object.entries(properties)
        .filter(([name]) => extreme !== "absent" || required.includes(name))
        .map(
          ([name, field]) =>
            `"${name}":${needed.includes(name) ? JSON.stringify(real[name]) : instance(field, extreme, 0)}`,
        );
      response.end(url === "/v1/status" ? `{${fields}}` : JSON.stringify(real));
    });
    const unread = new AbortController();
    const client = new Client(chain, [url], {
      onTrouble: (_, why: any) => why.name === "Invalid" && unread.abort(why),
    });
    const options = { signal: AbortSignal.any([signal, unread.signal]) };
    assert.ok((await client.cursorNow(options)).height >= 0);
    assert.equal(await client.feeNow(100n, options), 1n);
  }
});
