// The SDK's speed. It prints figures, and judges none. SDK names the index.js of another build, to compare with.
//
//   node dist/test/speed.drill.js make DIR         Signs a chain of 1,200 validators, for the next four.
//   node dist/test/speed.drill.js genesis|receipt|empty|full DIR
//   node dist/test/speed.drill.js payroll DEVNET_DIR DEV_WALLET ORDERS FIRST_PAYEE
//   node dist/test/speed.drill.js history DEVNET_DIR DEV_WALLET

import { hash } from "node:crypto";
import { mkdirSync, mkdtempSync, readFileSync, readdirSync, statSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";

import blst from "@chainsafe/blst";

import * as own from "../src/index.js";
import { genesisOf, secretOf } from "./founders.js";
import { query } from "./node.js";

const sdk: typeof own = process.env.SDK ? await import(process.env.SDK) : own;
const [job = "", dir = "", ...numbers] = process.argv.slice(2);
const range = (length: number) => Array.from({ length }, (_, at) => at);
const text = (name: string) => readFileSync(join(dir, name), "utf8");
const genesisFile = join(dir, "genesis.json");
const pinnedChain = () =>
  sdk.loadChain(genesisFile, { checkedId: own.loadChain(genesisFile, { notes: join(dir, "notes") }).id });

async function timed(work: () => Promise<string>): Promise<void> {
  const delay = monitorEventLoopDelay({ resolution: 1 });
  delay.enable();
  await sleep(5);
  const [startMs, cpu] = [performance.now(), process.cpuUsage()];
  const what = await work();
  const [tookMs, { user, system }] = [performance.now() - startMs, process.cpuUsage(cpu)];
  await sleep(5);
  const [ms, cpuMs, heldMs, mb] = [
    tookMs,
    (user + system) / 1e3,
    delay.max / 1e6,
    process.resourceUsage().maxRSS / 1e3,
  ].map(Math.round);
  console.log(`${what}: ${ms} ms, ${cpuMs} ms of processor, event loop held for ${heldMs} ms, ${mb} MB`);
}

/** Each certificate has 800 signers, and no two blocks share one. */
function blocksOf(chain: own.Chain, count: number, transfersEach: number): own.FeedBlock[] {
  const certify = (vote: own.formats.Vote) => {
    const [bitmap, first] = [Buffer.alloc(chain.size / 8), Math.floor(Math.random() * chain.size)];
    const members = range(chain.quorum).map((at) => (first + 7 * at) % chain.size);
    for (const member of members) bitmap[member >> 3]! |= 1 << (member & 7);
    const secret = members.reduce((sum, member) => sum + secretOf(member), 0n);
    const signature = blst.SecretKey.fromHex(secret.toString(16).padStart(64, "0")).sign(
      chain.message({ kind: "vote", vote }),
    );
    return { vote, signers: bitmap.toString("hex"), signature: signature.toHex().slice(2) };
  };
  const stranger = () => own.addressOf(crypto.getRandomValues(new Uint8Array(32)));
  let last: own.Header | undefined;
  return range(count).map((at) => {
    const usual = { chain: chain.id, amount: "123456", fee: "1", nonce: `${at}`, last_valid_slot: 1000 };
    const transfers = range(transfersEach).map(() => ({ ...usual, from: stranger(), to: stranger() }));
    const header = (last = {
      extension: { epoch: 0, registry: "0".repeat(64), role: { kind: "plain" } },
      round: at + 1,
      beat: at + 100,
      height: at + 1,
      proposer: 0,
      parent: last ? own.checkpointOf(last) : chain.origin,
      parent_certificate: last && certify(own.linkOf(last)),
      body: { root: chain.id, bytes: 34 + 75 * transfersEach },
      transfers: transfersEach,
      transfers_root: own.treeOf(transfers).root,
      state: chain.genesis.state,
    });
    const certificate = certify({ kind: "finalize", target: own.checkpointOf(header) });
    const finality = { header, descendants: [], certificate };
    return { kind: "block", version: 4, finality, justification: certify(own.linkOf(header)), transfers };
  });
}

async function follow(name: string): Promise<void> {
  const blocks = text(name).split("\n");
  const server = createServer((request, response) => {
    if (!request.url!.startsWith("/v1/feed")) return void response.end('{"code":"not_found"}');
    const [after, fitting] = [query(request, "after"), Math.ceil(2e6 / blocks[0]!.length)];
    response.end(`{"blocks":[${blocks.slice(after, after + Math.min(query(request, "limit"), fitting))}]}`);
  });
  await new Promise<void>((listening) => server.listen(0, "127.0.0.1", listening));
  const client = new sdk.Client(pinnedChain(), [
    `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
  ]);
  await timed(async () => {
    let transfers = 0;
    for await (const { block, cursor } of client.blocks(client.chain.firstCursor)) {
      transfers += block.transfers.length;
      if (cursor.height === blocks.length) break;
    }
    return `${blocks.length} blocks with ${transfers} transfers`;
  });
  server.close().closeAllConnections();
}

const devnetClient = () => new sdk.Client(pinnedChain(), JSON.parse(text("nodes.json")));

const jobs: Record<string, (...numbers: number[]) => Promise<void>> = {
  async make() {
    const chain = new own.Chain({ ...genesisOf(1200), blocks_per_slot: 20, slot_bytes: 8_000_000 });
    const lines = (blocks: unknown[]) => blocks.map((block) => JSON.stringify(block)).join("\n");
    mkdirSync(dir, { recursive: true });
    writeFileSync(genesisFile, JSON.stringify(chain.genesis));
    writeFileSync(join(dir, "empty"), lines(blocksOf(chain, 100, 1)));
    writeFileSync(join(dir, "full"), lines(blocksOf(chain, 50, 2000)));
  },

  genesis: () =>
    timed(async () => {
      const chain = await (sdk.loadChainAsync ?? sdk.loadChain)(genesisFile, {
        notes: mkdtempSync(join(dir, "notes")),
      });
      return `a genesis of ${chain.size}`;
    }),

  async receipt() {
    const chain = pinnedChain();
    const receipts = text("empty")
      .split("\n")
      .map((line) => {
        const { version, finality, transfers } = JSON.parse(line);
        return JSON.stringify({
          kind: "receipt",
          version,
          transfer: transfers[0],
          index: 0,
          path: [],
          finality,
        });
      });
    await timed(async () => {
      for (const receipt of receipts) await turn(sdk.verifyReceipt(chain, sdk.parseJson(receipt)));
      return `${receipts.length} receipts of as many blocks`;
    });
  },

  empty: () => follow("empty"),
  full: () => follow("full"),

  async payroll(wallet = 0, count = 50_000, firstPayee = 100) {
    const orders = range(count).map((at) => ({
      id: `order-${at}`,
      to: own.addressOf(hash("sha256", `${firstPayee + at}`, "buffer")),
      amount: "25",
    }));
    const [client, journal] = [devnetClient(), join(dir, `queue-${wallet}`)];
    await timed(async () => {
      const queue = await sdk.Withdrawals.open(client, sdk.Wallet.dev(wallet), journal, {
        maxFee: 100n,
      });
      const paying: Promise<number>[] = [];
      // As if they were read from a file.
      for (const order of orders)
        if (paying.push(queue.pay(order).then(({ transfer }) => Number(transfer.fee))) % 1000 === 0)
          await turn();
      const fees = (await Promise.all(paying)).reduce((sum, fee) => sum + fee);
      const bytes = readdirSync(journal).reduce((sum, name) => sum + statSync(join(journal, name)).size, 0);
      return `${count} orders, for ${fees} in fees, leave a journal of ${Math.round(bytes / 1e6)} MB`;
    });
  },

  async history(wallet = 0) {
    const client = devnetClient();
    await timed(async () => {
      const { postings } = await client.history(sdk.Wallet.dev(wallet).address);
      return `${postings.length} entries in ${new Set(postings.map(({ time }) => time.getTime())).size} blocks`;
    });
  },
};

await jobs[job]!(...numbers.map(Number));
