// Which nodes a payment is sent to, when some are slow, silent or idle.

import assert from "node:assert/strict";
import type { IncomingMessage } from "node:http";
import { test } from "node:test";

import { Roster, patienceMs } from "../src/failover.js";
import { Client } from "../src/index.js";
import { never, node, query } from "./node.js";
import { chain, pinned, walletOf } from "./pinned.js";

const receipt = pinned("a tagged transfer");
const paid = { status: "finalized", receipt };

/** No turn ends by itself, so only a call to a second node can get the transfer paid. */
function payer(urls: string[]): () => Promise<boolean> {
  const client = new Client(chain, urls, { timeoutMs: 3_600_000 });
  const signed = walletOf(0).sign(receipt.transfer);
  return async () => (await client.send(signed, { signal: AbortSignal.timeout(300_000) })).paid;
}

test("a frozen node and an idle one each delay one payment, and are then left alone", async (t) => {
  // Time passes only while a node is silent, and the third answers just in time.
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const hang = (heard: "nothing" | "pending") => (t.mock.timers.tick(patienceMs(chain, heard, 0)), never);
  const idle = (request: IncomingMessage) =>
    query(request, "wait_ms") === 0 ? { status: "pending" } : hang("pending");
  const nodes = [
    t.mock.fn(() => hang("nothing")),
    t.mock.fn(idle),
    t.mock.fn(() => (t.mock.timers.tick(patienceMs(chain, "nothing", 0) - 1), paid)),
    t.mock.fn(() => paid),
  ];
  const pay = payer(await Promise.all(nodes.map((answer) => node(t, { "/": answer }))));
  for (let payment = 0; payment < 3; payment++) assert.ok(await pay());
  assert.deepEqual(
    nodes.map(({ mock }) => mock.callCount()),
    [1, 2, 3, 0],
  );
});

test("a slow node is still heard after a second has been called", async (t) => {
  let release: (answer: unknown) => void;
  const slow = new Promise((resolve) => (release = resolve));
  const second = () => (release(paid), never);
  assert.ok(await payer([await node(t, { "/": () => slow }), await node(t, { "/": second })])());
});

test("a node that is behind is left at once, and serves if all are behind", async (t) => {
  // No timer fires, so only the refusal itself can lead to the next node.
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const refusal = { status: "refused", code: "behind", message: "", retry: true };
  const behind = (request: IncomingMessage) => (request.url?.includes("unless_behind=true") ? refusal : paid);
  const cases = [[1], [1, 1], [1, 1, 1, 0]];
  for (const calls of cases) {
    const nodes = calls.map(() => t.mock.fn(behind));
    assert.ok(await payer(await Promise.all(nodes.map((answer) => node(t, { "/": answer }))))());
    assert.deepEqual(
      nodes.map(({ mock }) => mock.callCount()),
      calls,
    );
  }
});

test("after one idle node the next three are hurried, so that five have the transfer soon", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const whole = patienceMs(chain, "pending", 0);
  const idle = (ms: number) => (request: IncomingMessage) =>
    query(request, "wait_ms") === 0 ? { status: "pending" } : (t.mock.timers.tick(ms), never);
  const nodes = [idle(whole), idle(whole / 4), idle(whole / 4), idle(whole / 4), () => paid];
  assert.ok(await payer(await Promise.all(nodes.map((answer) => node(t, { "/": answer }))))());
});

test("b1541 a client that has had many receipts gives a second node its whole time", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const whole = patienceMs(chain, "pending", 0);
  let isSlow = false;
  const holding = (then: () => unknown) => (request: IncomingMessage) =>
    query(request, "wait_ms") === 0 ? { status: "pending" } : then();
  const refusal = { status: "refused", code: "behind", message: "", retry: true };
  const nodes = [
    t.mock.fn((request: IncomingMessage) => (isSlow ? refusal : holding(() => paid)(request))),
    t.mock.fn(holding(() => (t.mock.timers.tick(whole), never))),
    t.mock.fn(holding(() => (t.mock.timers.tick(whole - 1), paid))),
    t.mock.fn(() => paid),
  ];
  const pay = payer(await Promise.all(nodes.map((answer) => node(t, { "/": answer }))));
  for (let payment = 0; payment < 8; payment++) assert.ok(await pay());
  isSlow = true;
  // The second shows which node has become the home.
  for (let payment = 0; payment < 2; payment++) assert.ok(await pay());
  assert.equal(nodes[3]!.mock.callCount(), 0);
});

test("prompt receipts bring the second call forward, and late ones put it off again", () => {
  const quick = { genesis: { slot_ms: 4000 }, beatMs: 200 } as typeof chain;
  const roster = new Roster(2);
  const after = (count: number, isPrompt: (payment: number) => boolean) => {
    for (let payment = 0; payment < count; payment++) roster.timed(quick, isPrompt(payment));
    return patienceMs(quick, "pending", 0) - roster.hasteMs;
  };
  const patience = [after(1, () => false), after(1000, () => true), after(1000, (at) => at % 5 !== 4)];
  assert.deepEqual(patience, [1750, 1000, 1750]);
});

test("a home that has served well keeps its late transfers, until two rounds of probes are paid without it", () => {
  const roster = new Roster(4);
  assert.equal(roster.onLate(0), "leave");
  for (let payment = 0; payment < 100; payment++) roster.paid(0, "unaided");
  for (let round = 0; round < 2; round++) {
    assert.deepEqual(
      [0, 0, 0, 1].map((node) => roster.onLate(node)),
      ["probe", "probe", "bear", "leave"],
    );
    for (let probe = 0; probe < 2; probe++) roster.paid(0, "probed");
  }
  assert.equal(roster.onLate(0), "leave");
});

test("slow blocks do not keep bringing a client back to a dead node", () => {
  const [roster, homes] = [new Roster(4), [] as number[]];
  for (let slowBlock = 0; slowBlock < 20; slowBlock++) {
    const home = roster.order()[0]!;
    homes.push(home);
    if (home !== 1) roster.served(home);
    for (let call = 0; call < 100; call++) roster.letDown(home);
  }
  assert.equal(homes.filter((home) => home === 1).length, 2);
});
