// A node's URL as a hosting provider hands it out. Its user, password, path and query may each hold a secret.

import { toBase64 } from "@exodus/bytes/base64.js";
import { fromHex } from "@exodus/bytes/hex.js";

/** Shorter ones are no secrets, and hiding them would garble other words. A path also has parts such as `mainnet`. */
const [LEAST_SECRET_CHARS, LEAST_PATH_SECRET_CHARS] = [4, 8];

/** Undoes percent-encoding. Unlike `decodeURIComponent`, it leaves a bare % alone. */
export function unescape(text: string): string {
  return text.replace(/(%[0-9a-f]{2})+/gi, (run) =>
    new TextDecoder().decode(fromHex(run.replaceAll("%", ""))),
  );
}

function parse(text: string): URL | undefined {
  // The backslash of a Windows login would count as a slash.
  const url = URL.parse(text.replaceAll("\\", "%5C"));
  // Any of / ? # in a login ends the host early, so the login's start would be looked up and shown as the host.
  return url && !(url.pathname + url.search.split("=")[0] + url.hash).includes("@") ? url : undefined;
}

/** Throws `RangeError` unless it is an HTTP or HTTPS URL. The error names it by `what`, and quotes none of it. */
export function httpUrl(text: string, what: string): URL {
  const url = parse(text);
  if (url?.protocol === "http:" || url?.protocol === "https:") return url;
  throw new RangeError(
    `${what} must be like https://host:port/path, with any / ? # in a password, and any @ in a path, percent-encoded`,
  );
}

function credentialsOf({ username, password }: URL): string | undefined {
  if (!username && !password) return undefined;
  return toBase64(new TextEncoder().encode(`${unescape(username)}:${unescape(password)}`));
}

/** Whatever of this URL may be a secret, in each spelling that a server could quote. */
export function secretsIn(text: string): string[] {
  const url = parse(text);
  if (!url) return [text];
  const values = url.search.split(/[?&]/).map((pair) => pair.slice(pair.indexOf("=") + 1));
  const steps = url.pathname.split("/").filter(({ length }) => length >= LEAST_PATH_SECRET_CHARS);
  const parts = [url.username, url.password, ...values, ...steps];
  const spellings = [...parts, ...parts.map(unescape), credentialsOf(url) ?? ""];
  return spellings.filter(({ length }) => length >= LEAST_SECRET_CHARS);
}

/** Returns what takes these secrets out of a text. The longest go first, since one may hold another. */
export function hiding(secrets: string[]): (text: string) => string {
  const inOrder = secrets.toSorted((one, other) => other.length - one.length);
  return (text) => inOrder.reduce((rest, secret) => rest.replaceAll(secret, "…"), text);
}

/** The URL is held in a private field, which neither JSON nor a log shows. */
export class Endpoint {
  /** All that may be printed: the scheme, the host and the port. */
  readonly name: string;
  readonly hide: (text: string) => string;
  readonly #url: URL;

  /** `place` counts from 1. It tells apart the URLs that differ only in what is not shown. */
  constructor(text: string, place: number) {
    const url = (this.#url = httpUrl(text, `URL ${place} of the list`));
    this.name = url.href === `${url.origin}/` ? url.origin : `${url.origin}/… (URL ${place})`;
    this.hide = hiding(secretsIn(text));
  }

  get headers(): Record<string, string> {
    const credentials = credentialsOf(this.#url);
    return credentials ? { authorization: `Basic ${credentials}` } : {};
  }

  /** A route, which may have a query, under this URL's path and with its query. */
  at(route: string): URL {
    const { origin, pathname, search } = this.#url;
    const target = new URL(origin + pathname.replace(/\/+$/, "") + route);
    if (search) target.search = target.search ? `${target.search}&${search.slice(1)}` : search;
    return target;
  }
}
