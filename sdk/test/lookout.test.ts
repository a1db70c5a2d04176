// Proof of a fork that is long, slow, unreadable or seen only once.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Chain, Client, Forked, Nodes, Wallet, Withdrawals, loadChain } from "../src/index.js";
import { defaults } from "../src/sightings.js";
import { MemoryJournal } from "./ledger.js";
import { never, node, query } from "./node.js";
import { chain, notebookOf, pinned, readVectors } from "./pinned.js";

const NOT_FOUND = { code: "not_found", message: "", retry: true };
const BUSY = { code: "busy", message: "", retry: true };
const HANG_MS = 120_000;
const fork = pinned("a fork by double vote");
const quiet = { onTrouble() {} };
const bounded = () => ({ signal: AbortSignal.timeout(HANG_MS) });

/** A node of one branch, which gives one block to a page. */
function unaware(t: TestContext, evidence: unknown = NOT_FOUND): Promise<string> {
  const page = (request: IncomingMessage) => ({
    blocks: [pinned("three blocks").blocks[query(request, "after")]],
  });
  return node(t, { "/v1/feed": page, "/v1/evidence": evidence, "/": NOT_FOUND });
}

test("B650: evidence is read beside megabytes of handovers, and handed in with only those that a node lacks", async (t) => {
  const vectors = readVectors("vectors-handovers.json");
  const { handovers, ...bare } = vectors.proofs.find(
    (each: any) => each.about === "a fork among newcomers",
  ).proof;
  const many = Array(Math.ceil(5e6 / JSON.stringify(handovers[0]).length)).fill(handovers[0]);
  const [current, behind] = [[] as unknown[], [] as any[]];
  const urls = [
    await node(t, {
      "/v1/evidence": async (request: IncomingMessage) =>
        request.method === "POST"
          ? { halted: current.push(await json(request)) > 0 }
          : { ...bare, handovers: many },
      "/v1/handovers": (request: IncomingMessage) => ({
        handovers: handovers.slice(query(request, "after")),
      }),
      "/": NOT_FOUND,
    }),
    await node(t, {
      "/v1/evidence": async (request: IncomingMessage) => {
        behind.push(await json(request));
        return behind.at(-1).handovers ? { halted: true } : { code: "catching_up" };
      },
      "/v1/status": { epoch: handovers.length - 1 },
      "/": NOT_FOUND,
    }),
  ];
  const nodes = new Nodes(new Chain(vectors.genesis), urls, HANG_MS);
  const found = await nodes.forkAt(0, t.signal, HANG_MS);
  assert.ok(found instanceof Forked);
  await nodes.handIn(found, undefined, HANG_MS);
  assert.deepEqual([current, behind], [[bare], [bare, { ...bare, handovers: handovers.slice(-1) }]]);
});

test("B650: a feed takes no block from a node whose evidence it cannot read, and says so", async (t) => {
  const ofAnUnknownEpoch = { ...fork, version: 4, epoch: { number: 1, origin: chain.id } };
  for (const evidence of [BUSY, "no object", { ...fork, version: 99 }, ofAnUnknownEpoch]) {
    const told = new AbortController();
    const client = new Client(chain, [await unaware(t, evidence)], {
      onTrouble: (_, why) => told.abort(why),
    });
    await assert.rejects(client.blocks(chain.firstCursor, told).next(), /its evidence cannot be read/);
  }
});

test("B720: a running feed waits for a proof that is slow, or that fails to come once", async (t) => {
  let asked = 0;
  for (const prove of [() => sleep(2500, fork), () => (asked++ === 0 ? BUSY : fork)]) {
    const witness: Record<string, unknown> = { "/v1/evidence": () => sleep(600, NOT_FOUND), "/": NOT_FOUND };
    const feed = new Client(chain, [await unaware(t), await node(t, witness)], quiet).blocks(
      chain.firstCursor,
      bounded(),
    );
    t.after(() => feed.return(undefined));
    await feed.next();
    witness["/v1/evidence"] = prove;
    await assert.rejects(feed.next(), Forked);
  }
});

test("B720: a node that is always slow does not keep a feed from catching up", async (t) => {
  let [nowMs, asked] = [chain.genesis.start + 3_600_000, 0];
  t.mock.method(Date, "now", () => nowMs);
  // It takes nearly its whole turn twice. The feed must then go on while its third question is open.
  const slow = await node(t, {
    "/v1/status": NOT_FOUND,
    "/": () => (++asked > 2 ? sleep(9500, fork, { ref: false }) : ((nowMs += 9000), NOT_FOUND)),
  });
  const honest = await node(t, { "/v1/feed": pinned("three blocks"), "/": NOT_FOUND });
  for await (const { cursor } of new Client(chain, [honest, slow], quiet).blocks(
    chain.firstCursor,
    bounded(),
  )) {
    nowMs += 2000;
    if (cursor.height === 3) break;
  }
  assert.ok(asked >= 2);
});

test("known_b720: a feed goes on without a node that is silent for a whole turn", async (t) => {
  const late = await node(t, { "/v1/evidence": () => sleep(HANG_MS, fork, { ref: false }), "/": NOT_FOUND });
  const client = new Client(chain, [await unaware(t), late], { ...quiet, timeoutMs: 1000 });
  const feed = client.blocks(chain.firstCursor, bounded());
  t.after(() => feed.return(undefined));
  await assert.rejects(assert.rejects(feed.next(), Forked), /Missing expected rejection/);
});

test("B991: any call that ends at a fork has first handed its proof to the other nodes", async (t) => {
  const wallet = new Wallet("07".repeat(32));
  const payment = {
    chain: chain.id,
    to: wallet.address,
    amount: "1",
    fee: "1",
    nonce: "0",
    last_valid_slot: 1,
  };
  const order = { id: "a", to: wallet.address, amount: "1" };
  const calls: ((client: Client) => Promise<unknown>)[] = [
    (client) => client.send(wallet.sign(payment)),
    (client) => client.sendAll([wallet.sign(payment)], () => {}),
    (client) => client.history(wallet.address),
    async (client) =>
      (await Withdrawals.open(client, wallet, new MemoryJournal(), { maxFee: 100n })).pay(order),
  ];
  for (const call of calls) {
    const taken: unknown[] = [];
    const take = async (request: IncomingMessage) => ({ halted: taken.push(await json(request)) > 0 });
    const urls = [
      await node(t, { "/v1/evidence": fork, "/": { code: "halted" } }),
      await node(t, { "/v1/evidence": take, "/": BUSY }),
    ];
    await assert.rejects(call(new Client(chain, urls, quiet)), Forked);
    assert.deepEqual(taken, [fork]);
  }
});

test("B721: the cursor of a fork is yielded before any node has taken the evidence", async (t) => {
  const halted = await node(t, {
    "/v1/evidence": ({ method }: IncomingMessage) => (method === "POST" ? never : fork),
    "/": { code: "halted" },
  });
  const [saved, troubles] = [new AbortController(), [] as string[]];
  const client = new Client(chain, [halted], { onTrouble: (_, why) => troubles.push(String(why)) });
  let before: string | undefined;
  const onFork = () => ((before = troubles.join()), saved.abort());
  await assert.rejects(client.blocks(chain.firstCursor, { signal: saved.signal, onFork }).next(), Forked);
  assert.doesNotMatch(before!, /no answer within/);
});

test("B721: a program that saw a fork and saved no cursor credits nothing, though the proof is gone", async (t) => {
  const notes = mkdtempSync(join(tmpdir(), "tessel-forks-"));
  t.after(() => rmSync(notes, { recursive: true }));
  writeFileSync(join(notes, "genesis.json"), JSON.stringify(chain.genesis));
  const witness: Record<string, unknown> = { "/v1/evidence": fork, "/": NOT_FOUND };
  const urls = [await unaware(t), await node(t, witness)];
  const start = () => new Client(loadChain(join(notes, "genesis.json"), { notes }), urls, quiet);
  const running = new Client(chain, urls, quiet);
  const isStopped = (client: Client) =>
    assert.rejects(client.blocks(chain.firstCursor, bounded()).next(), Forked);
  await Promise.all([running, start()].map(isStopped));
  witness["/v1/evidence"] = NOT_FOUND;
  await Promise.all([running, start()].map(isStopped));
});

test("B721: a node that has proved a fork cannot take that back by naming an epoch that it does not show", async (t) => {
  const url = await node(t, {
    "/v1/evidence": fork,
    "/v1/status": { epoch: 7 },
    "/": () => sleep(200, NOT_FOUND),
  });
  assert.ok((await new Nodes(chain, [url], HANG_MS).forkAt(0, t.signal, HANG_MS)) instanceof Forked);
});

test("a client whose feeds are all short still gets past a node that hangs", async (t) => {
  const client = new Client(chain, [await unaware(t), await node(t, {})], quiet);
  for (let feeds = 0; ; feeds++) {
    assert.ok(feeds < 20, "each feed waits for it anew");
    const feed = client.blocks(chain.firstCursor, { signal: AbortSignal.timeout(4000) });
    if (await feed.next().catch(() => undefined)) return void (await feed.return(undefined));
  }
});

test("B721: a watch stops at a fork that another node proves", async (t) => {
  const urls = [
    await node(t, { "/v1/balances": { accounts: [] }, "/": NOT_FOUND }),
    await node(t, { "/v1/evidence": fork, "/": NOT_FOUND }),
  ];
  const { to } = pinned("a tagged transfer").transfer;
  await assert.rejects(new Client(chain, urls, quiet).watch([to], { ...bounded(), after: 0 }).next(), Forked);
});

test("B721: a fork is noted for any chain, and before anything else is asked", async (t) => {
  process.env.XDG_CACHE_HOME = mkdtempSync(join(tmpdir(), "tessel-forks-"));
  defaults.notebookOf = notebookOf;
  t.after(
    () => ((defaults.notebookOf = undefined), rmSync(process.env.XDG_CACHE_HOME!, { recursive: true })),
  );
  const notedWhenAsked: number[] = [];
  const witness = await node(t, {
    "/v1/evidence": fork,
    "/": () => (notedWhenAsked.push(notebookOf!(chain).read().length), NOT_FOUND),
  });
  await new Nodes(chain, [witness], HANG_MS).forkAt(0, t.signal, HANG_MS);
  assert.ok(!notedWhenAsked.includes(0));
  const later = new Client(chain, [await unaware(t)], quiet);
  await assert.rejects(later.blocks(chain.firstCursor, bounded()).next(), Forked);
});

test("known_b721: a program that can write no note, and saves no cursor, forgets a fork", async (t) => {
  const witness: Record<string, unknown> = { "/v1/evidence": fork, "/": NOT_FOUND };
  const urls = [await unaware(t), await node(t, witness)];
  // This chain has no notes, so a new client is in the state that a kill before their sync leaves.
  const start = () => new Client(chain, urls, quiet).blocks(chain.firstCursor, bounded());
  await assert.rejects(start().next(), Forked);
  witness["/v1/evidence"] = NOT_FOUND;
  const feed = start();
  t.after(() => feed.return(undefined));
  assert.equal((await feed.next()).value.cursor.height, 1);
});

test("B977: a feed gets on with a slow node, though a stale one answers at once", async (t) => {
  const slowly = (answer: unknown) => () => sleep(2300, answer);
  const stale = await node(t, { "/v1/feed": () => sleep(4100, { blocks: [] }), "/": NOT_FOUND });
  const slow = await node(t, { "/v1/feed": slowly(pinned("three blocks")), "/": slowly(NOT_FOUND) });
  const told = new AbortController();
  let misses = 0;
  const onTrouble = (url: string) =>
    url === stale && ++misses === 12 && told.abort(new Error("it never gets on"));
  const feed = new Client(chain, [stale, slow], { onTrouble }).blocks(chain.firstCursor, told);
  t.after(() => feed.return(undefined));
  assert.equal((await feed.next()).value.cursor.height, 1);
});

test("B2003: a branch that cannot be compared is told of before any block comes", async (t) => {
  const other = { ...pinned("three blocks").blocks[0].finality.header, beat: 99 };
  const cases = [
    { "/v1/status": BUSY },
    { "/v1/status": { height: null } },
    { "/v1/status": { height: 5 }, "/v1/headers": { headers: [] } },
    { "/v1/status": { height: 5 }, "/v1/headers": { headers: [other] }, "/v1/blocks": BUSY },
    { "/v1/status": { height: 5 }, "/v1/headers": { headers: [other] }, "/v1/blocks": { finality: {} } },
  ];
  for (const answers of cases) {
    const [witness, told] = [await node(t, { ...answers, "/": NOT_FOUND }), [] as string[]];
    const onTrouble = (url: string, why: unknown) => told.push(`${url}: ${why}`);
    const feed = new Client(chain, [await unaware(t), witness], { onTrouble }).blocks(
      chain.firstCursor,
      bounded(),
    );
    t.after(() => feed.return(undefined));
    await feed.next();
    assert.match(told.join(), new RegExp(`${witness}: Error: its branch cannot be compared`));
  }
});

test("B2003: a comparison that fails once is made again before any block comes", async (t) => {
  let [asked, compared] = [0, false];
  const witness = await node(t, {
    "/v1/status": () => (++asked <= 2 ? BUSY : { height: 5, readings: { clock_ahead_ms: -10 } }),
    "/v1/headers": () => ((compared = true), { headers: [pinned("three blocks").blocks[0].finality.header] }),
    "/": NOT_FOUND,
  });
  const feed = new Client(chain, [await unaware(t), witness], quiet).blocks(chain.firstCursor, bounded());
  t.after(() => feed.return(undefined));
  await feed.next();
  assert.ok(compared);
});

test("B2121: a feed whose process stands still during a question does not take the node for silent", async (t) => {
  let asked = 0;
  const witness = await node(t, {
    "/v1/evidence": () => {
      if (++asked === 1) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10_500);
      return sleep(300, fork);
    },
    "/": NOT_FOUND,
  });
  const feed = new Client(chain, [await unaware(t), witness], quiet).blocks(chain.firstCursor, bounded());
  t.after(() => feed.return(undefined));
  await assert.rejects(feed.next(), Forked);
});
