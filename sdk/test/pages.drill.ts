// A node's pages in Chromium, against a running chain. CHROMIUM names the program, if it is not on the path.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, readFileSync, readdirSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type TestContext, after, test } from "node:test";

import { type BrowserContextOptions, type Page, chromium } from "playwright-core";

import {
  Payer,
  type Receipt,
  Wallet,
  addressOf,
  checkpointOf,
  nonceOfOrder,
  parseJson,
  requestUri,
  taggedAddress,
  transferId,
  verifyReceipt,
} from "../src/index.js";
import "./first-epoch.js";
import { chain, devnet, dir, nodes, signal, tessel } from "./devnet.js";
import { readVectors } from "./pinned.js";
import { client } from "./queues.js";

/** Only so that what never happens fails its test. */
const HANG_MS = Number(process.env.TESSEL_GIVE_UP_MS ?? 300_000);
const AMOUNT = 987_654_321;

const browser = await chromium.launch({
  executablePath:
    process.env.CHROMIUM ??
    process.env
      .PATH!.split(delimiter)
      .map((folder) => join(folder, "chromium"))
      .find(existsSync)!,
  timeout: HANG_MS,
});
after(() => browser.close());

async function open(t: TestContext, path: string, options: BrowserContextOptions = {}): Promise<Page> {
  const page = await browser.newPage(options);
  t.after(() => page.close());
  page.setDefaultTimeout(HANG_MS);
  await page.goto(`${nodes[0]}/${path}`);
  return page;
}

const shows = (page: Page, selector: string, hasText: string | RegExp) =>
  page.locator(selector, { hasText }).first().waitFor();

const receipts: Receipt[] = [];
const payment = {
  chain: chain.id,
  to: Wallet.dev(2).address,
  fee: "1",
  last_valid_slot: chain.slotNow() + 900,
};
/** A block with a whole page of transfers. */
const longBlock = () => receipts.find(({ finality }) => finality.header.transfers >= 50)?.finality.header;
while (!longBlock()) {
  const nonces = Array.from({ length: 500 }, (_, at) => String(receipts.length + at));
  const transfers = nonces.map((nonce) =>
    Wallet.dev(1).sign({ ...payment, nonce, amount: String(nonce === "0" ? AMOUNT : 1) }),
  );
  await client.sendAll(transfers, (receipt) => (receipts[Number(receipt.transfer.nonce)] = receipt), {
    signal,
  });
}
const [{ header }, id] = [receipts[0]!.finality, transferId(receipts[0]!.transfer)];

test("the front page shows what payers have waited", async (t) => {
  const signed = Wallet.dev(3).sign({ ...payment, nonce: "0", amount: "1" });
  const page = await open(t, "");
  await page.request.post(`${nodes[0]}/v1/transfers`, { data: signed });
  await shows(page, "#wait", /\d m?s/);
  await shows(page, "#wait-note", /median of \d+; 99% within/);
});

test("a transfer that the node does not know is not to be paid again", async (t) => {
  const page = await open(t, `transfer/${"7".repeat(64)}`);
  await shows(page, "#details", /may have been paid.*do not pay it again.*archive/);
});

test("b683 no page of a node that cannot answer advises paying again", async (t) => {
  const page = await open(t, "");
  const json = { code: "catching_up", message: "send the transfer again soon", retry: true };
  await page.route(/v1\/(transfers|accounts|blocks)\//, (route) => route.fulfill({ status: 503, json }));
  for (const path of [`block/${header.height}`, `account/${payment.to}`, `transfer/${id}`]) {
    await page.goto(`${nodes[0]}/${path}`);
    await shows(page, "#details", "catching up");
    assert.doesNotMatch((await page.textContent("#details"))!, /send/i);
  }
  await shows(page, "#details", "do not pay it again");
});

test("the search takes what people paste", async (t) => {
  const [page, { address }] = [await open(t, ""), Wallet.dev(1)];
  for (const [query, path] of [
    [address.toUpperCase(), `account/${address}`],
    [address.replace(/.{8}/g, "$& "), `account/${address}`],
    [`0x${id.toUpperCase()}`, `transfer/${id}`],
    [checkpointOf(header).hash, `block/${header.height}`],
    ["#2 validator-2", "validator/2"],
    [" Validator-3", "validator/3"],
  ]) {
    await shows(page, "#chain-name", "devnet");
    await page.fill("#query", query!);
    await page.press("#query", "Enter");
    await page.waitForURL(`${nodes[0]}/${path}`);
  }
  await page.fill("#query", "nobody");
  await page.press("#query", "Enter");
  assert.match(
    await page.$eval("#query", (input: HTMLInputElement) => input.validationMessage),
    /no validator has that name/,
  );
});

test("B940: a secret key that is pasted into the search stays in the browser", async (t) => {
  const [page, key, asked] = [await open(t, ""), "0123456789abcdef".repeat(4), [] as string[]];
  page.on("request", (request) => asked.push(request.url()));
  await shows(page, "#chain-name", "devnet");
  await page.fill("#query", key);
  await page.press("#query", "Enter");
  await page.waitForSelector("#query:invalid");
  assert.match(
    await page.$eval("#query", (input: HTMLInputElement) => input.validationMessage),
    /do not pay it again/,
  );
  assert.ok(asked.every((url) => !url.includes(key.slice(0, 25))));
});

test("an address that is nearly right gives its page, and any other a page that says so", async (t) => {
  const page = await open(t, "");
  for (const [path, words] of [
    [`block/${header.height}/`, "Who signed"],
    ["validators/", "are needed"],
    ["block/1,000,000", "no final block at that height"],
    ["block/99999999999999999999", "no final block at that height"],
    ["block/tall%", "not a block's height"],
    ["blocks/1/2/3", "No such page"],
    [`account/${Wallet.dev(2).address}`, "+1"],
  ]) {
    await page.goto(`${nodes[0]}/${path}`);
    await shows(page, "#details", words!);
  }
});

test("a round stays under the pointer and keeps the focus, while the chain goes on", async (t) => {
  const page = await open(t, "");
  const height = async () => Number((await page.textContent("#height"))!.replace(/\D/g, ""));
  const holds = {
    pointer: [() => page.hover("#rounds"), () => page.hover("h1")],
    focus: [() => page.locator("#rounds a").first().focus(), () => page.focus("#query")],
    button: [() => page.click("#pause"), () => page.click("#pause")],
  };
  for (const [by, [hold, release]] of Object.entries(holds)) {
    await hold!();
    const [rows, from] = [await page.innerHTML("#rounds"), await height()];
    // Longer than rows stand by themselves.
    await page.waitForTimeout(4500);
    while ((await height()) < from + 2) await page.waitForTimeout(100);
    assert.equal(await page.innerHTML("#rounds"), rows, by);
    await release!();
    await page.waitForFunction((rows) => document.getElementById("rounds")!.innerHTML !== rows, rows);
  }
});

test("no amount is cut, however narrow the screen", async (t) => {
  for (const width of [320, 768, 1320]) {
    const page = await open(t, `block/${header.height}`, { viewport: { width, height: 800 } });
    await shows(page, "#transfers", AMOUNT.toLocaleString("en"));
    const cut = await page.$$eval(
      "td.number, html",
      (all) => all.filter((it) => it.scrollWidth > it.clientWidth).length,
    );
    assert.equal(cut, 0, `at ${width} px`);
  }
});

test("going back returns to the same place in a list, and each receipt has a name of its own", async (t) => {
  const [page, names] = [await open(t, `block/${longBlock()!.height}`), new Set<string>()];
  for (const row of [41, 42]) {
    const link = page.locator(`#transfers tbody tr:nth-child(${row}) a`).first();
    await link.scrollIntoViewIfNeeded();
    const place = await page.evaluate(() => scrollY);
    assert.ok(place > 0);
    await link.click();
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.click("text=Download the receipt"),
    ]);
    verifyReceipt(chain, parseJson(readFileSync(await download.path(), "utf8")));
    names.add(download.suggestedFilename());
    await page.goBack();
    await page.waitForFunction((place) => scrollY === place, place);
  }
  assert.equal(names.size, 2);
});

test("pills and squares have a contrast of 4.5, and more than colour tells the squares apart", async (t) => {
  for (const colorScheme of ["light", "dark"] as const) {
    const page = await open(t, "validators", { colorScheme });
    const kinds = ["final", "justified", "absent", "silent", "culprit"];
    const looks = await page.evaluate((kinds) => {
      const pills = ["", "good", "busy", "warn", "bad"]
        .map((tone) => `<a class="pill" data-tone="${tone}">a</a>`)
        .join("");
      const squares = kinds.map((kind) => `<a class="${kind}">1</a>`).join("");
      document.body.insertAdjacentHTML(
        "beforeend",
        `<div id="samples">${pills}<div class="card">${pills}<div class="grid">${squares}</div></div></div>`,
      );
      const canvas = new OffscreenCanvas(1, 1).getContext("2d")!;
      const luminanceAfter = (color: string) => {
        canvas.fillStyle = color;
        canvas.fillRect(0, 0, 1, 1);
        const linear = [...canvas.getImageData(0, 0, 1, 1).data].map((v) =>
          v <= 10 ? v / 3294.6 : ((v / 255 + 0.055) / 1.055) ** 2.4,
        );
        return 0.2126 * linear[0]! + 0.7152 * linear[1]! + 0.0722 * linear[2]! + 0.05;
      };
      const paint = (it: Element): number => (
        it.parentElement && paint(it.parentElement),
        luminanceAfter(getComputedStyle(it).backgroundColor)
      );
      return [...document.querySelectorAll("#samples a")].map((it) => {
        const { color, borderRadius, clipPath, boxShadow, backgroundImage } = getComputedStyle(it);
        const ratio = paint(it) / luminanceAfter(color);
        const shape = String([borderRadius, clipPath, boxShadow === "none", backgroundImage === "none"]);
        return { html: it.outerHTML, contrast: Math.max(ratio, 1 / ratio), shape };
      });
    }, kinds);
    assert.deepEqual(
      looks.filter(({ contrast }) => !(contrast >= 4.5)),
      [],
    );
    assert.equal(new Set(looks.slice(-kinds.length).map(({ shape }) => shape)).size, kinds.length);
  }
});

test("after handovers the pages show the present members, the queue, and why each has left", async (t) => {
  const vectors = readVectors("vectors-handovers.json");
  const { handovers } = vectors.proofs.find(
    ({ about }: any) => about === "after every founder has left",
  ).proof;
  const seated: any[] = handovers
    .flatMap(({ terms }: any) => terms.seated)
    .filter(({ number }: any) => !handovers[1].terms.left.includes(number));
  handovers[1].terms.parameters.rules = 6;
  const reasons = ["convicted", "absent", "rotated", "left"];
  const departed = reasons.map((reason, number) => ({
    ...vectors.genesis.validators[number],
    number,
    reason,
    epoch: 2,
  }));
  const candidate = { validator: { name: "<b>newcomer</b>" }, ready: true };
  const queue = [
    { leaves: null, candidate, epoch: 1 },
    { leaves: seated[0].number, candidate: null, epoch: 2 },
  ];
  const changes: Record<string, (real: any) => object> = {
    genesis: () => vectors.genesis,
    handovers: () => ({ handovers }),
    status: (real) => ({ ...real, epoch: 2, validator: seated[0].number }),
    validators: (real) => ({
      ...real,
      validators: seated.map(({ number }) => ({ ...real.validators[0], validator: number })),
    }),
    seats: () => ({
      epoch: 2,
      closing_slot: chain.slotNow() + 12_000,
      registry: { seats: [], queue, departed },
    }),
  };
  const page = await open(t, "");
  for (const [name, change] of Object.entries(changes)) {
    const json = change(await (await fetch(`${nodes[0]}/v1/${name}`)).json());
    await page.route(`**/v1/${name}*`, (route) => route.fulfill({ json }));
  }
  await page.reload();
  await shows(page, "#epoch-card", /Epoch 2.*next handover is in 3\sh/);
  await shows(
    page,
    "#queue",
    RegExp(`<b>newcomer</b>joins ready1#${seated[0].number} ${seated[0].validator.name}leaves`),
  );
  await shows(page, "#departed", /#3.*chose to leave.*#2.*changed its key.*#1.*absent.*#0.*broke the rules/);
  assert.deepEqual(
    await page.locator("#validators .grid a").allTextContents(),
    seated.map(({ number }) => String(number)).sort(),
  );
  await page.click("#departed a");
  await shows(page, "#details", /has left.*chose to leave/);
});

/** Opens a page to which the node's answers come changed. */
async function staged(
  t: TestContext,
  path: string,
  changes: Record<string, (real: any) => unknown>,
): Promise<Page> {
  const page = await open(t, "health");
  for (const [name, change] of Object.entries(changes)) {
    const json = change(await (await fetch(`${nodes[0]}/v1/${name}`)).json());
    await page.route(`**/v1/${name}*`, (route) => route.fulfill({ json }));
  }
  await page.goto(`${nodes[0]}/${path}`);
  return page;
}

test("b684 a round counts as missed only between two final blocks in a row", async (t) => {
  const heights = [null, null, 50, null, 51, null, null, 54];
  const page = await staged(t, "", {
    status: (real) => ({
      ...real,
      height: 54,
      round: 108,
      finalized: { round: 107 },
      justified: { round: 107 },
    }),
    rounds: ([real]) => heights.map((height, at) => ({ ...real, round: 100 + at, height })),
  });
  await shows(page, "#rounds", "final");
  const missed = await page.$$eval("#history .missed", (all) => all.map((it) => it.getAttribute("title")));
  assert.deepEqual(missed, ["round 103: no block"]);
  assert.equal(await page.locator("#rounds .pill", { hasText: "no block" }).count(), 1);
});

test("b685 b767 a validator whose number has another holder keeps its links and its name", async (t) => {
  const genesis = (await (await fetch(`${nodes[0]}/v1/genesis`)).json()) as any;
  const [number, old] = [header.proposer, genesis.validators[header.proposer]];
  const validator = { ...old, name: "newcomer", vote_key: "ab".repeat(48) };
  const terms = { left: [number], seated: [{ number, validator }], parameters: genesis };
  const page = await staged(t, `block/${header.height}`, {
    handovers: () => ({ handovers: [{ finality: { header }, terms }] }),
    status: (real) => ({ ...real, epoch: 1, round: header.round + 1 }),
    rounds: ([real]) => [{ ...real, round: header.round, height: header.height, proposer: number }],
  });
  const isOfTheLeaver = () => shows(page, "#details", RegExp(`has left.*${old.vote_key}`));
  await page.click(`dd a:has-text("${old.name}")`);
  await isOfTheLeaver();
  await page.goto(`${nodes[0]}/`);
  await shows(page, "#rounds", old.name);
  await page.fill("#query", old.name);
  await page.press("#query", "Enter");
  await isOfTheLeaver();
});

test("b686 a statement shows the whole of a tag, however narrow the screen", async (t) => {
  const tag = "18446744073709551615";
  await client.send(Wallet.dev(4).sign({ ...payment, nonce: "0", amount: String(AMOUNT), tag }), { signal });
  for (const width of [320, 600, 1320]) {
    const page = await open(t, `account/${Wallet.dev(4).address}`, { viewport: { width, height: 800 } });
    await shows(page, "#statement", tag);
    const cut = await page.$$eval(
      "td.number, .scrolling, html",
      (all) => all.filter((it) => it.scrollWidth > it.clientWidth).length,
    );
    assert.equal(cut, 0, `at ${width} px`);
  }
});

test("b687 b767 a node that is behind says so, and does not call its votes counted", async (t) => {
  const page = await staged(t, "", {
    status: (real) => ({
      ...real,
      phase: "running",
      slot: real.final_slot + 4,
      known_round: real.finalized.round + 9,
    }),
    validators: (real) => ({ ...real, own_votes: "counted" }),
  });
  await shows(page, "#notice", "This node is behind");
  await shows(page, "#own-state", "no quorum");
});

test("b767 a proof says which block it is of, and a replaced transfer where its payment is", async (t) => {
  const genesis = await (await fetch(`${nodes[0]}/v1/genesis`)).json();
  const page = await staged(t, `account/${payment.to}`, {
    handovers: () => ({
      handovers: [{ finality: { header }, terms: { left: [], seated: [], parameters: genesis } }],
    }),
    status: (real) => ({ ...real, epoch: 1 }),
    [`transfers/${id}`]: () => ({ status: "refused", code: "nonce_used", message: "another is final" }),
  });
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.click("text=Download the proof"),
  ]);
  const { height } = JSON.parse(readFileSync(await download.path(), "utf8")).finality.header;
  await shows(page, "#details", `the proof as of block ${height.toLocaleString("en")}`);
  await page.goto(`${nodes[0]}/transfer/${id}`);
  await shows(page, "#details", /under another id.*sender's account/);
});

test("B978: a proof that is downloaded just after the first handover has that handover", async (t) => {
  const handovers = [{ finality: { header }, terms: { left: [], seated: [] } }];
  const page = await staged(t, `account/${payment.to}`, {
    handovers: () => ({ handovers }),
    [`accounts/${payment.to}/proof`]: (real) => ({
      ...real,
      finality: { header: { extension: { epoch: 1 } } },
    }),
  });
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.click("text=Download the proof"),
  ]);
  assert.deepEqual(JSON.parse(readFileSync(await download.path(), "utf8")).handovers, handovers);
});

test("behind a proxy's path every request and link stays under it, and a pruned block says so", async (t) => {
  const [page, root] = [await open(t, "health"), `${nodes[0]}/chain/`];
  await page.route("**", async (route) => {
    const url = route.request().url();
    if (!url.startsWith(root)) return route.abort();
    const answer = await fetch(url.replace("/chain/", "/"), {
      headers: { accept: route.request().headers().accept ?? "*/*" },
    });
    if (url.includes("/summary"))
      return route.fulfill({ json: { ...((await answer.json()) as object), transfers: null } });
    return route.fulfill({ body: await answer.text(), contentType: answer.headers.get("content-type")! });
  });
  await page.goto(`${root}block/${header.height}`);
  await shows(page, "#details", "no longer holds them");
  const links = await page.$$eval("#details a", (all) => all.map((it) => it.getAttribute("href")!));
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.deepEqual(
    links.filter((link) => !link.startsWith(root)),
    [],
  );
});

test("B1321: an expired transfer may have been paid under another id, and its page says where to look", async (t) => {
  const sender = { address: Wallet.dev(1).address, nonce: "17" };
  const page = await staged(t, `transfer/${id}`, {
    [`transfers/${id}`]: () => ({ id, status: "expired", sender }),
  });
  await shows(page, "#details", RegExp(`under another id.*${sender.address}Nonce17`));
  assert.doesNotMatch((await page.textContent("#details"))!, /never/);
});

test("B1321: the same search asks the node again", async (t) => {
  const signed = Wallet.dev(5).sign({ ...payment, nonce: "0", amount: "1" });
  const [page, late] = [await open(t, ""), transferId(signed.transfer)];
  await shows(page, "#chain-name", "devnet");
  await page.fill("#query", late);
  await page.click("#search button");
  await page.waitForSelector("#query:invalid");
  await page.request.post(`${nodes[0]}/v1/transfers`, { data: signed });
  await page.click("#search button");
  await page.waitForURL(`${nodes[0]}/transfer/${late}`);
});

test("B1321: without a finalize certificate nobody is said to have only justified, and signers have names", async (t) => {
  const page = await staged(t, `block/${header.height}`, {
    [`blocks/${header.height}/summary`]: (real) => ({ ...real, finalized_by: null }),
  });
  await shows(page, "#details", /signed to justify.*cannot say who voted to finalize/);
  assert.doesNotMatch((await page.textContent("#details .legend"))!, /only|neither/);
  await page.click("summary");
  // The list stays open through a refresh.
  for (const _ of [1, 2]) await page.waitForResponse(/v1\/status/);
  assert.equal(await page.locator("details a:visible").count(), 4);
});

test("B1321: an account's rows hold still while they are aimed at, and lead to their transfers", async (t) => {
  const wallet = Wallet.dev(6);
  let nonce = 0;
  const pay = async () => {
    const signed = wallet.sign({ ...payment, nonce: String(nonce++), amount: "1" });
    await page.request.post(`${nodes[0]}/v1/transfers`, { data: signed });
    await shows(page, "dl", `Next nonce${nonce}`);
    return transferId(signed.transfer);
  };
  const page = await open(t, `account/${wallet.address}`);
  let latest = await pay();
  const holds = {
    pointer: [() => page.hover("#statement"), () => page.hover("h1")],
    selection: [
      () => page.locator("#statement code").first().selectText(),
      () => page.evaluate(() => getSelection()!.empty()),
    ],
    button: [() => page.click("#pause-list"), () => page.click("#pause-list")],
  };
  for (const [by, [hold, release]] of Object.entries(holds)) {
    await page
      .locator("#statement tbody tr")
      .nth(nonce - 1)
      .waitFor();
    await hold!();
    const rows = await page.innerHTML("#statement");
    latest = await pay();
    assert.equal(await page.innerHTML("#statement"), rows, by);
    await release!();
  }
  await page
    .locator("#statement tbody tr")
    .nth(nonce - 1)
    .waitFor();
  await page.setViewportSize({ width: 320, height: 800 });
  await page
    .locator("#statement a", { hasText: /\d\d:\d\d:\d\d/ })
    .first()
    .click();
  await page.waitForURL(`${nodes[0]}/transfer/${latest}`);
});

test("B1321: a node through which nobody has paid shows the chain's wait", async (t) => {
  const page = await staged(t, "", { waits: () => ({ transfers: 0, median_ms: null, p99_ms: null }) });
  await shows(page, "#wait", /\d m?s/);
  await shows(page, "#wait-note", "estimated");
});

test("B1321: a node that is down or busy is reported in words for people", async (t) => {
  const page = await open(t, `account/${payment.to}`);
  await page.route(/\/proof$/, (route) => route.abort());
  await page.route(/v1\/status/, (route) => (isDown ? route.abort() : route.continue()));
  let isDown = false;
  await shows(page, "#details", "Download the proof");
  isDown = true;
  await shows(page, "#notice", "The node does not answer. What is shown");
  await page.click("text=Download the proof");
  await shows(page, "#details", "Nothing was saved. The node does not answer.");
  const json = { code: "busy", message: "the node is busy; ask again for what was unanswered", retry: true };
  await page.route(/v1\/status/, (route) => route.fulfill({ status: 503, json }));
  await shows(page, "#notice", "This node is busy. Wait a moment");
});

test("an account's settings, its changes and its orders are shown as what they are", async (t) => {
  const [wallet, key] = [Wallet.dev(7), Wallet.dev(8).address];
  const node = ["--node", nodes[0]!, "--genesis", join(dir, "genesis.json"), "--json"];
  const set = ["account", "set", "--from", "dev:7", "--orders", "--require-tag", "--spending-key", key];
  const change = JSON.parse(execFileSync(tessel, [...set, ...node], { encoding: "utf8" }));
  const data = wallet.sign({ ...payment, amount: "5", fee: "31", nonce: nonceOfOrder(7n) });
  const page = await open(t, "");
  await page.request.post(`${nodes[0]}/v1/transfers`, { data });
  const settings = `takes numbered orders.*needs one.*Spending key${key}`;
  for (const [path, words] of [
    [`account/${wallet.address}`, `${settings}Orders paid1.*order 7.*change 0`],
    [`transfer/${change.id}`, `${settings}.*Change0`],
    [`transfer/${transferId(data.transfer)}`, "Order7"],
  ]) {
    await page.goto(`${nodes[0]}/${path}`);
    await shows(page, "#details", RegExp(words!));
  }
});

test("B2013: a cancellation is neither shown nor counted as a payment, however narrow the screen", async (t) => {
  const [wallet, key] = [Wallet.dev(9), Wallet.dev(10).address];
  const payer = new Payer(client, wallet);
  await payer.set({ orders: true, spendingKey: key }, { signal });
  await payer.pay({ order: 17, to: Wallet.dev(11).address, amount: "5" }, { signal });
  const { receipt } = await payer.cancel(18, { signal });
  const page = await open(t, "", { viewport: { width: 320, height: 800 } });
  for (const [path, words] of [
    [`transfer/${transferId(receipt.transfer)}`, "^Cancellation cancelled .*can never be paid"],
    [`block/${receipt.finality.header.height}`, "Cancelled order 18"],
    [
      `account/${wallet.address}`,
      "paid 1 Orders cancelled 1 .*Cancelled order 18.*order 17.*Changed its settings",
    ],
    [`account/${Wallet.dev(11).address}`, "order 17"],
    [`account/${key}`, "Is the spending key of"],
    [`account/${wallet.address}?cursor=nonsense`, "Orders paid or cancelled 2 .*Newest.*names no place"],
    [`block/${header.height}?from=9999`, "It holds only"],
  ]) {
    await page.goto(`${nodes[0]}/${path}`);
    await page.waitForFunction(
      (words) => RegExp(words).test(document.getElementById("details")!.innerText.replace(/\s+/g, " ")),
      words!,
    );
    assert.ok(
      await page.$$eval(".scrolling, html", (all) => all.every((it) => it.scrollWidth <= it.clientWidth)),
      path,
    );
  }
});

test("B2013: a wage is called one, and has no order's number", async (t) => {
  const wage = { from: addressOf(new Uint8Array(32)), nonce: nonceOfOrder(4096) };
  const page = await staged(t, `transfer/${id}`, {
    [`transfers/${id}`]: (real) => (Object.assign(real.receipt.transfer, wage), real),
  });
  await shows(page, "#details h2", "Wage");
  assert.doesNotMatch((await page.textContent("#details dl"))!, /Order/);
});

test("B2013: the link to earlier rows keeps the focus while rows come", async (t) => {
  const page = await open(t, `account/${payment.to}`);
  const earlier = page.locator("a", { hasText: "Earlier" });
  await earlier.focus();
  const href = await earlier.getAttribute("href");
  await client.send(Wallet.dev(12).sign({ ...payment, nonce: "0", amount: "1" }), { signal });
  while ((await earlier.getAttribute("href")) === href) await page.waitForTimeout(100);
  assert.equal(await page.evaluate(() => document.activeElement!.textContent), "Earlier →");
});

test("B2019: an address with a tag, or a request, leads to its account", async (t) => {
  const [page, { to }] = [await open(t, ""), payment];
  const tagged = taggedAddress(to, 2n ** 64n - 2n);
  for (const [query, words] of [
    [tagged.toUpperCase(), `Address${to}Tag18446744073709551614.*whole account`],
    [requestUri(chain, { to, amount: "5" }), `Address${to}Balance`],
    [tagged.slice(0, -1) + (tagged.endsWith("q") ? "p" : "q"), "typing mistake"],
  ]) {
    await shows(page, "#chain-name", "devnet");
    await page.fill("#query", query!);
    await page.press("#query", "Enter");
    await shows(page, "#details", RegExp(words!));
  }
});

test("when the chain stands, the front page says who is silent", async (t) => {
  const page = await open(t, "");
  const tasks = `/proc/${devnet.pid}/task`;
  const stopped = readdirSync(tasks)
    .flatMap((task) => readFileSync(join(tasks, task, "children"), "utf8").match(/\d+/g) ?? [])
    .filter((pid) => /validator-[23]/.test(readFileSync(`/proc/${pid}/cmdline`, "utf8")))
    .map(Number);
  assert.equal(stopped.length, 2);
  t.after(() => stopped.forEach((pid) => process.kill(pid, "SIGCONT")));
  for (const pid of stopped) process.kill(pid, "SIGSTOP");
  await shows(
    page,
    "#notice",
    "Only 2 of 4 are voting, and 3 are needed. Silent: #2 validator-2, #3 validator-3",
  );
  await shows(page, "#phase", "not finalizing");
  await shows(page, "#wait-note", "no payment becomes final");
  await page.waitForFunction(() => document.title.startsWith("Not finalizing"));
});
