// What 1,200 validators cost. Every figure is a whole transaction's, with its calldata.

import assert from "node:assert/strict";
import { test } from "node:test";

import { getBytes } from "ethers";
import { type Header, addressOf, treeOf } from "tessel-sdk";

import { Bridge } from "../src/bridge.js";
import { entriesOf, freezeArguments } from "../src/calldata.js";
import { funded, startEvm } from "./evm.js";
import { Forge, finalize, justify, noise, range } from "./forge.js";
import { rustVerdict } from "./rust.js";
import { credulous, termsWith } from "./scene.js";

const MAX_BLOCK_GAS = 1_500_000;
const MAX_HANDOVER_GAS = 12_000_000;
const MAX_DEPOSIT_GAS = 100_000;
const MAX_FIRST_DEPOSIT_GAS = 116_800;
/** The fewest that make the longest path of any block: 2 MB holds under 2^15 transfers. */
const TRANSFERS = 2 ** 14 + 1;

const { signer } = await startEvm();
const forge = Forge.of(1200);
const gasOf = (sent: { gasUsed: bigint } | undefined) => Number(sent?.gasUsed);

test("1,200 validators fit the limits of gas, with any bitmap", async (t) => {
  const report = (what: string, gas: number) =>
    t.diagnostic(`${gas.toLocaleString("en").padStart(12)}  ${what}`);
  const entries = entriesOf(forge.chain.genesis);
  const { bridge, created } = await Bridge.create(forge.chain, signer, termsWith(0), entries);
  const pages = (await bridge.enroll(entries)).map(gasOf);
  report("create the contract", gasOf(created));
  report(
    `enroll, in ${pages.length} transactions`,
    pages.reduce((sum, gas) => sum + gas),
  );
  report("the dearest of those", Math.max(...pages));

  // The dearest deposit: no zero bytes to speak of, a sender that is new, and a recipient with no tokens.
  const deposits = [];
  for (const i of range(3)) {
    const { address } = funded(10 + i);
    const registered = await bridge.send("register", address);
    if (i === 0) report("register a recipient", gasOf(registered));
    const [from, large] = [addressOf(getBytes(`0x${noise(i)}`)), String(2n ** 64n - 2n)];
    const changes = { from, amount: large, fee: large, nonce: large, last_valid_slot: 2 ** 32 - 1 };
    deposits.push(forge.deposit(await bridge.read("tagOf", address), changes));
  }
  const first = deposits[0]!;
  deposits.push({ ...first, nonce: String(BigInt(first.nonce) + 1n) });
  const transfers = [
    ...deposits,
    ...range(TRANSFERS - deposits.length).map((i) => forge.deposit(0n, { nonce: String(i) })),
  ];
  const tree = treeOf(transfers);

  const bitmaps = {
    "all 1,200 signed": range(1200),
    "the last 400 are absent": range(800),
    "every third is absent": range(1200).filter((i) => i % 3 !== 0),
    // The contract walks each byte up to its last absentee, and pays for each page that has one.
    "400 are absent, with the last of every byte (the worst)": range(1200).filter(
      (i) => i % 8 < (i < 800 ? 5 : 6),
    ),
  };
  let header = forge.header(undefined, []);
  const next = () =>
    (header = forge.header(header, [], { transfers: TRANSFERS, transfers_root: noise(header.height) }));
  let worst = { gas: 0, signers: range(1200) };
  for (const [about, signers] of Object.entries(bitmaps)) {
    const gas = gasOf(await bridge.accept(forge.finality([next()], signers)));
    report(`accept a block: ${about}`, gas);
    if (gas > worst.gas) worst = { gas, signers };
  }
  const headers = range(25).map(next) as [Header, ...Header[]];
  const longest = gasOf(await bridge.accept(forge.finality(headers, worst.signers)));
  report("the worst, final through 24 descendants, the most that are sent at once", longest);

  const [parent, child] = [next(), next()];
  const childFinality = forge.finality([child]);
  await bridge.accept(childFinality);
  report(
    "accept the parent of an accepted block",
    gasOf(await bridge.accept({ ...childFinality, header: parent, descendants: [child] })),
  );

  const finality = forge.finality(
    [forge.header(header, transfers, { transfers_root: tree.root })],
    worst.signers,
  );
  await bridge.accept(finality);
  const vouched = gasOf(await bridge.vouch(finality.header, credulous));
  report("vouch for a block, with two signatures", vouched);
  const paid = [];
  for (const [index, transfer] of deposits.entries()) {
    assert.equal(tree.path(index).length, 15);
    paid.push(gasOf(await bridge.pay({ transfer, index, path: tree.path(index), finality })));
  }
  const [firstEver, ...further] = paid as [number, ...number[]];
  report("pay the bridge's first deposit ever", firstEver);
  report("pay a further one, from a new sender to a new holder", Math.max(...further));
  report("pay a further one, between two who have done it before", Math.min(...further));

  // With the worst bitmap. Then one in a hundred leave, and as many join, each in a page of its own.
  const spread = (offset: number) => range(12).map((i) => 96 * i + offset);
  const handovers = {
    "nobody changes": [[], []],
    "twelve leave": [spread(7), []],
    "twelve leave, and twelve join": [spread(15), spread(7)],
  };
  let [heirs, last] = [forge, finality.header as Header | undefined];
  for (const [about, [left, joined]] of Object.entries(handovers)) {
    const handover = heirs.handover(heirs.terms(left, joined), last, worst.signers);
    const parts = (await bridge.handOver(handover)).map(gasOf);
    const gas = parts.reduce((sum, part) => sum + part);
    report(`hand over: ${about} (${parts.join(" + ")})`, gas);
    assert.ok(gas <= MAX_HANDOVER_GAS);
    [heirs, last] = [heirs.after(handover), undefined];
  }
  const later = gasOf(await bridge.accept(heirs.finality([heirs.header(undefined, [])], worst.signers)));
  report("accept a block after those, with the worst bitmap", later);
  assert.ok(later <= 1.02 * worst.gas);

  const fork = [finalize(5), justify(4, 6)].map((vote) => forge.certify(vote, worst.signers));
  report(
    "freeze by an earlier epoch, with the worst bitmaps",
    gasOf(await bridge.send("freeze", ...freezeArguments(fork[0]!, fork[1]!))),
  );

  assert.ok(longest + vouched + firstEver <= MAX_BLOCK_GAS);
  assert.ok(firstEver <= MAX_FIRST_DEPOSIT_GAS);
  assert.ok(Math.max(...further) <= MAX_DEPOSIT_GAS);
  assert.ok(rustVerdict(forge.chain.genesis, forge.receipt(transfers, 1, finality)).valid);
});
