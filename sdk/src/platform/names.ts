// Looking up nodes' names. A name whose servers are silent holds up nothing but the calls to it.
//
// Node.js runs two look-ups at a time, in order, and cannot give one up. Left to itself it queues one for each
// connection, so the calls to one silent name soon keep every other name waiting for longer than any turn.

import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";

/** A look-up that takes longer may be stuck behind those of silent names, so its last answer is used meanwhile. */
const PATIENCE_MS = 250;

type Answer = [error: NodeJS.ErrnoException | null, addresses: LookupAddress[]];

interface Name {
  /** Those who wait for the look-up that is under way, if one is. */
  waiting?: Set<(answer: Answer) => void> | undefined;
  last?: Answer;
}

const names = new Map<string, Name>();

/** For `node:net`. Each name has one look-up at a time, and all who ask meanwhile share its answer. */
export const lookup: LookupFunction = (host, options, done) => {
  const name = names.get(host) ?? {};
  names.set(host, name);
  const isFirst = !name.waiting;
  const waiting = (name.waiting ??= new Set());
  const tell = ([error, addresses]: Answer) => {
    if (!waiting.delete(tell)) return;
    if (error || options.all) done(error, addresses);
    else done(null, addresses[0]!.address, addresses[0]!.family);
  };
  waiting.add(tell);
  setTimeout(() => name.last && tell(name.last), PATIENCE_MS).unref();
  if (!isFirst) return;
  dns.lookup(host, { ...options, all: true }, (...answer) => {
    name.waiting = undefined;
    if (!answer[0]) name.last = answer;
    for (const each of waiting) each(answer);
  });
};
