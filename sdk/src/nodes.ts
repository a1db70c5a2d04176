// Talking to several nodes, any of which may be down, behind or lying.

import type { Chain } from "./chain.js";
import { Invalid, ensure } from "./encoding.js";
import { type Verdict, provesFork, verifyEvidence } from "./evidence.js";
import { parseJson } from "./json.js";

/** Room for a page of the feed that ends with a full block, or a receipt with a long run of headers. */
const MAX_ANSWER_BYTES = 32 << 20;
/** An account is proved in a node's latest final block, which needs few headers. */
const MAX_ACCOUNT_BYTES = 1 << 20;
const PAUSE_MS = 250;

/** A node said no. That is its word, and settles nothing. */
export class Problem extends Error {
  override name = "Problem";

  constructor(
    readonly code: string,
    message: string,
    /** Whether the same request can succeed later, or at another node. */
    readonly retry: boolean,
  ) {
    super(`${message} (${code})`);
  }
}

/** A node holds verified proof of a fork. Stop crediting and paying, and keep `evidence`. */
export class Forked extends Error {
  override name = "Forked";

  constructor(
    readonly verdict: Verdict,
    readonly evidence: unknown,
  ) {
    super(`two quorums contradict each other, which convicts ${verdict.culprits.length} validators`);
  }
}

/** Sends a GET, or with a body a POST, to one node, and returns the JSON object that it answers with. */
export type Ask = (path: string, body?: unknown) => Promise<Record<string, unknown>>;

type Attempt<T> = (ask: Ask) => Promise<T | undefined>;

async function readObject(response: Response, maxBytes: number): Promise<Record<string, unknown>> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  let [text, size] = ["", 0];
  for (let read; (read = await reader?.read()) && !read.done;) {
    size += read.value.length;
    if (size > maxBytes) {
      await reader?.cancel();
      throw new Invalid("the answer is too long");
    }
    text += decoder.decode(read.value, { stream: true });
  }
  const json = parseJson(text);
  ensure(typeof json === "object" && json !== null, "the answer is not an object");
  return json as Record<string, unknown>;
}

async function request(url: string, path: string, body: unknown, signal: AbortSignal): ReturnType<Ask> {
  const post = {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  const options = { ...(body === undefined ? {} : post), redirect: "error" as const, signal };
  const response = await fetch(url.replace(/\/+$/, "") + path, options);
  const maxBytes = path.startsWith("/v1/accounts/") ? MAX_ACCOUNT_BYTES : MAX_ANSWER_BYTES;
  const json = await readObject(response, maxBytes);
  if (typeof json.code === "string") throw new Problem(json.code, String(json.message), json.retry === true);
  return json;
}

export class Nodes {
  #turn = 0;

  constructor(
    readonly chain: Chain,
    readonly urls: string[],
    readonly timeoutMs: number,
    readonly onTrouble?: (url: string, trouble: unknown) => void,
  ) {
    if (urls.length === 0) throw new RangeError("give the URL of at least one node");
    for (const url of urls) new URL(url);
  }

  /**
   * Tries `attempt` on one node after another until it returns something. It ends otherwise only when
   * `signal` aborts, when every node has begun and ended a turn since `lastRound` aborted, or with `Forked`.
   */
  async until<T>(signal: AbortSignal | undefined, attempt: Attempt<T>, lastRound?: AbortSignal): Promise<T> {
    let lastTurns = 0;
    for (let turn = this.#turn; ; this.#turn = ++turn) {
      if (lastRound?.aborted && ++lastTurns > this.urls.length) throw lastRound.reason;
      const result = await this.once(turn % this.urls.length, signal, attempt);
      if (result !== undefined) return result;
    }
  }

  /** Tries `attempt` on one node. If nothing comes of it, this pauses, so that no caller spins. */
  async once<T>(node: number, signal: AbortSignal | undefined, attempt: Attempt<T>): Promise<T | undefined> {
    const result = await this.#withDeadline(node, signal, async (ask) => {
      try {
        return await attempt(ask);
      } catch (trouble) {
        signal?.throwIfAborted();
        this.onTrouble?.(this.urls[node] as string, trouble);
        const halted = trouble instanceof Problem && trouble.code === "halted";
        const fork = halted && (await this.#provedFork(ask));
        if (fork) throw fork;
        return undefined;
      }
    });
    if (result === undefined) await new Promise((resume) => setTimeout(resume, PAUSE_MS));
    return result;
  }

  /** The fork that a node can prove, if any. This never throws. */
  forkAt(node: number, signal: AbortSignal): Promise<Forked | undefined> {
    return this.#withDeadline(node, signal, (ask) => this.#provedFork(ask)).catch(() => undefined);
  }

  /** One node must not be able to stop a client by merely saying that there is a fork. */
  async #provedFork(ask: Ask): Promise<Forked | undefined> {
    try {
      const evidence = await ask("/v1/evidence");
      if (!provesFork(this.chain, evidence)) return undefined;
      return new Forked(verifyEvidence(this.chain, evidence), evidence);
    } catch {
      return undefined;
    }
  }

  /** The requests of a turn share one deadline, so a node gains no time by prompting further requests. */
  async #withDeadline<T>(
    node: number,
    signal: AbortSignal | undefined,
    turn: Attempt<T>,
  ): Promise<T | undefined> {
    signal?.throwIfAborted();
    const controller = new AbortController();
    const abort = () => controller.abort(new Error(`no answer within ${this.timeoutMs} ms`));
    const timer = setTimeout(abort, this.timeoutMs);
    signal?.addEventListener("abort", abort);
    try {
      return await turn((path, body) => request(this.urls[node] as string, path, body, controller.signal));
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }
}
