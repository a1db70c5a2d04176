// What the contract must allow, and that it judges the pinned vectors as the Rust verifier does.

import assert from "node:assert/strict";
import { test } from "node:test";

import type { EventLog } from "ethers";
import {
  Chain,
  type Evidence,
  type Header,
  type Receipt,
  Wallet,
  type formats,
  nonceOfOrder,
} from "tessel-sdk";

import { Bridge, creation } from "../src/bridge.js";
import { acceptArguments, entriesOf, freezeArguments, keyOf } from "../src/calldata.js";
import { blockDigest, rosterDigest, rosterOf } from "../src/statements.js";
import { funded, startEvm } from "./evm.js";
import { Forge, VAULT, finalize, justify, noise, range, vectors } from "./forge.js";
import { rustVerdict } from "./rust.js";
import {
  RECIPIENT,
  ROSTER,
  Scene,
  WATCHERS,
  credulous,
  entries,
  forge,
  outcome,
  signedBy,
  termsWith,
} from "./scene.js";

const evm = await startEvm();
const beforeThePrecompiles = await startEvm("cancun");

async function deploy(chain: Chain, vault = VAULT): Promise<Bridge> {
  const keys = entriesOf(chain.genesis);
  const { bridge } = await Bridge.create(chain, evm.signer, { ...termsWith(0), vault }, keys);
  await bridge.enroll(keys);
  return bridge;
}

/** The vectors' tags are nobody's, and that is the last thing that `pay` looks at in a proof. */
async function believes(chain: Chain, receipt: Receipt): Promise<boolean> {
  const bridge = await deploy(chain, receipt.transfer.to);
  if ((await outcome(bridge.accept(receipt.finality))) !== "succeeded") return false;
  await bridge.vouch(receipt.finality.header, credulous);
  const verdict = await outcome(bridge.pay(receipt));
  return verdict === (receipt.transfer.tag ? "UnknownTag" : "NotATaggedTransfer");
}

test("the pinned receipts are judged as they are marked", async () => {
  const receipts = vectors.proofs.filter(({ kind }: { kind: string }) => kind === "receipt");
  assert.ok(receipts.length >= 7);
  for (const { about, valid, proof } of receipts)
    assert.equal(await believes(new Chain(vectors.genesis), proof), valid, about);

  const cancelling = vectors.files.filter(({ about }: { about: string }) => about.includes("identity"));
  assert.equal(cancelling.length, 2);
  for (const { about, valid, genesis, proof } of cancelling)
    assert.equal(await believes(new Chain(JSON.parse(genesis)), JSON.parse(proof)), valid, about);
});

test("the pinned evidence freezes the bridge if it holds a fork", async () => {
  const forks = {
    "a fork by double vote": true,
    "a fork by surround vote": true,
    "two proposals, then a fork": true,
    "the same vote twice": false,
    "votes that do not conflict": false,
  };
  for (const [about, fork] of Object.entries(forks)) {
    const { proof } = vectors.proofs.find((vector: { about: string }) => vector.about === about);
    const bridge = await deploy(new Chain(vectors.genesis));
    assert.equal(await outcome(bridge.freeze(proof)), fork ? "succeeded" : "NoConflict", about);
    assert.equal(await bridge.read("frozen"), fork, about);
  }
});

test("every pair of votes in three rounds is a fork here if it is one to the Rust verifier", async () => {
  const { bridge } = await Scene.set(evm);
  const links = [justify(0, 1), justify(0, 2), justify(0, 3), justify(1, 2), justify(1, 3), justify(2, 3)];
  const votes = [...links, justify(1, 2, "b"), finalize(1), finalize(2), finalize(2, "b"), finalize(3)];
  const certificates = votes.map((vote) => forge.certify(vote));
  const model: Evidence = vectors.proofs.find(({ kind }: { kind: string }) => kind === "evidence").proof;
  let forks = 0;
  for (const [i, first] of certificates.entries()) {
    for (const second of certificates.slice(i)) {
      const charges = [{ culprits: range(forge.chain.quorum), offence: { kind: "votes", first, second } }];
      const { fork } = rustVerdict(forge.chain.genesis, { ...model, chain: forge.chain.id, charges });
      for (const pair of [freezeArguments(first, second), freezeArguments(second, first)]) {
        const said = await bridge.read("freeze", ...pair).catch((error) => error.revert.name);
        assert.equal(said === "NoConflict", !fork, JSON.stringify([first.vote, second.vote]));
        assert.equal(typeof said !== "string", fork);
      }
      forks += Number(fork);
    }
  }
  assert.ok(forks > 10 && forks < 50);
});

test("a descendant may fill its room to the byte, by the pinned calendar", async () => {
  for (const blocks_per_slot of [1, 2, 3, 4]) {
    const own = new Forge([1n], { blocks_per_slot });
    const bridge = await deploy(own.chain);
    for (const [height, row] of vectors.calendar.entries()) {
      if (row.blocks_per_slot !== blocks_per_slot || row.beat <= row.parent_beat) continue;
      const parent = own.header(undefined, [], { beat: row.parent_beat, height });
      for (const [bytes, expected] of [
        [row.room + 1, "BodyOverItsRoom"],
        [row.room, "succeeded"],
      ]) {
        const child = own.header(parent, [], { beat: row.beat, body: { root: noise(0), bytes } });
        assert.equal(
          await outcome(bridge.accept(own.finality([parent, child]))),
          expected,
          JSON.stringify(row),
        );
      }
    }
  }
});

test("every leaf of every tree up to nine is paid, in full and once", async () => {
  const { bridge, tag } = await Scene.set(evm);
  let [total, count] = [0n, 0n];
  for (const height of range(9).map((i) => i + 1)) {
    // Nonces that share a word, or a bit, must not be taken for each other.
    const transfers = range(height).map(() =>
      forge.deposit(tag, { nonce: String(64n * count), amount: String(2n ** 64n - ++count) }),
    );
    const finality = forge.finality([forge.header(undefined, transfers, { height })]);
    await bridge.accept(finality);
    await bridge.vouch(finality.header, credulous);
    for (const [index, { from, nonce, amount }] of transfers.entries()) {
      assert.equal(await bridge.read("isPaid", keyOf(from), nonce), false);
      await bridge.pay(forge.receipt(transfers, index, finality));
      assert.equal(await bridge.read("isPaid", keyOf(from), nonce), true);
      total += BigInt(amount);
    }
  }
  assert.deepEqual(
    [await bridge.read("balanceOf", RECIPIENT), await bridge.read("totalSupply")],
    [total, total],
  );
});

test("an order is minted once, apart from the plain transfer of its number", async () => {
  const { bridge, tag } = await Scene.set(evm);
  const nonces = ["5", nonceOfOrder(5n), nonceOfOrder(2n ** 63n - 1n)];
  const transfers = nonces.map((nonce) => forge.deposit(tag, { nonce }));
  const finality = forge.finality([forge.header(undefined, transfers)]);
  await bridge.accept(finality);
  await bridge.vouch(finality.header, credulous);
  for (const expected of ["succeeded", "AlreadyPaid"])
    for (const index of transfers.keys())
      assert.equal(await outcome(bridge.pay(forge.receipt(transfers, index, finality))), expected);
  assert.equal(await bridge.read("balanceOf", RECIPIENT), 15n);
});

test("any quorum will do, across pages and in the bitmap's last byte", async () => {
  for (const size of [1, 8, 64, 65]) {
    const own = Forge.of(size);
    const [bridge, { quorum }] = [await deploy(own.chain), own.chain];
    for (const [height, signers] of [range(quorum), range(size).slice(-quorum), range(size)].entries())
      assert.ok(await bridge.accept(own.finality([own.header(undefined, [], { height })], signers)));
  }
});

test("a block that is final only through a long run is accepted in parts", async () => {
  const scene = await Scene.set(evm);
  const headers: [Header, ...Header[]] = [forge.header(undefined, scene.deposits())];
  while (headers.length < 60) headers.push(forge.header(headers.at(-1), []));
  const receipt = forge.receipt(scene.deposits(), 0, forge.finality(headers));
  const first = (await evm.provider.getBlockNumber()) + 1;
  await scene.bridge.accept(receipt.finality);
  await scene.bridge.redeem(receipt, credulous);
  const events = (await scene.bridge.contract.queryFilter("Accepted", first)) as EventLog[];
  assert.deepEqual(
    events.map(({ args }) => Number(args.height)),
    [49, 25, 1],
  );
});

test("a recipient is never called, so it can neither re-enter nor revert", async () => {
  const scene = await Scene.set(evm);
  // INVALID: any call to it would fail, and burn all the gas.
  const hostile = `0x${noise("hostile").slice(0, 40)}`;
  await evm.provider.send("anvil_setCode", [hostile, "0xfe"]);
  await scene.bridge.send("register", hostile);
  const receipt = forge.receipt([forge.deposit(await scene.bridge.read("tagOf", hostile))]);
  await scene.show(receipt.finality);
  const { hash } = await scene.bridge.pay(receipt);
  const calls: { action: { to: string } }[] = await evm.provider.send("trace_transaction", [hash]);
  assert.deepEqual(
    calls.map(({ action }) => BigInt(action.to)).filter((to) => to !== 2n),
    [BigInt(scene.bridge.address)],
  );
  assert.equal(await scene.bridge.read("balanceOf", hostile), 5n);
});

test("showing a block again neither freezes the bridge nor puts its deposits off", async () => {
  const scene = await (await Scene.set(evm)).open(forge, 3600);
  const receipt = forge.receipt(scene.deposits());
  const { header } = receipt.finality;
  await scene.show(receipt.finality);
  await evm.provider.send("evm_increaseTime", [3000]);
  await scene.bridge.send(
    "accept",
    ...acceptArguments(forge.finality([header, forge.header(header, [])], range(10))),
  );
  assert.equal(await outcome(scene.bridge.pay(receipt)), "TooEarly");
  await evm.provider.send("evm_increaseTime", [600]);
  await evm.provider.send("evm_mine", []);
  await scene.bridge.pay(receipt);
});

test("`check` passes only the bridge of this genesis, these terms and this code", async () => {
  const terms = termsWith(60);
  const check = async (request: { data: string }) => {
    const { hash } = await evm.signer.sendTransaction(request);
    await evm.provider.send("evm_mine", []);
    return Bridge.check(forge.chain, evm.provider, terms, hash);
  };
  const made = (own = terms, keys = entries) => creation(forge.chain, own, keys);
  const { data } = await made();
  await check({ data });
  const theirs: formats.Genesis = Forge.of(20).chain.genesis;
  const impostors = [
    await made(terms, entriesOf(theirs).slice(10)),
    await made({ ...terms, delaySeconds: 0 }),
    await made({ ...terms, vault: Wallet.dev(2).address }),
    { data: `0x00${data.slice(4)}` },
    { data, to: RECIPIENT },
  ];
  for (const impostor of impostors) await assert.rejects(check(impostor), /did not create/);
  for (const roster of [
    { ...ROSTER, threshold: 3 },
    { watchers: [RECIPIENT], threshold: 1 },
  ])
    await assert.rejects(check(await made({ ...terms, roster })), /has other watchers/);
});

test("a chain without the precompiles enrolls nobody", async () => {
  assert.equal(await outcome(Scene.set(beforeThePrecompiles)), "PrecompileFailed");
});

test("B615: what replaced watchers vouched for is minted only once their successors have", async () => {
  const scene = await Scene.set(evm);
  const [{ bridge }, receipt, heir] = [scene, forge.receipt(scene.deposits()), funded(43)];
  await scene.show(receipt.finality);
  const next = rosterOf([heir.address]);
  await bridge.send("replaceWatchers", next, signedBy(WATCHERS, rosterDigest(await bridge.site(), 1n, next)));
  assert.equal(await outcome(bridge.pay(receipt)), "NotVouched");
  await bridge.redeem(receipt, async (post, _, header) => signedBy([heir], blockDigest(post, header)));
  assert.equal(await bridge.read("totalSupply"), 5n);
});
