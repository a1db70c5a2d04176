// What could keep a relayer from a fork, from its deposits or from its gas, and a refund from its depositor.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";

import {
  Client,
  type Cursor,
  Forked,
  type Header,
  Wallet,
  abridged,
  addressOf,
  checkpointOf,
} from "tessel-sdk";

import { allRefunds, owedAmong, rowOf } from "../src/refunds.js";
import { carry } from "../src/relay.js";
import { blockDigest } from "../src/statements.js";
import { Unvouched, vouchersAt } from "../src/vouchers.js";
import { command, listen, saved } from "./commands.js";
import { startEvm } from "./evm.js";
import { range } from "./forge.js";
import { HANG_MS, ROSTER, Scene, WATCHERS, credulous, forge, signedBy } from "./scene.js";

const evm = await startEvm();
const cursor = forge.chain.firstCursor;

async function stage(waiting: (scene: Scene) => unknown[] = () => []) {
  const scene = await Scene.set(evm);
  const { bridge } = scene;
  const file = saved(
    bridge.address,
    JSON.stringify({ bridge: bridge.address, cursor, waiting: waiting(scene), left: 0 }),
  );
  return { scene, bridge, file, options: { file, leastAmount: 1n, vouchers: credulous, log() {} } };
}

test("B2026: a fork stops a line of mints, and the blocks before it are still noted", async () => {
  const { scene, bridge, file, options } = await stage();
  const all = range(21).map((nonce) => forge.deposit(scene.tag, { nonce: String(nonce) }));
  const [first, second] = [all.slice(0, 20), all.slice(20)];
  const header = forge.header(undefined, first);
  const stopped = { ...cursor, height: 2, forks: [{ epoch: 0, ends: [] }] };
  function* blocks(_: Cursor, { onFork }: { onFork: (cursor: Cursor) => void }) {
    yield { block: { transfers: first, finality: forge.finality([header]) }, cursor };
    yield { block: { transfers: second, finality: forge.finality([forge.header(header, second)]) }, cursor };
    onFork(stopped);
    throw new Forked({ culprits: [], fork: true }, "the evidence");
  }
  let alarms = 0;
  assert.equal(await carry(bridge, { blocks } as unknown as Client, options, () => alarms++), "the evidence");
  const progress = JSON.parse(readFileSync(file, "utf8"));
  assert.ok((await bridge.read<bigint>("totalSupply")) <= 10n);
  assert.deepEqual(
    [alarms, progress.cursor, progress.waiting.length + progress.minted.length],
    [1, stopped, 21],
  );
});

test("B2025: after a long attempt that found too few watchers, a relayer rests for ten seconds", async (t) => {
  const { bridge, options } = await stage((scene) => [forge.receipt(scene.deposits())]);
  let nowMs = performance.now();
  t.mock.method(performance, "now", () => nowMs);
  const vouchers = t.mock.fn(
    credulous,
    () => ((nowMs += 30_000), Promise.reject(new Unvouched("one hangs"))),
    { times: 1 },
  );
  function* blocks() {
    yield { block: { transfers: [] }, cursor };
    nowMs += 10_001;
    yield { block: { transfers: [] }, cursor };
  }
  await carry(bridge, { blocks } as unknown as Client, { ...options, vouchers });
  assert.equal(await bridge.read("totalSupply"), 5n);
});

test("B2025: watchers that were a moment early are asked again while another hangs", async (t) => {
  const [post, header] = [await (await stage()).bridge.post(), forge.header(undefined, [])];
  const signatures = signedBy(WATCHERS.slice(0, 2), blockDigest(post, header));
  const early = (signature: string) => {
    let asked = 0;
    return listen(t, (_, response) =>
      response.end(JSON.stringify(asked++ > 0 ? { signature } : { code: "too_early" })),
    );
  };
  const urls = await Promise.all([listen(t, () => {}), ...signatures.map(early)]);
  assert.deepEqual(await vouchersAt(forge.chain, urls, HANG_MS / 5)(post, ROSTER, header), signatures);
});

test("B2024: a relayer pays for the shortest proof that any of its nodes has", async (t) => {
  const headers: Header[] = [];
  const { bridge, options } = await stage((scene) => {
    headers.push(forge.header(undefined, scene.deposits()));
    while (headers.length < 60) headers.push(forge.header(headers.at(-1), []));
    return [forge.receipt(scene.deposits(), 0, abridged(forge.finality(headers as [Header])))];
  });
  const nodeWith = (finality: unknown) =>
    listen(t, ({ url }, response) =>
      response.end(JSON.stringify(url!.includes("headers") ? { headers: headers.slice(1) } : { finality })),
    );
  const [far, near] = [
    abridged(forge.finality(headers as [Header])),
    forge.finality([headers[0]!, headers[1]!]),
  ];
  const unsigned = {
    ...near,
    descendants: [],
    certificate: { ...near.certificate, vote: { kind: "finalize", target: checkpointOf(headers[0]!) } },
  };
  const client = new Client(forge.chain, await Promise.all([far, unsigned, near].map(nodeWith)), {
    onTrouble() {},
    timeoutMs: HANG_MS,
  });
  t.mock.method(client, "blocks", () => [{ block: { transfers: [] }, cursor }]);
  const before = await evm.provider.getBlockNumber();
  await carry(bridge, client, options);
  assert.deepEqual(
    [await bridge.read("totalSupply"), (await evm.provider.getBlockNumber()) - before],
    [5n, 3],
  );
});

test("B2027: redeem takes a receipt that leaves out the handovers of a checkpoint", async () => {
  const { scene, bridge } = await stage();
  const { handovers, ...small } = forge.next().receipt(scene.deposits()) as any;
  const env = { EVM_RPC: evm.rpc, BRIDGE: bridge.address, WATCHER_URLS: "http://127.0.0.1:1" };
  const TESSEL_CHECKPOINT = saved("checkpoint.json", JSON.stringify({ handovers }));
  const redeeming = command(["redeem", saved("small.json", JSON.stringify(small))], {
    ...env,
    TESSEL_CHECKPOINT,
  });
  await assert.rejects(redeeming, { stderr: /0 watchers sign/ });
  assert.equal(await bridge.knows(small.finality.header), true);
});

test("B2028: neither a wage nor the vault's own stake is owed to anybody", async () => {
  const { bridge } = await stage();
  const { orders } = JSON.parse(
    readFileSync(new URL("../../../docs/vectors-seats.json", import.meta.url), "utf8"),
  );
  const stake = {
    ...orders.find(({ request }: any) => request.order.action.kind === "withdraw").transfer,
    tag: null,
  };
  const [deposit, wage] = [Wallet.dev(0).address, addressOf(new Uint8Array(32))].map((from) =>
    forge.deposit(0n, { tag: null, from }),
  );
  assert.deepEqual(await owedAmong(bridge, [wage!, stake, deposit!], undefined), [deposit]);
});

test("B2014: a refund to an account that requires tags is named, and is not among the rows to pay", async () => {
  const { bridge, file } = await stage();
  const transfers = [2, 3].map((wallet) =>
    forge.deposit(0n, { tag: null, from: Wallet.dev(wallet).address }),
  );
  const leastFees = async (_: string[], { onAccount }: any) => {
    onAccount({ account: { address: transfers[0]!.from }, settings: { policy: { tags_from: 0 } } });
    onAccount({ account: { address: transfers[1]!.from }, settings: { policy: {} } });
  };
  const blocks = () => [{ block: { transfers, finality: forge.receipt(transfers).finality } }];
  const [client, lines] = [
    { chain: forge.chain, chainOf: () => forge.chain, blocks, leastFees },
    [] as string[],
  ];
  const { rows } = await allRefunds(bridge, file, client as unknown as Client, (line) => lines.push(line));
  assert.deepEqual(rows, [rowOf(transfers[1]!)]);
  assert.ok(lines.some((line) => line.includes("requires a tag") && line.endsWith(rowOf(transfers[0]!))));
});

test("B2124: made-up tags cost a relayer few round trips", async (t) => {
  const { scene, bridge, options } = await stage();
  const transfers = range(101).map((at) =>
    forge.deposit(at < 100 ? BigInt(at) : scene.tag, { nonce: String(at) }),
  );
  const read = bridge.read.bind(bridge);
  let [open, trips] = [0, 0];
  t.mock.method(bridge, "read", (name: string, ...args: unknown[]) => {
    if (open++ === 0 && name === "recipientOf") trips++;
    return read(name, ...args).finally(() => open--);
  });
  const blocks = () => [{ block: { transfers, finality: forge.receipt(transfers).finality }, cursor }];
  await carry(bridge, { blocks } as unknown as Client, options);
  assert.deepEqual([await bridge.read("totalSupply"), trips], [5n, 4]);
});

for (const isReview of [false, true])
  test(`B2266: a fork stops the ${isReview ? "second" : "first"} look at made-up tags, and none is forgotten`, async (t) => {
    const { bridge, file, options } = await stage();
    const transfers = range(320).map((at) => forge.deposit(BigInt(at + 1), { nonce: String(at) }));
    const { finality } = forge.receipt(transfers);
    const read = bridge.read.bind(bridge);
    let [asked, alarms] = [0, 0];
    t.mock.method(bridge, "read", (name: string, ...args: unknown[]) => {
      if (name === "recipientOf") asked++;
      return read(name, ...args);
    });
    // By this clock every deposit is so old that a look which does not find its tag gives it up.
    const number = await evm.provider.getBlockNumber();
    if (isReview) t.mock.method(bridge.provider, "getBlock", async () => ({ number, timestamp: 2 ** 40 }));
    function* blocks(_: Cursor, { onFork }: { onFork: (cursor: Cursor) => void }) {
      yield { block: { transfers: isReview ? [] : transfers, finality }, cursor };
      onFork({ ...cursor, forks: [{ epoch: 0, ends: [] }] } as Cursor);
      throw new Forked({ culprits: [], fork: true }, "the evidence");
    }
    if (isReview) {
      const unregistered = transfers.map((transfer, index) => ({ transfer, index, path: [], finality }));
      writeFileSync(file, JSON.stringify({ ...JSON.parse(readFileSync(file, "utf8")), unregistered }));
    }
    const client = { blocks } as unknown as Client;
    assert.equal(await carry(bridge, client, options, () => alarms++), "the evidence");
    assert.ok(asked > 0 && asked <= 64, `${asked} tags were looked up`);
    const { waiting } = JSON.parse(readFileSync(file, "utf8"));
    assert.deepEqual([alarms, waiting.length, await bridge.knows(finality.header)], [1, 320 - asked, false]);
  });
