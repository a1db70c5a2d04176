// The withdrawal queue on real validators, while blocks are justified and for a while none is finalized.
// It takes two minutes, so it is run by hand: `node --test dist/test/bare.drill.js`.
// TESSEL_LAB names the lab, if it is not in target/release.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { type Block, Chain, Client, type Transfer, Wallet, Withdrawals, transferId } from "../src/index.js";

const LAB =
  process.env.TESSEL_LAB ?? fileURLToPath(new URL("../../../target/release/tessel-lab", import.meta.url));

/** One of four gives no finalize votes. That stops finality only while another is down, from 8 s to 40 s. */
const scenario = {
  name: "bare-withdrawals",
  validators: 4,
  slot_ms: 400,
  duration_s: 200,
  network: "lan",
  wallets: 20,
  load: { per_second: 1, wallets: 10, traffic: "scattered" },
  byzantine: [{ validators: [1], behaviour: "bare", from_s: 8 }],
  faults: [
    { at_s: 8, do: "kill", validators: [0] },
    { at_s: 40, do: "restart", validators: [0] },
  ],
};

test("the queue goes on after its transfers became final through a long run of descendants", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "tessel-bare-"));
  const read = (name: string) => JSON.parse(readFileSync(join(dir, "data", name), "utf8"));
  mkdirSync(join(dir, "scenario"));
  writeFileSync(join(dir, "scenario/scenario.json"), JSON.stringify(scenario));
  const args = ["drill", "scenario", "--out", "out", "--data", "data"];
  const drill = spawn(LAB, args, { cwd: dir, stdio: "ignore", detached: true });
  const over = new AbortController();
  t.after(async () => {
    over.abort();
    if (drill.exitCode === null) await Promise.all([once(drill, "exit"), process.kill(-drill.pid!)]);
    await sleep(1000);
    rmSync(dir, { recursive: true, force: true });
  });
  while (!existsSync(join(dir, "data/site.json")) && drill.exitCode === null) await sleep(100);
  await sleep(200);
  const chain = new Chain(read("genesis.json"));
  const { hosts, base_port } = read("site.json").layout;
  const urls = [2, 3].map((honest) => `http://${hosts[0]}:${base_port + honest}`);

  const [troubles, blocks] = [new Map<string, number>(), [] as Block[]];
  const onTrouble = (_: string, why: unknown) => troubles.set(`${why}`, (troubles.get(`${why}`) ?? 0) + 1);
  const [client, wallet] = [new Client(chain, urls, { onTrouble }), Wallet.dev(12)];
  const queue = await Withdrawals.open(client, wallet, join(dir, "queue"), {
    maxFee: 100n,
    onBlocked: (block) => blocks.push(block),
  });
  let paid = 0;
  for (let at = 0; at < 4000; at++)
    queue.pay({ id: `order-${at}`, to: Wallet.dev(0).address, amount: "5" }, over).then(
      () => paid++,
      () => {},
    );

  const get = (path: string) =>
    fetch(urls[0] + path).then(
      (response) => response.json(),
      () => ({}),
    );
  const height = async () => ((await get("/v1/status")).height ?? 0) as number;
  let stalledAt = 0;
  for (let now; (now = await height()) === 0 || now !== stalledAt; await sleep(5000)) stalledAt = now;
  const paidBefore = paid;
  while ((await height()) <= stalledAt) await sleep(200);
  await sleep(3000);
  const { finality } = await get(`/v1/blocks/${stalledAt + 5}`);
  t.diagnostic(`block ${stalledAt + 5} is final through ${finality.descendants.length} descendants`);

  for (const endMs = Date.now() + 60_000; Date.now() < endMs && paid <= paidBefore + 500;) await sleep(1000);
  const { nonce } = (await client.account(wallet.address)).account;
  t.diagnostic(`the chain has paid ${nonce} orders, and the queue has reported ${paid}`);
  t.diagnostic(`onBlocked: ${blocks.length} times, last ${Object.values(blocks.at(-1) ?? {})}`);
  t.diagnostic(`onTrouble: ${JSON.stringify([...troubles])}`);
  for (let at = stalledAt + 1; blocks[0]?.reason === "nonce" && at < stalledAt + 50; at++) {
    const { nonce } = blocks[0];
    const { transfers = [] } = (await get(`/v1/blocks/${at}`)) as { transfers?: Transfer[] };
    const used = transfers.find((each) => each.from === wallet.address && each.nonce === String(nonce));
    if (used) t.diagnostic(`skip: ${await queue.skip(transferId(used)).catch(String)}`);
  }
  assert.deepEqual(blocks.slice(0, 1), [], "nothing but the queue has signed with this wallet");
  assert.ok(paid > paidBefore + 500, "the queue has not moved in the minute since finality resumed");
});
