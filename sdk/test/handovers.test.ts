// The client across handovers, by the pinned vectors. Their chain goes from 4 beats in a slot to 20.

import assert from "node:assert/strict";
import type { IncomingMessage } from "node:http";
import { type TestContext, test } from "node:test";

import { hash } from "../src/encoding.js";
import { type Handover, Terms } from "../src/formats.js";
import { Chain, Client, type FeedBlock, Forked, type Header, checkpointOf, linkOf } from "../src/index.js";
import { transferId, verifyEvidence, verifyFeed } from "../src/index.js";
import { node, query } from "./node.js";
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

/** Blocks of these rounds, whose signatures are taken on trust. That of round `closing` hands over. */
function branch(chain: Chain, rounds: number[], closing?: number) {
  const model: FeedBlock = pinned("three blocks").blocks[0];
  const [blocks, handovers, zeros] = [[] as FeedBlock[], [] as Handover[], "0".repeat(64)];
  const parameters = { ...chain.epoch.parameters, rules: 4 };
  const terms = { epoch: 1, previous_origin: chain.id, blocks: zeros, parameters, left: [], seated: [] };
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
      beat: 4 * round + 3,
      height: blocks.length + 1,
      parent: last ? checkpointOf(last.finality.header) : chain.origin,
      parent_certificate: last?.finality.header.round === closing ? undefined : last?.justification,
    };
    const vote = { kind: "finalize" as const, target: checkpointOf(header) };
    const finality = { header, descendants: [], certificate: { ...model.justification, vote } };
    const justification = { ...model.justification, vote: linkOf(header) };
    blocks.push({ ...model, version: header.extension ? 4 : 3, finality, justification });
    if (round === closing) handovers.push({ finality, terms });
  }
  return { blocks, handovers };
}

test("a fork is proved though one branch has handed over since, or both have", async (t) => {
  t.mock.method(Chain.prototype, "checkSignature", () => {});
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
