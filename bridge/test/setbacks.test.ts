// The relayer and the list of refunds, when the EVM chain, its node or a file lets them down.

import assert from "node:assert/strict";
import { appendFileSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { type Client, Forked, type Transfer, Wallet } from "tessel-sdk";

import { type Bridge, type Proof, Refused } from "../src/bridge.js";
import { Reverted } from "../src/evm.js";
import { follow } from "../src/follow.js";
import { rowOf } from "../src/refunds.js";
import { carry, relay } from "../src/relay.js";
import { command, listen, saved } from "./commands.js";
import { finalizeAll, startEvm } from "./evm.js";
import { VAULT, finalize } from "./forge.js";
import { RECIPIENT, Scene, credulous, forge, until } from "./scene.js";

const evm = await startEvm();

/** A bridge, and a relayer's file before a block of five deposits of 5. The first has the changes. */
async function stage(changes: Partial<Transfer> = {}) {
  const scene = await Scene.set(evm);
  const [{ bridge }, transfers, cursor] = [scene, scene.deposits(changes), forge.chain.firstCursor];
  const file = saved(bridge.address, JSON.stringify({ bridge: bridge.address, cursor, waiting: [] }));
  const lines: string[] = [];
  const options = {
    file,
    leastAmount: 1n,
    vouchers: credulous,
    log: (line: string) => void lines.push(line),
  };
  const feedOf = (block: unknown) => ({ blocks: () => [{ block, cursor }] }) as unknown as Client;
  return {
    bridge,
    file,
    lines,
    options,
    feedOf,
    deposits: feedOf({ transfers, finality: forge.receipt(transfers).finality }),
    nothing: feedOf({ transfers: [] }),
    refunds: (env: NodeJS.ProcessEnv = {}, shell?: string) =>
      command(["refunds", "--file", file], { EVM_RPC: evm.rpc, BRIDGE: bridge.address, ...env }, shell),
  };
}

/** What the command prints before it says that a relayer's files cannot give the whole list after a fork. */
async function partial<Output>(run: Promise<Output>): Promise<Output> {
  await assert.rejects(run, { stderr: /may not be whole/ });
  return run.catch((failure) => failure);
}

test("B722: a mint that a reorganization drops is made again, and forgotten only once it is final", async () => {
  const { bridge, file, options, deposits, nothing } = await stage();
  const before = await evm.provider.send("evm_snapshot", []);
  await carry(bridge, deposits, options);
  await evm.provider.send("evm_revert", [before]);
  await carry(bridge, nothing, options);
  assert.equal(await bridge.read("totalSupply"), 25n);
  await finalizeAll(evm);
  await carry(bridge, nothing, options);
  assert.deepEqual(JSON.parse(readFileSync(file, "utf8")).minted, []);
});

test("B616: refunds lists the mints that were dropped before a freeze", async () => {
  const { bridge, options, deposits, refunds } = await stage();
  const before = await evm.provider.send("evm_snapshot", []);
  await carry(bridge, deposits, options);
  await evm.provider.send("evm_revert", [before]);
  await bridge.freeze(forge.fork());
  await finalizeAll(evm);
  assert.equal((await partial(refunds())).stdout.match(/^refund-.*,5$/gm)?.length, 5);
});

test("B616: refunds fails while a freeze is not shown to be final", async (t) => {
  const { bridge, options, nothing, refunds } = await stage();
  await carry(bridge, nothing, options);
  await carry(bridge, forkedIn(1), options);
  await bridge.freeze(forge.fork());
  await assert.rejects(refunds(), { stdout: "", stderr: /does not show that to be final/ });
  await finalizeAll(evm);
  const EVM_RPC = await listen(t, async (request, response) => {
    const { id, method, params } = await text(request).then(JSON.parse, () => ({}));
    if (!method) return;
    const reply =
      params[0] === "finalized"
        ? { error: { code: -32603, message: "no finalized block" } }
        : { result: await evm.provider.send(method, params) };
    response.end(JSON.stringify({ id, ...reply }));
  });
  await assert.rejects(refunds({ EVM_RPC }), { stdout: "", stderr: /no finalized block/ });
  assert.equal((await partial(refunds())).stdout, "id,to,amount\n");
});

test("B616: refunds fails unless it has all the deposits that the relayer left", async () => {
  const { bridge, file, options, deposits, refunds } = await stage({ tag: null });
  await assert.rejects(refunds(), { stderr: /there is no .*\.left/ }, "the file of an earlier release");
  await carry(bridge, deposits, options);
  const left = readFileSync(`${file}.left`, "utf8");
  // A crash tears a line that the file does not count yet.
  appendFileSync(`${file}.left`, left.slice(0, -9));
  assert.match((await refunds()).stdout, /^id,to,amount\nrefund-.*,5\n$/);
  writeFileSync(`${file}.left`, left.slice(0, -9));
  await assert.rejects(refunds(), { stdout: "", stderr: /has 0 of the 1 deposits/ });
  rmSync(`${file}.left`);
  await assert.rejects(refunds(), { stdout: "", stderr: /has 0 of the 1 deposits/ });
});

test("B616: refunds fails if its list cannot be written", async () => {
  const { bridge, options, deposits, refunds } = await stage({ tag: null });
  await carry(bridge, deposits, options);
  await assert.rejects(refunds({}, 'exec "$@" > /dev/full'), { stderr: /ENOSPC/ });
});

test("B618: a deposit whose mint keeps failing is logged, and holds up no other", async (t) => {
  for (const failure of [new Reverted("it reverted"), new Refused("NotInAnAcceptedBlock")]) {
    const { bridge, lines, options, deposits, nothing } = await stage({ amount: "1000" });
    const pay = bridge.pay.bind(bridge);
    const { mock } = t.mock.method(bridge, "pay", (proof: Proof) =>
      proof.index === 0 ? Promise.reject(failure) : pay(proof),
    );
    await carry(bridge, deposits, options);
    assert.equal(await bridge.read("totalSupply"), 20n);
    assert.match(lines[0]!, /^cannot pay/);
    mock.restore();
    await carry(bridge, nothing, options);
    assert.equal(await bridge.read("totalSupply"), 1020n);
  }
});

test("B619: a relayer outlasts requests that fail for good", async (t) => {
  const { bridge, lines, options, deposits } = await stage();
  const { mock } = t.mock.method(bridge, "read");
  for (const call of [0, 4])
    mock.mockImplementationOnce(() => Promise.reject(new Error("bad gateway")), call);
  const relaying = relay(bridge, deposits, options);
  await Promise.race([relaying, until(() => lines.filter((line) => line.startsWith("paid")).length === 5)]);
  await bridge.freeze(forge.fork());
  await finalizeAll(evm);
  await relaying;
  assert.deepEqual(lines.slice(0, 2), Array(2).fill("trying again: bad gateway"));
});

test(
  "B729: a relayer whose feed finds no culprits freezes the bridge by the other branch's handover",
  { timeout: 120_000 },
  async () => {
    const { bridge, lines, options } = await stage();
    await follow(bridge, forge.next().chain);
    const searching = {
      async *blocks(cursor: unknown, { onFork }: { onFork: (cursor: unknown) => void }) {
        onFork(cursor);
        yield new Promise(() => {});
      },
    };
    const witness = { chainNow: async () => {}, chainOf: () => forge.next([0]).chain } as unknown as Client;
    const relaying = relay(bridge, searching as unknown as Client, {
      ...options,
      witnesses: () => [witness],
    });
    await until(() => bridge.read("frozen"));
    await finalizeAll(evm);
    await relaying;
    assert.match(lines[0]!, /^ALARM/);
  },
);

/** A feed that stops at once, for a fork in this round. */
function forkedIn(round: number): Client {
  const [first, second] = ["a", "b"].map((branch) => forge.certify(finalize(round, branch)));
  const blocks = (cursor: object, { onFork }: { onFork: (cursor: object) => void }) => {
    onFork({ ...cursor, forks: [{ epoch: 0, ends: [] }] });
    throw new Forked(
      { culprits: [], fork: true },
      { charges: [{ offence: { kind: "votes", first, second } }] },
    );
  };
  return { blocks } as unknown as Client;
}

test("B731: after a fork, refunds leaves out what the vault has paid back", async () => {
  const { bridge, options, feedOf, refunds } = await stage();
  const [refunded, owed] = ["7", "9"].map((amount, nonce) =>
    forge.deposit(0n, { tag: null, amount, nonce: `${nonce}` }),
  );
  await carry(
    bridge,
    feedOf({ transfers: [refunded, owed, { ...refunded, from: VAULT, to: refunded!.from }] }),
    options,
  );
  await carry(bridge, forkedIn(1), options);
  const { stdout, stderr } = await partial(refunds());
  assert.match(stdout, /^id,to,amount\nrefund-.*,9\n$/);
  assert.match(stderr, /paid it back.*,7$/m);
});

test("B732: refunds lists nothing that was left under the same name for another vault", async () => {
  const { bridge, file, options, deposits, refunds } = await stage({ tag: null });
  writeFileSync(
    `${file}.left`,
    JSON.stringify(forge.deposit(0n, { tag: null, amount: "7", to: Wallet.dev(2).address })),
  );
  await carry(bridge, deposits, options);
  assert.match((await refunds()).stdout, /^id,to,amount\nrefund-.*,5\n$/);
});

test("B734: after a fork, a relayer's file never passes for the whole list", async () => {
  for (const round of [1, 50]) {
    const { bridge, options, refunds } = await stage();
    await carry(bridge, forkedIn(round), options);
    await assert.rejects(refunds(), { stdout: "id,to,amount\n", stderr: /may not be whole.*--transfers/ });
  }
});

/** The list after a fork, from a store that has the blocks after a height. */
async function refundsFrom({ bridge }: { bridge: Bridge }, transfers: Transfer[], after = 0) {
  await bridge.freeze(forge.fork());
  await finalizeAll(evm);
  const file = saved(
    "vault.json",
    JSON.stringify({ chain: forge.chain.id, address: VAULT, after, transfers }),
  );
  return command(["refunds", "--transfers", file], { EVM_RPC: evm.rpc, BRIDGE: bridge.address });
}

test("B731, B734: a store gives the deposits and refunds that no relayer has noted", async () => {
  const scene = await Scene.set(evm);
  const [minted, unread] = [forge.deposit(scene.tag), forge.deposit(scene.tag, { nonce: "1", amount: "9" })];
  const refunded = forge.deposit(0n, { tag: null, nonce: "2", amount: "7" });
  await scene.redeem(forge.receipt([minted]));
  const transfers = [minted, unread, refunded, { ...refunded, from: VAULT, to: refunded.from }];
  assert.match((await refundsFrom(scene, transfers)).stdout, /^id,to,amount\nrefund-.*,9\n$/);
  await assert.rejects(refundsFrom(scene, transfers, 3), { stdout: "", stderr: /lacks blocks 1 to 3/ });
});

test("B972: what is still owed of equal deposits has no id under which one of them may have been paid", async () => {
  const tagged = forge.deposit(12345n, { amount: "7" });
  const [untagged, other] = [
    { ...tagged, tag: null, nonce: "1" },
    { ...tagged, nonce: "2", amount: "9" },
  ];
  const refund = { ...untagged, from: VAULT, to: untagged.from };
  for (const equal of [
    [tagged, untagged],
    [untagged, tagged],
  ]) {
    const { stdout } = await refundsFrom(await stage(), [...equal, other, refund]);
    assert.equal(
      stdout.replace(/owed-\w+/, "owed"),
      `id,to,amount\nowed,${tagged.from},7\n${rowOf(other)}\n`,
    );
  }
});

test("B892: deposits that must wait cost the relayer no request for each block", async (t) => {
  const scene = await (await Scene.set(evm)).open(forge, 3600);
  const [{ bridge }, cursor, transfers] = [scene, forge.chain.firstCursor, scene.deposits({ tag: "12345" })];
  const file = saved(bridge.address, JSON.stringify({ bridge: bridge.address, cursor, waiting: [] }));
  // By this clock a request takes 100 ms, and nothing else takes any time.
  const requests = t.mock.method(evm.provider, "send");
  t.mock.method(performance, "now", () => 100 * requests.mock.callCount());
  let before = 0;
  function* blocks() {
    yield { block: { transfers, finality: forge.receipt(transfers).finality }, cursor };
    before = requests.mock.callCount();
    for (let block = 0; block < 50; block++) yield { block: { transfers: [] }, cursor };
  }
  await carry(bridge, { blocks } as unknown as Client, {
    file,
    leastAmount: 1n,
    vouchers: credulous,
    log() {},
  });
  assert.ok(before > 0 && requests.mock.callCount() - before < 25, `${requests.mock.callCount() - before}`);
});

test("known_b892: a relayer waits for three EVM blocks for a deposit that is alone in its block", async () => {
  const { bridge, options, feedOf } = await stage();
  const transfers = [forge.deposit(await bridge.read<bigint>("tagOf", RECIPIENT))];
  const before = await evm.provider.getBlockNumber();
  await carry(bridge, feedOf({ transfers, finality: forge.receipt(transfers).finality }), options);
  assert.deepEqual(
    [await bridge.read("totalSupply"), (await evm.provider.getBlockNumber()) - before],
    [5n, 3],
  );
});

test("B735: a frozen bridge hands out no tag", async () => {
  const { bridge } = await stage();
  await bridge.freeze(forge.fork());
  await assert.rejects(command(["register", RECIPIENT], { EVM_RPC: evm.rpc, BRIDGE: bridge.address }), {
    stderr: /is frozen/,
  });
});

test("known_b731: after a fork, an equal payment from the vault is taken for a refund", async () => {
  const deposit = forge.deposit(0n, { tag: null, amount: "7" });
  const wages = { ...deposit, from: VAULT, to: deposit.from };
  assert.equal((await refundsFrom(await stage(), [deposit, wages])).stdout, "id,to,amount\n");
});

test("B736: if somebody else froze the bridge, refunds leaves out what was paid back, and fails", async () => {
  const { bridge, options, feedOf, refunds } = await stage();
  const refunded = forge.deposit(0n, { tag: null, amount: "7" });
  const refund = { ...refunded, from: VAULT, to: refunded.from };
  await carry(bridge, feedOf({ transfers: [refunded, refund, { ...refunded, amount: "9" }] }), options);
  await bridge.freeze(forge.fork());
  await finalizeAll(evm);
  await assert.rejects(refunds(), {
    stdout: /^id,to,amount\nrefund-.*,9\n$/,
    stderr: /paid it back.*,7\n.*this list may not be whole/,
  });
});
