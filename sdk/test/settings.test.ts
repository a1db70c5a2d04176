// Orders, settings and wages against the vectors that the node's own code made.

import assert from "node:assert/strict";
import { test } from "node:test";

import { toHex } from "@exodus/bytes/hex.js";

import { Account, Settings } from "../src/formats.js";
import { Chain, Invalid, type Receipt, encode, isAddress, nonceOfOrder, serialOf } from "../src/index.js";
import {
  readPayee,
  taggedAddress,
  verifyAccount,
  verifyFailure,
  verifyFeed,
  verifyReceipt,
} from "../src/index.js";
import { messageOf } from "../src/serial.js";
import { standingOf } from "../src/statements/answers.js";
import { Audit } from "../src/statements/audit.js";
import { readVectors, walletOf } from "./pinned.js";

const vectors = readVectors("vectors-settings.json");
const chain = new Chain(vectors.genesis);
const proofOf = (about: string) => vectors.proofs.find((it: { about: string }) => it.about === about).proof;
const verifiers: Record<string, (chain: Chain, proof: unknown) => unknown> = {
  receipt: verifyReceipt,
  balance: verifyAccount,
  failure: verifyFailure,
  feed: verifyFeed,
};

for (const { kind, about, valid, proof } of vectors.proofs) {
  test(`${kind}, ${about}: ${valid ? "valid" : "refused"}`, () => {
    if (valid) verifiers[kind]!(chain, proof);
    else assert.throws(() => verifiers[kind]!(chain, proof), Invalid);
  });
}

test("a leaf, and what is signed, are as pinned", () => {
  const { account, settings, content } = vectors.leaf;
  assert.equal(toHex(encode(Account, account)) + toHex(encode(Settings, settings)), content);
  for (const { signed, message } of vectors.transfers) assert.equal(messageOf(signed.transfer), message);
  const order = vectors.transfers[2].signed;
  assert.deepEqual(walletOf(0).sign({ ...order.transfer, nonce: nonceOfOrder(7n) }), order);
  assert.deepEqual(serialOf(order.transfer), { series: "order", number: 7n });
});

test("a nonce that a node gives cannot make a wallet sign a change of settings", () => {
  assert.throws(() => walletOf(0).sign(vectors.transfers[0].signed.transfer), Invalid);
});

test("an order's number has one spelling", () => {
  assert.equal(nonceOfOrder("9223372036854775807"), "18446744073709551615");
  for (const number of [-1n, 1n << 63n, "", "07", "0x7", " 7", 2 ** 53])
    assert.throws(() => nonceOfOrder(number as string), Invalid);
});

test("no part of the settings can be altered", () => {
  const proof = proofOf("with settings");
  const { policy } = proof.settings;
  const policies = [
    { takes_orders: false },
    { takes_orders: 1 },
    { tags_from: null },
    { spending_key: proof.account.address },
  ];
  const others = [
    { changes: "2" },
    { orders: "2" },
    { fees: "1" },
    { pieces: "1" },
    { used: "00".repeat(32) },
    { extra: 1 },
  ];
  for (const other of [...others, ...policies.map((it) => ({ policy: { ...policy, ...it } }))])
    assert.throws(
      () => verifyAccount(chain, { ...proof, settings: { ...proof.settings, ...other } }),
      Invalid,
    );
});

test("a tagged address is read whole, and never as a plain one", () => {
  for (const { address, tag, tagged } of vectors.tagged_addresses) {
    assert.equal(taggedAddress(address, tag), tagged);
    for (const text of [tagged, tagged.toUpperCase()])
      assert.deepEqual(readPayee(text), { to: address, tag });
    assert.deepEqual([readPayee(address), isAddress(tagged)], [{ to: address }, false]);
    for (const text of [tagged.slice(0, -1), tagged.replace("yyw", "ywy"), `T${tagged.slice(1)}`])
      assert.throws(() => readPayee(text), Invalid);
  }
});

test("a statement counts orders, so none can be hidden behind a deposit of its cost", () => {
  const closing = proofOf("with settings");
  const { address } = closing.account;
  const transfers: Receipt["transfer"][] = proofOf("transfers of every kind").blocks[0].transfers;
  const audit = (hidden?: number) => {
    // The opening is lower by what is hidden, as if a deposit had been hidden too.
    const { amount = 0, fee = 0 } = transfers[hidden ?? -1] ?? {};
    const account = { address, balance: String(1000n - BigInt(amount) - BigInt(fee)), nonce: "0" };
    const running = new Audit([address], standingOf(chain, undefined, [{ account, number: 0 }]));
    for (const [index, transfer] of transfers.entries())
      if (index !== hidden && transfer.from === address)
        running.add({ receipt: { ...proofOf("a change"), transfer, index }, time: new Date(0) });
    return running.close(standingOf(chain, closing.finality.header, [closing]));
  };
  assert.deepEqual(audit().postings.at(-1)!.account, closing.account);
  for (const hidden of [0, 1, 2, 3, 4]) assert.throws(() => audit(hidden), /a transfer is left out/);
});
