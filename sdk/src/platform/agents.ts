// Connecting to a name that has several addresses, as RFC 8305 says.
//
// Node.js gives up each address but the last after 250 ms, so it never reaches a node that is further away than that if
// the last is of a family that this host lacks. Here the next address is tried by then too, and the earlier calls go on.

import { ADDRCONFIG, type LookupAddress } from "node:dns";
import { type ClientRequestArgs, Agent as HttpAgent } from "node:http";
import { Agent as HttpsAgent } from "node:https";
import { type Socket, connect } from "node:net";
import type { Duplex } from "node:stream";
import { urlToHttpOptions } from "node:url";

import { lookup } from "./names.js";
import type { HangUp } from "./primitives.js";

const HEAD_START_MS = 250;
/** As Node.js's own agents have them. */
const POOLING = { keepAlive: true, scheduling: "lifo", timeout: 5000 } as const;

/** What a request adds to its options for these agents. */
export interface Calling {
  /** Ends the calls that are still unanswered. */
  over: AbortSignal;
  /** Whether the process may end meanwhile. */
  isBackground: boolean | undefined;
}

/** The families in turn, beginning with that of the resolver's first choice. */
function interleaved(addresses: LookupAddress[]): LookupAddress[] {
  const place = (it: LookupAddress) => addresses.filter(({ family }) => family === it.family).indexOf(it);
  return addresses.toSorted((a, b) => place(a) - place(b));
}

/** The first connection that any address accepts. */
async function firstToAnswer({
  host,
  port,
  over,
  isBackground,
}: ClientRequestArgs & Calling): Promise<Socket> {
  const untried = await new Promise<LookupAddress[]>((resolve, reject) =>
    lookup(host!, { all: true, hints: ADDRCONFIG }, (error, found) =>
      error ? reject(error) : resolve(interleaved(found as LookupAddress[])),
    ),
  );
  over.throwIfAborted();
  const calls = new Set<Socket>();
  let timer: NodeJS.Timeout | undefined;
  try {
    return await new Promise((resolve, reject) => {
      over.addEventListener("abort", () => reject(over.reason));
      const callNext = (failure?: Error) => {
        clearTimeout(timer);
        const next = untried.shift();
        if (!next) return void (calls.size === 0 && reject(failure));
        const call = connect({ host: next.address, port: Number(port), noDelay: true });
        const fail = (error: Error) => (calls.delete(call), callNext(error));
        calls.add(isBackground ? call.unref() : call);
        call.on("error", fail).on("connect", () => (calls.delete(call), resolve(call.off("error", fail))));
        timer = setTimeout(callNext, HEAD_START_MS).unref();
      };
      callNext();
    });
  } finally {
    clearTimeout(timer);
    for (const call of calls) call.destroy();
  }
}

/** The connections that are closed once their present request is over. */
const retired = new WeakSet<Duplex>();

function racing<Agent extends HttpAgent>(
  agent: Agent,
  wrap: (socket: Socket, options: object) => Duplex,
): Agent {
  const createConnection = (
    options: ClientRequestArgs & Calling,
    done: (error: unknown, stream?: Duplex) => void,
  ) =>
    void firstToAnswer(options)
      .then((socket) => wrap(socket, options))
      .then((stream) => done(null, stream), done);
  const keep = agent.keepSocketAlive.bind(agent);
  const keepSocketAlive = (socket: Duplex) => !retired.has(socket) && keep(socket);
  return Object.assign(agent, { createConnection, keepSocketAlive });
}

export const plainAgent = racing(new HttpAgent(POOLING), (socket) => socket);
export const secureAgent: HttpsAgent = racing(new HttpsAgent(POOLING), (socket, options) =>
  (HttpsAgent.prototype as any).createConnection.call(secureAgent, { ...options, socket }),
);

export const hangUp: HangUp = (url) => {
  const [agent, usual] = url.protocol === "https:" ? [secureAgent, 443] : [plainAgent, 80];
  const start = `${urlToHttpOptions(url).hostname}:${url.port || usual}:`;
  const to = (pools: HttpAgent["sockets"]) =>
    Object.entries(pools).flatMap(([name, sockets = []]) => (name.startsWith(start) ? sockets : []));
  for (const socket of to(agent.sockets)) retired.add(socket);
  for (const socket of to(agent.freeSockets)) socket.destroy();
};
