// The commands of docs/use/bridge.md, with real nodes: deposits, watchers, a relayer that is killed, and a fork.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawnSync } from "node:child_process";
import { cpSync, existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { type TestContext, test } from "node:test";

import { ZeroHash } from "ethers";
import { type Cursor, type FeedBlock, type Receipt, Wallet, checkpointOf } from "tessel-sdk";

import { Bridge, MAX_DESCENDANTS } from "../src/bridge.js";
import { acceptArguments, entriesOf } from "../src/calldata.js";
import { vouchersAt } from "../src/vouchers.js";
import { CLI, listen } from "./commands.js";
import { finalizeAll, funded, startEvm } from "./evm.js";
import { VAULT, noise, range } from "./forge.js";
import { bounded, depositBy, path, read, start, startDevnet, stop, urlOf } from "./processes.js";
import { TESSEL, rustVerdict } from "./rust.js";
import { ROSTER, WATCHERS, credulous, outcome, termsWith, until } from "./scene.js";

const RECIPIENT = funded(9).address;

const evm = await startEvm();
// All of this is in the first epoch. epochs.test.ts has a chain that is founded as usual.
let { devnet, urls, client } = await startDevnet("--newest-rules");
const { chain } = client;

let watcherUrls: string[] = [];

/** Each process that runs at once needs a wallet of its own for gas. */
function environment(bridge: string, wallet: number) {
  const [TESSEL_GENESIS, EVM_KEY] = [path("net/genesis.json"), funded(wallet).privateKey];
  return {
    ...process.env,
    TESSEL_GENESIS,
    EVM_RPC: evm.rpc,
    EVM_KEY,
    BRIDGE: bridge,
    EVM_CHAIN: "31337",
    WATCHER_URLS: watcherUrls.join(" "),
    TESSEL_CHECKED_ID: bridge ? chain.id : undefined,
  };
}

const run = (bridge: string, ...args: string[]) =>
  execFileSync(process.execPath, [CLI, ...args], {
    env: environment(bridge, 1),
    encoding: "utf8",
    stdio: "pipe",
  }).trim();
const keepRunning = (bridge: Bridge, wallet: number, ...args: string[]) =>
  start(process.execPath, [CLI, ...args], environment(bridge.address, wallet));

/** Starts a watcher for each of these lists of nodes, with a delay of a second. Commands then ask those. */
async function startWatchers(t: TestContext, bridge: string, lists: string[][]): Promise<ChildProcess[]> {
  const watchers = lists.map((nodes, at) =>
    start(process.execPath, [CLI, "watch", ...nodes, "--delay", "1", "--listen", "127.0.0.1:0"], {
      ...environment(bridge, 0),
      EVM_RPC: undefined,
      EVM_KEY: undefined,
      WATCHER_KEY: WATCHERS[at]!.privateKey,
    }),
  );
  t.after(() => Promise.all(watchers.map((watcher) => stop(watcher))));
  watcherUrls = await Promise.all(watchers.map(urlOf));
  return watchers;
}

/** What the watchers say when they are asked for this block: "signed", or why not. */
async function saidOf(bridge: Bridge, { finality }: Receipt): Promise<string> {
  const asked = vouchersAt(chain, watcherUrls)(await bridge.post(), ROSTER, finality.header);
  return asked.then(() => "signed", String);
}

async function deploy(delaySeconds: number): Promise<{ bridge: Bridge; tag: string }> {
  const keys = entriesOf(chain.genesis);
  const { bridge } = await Bridge.create(chain, evm.signer, termsWith(delaySeconds), keys);
  await bridge.enroll(keys);
  await bridge.send("register", RECIPIENT);
  return { bridge, tag: String(await bridge.read("tagOf", RECIPIENT)) };
}

async function passDelay(): Promise<void> {
  await evm.provider.send("evm_increaseTime", [1]);
  await evm.provider.send("evm_mine", []);
}

const deposit = (wallet: number, amount: number, tag: string | null) =>
  depositBy(client, wallet, amount, tag);

/**
 * The chain grows with the clock, and on a starved machine faster than a feed can check it. So each feed starts
 * at the last final block before what it is to see.
 */
async function cursorNow(): Promise<Cursor> {
  const { header } = (await client.account(VAULT, { minBeat: chain.beatNow(), ...bounded() })).finality;
  return { height: header.height, checkpoint: checkpointOf(header) };
}

test("a real receipt is paid once, and each alteration that Rust refuses is refused", async (t) => {
  const terms = ["--vault", VAULT, "--delay", "1", "--watchers", ROSTER.watchers.join()];
  const [, address, created] =
    /^BRIDGE=(\w+) BRIDGE_TX=(\w+) EVM_CHAIN=31337$/.exec(run("", "deploy", ...terms)) ?? [];
  assert.ok(address && created);
  assert.match(run("", "check", created, ...terms), /is ready/);
  const [bridge, tag] = [new Bridge(chain, address, evm.signer), run(address, "register", RECIPIENT)];
  const [receipt] = (await Promise.all([2, 3, 4].map((wallet) => deposit(wallet, 7, tag)))) as [Receipt];
  assert.ok(rustVerdict(chain.genesis, receipt).valid);

  const alterations: ((receipt: Receipt) => void)[] = [
    ({ transfer }) => (transfer.amount = "8"),
    ({ transfer }) => (transfer.fee = "2"),
    ({ transfer }) => (transfer.nonce = "1"),
    ({ transfer }) => (transfer.tag = "1"),
    ({ transfer }) => (transfer.from = Wallet.dev(5).address),
    ({ transfer }) => (transfer.chain = noise(transfer.chain)),
    ({ transfer }) => transfer.last_valid_slot++,
    (receipt) => (receipt.index ^= 1),
    (receipt) => receipt.path.push(noise("")),
    ({ finality }) => finality.header.round++,
    ({ finality }) => finality.header.beat++,
    ({ finality }) => finality.header.height++,
    ({ finality }) => finality.header.transfers++,
    ({ finality }) => (finality.header.state.root = noise("")),
    ({ finality }) => finality.descendants.push(finality.header),
    ({ finality }) => (finality.certificate.signers = finality.certificate.signers === "0f" ? "07" : "0f"),
    ({ finality }) => (finality.certificate.signers = `1${finality.certificate.signers[1]}`),
    ({ finality }) => (finality.certificate.signature = chain.genesis.validators[0]!.proof_of_possession),
  ];
  const redeem = async (proof: Receipt) => {
    await bridge.send("accept", ...acceptArguments(proof.finality));
    await bridge.vouch(proof.finality.header, credulous);
    await passDelay();
    await bridge.pay(proof);
  };
  for (const alter of alterations) {
    const altered = structuredClone(receipt);
    alter(altered);
    assert.ok(!rustVerdict(chain.genesis, altered).valid, String(alter));
    // Once the true header is accepted, the contract no longer reads its certificate.
    const before = await evm.provider.send("evm_snapshot", []);
    assert.notEqual(await outcome(redeem(altered)), "succeeded", String(alter));
    await evm.provider.send("evm_revert", [before]);
  }

  writeFileSync(path("receipt.json"), JSON.stringify(receipt));
  await startWatchers(t, address, [urls.slice(0, 2), urls.slice(2)]);
  await bridge.accept(receipt.finality);
  await passDelay();
  // On a starved machine a node may be unready at any moment.
  const redeemed = () =>
    spawnSync(process.execPath, [CLI, "redeem", path("receipt.json")], { env: environment(address, 1) });
  await until(() => redeemed().status === 0);
  assert.throws(() => run(address, "redeem", path("receipt.json")), /AlreadyPaid/);
  assert.equal(run(address, "balance", RECIPIENT), "7");
});

test("a relayer that is killed while deposits wait carries each once", async (t) => {
  const { bridge, tag } = await deploy(1);
  // No watcher runs yet.
  watcherUrls = ["http://127.0.0.1:2"];
  const relayer = () =>
    keepRunning(bridge, 2, "relay", ...urls, "--file", path("relay.json"), "--least", "10");
  const progress = { bridge: bridge.address, cursor: await cursorNow(), waiting: [] };
  writeFileSync(path("relay.json"), JSON.stringify(progress));
  const first = relayer();
  await Promise.all([deposit(5, 9, tag), deposit(6, 100_000, null), deposit(7, 100_000, "1")]);
  await Promise.all([deposit(8, 10, tag), deposit(9, 200, tag), deposit(10, 3000, tag)]);
  await until(() => read("relay.json").waiting.length === 3);
  await stop(first, "SIGKILL");
  assert.equal(await bridge.read("totalSupply"), 0n);

  await passDelay();
  // One of them is paid behind its back.
  await bridge.redeem(read("relay.json").waiting[1], credulous);
  await startWatchers(t, bridge.address, [[urls[0]!], [urls[1]!]]);
  const second = relayer();
  await until(() => read("relay.json").waiting.length === 0);
  await stop(second);
  assert.equal(await bridge.read("balanceOf", RECIPIENT), 3210n);
  const refunds = run(bridge.address, "refunds", "--file", path("relay.json"), ...urls);
  assert.match(refunds, RegExp(`^id,to,amount\nrefund-\\w{64},${Wallet.dev(6).address},100000$`));
});

async function blocksUpTo(after: Cursor, height: number): Promise<FeedBlock[]> {
  const blocks = [];
  for await (const { block } of client.blocks(after, bounded()))
    if (after.height + blocks.push(block) >= height) break;
  return blocks;
}

/** A signer notices a record in a new file, so each is overwritten in place, as by an exact image of its disk (B1). */
function restoreImages(): void {
  renameSync(path("net"), path("later"));
  cpSync(path("copy"), path("net"), { recursive: true });
  for (const validator of range(4)) {
    const record = (folder: string) => path(`${folder}/validator-${validator}/data/signing-record`);
    writeFileSync(record("later"), readFileSync(record("copy")));
    renameSync(record("later"), record("net"));
  }
}

test("B143, B156: nothing of a real fork is minted, and its proof freezes the bridge", async (t) => {
  const [watched, relayed, byHand] = [await deploy(1), await deploy(0), await deploy(0)];
  const shared = await cursorNow();
  // Every validator's disk is put back, so the same keys finalize two branches. The first is shown only to a contract.
  await stop(devnet);
  cpSync(path("net"), path("copy"), { recursive: true });
  ({ devnet, urls, client } = await startDevnet());
  const hidden = await deposit(11, 5000, watched.tag);
  const hiddenBlocks = await blocksUpTo(shared, hidden.finality.header.height);
  await stop(devnet);
  restoreImages();
  ({ devnet, urls, client } = await startDevnet());
  const rival = await deposit(11, 1, null);
  const honest = await deposit(12, 7, watched.tag);
  const blocks = await blocksUpTo(
    shared,
    Math.max(...[rival, hidden, honest].map(({ finality }) => finality.header.height)) + 1,
  );

  // The contract is shown the hidden block among true ones, and its delay passes with no watcher running.
  const { bridge } = watched;
  await bridge.accept(hidden.finality);
  for (const { finality } of blocks.slice(-8)) {
    // A second block at one height would freeze it, and a proof that goes in stages leaves several.
    const isFree = (await bridge.read("hashAt", finality.header.height)) === ZeroHash;
    if (isFree && finality.descendants.length <= MAX_DESCENDANTS) await bridge.accept(finality);
  }
  await passDelay();
  assert.equal(await outcome(bridge.pay(hidden)), "NotVouched");

  // Two watchers have an honest node each. The first is also told the hidden branch by a liar, as is the third.
  const liar = await listen(t, ({ url }, response) => {
    const block = hiddenBlocks.find(({ finality }) => url!.includes(`/${finality.header.height}/`));
    const ready = { chain: chain.id, height: hidden.finality.header.height };
    response.end(JSON.stringify(url === "/ready" ? ready : (block?.finality ?? { code: "not_found" })));
  });
  await startWatchers(t, bridge.address, [[liar, urls[0]!], [urls[1]!], [liar]]);
  await until(async () => {
    const said = await saidOf(bridge, hidden);
    assert.notEqual(said, "signed");
    return /1 watchers sign/.test(said) && /another block/.test(said);
  });
  assert.equal(await outcome(bridge.pay(hidden)), "NotVouched");
  assert.equal(await bridge.read("totalSupply"), 0n);

  const watchers = await startWatchers(t, bridge.address, [[urls[2]!], [urls[3]!]]);
  await until(async () => (await saidOf(bridge, honest)) === "signed");
  assert.notEqual(await saidOf(bridge, hidden), "signed");

  const files = Object.entries({ hidden: hiddenBlocks, shown: blocks }).flatMap(([side, own]) =>
    own.map((block, i) => {
      writeFileSync(path(`${side}-${i}.json`), JSON.stringify(block));
      return path(`${side}-${i}.json`);
    }),
  );
  const evidence = path("evidence.json");
  const verified = spawnSync(TESSEL, [
    "verify",
    ...files,
    "--genesis",
    path("net/genesis.json"),
    "--evidence",
    evidence,
  ]);
  assert.ok(existsSync(evidence), `${verified.stdout}${verified.stderr}`);
  assert.ok(rustVerdict(chain.genesis, read("evidence.json")).fork);
  assert.match(run(byHand.bridge.address, "freeze", evidence), /frozen for good/);

  // Now the nodes learn of it, and serve evidence of their own.
  const relayer = keepRunning(
    relayed.bridge,
    2,
    "relay",
    ...urls,
    "--file",
    path("forked.json"),
    "--least",
    "1",
  );
  execFileSync(TESSEL, ["evidence", "--node", urls[0]!, "--submit", evidence], { stdio: "ignore" });
  await until(() => relayed.bridge.read("frozen"));
  await finalizeAll(evm);
  await until(() => [relayer, ...watchers].every(({ exitCode }) => exitCode !== null));
  assert.deepEqual(
    [relayer, ...watchers].map(({ exitCode }) => exitCode),
    [0, 1, 1],
  );
  assert.equal(await byHand.bridge.read("frozen"), true);
});
