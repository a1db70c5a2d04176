// The commands' defaults, and what they print.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { describe, test } from "node:test";

import { Bridge } from "../src/bridge.js";
import { TERMS, command, listen, saved } from "./commands.js";
import { funded, startEvm } from "./evm.js";
import { VAULT } from "./forge.js";
import { RECIPIENT, Scene, WATCHERS, entries, forge, termsWith } from "./scene.js";

const evm = await startEvm();
const EVM_RPC = evm.rpc;
const BRIDGE = (await Scene.set(evm)).bridge.address;

async function deploy(wallet: number, args = TERMS, env = {}) {
  const { stdout } = await command(["deploy", ...args], {
    EVM_RPC,
    EVM_KEY: funded(wallet).privateKey,
    ...env,
  });
  const [, address, created] = /^BRIDGE=(\w+) BRIDGE_TX=(\w+)/.exec(stdout)!;
  return { bridge: new Bridge(forge.chain, address!, evm.provider), created: created! };
}

describe("the commands", { concurrency: 3 }, () => {
  test("the delay is an hour by default, and a short one is refused on a real chain", async () => {
    assert.equal(await (await deploy(4)).bridge.read("delaySeconds"), 3600n);
    const env = { EVM_RPC, BRIDGE, EVM_CHAIN: "1" };
    for (const [delay, ...args] of [
      ["0", "deploy"],
      ["599", "check", "0x00"],
      ["599", "watch", EVM_RPC],
    ])
      await assert.rejects(command([...args, ...TERMS, "--delay", delay!], env), {
        stderr: /--delay must be/,
      });
  });

  test("a relayer must be told which deposits are worth its gas", async () => {
    const relaying = command(["relay", EVM_RPC, "--file", "relay.json"], { EVM_RPC, BRIDGE });
    await assert.rejects(relaying, { stderr: /^--least is missing/ });
  });

  test("B158: a watcher that cannot start raises an alarm", async () => {
    const watching = command(["watch", EVM_RPC, "--listen", "127.0.0.1:0"], { BRIDGE, EVM_CHAIN: "1" });
    await assert.rejects(watching, { stderr: /^ALARM: the watcher has stopped: WATCHER_KEY is missing/ });
  });

  test("B24: check fails if BRIDGE is not the contract that the transaction created", async () => {
    const { bridge, created } = await Bridge.create(forge.chain, evm.signer, termsWith(3600), entries);
    await bridge.enroll(entries);
    const check = (BRIDGE: string) => command(["check", created.hash, ...TERMS], { EVM_RPC, BRIDGE });
    assert.match((await check(bridge.address)).stdout, /is ready/);
    await assert.rejects(check(BRIDGE), { stderr: /BRIDGE is another contract/ });
  });

  test("the watchers name their successors, and check goes by those", async () => {
    const { bridge, created } = await deploy(5);
    const [env, next] = [{ EVM_RPC, BRIDGE: bridge.address }, ["--watchers", RECIPIENT]];
    const consents = [2, 0].map((at) =>
      command(["consent", ...next], { ...env, WATCHER_KEY: WATCHERS[at]!.privateKey }),
    );
    await command(
      ["replace", ...(await Promise.all(consents)).map(({ stdout }) => stdout.trim()), ...next],
      env,
    );
    await assert.rejects(command(["check", created, ...TERMS], env), { stderr: /has other watchers: 1 of/ });
    assert.match((await command(["check", created, "--vault", VAULT, ...next], env)).stdout, /is ready/);
  });

  test("a genesis from Windows, a vault in capitals and a provider behind a proxy all work", async (t) => {
    const asked = new Set<string>();
    const http_proxy = await listen(t, async (request, response) => {
      asked.add(`${request.url} ${request.headers.authorization}`);
      const [headers, body] = [{ "content-type": "application/json" }, await text(request).catch(() => "")];
      response.end(await (await fetch(evm.rpc, { method: "POST", headers, body })).text());
    });
    const genesis = Buffer.from(`\uFEFF${JSON.stringify(forge.chain.genesis)}\r\n`, "utf16le");
    const { bridge } = await deploy(6, TERMS.with(1, VAULT.toUpperCase()), {
      http_proxy,
      no_proxy: "",
      NO_PROXY: "",
      TESSEL_GENESIS: saved("windows.json", genesis),
      EVM_RPC: "http://me:word@127.0.0.1:2/rpc?key=k",
    });
    assert.equal(
      await bridge.read("vault"),
      await new Bridge(forge.chain, BRIDGE, evm.provider).read("vault"),
    );
    assert.deepEqual([...asked], [`http://127.0.0.1:2/rpc?key=k Basic ${btoa("me:word")}`]);
  });

  test("no secret reaches the output, whichever way it came", async (t) => {
    const KEY = funded(7).privateKey;
    const secrets = [KEY.slice(4, 60), "hunter2", "path-secret", "query-secret", btoa("me:hunter2")];
    // It knows its chain, and quotes the request in every other answer.
    const gateway = await listen(t, async (request, response) => {
      const { id, method } = await text(request)
        .then(JSON.parse)
        .catch(() => ({}));
      const message = `denied: ${request.url} ${request.headers.authorization}`;
      const reply = method === "eth_chainId" ? { result: "0x1" } : { error: { code: -32602, message } };
      response.end(JSON.stringify({ id, ...reply }));
    });
    const url = `${gateway.replace("//", "//me:hunter2@")}/path-secret?key=query-secret`;
    const cases: [RegExp, string[], NodeJS.ProcessEnv][] = [
      [/denied: \/…\?key=… Basic …/, ["deploy", ...TERMS], { EVM_RPC: url }],
      [/denied/, ["check", KEY, ...TERMS], { EVM_RPC: url }],
      [/EVM_RPC must be like/, ["enroll"], { EVM_RPC: url.replace("http://", "") }],
      [/EVM_RPC must be like/, ["enroll"], { EVM_RPC: url.replace("http", "wss") }],
      [/EVM_KEY must be a key/, ["enroll"], { EVM_KEY: `${KEY}0` }],
      [/no such file/, ["enroll"], { TESSEL_GENESIS: KEY }],
      [/no such file/, ["enroll"], { TESSEL_GENESIS: url }],
      [/no such file/, ["redeem", KEY], {}],
      [/not a relayer's file/, ["relay", url, "--file", saved("key", KEY.slice(3)), "--least", "1"], {}],
      [/--least must be/, ["relay", url, "--file", "relay.json", "--least", KEY], {}],
      [
        /URL 1 of the list/,
        ["relay", url.replace(":hunter2", ":hunter2#"), "--file", "relay.json", "--least", "1"],
        {},
      ],
      [/Unknown option/, ["enroll", `--${KEY}`], {}],
    ];
    for (const [reason, args, env] of cases) {
      const failed = await command(args, { EVM_RPC, BRIDGE, WATCHER_URLS: url, ...env }).catch(
        (error) => error,
      );
      const said = failed.stdout + failed.stderr;
      assert.match(said, reason);
      for (const secret of secrets) assert.ok(!said.includes(secret), said);
    }
  });
});
