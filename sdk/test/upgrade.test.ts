// B240: a queue, a feed and a watch go on while a running chain votes itself other beats and fees.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { existsSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { Client, type Receipt, Wallet, transferId, verifyReceipt } from "../src/index.js";
import { chain, dir, genesis, nodes, signal, tessel } from "./devnet.js";
import { open, quiet } from "./queues.js";

const run = (...args: string[]) => promisify(execFile)(tessel, args);
const homes = readdirSync(dir, { recursive: true, encoding: "utf8" })
  .map((name) => join(dir, name))
  .filter((home) => existsSync(join(home, "config.toml")));
const fresh = () => new Client(chain, nodes, quiet);

test("each order is paid and credited once, and its receipt verifies with only the genesis", async () => {
  const [queue, to, receipts] = [
    await open(1, nodes, { journalBytes: 1 }),
    Wallet.dev(2).address,
    [] as Receipt[],
  ];
  const order = (at: number) => ({ id: `${at}`, to, amount: "5" });
  const payUntil = async (epoch: number) => {
    while ((receipts.at(-1)?.finality.header.extension?.epoch ?? -1) < epoch)
      receipts.push(await queue.pay(order(receipts.length), { signal }));
  };
  await payUntil(1);
  assert.equal(homes.length, nodes.length);
  for (const [epoch, blocks, fee] of [
    [2, "10", "3"],
    [3, "3", "2"],
  ] as const) {
    // An approval is for one epoch, so every node must be in the latest.
    await Promise.all(
      nodes.map((url) =>
        new Client(chain, [url], quiet).receipt(transferId(receipts.at(-1)!.transfer), {
          signal,
          wait: true,
        }),
      ),
    );
    const approving = homes.map((home) =>
      run("upgrade", "approve", "--home", home, "--blocks-per-slot", blocks, "--least-fee", fee),
    );
    await Promise.all([...approving, payUntil(epoch)]);
  }

  const ids = receipts.map(({ transfer }) => transferId(transfer));
  const reopened = await open(1);
  for (const [at, id] of ids.entries())
    assert.equal(transferId(verifyReceipt(chain, await reopened.pay(order(at), { signal })).transfer), id);
  writeFileSync(join(dir, "receipt.json"), JSON.stringify(receipts.at(-1)));
  await run("verify", join(dir, "receipt.json"), "--genesis", genesis);

  const { height } = (await fresh().account(to, { signal, minBeat: chain.beatNow() + 1 })).finality.header;
  const [credited, watched] = [[] as string[], [] as string[]];
  for await (const { deposits, cursor } of fresh().deposits(to, chain.firstCursor, { signal })) {
    credited.push(...deposits.map(({ id }) => id));
    if (cursor.height >= height) break;
  }
  for await (const { postings, closing } of fresh().watch([to], { signal, after: 0 })) {
    watched.push(...postings.map(({ receipt }) => transferId(verifyReceipt(chain, receipt).transfer)));
    if (closing.height >= height) break;
  }
  assert.deepEqual([credited, watched], [ids, ids]);
});
