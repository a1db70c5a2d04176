// The SDK against the vectors that the node's own code made.

import assert from "node:assert/strict";
import { test } from "node:test";

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import { room, slotClosedBy, slotOf } from "../src/calendar.js";
import { inDomain } from "../src/encoding.js";
import { Genesis, Header, Transfer } from "../src/formats.js";
import { checkExtends, checkWellFormed, checkpointOf } from "../src/header.js";
import {
  Chain,
  Invalid,
  Wallet,
  isAddress,
  transferId,
  verifyAccount,
  verifyEvidence,
} from "../src/index.js";
import { parseJson, verifyFailure, verifyFeed, verifyFeedBlock, verifyReceipt } from "../src/index.js";
import { chain, pinned, vectors } from "./pinned.js";

const verifiers: Record<string, (proof: any) => unknown> = {
  receipt: (proof) => verifyReceipt(chain, proof),
  balance: (proof) => verifyAccount(chain, proof),
  failure: (proof) => verifyFailure(chain, proof),
  evidence: (proof) => verifyEvidence(chain, proof),
  feed: (proof) => verifyFeed(chain, proof),
};

/** Every copy of a value with one number or string changed, one item left out, or one field added. */
function* alterations(value: any): Generator<unknown> {
  if (typeof value === "number") yield value + 1;
  else if (typeof value === "string") yield value.slice(0, -1) + (value.endsWith("3") ? "2" : "3");
  else if (Array.isArray(value)) {
    for (const [at, item] of value.entries()) {
      yield value.toSpliced(at, 1);
      for (const other of alterations(item)) yield value.with(at, other);
    }
  } else if (value !== null) {
    yield { ...value, extra: 1 };
    for (const name in value) for (const other of alterations(value[name])) yield { ...value, [name]: other };
  }
}

test("every signed byte is as pinned", () => {
  assert.equal(bytesToHex(inDomain("tessel/genesis", Genesis, vectors.genesis)), vectors.genesis_bytes);
  assert.equal(chain.id, vectors.chain);
  for (const { dev, seed, address } of vectors.wallets) {
    assert.deepEqual([Wallet.dev(dev).address, new Wallet(`${seed}\n`).address], [address, address]);
  }
  for (const { transfer, bytes, id, signature } of vectors.transfers) {
    assert.equal(bytesToHex(inDomain("tessel/transfer", Transfer, transfer)), bytes);
    assert.equal(transferId(transfer), id);
    assert.deepEqual(Wallet.dev(0).sign(transfer), { transfer, signature });
  }
  for (const { header, bytes, hash } of vectors.headers) {
    assert.equal(bytesToHex(inDomain("tessel/header", Header, header)), bytes);
    assert.equal(checkpointOf(header).hash, hash);
  }
  for (const { statement, bytes, signature_of_validator_0: signature } of vectors.statements) {
    assert.equal(bytesToHex(chain.message(statement)), bytes);
    chain.checkSignature([0], statement, signature);
    assert.throws(() => chain.checkSignature([1], statement, signature), Invalid);
  }
});

test("slots and room are as pinned", () => {
  assert.ok(vectors.calendar.length > 0);
  for (const row of vectors.calendar) {
    assert.deepEqual(
      [slotOf(row, row.beat), slotClosedBy(row, row.beat), room(row, row.parent_beat, row.beat)],
      [row.slot, row.closes_slot, row.room],
    );
  }
});

test("a body keeps to its room, and an empty one has no root", () => {
  const { header: parent, descendants } = pinned("final through a descendant").finality;
  const child = (bytes: number, root = "01".repeat(32)) => ({
    ...descendants[0],
    beat: parent.beat + 1,
    body: { root, bytes },
  });
  checkExtends(chain, child(498_000), parent);
  assert.throws(() => checkExtends(chain, child(498_001), parent), Invalid);
  for (const header of [child(0, "00".repeat(32)), child(1_998_000)]) checkWellFormed(chain, header);
  for (const header of [child(0), child(1_998_001)])
    assert.throws(() => checkWellFormed(chain, header), Invalid);
});

test("a genesis allows 1 to 4 blocks in a slot", () => {
  for (const blocks_per_slot of [0, 5])
    assert.throws(() => new Chain({ ...vectors.genesis, blocks_per_slot }), Invalid);
  assert.equal(new Chain({ ...vectors.genesis, blocks_per_slot: 1 }).beatMs, 4000);
});

for (const { kind, about, valid, proof } of vectors.proofs) {
  test(`${kind}, ${about}: ${valid ? "valid" : "refused"}`, () => {
    if (valid) verifiers[kind]!(proof);
    else assert.throws(() => verifiers[kind]!(proof), Invalid);
  });
}

for (const { about, valid, genesis, proof } of vectors.files) {
  test(`a file, ${about}: ${valid ? "valid" : "refused"}`, () => {
    const verify = () => verifyReceipt(genesis ? new Chain(parseJson(genesis)) : chain, parseJson(proof));
    if (valid) verify();
    else assert.throws(verify, Invalid);
  });
}

test("no altered proof is valid", () => {
  const [, block] = pinned("three blocks").blocks;
  const cursor = { height: 1, checkpoint: block.finality.header.parent };
  const cases: [unknown, (proof: unknown) => unknown][] = [
    [pinned("final through a descendant"), verifiers.receipt!],
    [pinned("a new wallet"), verifiers.balance!],
    [pinned("expired"), verifiers.failure!],
    [pinned("replaced"), verifiers.failure!],
    [pinned("a fork by surround vote"), verifiers.evidence!],
    [block, (proof) => verifyFeedBlock(chain, cursor, proof)],
  ];
  for (const [proof, verify] of cases) {
    verify(proof);
    for (const altered of alterations(proof))
      assert.throws(() => verify(altered), Invalid, JSON.stringify(altered));
  }
});

test("evidence names its culprits", () => {
  assert.deepEqual(verifyEvidence(chain, pinned("two proposals, then a fork")), {
    culprits: [0, 1, 2],
    fork: true,
  });
});

test("a genesis with a repeated, unproved or null key is refused", () => {
  const [first, second, ...rest] = vectors.genesis.validators;
  const nothing = { vote_key: "c0".padEnd(96, "0"), proof_of_possession: "c0".padEnd(192, "0") };
  const repeated = { vote_key: first.vote_key, proof_of_possession: first.proof_of_possession };
  for (const change of [repeated, { proof_of_possession: first.proof_of_possession }, nothing]) {
    const validators = [first, { ...second, ...change }, ...rest];
    assert.throws(() => new Chain({ ...vectors.genesis, validators }), Invalid);
  }
});

test("a genesis with a repeated name, or a network key of low order or another's twin, is refused", () => {
  const [first, second, ...rest] = vectors.genesis.validators;
  const { Fp } = ed25519.Point;
  const key = hexToBytes(first.network_key);
  const twins = [key.with(31, key[31]! | 0x80), Fp.toBytes(Fp.inv(Fp.fromBytes(key)))];
  const keys = [...twins, ...[0n, 1n, Fp.ORDER - 1n].map((u) => Fp.toBytes(u))];
  const changes = keys.map((key) => ({ network_key: bytesToHex(key) }));
  for (const change of [{ name: first.name }, { name: "\ud800" }, ...changes]) {
    const validators = [first, { ...second, ...change }, ...rest];
    assert.throws(() => new Chain({ ...vectors.genesis, validators }), Invalid);
  }
});

test("a typing mistake in an address is refused", () => {
  const { address } = Wallet.dev(1);
  assert.ok(isAddress(address));
  for (const [at, letter] of [...address].entries()) {
    assert.ok(!isAddress(address.slice(0, at) + (letter === "q" ? "p" : "q") + address.slice(at + 1)));
  }
  assert.ok(!isAddress(`TSL${address.slice(3)}`));
  assert.throws(
    () => Wallet.dev(0).sign({ ...vectors.transfers[0].transfer, to: address.slice(0, -1) }),
    Invalid,
  );
});

test("no key of low order is an address to pay", () => {
  assert.equal(vectors.weak_addresses.length, 14);
  for (const to of vectors.weak_addresses) {
    assert.ok(!isAddress(to), to);
    assert.throws(() => Wallet.dev(0).sign({ ...vectors.transfers[0].transfer, to }), Invalid);
  }
});

test("a chain whose id was checked before has the same keys, and takes no other genesis", () => {
  const known = new Chain(vectors.genesis, { checkedId: chain.id });
  const { culprits } = verifyEvidence(known, pinned("a fork by double vote"));
  assert.deepEqual(culprits, [1, 2]);
  const renamed = { ...vectors.genesis, name: "another" };
  assert.throws(() => new Chain(renamed, { checkedId: chain.id }), Invalid);
});
