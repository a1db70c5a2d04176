// Requests and transactions that an EVM node loses, or leaves in its pool.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";

import { toQuantity } from "ethers";

import { connect, transact } from "../src/evm.js";
import { funded, startEvm } from "./evm.js";
import { HANG_MS, until } from "./scene.js";

const RESEND_MS = 50;
const PAYMENT = { to: funded(9).address, value: 1n };
const bounded = { timeout: HANG_MS };

const { rpc, provider } = await startEvm();
await provider.send("evm_setAutomine", [false]);

/** What the pool has from this address. */
async function pooled(address: string): Promise<{ hash: string; nonce: string; maxFeePerGas: string }[]> {
  const { pending, queued } = await provider.send("txpool_content", []);
  return [pending, queued].flatMap((part) => Object.values(part[address.toLowerCase()] ?? {})) as any;
}

/** Mines until the transaction has its receipt, and checks that its sender has made no other. */
async function assertMinedOnce(address: string, sending: ReturnType<typeof transact>): Promise<void> {
  let hasEnded = false;
  sending.catch(() => {}).finally(() => (hasEnded = true));
  await until(async () => (await provider.send("evm_mine", []), hasEnded));
  assert.equal((await (await sending).getTransaction()).value, PAYMENT.value);
  assert.equal(await provider.getTransactionCount(address, "pending"), 1);
}

/** The node, but for the requests that are lost. */
async function lossy(t: TestContext, isLost: (method: string) => boolean): Promise<string> {
  const server = createServer(async (request, response) => {
    const body = await text(request).catch(() => undefined);
    if (!body || isLost(JSON.parse(body).method)) return;
    const answer = fetch(rpc, { method: "POST", headers: { "content-type": "application/json" }, body });
    response.end(await answer.then((whole) => whole.text()).catch(() => ""));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("B120: a request that is never answered is made again", bounded, async (t) => {
  let asked = 0;
  const remote = connect(await lossy(t, (method) => method === "eth_getBalance" && ++asked <= 2), RESEND_MS);
  t.after(() => remote.destroy());
  assert.ok((await remote.getBalance(funded(1).address)) > 0n);
});

test("B120: a transaction that the pool loses is sent again, also after a refusal", bounded, async (t) => {
  const wallet = funded(2).connect(provider);
  const send = wallet.sendTransaction.bind(wallet);
  let isDropped = false;
  const { mock } = t.mock.method(wallet, "sendTransaction");
  mock.mockImplementationOnce(() => Promise.reject(new Error("max fee per gas less than block base fee")), 1);
  mock.mockImplementationOnce(async (request) => {
    const sent = await send(request);
    isDropped = !!(await provider.send("anvil_dropTransaction", [sent.hash]));
    return sent;
  });
  const sending = transact(wallet, PAYMENT, RESEND_MS);
  await until(() => isDropped);
  await assertMinedOnce(wallet.address, sending);
});

test("B120: fees follow the base fee, and stop rising once they are ample", bounded, async (t) => {
  const wallet = funded(3).connect(provider);
  const offers = t.mock.method(wallet, "sendTransaction");
  const caps = () => offers.mock.calls.map(({ arguments: [offer] }) => offer!.maxFeePerGas as bigint);
  const sending = transact(wallet, PAYMENT, RESEND_MS);
  await until(() => caps().length > 20);
  const [first, last] = [caps()[0]!, caps().at(-1)!];
  assert.ok(last >= 4n * first && last < 5n * first, `${caps()}`);
  await provider.send("anvil_setNextBlockBaseFeePerGas", [toQuantity(1000n * last)]);
  await provider.send("evm_mine", []);
  await until(() => caps().at(-1)! >= 1000n * last);
  await assertMinedOnce(wallet.address, sending);
});

test("B120: what an earlier run left in the pool is replaced, though it offered more", bounded, async () => {
  const wallet = funded(4).connect(provider);
  const maxFeePerGas = 6n * (await provider.getFeeData()).maxFeePerGas!;
  const stuck = await wallet.sendTransaction({
    ...PAYMENT,
    value: 2n,
    maxFeePerGas,
    maxPriorityFeePerGas: 1n,
  });
  const sending = transact(wallet, PAYMENT, RESEND_MS);
  await until(async () => (await pooled(wallet.address)).some(({ hash }) => hash !== stuck.hash));
  await assertMinedOnce(wallet.address, sending);
});

test("B120: a transaction whose nonce another has used takes the next", bounded, async (t) => {
  const wallet = funded(5).connect(provider);
  await wallet.sendTransaction({ ...PAYMENT, value: 2n });
  await provider.send("evm_mine", []);
  // As from a node that was a block behind.
  t.mock.method(wallet, "getNonce").mock.mockImplementationOnce(async () => 0);
  const sending = transact(wallet, PAYMENT, RESEND_MS);
  await until(async () => (await pooled(wallet.address)).length > 0);
  await provider.send("evm_mine", []);
  assert.equal((await (await sending).getTransaction()).nonce, 1);
});
