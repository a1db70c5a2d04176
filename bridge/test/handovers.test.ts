// The contract and the relayer across handovers. attacks.ts has what the contract must refuse there.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Chain, type Client, type Header, type Receipt, epochOf, type formats } from "tessel-sdk";

import { Bridge, MAX_DESCENDANTS } from "../src/bridge.js";
import { entriesOf } from "../src/calldata.js";
import { follow } from "../src/follow.js";
import { carry, prove } from "../src/relay.js";
import { TERMS, command, saved } from "./commands.js";
import { funded, startEvm } from "./evm.js";
import { type Forge, range } from "./forge.js";
import { rustVerdict } from "./rust.js";
import { RECIPIENT, Scene, WATCHERS, credulous, entries, forge, outcome, termsWith } from "./scene.js";

const evm = await startEvm();
const genuine = forge.header(undefined, []);
/** Half the founders leave at height 2, and then the rest. */
const second = forge.next(range(5), [10, 11, 40], genuine);
const third = second.next([5, 6, 7, 8, 9, 40], [0, 1]);

async function deploy(chain: Chain) {
  const keys = entriesOf(chain.epoch);
  const deployed = await Bridge.create(chain, evm.signer, termsWith(0), keys);
  await deployed.bridge.enroll(keys);
  return deployed;
}

async function wait(seconds: number): Promise<void> {
  await evm.provider.send("evm_increaseTime", [seconds]);
  await evm.provider.send("evm_mine", []);
}

test("the pinned receipts after handovers are judged as they are marked", async () => {
  const vectors = JSON.parse(
    readFileSync(new URL("../../../docs/vectors-handovers.json", import.meta.url), "utf8"),
  );
  // None of these bears on who signed. A quorum could as well have signed a block without the flaw.
  const unread = [
    "a vacant number was heard",
    "a handover too many",
    "terms with the rules of version 3",
    "terms with no beats",
    "a newcomer with a member's name",
    "a newcomer with a weak network key",
  ];
  const receipts = vectors.proofs.filter(({ kind }: { kind: string }) => kind === "receipt");
  assert.ok(receipts.length >= 29);
  const chain = new Chain(vectors.genesis);
  for (const { about, valid, proof } of receipts) {
    const { bridge } = await deploy(chain);
    const show = async () => {
      for (const handover of proof.handovers ?? []) await bridge.handOver(handover);
      await bridge.accept(proof.finality);
    };
    if (!unread.includes(about)) assert.equal((await outcome(show())) === "succeeded", valid, about);
  }
});

test("B240: a relayer pays a deposit in each epoch once, and carries handovers again after a reorganization", async () => {
  const { bridge, tag } = await Scene.set(evm);
  const [forges, receipts] = [[forge], [] as Receipt[]];
  for (const [left, joined] of [
    [[], []],
    [range(5), [10, 11, 40]],
    [[5, 6, 7, 8, 9, 40], [0]],
    [[], []],
  ]) {
    const own = forges.at(-1)!;
    receipts.push(own.receipt([own.deposit(tag, { nonce: String(receipts.length) })]));
    forges.push(own.next(left, joined, receipts.at(-1)!.finality.header));
  }
  assert.ok(rustVerdict(forge.chain.genesis, receipts.at(-1)).valid);
  const steps = receipts.map(({ finality, transfer }) => ({
    block: { finality, transfers: [transfer] },
    cursor: { epoch: { number: epochOf(finality.header) } },
  }));
  const client = { blocks: () => steps, chainOf: (header: Header) => forges[epochOf(header)]!.chain };
  const run = () => {
    const progress = { bridge: bridge.address, cursor: forge.chain.firstCursor, waiting: [] };
    const file = saved("relay.json", JSON.stringify(progress));
    return carry(bridge, client as unknown as Client, {
      file,
      leastAmount: 1n,
      vouchers: credulous,
      log() {},
    });
  };
  const before = await evm.provider.send("evm_snapshot", []);
  for (const isReorganized of [false, false, true]) {
    if (isReorganized) {
      await evm.provider.send("evm_revert", [before]);
      await evm.provider.send("anvil_mine", [64]);
    }
    await run();
    assert.deepEqual(
      [await bridge.read("balanceOf", RECIPIENT), await bridge.read("latestEpoch")],
      [20n, 3n],
    );
  }
});

test("a deposit that nobody carried is paid after all its signers have left, whatever they sign meanwhile", async () => {
  const { bridge, tag } = await (await Scene.set(evm)).open(forge, 3600);
  const receipt = forge.receipt([forge.deposit(tag)]);
  const madeUp = forge.receipt([forge.deposit(tag, { nonce: "1", amount: "1000" })]);
  await follow(bridge, forge.next(range(10), [10], receipt.finality.header).chain);
  await wait(3600);

  assert.equal(await outcome(prove(bridge, forge.fork())), "Retired");
  assert.equal(await outcome(bridge.handOver(forge.handover())), "NotTheNextEpoch");
  await bridge.accept(madeUp.finality);
  await bridge.accept(receipt.finality);
  await wait(3000);
  await bridge.accept(forge.finality([{ ...receipt.finality.header, proposer: 1 }]));
  await wait(600);
  assert.equal(await outcome(bridge.pay(madeUp)), "NotVouched");
  await bridge.redeem(receipt, credulous);
  assert.equal(await outcome(bridge.pay(receipt)), "AlreadyPaid");
  assert.deepEqual([await bridge.read("totalSupply"), await bridge.read("frozen")], [5n, false]);
});

test("an epoch retires one delay after a third of its number have left", async () => {
  const { bridge } = await (await Scene.set(evm)).open(forge, 3600);
  const retired = () => Promise.all(range(4).map((epoch) => bridge.read("isRetired", epoch)));
  const three = forge.next([0], [10]).next().next([1, 2], [11, 12]).next();
  await follow(bridge, three.chain);
  await wait(3600);
  await follow(bridge, three.next([3], [0]).next().chain);
  assert.deepEqual(await retired(), [false, false, false, false]);
  await wait(3600);
  assert.deepEqual(await retired(), [true, false, false, false]);
});

test("B656: a fork freezes the bridge until its culprits have been under a third for 31 handovers", async () => {
  const { bridge } = await Scene.set(evm);
  // The culprits are 3 to 6, of whom one leaves.
  const evidence = forge.fork();
  const offence = evidence.charges[0]!.offence as { second: formats.Certificate };
  offence.second = forge.certify(offence.second.vote, range(10).slice(3));
  const heirs = range(30).reduce((each) => each.next(), forge.next([3], [10]));
  await follow(bridge, heirs.chain);
  const before = await evm.provider.send("evm_snapshot", []);
  assert.equal(await outcome(bridge.freeze(evidence)), "succeeded");
  await evm.provider.send("evm_revert", [before]);
  await follow(bridge, heirs.next().chain);
  assert.equal(await outcome(bridge.freeze(evidence)), "Retired");
});

test("B655: founders who are under a third of a grown set freeze nothing", async () => {
  const { bridge } = await Scene.set(evm);
  await follow(bridge, forge.next([], range(31).slice(10)).chain);
  assert.equal(await outcome(bridge.freeze(forge.fork())), "Retired");
});

test("a key that has left may be seated again", async () => {
  const { bridge } = await Scene.set(evm);
  const seated = [{ number: 10, validator: forge.chain.genesis.validators[0]! }];
  assert.equal(await outcome(bridge.handOver(forge.handover(forge.terms([0], [], { seated })))), "succeeded");
});

test("a false handover is proved by the true one, whichever is higher, until it is too late", async () => {
  for (const parent of [undefined, genuine, forge.header(genuine, [])]) {
    const { bridge } = await (await Scene.set(evm)).open(forge, 3600);
    await follow(bridge, forge.next(range(10), [10], parent).next().chain);
    const before = await evm.provider.send("evm_snapshot", []);
    assert.equal(await outcome(follow(bridge, third.chain)), "Frozen");
    if (parent !== genuine) continue;
    await evm.provider.send("evm_revert", [before]);
    await wait(3600);
    await assert.rejects(
      follow(bridge, third.chain),
      /ALARM: the contract is on another branch from epoch 1/,
    );
  }
});

test("a fork in an epoch that the contract has not reached freezes it", async () => {
  const { bridge } = await Scene.set(evm);
  await prove(bridge, third.fork());
  assert.equal(await bridge.read("frozen"), true);
});

test("a handover that is final only through many trailing blocks comes in parts", async () => {
  const { bridge } = await Scene.set(evm);
  const { finality, terms } = forge.handover();
  const headers: [Header, ...Header[]] = [finality.header];
  const trailing = { ...forge.extension({ kind: "trailing" }), body: { root: "0".repeat(64), bytes: 0 } };
  while (headers.length < 2 * MAX_DESCENDANTS + 3) headers.push(forge.header(headers.at(-1), [], trailing));
  const { chain } = forge.after({ finality: forge.finality(headers), terms });
  await follow(bridge, chain);
  assert.deepEqual([await bridge.hasEntered(chain), await bridge.read("frozen")], [true, false]);
});

test("a descendant's room is that of its own epoch", async () => {
  const { bridge } = await Scene.set(evm);
  const parameters = { ...forge.terms().parameters, blocks_per_slot: 20, slot_bytes: 1_000_000 };
  const heirs = forge.after(forge.handover(forge.terms([], [], { parameters })));
  await follow(bridge, heirs.chain);
  const parent = heirs.header(undefined, []);
  const withBody = (bytes: number) =>
    outcome(
      bridge.accept(heirs.finality([parent, heirs.header(parent, [], { body: { ...parent.body, bytes } })])),
    );
  assert.deepEqual([await withBody(48_001), await withBody(48_000)], ["BodyOverItsRoom", "succeeded"]);
});

test("several may carry the same handovers at once", async () => {
  const { bridge } = await Scene.set(evm);
  const rivals = [4, 5, 6].map(
    (at) => new Bridge(forge.chain, bridge.address, funded(at).connect(evm.provider)),
  );
  await Promise.all(rivals.map((rival) => follow(rival, third.chain)));
  assert.ok(await bridge.accept(third.finality([third.header(undefined, [])])));
});

test("a contract may start in a later epoch, with vacant numbers, and knows nothing of the founders", async () => {
  const { bridge, created } = await deploy(second.chain);
  await follow(bridge, third.chain);
  assert.ok(await bridge.accept(third.finality([third.header(undefined, [])])));
  assert.equal(await outcome(bridge.freeze(forge.fork())), "UnknownEpoch");
  const { origin } = second.chain;
  assert.deepEqual(await bridge.firstCursor(), {
    height: 2,
    checkpoint: origin,
    epoch: { number: 1, origin: origin.hash },
  });

  const check = ({ chain }: Forge) => Bridge.check(chain, evm.provider, termsWith(0), created.hash);
  await check(third);
  await assert.rejects(check(forge), /starts in epoch 1/);
  await assert.rejects(check(forge.next()), /did not create/);
});

test("check passes no epoch that it cannot compare, and the watchers can close the bridge", async () => {
  const { bridge, created } = await Bridge.create(forge.chain, evm.signer, termsWith(3600), entries);
  await follow(bridge, second.chain);
  const env = { EVM_RPC: evm.rpc, BRIDGE: bridge.address };
  await assert.rejects(command(["check", created.hash, ...TERMS], env), {
    stderr: /is in epoch 1: give the URL/,
  });
  const consents = [2, 0].map((at) =>
    command(["consent", "close"], { ...env, WATCHER_KEY: WATCHERS[at]!.privateKey }),
  );
  await command(["close", ...(await Promise.all(consents)).map(({ stdout }) => stdout.trim())], env);
  assert.equal(await bridge.read("frozen"), true);
});
