// Payment requests and key files with a password, between this SDK and the `tessel` program.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { decodeQR } from "qr/decode.js";

import * as sdk from "../src/index.js";
import { chain, dir, genesis, here, nodes, read, tessel } from "./devnet.js";
import { readVectors } from "./pinned.js";

const { Chain, Client, Invalid, Wallet, openWallet, readRequest, requestQr, requestUri, verifyReceipt } = sdk;

function run(line: string, variables: Record<string, string> = {}): string {
  const env = { HOME: dir, TESSEL_NODE: nodes[0], TESSEL_GENESIS: genesis, ...variables };
  return execFileSync(tessel, line.split(" "), { cwd: dir, env, encoding: "utf8" }).trim();
}

/** Scans a picture in which the last path draws each run of dark modules with a move of the pen and a line. */
function scan(svg: string, module: number): unknown {
  const width = (4 * Number(/viewBox="0 0 (\d+)/.exec(svg)![1])) / module;
  const data = new Uint8Array(4 * width * width).fill(255);
  let [x, y] = [0, 0];
  const runs = svg.slice(svg.lastIndexOf(' d="')).matchAll(/([Mm])(-?\d+) ?(-?\d+)h(\d+)/g);
  assert.match(svg, /fill="#fff"/, "on a dark page it needs a background of its own");
  for (const [, move, across, down, length] of runs) {
    if (move === "M") [x, y] = [0, 0];
    [x, y] = [x + (4 * Number(across)) / module, y + (4 * Number(down)) / module];
    for (let row = y; row < y + 4; row++)
      for (let dot = row * width + x, left = (4 * Number(length)) / module; left > 0; dot++, left--)
        data.fill(0, 4 * dot, 4 * dot + 3);
  }
  return decodeQR({ width, height: width, data });
}

test("requests are read, refused and written as the vectors say", () => {
  const pinned = new Chain(readVectors("vectors-4.json").genesis);
  const { valid, invalid } = readVectors("vectors-requests.json");
  for (const { uri, request, written = uri } of valid) {
    assert.deepEqual(readRequest(pinned, uri), request);
    assert.equal(requestUri(pinned, request), written);
    for (let end = 0; end < written.length; end++)
      assert.throws(() => readRequest(pinned, written.slice(0, end)), Invalid);
  }
  for (const { uri, cause } of invalid)
    assert.throws(
      () => readRequest(pinned, uri),
      (error) => error instanceof Invalid && error.message.includes(cause),
      uri,
    );
  assert.throws(() => requestUri(pinned, { ...valid[0].request, tag: "1&amount=9" }), /`tag` is not/);
  assert.throws(() => requestUri(pinned, { ...valid[0].request, memo: "7" }), /no memo/);
});

test("the program and the SDK make the same request, both codes scan, and the program pays it", () => {
  const request = { to: Wallet.dev(3).address, amount: "12", tag: "18446744073709551615" };
  const uri = requestUri(chain, request);
  assert.equal(run(`request --to dev:3 --amount 12 --tag ${request.tag} --qr code.svg`), uri);
  assert.equal(scan(readFileSync(join(dir, "code.svg"), "utf8"), 8), uri);
  assert.equal(scan(requestQr(chain, request), 1), uri);
  run(`send --from dev:2 --request ${uri} --receipt paid.json`);
  verifyReceipt(chain, read("paid.json"), request);
  verifyReceipt(chain, read("paid.json"), readRequest(chain, uri));
  // B1160
  const untagged = readRequest(chain, requestUri(chain, { to: request.to, amount: "12" }));
  assert.throws(() => verifyReceipt(chain, read("paid.json"), untagged), /"tag" is \d+, and not none/);
});

test("the guide's example pays from a key file that the program put under a password", async () => {
  writeFileSync(join(dir, "password"), "pa\u0308sswörd ﬁ\r\n");
  const address = run("wallet new payer.key", { TESSEL_WALLET_PASSWORD_FILE: "password" });
  run(`send --from dev:0 --to ${address} --amount 1000`);
  const keyText = readFileSync(join(dir, "payer.key"), "utf8");
  const example = /```ts\n([^]*?)```/.exec(readFileSync(here("../../../docs/use/wallets.md"), "utf8"))![1];
  const client = new Client(chain, nodes);
  const given = { ...sdk, chain, client, keyText, password: "pässwörd fi ", shop: Wallet.dev(1).address };
  const program = new Function(
    ...Object.keys(given),
    `return (async () => { ${example}; return settlement })()`,
  );
  const { receipt } = await program(...Object.values(given));
  verifyReceipt(chain, receipt, { from: address, to: given.shop, amount: "500", tag: "42" });

  await assert.rejects(openWallet(keyText, "another"), /not the key file's password/);
  await assert.rejects(openWallet(keyText), /none was given/);
  await assert.rejects(openWallet(keyText.slice(0, -9), "any"), /damaged/);
  assert.throws(() => new Wallet(keyText), /use openWallet/);
});
