// The client across handovers, by the pinned vectors. Their chain goes from 4 beats in a slot to 20.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import type { IncomingMessage } from "node:http";
import { Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { encode, ensure, hash } from "../src/encoding.js";
import { Account, type Cursor, type Handover, Terms } from "../src/formats.js";
import { Chain, Client, type FeedBlock, Forked, type Header, checkpointOf, linkOf } from "../src/index.js";
import { Nodes, chainOf, transferId, verifyEvidence, verifyFeed } from "../src/index.js";
import { verifyFailure, verifyReceipt, withCheckpoint } from "../src/index.js";
import { blockAt } from "../src/feed.js";
import { isSpent } from "../src/halting.js";
import { receiptsIn } from "../src/proofs.js";
import { finish } from "../src/steps.js";
import { type Sighting, notebooks } from "../src/sightings.js";
import { never, node, query } from "./node.js";
import { pinned, readVectors, vectors as first } from "./pinned.js";

const NOT_FOUND = { code: "not_found", message: "", retry: true };
const vectors = readVectors("vectors-handovers.json");
const chain = new Chain(vectors.genesis);
const saved = (about: string) => vectors.proofs.find((each: any) => each.about === about).proof;
const bare = (proof: unknown) =>
  JSON.parse(JSON.stringify(proof, (name, value) => (name === "handovers" ? undefined : value)));
const options = { signal: AbortSignal.timeout(300_000) };

/** It gives its handovers one to a page. */
function nodeWith(t: TestContext, handovers: unknown[], answers: Record<string, unknown>) {
  const page = (request: IncomingMessage) => ({
    handovers: handovers.slice(query(request, "after")).slice(0, 1),
  });
  return node(t, { ...answers, "/v1/handovers": page, "/": NOT_FOUND });
}

for (const { about, valid, proof } of vectors.proofs.filter((each: any) => each.kind === "receipt")) {
  // A client asks for no more than it needs.
  if (about === "a handover too many") continue;
  test(`B240: a receipt from a node, ${about}: ${valid ? "returned as it is saved" : "refused"}`, async (t) => {
    const answers = { "/v1/transfers": { status: "finalized", receipt: bare(proof) } };
    const [url, refused] = [await nodeWith(t, proof.handovers ?? [], answers), new AbortController()];
    const onTrouble = (_: string, why: any) => why.name === "Invalid" && refused.abort(why);
    const receipt = new Client(new Chain(vectors.genesis, { checkedId: chain.id }), [url], {
      onTrouble,
    }).receipt(transferId(proof.transfer), refused);
    if (valid) assert.deepEqual(await receipt, proof);
    else await assert.rejects(receipt, { name: "Invalid" });
  });
}

test("with a checkpoint, a receipt has only the later handovers, and verifies with that or a later one", async (t) => {
  const whole = saved("after every founder has left");
  const { handovers } = whole;
  const url = await nodeWith(t, handovers, {
    "/v1/transfers": { status: "finalized", receipt: bare(whole) },
  });
  const chains = [0, 1, 2].map((epoch) => withCheckpoint(chain, { handovers: handovers.slice(0, epoch) }));
  const receiptBy = (chain: Chain) => new Client(chain, [url]).receipt(transferId(whole.transfer), options);
  for (const [epoch, kept] of chains.entries()) {
    const receipt = await receiptBy(kept);
    assert.deepEqual(receipt, epoch < 2 ? { ...whole, handovers: handovers.slice(epoch) } : bare(whole));
    for (const later of chains.slice(epoch)) assert.equal(verifyReceipt(later, receipt), receipt);
    for (const earlier of chains.slice(0, epoch))
      assert.throws(() => verifyReceipt(earlier, receipt), /checkpoint/);
  }
  assert.deepEqual(await receiptBy(chain), whole);
  assert.throws(() => withCheckpoint(chain, vectors.genesis), /expected a checkpoint/);
  assert.throws(() => withCheckpoint(chain, { handovers: handovers.slice(1) }), { name: "Invalid" });
});

test("a checkpoint leaves saved proofs good, and evidence whole", async (t) => {
  const [evidence, failure] = [saved("a fork among newcomers"), saved("expired by the new calendar")];
  const kept = withCheckpoint(chain, { handovers: evidence.handovers });
  for (const proof of [failure, bare(failure)]) assert.equal(verifyFailure(kept, proof), proof);
  const url = await nodeWith(t, [], { "/v1/evidence": evidence, "/v1/feed": { code: "halted" } });
  const feed = new Client(kept, [url]).blocks(kept.firstCursor, options);
  assert.deepEqual((await feed.next().catch((error) => error)).evidence, evidence);
});

test("a proof whose handovers are not the checkpoint's is refused, though all are signed", (t) => {
  trustSignatures(t);
  const founded = new Chain(first.genesis);
  const [ours, theirs] = [branch(founded, [1, 2], 2), branch(founded, [1, 3], 3)];
  assert.equal(chainOf(founded, { handovers: theirs.handovers }).epoch.number, 1);
  const kept = withCheckpoint(founded, { handovers: ours.handovers });
  assert.throws(() => chainOf(kept, { handovers: theirs.handovers }), /not the checkpoint's/);
});

test("a failure is judged by its epoch's calendar, and minBeat by that of the client's chain", async (t) => {
  const proof = saved("expired by the new calendar");
  const { sender } = proof.reason;
  const url = await nodeWith(t, sender.handovers, {
    "/v1/transfers": { status: "expired" },
    "/v1/failures": bare(proof),
    "/v1/accounts": bare(sender),
  });
  const client = new Client(chain, [url]);
  assert.deepEqual(await client.send({ transfer: proof.transfer, signature: "" }, options), {
    paid: false,
    proof,
  });

  const { header } = sender.finality;
  const beat = Math.floor((header.beat * client.chainOf(header).beatMs) / chain.beatMs);
  assert.ok(beat + 1 < header.beat);
  assert.deepEqual(await client.account(sender.account.address, { ...options, minBeat: beat }), sender);
  const missed = new AbortController();
  const later = { signal: missed.signal, minBeat: beat + 1, onMiss: () => missed.abort() };
  await assert.rejects(client.account(sender.account.address, later), { name: "AbortError" });
});

const holding = (blocks: FeedBlock[]) => ({
  "/v1/feed": (request: IncomingMessage) => ({ blocks: blocks.slice(query(request, "after")) }),
  "/v1/blocks/": ({ url }: IncomingMessage) => blocks[Number(url?.split("/").at(-1)) - 1] ?? NOT_FOUND,
});

const withHeaders = (blocks: FeedBlock[]) => ({
  "/v1/headers/": (request: IncomingMessage) => ({
    headers: blocks
      .map(({ finality }) => finality.header)
      .filter(
        ({ height, round }) =>
          height > query(request, "after") && round <= parseInt(request.url!.split("/")[3]!),
      )
      .slice(-256),
  }),
});

test("a feed crosses handovers, and a new client resumes at each of its cursors", async (t) => {
  const page = saved("three epochs from the genesis");
  const url = await nodeWith(t, page.handovers, holding(page.blocks));
  const cursors = [chain.firstCursor];
  for await (const { cursor } of new Client(chain, [url]).blocks(chain.firstCursor, options))
    if (cursors.push(cursor) > page.blocks.length) break;
  assert.deepEqual(cursors.at(-1), verifyFeed(chain, page).cursor);
  for (const [height, cursor] of cursors.slice(0, -1).entries()) {
    const feed = new Client(chain, [url]).blocks(JSON.parse(JSON.stringify(cursor)), options);
    assert.deepEqual((await feed.next()).value.cursor, cursors[height + 1]);
    await feed.return(undefined);
  }
});

test("a fork in a later epoch stops the client, with evidence that needs only the genesis", async (t) => {
  const evidence = saved("a fork among newcomers");
  const url = await nodeWith(t, evidence.handovers, {
    "/v1/evidence": evidence,
    "/v1/feed": { code: "halted" },
  });
  const error = await new Client(chain, [url])
    .blocks(chain.firstCursor, options)
    .next()
    .catch((error) => error);
  assert.ok(error instanceof Forked);
  assert.deepEqual(verifyEvidence(chain, error.evidence), { culprits: [5, 8], fork: true });
});

const signatureUnder = (origin: string) => origin.repeat(3);

/** Any signature passes, unless `branch` made it under another origin. */
function trustSignatures(t: TestContext): void {
  // The chain is a day old, whatever the date.
  t.mock.method(Date, "now", () => first.genesis.start + 86_400_000 + Math.round(performance.now()));
  t.mock.method(
    Chain.prototype,
    "checkSignature",
    function (this: Chain, _: unknown, __: unknown, signature: string) {
      const origin = signature.slice(0, 64);
      ensure(
        signature !== signatureUnder(origin) || origin === this.origin.hash,
        "signed under another origin",
      );
    },
  );
}

/** Blocks of these rounds, whose signatures are taken on trust. That of round `closing` hands over. */
function branch(chain: Chain, rounds: number[], closing?: number, left: number[] = []) {
  const model: FeedBlock = pinned("three blocks").blocks[0];
  const [blocks, handovers, zeros] = [[] as FeedBlock[], [] as Handover[], "0".repeat(64)];
  const parameters = { ...chain.epoch.parameters, rules: 4 };
  const terms = { epoch: 1, previous_origin: chain.id, blocks: zeros, parameters, left, seated: [] };
  for (const round of rounds) {
    const [last, epoch] = [blocks.at(-1), handovers.length];
    const role =
      round === closing
        ? { kind: "closing" as const, terms: hash("tessel/terms", Terms, terms) }
        : { kind: "plain" as const };
    const header: Header = {
      ...model.finality.header,
      ...((epoch > 0 || round === closing) && { extension: { epoch, registry: zeros, role } }),
      round,
      proposer: epoch > 0 && left.includes(0) ? 3 : 0,
      beat: 4 * round + 3,
      height: blocks.length + 1,
      parent: last ? checkpointOf(last.finality.header) : chain.origin,
      parent_certificate: last?.finality.header.round === closing ? undefined : last?.justification,
    };
    const vote = { kind: "finalize" as const, target: checkpointOf(header) };
    const staying = left.reduce((bits, leaver) => bits ^ (1 << leaver), 0xf);
    const signature = signatureUnder(
      handovers[0] ? checkpointOf(handovers[0].finality.header).hash : chain.id,
    );
    const signed = {
      ...model.justification,
      signature,
      ...(epoch > 0 && { signers: `0${staying.toString(16)}` }),
    };
    const finality = { header, descendants: [], certificate: { ...signed, vote } };
    const justification = { ...signed, vote: linkOf(header) };
    blocks.push({ ...model, version: header.extension ? 4 : 3, finality, justification });
    if (round === closing) handovers.push({ finality, terms });
  }
  return { blocks, handovers };
}

test("a fork is proved though one branch has handed over since, or both have", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  for (const [ours, theirs] of [
    [undefined, 7],
    [4, undefined],
    [4, 7],
    [6, undefined],
  ]) {
    const [credited, real] = [branch(chain, [1, 2, 4, 6], ours), branch(chain, [1, 3, 7, 8, 9], theirs)];
    const handovers = ours === 4 ? { handovers: credited.handovers } : {};
    const { cursor } = verifyFeed(chain, { kind: "feed", blocks: credited.blocks, ...handovers });
    const urls = await Promise.all(
      [real, credited].map((each) => nodeWith(t, each.handovers, holding(each.blocks))),
    );
    const error = await new Client(chain, urls, { onTrouble() {} })
      .blocks(cursor, options)
      .next()
      .catch((error) => error);
    assert.ok(error instanceof Forked && verifyEvidence(chain, error.evidence).fork, String(error));
  }
});

test("B240: a client that holds one handover makes evidence of another", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const branches = [branch(chain, [1, 2, 4, 6], 4), branch(chain, [1, 3, 7, 8, 9], 7)];
  // The other node hands over only later, or the feed would stop at once.
  const withheld = branches[1]!.handovers.splice(0);
  const urls = await Promise.all(branches.map((each) => nodeWith(t, each.handovers, holding(each.blocks))));
  const feed = new Client(chain, urls, { onTrouble() {} }).blocks(chain.firstCursor, options);
  for (const block of branches[0]!.blocks)
    assert.equal((await feed.next()).value.cursor.checkpoint.round, block.finality.header.round);
  branches[1]!.handovers.push(...withheld);
  const error = await feed.next().catch((error) => error);
  assert.ok(error instanceof Forked && verifyEvidence(chain, error.evidence).fork, String(error));
});

test("a feed whose nodes show two handovers yields nothing, and proves the fork", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const branches = [branch(chain, [1, 2, 4, 6], 4), branch(chain, [1, 3, 7, 8, 9], 7)];
  const urls = await Promise.all(branches.map((each) => nodeOf(t, each)));
  await assert.rejects(
    new Client(chain, urls, { onTrouble() {} }).blocks(chain.firstCursor, options).next(),
    (error) => error instanceof Forked && verifyEvidence(chain, error.evidence).fork,
  );
});

test("B510: a fork that a cursor records is dropped once its signers prove retired", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const { blocks, handovers } = branch(chain, [1, 2, 4], 2, [1, 2, 3]);
  const client = new Client(chain, [await nodeWith(t, handovers, holding(blocks))]);
  const feed = client.blocks({ ...chain.firstCursor, forks: [{ epoch: 0, ends: [] }] }, options);
  const { cursor } = (await feed.next()).value;
  assert.deepEqual([cursor.height, cursor.forks], [1, undefined]);
  await feed.return(undefined);
});

test("retired keys stop no feed that resumes, with evidence, a block or a handover", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const real = branch(chain, [1, 2, 4, 6, 8], 2, [0, 1, 2]);
  const { cursor } = verifyFeed(chain, {
    kind: "feed",
    blocks: real.blocks.slice(0, 3),
    handovers: real.handovers,
  });
  const honest = await nodeWith(t, real.handovers, holding(real.blocks));
  const [onward, rival] = [branch(chain, [1, 3, 7, 8, 9]), branch(chain, [1, 3, 7, 8, 9], 7)];
  for (const liar of [
    await nodeWith(t, [], {
      "/v1/evidence": pinned("a fork by double vote"),
      "/v1/feed": { code: "halted" },
    }),
    await nodeWith(t, [], holding(onward.blocks)),
    await nodeWith(t, rival.handovers, holding(rival.blocks)),
  ]) {
    const feed = new Client(chain, [liar, honest], { onTrouble() {} }).blocks(cursor, options);
    assert.equal((await feed.next()).value.cursor.checkpoint.round, 6);
    await feed.return(undefined);
  }
});

test("a new client asks its other nodes whether a fork's signers are retired", async (t) => {
  trustSignatures(t);
  // Slots of a minute, so that a starved machine answers in time.
  const slow = new Chain({ ...first.genesis, slot_ms: 60_000 });
  const answers = { "/v1/evidence": { ...pinned("a fork by double vote"), chain: slow.id } };
  for (const left of [
    [1, 2],
    [1, 2, 3],
  ]) {
    const urls = [
      await nodeWith(t, [], answers),
      await nodeWith(t, branch(slow, [1], 1, left).handovers, {}),
    ];
    const fork = await new Nodes(slow, urls, 60_000).forkAt(0, options.signal, 60_000);
    assert.equal(fork instanceof Forked, left.length === 2);
  }
});

test("a client that is up to date takes no failure from retired keys, and a receipt only if its nonce is used", async (t) => {
  trustSignatures(t);
  const old = new Chain(first.genesis);
  const { blocks, handovers } = branch(old, [1, 2, 3, 4, 5, 6, 900, 901], 900, [1, 2, 3]);
  const [receipt, failure] = ["receipt", "failure"].map(
    (kind) => first.proofs.find((each: any) => each.valid && each.kind === kind).proof,
  );
  const outcomeAt = async (answers: Record<string, unknown>, { transfer }: any) => {
    const [url, refused] = [await nodeWith(t, [], answers), new AbortController()];
    const onTrouble = (_: string, why: any) => why.name === "Invalid" && refused.abort(why);
    return new Client(chainOf(old, { handovers }), [url], { onTrouble }).send(
      { transfer, signature: "" },
      refused,
    );
  };
  const paidBy = (nonce: number) => {
    const account = { address: receipt.transfer.from, balance: "0", nonce: String(nonce) };
    const root = createHash("sha256")
      .update(Uint8Array.of(0, ...encode(Account, account)))
      .digest("hex");
    const { finality } = structuredClone(blocks.at(-1)!);
    finality.header.state = { root, accounts: 1, burned: "0" };
    finality.certificate.vote.target = checkpointOf(finality.header);
    const proof = { kind: "balance", version: 4, account, number: 0, path: [], finality };
    return outcomeAt({ "/v1/transfers": { status: "finalized", receipt }, "/v1/accounts": proof }, receipt);
  };
  await assert.rejects(paidBy(Number(receipt.transfer.nonce)), /only retired keys/);
  assert.ok((await paidBy(Number(receipt.transfer.nonce) + 1)).paid);
  await assert.rejects(
    outcomeAt({ "/v1/transfers": { status: "expired" }, "/v1/failures": failure }, failure),
    /are retired/,
  );
});

/** Twenty blocks that are final only through two which trail the last, and then two blocks of the next epoch. */
function closedByTrailing(chain: Chain): ReturnType<typeof branch> {
  const { blocks, handovers } = branch(chain, [...Array.from({ length: 20 }, (_, at) => at + 1), 21, 22], 20);
  const [old, model] = [blocks.slice(0, 20), blocks[0]!.justification];
  const headers = old.map(({ finality }) => finality.header);
  for (let last = headers.at(-1)!; headers.length < 22; headers.push(last))
    last = {
      ...last,
      extension: { ...last.extension!, role: { kind: "trailing" } },
      body: { root: "0".repeat(64), bytes: 0 },
      transfers: 0,
      round: last.round + 1,
      beat: last.beat + 1,
      height: last.height + 1,
      parent: checkpointOf(last),
      parent_certificate: { ...model, vote: linkOf(last) },
    };
  const certificate = {
    ...model,
    vote: { kind: "finalize" as const, target: checkpointOf(headers.at(-1)!) },
  };
  for (const [at, block] of old.entries()) {
    block.finality = { header: headers[at]!, descendants: headers.slice(at + 1), certificate };
    block.justification = { ...model, vote: linkOf(headers.at(-1)!) };
  }
  return { blocks, handovers: [{ ...handovers[0]!, finality: old.at(-1)!.finality }] };
}

test("B659: a saved proof that ended in trailing headers is made whole, with no block's body", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const { blocks, handovers } = closedByTrailing(chain);
  const url = await nodeWith(t, handovers, withHeaders(blocks));
  for (const { finality } of [blocks[0]!, blocks[18]!, blocks[19]!]) {
    const refused = new AbortController();
    const onTrouble = (_: string, why: any) => why.name === "Invalid" && refused.abort(why);
    const whole = await new Client(chain, [url], { onTrouble }).whole(
      { ...finality, descendants: [] },
      refused,
    );
    assert.deepEqual(bare(whole), bare(finality));
  }
});

test("B660: a page that is spoiled after a handover leaves nothing behind", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const { blocks, handovers } = closedByTrailing(chain);
  let pages = 0;
  const url = await nodeWith(t, handovers, {
    "/v1/feed": () => ({ blocks: ++pages === 1 ? [...blocks, {}] : blocks }),
  });
  const refused = new AbortController();
  const onTrouble = (_: string, why: any) => pages > 1 && why.name === "Invalid" && refused.abort(why);
  for await (const { cursor } of new Client(chain, [url], { onTrouble }).blocks(chain.firstCursor, refused))
    if (cursor.height === blocks.length) break;
  assert.ok(pages > 1);
});

test("B1703: a proof that follows a handover in its page is checked once, though a turn fails", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const { blocks, handovers } = branch(chain, [1, 2, 3, 4, 5, 6], 1);
  const [closing, next, end] = [blocks[0]!, blocks[1]!, blocks.at(-1)!];
  const descendants = blocks.slice(2).map(({ finality }) => finality.header);
  const finality = { ...end.finality, header: next.finality.header, descendants };
  const page = [closing, { ...next, finality, justification: end.justification }];
  let pages = 0;
  // The spoiled end stands for the deadline, which also fails a turn only once the proof has been checked.
  const url = await nodeWith(t, handovers, {
    "/v1/feed": () => ({ blocks: ++pages === 1 ? [...page, {}] : page }),
  });
  const checks = t.mock.method(Chain.prototype, "checkQuorum").mock;
  const client = new Client(chain, [url], { onTrouble() {} });
  for await (const { cursor } of client.blocks(chain.firstCursor, options)) if (cursor.height === 2) break;
  assert.ok(pages > 1);
  const rounds = checks.calls.map(({ arguments: [{ vote }] }) => vote.target.round);
  assert.deepEqual(
    rounds.filter((round) => round > 1 && round < 6),
    [2, 3, 4, 5],
  );
});

test("B622: a fee is that of the latest epoch, though the first node is behind", async (t) => {
  const { handovers } = saved("three epochs from the genesis");
  const client = new Client(chain, [await nodeWith(t, [], {}), await nodeWith(t, handovers, {})]);
  // No node's turn ends early, however slow the machine.
  const later = globalThis.setTimeout;
  t.mock.method(globalThis, "setTimeout", (resume: () => void, ms = 0) =>
    later(resume, ms < 500 ? ms : 300_000),
  );
  await client.leastFee(pinned("a new wallet").account.address, options);
  assert.equal(client.chainOf().epoch.number, handovers.length);
});

test("B729: the handover that a client holds convicts, though its branch is gone", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const [gone, real] = [branch(chain, [1, 2, 4, 6], 4), branch(chain, [1, 3, 7, 8, 9, 10], 8)];
  const { cursor } = verifyFeed(chain, { kind: "feed", ...gone });
  const told = new AbortController();
  const onTrouble = (_: string, why: unknown) => /lacks the block/.test(String(why)) && told.abort(why);
  const client = new Client(chainOf(chain, gone), [await nodeWith(t, real.handovers, holding(real.blocks))], {
    onTrouble,
  });
  await assert.rejects(client.blocks(cursor, told).next(), Forked);
});

test("B733: the cursor of another chain is not taken for a fork", async (t) => {
  const { cursor } = verifyFeed(chain, saved("three epochs from the genesis"));
  trustSignatures(t);
  const other = new Chain({ ...first.genesis, name: "other" });
  const { blocks } = branch(
    other,
    Array.from({ length: cursor.height + 2 }, (_, at) => at + 1),
  );
  const told = new AbortController();
  const onTrouble = (_: string, why: unknown) => /FORKED/.test(String(why)) && told.abort(why);
  const client = new Client(other, [await nodeWith(t, [], holding(blocks))], { onTrouble });
  const onDoubt = ({ doubt, ...rest }: Cursor) => assert.deepEqual([doubt?.chain, rest], [other.id, cursor]);
  await assert.rejects(
    client.blocks(cursor, { signal: told.signal, onFork: onDoubt }).next(),
    /another chain/,
  );
  const onFork = () => assert.fail("a fork was recorded");
  for await (const _ of client.blocks(other.firstCursor, { ...options, onFork })) break;
});

const nodeOf = (t: TestContext, { blocks, handovers }: ReturnType<typeof branch>) =>
  nodeWith(t, handovers, { ...holding(blocks), ...withHeaders(blocks) });

test("B390: keys that have left forge no block for a new client with one honest node", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const honest = await nodeOf(t, branch(chain, [1, 2, 4, 6], 4, [0, 1, 2]));
  // The liar hides the handover, or forges another. Its block is within the true epoch, or beyond it.
  for (const [closing, height, why] of [
    [undefined, 2, /second past/],
    [undefined, 5, /later than the one that closed/],
    [7, 2, /different ends of epoch 0/],
  ] as const) {
    const liar = await nodeOf(t, branch(chain, [1, 3, 7, 8, 9], closing));
    const nodes = new Nodes(chain, [liar, honest], 300_000);
    await assert.rejects(
      nodes.withDeadline(0, t.signal, 300_000, (ask) => blockAt(height, ask)),
      why,
    );
  }
});

test("B390: a feed from the genesis keeps to the true past of a long epoch", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const real = branch(
    chain,
    Array.from({ length: 269 }, (_, at) => at + 2),
    269,
    [0, 1, 2],
  );
  const urls = [await nodeOf(t, branch(chain, [1, 3, 7])), await nodeOf(t, real)];
  for await (const { cursor } of new Client(chain, urls, { onTrouble() {} }).blocks(
    chain.firstCursor,
    options,
  )) {
    assert.deepEqual(cursor.checkpoint, checkpointOf(real.blocks[cursor.height - 1]!.finality.header));
    if (cursor.height === real.blocks.length) break;
  }
});

test("B721: a fork that rested on a cursor's word stops the feed that shows the cursor to be of this chain", async (t) => {
  trustSignatures(t);
  const [chain, notes] = [new Chain(first.genesis), new Map<string, Sighting>()];
  notebooks.set(chain, { read: () => [...notes], write: notes.set.bind(notes), remove() {} });
  const [ours, theirs] = [branch(chain, [1, 2, 4, 6], 2), branch(chain, [1, 3, 7, 8], 3)];
  const { cursor } = verifyFeed(chain, { kind: "feed", ...ours, blocks: ours.blocks.slice(0, 3) });
  for (const shown of [theirs, ours]) {
    const told = new AbortController();
    const onTrouble = (_: string, why: unknown) => /FORKED/.test(String(why)) && told.abort(why);
    await assert.rejects(
      new Client(chain, [await nodeOf(t, shown)], { onTrouble }).blocks(cursor, told).next(),
      /forked/i,
    );
  }
});

/** A program's run up to its first block or trouble. Gives the cursor that it saved last, and what stopped it. */
async function runOnce(
  chain: Chain,
  url: string,
  cursor: Cursor,
): Promise<{ cursor: Cursor; why?: unknown }> {
  const told = new AbortController();
  const onFork = (forked: Cursor) => void (cursor = JSON.parse(JSON.stringify(forked)));
  const client = new Client(chain, [url], {
    onTrouble: (_, why) => /another origin/.test(String(why)) || told.abort(why),
  });
  try {
    for await (const step of client.blocks(cursor, { signal: told.signal, onFork }))
      return { cursor: step.cursor };
  } catch (why) {
    return { cursor, why };
  }
  assert.fail("a feed has no end");
}

/** The chain for a new user, whose notes last if they are `kept`. */
function newUser(kept: boolean): Chain {
  const [chain, notes] = [new Chain(first.genesis), new Map<string, Sighting>()];
  const write = (name: string, note: Sighting) =>
    void (kept && notes.set(name, JSON.parse(JSON.stringify(note))));
  notebooks.set(chain, { read: () => [...notes], write, remove: (name) => void notes.delete(name) });
  return chain;
}

function cursorsOf(chain: Chain, { blocks, handovers }: ReturnType<typeof branch>): Cursor[] {
  return blocks.map(({ finality }, at) => {
    const page = { kind: "feed", blocks: blocks.slice(0, at + 1) };
    return verifyFeed(chain, finality.header.extension?.epoch ? { ...page, handovers } : page).cursor;
  });
}

test("B890: a wrong cursor stops no other feed, nor itself once it is mended", async (t) => {
  trustSignatures(t);
  const real = branch(newUser(false), [1, 2, 4, 6, 7, 8, 9, 11], 6);
  const [cursors, url] = [cursorsOf(newUser(false), real), await nodeOf(t, real)];
  // This one does not show the header that gives the mistake away.
  const curt = await nodeWith(t, real.handovers, holding(real.blocks));
  for (const right of [cursors[1]!, cursors[3]!, cursors[5]!]) {
    const { height, checkpoint, epoch } = right;
    const slips = [
      ...[height - 1, height + 1, 0, 7].map((height) => ({ height })),
      { epoch: epoch ? undefined : cursors[3]!.epoch },
      { checkpoint: { ...checkpoint, hash: "1".repeat(64) } },
    ];
    const check = async (slip: Partial<Cursor>, shown: string) => {
      const chain = newUser(true);
      const { cursor, why } = await runOnce(chain, shown, { ...right, ...slip });
      assert.ok(why);
      if (shown === url && "height" in slip) {
        assert.match(String(why), /not that of its checkpoint/);
        assert.deepEqual(cursor, { ...right, ...slip });
      }
      for (const start of [cursors[0]!, { ...cursor, epoch, ...right }])
        assert.deepEqual(await runOnce(chain, url, start), { cursor: cursors[start.height] });
    };
    await Promise.all(slips.flatMap((slip) => [check(slip, url), check(slip, curt)]));
  }
});

test("B890: a fork against a true cursor stops the user's other feeds", async (t) => {
  trustSignatures(t);
  const chain = newUser(true);
  const [ours, theirs] = [branch(chain, [1, 7, 8, 9]), branch(chain, [1, 2, 3, 4])];
  const cursors = cursorsOf(chain, ours);
  const liar = await nodeWith(t, [], { "/v1/feed": holding(theirs.blocks)["/v1/feed"] });
  assert.match(String((await runOnce(chain, liar, cursors[2]!)).why), /FORKED/);
  assert.ok((await runOnce(chain, await nodeOf(t, ours), cursors[0]!)).why instanceof Forked);
});

test("B792: a fork that rests on a cursor's word travels in it, and stops it on that chain alone", async (t) => {
  trustSignatures(t);
  const [chain, other] = [newUser(false), new Chain({ ...first.genesis, name: "other" })];
  const ours = branch(chain, [1, 2, 4, 6], 2);
  const [cursors, own] = [cursorsOf(chain, ours), await nodeOf(t, ours)];
  for (const start of cursors.slice(1, 3))
    for (const shown of [chain, other]) {
      const { cursor } = await runOnce(shown, await nodeOf(t, branch(shown, [1, 3, 7, 8], 3)), start);
      const later = await runOnce(chain, own, cursor);
      if (shown === chain) assert.match(String(later.why), /forked/i);
      else assert.deepEqual(later, { cursor: cursors[start.height] });
    }
});

test("B889: a hung node gets one turn, is named, and keeps no program alive", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const urls = [await nodeOf(t, branch(chain, [1, 2, 4], 2)), await node(t, {})];
  const unrefs = t.mock.method(Socket.prototype, "unref");
  // A starved machine may need more than one try.
  for (let [tries, tookMs] = [1, Infinity]; tookMs >= 8000; tries++) {
    assert.ok(tries <= 10, "the first proof always waits for two turns");
    const [named, startMs] = [[] as string[], performance.now()];
    await new Nodes(chain, urls, 300_000, (url) => named.push(url)).panel.agree(t.signal);
    tookMs = performance.now() - startMs;
    assert.ok(named.includes(urls[1]!));
  }
  assert.ok(unrefs.mock.calls.some((call) => urls[1]!.endsWith(`:${(call.this as Socket).remotePort}`)));
});

test("B976: a node that fails slowly rests, and one that was silent long ago is waited for", async (t) => {
  trustSignatures(t);
  const [chain, realNow] = [new Chain(first.genesis), performance.now.bind(performance)];
  const nodes = new Nodes(chain, ["http://one.test", "http://two.test"], 300_000, () => {});
  let [skippedMs, fail] = [0, () => {}];
  const answer = t.mock.fn((): Promise<unknown> => Promise.reject((skippedMs += 900)));
  t.mock.method(performance, "now", () => realNow() + skippedMs);
  t.mock.method(nodes, "withDeadline", async (node: number) => (node === 0 ? { handovers: [] } : answer()));
  const agreeAfter = (ms: number) => ((skippedMs += ms), nodes.panel.agree(t.signal));
  await agreeAfter(0);
  const before = answer.mock.callCount();
  await agreeAfter(2000);
  assert.equal(answer.mock.callCount(), before);

  answer.mock.mockImplementation(() => new Promise((_, reject) => (fail = reject)));
  await agreeAfter(60_000);
  await sleep(0, fail());
  answer.mock.mockImplementation(() =>
    sleep(100, { handovers: branch(chain, [1], 1).handovers.slice(nodes.epochs.latest.epoch.number) }),
  );
  await agreeAfter(61_000);
  assert.equal(nodes.epochs.latest.epoch.number, 1);
});

test("B891: the nodes are asked about a page's old blocks together, and about none twice", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const real = branch(chain, [...Array.from({ length: 40 }, (_, at) => at + 1), 50, 51], 50, [0, 1, 2]);
  let [asked, open] = [0, () => {}];
  const together = new Promise<void>((resolve) => (open = resolve));
  const headers = async (request: IncomingMessage) => {
    // The hashes never come, and a node's word only once it has been asked for several.
    if (request.url!.startsWith("/v1/headers/50")) await never;
    if (++asked === 16) open();
    return together.then(() => withHeaders(real.blocks)["/v1/headers/"](request));
  };
  const urls = await Promise.all([0, 1].map(() => nodeWith(t, real.handovers, { "/v1/headers/": headers })));
  const [nodes, old] = [
    new Nodes(chain, urls, 300_000),
    real.blocks.slice(0, 40).map(({ finality }) => finality.header),
  ];
  for (const _ of [0, 1]) await nodes.withDeadline(0, t.signal, 300_000, (ask) => ask.confirm(...old));
  assert.equal(asked, 80);
});

test("B974: keys that have left prove a rival only in a block that hashes lead to", async (t) => {
  trustSignatures(t);
  const old = new Chain(first.genesis);
  const [real, forged] = [branch(old, [1, 2, 900, 901], 900, [1, 2, 3]), branch(old, [3])];
  for (const [{ blocks }, count] of [real, forged].flatMap((each) => [
    [each, 1] as const,
    [each, 2] as const,
  ])) {
    const [rival] = finish(receiptsIn(blocks[0]!, () => true));
    const transfer = { ...rival!.transfer, fee: "0" };
    const failure = {
      kind: "failure",
      version: 3,
      id: transferId(transfer),
      transfer,
      reason: { kind: "replaced", rival },
    };
    const answers = {
      "/v1/transfers": { status: "expired" },
      "/v1/failures": failure,
      ...withHeaders(real.blocks),
    };
    const [url, refused] = [await nodeWith(t, real.handovers, answers), new AbortController()];
    const onTrouble = (_: string, why: any) => why.name === "Invalid" && refused.abort(why);
    const client = new Client(chainOf(old, real), Array(count).fill(url), { onTrouble });
    const sent = client.send({ transfer, signature: "" }, refused);
    if (blocks === real.blocks) assert.deepEqual(await sent, { paid: false, proof: bare(failure) });
    else await assert.rejects(sent, /second past/);
  }
});

test("B1110: nodes that all vouch for a block of retired keys settle no lasting transfer", async (t) => {
  trustSignatures(t);
  const old = new Chain(first.genesis);
  const [real, forged] = [branch(old, [1, 2, 900, 901], 900, [1, 2, 3]), branch(old, [3])];
  const [rival] = finish(receiptsIn(forged.blocks[0]!, () => true));
  const transfer = { ...rival!.transfer, fee: "0" };
  const reason = { kind: "replaced", rival };
  const url = await nodeWith(t, real.handovers, {
    "/v1/transfers": { status: "expired" },
    "/v1/failures": { kind: "failure", version: 3, id: transferId(transfer), transfer, reason },
    "/v1/headers/3?": withHeaders(forged.blocks)["/v1/headers/"],
    // Its word for the forged block comes first.
    "/v1/headers/": (request: IncomingMessage) =>
      sleep(500, withHeaders(real.blocks)["/v1/headers/"](request)),
  });
  const refused = new AbortController();
  const onTrouble = (_: string, why: any) => why.name === "Invalid" && refused.abort(why);
  const client = new Client(chainOf(old, real), [url, url], { onTrouble });
  await assert.rejects(client.send({ transfer, signature: "" }, refused), /second past/);
});

test("B1110: retired keys cannot say that a lasting transfer was paid, though its nonce is used", async (t) => {
  trustSignatures(t);
  const old = new Chain(first.genesis);
  const real = branch(old, [1, 2, 900, 901], 900, [1, 2, 3]);
  const leafOf = (bytes: Uint8Array) =>
    createHash("sha256")
      .update(Uint8Array.of(0, ...bytes))
      .digest("hex");
  const proofWith = ({ finality }: FeedBlock, fields: Partial<Header>) => {
    const header = { ...finality.header, ...fields };
    const vote = { kind: "finalize" as const, target: checkpointOf(header) };
    return { ...finality, header, certificate: { ...finality.certificate, vote } };
  };
  const [model] = finish(receiptsIn(real.blocks[0]!, () => true));
  const transfer = { ...model!.transfer, last_valid_slot: 2 ** 32 - 1 };
  const body = { transfers: 1, transfers_root: leafOf(Buffer.from(transferId(transfer), "hex")) };
  const receipt = { ...model, transfer, index: 0, path: [], finality: proofWith(real.blocks[0]!, body) };
  const account = { address: transfer.from, balance: "0", nonce: String(Number(transfer.nonce) + 1) };
  const state = { root: leafOf(encode(Account, account)), accounts: 1, burned: "0" };
  const finality = proofWith(real.blocks.at(-1)!, { state });
  const url = await nodeWith(t, [], {
    "/v1/transfers": { status: "finalized", receipt },
    "/v1/accounts": { kind: "balance", version: 4, account, number: 0, path: [], finality },
    ...withHeaders(real.blocks),
  });
  const refused = new AbortController();
  const onTrouble = (_: string, why: any) => why.name === "Invalid" && refused.abort(why);
  const client = new Client(chainOf(old, real), [url], { onTrouble });
  await assert.rejects(client.send({ transfer, signature: "" }, refused), /second past/);
});

test("B1111: a node that was far behind is asked again, and a current one is not", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const [liar, real] = [await nodeOf(t, branch(chain, [1, 3, 7])), branch(chain, [2], 2, [0, 1, 2])];
  const realNow = Date.now;
  let skippedMs = 0;
  t.mock.method(Date, "now", () => realNow() + skippedMs);
  for (const isBehind of [true, false]) {
    const shown: Handover[] = [];
    const honest = await nodeWith(t, shown, { "/v1/status": { final_slot: isBehind ? 1 : chain.slotNow() } });
    const nodes = new Nodes(chain, [liar, honest], 300_000);
    const forged = () => nodes.withDeadline(0, t.signal, 300_000, (ask) => blockAt(2, ask));
    await forged();
    await sleep(1000);
    shown.push(...real.handovers);
    skippedMs += 40_000;
    await (isBehind ? assert.rejects(forged(), /later than the one that closed/) : forged());
  }
});

test("B979: a feed follows its branch back over a handover whose trailing blocks share rounds with later ones", async (t) => {
  trustSignatures(t);
  const chain = new Chain(first.genesis);
  const real = closedByTrailing(chain);
  const { descendants } = real.handovers[0]!.finality;
  // As a node does, for a page that begins in the epoch that they trail.
  const headers = (request: IncomingMessage) => {
    const trailing = descendants.filter(({ round }) => request.url!.startsWith(`/v1/headers/${round}?`));
    const isTrailing = trailing.length > 0 && query(request, "after") < 20;
    return isTrailing ? { headers: trailing } : withHeaders(real.blocks)["/v1/headers/"](request);
  };
  const current = await nodeWith(t, real.handovers, { ...holding(real.blocks), "/v1/headers/": headers });
  const behind = await nodeWith(t, [], {
    "/v1/status": { height: 5 },
    "/v1/blocks/": { header: real.blocks[4]!.finality.header },
  });
  const told = new AbortController();
  const onTrouble = (_: string, why: any) => why.name === "Invalid" && told.abort(why);
  const feed = new Client(chain, [current, behind], { onTrouble }).blocks(cursorsOf(chain, real)[20]!, told);
  t.after(() => feed.return(undefined));
  assert.equal((await feed.next()).value.cursor.height, 22);
});

test("forks are spent just when the vectors say", () => {
  for (const { about, founders, epoch_slots, culprits, handovers, spent_from } of readVectors(
    "vectors-halting.json",
  )) {
    let seats = Array.from({ length: founders }, (_, number) => number);
    const epochs = [{ slot: 0, left: [], seated: [] }, ...handovers].map(({ slot, left, seated }) => {
      seats = [...seats.filter((number) => !left.includes(number)), ...seated];
      return {
        slot,
        parameters: { epoch_slots },
        validators: new Map(seats.map((number) => [number, first.genesis.validators[0]])),
      };
    });
    for (const at of epochs.keys())
      assert.equal(isSpent(epochs.slice(0, at + 1), culprits), at >= (spent_from ?? Infinity), about);
  }
});

test("B1065: keys that have left prove a balance or an expiry only in the block that closed their epoch", async (t) => {
  trustSignatures(t);
  const old = new Chain(first.genesis);
  const { blocks, handovers } = branch(old, [899, 900], 900, [1, 2, 3]);
  const transfer = { ...blocks[0]!.transfers[0]!, last_valid_slot: 5 };
  const account = { address: transfer.from, balance: "7", nonce: transfer.nonce };
  const root = createHash("sha256")
    .update(Uint8Array.of(0, ...encode(Account, account)))
    .digest("hex");
  for (const { finality } of blocks) {
    finality.header.state = { root, accounts: 1, burned: "0" };
    finality.certificate.vote.target = checkpointOf(finality.header);
  }
  for (const { version, finality } of blocks) {
    const sender = { kind: "balance", version, account, number: 0, path: [], finality };
    const reason = { kind: "expired", sender };
    const failure = { kind: "failure", version, id: transferId(transfer), transfer, reason };
    const url = await nodeWith(t, handovers, {
      "/v1/transfers": { status: "expired" },
      "/v1/failures": failure,
      "/v1/accounts": sender,
    });
    const asking = (call: (client: Client, refused: AbortController) => Promise<unknown>) => {
      const refused = new AbortController();
      const onTrouble = (_: string, why: any) => why.name === "Invalid" && refused.abort(why);
      const client = new Client(chainOf(old, { handovers }), [url], { onTrouble });
      return call(client, refused).catch((why) => why.message);
    };
    const answers = [
      await asking((client, { signal }) => client.account(account.address, { signal })),
      await asking((client, refused) => client.send({ transfer, signature: "" }, refused)),
    ];
    if (finality === handovers[0]!.finality)
      assert.deepEqual(answers, [sender, { paid: false, proof: failure }]);
    else assert.deepEqual(answers, Array(2).fill("the keys of epoch 0 are retired"));
  }
});
