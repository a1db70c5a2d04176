// Nodes' URLs as hosting providers and company networks hand them out.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { IncomingMessage } from "node:http";
import { type AddressInfo, createServer } from "node:net";
import { type TestContext, test } from "node:test";
import { inspect } from "node:util";

import { httpUrl } from "../src/endpoint.js";
import { Client, Nodes, proxyFor } from "../src/index.js";
import { listen, node } from "./node.js";
import { chain } from "./pinned.js";

const bounded = { timeout: 300_000 };
const SECRETS = ["p@ss%word", "p%40ss%word", "path-secret", "query-secret", btoa("me:p@ss%word")];
const hosted = (origin: string) =>
  `${origin.replace("//", "//me:p%40ss%word@")}/path-secret/?key=query-secret`;
const echo = ({ url, headers }: IncomingMessage) => ({ url, authorization: headers.authorization });
const get = (url: string, route: string) =>
  new Nodes(chain, [url], bounded.timeout).until(undefined, (ask) => ask(route));

function withVariables(t: TestContext, variables: Record<string, string>): void {
  const before = process.env;
  process.env = variables;
  t.after(() => void (process.env = before));
}

test("a URL's path, query and password go with every request", bounded, async (t) => {
  const url = await node(t, { "/": echo });
  assert.deepEqual(await get(hosted(url), "/v1/feed?after=3"), {
    url: "/path-secret/v1/feed?after=3&key=query-secret",
    authorization: `Basic ${btoa("me:p@ss%word")}`,
  });
  assert.deepEqual(await get(` ${url}/?k=v#top\r`, "/v1/status"), { url: "/v1/status?k=v" });
});

test("no secret of a URL is in a warning, an error or a client that is logged", bounded, async (t) => {
  const said: unknown[] = [];
  t.mock.method(console, "warn", (line: string) => said.push(line));
  const quoting = await node(t, {
    "/": (request: IncomingMessage) => ({
      code: "malformed",
      message: `${inspect(echo(request))} p@ss%word`,
    }),
  });
  const denying = await listen(t, ({ url }, response) => response.writeHead(401).end(`<html>${url}`));
  const nodes = new Nodes(chain, [quoting, denying].map(hosted), bounded.timeout);
  said.push(nodes, await nodes.until(undefined, (ask) => ask("/v1/status")).catch((error) => error));
  assert.match(String(said.at(-1)), /^Unavailable: .*Check the key or the password.*\(URL 2\): HTTP 401/);
  for (const mistyped of [hosted(quoting).slice(7), hosted(quoting).replace("%40", "#"), hosted("ws://host")])
    assert.throws(
      () => new Client(chain, [mistyped]),
      (error) => said.push(error) > 0 && /URL 1/.test(`${error}`),
    );
  const text = inspect(said, { depth: null, showHidden: true });
  assert.match(text, /tessel: http:/);
  for (const secret of SECRETS) assert.ok(!text.includes(secret), text);
});

test("a request goes through the proxy that the environment names", bounded, async (t) => {
  const proxy = await node(t, {
    "http://": ({ url, headers }: IncomingMessage) => ({ url, as: headers["proxy-authorization"] }),
  });
  withVariables(t, { http_proxy: proxy.replace("http://", "me:wo%rd@") });
  assert.deepEqual(await get("http://127.0.0.1:2/a", "/v1/status"), {
    url: "http://127.0.0.1:2/a/v1/status",
    as: `Basic ${btoa("me:wo%rd")}`,
  });
});

test("HTTPS is tunnelled, and a proxy that never answers keeps no connection", bounded, async (t) => {
  const proxy = createServer().listen(0, "127.0.0.1");
  await once(proxy, "listening");
  t.after(() => proxy.close());
  withVariables(t, { HTTPS_PROXY: `127.0.0.1:${(proxy.address() as AddressInfo).port}` });
  const over = new AbortController();
  const nodes = new Nodes(chain, [hosted("https://127.0.0.1:2")], bounded.timeout);
  const call = assert.rejects(
    nodes.until(over.signal, (ask) => ask("/")),
    { name: "AbortError" },
  );
  const [socket] = await once(proxy, "connection");
  const head = String(await once(socket, "data"));
  assert.match(head, /^CONNECT 127.0.0.1:2 /);
  for (const secret of SECRETS) assert.ok(!head.includes(secret), head);
  over.abort();
  await Promise.all([call, new Promise((closed) => socket.on("error", () => {}).on("close", closed))]);
});

test("no_proxy takes domains, addresses and ranges", (t) => {
  withVariables(t, {
    all_proxy: "127.0.0.1:2",
    NO_PROXY: "Corp.example, .lab.example,10.0.0.0/8,::1,1.2.3.4/99",
  });
  const isDirect = (host: string) => !proxyFor(new URL(`http://${host}:8080`), t.signal);
  for (const host of ["corp.example", "a.corp.example", "lab.example", "10.9.8.7", "[::1]"])
    assert.ok(isDirect(host), host);
  for (const host of ["notcorp.example", "11.0.0.1", "[::2]", "1.2.3.4"]) assert.ok(!isDirect(host), host);
});

test("B261: a proxy on another machine is not asked for a node on this one", (t) => {
  withVariables(t, { http_proxy: "proxy.corp.example:3128" });
  const isDirect = (host: string) => !proxyFor(new URL(`http://${host}:8080`), t.signal);
  for (const host of ["127.0.0.1", "127.8.9.10", "LocalHost", "[::1]"]) assert.ok(isDirect(host), host);
  for (const host of ["10.0.0.1", "127.corp.example"]) assert.ok(!isDirect(host), host);
});

test("B265: no part of a login is taken for a host", () => {
  for (const cut of ["https://me:1234/KEY@a", "https://KEY/KEY==@a", "https://KEY?KEY@a", "https://me:1#2@a"])
    assert.throws(() => httpUrl(cut, "it"), /percent-encoded/, cut);
  for (const login of ["me@corp:KEY", "me:K@EY", "CORP\\me:KEY"])
    assert.equal(httpUrl(`http://${login}@a/?user=me@corp`, "it").host, "a");
});
