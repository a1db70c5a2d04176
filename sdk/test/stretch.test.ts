// B36: blocks that are final only through one that is much later. STRETCH=28800 makes it eight hours.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";

import { Chain, Client, type Header, abridged, checkpointOf, linkOf, transferId } from "../src/index.js";
import { Invalid, Withdrawals, verifyFinality, verifyReceipt } from "../src/index.js";
import { node, query } from "./node.js";
import { pinned, vectors, walletOf } from "./pinned.js";

const BLOCKS = Number(process.env.STRETCH ?? 600);
const PAGES = Math.ceil((BLOCKS - 1) / 256);
const timeoutMs = 600_000;

/** Believes every certificate, and counts them. */
const chain = new Chain(vectors.genesis);
let checks = 0;
chain.checkQuorum = () => void checks++;

const paid = pinned("a tagged transfer");
const certify = (vote: unknown) => ({ ...paid.finality.certificate, vote });
const headers: Header[] = [paid.finality.header];
for (let last = headers[0]!; headers.length < BLOCKS; headers.push(last)) {
  const empty = { body: { root: "0".repeat(64), bytes: 0 }, transfers: 0, transfers_root: "0".repeat(64) };
  const next = { round: last.round + 1, beat: last.beat + 1, height: last.height + 1 };
  last = {
    ...last,
    ...empty,
    ...next,
    parent: checkpointOf(last),
    parent_certificate: certify(linkOf(last)),
  };
}
const certificate = certify({ kind: "finalize", target: checkpointOf(headers.at(-1)!) });
const finalityOf = (header: Header) => ({ header, descendants: [], certificate });
const id = transferId(paid.transfer);

async function archive(t: TestContext, alter = (page: Header[]) => page) {
  const pages = t.mock.fn((request: IncomingMessage) => {
    const end = Number(/headers\/(\d+)/.exec(request.url!)![1]) - headers[0]!.round + 1;
    return { headers: alter(headers.slice(Math.max(query(request, "after"), end - 256), end)) };
  });
  const justification = certify(linkOf(headers.at(-1)!));
  const block = (header: Header) => ({
    kind: "block",
    version: 3,
    finality: finalityOf(header),
    justification,
    transfers: [],
  });
  const url = await node(t, {
    "/v1/headers/": pages,
    "/v1/transfers/": { status: "finalized", receipt: { ...paid, finality: finalityOf(headers[0]!) } },
    "/v1/feed": (request: IncomingMessage) => ({
      blocks: headers.slice(query(request, "after"), query(request, "after") + 20).map(block),
    }),
    "/v1/evidence": { code: "not_found" },
  });
  return { url, pages: pages.mock };
}

/** On a busy machine a connection may be closed as it is used again. That is no fault of the client's. */
const onInvalid = (act: (why: Invalid) => void) => (_: string, why: unknown) =>
  why instanceof Invalid && act(why);
const strict = { timeoutMs, onTrouble: onInvalid(assert.fail) };

test("a run is fetched once for all receipts and the feed, and each certificate is checked once", async (t) => {
  const { url, pages } = await archive(t);
  const client = new Client(chain, [url], strict);
  const [receipt] = await Promise.all([client.receipt(id), client.receipt(id), client.receipt(id)]);
  verifyReceipt(chain, JSON.parse(JSON.stringify(receipt)));
  assert.throws(() => verifyReceipt(chain, { ...receipt, finality: abridged(receipt.finality) }));
  assert.equal((await client.whole(abridged(receipt.finality))).descendants.length, BLOCKS - 1);
  checks = 0;
  for await (const { block, cursor } of client.blocks({ height: 1, checkpoint: checkpointOf(headers[0]!) })) {
    assert.equal(block.finality.descendants.length, BLOCKS - cursor.height);
    if (cursor.height === BLOCKS) break;
  }
  assert.equal(pages.callCount(), PAGES);
  assert.ok(checks <= 3 * BLOCKS, `${checks} certificates were checked`);
});

/** Two stretches, the first of ten blocks. After each page of headers, the node is busy once. */
async function slowArchive(t: TestContext) {
  const endOf = ({ height }: Header) => (height <= 10 ? headers[9]! : headers.at(-1)!);
  const finality = (header: Header) => {
    const vote = { kind: "finalize", target: checkpointOf(endOf(header)) };
    return { header, descendants: [], certificate: certify(vote) };
  };
  const block = (header: Header) => {
    const justification = certify(linkOf(endOf(header)));
    return { kind: "block", version: 3, finality: finality(header), justification, transfers: [] };
  };
  const [asked, again] = [new Set<string>(), new AbortController()];
  let isBusy = false;
  const url = await node(t, {
    "/v1/headers/": (request: IncomingMessage) => {
      const end = Number(/headers\/(\d+)/.exec(request.url!)![1]) - headers[0]!.round + 1;
      if (end > 10 && (isBusy = !isBusy)) return { code: "busy", retry: true };
      if (end > 10 && asked.has(request.url!)) again.abort(new Error(`${request.url} was fetched again`));
      asked.add(request.url!);
      return { headers: headers.slice(Math.max(query(request, "after"), end - 256), end) };
    },
    "/v1/feed": (request: IncomingMessage) => ({
      blocks: headers.slice(query(request, "after"), query(request, "after") + 20).map(block),
    }),
    "/v1/evidence": { code: "not_found" },
  });
  return { client: new Client(chain, [url], strict), signal: again.signal };
}

test("B92: a feed passes a run that takes several turns to fetch, though a shorter one comes just before", async (t) => {
  const { client, signal } = await slowArchive(t);
  const start = { height: 1, checkpoint: checkpointOf(headers[0]!) };
  for await (const { cursor } of client.blocks(start, { signal })) if (cursor.height === 11) break;
});

test("a page that is short, made up or beyond the limit ends the node's turn", async (t) => {
  const cases: [RegExp, (page: Header[]) => Header[], number][] = [
    [/not whole/, (page) => page.slice(1), BLOCKS],
    [/do not lead/, (page) => page.slice(0, -1), BLOCKS],
    [/does not extend/, ([first, ...rest]) => [{ ...first!, transfers: 1 }, ...rest], BLOCKS],
    [/maxDescendants/, (page) => page, BLOCKS - 2],
  ];
  for (const [reason, alter, maxDescendants] of cases) {
    const [{ url, pages }, over] = [await archive(t, alter), new AbortController()];
    const client = new Client(chain, [url], {
      timeoutMs,
      maxDescendants,
      onTrouble: onInvalid((why) => over.abort(why)),
    });
    await assert.rejects(client.receipt(id, { signal: over.signal }), reason);
    assert.equal(pages.callCount(), 1);
  }
});

test("a run that is held proves no header but its own, and cannot be changed", async (t) => {
  const client = new Client(chain, [(await archive(t)).url], strict);
  const { finality } = await client.receipt(id);
  for (const header of [{ ...finality.header, proposer: 1 ^ finality.header.proposer }, headers[1]!])
    assert.throws(() => verifyFinality(chain, { ...finality, header }), /does not extend/);
  assert.throws(() => finality.descendants.splice(1, 1), TypeError);
  assert.throws(() => finality.descendants[1]!.parent.round++, TypeError);
});

test("the queue returns whole receipts, and its journal does not hold the run for each order", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "tessel-stretch-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const [client, wallet] = [new Client(chain, [(await archive(t)).url], strict), walletOf(0)];
  const receipt = await client.receipt(id);
  // The wallet is rich, and whatever it signs is paid at the start of the stretch.
  t.mock.method(chain, "beatNow", () => headers[0]!.beat);
  t.mock.method(chain, "slotNow", () => Math.floor(headers[0]!.beat / chain.genesis.blocks_per_slot));
  let nonce = 0;
  const account = () => ({ address: wallet.address, balance: "1000000", nonce: String(nonce) });
  client.account = async () =>
    ({ account: account(), finality: { header: { beat: chain.beatNow() } } }) as any;
  client.leastFee = async () => 1n;
  client.sendAll = async (transfers, onReceipt) =>
    transfers.forEach(({ transfer }) => (nonce++, onReceipt({ ...receipt, transfer })));

  const queue = await Withdrawals.open(client, wallet, folder, { maxFee: 1000n });
  const order = { id: "a", to: walletOf(1).address, amount: "5" };
  const { finality } = await queue.pay(order, { signal: AbortSignal.timeout(timeoutMs) });
  assert.deepEqual(finality, receipt.finality);
  const entries = readdirSync(folder).filter((name) => /^\d+$/.test(name));
  const bytes = entries.reduce((sum, name) => sum + readFileSync(join(folder, name)).length, 0);
  assert.ok(bytes < 20_000, `the journal has ${bytes} bytes`);
});
