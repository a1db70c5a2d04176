// Commands through a balancer, one of whose EVM nodes is a block behind the one that gave the receipt.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { type TestContext, after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { toQuantity } from "ethers";

import { Bridge } from "../src/bridge.js";
import { connect } from "../src/evm.js";
import { funded, startEvm } from "./evm.js";
import { VAULT } from "./forge.js";
import { RECIPIENT, Scene, forge, outcome } from "./scene.js";

const CLI = fileURLToPath(new URL("../src/cli.js", import.meta.url));

const evm = await startEvm();
const dir = mkdtempSync(join(tmpdir(), "tessel-lag-"));
after(() => rmSync(dir, { recursive: true }));
writeFileSync(join(dir, "genesis.json"), JSON.stringify(forge.chain.genesis));

/** `isBehind` is asked about each call or trial at the latest block. */
async function balancer(t: TestContext, isBehind: (method: string) => boolean): Promise<string> {
  const server = createServer(async (request, response) => {
    const call = await text(request).then(JSON.parse, () => undefined);
    if (!call) return;
    if (/call|estimateGas/.test(call.method) && call.params[1] === "latest" && isBehind(call.method))
      call.params[1] = toQuantity((await evm.provider.getBlockNumber()) - 1);
    const [headers, body] = [{ "content-type": "application/json" }, JSON.stringify(call)];
    const answer = fetch(evm.rpc, { method: "POST", headers, body });
    response.end(await answer.then((whole) => whole.text()).catch(() => ""));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("B171: register takes no tag for somebody else's because a node is behind", async (t) => {
  const { bridge } = await Scene.set(evm);
  const recipient = funded(8).address;
  const env = {
    ...process.env,
    TESSEL_GENESIS: join(dir, "genesis.json"),
    EVM_RPC: await balancer(t, (method) => method === "eth_call"),
    EVM_KEY: funded(3).privateKey,
    BRIDGE: bridge.address,
  };
  const register = () => promisify(execFile)(process.execPath, [CLI, "register", recipient], { env });
  assert.equal((await register()).stdout, `${await bridge.read("tagOf", recipient)}\n`);
  await assert.rejects(register(), /EVM_RPC does not show whose: run this again/);
  await evm.provider.send("evm_mine", []);
  assert.equal((await register()).stdout, `${await bridge.read("tagOf", recipient)}\n`);
});

test("known B171: a node that lacks the new contract cuts deploy short, and enroll finishes it", async (t) => {
  const env = {
    ...process.env,
    TESSEL_GENESIS: join(dir, "genesis.json"),
    EVM_RPC: await balancer(t, (method) => method === "eth_call"),
    EVM_KEY: funded(5).privateKey,
  };
  const run = (args: string[], changes = {}) =>
    promisify(execFile)(process.execPath, [CLI, ...args], { env: { ...env, ...changes } });
  const deploying = run(["deploy", "--vault", VAULT, "--delay", "3600"]);
  // The expected failure. Once the bug is mended, assert that it succeeds, and run no `enroll`.
  await assert.rejects(deploying, { stderr: /could not decode result data/ });
  const BRIDGE = /BRIDGE=(\w+)/.exec((await deploying.catch((error) => error)).stdout)![1]!;
  const enrolled = () => new Bridge(forge.chain, BRIDGE, evm.provider).read<bigint>("enrolled");
  assert.equal(await enrolled(), 0n);
  await run(["enroll"], { BRIDGE, EVM_RPC: evm.rpc });
  assert.equal(await enrolled(), BigInt(forge.chain.size));
});

for (const [delaySeconds, first, second] of [
  [0, "succeeded", "AlreadyPaid"],
  [3600, "TooEarly", "TooEarly"],
] as const)
  test(`B171: a payment whose trial misses the block just accepted ends as ${first}`, async (t) => {
    const scene = await (await Scene.set(evm)).open(forge, delaySeconds);
    let lagging = 0;
    const remote = connect(await balancer(t, (method) => method === "eth_estimateGas" && lagging-- > 0));
    t.after(() => remote.destroy());
    const bridge = new Bridge(forge.chain, scene.bridge.address, funded(4).connect(remote));
    const receipt = forge.receipt(scene.deposits());
    await bridge.accept(receipt.finality);
    lagging = 2;
    assert.equal(await outcome(bridge.pay(receipt)), first);
    assert.equal(await outcome(bridge.pay(receipt)), second);
    // The relayer is told this at every block while a deposit waits, so it must cost no second trial.
    const trials = t.mock.method(remote, "call");
    assert.equal(await outcome(bridge.pay(receipt)), second);
    if (second === "TooEarly") assert.equal(trials.mock.callCount(), 0);
    assert.equal((await bridge.read<bigint>("balanceOf", RECIPIENT)) > 0n, first === "succeeded");
  });
