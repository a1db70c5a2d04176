// examples/pay.html in Chromium, against a running chain. CHROMIUM names the program, if it is not on the path.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { Wallet, parseJson, verifyReceipt } from "../src/index.js";
import { chain, dir, genesis, here, stop, until } from "./devnet.js";
import { listen } from "./node.js";

/** Posts what the page shows once that changes, or its first error. */
const REPORTER = `<script>
  const [output, report] = [document.querySelector("output"), (body) => fetch("/", { method: "POST", body })];
  new MutationObserver(() => report(output.value)).observe(output, { childList: true, characterData: true, subtree: true });
  addEventListener("error", ({ message }) => report(message));
  addEventListener("unhandledrejection", ({ reason }) => report(String(reason)));
</script>`;

test("a page of another origin than the nodes pays, and verifies the receipt", async (t) => {
  const files: Record<string, [type: string, content: string | Buffer]> = {
    "/": ["text/html", readFileSync(here("../../examples/pay.html"), "utf8") + REPORTER],
    "/tessel.browser.js": ["text/javascript", readFileSync(here("../tessel.browser.js"))],
    "/genesis.json": ["application/json", readFileSync(genesis)],
    "/nodes.json": ["application/json", readFileSync(join(dir, "nodes.json"))],
  };
  let shown: string | undefined;
  const url = await listen(t, async (request, response) => {
    if (request.method === "POST") shown = await text(request);
    const [type = "text/plain", content] = files[request.url!] ?? [];
    response.writeHead(content ? 200 : 404, { "content-type": type }).end(content);
  });
  const flags =
    "headless disable-gpu no-first-run disable-background-networking disable-component-update disable-sync".split(
      " ",
    );
  if (process.getuid?.() === 0) flags.push("no-sandbox");
  const args = [...flags.map((flag) => `--${flag}`), `--user-data-dir=${join(dir, "chromium")}`, url];
  const browser = spawn(process.env.CHROMIUM ?? "chromium", args, { stdio: "ignore" });
  await until(() => shown !== undefined || browser.exitCode !== null).finally(() => stop(browser, "SIGTERM"));
  assert.match(shown ?? "Chromium has ended", /^\{/);
  verifyReceipt(chain, parseJson(shown!), {
    from: Wallet.dev(0).address,
    to: Wallet.dev(1).address,
    amount: "5",
  });
});
