// Numbered orders, settings and tagged addresses, against a running chain.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { text } from "node:stream/consumers";
import { describe, test } from "node:test";

import {
  Cancelled,
  Client,
  Invalid,
  OtherTerms,
  Payer,
  type Problem,
  Unavailable,
  Wallet,
} from "../src/index.js";
import { nonceOfOrder, requestUri, taggedAddress, transferId, verifyReceipt } from "../src/index.js";
import { chain, nodes, signal } from "./devnet.js";

const clientAt = (...urls: string[]) => new Client(chain, urls, { onTrouble() {} });
const [client, to] = [clientAt(...nodes), Wallet.dev(50).address];
const hasCode = (code: string) => (error: Problem) => error.code === code;

async function payerOf(wallet: number): Promise<Payer> {
  const payer = new Payer(client, Wallet.dev(wallet));
  await payer.set({ orders: true }, { signal });
  return payer;
}

async function ordersOf(wallet: number): Promise<number[]> {
  const { postings } = await client.history(Wallet.dev(wallet).address, { signal });
  return postings
    .flatMap(({ order }) => (order === undefined ? [] : Number(order)))
    .sort((one, other) => one - other);
}

describe("a payer", { concurrency: true }, () => {
  test("pays each order once beside others that share only the key, and one that is stuck holds up none", async () => {
    const stuck = (await payerOf(0)).pay({ order: 0, to, amount: "2000000000" }, { signal });
    stuck.catch(() => {});
    const numbers = Array.from({ length: 600 }, (_, at) => at + 1);
    const payAll = (url: string) => {
      const payer = new Payer(clientAt(url), Wallet.dev(0));
      const pay = (order: number) =>
        payer.pay({ order, to: Wallet.dev(1000 + (order % 50)).address, amount: `${order}` }, { signal });
      return Promise.all(numbers.map((order) => pay(order).then(({ transfer }) => transferId(transfer))));
    };
    const [first, ...others] = await Promise.all(nodes.slice(1).map(payAll));
    for (const ids of [...others, await payAll(nodes[0]!)]) assert.deepEqual(ids, first);
    await assert.rejects(stuck, hasCode("insufficient_funds"));
    assert.deepEqual(await ordersOf(0), numbers);
  });

  test("refuses other terms with what was paid, and cancels only what is not paid", async () => {
    const [payer, account] = [await payerOf(1), Wallet.dev(1).address];
    const receipt = await payer.pay({ order: 7n, to, amount: "5" }, { signal });
    const isFirst = (error: OtherTerms) =>
      error instanceof OtherTerms && transferId(error.receipt.transfer) === transferId(receipt.transfer);
    for (const other of [{ amount: "6" }, { tag: "1" }, { to: account }])
      await assert.rejects(payer.pay({ order: "7", to, amount: "5", ...other }, { signal }), isFirst);
    const again = Wallet.dev(1).sign({ ...receipt.transfer, fee: "99" });
    assert.deepEqual(
      await client.send(again, { signal }).then((it) => it.paid && it.receipt.transfer),
      receipt.transfer,
    );
    assert.deepEqual((await client.order(account, 7, { signal })).transfer, receipt.transfer);
    await assert.rejects(client.order(account, 9, { signal }), Unavailable);

    const ends = await Promise.all([7, 8, 8].map((order) => payer.cancel(order, { signal })));
    assert.deepEqual(
      ends.map(({ cancelled }) => cancelled),
      [false, true, true],
    );
    await assert.rejects(payer.pay({ order: 8, to, amount: "5" }, { signal }), Cancelled);
    for (const order of [-1, 1.5, 2 ** 53, 2n ** 63n, "w-1"])
      assert.throws(() => nonceOfOrder(order), Invalid);
    assert.deepEqual(await ordersOf(1), [7, 8]);
  });

  test("says so when the funds run out, and does not wait until the order expires", async () => {
    const [payer, early] = [await payerOf(6), { signal: AbortSignal.timeout(30_000) }];
    const ends = await Promise.allSettled(
      [0, 256].map((order) => payer.pay({ order, to, amount: "600000000" }, early)),
    );
    const codes = ends.map((end) => (end.status === "rejected" ? end.reason.code : "paid"));
    assert.deepEqual(codes.sort(), ["insufficient_funds", "paid"]);
  });

  test("pays by a spending key until that is replaced", async () => {
    const [owner, account] = [await payerOf(2), Wallet.dev(2).address];
    const [old, next] = [2001, 2002].map(
      (key) => new Payer(client, Wallet.dev(key).spendingFrom(account)),
    ) as [Payer, Payer];
    await owner.set({ spendingKey: Wallet.dev(2001).address }, { signal });
    await old.pay({ order: 1, to, amount: "5" }, { signal });
    await assert.rejects(old.set({ spendingKey: null }, { signal }), /own key/);
    await owner.set({ spendingKey: Wallet.dev(2002).address }, { signal });
    await assert.rejects(old.pay({ order: 2, to, amount: "5" }, { signal }), hasCode("not_spending_key"));
    await Promise.all([1, 2].map((order) => next.pay({ order, to, amount: "5" }, { signal })));
    assert.deepEqual(await ordersOf(2), [1, 2]);
  });

  test("B1562: refuses a change that names no setting, or gives a word for a switch", async () => {
    const owner = new Payer(client, Wallet.dev(17));
    for (const change of [{ spendingKey: undefined }, { requireTag: "false" }])
      await assert.rejects(owner.set(change as any, { signal }), TypeError);
  });

  test("takes the tag from an address, for an account that requires one", async () => {
    const [payer, shop] = [await payerOf(3), Wallet.dev(4)];
    await new Payer(client, shop).set({ requireTag: true }, { signal });
    const [order, tagged] = [{ order: 1, amount: "5" }, taggedAddress(shop.address, "0")];
    await assert.rejects(payer.pay({ ...order, to: shop.address }, { signal }), hasCode("tag_missing"));
    await assert.rejects(payer.pay({ ...order, to: tagged, tag: "1" }, { signal }), /carries the tag 0/);
    const receipt = await payer.pay({ ...order, to: tagged }, { signal });
    verifyReceipt(chain, receipt, { to: tagged });
    assert.throws(
      () => verifyReceipt(chain, receipt, { to: taggedAddress(shop.address, "1") }),
      /"tag" is 0/,
    );
    assert.equal(requestUri(chain, { to: tagged }), requestUri(chain, { to: shop.address, tag: "0" }));
  });

  test("gets past a balancer's node that lags", async (context) => {
    const [owner, { address }] = [await payerOf(5), Wallet.dev(5)];
    const oldProof = await client.account(address, { signal });
    await owner.set({ requireTag: true }, { signal });
    const refusals = ["no_orders", "insufficient_funds", "nonce_used"];
    const balancer = createServer(async (request, response) => {
      const [body, path] = [await text(request), request.url!];
      const code = path.includes("/batch") && refusals.pop();
      if (code)
        return response.end(JSON.stringify({ transfers: [{ status: "refused", code, message: "it lags" }] }));
      if (path.endsWith("/proof")) return response.end(JSON.stringify({ ...oldProof, handovers: undefined }));
      const answer = await fetch(nodes[0] + path, body ? { method: "POST", body } : {});
      return response.writeHead(answer.status).end(await answer.text());
    });
    await once(balancer.listen(0, "127.0.0.1"), "listening");
    context.after(() => balancer.close().closeAllConnections());
    const payer = new Payer(
      clientAt(`http://127.0.0.1:${(balancer.address() as AddressInfo).port}`),
      Wallet.dev(5),
    );
    await payer.pay({ order: 1, to, amount: "5" }, { signal });
    const { transfer } = await payer.set({ spendingKey: to }, { signal });
    assert.deepEqual([transfer.to, transfer.tag, refusals], [to, "3", []]);
  });

  test("B1563: allows no orders for an account that the genesis marks, until the old ones are closed", async () => {
    // The mark of dev:27, as the command line's test has it. On this chain it is not in the genesis.
    const mark = "tsl1csnuczua2ygxa832pvtnr9yd7ldnak9pdxfcnfyvtl8h9lpddqnquz3375";
    const [marking, wallet] = [clientAt(...nodes), Wallet.dev(27)];
    const account = marking.account.bind(marking);
    marking.account = (address, options) => account(address === mark ? to : address, options);
    const payer = new Payer(marking, wallet);
    await assert.rejects(payer.set({ orders: true }, { signal }), hasCode("old_orders"));
    await payer.set({ requireTag: true }, { signal });
    await payer.set({ orders: true }, { signal, oldOrdersClosed: true });
    await payer.set({ orders: true }, { signal });

    await payer.set({ orders: false }, { signal });
    await (await payerOf(28)).pay({ order: 1, to: mark, amount: "1" }, { signal });
    await payerOf(27);
  });

  test("B1561: dials again if a balancer has tied its connections to a node that lags", async (context) => {
    await payerOf(16);
    const lagging = new Set<Socket>();
    let hasRefused = false;
    const balancer = createServer(async (request, response) => {
      const [body, path] = [await text(request), request.url!];
      if (path.includes("/batch") && lagging.has(request.socket)) {
        hasRefused = true;
        return response.end(JSON.stringify({ transfers: [{ status: "refused", code: "no_orders" }] }));
      }
      const answer = await fetch(nodes[0] + path, body ? { method: "POST", body } : {});
      return response.writeHead(answer.status).end(await answer.text());
    }).on("connection", (socket) => hasRefused || lagging.add(socket));
    await once(balancer.listen(0, "127.0.0.1"), "listening");
    context.after(() => balancer.close().closeAllConnections());
    const through = clientAt(`http://127.0.0.1:${(balancer.address() as AddressInfo).port}`);
    await new Payer(through, Wallet.dev(16)).pay({ order: 1, to, amount: "5" }, { signal });
    assert.deepEqual([hasRefused, await ordersOf(16)], [true, [1]]);
  });
});
