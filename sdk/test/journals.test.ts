// Journals that earlier releases wrote, and a journal across handovers. No node is asked.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";

import { Cancelled, Chain, Client, FolderJournal, type Transfer, Wallet } from "../src/index.js";
import { Withdrawals, verifyReceipt } from "../src/index.js";
import { Books } from "../src/withdrawals/books.js";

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
    const offline = { chain, whole: async (finality: unknown) => finality } as unknown as Client;
    const queue = await Withdrawals.open(offline, Wallet.dev(wallet), folder, { maxFee: 64n });
    const terms = { to, amount: "5", tag: "7" };
    const receipt = verifyReceipt(chain, await queue.pay({ id: "paid", ...terms }), terms);
    await assert.rejects(queue.pay({ id: "cancelled", to, amount: "9000000000" }), Cancelled);

    const books = await booksIn(folder);
    assert.ok([...books.places.values()].some(({ signings }) => signings.length > 0));
    await books.commit(() => [{ kind: "expired", nonce: String(books.firstUnpaid), beat: 1000 }]);
    await books.compact(1, -Infinity);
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

    rmSync(join(folder, String(pruned.closed.get("paid")!.archive).padStart(12, "0")));
    await assert.rejects(booksIn(folder), /missing or damaged/);
  });
}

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
