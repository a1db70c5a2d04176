// The queue with orders that are alike, that its signer refuses or whose fees rise, on a simulated chain.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  AlreadyPaid,
  type Block,
  Blocked,
  Cancelled,
  Invalid,
  type Order,
  type Signer,
  Wallet,
  type Withdrawals,
  transferId,
} from "../src/index.js";
import { Books } from "../src/withdrawals/books.js";
import type { Fact } from "../src/withdrawals/facts.js";
import { cancelTag } from "../src/withdrawals/marks.js";
import { recodingsOf } from "../src/withdrawals/recodings.js";
import { Ledger, MemoryJournal, wallet } from "./ledger.js";
import { chain } from "./pinned.js";

const to = Wallet.dev(501).address;
const order = (id: string, amount = "5"): Order => ({ id, to, amount });
const stage = (): [Ledger, MemoryJournal] => [new Ledger(), new MemoryJournal()];
const patient = { onBlocked() {} };

/**
 * These orders are paid, among them `a`, and a backup is made. The journal then goes back, and is reconciled with an
 * equal order `b` open too. The payer stops as soon as it has heard that `b` is paid, and the backup is restored.
 */
async function restoreALostHistory(orders: Order[], lostEntries = 0) {
  const [ledger, journal] = stage();
  const first = await ledger.open(journal);
  const failOver = journal.backUp();
  await Promise.all(orders.map((each) => first.pay(each)));
  for (; lostEntries > 0; lostEntries--) journal.entries.delete(journal.entries.size - 1);
  const restore = journal.backUp();
  failOver();

  const [second, stop] = [await ledger.open(journal, patient), new AbortController()];
  const [paying, ...rest] = [order("b"), ...orders].map((each) => second.pay(each, stop));
  const ended = Promise.allSettled(rest);
  await second.reconcile(chain.firstCursor, () => undefined);
  const b = transferId((await paying!).transfer);
  stop.abort();
  await ended;
  const paid = ledger.amounts.filter((amount) => amount === "5").length;
  restore();

  const closed = new Map([[b, order("b")]]);
  /** The guide's steps. Returns the transfer of `a`. */
  const goOn = async () => {
    const queue = await ledger.open(journal);
    const payAll = () => orders.filter(({ id }) => id !== "b").map((each) => queue.pay(each));
    if ((await Promise.allSettled(payAll())).some(({ status }) => status === "rejected"))
      await queue.reconcile(chain.firstCursor, (id) => closed.get(id));
    await Promise.all(payAll());
    return transferId((await queue.pay(order("a"))).transfer);
  };
  return { ledger, paid, b, goOn, failOver };
}

const many = Array.from({ length: 20 }, (_, at) => order(`other-${at}`, `${100 + at}`));

test("B148: reconcile gives a lost transfer to the order that its seal names", async () => {
  for (const others of [[], many.slice(0, 1)]) {
    const { ledger, paid, b, goOn } = await restoreALostHistory([...others, order("a")]);
    assert.equal(paid, 2);
    assert.notEqual(await goOn(), b);
    assert.equal(ledger.amounts.length, others.length + 2);
  }
});

test("B148: an order that was given a transfer by a guess is reported paid only once its equals are paid too", async () => {
  assert.equal((await restoreALostHistory([...many, order("a")])).paid, 2);
});

test("B148: a backup of a lost history gives no receipt that has closed another order, though it has paid both", async () => {
  for (const equal of [["a"], ["a", "b"]]) {
    const { ledger, b, goOn, failOver } = await restoreALostHistory([
      ...many,
      ...equal.map((id) => order(id)),
    ]);
    await assert.rejects(goOn(), /gives order a the transfer that closed b/);
    await assert.rejects(goOn(), /gives order a the transfer that closed b/);
    failOver();
    assert.notEqual(await goOn(), b);
    assert.equal(ledger.amounts.length, many.length + 2);
  }
});

test("B148: nor does one that was made in the middle of that batch", async () => {
  // It lacks the receipts, then the signings too, and then the seal's receipt and signing.
  for (const lostEntries of [1, 2, 3, 4]) {
    const { goOn } = await restoreALostHistory([...many, order("a")], lostEntries);
    await assert.rejects(goOn(), /gives order a the transfer that closed b/, `${lostEntries}`);
  }
});

test("B148: a wallet that cannot pay for the seal after a guess says so", async () => {
  const [ledger, journal] = stage();
  const [first, lose] = [await ledger.open(journal), journal.backUp()];
  const orders = [...many, order("a"), order("b")];
  await Promise.all(orders.map((each) => first.pay(each)));
  lose();
  ledger.balance = 0n;
  const queue = await ledger.open(journal);
  await Promise.allSettled(orders.map((each) => queue.pay(each)));
  await queue.reconcile(chain.firstCursor, () => undefined);
  await assert.rejects(queue.pay(order("a")), (error: Blocked) => error.block.reason === "funds");
  ledger.balance = 1n;
  await Promise.all(orders.map((each) => queue.pay(each)));
  assert.equal(ledger.amounts.length, orders.length);
});

test("B511: reconcile passes over a long stretch between two lost transfers", async () => {
  const [ledger, journal] = stage();
  const [queue, lose] = [await ledger.open(journal), journal.backUp()];
  await queue.pay(order("a"));
  lose();
  ledger.blocks.between = 5000;
  await (await ledger.open(journal)).reconcile(chain.firstCursor, () => order("a"));
  assert.ok(ledger.blocks.read < 500, `${ledger.blocks.read}`);
});

const SPELLINGS = [
  "café-7\r",
  "\uFEFFcafé-7",
  " café-7\u00A0",
  "cafe\u0301-7",
  "café-\uFF17",
  "café\u20137",
  "\u0441a\u200Bfé-7",
];

test("B723: ids that look the same are one id, at once, later and in another process", async () => {
  for (const ids of [
    ["café-7", ...SPELLINGS],
    [...SPELLINGS, "café-7"],
  ]) {
    const [ledger, journal] = stage();
    const queue = await ledger.open(journal);
    await Promise.all(ids.slice(0, 3).map((id) => queue.pay(order(id))));
    for (const id of ids) {
      await (await ledger.open(journal)).pay(order(id));
      await assert.rejects(queue.pay(order(id, "6")), Invalid);
      assert.equal(await queue.cancel(id), false);
    }
    assert.deepEqual(ledger.amounts, ["5"]);
  }
});

test("B723: a new id is refused if it may be an old one that lost zeros, capitals or a letter", async () => {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  for (const id of ["007", "8", "Ab-1"]) await queue.pay(order(id));
  for (const id of ["7", "08", "ab-1", "AB-1", "caf\uFFFD", "\r"])
    await assert.rejects(queue.pay(order(id)), Invalid);
  await queue.pay({ ...order("7", "6"), to: Wallet.dev(502).address });
  await queue.pay(order("ab-1", "7"));
  assert.deepEqual(ledger.amounts, ["5", "5", "5", "6", "7"]);
});

const { series: SERIES, ...REWRITTEN }: Record<"alike" | "apart" | "series", string[][]> = JSON.parse(
  readFileSync(new URL("../../test/rewritten-ids.json", import.meta.url), "utf8"),
);

test("B718: an id that a spreadsheet may have made of another is refused, whichever came first", async () => {
  for (const [kind, pairs] of Object.entries(REWRITTEN))
    for (const [one, other] of pairs.flatMap((pair) => [pair, pair.toReversed()])) {
      const [ledger, journal] = stage();
      await (await ledger.open(journal)).pay(order(one!));
      const paying = (await ledger.open(journal)).pay(order(other!));
      await (kind === "alike" ? assert.rejects(paying, Invalid, `${one} and ${other}`) : paying);
    }
});

test("B1161: an id that has lost a letter is refused, and one with a URL's query is not", async () => {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  for (const id of ["Зарплата-3", "shop/order?id=4"]) await queue.pay(order(id));
  for (const id of ["????????-3", "L?hne-1"]) await assert.rejects(queue.pay(order(id)), /has lost a letter/);
  assert.equal(ledger.amounts.length, 2);
});

test("B1161: a lost letter does not pass for the start of a query, even in a run of ids", async () => {
  const [queue] = await withOnlyTheIds(Array.from({ length: 300 }, (_, at) => `miesiąc=${100 + at}`));
  await assert.rejects(queue.pay(order("miesi?c=250")), /may be "miesiąc=250"/);
});

test("B1166: a URL with any query is an id, and is not paid again without its mark", async () => {
  const queries = ["order-id=5", "12345", "filter[id]=5", "a.b=5", "id=5&back=/x?y=1"];
  const run = Array.from({ length: 300 }, (_, at) => `n=${100 + at}`);
  const [queue] = await withOnlyTheIds(
    [...queries, ...run].map((query) => `https://shop.example/o?${query}`),
  );
  for (const query of ["order-id=5", "n=250"])
    await assert.rejects(queue.pay(order(`https://shop.example/o${query}`)), /may be/);
  for (const id of [
    "https://shop.example/????-1",
    "https://shop.example/o?name=Wyp?ata",
    "2027-01/17-Wyp?ata",
  ])
    await assert.rejects(queue.pay(order(id)), /has lost a letter/);
});

test("B1161: a misread id is refused though its last no-break space was trimmed", async () => {
  const [queue] = await withOnlyTheIds(["17 mensilità", "18 素"]);
  for (const id of ["17 mensilitÃ", "18 ç´"]) await assert.rejects(queue.pay(order(id)), /may be/);
});

test("B1167: an id that has been a float is refused, and paid if its terms are others", async () => {
  await assert.rejects(payAfter("other", "1234567890173456789", "1234567890173457000"), Invalid);
  await payAfter("1234567890173456789", "other", "1234567890173457000");
});

test("B1168: a formula's text is refused though it was misread too", async () => {
  await assert.rejects(payAfter("other", '="Löhne-1"', "LÃ¶hne-1"), Invalid);
  await assert.rejects(payAfter("other", "LÃ¶hne-1", '="Löhne-1"'), Invalid);
});

test("B1161: words beyond ASCII are recoded once, whatever number is before them", (context) => {
  recodingsOf("17 Löhne im März");
  const { mock } = context.mock.method(String.prototype, "normalize");
  assert.ok(recodingsOf("18 Löhne im März").includes("18 LÃ¶hne im MÃ¤rz"));
  assert.equal(mock.callCount(), 0);
});

test("B864: of two such ids that are asked for together, the second is refused", async () => {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  const ends = await Promise.allSettled(["007", "7", "9f1c", "9F1C"].map((id) => queue.pay(order(id))));
  assert.deepEqual(
    ends.map((end) => end.status === "rejected" && end.reason instanceof Invalid),
    [false, true, false, true],
  );
  assert.deepEqual(ledger.amounts, ["5", "5"]);
});

test("B718: ids that count up are all paid, and one with an exponent is not", async () => {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  const orders = Array.from({ length: 30 }, (_, at) => {
    const numbers = [`7.${at + 1}`, `${10n ** 17n + BigInt(at)}`];
    return numbers.flatMap((id) => [order(id, `${100 + at}`), order(`w-${id}`)]);
  }).flat();
  await Promise.all(orders.map((each) => queue.pay(each)));
  await assert.rejects(queue.pay(order("1.23457E+11")), Invalid);
  assert.equal(ledger.amounts.length, orders.length);
});

test("B1430: ids that count up are paid one by one or together, though all their terms are equal", async () => {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  for (const id of SERIES.flat()) await queue.pay(order(id));
  await Promise.all(
    Array.from({ length: 300 }, (_, at) => queue.pay(order(`${10n ** 17n + BigInt(at)}`, "6"))),
  );
  assert.equal(ledger.amounts.length, SERIES.flat().length + 300);
});

test("B1431: an id whose last digit was cut off is not taken for the first of its own count", async () => {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  for (const last of "123") await queue.pay(order(`202701100000000${last}`, last));
  await assert.rejects(queue.pay(order("2027011000000000", "3")), /may be "2027011000000003"/);
  await queue.pay(order("2027011000000000", "4"));
  assert.deepEqual(ledger.amounts, ["1", "2", "3", "4"]);
});

test("B1430: an id that lost its last letter is refused only for an equal payment", async () => {
  await assert.rejects(payAfter("other", "café", "caf?"), /may be/);
  await payAfter("café", "other", "caf?");
  await payAfter("007", "other", "7");
});

/** Pays `before` with other terms and then `paid`, and returns the payment of `again` with the terms of `paid`. */
async function payAfter(before: string, paid: string, again: string): Promise<unknown> {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  await assert.doesNotReject(queue.pay({ ...order(before), amount: "6" }).then(() => queue.pay(order(paid))));
  return queue.pay(order(again));
}

test("B871: an id that may have lost digits is refused though the one before it is known", async () => {
  await assert.rejects(payAfter("other", "1234567890123419", "1234567890123420"), Invalid);
  await assert.rejects(payAfter("1234567890123419", "1234567890123423", "1234567890123420"), Invalid);
  await assert.rejects(payAfter("2027.1", "2027.20", "2027.2"), Invalid);
});

test("B871: an id whose shortened form was paid is refused though it follows another", async () => {
  await assert.rejects(payAfter("1234567890123422", "1234567890123420", "1234567890123423"), Invalid);
  await assert.rejects(payAfter("other", "1234567890123420", "1234567890123421"), Invalid);
  await assert.rejects(payAfter("2027.9", "2027.1", "2027.10"), Invalid);
  await assert.rejects(payAfter("1,233", "1234", "1,234"), Invalid);
});

/** A queue that has paid these ids, and keeps nothing else of them. */
async function withOnlyTheIds(ids: string[]): Promise<[Withdrawals, Ledger]> {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  await Promise.all(ids.map((id, at) => queue.pay(order(id, `${1 + at}`))));
  const books = new Books(journal, chain.genesis, () => 1);
  await books.refresh();
  await books.compact(1, { keptSlot: -Infinity, foldedSlot: Infinity });
  return [await ledger.open(journal), ledger];
}

test("B864: such an id is refused too once only the id of the other is left", async () => {
  for (const [kind, pairs] of Object.entries(REWRITTEN))
    for (const [one, other] of pairs.flatMap((pair) => [pair, pair.toReversed()])) {
      const paying = (await withOnlyTheIds([one!]))[0].pay(order(other!));
      await (kind === "alike" ? assert.rejects(paying, Invalid, `${one} and ${other}`) : paying);
    }
});

test("B864: that holds in the middle of a run of ids, and the run goes on", async () => {
  const series: [idOf: (at: number) => string, changed: string][] = [
    [(at) => `${at}`.padStart(5, "0"), "150"],
    [(at) => `${at}`.padStart(18, "0"), "150"],
    [(at) => `${at}`, "0150"],
    [(at) => `INV-${at}`, "inv-150"],
    [(at) => `inv-${at}`, "Inv-150"],
    [(at) => `2027-01/${`${at}`.padStart(2, "0")}`, "17-Jan-27"],
    [(at) => `${46_300 + at}`, "2027-01-17"],
    [(at) => `7.${1000 + at}`, "7.115"],
    [(at) => `${123_456_789_012_345_100n + BigInt(at)}`, "123456789012345000"],
  ];
  for (const [idOf, changed] of series) {
    const [queue, ledger] = await withOnlyTheIds(Array.from({ length: 300 }, (_, at) => idOf(at)));
    await assert.rejects(queue.pay(order(changed)), Invalid, changed);
    await assert.rejects(queue.pay(order(idOf(150))), AlreadyPaid);
    await queue.pay(order(idOf(300)));
    assert.equal(ledger.amounts.length, 301);
  }
});

/** To the queue this is the next id of a counter in base 62. */
test("known_b864: once two ids have differed only in their capitals, an old id is paid again in others", async () => {
  const [queue, ledger] = await withOnlyTheIds(["Xa", "aB", "ab"]);
  await queue.pay(order("xa", "1"));
  assert.deepEqual(ledger.amounts, ["1", "2", "3", "1"], "this is mended");
});

test("B723: an older journal's ids keep their outcomes in any spelling, also once only the ids are left", async () => {
  const [ledger, journal] = stage();
  await ledger.open(journal);
  const books = new Books(journal, chain.genesis, () => 1);
  const ids = ["w-1\r", "w-2\r", "w-3\r", "x-\uFF11", "both\r"];
  const paid = ids.flatMap((id, nonce) => {
    const receipt = {
      transfer: { ...order(id), nonce: `${nonce}` },
      finality: { header: { beat: 1, height: 1 } },
    };
    return [
      { kind: "ordered", order: order(id) },
      { kind: "paid", id, receipt },
    ] as Fact[];
  });
  await books.commit(() => [
    ...paid,
    { kind: "ordered", order: order("both") },
    { kind: "cancelled", id: "both" },
  ]);
  await books.compact(1, { keptSlot: -Infinity, foldedSlot: Infinity });
  const queue = await ledger.open(journal);
  for (const id of [...ids, "w-1", "w-3 ", "x-1"]) await assert.rejects(queue.pay(order(id)), AlreadyPaid);
  await assert.rejects(queue.pay(order("both")), Cancelled);
  await assert.rejects(queue.cancel("w-4"), /there is no order/);
});

test("B724: a queue that slept through a restore and a pruning throws", async () => {
  const [ledger, journal] = stage();
  const [sleeper, idle] = [await ledger.open(journal), await ledger.open(journal)];
  const restore = journal.backUp();
  await assert.rejects(sleeper.pay(order("unfunded", "9000000")), Blocked);
  restore();
  const busy = await ledger.open(journal, { journalBytes: 1 });
  for (const id of ["a", "b", "c"]) await busy.pay(order(id));
  await assert.rejects(sleeper.pay(order("d")), /gone back/);
  await idle.pay(order("d"));
});

test("B620: an order that the signer refuses fails alone, and can be cancelled", async () => {
  const [ledger, journal] = stage();
  const signer: Signer = {
    address: wallet.address,
    sign: async (payment, limit) =>
      payment.amount === "5000" ? Promise.reject(new Error("over the limit")) : wallet.sign(payment, limit),
  };
  const queue = await ledger.open(journal, {}, signer);
  const [large, early] = [order("large", "5000"), order("early", "5000")];
  const [before, refused, after] = [order("a", "1"), large, order("b", "2")].map((each) => queue.pay(each));
  let isPaid = false;
  const others = Promise.all([before, after]).finally(() => (isPaid = true));
  const insist = async () => {
    await assert.rejects(refused!, /over the limit/);
    while (!isPaid) await assert.rejects(queue.pay(large), /over the limit/);
  };
  await Promise.all([others, insist()]);
  assert.equal(await queue.cancel(large.id), true);

  // This one still has its nonce.
  await assert.rejects(queue.pay(early), /over the limit/);
  assert.equal(await queue.cancel(early.id), true);
  await assert.rejects(queue.pay(early), Cancelled);
  assert.deepEqual(ledger.amounts, ["1", "2"]);
});

test("B621: a rise of the least fee leaves only the orders that the wallet cannot cover", async () => {
  const [ledger, journal] = stage();
  [ledger.balance, ledger.onOffer] = [1000n, () => (ledger.fees.least = "20")];
  const queue = await ledger.open(journal);
  const ends = await Promise.allSettled(
    ["700", "100", "100", "90"].map((amount, at) => queue.pay(order(`w-${at}`, amount))),
  );
  assert.deepEqual(ledger.amounts, ["700", "100", "100"]);
  assert.deepEqual((ends[3] as PromiseRejectedResult).reason.block, { reason: "funds", orders: ["w-3"] });
});

test("B1093: in a crowd, a wallet with nothing to spare pays what it can, and asks for funds", async () => {
  const [ledger, journal] = stage();
  [ledger.balance, ledger.crowdFee] = [3n * 101n + 1n, 20n];
  const queue = await ledger.open(journal);
  const ends = await Promise.allSettled([0, 1, 2].map((at) => queue.pay(order(`w-${at}`, "100"))));
  assert.deepEqual(ledger.amounts, ["100", "100"]);
  assert.deepEqual((ends[2] as PromiseRejectedResult).reason.block, { reason: "funds", orders: ["w-2"] });
});

test("B1094: maxFee must cover the present fees, if those are below the genesis's", async () => {
  const [ledger, journal] = stage();
  const { least, opening } = chain.genesis.fees;
  const maxFee = BigInt(least) + BigInt(opening) - 1n;
  Object.assign(ledger.fees, { least, opening });
  await assert.rejects(ledger.open(journal, { maxFee }), RangeError);
  ledger.fees.opening = "0";
  await (await ledger.open(journal, { maxFee })).pay(order("a"));
});

test("B626: an order whose least fee is over maxFee is named, though others are paid", async () => {
  const [[ledger, journal], blocks, over] = [stage(), [] as Block[], new AbortController()];
  const newcomer = Wallet.dev(502).address;
  ledger.newcomers.add(newcomer);
  ledger.fees.opening = "500";
  const queue = await ledger.open(journal, { onBlocked: (block) => blocks.push(block) });
  const waiting = assert.rejects(queue.pay({ ...order("dear"), to: newcomer }, over), { name: "AbortError" });
  await queue.pay(order("cheap"));
  over.abort();
  await waiting;
  assert.deepEqual(blocks[0], { reason: "untaken", nonce: 2n, orders: ["dear"] });
});

test(
  "B725: pay and cancel end after their signal, though the journal hangs",
  { timeout: 60_000 },
  async () => {
    const [[ledger, journal], over] = [stage(), new AbortController()];
    const queue = await ledger.open(journal);
    await queue.pay(order("paid"));
    journal.read = () => new Promise(() => {});
    const calls = [queue.pay(order("paid"), over), queue.pay(order("new"), over), queue.cancel("new", over)];
    over.abort();
    await Promise.all(calls.map((call) => assert.rejects(call, { name: "AbortError" })));
  },
);

test("B730: options of null mean their defaults, so no id is forgotten", async () => {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal, JSON.parse('{"forgetAfterDays":null,"journalBytes":1}'));
  for (const id of ["a", "b", "c", "a"]) await queue.pay(order(id));
  assert.equal(ledger.amounts.length, 3);
});

test("B737: a cancelled order stays cancelled in another spelling, after the journal is lost", async () => {
  for (const [first, later] of [
    ["w-1\r", "w-1"],
    ["w-1", "w-1\r"],
    ["w-1\r", "w-1\r"],
    ["w-1\r", "\uFEFFw-1"],
  ] as const) {
    const [ledger, journal] = stage();
    const queue = await ledger.open(journal);
    const lose = journal.backUp();
    const refused = assert.rejects(queue.pay(order(first)), Cancelled);
    assert.equal(await queue.cancel(first), true);
    await refused;
    lose();

    const next = await ledger.open(journal, patient);
    await Promise.all([
      assert.rejects(next.pay(order(later)), Cancelled),
      next.reconcile(chain.firstCursor, () => undefined),
    ]);
    assert.deepEqual(ledger.amounts, []);
  }
});

test("B737: an older journal's cancellation keeps the mark of its id as spelled", async () => {
  const [[ledger, journal], id] = [stage(), "w-1\r"];
  await ledger.open(journal);
  const books = new Books(journal, chain.genesis, () => 1);
  const facts = [
    { kind: "ordered", order: order(id) },
    { kind: "batch", tag: "1", beat: 1, items: [{ id, fee: "1", cancels: true }] },
  ] as Fact[];
  await books.commit(() => facts);
  assert.equal(books.places.get(1n)?.terms?.tag, cancelTag(id));
});

/** What is paid for `w-1`, after an older SDK has cancelled it in this spelling and the journal is lost. */
async function payAfterAnOlderCancellation(spelling: string): Promise<string[]> {
  const [ledger, journal] = stage();
  const queue = await ledger.open(journal);
  const lose = journal.backUp();
  const facts = [
    { kind: "ordered", order: order(spelling) },
    { kind: "batch", tag: "1", beat: 0, items: [{ id: spelling, fee: "1", cancels: true }] },
  ] as Fact[];
  await new Books(journal, chain.genesis, () => 1).commit(() => facts);
  assert.equal(await queue.cancel(spelling), true);
  lose();

  const next = await ledger.open(journal, patient);
  await Promise.all([
    next.pay(order("w-1")).catch((error) => assert.ok(error instanceof Cancelled)),
    next.reconcile(chain.firstCursor, () => undefined),
  ]);
  return ledger.amounts;
}

test("B737: an order that an older SDK cancelled in a likely spelling stays cancelled", async () => {
  for (const spelling of ["w-1\r", "\uFEFFw-1", " w-1", "w\u20131", "w-\uFF11"])
    assert.deepEqual(await payAfterAnOlderCancellation(spelling), []);
});

test("known_b737: one that it cancelled with several oddities is paid", async () => {
  assert.deepEqual(await payAfterAnOlderCancellation("w\u2013\uFF11\r"), ["5"]);
});
