// Journals that earlier releases wrote, and a journal across handovers. No node is asked.

import assert from "node:assert/strict";
import { cpSync, mkdtempSync, readFileSync, readdirSync, rmSync, statSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";

import { Cancelled, Chain, Client, FolderJournal, type Transfer, Wallet } from "../src/index.js";
import { AlreadyPaid, Withdrawals, verifyReceipt } from "../src/index.js";
import { Books } from "../src/withdrawals/books.js";
import type { Fact } from "../src/withdrawals/facts.js";
import { Ids, type Packed, pack } from "../src/withdrawals/ids.js";
import { provingOnly } from "./ledger.js";

/** Each commit's SDK paid one order on a devnet, cancelled one, and was cut off as it sent for a third. */
const old = JSON.parse(readFileSync(new URL("../../test/old-journals.json", import.meta.url), "utf8"));
const [chain, to] = [new Chain(old.genesis), Wallet.dev(0).address];

function folderFor(t: TestContext): string {
  const folder = mkdtempSync(join(tmpdir(), "tessel-journal-"));
  t.after(() => rmSync(folder, { recursive: true }));
  return folder;
}

async function booksIn(folder: string): Promise<Books> {
  const books = new Books(
    await FolderJournal.open(folder),
    chain.genesis,
    () => chain.genesis.blocks_per_slot,
  );
  await books.refresh();
  return books;
}

for (const [commit, { wallet, files }] of Object.entries<any>(old.journals)) {
  test(`a journal of ${commit} opens whole, and keeps its orders when it is pruned`, async (t) => {
    const folder = folderFor(t);
    for (const name in files) writeFileSync(join(folder, name), files[name]);
    const offline = { chain } as Client;
    const { firstUnpaid, time } = await booksIn(folder);
    const proving = provingOnly(chain, firstUnpaid, time * chain.genesis.blocks_per_slot);
    const queue = await Withdrawals.open(proving, Wallet.dev(wallet), folder, { maxFee: 64n });
    const terms = { to, amount: "5", tag: "7" };
    const receipt = verifyReceipt(chain, await queue.pay({ id: "paid", ...terms }), terms);
    await assert.rejects(queue.pay({ id: "cancelled", to, amount: "9000000000" }), Cancelled);

    const books = await booksIn(folder);
    assert.ok([...books.places.values()].some(({ signings }) => signings.length > 0));
    await books.commit(() => [{ kind: "expired", nonce: String(books.firstUnpaid), beat: 1000 }]);
    await books.compact(1, { keptSlot: -Infinity });
    const pruned = await booksIn(folder);
    const closed = [...pruned.closed].map(([id, { paid, archive }]) => [
      id,
      paid?.height,
      archive !== undefined,
    ]);
    assert.deepEqual(closed, [
      ["paid", receipt.finality.header.height, true],
      ["cancelled", undefined, true],
    ]);
    assert.deepEqual(
      [[...pruned.open.keys()], pruned.nextNonce, pruned.time],
      [["open"], books.firstUnpaid, 250],
    );

    const copy = folderFor(t);
    cpSync(folder, copy, { recursive: true });
    await (
      await booksIn(copy)
    ).commit(() => [{ kind: "expired", nonce: String(books.firstUnpaid), beat: 2000 }]);
    await (await booksIn(copy)).compact(1, { keptSlot: -Infinity, foldedSlot: Infinity });
    const folded = await Withdrawals.open(offline, Wallet.dev(wallet), copy, { maxFee: 64n });
    await assert.rejects(folded.pay({ id: "paid", ...terms }), AlreadyPaid);
    await assert.rejects(folded.pay({ id: "cancelled", ...terms }), Cancelled);
    assert.deepEqual([await folded.cancel("paid"), await folded.cancel("cancelled")], [false, true]);

    rmSync(join(folder, String(pruned.closed.get("paid")!.archive).padStart(12, "0")));
    await assert.rejects(booksIn(folder), /missing or damaged/);
  });
}

test("a set of ids has exactly those that were added, however alike the others are", () => {
  const numbers = [
    "",
    "0",
    "00",
    "7",
    "07",
    "8",
    "9",
    "10",
    "11",
    "٣",
    "999999999999999",
    "1000000000000000",
  ];
  numbers.push("9007199254740992", "9007199254740993", "9007199254740994");
  const all = ["", "w-", "1-", '",', "\ud800"].flatMap((before) =>
    numbers.flatMap((number) => ["", "e", "/2"].map((after) => before + number + after)),
  );
  for (let seed = 1; seed <= 20; seed++) {
    const [ids, added] = [new Ids(), new Set<string>()];
    let [packed, state] = [[] as Packed, seed];
    for (let step = 0; step < 8; step++) {
      const more = all.filter(() => (state = (state * 48_271) % 2_147_483_647) % 5 === 0);
      const next: Packed = JSON.parse(JSON.stringify(pack([...packed, ...more])));
      ids.add(next, packed);
      packed = next;
      for (const id of more) added.add(id);
      assert.deepEqual(
        all.filter((id) => ids.has(id)),
        all.filter((id) => added.has(id)),
      );
    }
  }
});

test("a journal whose ids count up stops growing, and still knows each", async (t) => {
  const [folder, sizes, each] = [folderFor(t), [] as number[], 500];
  const [books, idle] = [await booksIn(folder), await booksIn(folder)];
  await books.commit(() => [{ kind: "opened", version: 1, chain: chain.id, address: to, nonce: "0" }]);
  for (let batch = 0; batch < 30; batch++) {
    const facts = Array.from({ length: each }, (_, at) => {
      const order = { id: `withdrawal-${(batch + 1) * each - at}`, to, amount: "5" };
      const receipt = {
        transfer: { ...order, nonce: `${batch * each + at}` },
        finality: { header: { beat: batch, height: batch } },
      };
      return [
        { kind: "ordered", order },
        { kind: "paid", id: order.id, receipt },
      ] as Fact[];
    });
    await books.commit(() => facts.flat());
    await books.compact(1, { keptSlot: -Infinity, foldedSlot: Infinity, lines: 2 * each });
    if (batch === 3) await idle.refresh();
    sizes.push(readdirSync(folder).reduce((sum, name) => sum + statSync(join(folder, name)).size, 0));
  }
  assert.ok(sizes.at(-1)! < 1.05 * sizes[4]!, String(sizes));
  await idle.refresh();
  for (const { closed } of [books, idle, await booksIn(folder)]) {
    assert.equal(closed.size, 2 * each);
    for (let at = 0; at <= 30 * each + 1; at++)
      assert.equal(closed.outcomeOf(`withdrawal-${at}`), at > 0 && at <= 30 * each ? "paid" : undefined);
  }
});

test("a queue goes on across handovers that change the beats in a slot and the fees, and keeps to maxFee", async (t) => {
  const epochs = [
    [4, 1],
    [20, 3],
    [2, 2],
    [2, 65],
  ].map(([blocks_per_slot, least], number) => ({
    number,
    parameters: { blocks_per_slot: blocks_per_slot!, fees: { least: `${least}`, opening: "10" } },
  }));
  let [epoch, slot] = [epochs[0]!, 100];
  const [paid, folder] = [[] as Transfer[], folderFor(t)];
  const finality = () => {
    assert.ok(slot++ < 200, "it goes round for ever");
    return {
      header: { beat: slot * epoch.parameters.blocks_per_slot, extension: { epoch: epoch.number } },
      descendants: [],
    };
  };
  const client = {
    chain: { id: chain.id, genesis: chain.genesis, epoch, beatMs: 1, beatNow: () => 0 },
    chainOf: (header: any) => ({
      epoch: epochs[header?.extension.epoch] ?? epoch,
      atGenesis: { epoch: epochs[0] },
      handovers: ["handed over"],
    }),
    whole: async (finality: unknown) => finality,
    account: async () => ({ account: { balance: "1000", nonce: `${paid.length}` }, finality: finality() }),
    leastFees: async () => new Map([[to, BigInt(epoch.parameters.fees.least)]]),
    async sendAll([{ transfer }]: any, onReceipt: any) {
      assert.ok(slot < transfer.last_valid_slot && transfer.last_valid_slot <= slot + 8);
      paid.push(transfer);
      onReceipt({ transfer, finality: finality(), handovers: ["handed over"] });
    },
  } as unknown as Client;
  const pay = async (id: string) => {
    const blocked = new AbortController();
    const options = { maxFee: 64n, onBlocked: (block: unknown) => blocked.abort(block) };
    return (await Withdrawals.open(client, Wallet.dev(1), folder, options)).pay(
      { id, to, amount: "5" },
      blocked,
    );
  };
  for (epoch of epochs.slice(0, 3)) await pay(`in ${epoch.number}`);
  epoch = epochs[3]!;
  await assert.rejects(pay("too dear"), { reason: "untaken" });
  assert.deepEqual(
    paid.map(({ amount, fee }) => `${amount}+${fee}`),
    ["0+1", "5+1", "0+3", "5+3", "0+2", "5+2"],
  );

  assert.deepEqual(((await pay("in 1")) as any).handovers, ["handed over"]);
  const journal = await FolderJournal.open(folder);
  for (let entry = 0, text; (text = await journal.read(entry)); entry++)
    assert.doesNotMatch(text, /handed over/);
});
