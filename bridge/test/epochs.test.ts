// The commands with real nodes, on a chain that hands over every few seconds and replaces all its founders.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { test } from "node:test";

import { Client, epochOf } from "tessel-sdk";

import { Bridge } from "../src/bridge.js";
import { CLI, TERMS, command, saved } from "./commands.js";
import { funded, startEvm } from "./evm.js";
import { Forge, range } from "./forge.js";
import { rotate, secretOf, startHeir } from "./heirs.js";
import { bounded, depositBy, path, start, startDevnet, stop, urlOf } from "./processes.js";
import { TESSEL } from "./rust.js";
import { RECIPIENT, WATCHERS, until } from "./scene.js";

// Its clock must go on while nobody sends, or no delay would end.
const evm = await startEvm("osaka", "--mixed-mining", "--block-time", "1");
const devnet = await startDevnet("--epoch-slots", "4");
const urls = await Promise.all(range(4).map((founder) => startHeir(founder, devnet.urls)));
const client = new Client(devnet.client.chain, urls, { onTrouble() {} });
const terms = [...TERMS, "--delay", "1"];
const env: NodeJS.ProcessEnv = {
  TESSEL_GENESIS: path("net/genesis.json"),
  TESSEL_CHECKED_ID: client.chain.id,
  EVM_RPC: evm.rpc,
};

const run = async (...args: string[]) => (await command(args, env)).stdout.trim();
const keepRunning = (args: string[], more: NodeJS.ProcessEnv) =>
  start(process.execPath, [CLI, ...args], { ...process.env, ...env, ...more });
const pastEpoch = (epoch: number) =>
  until(async () => (await client.chainNow(bounded())).epoch.number > epoch);

test("B240: a bridge that is deployed after a handover pays each deposit once, while every founder is replaced", async () => {
  await pastEpoch(0);
  Object.assign(
    env,
    Object.fromEntries((await run("deploy", ...urls, ...terms)).split(" ").map((each) => each.split("="))),
  );
  const [bridge, tag] = [
    new Bridge(client.chain, env.BRIDGE!, evm.provider),
    await run("register", RECIPIENT),
  ];
  assert.ok((await bridge.read<bigint>("firstEpoch")) > 0n);
  const watchers = WATCHERS.slice(1).map(({ privateKey }, at) =>
    keepRunning(["watch", urls[at]!, "--delay", "1", "--listen", "127.0.0.1:0"], { WATCHER_KEY: privateKey }),
  );
  env.WATCHER_URLS = (await Promise.all(watchers.map(urlOf))).join(" ");
  const startRelayer = () =>
    keepRunning(["relay", ...urls, "--file", path("relay.json"), "--least", "10"], {
      EVM_KEY: funded(2).privateKey,
    });
  const minted = (total: bigint) => until(async () => (await bridge.read<bigint>("totalSupply")) >= total);

  const relayer = startRelayer();
  const [small, first] = [await depositBy(client, 2, 1, tag), await depositBy(client, 3, 10, tag)];
  await minted(10n);
  await stop(relayer, "SIGKILL");
  const escrows = await Promise.all(range(4).map((founder) => rotate(founder, devnet.urls[founder]!)));
  await pastEpoch(epochOf(first.finality.header));
  await depositBy(client, 4, 100, tag);
  startRelayer();
  await until(async () => Math.min(...(await client.chainNow(bounded())).epoch.validators.keys()) >= 4);

  // The founders' keys sign a fork of the contract's first epoch, which the watchers' nodes then serve.
  const founders = new Forge(
    range(4).map(secretOf),
    client.chainOf().inEpoch(Number(await bridge.read("firstEpoch"))),
  );
  const evidence = saved("evidence.json", JSON.stringify(founders.fork()));
  for (const url of urls.slice(0, 2)) execFileSync(TESSEL, ["evidence", "--node", url, "--submit", evidence]);
  await depositBy(client, 5, 1000, tag);
  await minted(1110n);
  await assert.rejects(run("freeze", evidence), /Retired/);

  const redeem = () => run("redeem", saved("receipt.json", JSON.stringify(small)));
  await until(() => redeem().then(Boolean, () => false));
  await assert.rejects(redeem(), /AlreadyPaid/);
  assert.equal(await run("balance", RECIPIENT), "1111");
  // Between a handover and its keys, the contract is not ready.
  await until(async () =>
    /is ready/.test(await run("check", env.BRIDGE_TX!, ...urls, ...terms).catch(String)),
  );
  assert.equal(await run("refunds", ...urls, "--file", path("relay.json")), "id,to,amount");

  const advice = () =>
    command(["check", env.BRIDGE_TX!, ...urls, ...terms], env).then(
      ({ stderr }) => /no tag/.test(stderr),
      String,
    );
  await until(async () => (await advice()) === true);
  const node = ["--node", urls[0]!, "--genesis", path("net/genesis.json")];
  execFileSync(TESSEL, ["account", "set", "--from", "dev:1", "--require-tag", ...node]);
  await until(async () => (await advice()) === false);
  const untagged = spawnSync(
    TESSEL,
    ["send", "--from", "dev:6", "--to", "dev:1", "--amount", "10", ...node],
    {
      encoding: "utf8",
      env: { ...process.env, HOME: path("net"), XDG_STATE_HOME: path("net") },
    },
  );
  assert.match(untagged.stdout + untagged.stderr, /tag_missing/);
  await depositBy(client, 7, 10_000, tag);
  await minted(11_111n);
  assert.equal(await run("refunds", ...urls, "--file", path("relay.json")), "id,to,amount");

  // A statement is returned only if it adds up. Each order is a transfer from the escrow, and so is a culprit's burn.
  const debitsOf = async (escrow: string) => {
    const { postings } = await client.history(escrow, bounded());
    return postings.filter(({ receipt }) => receipt.transfer.from === escrow).length;
  };
  await until(async () => (await debitsOf(escrows[0]!)) === 3);
  assert.equal(await debitsOf(escrows[3]!), 2);
});
