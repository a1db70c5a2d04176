import { once } from "node:events";
import { type IncomingMessage, type RequestListener, type ServerResponse, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";

/** The answer that begins, and never ends. */
export const DRIP = Symbol("drip");

function drip(response: ServerResponse): void {
  response.write(" ");
  const timer = setInterval(() => response.write(" "), 50);
  response.on("close", () => clearInterval(timer));
}

/** A node that answers by the start of the path, and otherwise never. An answer may be a function of the request. */
export function node(t: TestContext, answers: Record<string, unknown>): Promise<string> {
  return listen(t, async (request, response) => {
    const route = Object.keys(answers).find((start) => request.url?.startsWith(start));
    if (!route) return;
    const answer = answers[route];
    if (answer === DRIP) return drip(response);
    response.end(JSON.stringify(typeof answer === "function" ? await answer(request) : answer));
  });
}

/** Serves until the test ends. Returns the URL. */
export async function listen(t: TestContext, answer: RequestListener): Promise<string> {
  const server = createServer(answer);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export const never = new Promise(() => {});

export function query(request: IncomingMessage, name: string): number {
  return Number(new URL(request.url ?? "", "http://node").searchParams.get(name));
}
