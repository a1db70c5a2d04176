// What a program gets that sets no option: calls that end or say why not, and refusals of what would lose money.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";

import { hash } from "../src/encoding.js";
import { Genesis } from "../src/formats.js";
import { Blocked, Chain, Client, Invalid, Wallet, Withdrawals, isAddress, loadChain } from "../src/index.js";
import {
  parseJson,
  readText,
  transferId,
  verifyAccount,
  verifyFailure,
  verifyReceipt,
} from "../src/index.js";
import { node } from "./node.js";
import { chain, pinned, vectors, walletOf } from "./pinned.js";

/** Only so that a call which never ends fails its test. */
const bounded = { timeout: 300_000 };
const DEAD_NODE = "http://127.0.0.1:2";
const refusal = (code: string) => ({ "/": { code, message: "no", retry: true } });
const receipt = pinned("a tagged transfer");

/** No turn runs out of time, however slow the machine. */
const clientOf = (urls: string[]) => new Client(chain, urls, { timeoutMs: bounded.timeout });

function chainNamed(name: string): Chain {
  const genesis = { ...vectors.genesis, name };
  return new Chain(genesis, { checkedId: hash("tessel/genesis", Genesis, genesis) });
}

function folder(t: TestContext): string {
  const dir = mkdtempSync(join(tmpdir(), "tessel-defaults-"));
  t.after(() => rmSync(dir, { recursive: true }));
  return dir;
}

/** The first line that goes to standard error, which also ends the call. */
async function firstWarning(
  t: TestContext,
  call: (signal: AbortSignal) => Promise<unknown>,
): Promise<string> {
  const said = new AbortController();
  t.mock.method(console, "warn", (line: string) => said.abort(line));
  return call(said.signal).then(() => "it ended", String);
}

test("B182: a feed ends once no node keeps its next block, and not while one may", bounded, async (t) => {
  const follower = await node(t, {
    "/v1/evidence": { code: "not_found" },
    ...refusal("history_unavailable"),
  });
  const feedAt = (...urls: string[]) =>
    new Client(chain, urls).deposits(receipt.transfer.to, chain.firstCursor);
  await assert.rejects(feedAt(follower, follower).next(), {
    name: "Unavailable",
    message: /List an archive.*does not keep block 1/,
  });
  let asked = 0;
  const recovering = await node(t, {
    "/v1/feed": () => (++asked > 2 ? pinned("three blocks") : { code: "catching_up" }),
    ...refusal("not_found"),
  });
  const feed = feedAt(follower, recovering);
  assert.equal((await feed.next()).value.cursor.height, 1);
  await feed.return(undefined);
});

test("B182: a call that waits says why", bounded, async (t) => {
  const stalled = await node(t, {
    "/v1/feed": { blocks: [] },
    "/v1/transfers": { status: "pending" },
    "/v1/accounts": pinned("a new wallet"),
    ...refusal("not_found"),
  });
  t.mock.method(chain, "beatNow", () => 1000);
  const [at, { address }] = [(url: string) => clientOf([url]), pinned("a new wallet").account];
  const cases: [RegExp, (signal: AbortSignal) => Promise<unknown>][] = [
    [/127.0.0.1:2: .*ECONNREFUSED/, (signal) => at(DEAD_NODE).account(address, { signal })],
    [/no block after 0/, (signal) => at(stalled).blocks(chain.firstCursor, { signal }).next()],
    [/still pending/, (signal) => at(stalled).send(walletOf(0).sign(receipt.transfer), { signal })],
    [/too old/, (signal) => at(stalled).account(address, { signal, minBeat: 1000 })],
  ];
  for (const [reason, call] of cases) assert.match(await firstWarning(t, call), reason);
});

test("B182: a look-up of what no node knows ends, and no single node can end it", bounded, async (t) => {
  const [denier, proof] = [await node(t, refusal("not_found")), pinned("a new wallet")];
  const client = clientOf([denier, DEAD_NODE]);
  const unknown = { name: "Unavailable", code: "not_found" };
  await assert.rejects(client.account(proof.account.address), unknown);
  await assert.rejects(client.receipt(chain.id), {
    ...unknown,
    message: /no proof that it will not be paid/,
  });

  const honest = await node(t, { "/": proof });
  assert.deepEqual(await clientOf([denier, honest]).account(proof.account.address), proof);
  let asked = 0;
  const slow = await node(t, {
    "/": () => (++asked > 6 ? { status: "finalized", receipt } : { status: "pending" }),
  });
  const id = transferId(receipt.transfer);
  assert.deepEqual(await clientOf([denier, slow]).receipt(id), receipt);
});

test("B182: a queue that lacks the funds says so to the call that waits", bounded, async (t) => {
  const proof = pinned("a new wallet");
  t.mock.method(chain, "beatNow", () => proof.finality.header.beat);
  const client = new Client(chain, [DEAD_NODE]);
  client.account = async () => proof;
  const queue = await Withdrawals.open(client, walletOf(0), folder(t), {
    maxFee: 100n,
    firstNonce: BigInt(proof.account.nonce),
  });
  const paying = ["a", "b"].map((id) =>
    queue.pay({ id, to: receipt.transfer.to, amount: String(2n ** 60n) }),
  );
  for (const { reason } of (await Promise.allSettled(paying)) as PromiseRejectedResult[]) {
    assert.ok(reason instanceof Blocked && reason.block.reason === "funds", String(reason));
    assert.match(reason.message, /may still be paid/);
  }
});

test("B182: a payment from a wallet that was never paid ends once it has expired", bounded, async (t) => {
  t.mock.method(chain, "slotNow", () => receipt.transfer.last_valid_slot + 1);
  const url = await node(t, { "/v1/transfers": { status: "expired" }, ...refusal("unprovable") });
  await assert.rejects(clientOf([url]).send(walletOf(0).sign(receipt.transfer)), { code: "unprovable" });
});

test("a wrong genesis is named as another chain", bounded, async (t) => {
  const [other, proof] = [chainNamed("other"), pinned("a new wallet")];
  const both = RegExp(`another chain, ${chain.id}, and the genesis is of ${other.id}`);
  assert.throws(() => verifyReceipt(other, receipt), both);
  assert.throws(() => verifyFailure(other, pinned("expired")), both);
  assert.throws(() => verifyAccount(other, proof), /for another chain/);
  const url = await node(t, {
    "/v1/status": { chain: chain.id },
    "/v1/feed": pinned("three blocks"),
    "/v1/transfers": refusal("wrong_chain")["/"],
    "/": proof,
  });
  const client = new Client(other, [url]);
  await assert.rejects(client.account(proof.account.address), both);
  await assert.rejects(client.blocks(other.firstCursor).next(), both);
  t.mock.method(other, "slotNow", () => 0);
  const signed = walletOf(5000).sign({ ...receipt.transfer, chain: other.id, to: walletOf(5001).address });
  await assert.rejects(client.send(signed), /Check the genesis.*may have been paid/);
});

test("a receipt passes only for the payment that is expected, and a failure proof never does", () => {
  const { from, to, amount, tag } = receipt.transfer;
  verifyReceipt(chain, receipt, { from, to: to.toUpperCase(), amount: BigInt(amount), tag });
  for (const other of [
    { to: from },
    { from: to },
    { amount: `${amount}0` },
    { tag: `${tag}0` },
    { tag: null },
    { tag: undefined },
  ])
    assert.throws(() => verifyReceipt(chain, receipt, other), /for another payment/);
  for (const mistake of [{ payee: to }, { to: undefined }, { amount: undefined }])
    assert.throws(() => verifyReceipt(chain, receipt, mistake as object));
  for (const about of ["expired", "replaced"]) {
    assert.throws(() => verifyReceipt(chain, pinned(about)), /NOT paid/);
    assert.throws(() => verifyReceipt(chain, { ...pinned(about), kind: "receipt" }), Invalid);
  }
});

test("a high fee is signed only with a limit that allows it", () => {
  const payment = { ...receipt.transfer, fee: "500000000" };
  assert.throws(() => walletOf(0).sign(payment), /over 110: if that is meant, give maxFee/);
  assert.equal(walletOf(0).sign(payment, { maxFee: 500_000_000n }).transfer.fee, payment.fee);
});

test("a development wallet neither pays nor is paid on any other chain", bounded, async (t) => {
  const [client, dev, own] = [new Client(chain, [DEAD_NODE]), Wallet.dev(77), walletOf(0)];
  const toDev = { ...receipt.transfer, to: dev.address };
  const queue = await Withdrawals.open(client, own, folder(t), { maxFee: 100n });
  for (const call of [
    () => client.sign(own, toDev),
    () => client.send(own.sign(toDev)),
    () => client.send(dev.sign(receipt.transfer)),
    () => client.sendAll([own.sign(toDev)], () => {}),
    () => client.deposits(dev.address, chain.firstCursor).next(),
    () => queue.pay({ id: "a", to: dev.address, amount: "1" }),
    () => Withdrawals.open(client, dev, folder(t), { maxFee: 100n }),
  ])
    await assert.rejects(call, /only on a chain that is named devnet/);
  await Withdrawals.open(new Client(chainNamed("devnet"), [DEAD_NODE]), dev, folder(t), { maxFee: 100n });
});

test(
  "an address may be entered in capitals, and is signed and proved in lower case only",
  bounded,
  async (t) => {
    const [to, proof] = [receipt.transfer.to.toUpperCase(), pinned("a new wallet")];
    assert.ok(isAddress(to));
    assert.deepEqual(walletOf(0).sign({ ...receipt.transfer, to }), walletOf(0).sign(receipt.transfer));
    assert.throws(() => verifyReceipt(chain, { ...receipt, transfer: { ...receipt.transfer, to } }), Invalid);
    const { address } = proof.account;
    const client = new Client(chain, [await node(t, { [`/v1/accounts/${address}`]: proof })]);
    assert.deepEqual(await client.account(address.toUpperCase()), proof);
    assert.equal(await client.leastFee(address.toUpperCase()), 1n);
  },
);

test("what comes from one's own wallets is kept apart from deposits", bounded, async (t) => {
  const client = new Client(chain, [
    await node(t, { "/v1/feed": pinned("three blocks"), ...refusal("not_found") }),
  ]);
  const counts = async (own: string[]) => {
    for await (const step of client.deposits(walletOf(1).address.toUpperCase(), chain.firstCursor, { own }))
      return [step.deposits.length, step.internal.length];
  };
  assert.deepEqual(await counts([]), [1, 0]);
  assert.deepEqual(await counts([walletOf(0).address.toUpperCase()]), [0, 1]);
});

test("a file with a byte-order mark gives what a clean one gives", (t) => {
  const [file, key] = [join(folder(t), "file"), "11".repeat(32)];
  for (const encoding of ["utf8", "utf16le"] as const) {
    writeFileSync(
      file,
      `\uFEFF${JSON.stringify(vectors.genesis, null, 2).replaceAll("\n", "\r\n")}`,
      encoding,
    );
    assert.equal(loadChain(file, { checkedId: chain.id }).id, chain.id);
    writeFileSync(file, `\uFEFF${key}\r\n`, encoding);
    assert.equal(new Wallet(readText(file)).address, new Wallet(key).address);
  }
  assert.deepEqual(parseJson(`\uFEFF${JSON.stringify(receipt)}`), receipt);
});
