// The commands with real nodes, on a chain that hands over every few seconds.

import assert from "node:assert/strict";
import { test } from "node:test";

import { epochOf } from "tessel-sdk";

import { Bridge } from "../src/bridge.js";
import { CLI, TERMS, command, saved } from "./commands.js";
import { funded, startEvm } from "./evm.js";
import { bounded, depositBy, path, start, startDevnet, stop, urlOf } from "./processes.js";
import { RECIPIENT, WATCHERS, until } from "./scene.js";

// Its clock must go on while nobody sends, or no delay would end.
const evm = await startEvm("osaka", "--mixed-mining", "--block-time", "1");
const { urls, client } = await startDevnet("--epoch-slots", "5");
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

test("B240: a bridge that is deployed after a handover pays each later epoch's deposits once", async () => {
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
  await pastEpoch(epochOf(first.finality.header));
  const second = await depositBy(client, 4, 100, tag);
  startRelayer();
  await pastEpoch(epochOf(second.finality.header));
  await depositBy(client, 5, 1000, tag);
  await minted(1110n);

  const redeem = () => run("redeem", saved("receipt.json", JSON.stringify(small)));
  await until(() => redeem().then(Boolean, () => false));
  await assert.rejects(redeem(), /AlreadyPaid/);
  assert.equal(await run("balance", RECIPIENT), "1111");
  // Between a handover and its keys, the contract is not ready.
  await until(async () =>
    /is ready/.test(await run("check", env.BRIDGE_TX!, ...urls, ...terms).catch(String)),
  );
  assert.equal(await run("refunds", ...urls, "--file", path("relay.json")), "id,to,amount");
});
