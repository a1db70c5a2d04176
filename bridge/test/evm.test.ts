// Requests and transactions that an EVM node loses, or leaves in its pool.

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Transaction, type TransactionRequest, Wallet, ZeroHash, toBeHex, toQuantity } from "ethers";

import { connect, transact } from "../src/evm.js";
import { listen } from "./commands.js";
import { funded, startEvm } from "./evm.js";
import { HANG_MS, until } from "./scene.js";

const RESEND_MS = 50;
const PAYMENT = { to: funded(9).address, value: 1n };
const bounded = { timeout: HANG_MS };

const { rpc, provider } = await startEvm();
await provider.send("evm_setAutomine", [false]);

/** What the pool has from this address. */
async function pooled(address: string): Promise<{ hash: string; value: string }[]> {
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
async function lossy(
  t: TestContext,
  isLost: (method: string, response: ServerResponse, body: string) => boolean | Promise<boolean>,
): Promise<string> {
  return listen(t, async (request, response) => {
    const body = await text(request).catch(() => undefined);
    if (!body || (await isLost(JSON.parse(body).method, response, body))) return;
    const answer = fetch(rpc, { method: "POST", headers: { "content-type": "application/json" }, body });
    response.end(await answer.then((whole) => whole.text()).catch(() => ""));
  });
}

test("B120: a request that is never answered is made again", bounded, async (t) => {
  let asked = 0;
  const remote = connect(await lossy(t, (method) => method === "eth_getBalance" && ++asked <= 2), RESEND_MS);
  t.after(() => remote.destroy());
  assert.ok((await remote.getBalance(funded(1).address)) > 0n);
});

test("B120: a transaction that the pool loses is sent again, also after a refusal", bounded, async (t) => {
  const wallet = funded(2).connect(provider);
  const send = provider.broadcastTransaction.bind(provider);
  let isDropped = false;
  const { mock } = t.mock.method(provider, "broadcastTransaction");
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
  const offers = t.mock.method(provider, "broadcastTransaction");
  const caps = () => offers.mock.calls.map(({ arguments: [offer] }) => Transaction.from(offer).maxFeePerGas!);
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

/** A wallet that no other test uses. */
async function fresh(number: number) {
  const wallet = funded(number).connect(provider);
  await provider.send("anvil_setBalance", [wallet.address, toQuantity(10n ** 24n)]);
  await provider.send("evm_mine", []);
  return wallet;
}

test("B617: fees stop rising though the node calls every offer underpriced", bounded, async (t) => {
  const wallet = await fresh(50);
  const [going, offers] = [await provider.getFeeData(), [] as Transaction[]];
  const send = provider.broadcastTransaction.bind(provider);
  t.mock.method(provider, "broadcastTransaction", (offer: string) =>
    offers.push(Transaction.from(offer)) > 25
      ? send(offer)
      : Promise.reject({ code: "REPLACEMENT_UNDERPRICED" }),
  );
  const sending = transact(wallet, PAYMENT, 1);
  await until(() => offers.length > 25);
  await assertMinedOnce(wallet.address, sending);
  assert.equal(offers[25]!.maxPriorityFeePerGas, 4n * going.maxPriorityFeePerGas!);
  assert.equal(offers[25]!.maxFeePerGas, 8n * going.maxFeePerGas!);
});

test("B618: a transaction has gas for a word that is cleared after its estimate", bounded, async () => {
  // A contract that sets its first word to 2.
  const to = funded(23).address;
  const setWord = (value: number) => provider.send("anvil_setStorageAt", [to, "0x0", toBeHex(value, 32)]);
  await provider.send("anvil_setCode", [to, "0x60025f55"]);
  await setWord(1);
  const wallet = await fresh(51);
  const sending = transact(wallet, { ...PAYMENT, to }, RESEND_MS);
  await until(async () => (await pooled(wallet.address)).length > 0);
  await setWord(0);
  await assertMinedOnce(wallet.address, sending);
});

test(
  "B619: a transaction does not wait behind a nonce that a reorganization has dropped",
  bounded,
  async (t) => {
    const wallet = await fresh(52);
    // As from just before the reorganization.
    t.mock.method(wallet, "getNonce").mock.mockImplementationOnce(async () => 1);
    let stranded = 0;
    const [sign, send] = [wallet.signTransaction.bind(wallet), provider.broadcastTransaction.bind(provider)];
    t.mock.method(wallet, "signTransaction", (request: TransactionRequest) => {
      assert.ok(request.nonce === 0 || ++stranded < 10, "it keeps offering nonce 1");
      return sign(request);
    });
    t.mock.method(
      provider,
      "broadcastTransaction",
      async (offer: string) => Transaction.from(offer).nonce === 0 && send(offer),
    );
    await assertMinedOnce(wallet.address, transact(wallet, PAYMENT, RESEND_MS));
  },
);

test("B145: a trial does not count what an earlier run left in the pool", bounded, async () => {
  // A contract that takes one call, and reverts every later one.
  const to = funded(20).address;
  await provider.send("anvil_setCode", [to, "0x5f54600a5760015f55005b5f5ffd"]);
  await provider.send("evm_mine", []);
  const wallet = funded(6).connect(provider);
  await wallet.sendTransaction({ to, value: 2n });
  const sending = transact(wallet, { ...PAYMENT, to }, RESEND_MS);
  const isReplaced = async () => (await pooled(wallet.address)).some(({ value }) => BigInt(value) === 1n);
  await Promise.race([sending, until(isReplaced)]);
  await assertMinedOnce(wallet.address, sending);
  await assert.rejects(transact(wallet, { ...PAYMENT, to }, RESEND_MS), { code: "CALL_EXCEPTION" });
});

for (const [number, fault] of [
  [7, "hangs"],
  [8, "is cut off"],
] as const)
  test(`B146: a transaction is made once, though it is mined and the answer ${fault}`, bounded, async (t) => {
    let offers = 0;
    const url = await lossy(t, async (method, response, body) => {
      if (method !== "eth_sendRawTransaction") return false;
      const isFirst = ++offers === 1;
      if (isFirst) await provider.send(method, JSON.parse(body).params).catch(() => {});
      await provider.send("evm_mine", []);
      if (isFirst && fault === "is cut off") response.destroy();
      return isFirst;
    });
    const remote = connect(url, 10 * RESEND_MS);
    t.after(() => remote.destroy());
    const wallet = funded(number).connect(remote);
    await assertMinedOnce(wallet.address, transact(wallet, PAYMENT));
  });

test("a transaction that the node keeps refusing fails with the node's error", bounded, async (t) => {
  t.mock.method(provider, "broadcastTransaction", () => Promise.reject(new Error("not on the list")));
  await assert.rejects(
    transact(funded(1).connect(provider), PAYMENT, RESEND_MS),
    /not on the list; one of these may yet be mined: 0x/,
  );
});

test("B147: a request is repeated at our own pace, however often the node says 429", bounded, async (t) => {
  // Left to itself, ethers gives up after twelve, and sleeps for as many milliseconds as the header says.
  let asked = 0;
  const url = await lossy(t, (method, response) => {
    if (method !== "eth_getBalance" || ++asked > 30) return false;
    response.writeHead(429, { "retry-after": String(asked > 20 ? 2 * HANG_MS : 1) }).end();
    return true;
  });
  const remote = connect(url, RESEND_MS);
  t.after(() => remote.destroy());
  assert.ok((await remote.getBalance(funded(1).address)) > 0n);
});

const reply = (response: ServerResponse, body: string, fields: object) =>
  response.end(JSON.stringify({ jsonrpc: "2.0", id: JSON.parse(body).id, ...fields }));

const FAULTS: Record<string, (response: ServerResponse, body: string) => unknown> = {
  "a 502": (response) => response.writeHead(502).end(),
  "a reset": (response) => response.destroy(),
  "an empty body": (response) => response.end(),
  "a page of HTML": (response) => response.end("<html>"),
  "bad gzip": (response) => response.writeHead(200, { "content-encoding": "gzip" }).end("xx"),
  "another's reply": (response, body) => reply(response, body, { id: -1, result: "0x0" }),
  "a null": (response, body) => reply(response, body, { result: null }),
  "a limit": (response, body) =>
    reply(response, body, { error: { code: -32005, message: "limit exceeded" } }),
  "an unheard-of error": (response, body) => reply(response, body, { error: { code: 7, message: "oops" } }),
};

for (const [at, [name, fault]] of Object.entries(FAULTS).entries())
  test(`B157: a transaction is made once, though every request first meets ${name}`, bounded, async (t) => {
    const { address, privateKey } = funded(30 + at);
    await provider.send("anvil_setBalance", [address, toQuantity(10n ** 18n)]);
    await provider.send("evm_mine", []);
    const seen = new Set<string>();
    const url = await lossy(t, async (method, response, body) => {
      if (seen.has(body) || (name === "a null" && /ByHash|Receipt/.test(method))) return false;
      seen.add(body);
      // The node has taken the offer, so it refuses the repeat.
      if (method === "eth_sendRawTransaction")
        await provider.send(method, JSON.parse(body).params).catch(() => {});
      return (fault(response, body), true);
    });
    const remote = connect(url);
    t.after(() => remote.destroy());
    await assertMinedOnce(address, transact(new Wallet(privateKey, remote), PAYMENT));
  });

test(
  "B157: a revert or a refusal is an answer, and an error that persists is passed on",
  bounded,
  async (t) => {
    const to = funded(21).address;
    await provider.send("anvil_setCode", [to, "0x602a5f5360015ffd"]);
    await provider.send("evm_mine", []);
    const asked: Record<string, number> = {};
    const url = await lossy(t, (method, response, body) => {
      asked[method] = (asked[method] ?? 0) + 1;
      if (method === "eth_getCode") FAULTS["an unheard-of error"]!(response, body);
      return method === "eth_getCode";
    });
    const remote = connect(url, 8 * HANG_MS);
    t.after(() => remote.destroy());
    const fees = { gasLimit: 21_000, gasPrice: 10n ** 15n, chainId: (await remote.getNetwork()).chainId };
    const unfunded = await funded(22).signTransaction({ ...PAYMENT, ...fees });

    await assert.rejects(remote.call({ to }), { code: "CALL_EXCEPTION", data: "0x2a" });
    await assert.rejects(remote.estimateGas({ to }), { code: "CALL_EXCEPTION", data: "0x2a" });
    await assert.rejects(remote.broadcastTransaction(unfunded), { code: "INSUFFICIENT_FUNDS" });
    await assert.rejects(remote.send("eth_noSuchMethod", []));
    assert.equal(await remote.getTransactionReceipt(ZeroHash), null);
    for (const method of [
      "call",
      "estimateGas",
      "sendRawTransaction",
      "noSuchMethod",
      "getTransactionReceipt",
    ])
      assert.equal(asked[`eth_${method}`], 1, method);
    await assert.rejects(remote.getCode(to), /oops/);
  },
);

for (const status of [301, 302, 307, 308])
  test(`B157: a request is followed through a ${status}, and repeated behind it`, bounded, async (t) => {
    let asked = 0;
    const location = await lossy(t, (method, response) => {
      return method === "eth_getBalance" && ++asked === 1 && (response.writeHead(502).end(), true);
    });
    const url = await lossy(t, (_, response) => (response.writeHead(status, { location }).end(), true));
    const remote = connect(url, 8 * HANG_MS);
    t.after(() => remote.destroy());
    assert.ok((await remote.getBalance(funded(1).address)) > 0n);
  });

test(
  "B157: a revert inside another error is an answer, and a gateway's refusal is soon one",
  bounded,
  async (t) => {
    const asked = { eth_call: 0, eth_getCode: 0 };
    const url = await lossy(t, (method, response, body) => {
      const error = { code: -32603, message: "internal error", data: { message: "execution reverted" } };
      if (method === "eth_call") return (asked[method]++, reply(response, body, { error }), true);
      if (method === "eth_getCode") return (asked[method]++, response.writeHead(403).end(), true);
      return false;
    });
    const remote = connect(url, 8 * HANG_MS);
    t.after(() => remote.destroy());
    await assert.rejects(remote.call(PAYMENT));
    await assert.rejects(remote.getCode(PAYMENT.to));
    assert.deepEqual(asked, { eth_call: 1, eth_getCode: 8 });
  },
);

test("B157: a gateway's 404, while its node is away, is no answer", bounded, async (t) => {
  let asked = 0;
  const url = await lossy(t, (method, response) => {
    return method === "eth_getBalance" && ++asked <= 9 && (response.writeHead(404).end(), true);
  });
  const remote = connect(url, 8 * HANG_MS);
  t.after(() => remote.destroy());
  assert.ok((await remote.getBalance(funded(1).address)) > 0n);
});

// The next two set only a least time, so a slow machine cannot fail them.
test("B157: a node that has been slow is given twice as long before a repeat", bounded, async (t) => {
  const SLOW_MS = 1000;
  let asked = 0;
  const url = await lossy(t, async (method) => {
    if (method === "eth_getCode") await sleep(SLOW_MS);
    return method === "eth_getBalance" && ++asked === 1;
  });
  const remote = connect(url, 4 * SLOW_MS);
  t.after(() => remote.destroy());
  await remote.send("eth_getCode", [PAYMENT.to, "latest"]);
  const startMs = performance.now();
  await remote.send("eth_getBalance", [PAYMENT.to, "latest"]);
  assert.ok(performance.now() - startMs > 1.9 * SLOW_MS);
});

test("B157: a request that meets a rate limit waits for a whole second", bounded, async (t) => {
  const askedMs: number[] = [];
  const url = await lossy(t, (method, response) => {
    if (method !== "eth_getBalance" || askedMs.push(performance.now()) > 1) return false;
    return (response.writeHead(429).end(), true);
  });
  const remote = connect(url, 8 * HANG_MS);
  t.after(() => remote.destroy());
  await remote.getBalance(PAYMENT.to);
  assert.ok(askedMs[1]! - askedMs[0]! > 950);
});

test("B157: the chain's id is not asked for again with each request", bounded, async (t) => {
  const methods: string[] = [];
  const url = await lossy(t, (method) => (methods.push(method), false));
  const remote = connect(url, 8 * HANG_MS);
  t.after(() => remote.destroy());
  await remote.getBalance(PAYMENT.to);
  methods.length = 0;
  await remote.getBalance(PAYMENT.to);
  assert.deepEqual(methods, ["eth_getBalance"]);
});
