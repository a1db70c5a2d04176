// Withdrawal queues that are killed, against a running chain. TESSEL_KILLS makes it longer.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type Order, type SignedTransfer, Wallet, transferId } from "../src/index.js";
import { chain, dir, genesis, here, signal, stop, until } from "./devnet.js";
import { never, node } from "./node.js";
import { client, entriesOf, forward, gate, journalOf, paidBy, saying, to } from "./queues.js";

const KILLS = Number(process.env.TESSEL_KILLS ?? 20);

test("two processes that are killed again and again pay each order once, through nodes that lie and freeze", async (t) => {
  const [journal, ordersFile] = [journalOf(12), join(dir, "orders.json")];
  const [sent, unsaved, saved] = [
    new Map<string, SignedTransfer>(),
    [] as string[],
    new Map<string, string>(),
  ];
  const note = (batch: SignedTransfer[]) => {
    for (const name of entriesOf(journal))
      if (!saved.has(name)) saved.set(name, readFileSync(join(journal, name), "utf8"));
    for (const signed of batch.filter(({ signature }) => !sent.has(signature))) {
      sent.set(signed.signature, signed);
      if (![...saved.values()].some((text) => text.includes(signed.signature)))
        unsaved.push(signed.signature);
    }
  };
  let receipt: unknown;
  const startMs = Date.now();
  // For 6 s in every 16, which outlasts a transfer, no node passes anything on.
  const isCutOff = () => (Date.now() - startMs) % 16_000 > 10_000;
  // Nor does the first transfer with every eighth nonce get in, so it and those after it are signed again.
  const isLost = ({ transfer: { nonce, last_valid_slot }, signature }: SignedTransfer) =>
    Number(nonce) % 8 === 1 &&
    last_valid_slot >= chain.slotNow() &&
    [...sent.values()].find(({ transfer }) => transfer.nonce === nonce)?.signature === signature;
  const honest = await gate(t, async (transfers, path) => {
    note(transfers);
    const answer = isCutOff() || transfers.some(isLost) ? null : await forward(path, { transfers });
    receipt = answer?.transfers?.[0]?.receipt ?? receipt;
    return answer;
  });
  const liar = await gate(t, (transfers) => {
    note(transfers);
    const old = [...sent.values()].filter(() => Math.random() < 0.1).slice(-100);
    if (!isCutOff()) void forward("/v1/transfers/batch?wait_ms=0", { transfers: old });
    const lies = [
      { status: "expired" },
      { status: "refused", code: "nonce_used" },
      { status: "finalized", receipt },
    ];
    return saying(transfers, lies[Math.floor(Math.random() * lies.length)]);
  });
  const freezing = await gate(t, (transfers) => (note(transfers), never));
  const stale = await node(t, { "/": await client.account(Wallet.dev(12).address, { signal }) });
  const urls = [honest, liar, freezing, stale, await node(t, {})];

  const orders: Order[] = [];
  const told = new Map<string, Set<string>>();
  /** Half of the orders are equal in all but their ids, and a tenth are to new accounts. */
  const order = (at: number): Order => {
    const payee = at % 10 === 1 ? Wallet.dev(1000 + at).address : to;
    return { id: `order-${at}`, to: payee, amount: "5", tag: at % 2 ? String(at) : undefined };
  };
  const start = (list: string) => {
    writeFileSync(list, JSON.stringify(orders));
    const first = Math.floor(Math.random() * urls.length);
    const turned = [...urls.slice(first), ...urls.slice(0, first)];
    const child = spawn(process.execPath, [here("payer.js"), genesis, "12", journal, list, ...turned], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    t.after(() => child.kill("SIGKILL"));
    const lines = createInterface(child.stdout).on("line", (line) => {
      const [, id, transfer] = /^(\S+) ([0-9a-f]{64})$/.exec(line) ?? [];
      if (id && transfer) told.set(id, (told.get(id) ?? new Set()).add(transfer));
    });
    return { child, ready: once(lines, "line", { signal }), closed: once(child, "close", { signal }) };
  };
  let kills = 0;
  const keepKilling = async (list: string) => {
    while (kills < KILLS) {
      for (let more = 0; more < 4; more++) orders.push(order(orders.length));
      const { child, ready, closed } = start(list);
      await ready;
      // A new process may have to wait before it signs, and some must be killed after that.
      const before = sent.size;
      if (kills % 4 === 0) await until(() => sent.size > before || child.exitCode !== null);
      await Promise.race([closed, sleep(Math.random() ** 2 * 5000)]);
      await stop(child, "SIGKILL");
      const [status] = await closed;
      assert.ok(!status, "a process failed");
      if (status === null) kills++;
    }
  };
  await Promise.all([keepKilling(`${ordersFile}.1`), keepKilling(`${ordersFile}.2`)]);
  assert.deepEqual(await start(ordersFile).closed, [0, null]);

  // Whatever could still be paid is handed in, so that it shows.
  const all = [...sent.values()];
  while (all.length > 0)
    await forward("/v1/transfers/batch?wait_ms=3000", { transfers: all.splice(0, 1000) });
  const paid = new Map((await paidBy(12)).map((transfer) => [transferId(transfer), transfer]));
  t.diagnostic(`${kills} kills, ${orders.length} orders, ${sent.size} transfers sent, ${paid.size} paid`);
  assert.deepEqual(unsaved, [], "a transfer was sent before it was saved");
  for (const { id, to, amount, tag } of orders) {
    const [claimed = "", ...others] = told.get(id) ?? [];
    const transfer = paid.get(claimed);
    assert.deepEqual(
      [transfer?.to, transfer?.amount, transfer?.tag ?? undefined, others],
      [to, amount, tag, []],
      id,
    );
    assert.ok(Number(transfer?.fee) <= 64);
    paid.delete(claimed);
  }
  assert.deepEqual([...paid.values()], [], "the chain paid more than the orders");
});
