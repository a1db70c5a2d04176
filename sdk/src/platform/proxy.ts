// A company's proxy, from http_proxy, https_proxy, all_proxy and no_proxy as curl reads them. Node.js ignores these.

import type { Agent } from "node:http";
import { BlockList, isIP } from "node:net";

import { HttpProxyAgent } from "http-proxy-agent";
import { HttpsProxyAgent } from "https-proxy-agent";

import { httpUrl, unescape } from "../endpoint.js";

/** Under CGI, any request's `Proxy` header sets HTTP_PROXY. */
const setting = (name: string) =>
  (process.env[name] || (name !== "http_proxy" && process.env[name.toUpperCase()]) || "").trim();
const unbracketed = (host: string) => host.replace(/^\[(.*)\]$/, "$1");
const familyOf = (address: string) => (isIP(address) === 6 ? "ipv6" : "ipv4");

/** An entry of no_proxy is `*`, a domain with all under it, an address, or a range such as 10.0.0.0/8. */
function covers(entry: string, host: string): boolean {
  if (entry === "*") return true;
  if (!isIP(host)) return `.${host}`.endsWith(`.${entry.replace(/^\*?\./, "")}`);
  const [address = "", bits] = unbracketed(entry).split("/");
  const [range, allBits] = [new BlockList(), isIP(address) === 6 ? 128 : 32];
  if (!isIP(address) || !(Number(bits ?? 0) <= allBits)) return false;
  range.addSubnet(address, Number(bits ?? allBits), familyOf(address));
  return range.check(host, familyOf(host));
}

const isLoopback = (host: string) =>
  ["localhost", "127.0.0.0/8", "::1"].some((entry) => covers(entry, unbracketed(host)));

/** The agent for one request to this URL, if that must go through a proxy. `over` closes its connection. */
export function proxyFor({ protocol, hostname }: URL, over: AbortSignal): Agent | undefined {
  const name = [`${protocol.slice(0, -1)}_proxy`, "all_proxy"].find(setting);
  if (!name) return undefined;
  const exempt =
    setting("no_proxy")
      .toLowerCase()
      .match(/[^\s,]+/g) ?? [];
  if (exempt.some((entry) => covers(entry, unbracketed(hostname)))) return undefined;
  const text = setting(name).includes("://") ? setting(name) : `http://${setting(name)}`;
  // A proxy on another machine could never reach a node on this one.
  const isNearby = /^https?:/i.test(text) && URL.canParse(text) && isLoopback(new URL(text).hostname);
  if (isLoopback(hostname) && !isNearby) return undefined;
  const proxy = httpUrl(text, name);
  // The agents decode these strictly, and would throw for a password with a bare % in it.
  for (const part of ["username", "password"] as const)
    proxy[part] = encodeURIComponent(unescape(proxy[part]));
  return new (protocol === "https:" ? HttpsProxyAgent : HttpProxyAgent)(proxy, { signal: over });
}
