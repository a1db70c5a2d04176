// Talking to several nodes, any of which may be down, behind or lying.

import type { Chain } from "./chain.js";
import { Invalid, ensure } from "./encoding.js";
import { type Verdict, verifyEvidence } from "./evidence.js";
import { parseJson } from "./json.js";

/** Room for a page of the feed that ends with a full block. */
const MAX_ANSWER_BYTES = 32 << 20;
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

async function readObject(response: Response): Promise<Record<string, unknown>> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  let [text, size] = ["", 0];
  for (let read; (read = await reader?.read()) && !read.done;) {
    size += read.value.length;
    if (size > MAX_ANSWER_BYTES) {
      await reader?.cancel();
      throw new Invalid("the answer is too long");
    }
    text += decoder.decode(read.value, { stream: true });
  }
  const json = parseJson(text);
  ensure(typeof json === "object" && json !== null, "the answer is not an object");
  return json as Record<string, unknown>;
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
   * Tries `attempt` on one node after another until it returns something. It ends otherwise only
   * when `signal` aborts, or with `Forked`.
   */
  async until<T>(signal: AbortSignal | undefined, attempt: Attempt<T>): Promise<T> {
    for (let turn = this.#turn; ; this.#turn = ++turn) {
      const result = await this.once(turn % this.urls.length, signal, attempt);
      if (result !== undefined) return result;
    }
  }

  /** Tries `attempt` on one node. If nothing comes of it, this pauses, so that no caller spins. */
  async once<T>(node: number, signal: AbortSignal | undefined, attempt: Attempt<T>): Promise<T | undefined> {
    const url = this.urls[node] as string;
    const ask: Ask = (path, body) => this.#request(url, path, body, signal);
    try {
      const result = await attempt(ask);
      if (result !== undefined) return result;
    } catch (trouble) {
      signal?.throwIfAborted();
      this.onTrouble?.(url, trouble);
      if (trouble instanceof Problem && trouble.code === "halted") await this.#checkForFork(ask);
    }
    await new Promise((resume) => setTimeout(resume, PAUSE_MS));
    return undefined;
  }

  /** One node must not be able to stop a client by merely saying that there is a fork. */
  async #checkForFork(ask: Ask): Promise<void> {
    const judge = (evidence: unknown) => new Forked(verifyEvidence(this.chain, evidence), evidence);
    const alarm = await ask("/v1/evidence")
      .then(judge)
      .catch(() => undefined);
    if (alarm?.verdict.fork) throw alarm;
  }

  async #request(
    url: string,
    path: string,
    body: unknown,
    signal?: AbortSignal,
  ): Promise<Record<string, unknown>> {
    signal?.throwIfAborted();
    const controller = new AbortController();
    const abort = () => controller.abort(new Error(`no answer within ${this.timeoutMs} ms`));
    const timer = setTimeout(abort, this.timeoutMs);
    signal?.addEventListener("abort", abort);
    try {
      const post = {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify(body),
      };
      const options = {
        ...(body === undefined ? {} : post),
        redirect: "error" as const,
        signal: controller.signal,
      };
      const response = await fetch(url.replace(/\/+$/, "") + path, options);
      const json = await readObject(response);
      if (typeof json.code === "string")
        throw new Problem(json.code, String(json.message), json.retry === true);
      return json;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }
}
