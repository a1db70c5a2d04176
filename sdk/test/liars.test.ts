// The client against nodes that lie, with genuine proofs of the wrong things.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { isDeepStrictEqual } from "node:util";

import { Client, type FeedBlock, Forked, Invalid, parseJson } from "../src/index.js";
import { verifyFeedBlock, verifyReceipt } from "../src/index.js";
import { Nodes } from "../src/nodes.js";
import { node } from "./node.js";
import { chain, pinned, walletOf } from "./pinned.js";

const NO_EVIDENCE = { "/v1/evidence": { code: "not_found" } };

test("a paid transfer is reported paid, whatever the first nodes say", async (t) => {
  const receipt = pinned("a tagged transfer");
  const urls = await Promise.all([
    node(t, { "/": null }),
    node(t, { "/": { status: "pending" } }),
    node(t, { "/": { status: "finalized", receipt: pinned("a leaf with no partner") } }),
    node(t, { "/v1/transfers": { status: "expired" }, "/v1/failures": pinned("expired") }),
    node(t, { "/": { code: "nonce_used", message: "", retry: false } }),
    node(t, { "/": { status: "finalized", receipt } }),
  ]);
  assert.deepEqual(await new Client(chain, urls).send(walletOf(0).sign(receipt.transfer)), {
    paid: true,
    receipt,
  });
});

test("a replaced transfer is proved failed by a node that lacks old blocks, before it has expired", async (t) => {
  t.mock.method(chain, "slotNow", () => 0);
  const proof = pinned("replaced");
  const refusal = { code: "history_unavailable", message: "", retry: true };
  const client = new Client(chain, [await node(t, { "/v1/transfers": refusal, "/v1/failures": proof })]);
  const settlement = await client.send(walletOf(0).sign(proof.transfer), {
    lastRound: AbortSignal.abort(),
  });
  assert.deepEqual(settlement, { paid: false, proof });
});

test("a node that denies an account costs the payer the opening fee, and no more", async (t) => {
  const proof = pinned("a new wallet");
  const feeAt = async (to: string, ...answers: unknown[]) => {
    const client = new Client(chain, await Promise.all(answers.map((answer) => node(t, { "/": answer }))));
    const payment = { to, amount: "5", nonce: "0", last_valid_slot: 9 };
    return (await client.sign(walletOf(0), payment)).transfer.fee;
  };
  const denial = { code: "not_found", message: "", retry: true, fees: { least: "999", opening: "999" } };
  assert.equal(await feeAt(proof.account.address, proof), "1");
  assert.equal(await feeAt(proof.account.address, denial), "11");
  assert.equal(await feeAt(walletOf(9).address, proof, denial), "11");
});

test("no node can hide, repeat or skip a deposit, or hold the client up", async (t) => {
  const feed = (proof: unknown) => node(t, { "/v1/feed": proof });
  const urls = await Promise.all([
    node(t, {}),
    feed({ blocks: [] }),
    ...["a transfer is hidden", "a block is skipped", "a block is repeated", "three blocks"]
      .map(pinned)
      .map(feed),
  ]);
  const amounts = [];
  const client = new Client(chain, urls, { timeoutMs: 0 });
  for await (const { deposits, cursor } of client.deposits(walletOf(1).address, chain.firstCursor)) {
    amounts.push(deposits.map((deposit) => deposit.amount));
    if (cursor.height === 3) break;
  }
  assert.deepEqual(amounts, [[5n], [7n], []]);
});

test("only genuine evidence of a fork stops the client", async (t) => {
  const halted = (about: string) =>
    node(t, { "/v1/evidence": pinned(about), "/": { code: "halted", message: "", retry: false } });
  const urls = await Promise.all(["a culprit too many", "a fork by double vote"].map(halted));
  const next = new Client(chain, urls).blocks(chain.firstCursor).next();
  await assert.rejects(next, (error) => error instanceof Forked && error.verdict.culprits.join() === "1,2");
});

test("a call ends when its signal aborts", async (t) => {
  const client = new Client(chain, [await node(t, {})]);
  await assert.rejects(client.account(walletOf(0).address, { signal: AbortSignal.timeout(50) }), {
    name: "TimeoutError",
  });
});

/** Puts the pinned blocks far behind the clock, and lets no turn take any time. */
function farBehind(t: TestContext): void {
  t.mock.method(chain, "slotNow", () => 1000);
  t.mock.method(performance, "now", () => 0);
}

async function heightsFrom(client: Client): Promise<number[]> {
  const heights = [];
  for await (const { cursor } of client.blocks(chain.firstCursor)) {
    if (heights.push(cursor.height) === 3) break;
  }
  return heights;
}

/** The pinned blocks, each proved final through all that follow it. */
function padded() {
  const blocks: FeedBlock[] = pinned("three blocks").blocks;
  const [headers, last] = [blocks.map(({ finality }) => finality.header), blocks.at(-1) as FeedBlock];
  const pad = (block: FeedBlock, at: number) => ({
    ...block,
    finality: { ...last.finality, header: block.finality.header, descendants: headers.slice(at + 1) },
    justification: last.justification,
  });
  return { blocks: blocks.map(pad), lastHeader: last.finality.header };
}

test("a feed that is behind stays with a node that gains on the clock", async (t) => {
  farBehind(t);
  const blocks: FeedBlock[] = pinned("three blocks").blocks;
  const pages = blocks.map((block, after) => [`/v1/feed?after=${after}`, { blocks: [block] }]);
  const urls = await Promise.all([
    node(t, { ...Object.fromEntries(pages), "/v1/handovers": { handovers: [] } }),
    node(t, { "/": null }),
  ]);
  const onTrouble = t.mock.fn();
  assert.deepEqual(await heightsFrom(new Client(chain, urls, { onTrouble })), [1, 2, 3]);
  assert.equal(onTrouble.mock.callCount(), 0);
});

test("a header's certificate is checked once, however many proofs it pads", async (t) => {
  const { blocks, lastHeader } = padded();
  const checks = t.mock.method(chain, "checkQuorum").mock;
  assert.deepEqual(
    await heightsFrom(new Client(chain, [await node(t, { ...NO_EVIDENCE, "/": { blocks } })])),
    [1, 2, 3],
  );
  const repeats = checks.calls.filter((call) =>
    isDeepStrictEqual(call.arguments[0], lastHeader.parent_certificate),
  );
  assert.equal(repeats.length, 1);
});

test("a feed ends when its signal aborts, within a page and within a long proof", async (t) => {
  const client = new Client(chain, [await node(t, { ...NO_EVIDENCE, "/": { blocks: padded().blocks } })]);
  const [inPage, inProof] = [new AbortController(), new AbortController()];
  const feed = client.blocks(chain.firstCursor, inPage);
  await feed.next();
  inPage.abort();
  await assert.rejects(feed.next(), { name: "AbortError" });

  const checks = t.mock.method(chain, "checkQuorum", () => inProof.abort()).mock;
  await assert.rejects(client.blocks(chain.firstCursor, inProof).next(), { name: "AbortError" });
  assert.equal(checks.callCount(), 1);
});

test("the requests of a turn share one deadline", async (t) => {
  const url = await node(t, { "/": () => (t.mock.timers.tick(600), {}) });
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const late = await new Nodes(chain, [url], 1000).once(0, undefined, async (ask) => {
    await ask("/first");
    await assert.rejects(ask("/second"), /no answer within 1000 ms/);
    return true;
  });
  assert.equal(late, true);
});

test("a payer who has run out of patience gives up only after every node has had a turn", async (t) => {
  const receipt = pinned("a tagged transfer");
  const liar = await node(t, { "/": { status: "expired" } });
  const honest = await node(t, { "/": { status: "finalized", receipt } });
  const options = { lastRound: AbortSignal.abort(), signal: AbortSignal.timeout(300_000) };
  const send = (urls: string[]) => new Client(chain, urls).send(walletOf(0).sign(receipt.transfer), options);
  assert.equal((await send([liar, liar, honest])).paid, true);
  await assert.rejects(send([liar, liar]), { name: "AbortError" });
});

test("JSON that would swell in memory is refused before it is parsed", (t) => {
  const parses = t.mock.method(JSON, "parse").mock;
  const deep = "[".repeat(100) + "]".repeat(100);
  for (const text of [deep, `[${"{},".repeat(2000)}0]`, `[${"0,".repeat(10_000)}0]`]) {
    assert.throws(() => parseJson(text), Invalid);
  }
  assert.equal(parses.callCount(), 0);
  const inString = { text: `\\"${deep}` };
  assert.deepEqual(parseJson(JSON.stringify(inString)), inString);
});

test("a feed yields no page after another node has proof of a fork, though its own node keeps up", async (t) => {
  const nowMs = Date.now();
  t.mock.method(Date, "now", () => nowMs);
  // No grace ends, however slow the machine.
  const later = globalThis.setTimeout;
  t.mock.method(globalThis, "setTimeout", (resume: () => void, ms = 0) =>
    later(resume, ms < 1000 ? ms : 300_000),
  );
  const blocks: FeedBlock[] = pinned("three blocks").blocks;
  const pages = blocks.map((block, after) => [`/v1/feed?after=${after}`, { blocks: [block] }]);
  const [finder, none] = [
    { "/v1/evidence": { charges: [] }, "/v1/status": { height: 0 }, "/v1/handovers": { handovers: [] } },
    { "/": { code: "not_found" } },
  ];
  const urls = await Promise.all(
    [{ ...Object.fromEntries(pages), ...none }, { "/": { charges: [] } }, finder].map((it) => node(t, it)),
  );
  const feed = new Client(chain, urls).blocks(chain.firstCursor);
  t.after(() => feed.return(undefined));
  await feed.next();
  finder["/v1/evidence"] = pinned("a fork by double vote");
  await assert.rejects(feed.next(), Forked);
});

test("JSON with long field names, or with many, is refused before it is parsed", (t) => {
  const parses = t.mock.method(JSON, "parse").mock;
  const many = Array.from({ length: 300 }, (_, at) => `"a field's name ${at}":0`);
  for (const text of [`{"${"a".repeat(200)}":0}`, `{${many}}`]) assert.throws(() => parseJson(text), Invalid);
  assert.equal(parses.callCount(), 0);
});

test("a node's word raises the fee only for a payer who sets a limit, and only up to it", async (t) => {
  const proof = pinned("a new wallet");
  const payment = { to: proof.account.address, amount: "5", nonce: "0", last_valid_slot: 9 };
  const feeAt = async (fee_now: string, maxFee?: bigint) => {
    const client = new Client(chain, [await node(t, { "/v1/status": { fee_now }, "/": proof })]);
    return (await client.sign(walletOf(0), payment, { maxFee })).transfer.fee;
  };
  const fees = [await feeAt("40"), await feeAt("40", 50n), await feeAt("40", 30n), await feeAt("0", 30n)];
  assert.deepEqual(fees, ["1", "40", "30", "1"]);
});

test("a false proof costs little to refuse, however long it is", () => {
  const [receipt, block] = [pinned("final through a descendant"), pinned("three blocks").blocks[0]];
  let reads = 0;
  const counted = (item: unknown) =>
    new Proxy(new Array(10_000).fill(item), { get: (items, key) => (reads++, Reflect.get(items, key)) });
  const watched = (item: object) =>
    new Array(10_000).fill(new Proxy(item, { ownKeys: (it) => (reads++, Reflect.ownKeys(it)) }));
  const finality = { ...receipt.finality, descendants: watched(receipt.finality.descendants[0]) };
  for (const verify of [
    () => verifyReceipt(chain, { ...receipt, path: counted(chain.id) }),
    () => verifyReceipt(chain, { ...receipt, finality }),
    () => verifyFeedBlock(chain, chain.firstCursor, { ...block, transfers: watched(block.transfers[0]) }),
  ]) {
    reads = 0;
    assert.throws(verify, Invalid);
    assert.ok(reads < 20, `${reads} items were read`);
  }
  const certificate = { ...receipt.finality.certificate, signers: "00".repeat(257) };
  assert.throws(
    () => verifyReceipt(chain, { ...receipt, finality: { ...receipt.finality, certificate } }),
    /at most 256 bytes/,
  );
});

test("nodes that hang delay a feed's start by one short wait, and not until they time out", async (t) => {
  const honest = await node(t, { "/v1/feed": pinned("three blocks"), "/": { code: "not_found" } });
  for (const place of [0, 2]) {
    const urls = (await Promise.all([node(t, {}), node(t, {})])).toSpliced(place, 0, honest);
    const feed = new Client(chain, urls, { timeoutMs: 3_600_000 }).blocks(chain.firstCursor, {
      signal: AbortSignal.timeout(300_000),
    });
    assert.equal((await feed.next()).value.cursor.height, 1);
    await feed.return(undefined);
  }
});
