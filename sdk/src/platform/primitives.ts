// What differs between Node.js and a browser. `imports` in package.json picks a module for `#crypto` and `#http`.

/** That the holders of these keys together signed the message. */
export interface Claim<Key> {
  keys: Key[];
  message: Uint8Array;
  signature: string;
}

export interface Crypto<Key> {
  sha256(bytes: Uint8Array): Uint8Array;
  sha256Hex(bytes: Uint8Array): string;
  /** Reads a vote key that has been admitted, and so leaves out the check of its subgroup. */
  voteKey(hex: string): Key;
  /** Whether every claim is true. None is if its keys cancel out, or if its signature has another spelling. */
  areSigned(claims: Claim<Key>[]): boolean;
  /** How many claims take some tens of milliseconds on one core. */
  claimsAtOnce: number;
  /** Returns what signs with an Ed25519 key. */
  signerOf(seed: Uint8Array, publicKey: Uint8Array): (message: Uint8Array) => Uint8Array;
  /** Returns what checks that key's signatures. */
  checkerOf(publicKey: Uint8Array): (message: Uint8Array, signature: Uint8Array) => boolean;
  /** Has other threads, if there are any, check these validators' keys, from the last backwards. */
  startAdmitting(validators: unknown[]): Threads | undefined;
}

export interface Threads {
  hasPassed(at: number): boolean;
  /** Resolves once all have ended, in whatever way. */
  ended: Promise<unknown>;
  stop(): void;
}

export interface Answer {
  status: number;
  /** The status in words, from a table and never from the node. */
  reason: string;
  text: string;
}

/** Posts `json`, or without it gets. It follows no redirect, and leaves nothing running. */
export type Exchange = (
  url: URL,
  headers: Record<string, string>,
  json: string | undefined,
  read: (chunks: AsyncIterable<Uint8Array>) => Promise<string>,
  signal: AbortSignal,
  /** The request alone keeps no program alive. */
  isBackground?: boolean,
) => Promise<Answer>;

/** Has later requests to this URL's host use new connections. Those that are on their way keep theirs. */
export type HangUp = (url: URL) => void;
