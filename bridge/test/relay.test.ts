// The relayer after a reorganization of the EVM chain.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { type Client, Forked, type Header, abridged, checkpointOf, transferId } from "tessel-sdk";

import { MAX_DESCENDANTS, type Proof } from "../src/bridge.js";
import { freezeArguments } from "../src/calldata.js";
import { loadProgress, unpaidIn } from "../src/progress.js";
import { owedAmong, rowOf } from "../src/refunds.js";
import { carry, relay } from "../src/relay.js";
import { Unvouched } from "../src/vouchers.js";
import { finalizeAll, funded, startEvm } from "./evm.js";
import { finalize } from "./forge.js";
import { forge, RECIPIENT, Scene, credulous, until } from "./scene.js";

const evm = await startEvm();
const proofOf = ({ transfer, index, path, finality }: Proof): Proof => ({ transfer, index, path, finality });

test("a waiting deposit whose tag is no longer registered holds up no other", async (t) => {
  const [scene, folder] = [await Scene.set(evm), mkdtempSync(join(tmpdir(), "tessel-relay-"))];
  t.after(() => rmSync(folder, { recursive: true }));
  const [file, cursor] = [join(folder, "progress.json"), forge.chain.firstCursor];
  const deposits = scene.deposits({ tag: String(scene.tag ^ 1n) });
  const waiting = [0, 1].map((index) => forge.receipt(deposits, index));
  writeFileSync(file, JSON.stringify({ bridge: scene.bridge.address, cursor, waiting }));
  const oneEmptyBlock = { blocks: () => [{ block: { transfers: [] }, cursor }] } as unknown as Client;

  const lines: string[] = [];
  await carry(scene.bridge, oneEmptyBlock, {
    file,
    leastAmount: 1n,
    vouchers: credulous,
    log: (line) => lines.push(line),
  });
  assert.match(lines[0] ?? "", /not registered/);
  assert.equal(await scene.bridge.read("balanceOf", RECIPIENT), 5n);
  assert.deepEqual(JSON.parse(readFileSync(file, "utf8")).waiting, []);
});

test("a relayer with no file starts at the genesis, and saves each block's cursor", async (t) => {
  const [scene, folder] = [await Scene.set(evm), mkdtempSync(join(tmpdir(), "tessel-relay-"))];
  t.after(() => rmSync(folder, { recursive: true }));
  const [file, transfers] = [join(folder, "progress.json"), scene.deposits()];
  const { finality } = forge.receipt(transfers);
  const cursor = { height: 1, checkpoint: checkpointOf(finality.header) };
  const blocks = t.mock.fn((..._: Parameters<Client["blocks"]>) => [
    { block: { finality, transfers }, cursor },
  ]);
  const client = { chain: forge.chain, blocks } as unknown as Client;
  await carry(scene.bridge, client, { file, leastAmount: 1n, vouchers: credulous, log: () => {} });
  const [first, { onFork, ...others } = {}] = blocks.mock.calls[0]?.arguments ?? [];
  assert.deepEqual([first, others], [forge.chain.firstCursor, {}]);
  assert.equal(await scene.bridge.read("balanceOf", RECIPIENT), 25n);
  assert.deepEqual(JSON.parse(readFileSync(file, "utf8")), {
    bridge: scene.bridge.address,
    cursor,
    waiting: [],
    minted: transfers.map((_, index) => proofOf(forge.receipt(transfers, index))),
    left: 0,
  });

  // At a fork the feed has a cursor to save, and no block.
  await onFork?.(forge.chain.firstCursor);
  assert.deepEqual(JSON.parse(readFileSync(file, "utf8")).cursor, forge.chain.firstCursor);
});

test("B121: a tag that the EVM node does not know is given up only once that node is past the deposit", async (t) => {
  const [{ bridge }, folder] = [await Scene.set(evm), mkdtempSync(join(tmpdir(), "tessel-relay-"))];
  t.after(() => rmSync(folder, { recursive: true }));
  const [file, cursor, owner] = [join(folder, "progress.json"), forge.chain.firstCursor, funded(8).address];
  const tag = await bridge.read<bigint>("tagOf", owner);
  const transfers = [tag, tag, tag ^ 1n].map((tag, nonce) => forge.deposit(tag, { nonce: String(nonce) }));
  // One is in the file already, and the others come from the feed.
  const earlier = forge.header(undefined, transfers.slice(0, 1));
  const waiting = [forge.receipt(transfers.slice(0, 1), 0, forge.finality([earlier]))];
  writeFileSync(file, JSON.stringify({ bridge: bridge.address, cursor, waiting }));
  const block = {
    transfers: transfers.slice(1),
    finality: forge.finality([forge.header(earlier, transfers.slice(1))]),
  };

  const lines: string[] = [];
  const { getBlock } = evm.provider;
  /** Each run is a new start, with an EVM node whose last block is this long after the deposits. */
  const run = async (seconds: number, ...blocks: unknown[]) => {
    const timestamp = Math.floor(forge.chain.genesis.start / 1000) + seconds;
    const dated = t.mock.method(evm.provider, "getBlock", async (tag: string) => ({
      ...(await getBlock.call(evm.provider, tag)),
      timestamp,
    }));
    const client = { blocks: () => [...blocks, { transfers: [] }].map((block) => ({ block, cursor })) };
    await carry(bridge, client as unknown as Client, {
      file,
      leastAmount: 1n,
      vouchers: credulous,
      log: (line) => lines.push(line),
    });
    dated.mock.restore();
    return lines.filter((line) => line.startsWith("left")).length;
  };
  const leftWhileBehind = await run(-3600, block);
  await bridge.send("register", owner);
  const leftInTheEnd = await run(3600);
  assert.equal(await bridge.read("balanceOf", owner), 10n);
  assert.deepEqual([leftWhileBehind, leftInTheEnd], [0, 1]);
  assert.deepEqual(JSON.parse(readFileSync(file, "utf8")), {
    bridge: bridge.address,
    cursor,
    waiting: [],
    minted: [proofOf(forge.receipt(block.transfers, 0, block.finality)), ...waiting],
    left: 1,
  });
});

test("B150: a tag that is not registered is looked up three times, however many blocks pass", async (t) => {
  const [{ bridge, tag }, folder] = [await Scene.set(evm), mkdtempSync(join(tmpdir(), "tessel-relay-"))];
  t.after(() => rmSync(folder, { recursive: true }));
  const [file, cursor] = [join(folder, "progress.json"), forge.chain.firstCursor];
  const transfers = [forge.deposit(tag ^ 1n)];
  const { finality } = forge.receipt(transfers);
  // Each of Tessel's blocks finds a new EVM block, from two minutes before the deposit to ten after it.
  const head = await evm.provider.getBlock("latest");
  let timestamp = Math.floor(forge.chain.genesis.start / 1000) - 120;
  t.mock.method(evm.provider, "getBlock", async () => ({
    ...head,
    timestamp: (timestamp += 12),
    hash: `${timestamp}`,
  }));
  const blocks = [{ finality, transfers }, ...Array(60).fill({ transfers: [] })];
  const client = { chain: forge.chain, blocks: () => blocks.map((block) => ({ block, cursor })) };
  const [read, lines] = [t.mock.method(bridge, "read"), [] as string[]];
  await carry(bridge, client as unknown as Client, {
    file,
    leastAmount: 1n,
    vouchers: credulous,
    log: (line) => lines.push(line),
  });
  assert.match(lines.at(-1) ?? "", /^left/);
  assert.equal(read.mock.calls.filter(({ arguments: [name] }) => name === "recipientOf").length, 3);
});

test("B36: a waiting deposit's long proof is fetched again, and a later block of its run takes one transaction", async (t) => {
  const [scene, folder] = [await Scene.set(evm), mkdtempSync(join(tmpdir(), "tessel-relay-"))];
  t.after(() => rmSync(folder, { recursive: true }));
  const [file, cursor, deposits] = [join(folder, "progress.json"), forge.chain.firstCursor, scene.deposits()];
  const headers: [Header, ...Header[]] = [forge.header(undefined, deposits)];
  while (headers.length <= MAX_DESCENDANTS + 3) headers.push(forge.header(headers.at(-1), []));
  const finality = forge.finality(headers);
  const waiting = [forge.receipt(deposits, 0, abridged(finality))];
  writeFileSync(file, JSON.stringify({ bridge: scene.bridge.address, cursor, waiting }));
  const client = { blocks: () => [{ block: { transfers: [] }, cursor }], whole: async () => finality };
  await carry(scene.bridge, client as unknown as Client, {
    file,
    leastAmount: 1n,
    vouchers: credulous,
    log: () => {},
  });
  assert.equal(await scene.bridge.read("balanceOf", RECIPIENT), 5n);

  const send = t.mock.method(scene.bridge, "send");
  await scene.bridge.accept({ ...finality, header: headers[1]!, descendants: headers.slice(2) });
  assert.deepEqual([send.mock.callCount(), await scene.bridge.knows(headers[1]!)], [1, true]);
});

test("B23: a relayer proves a fork again if its freeze is taken back, and ends once that is final", async (t) => {
  const { bridge } = await Scene.set(evm);
  const [first, second] = ["a", "b"].map((branch) => forge.certify(finalize(9, branch)));
  const evidence = { charges: [{ offence: { kind: "votes", first, second } }] };
  const blocks = t.mock.fn(() => {
    throw new Forked({ culprits: [], fork: true }, evidence);
  });
  const client = { chain: forge.chain, blocks } as unknown as Client;
  t.after(() => rmSync(join(tmpdir(), bridge.address), { force: true }));
  const [before, log] = [await evm.provider.send("evm_snapshot", []), t.mock.fn()];
  const relaying = relay(bridge, client, {
    file: join(tmpdir(), bridge.address),
    leastAmount: 1n,
    vouchers: credulous,
    log,
  });
  await until(() => log.mock.callCount() > 0);
  assert.equal(await bridge.read("frozen"), true);
  await evm.provider.send("evm_revert", [before]);
  await until(() => bridge.read("frozen"));
  await finalizeAll(evm);
  await relaying;
  assert.equal(blocks.mock.callCount(), 1);
});

test("deposits wait for the watchers, and those that can never be minted are listed for a refund", async (t) => {
  const [{ bridge, tag }, folder] = [await Scene.set(evm), mkdtempSync(join(tmpdir(), "tessel-relay-"))];
  t.after(() => rmSync(folder, { recursive: true }));
  const [file, cursor, lines] = [join(folder, "progress.json"), forge.chain.firstCursor, [] as string[]];
  const changes = [{}, { tag: null }, { amount: "1" }, { amount: "2" }, { tag: String(tag ^ 1n) }, {}];
  const all = changes.map((change, nonce) => forge.deposit(tag, { nonce: String(nonce), ...change }));
  const header = forge.header(undefined, all.slice(0, 5));
  const run = (vouchers: typeof credulous, ...blocks: unknown[]) => {
    const client = { blocks: () => blocks.map((block) => ({ block, cursor })) } as unknown as Client;
    return carry(bridge, client, { file, leastAmount: 5n, vouchers, log: (line) => lines.push(line) });
  };
  let nowMs = performance.now();
  t.mock.method(performance, "now", () => nowMs);
  const absent = t.mock.fn(() => ((nowMs += 30_000), Promise.reject(new Unvouched("none signs"))));
  const refunds = async () =>
    (await owedAmong(bridge, unpaidIn(file, await loadProgress(file, bridge)), await bridge.finalFreeze()))
      .map(rowOf)
      .sort();
  const rowsOf = (...places: number[]) =>
    places.map((at) => `refund-${transferId(all[at]!)},${all[at]!.from},${all[at]!.amount}`).sort();

  const block = { transfers: all.slice(0, 5), finality: forge.finality([header]) };
  await run(absent, block, { transfers: [] });
  assert.equal(absent.mock.callCount(), 1, "watchers that hang are asked again at the very next block");
  assert.deepEqual([await bridge.read("totalSupply"), lines.at(-1)], [0n, "deposits wait: none signs"]);
  // As after a crash, the block comes again.
  await run(credulous, block);
  await bridge.pay(forge.receipt(block.transfers, 3, block.finality));
  assert.equal(await bridge.read("totalSupply"), 7n);
  await run(absent, {
    transfers: all.slice(5),
    finality: forge.finality([forge.header(header, all.slice(5))]),
  });

  const [one, other] = ["a", "b"].map((branch) => forge.certify(finalize(9, branch)));
  await bridge.send("freeze", ...freezeArguments(one!, other!));
  assert.deepEqual(await refunds(), rowsOf(1));
  await finalizeAll(evm);
  assert.deepEqual(await refunds(), rowsOf(1, 2, 4, 5));
});
