// Commands through a balancer, one of whose EVM nodes is a block behind the one that gave the receipt.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { text } from "node:stream/consumers";

import { ZeroHash, toQuantity } from "ethers";

import { Bridge } from "../src/bridge.js";
import { connect } from "../src/evm.js";
import { TERMS, command, listen } from "./commands.js";
import { funded, startEvm } from "./evm.js";
import { RECIPIENT, Scene, credulous, forge, outcome } from "./scene.js";

const evm = await startEvm();

/** `isBehind` is asked about each call or trial. */
async function balancer(
  t: TestContext,
  isBehind: (method: string, isLatest: boolean) => boolean,
): Promise<string> {
  return listen(t, async (request, response) => {
    const call = await text(request).then(JSON.parse, () => undefined);
    if (!call) return;
    if (/call|estimateGas/.test(call.method) && isBehind(call.method, call.params[1] === "latest")) {
      const [last, asked] = [(await evm.provider.getBlockNumber()) - 1, call.params[1]];
      const error = { code: -32602, message: "block is out of range" };
      if (asked === "latest") call.params[1] = toQuantity(last);
      else if (Number(asked) > last) return void response.end(JSON.stringify({ id: call.id, error }));
    }
    const [headers, body] = [{ "content-type": "application/json" }, JSON.stringify(call)];
    const answer = fetch(evm.rpc, { method: "POST", headers, body });
    response.end(await answer.then((whole) => whole.text()).catch(() => ""));
  });
}

test("B171: register takes no tag for somebody else's because a node is behind", async (t) => {
  const { bridge } = await Scene.set(evm);
  const recipient = funded(8).address;
  const EVM_RPC = await balancer(t, (method, isLatest) => method === "eth_call" && isLatest);
  const register = () => command(["register", recipient], { EVM_RPC, BRIDGE: bridge.address });
  assert.equal((await register()).stdout, `${await bridge.read("tagOf", recipient)}\n`);
  await assert.rejects(register(), /EVM_RPC does not show whose: run this again/);
  await evm.provider.send("evm_mine", []);
  assert.equal((await register()).stdout, `${await bridge.read("tagOf", recipient)}\n`);
});

test("B171: deploy finishes through a node that lacks the new contract", async (t) => {
  // It answers for the latest block, and two in three of the other calls.
  let calls = 0;
  const EVM_RPC = await balancer(t, (_, isLatest) => isLatest || ++calls % 3 > 0);
  const { stdout } = await command(["deploy", ...TERMS], { EVM_RPC });
  const bridge = new Bridge(forge.chain, /BRIDGE=(\w+)/.exec(stdout)![1]!, evm.provider);
  assert.equal(await bridge.read("awaitedKeys"), ZeroHash);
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
    await bridge.vouch(receipt.finality.header, credulous);
    await bridge.accept(receipt.finality);
    lagging = 2;
    assert.equal(await outcome(bridge.pay(receipt)), first);
    assert.equal(await outcome(bridge.pay(receipt)), second);
    // The relayer is told this often while a deposit waits, so it must cost no second trial.
    const trials = t.mock.method(remote, "call");
    assert.equal(await outcome(bridge.pay(receipt)), second);
    if (second === "TooEarly") assert.equal(trials.mock.callCount(), 0);
    assert.equal((await bridge.read<bigint>("balanceOf", RECIPIENT)) > 0n, first === "succeeded");
  });
