// The feed, when the chain has forked. crates/node/tests/private_fork.rs does the same with real nodes.

import assert from "node:assert/strict";
import type { IncomingMessage } from "node:http";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { checkpointOf, linkOf } from "../src/header.js";
import { Client, type Cursor, type FeedBlock, Forked, verifyFeedBlock } from "../src/index.js";
import { node, query } from "./node.js";
import { chain, pinned } from "./pinned.js";

const NOT_FOUND = { code: "not_found", message: "", retry: true };

/** Blocks of these rounds from the genesis on, or above a height, whose signatures the test's chain takes on trust. */
function branch(t: TestContext, rounds: number[], above = 0): FeedBlock[] {
  t.mock.method(chain, "checkSignature", () => {});
  const model: FeedBlock = pinned("three blocks").blocks[0];
  const blocks: FeedBlock[] = [];
  for (const round of rounds) {
    const last = blocks.at(-1);
    const header = {
      ...model.finality.header,
      round,
      beat: 4 * round + 3,
      height: above + blocks.length + 1,
      parent: last ? checkpointOf(last.finality.header) : chain.origin,
      parent_certificate: last?.justification,
    };
    const vote = { kind: "finalize" as const, target: checkpointOf(header) };
    const finality = { header, descendants: [], certificate: { ...model.justification, vote } };
    blocks.push({ ...model, finality, justification: { ...model.justification, vote: linkOf(header) } });
  }
  return blocks;
}

/** As an exchange would read it back from its database. */
function cursorAfter(blocks: FeedBlock[]): Cursor {
  const step = (cursor: Cursor, block: FeedBlock) => verifyFeedBlock(chain, cursor, block).cursor;
  return JSON.parse(JSON.stringify(blocks.reduce(step, chain.firstCursor)));
}

/** An honest node of one branch. It notes the evidence that it is handed. */
function holder(blocks: FeedBlock[], handed: unknown[]) {
  return {
    "/v1/feed": (request: IncomingMessage) => ({ blocks: blocks.slice(query(request, "after")) }),
    "/v1/blocks/": ({ url }: IncomingMessage) => blocks[Number(url?.split("/").at(-1)) - 1] ?? NOT_FOUND,
    "/v1/evidence": async (request: IncomingMessage) =>
      request.method === "POST" ? { halted: handed.push(await json(request)) > 0 } : NOT_FOUND,
  };
}

async function provedFork(urls: string[], cursor: Cursor): Promise<Forked> {
  const feed = new Client(chain, urls).blocks(cursor, { signal: AbortSignal.timeout(300_000) });
  const error = await feed.next().catch((error) => error);
  assert.ok(error instanceof Forked && error.verdict.fork, String(error));
  return error;
}

const run = (count: number, step: number) => Array.from({ length: count }, (_, at) => step * (at + 1));

test("a feed that credited a private branch searches the real one, and hands in the evidence", async (t) => {
  const cases = [
    { credited: [1, 2], real: [1, 3, 4] },
    { credited: run(40, 1), real: run(41, 7) },
    { credited: run(5, 7), real: run(60, 1) },
  ];
  for (const { credited, real } of cases) {
    const handed: unknown[] = [];
    const urls = await Promise.all([0, 1].map(() => node(t, holder(branch(t, real), handed))));
    const { evidence } = await provedFork(urls, cursorAfter(branch(t, credited)));
    assert.deepEqual(handed, [evidence, evidence]);
  }
});

test("a feed that glimpses an older private branch searches its own", async (t) => {
  const [real, handed] = [branch(t, run(12, 7)), [] as unknown[]];
  const liar = await node(t, { "/v1/feed": { blocks: branch(t, run(11, 1)).slice(10) }, "/": NOT_FOUND });
  await provedFork([liar, await node(t, holder(real, handed))], cursorAfter(real.slice(0, 10)));
  assert.equal(handed.length, 1);
});

/** What the loop of the guide saves next. */
async function nextSaved(urls: string[], cursor: Cursor): Promise<Cursor> {
  const { to } = pinned("three blocks").blocks[0].transfers[0];
  for await (const step of new Client(chain, urls, { onTrouble() {} }).deposits(to, cursor, {
    signal: AbortSignal.timeout(60_000),
  })) {
    assert.deepEqual([step.deposits, step.internal, step.cursor.height], [[], [], cursor.height]);
    return JSON.parse(JSON.stringify(step.cursor));
  }
  assert.fail("a feed has no end");
}

test("B510: a feed that is killed while it searches goes on with that, though the other branch is gone", async (t) => {
  const [real, handed] = [branch(t, run(12, 7)), [] as unknown[]];
  const liar = await node(t, { "/v1/feed": { blocks: branch(t, run(11, 1)).slice(10) }, "/": NOT_FOUND });
  const saved = await nextSaved([liar], cursorAfter(real.slice(0, 10)));
  await provedFork([await node(t, holder(real, handed))], saved);
  assert.equal(handed.length, 1);
});

test("B510: after Forked a new feed credits nothing, though no node shows the evidence again", async (t) => {
  const halted = await node(t, { "/v1/evidence": pinned("a fork by double vote"), "/": { code: "halted" } });
  let saved = chain.firstCursor;
  const onFork = (cursor: Cursor) => void (saved = JSON.parse(JSON.stringify(cursor)));
  await assert.rejects(new Client(chain, [halted]).blocks(saved, { onFork }).next(), Forked);

  const url = await node(t, {
    ...holder(pinned("three blocks").blocks, []),
    "/v1/handovers": { handovers: [] },
  });
  await provedFork([url], saved);
  await provedFork([url, halted], saved);
});

test("a block that follows the cursor but leaves the branch that finalized it is a fork", async (t) => {
  const [[first, ours], theirs] = [branch(t, [1, 2]), branch(t, [1, 3])];
  const finality = {
    ...ours!.finality,
    header: first!.finality.header,
    descendants: [ours!.finality.header],
  };
  await provedFork([await node(t, holder(theirs, []))], cursorAfter([{ ...ours!, finality }]));
});

test("B91: a feed credits no block that leaves the branch of a proof that it has checked", async (t) => {
  const ours = branch(t, [1, 2, 4, 6]);
  const [header, ...descendants] = ours.map(({ finality }) => finality.header);
  const first = { ...ours[3]!, finality: { ...ours[3]!.finality, header: header!, descendants } };
  const cases = [
    // The cursor's two certificates are of round 6, or else of round 2, and conflict with none in the next block.
    { start: chain.firstCursor, rounds: [1, 3] },
    { start: chain.firstCursor, rounds: [1, 2, 3] },
    // A feed that starts anew has only those, so it takes the link that jumps over them.
    { start: cursorAfter([first]), rounds: [1, 3, 7] },
  ];
  for (const { start, rounds } of cases) {
    const handed: unknown[] = [];
    const url = await node(t, holder([first, ...branch(t, rounds).slice(1)], handed));
    const feed = async () => {
      for await (const { cursor } of new Client(chain, [url]).blocks(start))
        assert.ok(cursor.height < rounds.length, "it has credited the block that proves the fork");
    };
    await assert.rejects(feed, (error) => error instanceof Forked || assert.ifError(error));
    assert.equal(handed.length, 1);
  }
});

test("B91: nor does it forget that proof's end, however often it starts anew", async (t) => {
  const blockOf = (rounds: number[], at: number) => {
    const blocks = branch(t, rounds);
    const [header, ...descendants] = blocks.slice(at).map(({ finality }) => finality.header);
    return { ...blocks.at(-1)!, finality: { ...blocks.at(-1)!.finality, header: header!, descendants } };
  };
  const first = blockOf([1, 2, 4, 6], 0);
  const cases = [
    { start: [[first], [blockOf([1, 3], 1)]], last: blockOf([1, 3, 7], 2) },
    { start: [[first, blockOf([1, 2], 1)], [blockOf([1, 2, 3], 2)]], last: blockOf([1, 2, 3, 7], 3) },
    {
      start: [[blockOf([1, 2, 3, 7, 9], 0)], [blockOf([1, 2, 4, 5], 1)], [blockOf([1, 2, 3], 2)]],
      last: blockOf([1, 2, 3, 7], 3),
    },
  ];
  for (const { start, last } of cases) {
    let cursor = chain.firstCursor;
    const nodeWith = (blocks: FeedBlock[]) => node(t, { "/v1/feed": { blocks }, "/": NOT_FOUND });
    for (const blocks of start)
      for await (const step of new Client(chain, [await nodeWith(blocks)]).blocks(cursor)) {
        cursor = JSON.parse(JSON.stringify(step.cursor));
        if (cursor.height === blocks.at(-1)!.finality.header.height) break;
      }
    await provedFork([await nodeWith([last])], cursor);
  }
});

test("B98: a feed leaves a node that doles out blocks from its clock's future", async (t) => {
  t.mock.method(chain, "slotNow", () => 0);
  const blocks = branch(t, [100, 101, 102]);
  const dole = t.mock.fn((request: IncomingMessage) =>
    sleep(chain.beatMs, { blocks: [blocks[query(request, "after")]] }),
  );
  const urls = [await node(t, { "/v1/feed": dole, "/": NOT_FOUND }), await node(t, holder(blocks, []))];
  for await (const { cursor } of new Client(chain, urls).blocks(chain.firstCursor))
    if (cursor.height === blocks.length) break;
  assert.ok(dole.mock.callCount() < blocks.length);
});

test("no block is yielded until every node has been asked for evidence, at the start and after a rest", async (t) => {
  let [nowMs, evidence] = [Date.now(), pinned("a fork by double vote")];
  t.mock.method(Date, "now", () => nowMs);
  const urls = await Promise.all([
    node(t, { "/v1/feed": pinned("three blocks"), "/": NOT_FOUND }),
    node(t, { "/": NOT_FOUND }),
    node(t, { "/": () => sleep(1000, evidence) }),
  ]);
  await provedFork(urls, chain.firstCursor);

  evidence = NOT_FOUND;
  const feed = new Client(chain, urls).blocks(chain.firstCursor);
  await feed.next();
  [nowMs, evidence] = [nowMs + 3_600_000, pinned("a fork by double vote")];
  await assert.rejects(feed.next(), Forked);
});

const showing = (t: TestContext, blocks: FeedBlock[], handed: unknown[], changes = {}) => {
  const [headers, routes] = [blocks.map(({ finality }) => finality.header), holder(blocks, handed)];
  const numberIn = ({ url }: IncomingMessage) => parseInt(url!.split("/")[3]!);
  return node(t, {
    ...routes,
    "/v1/status": { height: blocks.length },
    "/v1/handovers": { handovers: [] },
    "/v1/blocks/": (request: IncomingMessage) =>
      request.url!.includes("summary")
        ? { header: headers[numberIn(request) - 1] }
        : routes["/v1/blocks/"](request),
    "/v1/headers/": (request: IncomingMessage) => {
      const end = headers.findIndex(({ round }) => round === numberIn(request)) + 1;
      return end > 0 ? { headers: headers.slice(query(request, "after"), end).slice(-256) } : NOT_FOUND;
    },
    ...changes,
  });
};

test("B728: a feed credits nothing of a branch while another node shows another, longer or shorter", async (t) => {
  const served = branch(t, run(8, 2));
  for (const [rounds, start] of [
    [run(20, 1), 0],
    [run(20, 3), 0],
    [run(4, 7), 0],
    [run(4, 7), 6],
  ] as const) {
    const handed: unknown[] = [];
    await provedFork(
      [await showing(t, served, []), await showing(t, branch(t, rounds), handed)],
      cursorAfter(served.slice(0, start)),
    );
    assert.equal(handed.length, 1);
  }
  const urls = [await showing(t, served, []), await showing(t, served.slice(0, 3), [])];
  for await (const { cursor } of new Client(chain, urls).blocks(cursorAfter(served.slice(0, 6))))
    if (cursor.height === 8) break;
});

test("B882: a page is compared with the node that the feed is about to turn to", async (t) => {
  const blocks = branch(t, [2]);
  t.mock.method(chain, "slotNow", () => 1000);
  // Slower than the chain, so the feed leaves this node.
  const slow = await showing(t, blocks, [], { "/v1/feed": () => sleep(2500, { blocks }) });
  await provedFork([slow, await showing(t, branch(t, [1, 3]), [])], chain.firstCursor);
});

test("B881: a watch stops while another node shows another branch", async (t) => {
  const blocks = branch(t, [1, 2]);
  const balances = { "/v1/balances": { accounts: [], finality: blocks[1]!.finality } };
  const urls = [await showing(t, blocks, [], balances), await showing(t, branch(t, [1, 3]), [])];
  const watch = new Client(chain, urls).watch([pinned("a tagged transfer").transfer.to], { after: 2 });
  await assert.rejects(watch.next(), Forked);
});

test("B880: a server that lies about its past hides no branch that ends below the cursor", async (t) => {
  const [served, other] = [branch(t, run(302, 2)), branch(t, run(4, 7))];
  const lie = { "/v1/blocks/": { header: other.at(-1)!.finality.header } };
  const [start, honest] = [cursorAfter(served.slice(0, 300)), await showing(t, other, [])];
  const balances = { "/v1/balances": { accounts: [], finality: served[299]!.finality } };
  for (const [changes, why] of [
    [lie, /forked/i],
    [{ ...lie, "/v1/headers/": NOT_FOUND }, /not_found/],
  ] as const)
    for (const isWatch of [false, true]) {
      const told = new AbortController();
      const onTrouble = (_: string, trouble: unknown) => why.test(String(trouble)) && told.abort(trouble);
      const urls = [await showing(t, served, [], { ...changes, ...balances }), honest];
      const [client, { signal }] = [new Client(chain, urls, { onTrouble }), told];
      const { to } = pinned("a tagged transfer").transfer;
      await assert.rejects(
        (isWatch ? client.watch([to], { after: 300, signal }) : client.blocks(start, { signal })).next(),
        why,
      );
    }
});

test("known_b880: a server that lies about its past hides a branch that ends 20,000 blocks earlier", async (t) => {
  const [served, other] = [branch(t, run(2, 2), 30_000), branch(t, run(4, 7))];
  const lie = {
    "/v1/feed": { blocks: served.slice(1) },
    "/v1/blocks/": { header: other.at(-1)!.finality.header },
  };
  const urls = [await showing(t, served, [], lie), await showing(t, other, [])];
  const feed = new Client(chain, urls).blocks({
    height: 30_001,
    checkpoint: checkpointOf(served[0]!.finality.header),
  });
  t.after(() => feed.return(undefined));
  assert.equal((await feed.next()).value.cursor.height, 30_002);
});
