// A page for each block, transfer, account and validator, and the list of validators.

import { untagged } from "./addresses.js";
import { $, PRESENCE, ago, ask, blockLink, code, count, draw, element, get, grid, isAimedAt, known, legend, link, nameOf, numbered } from "./common.js";
import { lastSeen, pill, presencePill, reasonOf, signed, small, standingPill, table, tamed, timeOf, units, urlOf, validatorLink } from "./common.js";
import { forSaving, leavers, settingOf } from "./epochs.js";
import { SEARCHED_BLOCKS, heightOf, pathFor } from "./search.js";
import { exitOf, seatTables } from "./seats.js";

/** As many as /v1/blocks/{height}/summary lists. */
const LISTED_TRANSFERS = 50;

const title = (words, ...more) => element("div", "title wide", element("h2", "", ...[words].flat()), ...more);
const card = (className, heading, ...children) =>
  element("section", `card ${className}`, ...(heading ? [element("div", "heading", element("h2", "", ...[heading[0]].flat()), ...heading.slice(1))] : []), ...children);
const text = (...children) => element("p", "", ...children);
/** Wages come from the address of all zeros. */
const isMint = (address) => /^tsl1q{52}/.test(address);
const kind = (words) => element("span", "kind", words);
const accountLink = (address) => (isMint(address) ? kind("A wage, from the fees") : link(`account/${address}`, code(address)));

/** The range of a nonce says whether it numbers a plain transfer, a change of settings or an order. */
function serialOf(nonce) {
  const [name, first] = [["Order", 1n << 63n], ["Change", 1n << 62n], ["Nonce", 0n]].find(([, first]) => BigInt(nonce) >= first);
  return [name, String(BigInt(nonce) - first)];
}
const serialFact = ({ nonce }) => Object.fromEntries([serialOf(nonce)]);
const serialCell = ({ nonce }) => serialOf(nonce).join(" ").replace("Nonce ", "").toLowerCase();
const isChange = ({ nonce }) => serialOf(nonce)[0] === "Change";
/** A wage has a number in that range too. */
const isOrder = ({ from, nonce }) => serialOf(nonce)[0] === "Order" && !isMint(from);
const isCancellation = (transfer) => isOrder(transfer) && transfer.to === transfer.from && transfer.amount === "0";
const amountCell = (transfer, sign = "") => (isChange(transfer) || isCancellation(transfer) ? "" : sign + units(transfer.amount));

/** Where a row has the payee of a payment. */
function payeeCell(transfer) {
  const { from, to, nonce } = transfer;
  if (isCancellation(transfer)) return kind(`Cancelled order ${serialOf(nonce)[1]}`);
  if (isChange(transfer) && to === from) return kind("Changed its settings");
  const words = isChange(transfer) ? "Changed its settings, with the spending key" : isMint(from) && "A wage to";
  return words ? element("span", "", kind(words), accountLink(to)) : accountLink(to);
}

const policyFacts = (takesOrders, tags, key) => ({
  Orders: takesOrders ? "It takes numbered orders" : "It takes none",
  Tags: tags ? `A transfer to it needs one${tags === true ? "" : `, from slot ${count(tags)}`}` : "None is needed",
  "Spending key": key ? accountLink(key) : "None",
});

function facts(rows) {
  const given = Object.entries(rows).filter(([, value]) => value != null);
  return element("dl", "", ...given.flatMap(([term, value]) => [element("dt", "", term), element("dd", "", ...[value].flat())]));
}

function when(beat, status) {
  const time = timeOf(beat, status);
  return [`${new Date(time).toISOString().replace("T", " ").slice(0, 19)} UTC `, element("span", "quiet", `(${ago(status.time - time)})`)];
}

/** The page checks no signature, so it offers the file that does not need the node's word. */
function proofCard(noun, href, file, ...more) {
  const button = Object.assign(element("a", "button", `Download the ${noun}`), { href, download: file });
  return card("", ["Check it yourself"],
    text(`This page shows the node's word. Anyone who has the chain's genesis can check the ${noun} offline.`),
    text(button, ...more), text(element("code", "command", `tessel verify ${file} --genesis genesis.json`)));
}

const problem = (noun, answer, ...first) => [title(noun, pill(answer.code.replaceAll("_", " "), "warn")), card("wide", null, ...first, text(reasonOf(answer)))];
const mayBePaid = () => text(element("b", "", "It may have been paid, or be paid later, so do not pay it again."));

/** An answer that only a fork can change is asked for once. */
let settled = null;
async function askUntil(path, status, isSettled) {
  if (settled?.chain === known.chain && status.phase !== "halted") return settled.answer;
  const answer = await ask(path);
  if (isSettled(answer)) settled = { chain: known.chain, answer };
  return answer;
}

function signersCard(justifiers, finalizers, members) {
  const kindOf = (i) => (signed(finalizers, i) ? "final" : signed(justifiers, i) ? "justified" : "absent");
  const words = finalizers ? { final: "signed to finalize", justified: "in the justify certificate only", absent: "in neither certificate" }
    : { justified: "signed to justify", absent: "not in that certificate" };
  const groups = Object.keys(words).map((kind) => [kind, members.flatMap((_, i) => (kindOf(i) === kind ? [i] : []))]).filter(([, all]) => all.length > 0);
  const names = ([kind, all]) => element("p", "names", element("b", "", `${count(all.length)} ${words[kind]}`), ...all.map((i) => validatorLink(i, members)));
  return card("", ["Who signed"], grid(kindOf, members), legend(groups.map(([kind, all]) => [kind, `${count(all.length)} ${words[kind]}`])),
    small("A certificate holds only the first quorum of votes.",
      finalizers ? "" : " This node keeps no finalize certificate of this block, so it cannot say who voted to finalize it. A later block's certificate proves it final."),
    element("details", "", element("summary", "", "Their names"), ...groups.map(names)));
}

async function block(height, status) {
  const query = new URLSearchParams(location.search);
  const from = Math.min(2 ** 31, Math.max(0, parseInt(query.get("transfer") ?? query.get("from")) || 0));
  const answer = await askUntil(`v1/blocks/${Math.min(height, 2 ** 32 - 1)}/summary?from=${from}`, status, (it) => it.header);
  if (!answer.header) return problem("Block", answer);
  const { header, hash, justified_by, finalized_by, transfers } = answer;
  // A statement has no ids, so its rows name their transfers by block and place.
  if (query.has("transfer") && transfers?.[0]) location.replace(urlOf(`transfer/${transfers[0].id}`));
  const steps = element("nav", "");
  if (header.height > 1) steps.append(link(`block/${header.height - 1}`, "← Previous"));
  if (header.height < status.height) steps.append(link(`block/${header.height + 1}`, "Next →"));

  const pages = element("nav", "");
  if (from > 0) pages.append(link(`block/${header.height}?from=${Math.max(0, from - LISTED_TRANSFERS)}`, "← Earlier"));
  if (transfers?.length > 0) pages.append(`${count(from + 1)} to ${count(from + transfers.length)} of ${count(header.transfers)}`);
  if (transfers && from + transfers.length < header.transfers) pages.append(link(`block/${header.height}?from=${from + LISTED_TRANSFERS}`, "Later →"));
  const row = ({ id, transfer }) =>
    [link(`transfer/${id}`, code(id)), accountLink(transfer.from), payeeCell(transfer), amountCell(transfer), units(transfer.fee)];
  const list = header.transfers === 0 ? text("It holds none.")
    : from >= header.transfers ? text(`It holds only ${count(header.transfers)}. `, link(`block/${header.height}`, "List them from the first"))
    : transfers ? table("transfers", ["Id", "From", "To", " Amount", " Fee"], transfers.map(row))
    : text("This node no longer holds them. An archive does.");

  const setting = await settingOf(header, status);
  return [
    title(`Block ${count(header.height)}`, pill("final", "good"), steps),
    card("", null, facts({
      Time: when(header.beat, setting),
      Proposer: validatorLink(header.proposer, setting.members),
      Round: `${count(header.round)}, in slot ${count(Math.floor(header.beat / setting.blocks_per_slot))}`,
      Epoch: status.epoch > 0 ? count(header.extension?.epoch ?? 0) + (header.extension?.role.kind === "closing" ? ", which it closes" : "") : null,
      Body: `${numbered(header.transfers, "transfer")} in ${numbered(header.body.bytes, "byte")}`,
      Hash: code(hash),
      Parent: header.height > 1 ? link(`block/${header.height - 1}`, code(header.parent.hash)) : "The genesis",
      "State after it": [code(header.state.root), small(`${numbered(header.state.accounts, "account")}; ${units(header.state.burned)} burned so far`)],
    })),
    signersCard(justified_by, finalized_by, setting.members),
    card("wide", ["Transfers", pages], list),
  ];
}

let hashedBlock = null;
/** It may be a block's hash. If not, nothing here may lead anyone to pay again. */
async function unknownTransfer(id, status) {
  const height = await (hashedBlock ??= heightOf(id, status).catch(() => undefined));
  if (height) location.replace(urlOf(`block/${height}`));
  const kept = status.history_start > 1 ? `, which begin at ${count(status.history_start)}` : "";
  return [title("Transfer", pill("not found here", "warn")), card("wide", null,
    mayBePaid(),
    text(`It is not pending at this node, nor in the blocks that it keeps${kept}. Open this page at an archive, and at the node that it was sent to.`),
    text(small(`Nor is it the hash of one of the last ${count(SEARCHED_BLOCKS)} blocks. Find an older one by its height.`)))];
}

const senderOf = ({ sender }) => (sender ? { From: accountLink(sender.address), ...serialFact(sender) } : {});

/** The node knows only that this id has failed, and a payment can have several. */
function failedTransfer(answer) {
  const isExpired = answer.status === "expired";
  return [title("Transfer", pill(isExpired ? "expired" : "replaced", "warn")), card("wide", null,
    text(element("b", "", "This payment may have been made under another id, so do not pay it again before you have looked."),
      " A payment that is tried again or hurried gets a new id. Look on the page of the sender's account for an equal transfer, with this nonce or a later one."),
    facts({ Id: code(answer.id), ...senderOf(answer), Why: isExpired ? "Its time ran out before a block took it." : "Another transfer with its nonce is final." }))];
}

/** What a final transfer is called, and what it did. */
function termsOf(transfer) {
  const { from, to, tag } = transfer;
  const [amount, own] = [element("b", "", units(transfer.amount)), { Account: accountLink(from), Fee: units(transfer.fee) }];
  if (isMint(from)) return ["Wage", { Amount: [amount, ", a validator's share of the fees"], To: accountLink(to) }];
  if (isCancellation(transfer)) return ["Cancellation", { Meaning: element("b", "", "This order was CANCELLED, and can never be paid."), ...own }];
  if (isChange(transfer)) return ["Change of settings", { ...own, ...policyFacts(tag % 2 === 1, tag >= 2, to !== from && to) }];
  return ["Transfer", { Amount: [amount, ` and a fee of ${own.Fee}`], From: own.Account, To: accountLink(to), Tag: tag }];
}

let proofFile = null;
async function transfer(id, status) {
  const answer = await askUntil(`v1/transfers/${id}`, status, (it) => it.receipt);
  if (answer.status === "pending") {
    return [title("Transfer", pill("pending", "warn")), card("wide", null, facts({ Id: code(answer.id), Meaning: "It is not paid yet. This page will say when it is." }))];
  }
  if (answer.code === "not_found") return unknownTransfer(id, status);
  if (answer.status === "expired" || answer.code === "nonce_used") return failedTransfer(answer);
  if (!answer.receipt) return problem("Transfer", answer, mayBePaid(), ...(answer.sender ? [facts(senderOf(answer))] : []));
  const { transfer, finality: { header } } = answer.receipt;
  proofFile ??= await forSaving(answer.receipt);
  const [name, terms] = termsOf(transfer);
  return [
    title(name, isCancellation(transfer) ? pill("cancelled", "warn") : pill("final", "good")),
    card("", null, facts({
      ...terms,
      Block: blockLink(header.height),
      Time: when(header.beat, await settingOf(header, status)),
      ...(!isMint(transfer.from) && serialFact(transfer)),
      Id: code(answer.id),
    })),
    proofCard("receipt", proofFile, `receipt-${answer.id.slice(0, 12)}.json`),
  ];
}

/** Newest first. If the node lacks old blocks, the list begins where it has them all, and says so. Also gives its transfers, if it has them all. */
async function transfersCard(address, status) {
  const cursor = new URLSearchParams(location.search).get("cursor");
  const query = new URLSearchParams({ order: "newest", limit: LISTED_TRANSFERS, ...(cursor && { cursor }) });
  const route = `v1/accounts/${address}/transfers`;
  const whole = await ask(`${route}?${query}`);
  const from = whole.code === "history_unavailable" ? status.history_start : 1;
  const page = from > 1 ? await ask(`${route}?${query}&from=${from}`) : whole;
  const newest = cursor ? [link(`account/${address}`, "← Newest")] : [];
  const isMistyped = cursor && page.code === "malformed";
  if (!page.blocks) return [card("wide", ["Transfers", element("nav", "", ...newest)], text(isMistyped ? "This link names no place in the list." : reasonOf(page))), []];
  const calendars = [];
  for (const { finality } of page.blocks) calendars.push(await settingOf(finality.header, status));
  const rows = page.blocks.flatMap(({ finality: { header }, entries }, place) => entries.map(({ transfer, index }) => {
    const isOwn = transfer.from === address;
    const sign = transfer.from === transfer.to ? "" : isOwn ? "−" : "+";
    const payer = isChange(transfer) ? element("span", "", kind("Is the spending key of"), accountLink(transfer.from)) : accountLink(transfer.from);
    const time = link(`block/${header.height}?transfer=${index}`, when(header.beat, calendars[place])[0]);
    return [
      link(`block/${header.height}?from=${index}`, count(header.height)),
      element("span", "", time, element("span", "narrow", isOrder(transfer) ? ` ${serialCell(transfer)}` : "")),
      isOwn ? payeeCell(transfer) : payer, amountCell(transfer, sign),
      isOwn ? units(transfer.fee) : "", isOwn || isOrder(transfer) ? serialCell(transfer) : "", isChange(transfer) ? "" : (transfer.tag ?? ""),
    ];
  }));
  const pages = element("nav", "", ...newest);
  if (page.next) pages.append(link(`account/${address}?cursor=${encodeURIComponent(page.next)}`, "Earlier →"));
  pages.append(Object.assign(link(`${route}.csv?from=${from}`, "Download as CSV"), { download: "transfers.csv" }));
  if (!cursor && rows.length > 0) pages.append(Object.assign(element("button", "plain", "Pause"), { id: "pause-list", type: "button" }));
  const list = card("wide", [["Transfers ", Object.assign(pill("paused", ""), { hidden: true })], pages],
    rows.length > 0 ? element("div", "scrolling", table("statement", ["Block", "Time in UTC", "From or to", " Amount", " Fee", " Number", " Tag"], rows))
      : text(page.next ? "There are none in these blocks." : "There are none."),
    ...(from > 1 ? [small(`This node lacks the blocks before ${count(from)}, so the list begins there. An archive has them all.`)] : []));
  const isWhole = !cursor && !page.next && from === 1;
  return [list, isWhole ? page.blocks.flatMap(({ entries }) => entries.map(({ transfer }) => transfer)) : []];
}

/** The chain counts the numbers that are used. Only a list that has them all tells which were cancelled. */
function orderFacts(address, used, transfers) {
  const orders = transfers.filter((transfer) => transfer.from === address && isOrder(transfer));
  if (String(orders.length) !== used) return { "Orders paid or cancelled": units(used) };
  const cancelled = orders.filter(isCancellation).length;
  return { "Orders paid": count(orders.length - cancelled), "Orders cancelled": cancelled > 0 ? count(cancelled) : null };
}

let isPaused = false;
addEventListener("click", ({ target }) => {
  if (target.id !== "pause-list") return;
  isPaused = !isPaused;
  target.textContent = isPaused ? "Resume" : "Pause";
});

/** On a busy account every row changes at each refresh, so a click or a copy would get another address. */
function unlessHeld(list) {
  const rows = $("statement");
  if (!rows || !(isPaused || isAimedAt(rows))) return list;
  const shown = rows.closest(".card").cloneNode(true);
  shown.querySelector(".pill").hidden = false;
  return shown;
}

// By the time that a link of epoch 0 is followed, the node's proof may need a handover.
addEventListener("click", async (event) => {
  const { href = "", download } = event.target.closest?.("a[download]") ?? {};
  const route = /v1\/accounts\/\w+\/proof$/.exec(href)?.[0];
  if (!route) return;
  event.preventDefault();
  try {
    Object.assign(element("a"), { href: await forSaving(await get(route)), download }).click();
  } catch ({ message }) {
    event.target.nextSibling.textContent = ` Nothing was saved. ${message}`;
  }
});

/** The account that `proofFile` is for, and its block. */
let proved = null;
async function account(given, status) {
  const { address, tag } = untagged(given);
  const answer = await ask(`v1/accounts/${address}`);
  if (!answer.account) return problem("Account", answer);
  const { account: { balance, nonce }, settings } = answer;
  const isUsed = balance !== "0" || nonce !== "0" || !!settings;
  const route = `v1/accounts/${answer.account.address}/proof`;
  if (isUsed && status.epoch > 0 && (proved?.balance !== balance || proved.nonce !== nonce)) {
    const proof = await get(route);
    [proofFile, proved] = [await forSaving(proof), { ...proof.account, height: proof.finality.header.height }];
  }
  const age = proved ? [" as of block ", blockLink(proved.height)] : [" as of the latest block"];
  const [list, transfers] = await transfersCard(answer.account.address, status);
  const { takes_orders, tags_from, spending_key } = settings?.policy ?? {};
  return [
    title("Account"),
    card(isUsed ? "" : "wide", null, facts({
      Address: code(answer.account.address),
      Tag: tag && [tag, small("The address that you gave carries it. This page is about the whole account, with all its tags.")],
      Balance: element("b", "", units(balance)),
      "Next nonce": [nonce, small(`which is how many ${settings ? "plain " : ""}transfers it has sent`)],
      ...(settings && { ...policyFacts(takes_orders, tags_from != null && (tags_from <= status.slot || tags_from), spending_key), ...orderFacts(address, settings.orders, transfers) }),
      "As of": answer.height > 0 ? ["block ", blockLink(answer.height)] : "the genesis",
    }), small("Pending transfers are not counted.")),
    ...(isUsed ? [proofCard("proof", proofFile ?? link(route).href, `balance-${answer.account.address.slice(0, 12)}.json`, small(...age))] : []),
    unlessHeld(list),
  ];
}

async function leaver(i, key) {
  const { entry, epoch } = leavers().find((it) => it.number === i && (!key || it.entry.vote_key === key)) ?? {};
  if (!entry) return missing("Validator", `no validator has had that number${key ? " and key" : ""}`);
  const departure = (await ask("v1/seats")).registry?.departed.find((it) => it.vote_key === entry.vote_key);
  return [
    title([element("span", "quiet", `#${i} `), element("bdi", "", tamed(entry.name))], pill("has left", "")),
    card("wide", null, facts({ "Left at": `epoch ${count(epoch)}`, Why: departure && exitOf(departure), "Vote key": code(entry.vote_key) })),
  ];
}

const earningsOf = ({ owner, share, accrued, last }) => (!owner ? "None, as no wallet has claimed this seat."
  : [`${units(accrued)} so far in this epoch${last === null ? "" : `, and ${units(last)} in the last`}, for `, accountLink(owner),
    small(`The seats share ${share}% of the fees.`)]);

async function validator(number, status) {
  const i = /^\d+$/.test(number) ? Number(number) : -1;
  const { validators, certificates } = known.attendance;
  const [it, entry] = [validators.find((it) => it.validator === i), known.validators[i]];
  const key = new URLSearchParams(location.search).get("key");
  if (!it || !entry || (key && key !== entry.vote_key)) return leaver(i, key);
  const rounds = await get("v1/rounds");
  const charge = known.evidence?.charges.find((charge) => charge.culprits.includes(i));
  const offence = charge?.offence.kind === "votes" ? "It signed votes that conflict. " : "It signed two blocks for one round. ";
  const certified = rounds.filter((round) => round.justified_by || round.finalized_by);
  const mark = (round) => {
    const kind = round.proposer === i ? "justified" : signed(round.justified_by, i) || signed(round.finalized_by, i) ? "final" : "absent";
    const cell = round.height === null ? element("a", "") : link(`block/${round.height}`);
    return Object.assign(cell, { className: kind, title: `round ${round.round}` });
  };
  const strip = element("div", "grid", ...certified.map(mark));
  strip.style.setProperty("--columns", 12);
  return [
    title([element("span", "quiet", `#${i} `), element("bdi", "", nameOf(i))], presencePill(it), ...(charge ? [pill("convicted", "bad")] : []),
      element("nav", "", link("validators", "All validators"))),
    card("", null, facts({
      Evidence: charge && [offence, Object.assign(link("v1/evidence", "Download the evidence"), { download: "evidence.json" })],
      State: i === status.validator ? "It is this node." : PRESENCE[it.presence][2],
      "Last seen": lastSeen(it),
      Certificates: `${it.signed} of the last ${certificates}${it.signed_round === null ? "" : `, most lately of round ${count(it.signed_round)}`}`,
      "Last block": it.last_block === null ? "none since this node started" : blockLink(it.last_block),
      Release: it.release && [tamed(it.release.name), small(`It writes wire version ${it.release.writes}, and reads ${it.release.oldest} to ${it.release.newest}.`,
        it.release.compatible ? "" : " This node cannot talk with it: upgrade the older of the two.")],
      Earnings: i === status.validator && status.earnings ? earningsOf(status.earnings) : null,
      "Moved to": it.moved_to && code(it.moved_to),
      "Vote key": code(entry.vote_key),
      "Network key": code(entry.network_key),
    })),
    card("", [`The last ${numbered(certified.length, "certified round")}`], strip,
      legend([["final", "signed"], ["justified", "proposed"], ["absent", "neither"]]),
      small("A certificate holds only the first quorum of votes, so a distant validator may be in none.")),
  ];
}

async function validators(status) {
  const [{ validators, certificates }, seats] = [known.attendance, await ask("v1/seats")];
  const rank = (it) => (known.culprits.has(it.validator) ? -1 : ["silent", "up", "unknown", "voting"].indexOf(it.presence));
  const row = (it) => [
    validatorLink(it.validator),
    standingPill(it),
    lastSeen(it),
    tamed(it.release?.name ?? ""),
    String(it.signed),
    it.last_block === null ? "" : blockLink(it.last_block),
  ];
  const voting = validators.filter((it) => it.presence === "voting").length;
  return [
    title("Validators", pill(`${count(voting)} of ${count(status.validators)} voting; ${count(status.quorum)} are needed`, voting < status.quorum ? "warn" : "good")),
    ...(seats.registry && known.parameters.rules >= 6 ? [card("wide halves", null, ...seatTables(seats))] : []),
    card("wide", null, table("list", ["Validator", "State", "Last seen", "Release", ` Of ${certificates} certificates`, " Last block"],
      validators.toSorted((a, b) => rank(a) - rank(b)).map(row))),
  ];
}

const PAGES = new Map(Object.entries({ block, transfer, account, validator }));
const SUBJECTS = { block: "a block's height", transfer: "a transfer's id, which has 64 hex digits", account: "an address, which begins with tsl1" };
const missing = (noun, message) => problem(noun, { code: "not_found", message });

function pageAt(path, status) {
  if (path === "validators") return validators(status);
  const [kind, spelled, ...more] = path.split("/");
  if (!PAGES.has(kind) || !spelled || more.length > 0) return missing("No such page", "search above for a block, a transfer, an account or a validator");
  if (kind === "validator") return validator(spelled, status);
  // What comes back is one encoded segment, so it cannot name another route.
  const [found, subject] = pathFor(new URLSearchParams(`text=${spelled}`).get("text"))?.split("/") ?? [];
  const isHash = kind === "block" && found === "transfer";
  return found === kind || isHash ? PAGES.get(found)(subject, status) : missing("No such page", `that is not ${SUBJECTS[kind]}`);
}

export async function details(path, status) {
  draw($("details"), await pageAt(path, status));
  return $("details").querySelector("h2").textContent;
}
