// What a payee asks for, as a URI and a QR code. docs/protocol/formats.md specifies it.

import { encodeQR } from "qr";

import type { Chain } from "./chain.js";
import { address as Address, Invalid, ensure, isAddress, parse } from "./encoding.js";
import { requests } from "./proofs.js";
import { checkNoDevWallet, withPayee } from "./wallet.js";

const SCHEME = "tessel:";
const MAX_LENGTH = 1024;
const CUT = "the request does not end with `chain=` and a chain's whole id, so it may have been cut short";

/**
 * These fields go as they are into `client.sign`. Without an amount, the payer chooses. Give `verifyReceipt` the very
 * object that `readRequest` returned, or else `{ tag: null, ...request }`, since it takes any tag where none is named.
 */
export interface PaymentRequest {
  to: string;
  amount?: string;
  tag?: string;
}

/** The URI that asks for this payment on this chain. */
export function requestUri(chain: Chain, request: PaymentRequest): string {
  const { to, amount, tag, ...others } = {
    ...request,
    amount: request.amount,
    ...withPayee({ to: request.to, tag: request.tag }),
  };
  const [unknown] = Object.keys(others);
  if (unknown !== undefined) throw new TypeError(`a request has to, amount and tag, and no ${unknown}`);
  checkNoDevWallet(chain, to);
  const given = Object.entries({ amount, tag }).filter(([, value]) => value !== undefined);
  const query = given.map(([name, value]) => `${name}=${number(name, value)}&`).join("");
  return `${SCHEME}${to}?${query}chain=${chain.id}`;
}

/** A request's QR code, as the text of an SVG file, or to print at a terminal. */
export function requestQr(chain: Chain, request: PaymentRequest, form: "svg" | "terminal" = "svg"): string {
  const code = encodeQR(requestUri(chain, request), form === "svg" ? "svg" : "term", { border: 4 });
  // The library leaves the background clear, and on a dark page nothing could scan that.
  return code.replace("<path", '<rect width="100%" height="100%" fill="#fff"/><path');
}

/** Throws `Invalid`, with the cause, unless the request is for this chain and all of it is understood. */
export function readRequest(chain: Chain, text: string): PaymentRequest {
  const [address, query] = split(afterScheme(text), "?");
  ensure(query !== undefined, CUT);
  const request: PaymentRequest = { to: payable(address) };
  const parameters = query.split("&");
  const asked = /^chain=([0-9a-f]{64})$/.exec(parameters.pop()!)?.[1];
  ensure(asked, CUT);
  for (const parameter of parameters.filter((it) => !it.startsWith("x-"))) {
    const [name, value] = split(parameter, "=");
    ensure(name !== "chain", "the request has `chain` twice");
    ensure(
      name === "amount" || name === "tag",
      `the request has an unknown parameter \`${name.slice(0, 24)}\`, which could change the payment`,
    );
    ensure(!(name in request), `the request has \`${name}\` twice`);
    request[name] = number(name, value);
  }
  ensure(asked === chain.id, `the request is for another chain, ${asked}, and this is ${chain.id}`);
  requests.add(request);
  return request;
}

/** What follows the scheme, in lower case if it was all in capitals, as some scanners give it. */
function afterScheme(text: string): string {
  ensure(text.length <= MAX_LENGTH, `the request is longer than ${MAX_LENGTH} characters`);
  const uri = text.replace(/^[ \t\n\f\r]+|[ \t\n\f\r]+$/g, "");
  ensure(/^tessel:/i.test(uri), "a payment request starts with `tessel:`");
  ensure(
    /^[!"$-~]*$/.test(uri),
    "the request has a space, a line break or another character that does not belong; copy it again",
  );
  const rest = uri.slice(SCHEME.length);
  return /[a-z]/.test(rest) ? rest : rest.toLowerCase();
}

function payable(address: string): string {
  try {
    parse(Address, address);
  } catch (cause) {
    throw new Invalid("the request's address is mistyped", { cause });
  }
  ensure(isAddress(address), "the request's address is a key of low order, for which anyone can sign");
  return address;
}

function number(name: string, value: unknown): string {
  ensure(
    typeof value === "string" && /^(0|[1-9][0-9]*)$/.test(value) && BigInt(value) < 1n << 64n,
    `the request's \`${name}\` is not a whole number under 2^64, in plain digits with no leading zero`,
  );
  return value;
}

function split(text: string, separator: string): [string, string?] {
  const at = text.indexOf(separator);
  return at < 0 ? [text] : [text.slice(0, at), text.slice(at + 1)];
}
