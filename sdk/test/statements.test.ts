// Accounts' histories and watches against a running chain, also through nodes that leave things out.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { type TestContext, test } from "node:test";

import { readBody } from "../src/body.js";
import { Client, type Posting, type Receipt, Unavailable, Wallet, verifyReceipt } from "../src/index.js";
import { chain, genesis, here, nodes, signal, until } from "./devnet.js";
import { listen } from "./node.js";
import { client, quiet } from "./queues.js";

const addressOf = (wallet: number) => Wallet.dev(wallet).address;
const amountsIn = (postings: Posting[]) => postings.map(({ receipt }) => Number(receipt.transfer.amount));
const heightOf = (receipt: Receipt) => receipt.finality.header.height;
const nonces = new Map<number, number>();

/** Returns the last receipt, once every node has its block. */
async function pay(from: number, payee: number, amounts: number[]): Promise<Receipt> {
  const [wallet, first, receipts] = [Wallet.dev(from), nonces.get(from) ?? 0, [] as Receipt[]];
  nonces.set(from, first + amounts.length);
  const usual = { chain: chain.id, to: addressOf(payee), fee: "11", last_valid_slot: 2 ** 20 };
  const signed = amounts.map((amount, at) =>
    wallet.sign({ ...usual, amount: `${amount}`, nonce: `${first + at}` }),
  );
  await client.sendAll(signed, (receipt) => receipts.push(receipt), { signal });
  const last = receipts.reduce((one, other) => (heightOf(one) > heightOf(other) ? one : other));
  const minBeat = last.finality.header.beat;
  await Promise.all(
    nodes.map((url) => new Client(chain, [url]).account(wallet.address, { signal, minBeat })),
  );
  return last;
}

/** A real node, whose pages, balances and lines of a stream are altered. Honest nodes are listed behind it. */
async function behind(t: TestContext, alter: (json: any) => unknown) {
  const url = await listen(t, async (request, response) => {
    const read = ({ body }: Response) => readBody(body!, 1 << 30, '{"event":"balances"');
    const text = await fetch(nodes[0] + request.url!)
      .then(read)
      .catch(() => "{}");
    const lines = text
      .trimEnd()
      .split("\n")
      .map((line) => JSON.parse(line));
    response.end(
      lines
        .filter((json) => alter(json) !== "drop")
        .map((json) => `${JSON.stringify(json)}\n`)
        .join(""),
    );
  });
  return { client: new Client(chain, [url, ...nodes], quiet), url };
}

const receipts = [
  await pay(1, 100, [100]),
  await pay(100, 2, [20]),
  await pay(100, 100, [3]),
  await pay(1, 100, [7]),
];

test("a history has each transfer with its receipt and the balance after it, by height or by time", async () => {
  const { opening, postings, closing } = await client.history(addressOf(100).toUpperCase(), { signal });
  assert.deepEqual(
    postings.map(({ account }) => account.balance),
    ["100", "69", "58", "65"],
  );
  assert.deepEqual([opening.height, opening.accounts, closing.accounts[addressOf(100)]!.nonce], [0, {}, "2"]);
  for (const { receipt } of postings) verifyReceipt(chain, JSON.parse(JSON.stringify(receipt)));
  for (const [period, amounts] of [
    [{ from: heightOf(receipts[1]!), to: heightOf(receipts[2]!) }, [20, 3]],
    [{ since: postings[1]!.time, before: postings[3]!.time }, [20, 3]],
    [{ since: new Date(0), before: new Date(2 * Date.now()) }, [100, 20, 3, 7]],
    [{ before: new Date(0) }, []],
    [{ since: new Date(2 * Date.now()) }, []],
  ] as const)
    assert.deepEqual(
      amountsIn((await client.history(addressOf(100), { signal, ...period })).postings),
      amounts,
    );
  await assert.rejects(client.history(addressOf(999), { signal }), Unavailable);
  await assert.rejects(client.history(addressOf(100), { since: new Date("soon") }), RangeError);
});

test("a period that has only just ended is not cut short at a node that is a block behind", async (t) => {
  await pay(1, 140, [1]);
  const old = await client.account(addressOf(140), { signal });
  const { header } = (await pay(1, 140, [2])).finality;
  const lagging = await behind(t, (json) => json.kind === old.kind && Object.assign(json, old));
  const before = new Date(chain.genesis.start + header.beat * chain.beatMs + 1);
  const { postings } = await lagging.client.history(addressOf(140), { signal, before });
  assert.deepEqual(amountsIn(postings), [1, 2]);
});

test("a node that leaves out, repeats or alters a transfer is found out, and another gives the history", async (t) => {
  const lies: [RegExp, (json: any) => unknown][] = [
    ...[0, 1, 2, 3].map((at): (typeof lies)[number] => [/left out/, ({ blocks }) => blocks?.splice(at, 1)]),
    [/out of order/, ({ blocks }) => blocks?.push(blocks.at(-1))],
    [/does not hold/, ({ blocks }) => blocks && (blocks[0].entries[0].transfer.tag = "1")],
    [/do not lead to the end/, (json) => json.blocks && (json.next = "1-0")],
    [/account is left out/, (json) => (json.accounts?.pop(), json.blocks?.splice(0))],
    [/not those around/, (json) => json.after && (json.before = json.after)],
  ];
  const period = { since: new Date(0), to: heightOf(receipts[3]!) };
  for (const [reason, lie] of lies) {
    const [{ client, url }, refused] = [await behind(t, lie), new AbortController()];
    const alone = new Client(chain, [url], {
      onTrouble: (_, why: any) => why.name === "Invalid" && refused.abort(why),
    });
    await assert.rejects(alone.history(addressOf(100), { ...period, signal: refused.signal }), reason);
    assert.deepEqual(
      amountsIn((await client.history(addressOf(100), { ...period, signal })).postings),
      [100, 20, 3, 7],
    );
  }
});

async function watched(through: Client, wallets: number[], after: number, count: number): Promise<number[]> {
  const amounts: number[] = [];
  for await (const { opening, postings, closing } of through.watch(wallets.map(addressOf), {
    signal,
    after,
  })) {
    assert.equal(opening.height, after);
    after = closing.height;
    if (amounts.push(...amountsIn(postings)) >= count) break;
  }
  return amounts;
}

test("thousands of transfers come once and in order, in a history and to a watch that is far behind", async () => {
  const amounts = Array.from({ length: 3500 }, (_, at) => at + 1);
  for (const part of [amounts.slice(0, 700), amounts.slice(700)]) await pay(3, 4, part);
  assert.deepEqual(amountsIn((await client.history(addressOf(4), { signal })).postings), amounts);
  assert.deepEqual(
    await watched(client, [3, 4], 0, 7000),
    amounts.flatMap((each) => [each, each]),
  );
});

test("a watch misses nothing though its first node hides a transfer, or denies the whole account", async (t) => {
  const hiding = ({ block }: any) => block?.finality.header.height === heightOf(receipts[3]!) && "drop";
  const denying = (json: any) => ((json.balances ?? json).accounts?.pop(), json.block && "drop");
  for (const lie of [hiding, denying])
    assert.deepEqual(await watched((await behind(t, lie)).client, [100], 0, 4), [100, 20, 3, 7]);
});

test("B885: no statement passes a deposit that one node denies, since a program may resume after any", async (t) => {
  const denying = (json: any) => ((json.balances ?? json).accounts?.pop(), json.block && "drop");
  const watch = (await behind(t, denying)).client.watch([addressOf(100)], { after: 0, signal });
  for await (const { closing, postings } of watch)
    if (closing.height >= heightOf(receipts[0]!)) return assert.ok(postings.length > 0);
});

test("the example prints the past, and then what is new", async (t) => {
  await pay(5, 101, [8]);
  const args = [here("../examples/statement.js"), genesis, addressOf(101), ...nodes];
  const [child, sums] = [
    spawn(process.execPath, args, { stdio: ["ignore", "pipe", "inherit"] }),
    [] as string[],
  ];
  t.after(() => child.kill());
  createInterface(child.stdout).on("line", (line) => sums.push(line.split(" ").slice(3).join(" ")));
  await until(() => sums.length > 0 || child.exitCode !== null);
  await pay(5, 101, [9]);
  await until(() => sums.length > 1 || child.exitCode !== null);
  assert.deepEqual(sums, ["8 8", "9 17"]);
});

test("a feed from the cursor for now brings what is paid later, and nothing from before", async () => {
  await pay(6, 7, [1]);
  const now = await client.cursorNow({ signal });
  const [last, amounts] = [await pay(6, 7, [2]), [] as bigint[]];
  for await (const { deposits, cursor } of client.deposits(addressOf(7), now, { signal })) {
    amounts.push(...deposits.map(({ amount }) => amount));
    if (cursor.height >= heightOf(last)) break;
  }
  assert.deepEqual(amounts, [2n]);
});

test("B889: a watch of an unpaid address does not turn to a hung node", async (t) => {
  // On a starved machine the others may fall so far behind that it should.
  for (let tries = 1; ; tries++) {
    const paths: string[] = [];
    const hung = await listen(t, ({ url }) => void paths.push(url!));
    let statements = 0;
    for await (const _ of new Client(chain, [...nodes, hung], quiet).watch([addressOf(1), addressOf(900)], {
      signal,
    }))
      if (++statements === 7) break;
    if (!paths.some((path) => path.startsWith("/v1/feed"))) break;
    assert.ok(tries < 3, "it always does");
  }
});

test("B971: a history goes by the node with the latest proof, though the first was cut off only just now", async (t) => {
  const path = `/v1/accounts/${addressOf(7)}/proof`;
  // A starved machine may miss the other node's answer, or find the first one's too old.
  for (let tries = 1; ; tries++) {
    const old = await (await fetch(nodes[0] + path)).text();
    const stale = await listen(t, async ({ url }, response) =>
      response.end(url === path ? old : await (await fetch(nodes[0] + url!)).text()),
    );
    const client = new Client(chain, [stale, nodes[1]!], quiet);
    const { height } = (await pay(7, 8, [tries])).finality.header;
    if ((await client.history(addressOf(7), { signal })).closing.height >= height) break;
    assert.ok(tries < 5, "the last payment is always left out");
  }
});

test("B1113: a watch goes on at the node that gave its start", async (t) => {
  const paths: string[] = [];
  const hung = await listen(t, ({ url }) => void paths.push(url!));
  const watch = new Client(chain, [hung, nodes[0]!], quiet).watch([addressOf(100)], { signal, after: 0 });
  t.after(() => watch.return(undefined));
  await watch.next();
  assert.ok((await watch.next()).value.postings.length > 0);
  assert.ok(!paths.some((path) => path.startsWith("/v1/feed/accounts")));
});

test("B1115: one lost request does not make a stale node's word the answer", async (t) => {
  const unpaid = { code: "not_found", message: "", retry: true };
  const stale = await listen(t, (_, response) => response.writeHead(404).end(JSON.stringify(unpaid)));
  let [asked, lost] = [0, 0];
  const lossy = await listen(t, async ({ url }, response) => {
    if (url!.endsWith("/proof") && ++asked === lost) return void response.writeHead(502).end("Bad Gateway");
    response.end(await (await fetch(nodes[0] + url!)).text());
  });
  lost = 1;
  await new Client(chain, [stale, lossy], quiet).account(addressOf(100), { signal });

  const path = `/v1/accounts/${addressOf(7)}/proof`;
  // A starved machine may miss the other node's answer.
  for (let tries = 1; ; tries++) {
    const old = await (await fetch(nodes[0] + path)).text();
    const cutOff = await listen(t, async ({ url }, response) =>
      response.end(url === path ? old : await (await fetch(nodes[0] + url!)).text()),
    );
    const { height } = (await pay(7, 8, [tries])).finality.header;
    lost = asked + 1;
    const { closing } = await new Client(chain, [cutOff, lossy], quiet).history(addressOf(7), { signal });
    if (closing.height >= height) break;
    assert.ok(tries < 5, "the last payment is always left out");
  }
});
