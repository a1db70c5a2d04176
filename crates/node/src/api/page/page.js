// Draws the status page from the public API. Whatever the node sends goes in as text, never as markup.

const POLL_MS = 500;
const SHOWN_ROWS = 11;
const RATE_SLOTS = 8;
const HISTORY_ROUNDS = 48;
/** As for /ready: no final block for longer than this is a stall. */
const STALL_SLOTS = 5;

const $ = (id) => document.getElementById(id);
const count = (number) => number.toLocaleString("en");
const duration = (ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(ms < 10_000 ? 2 : 0)} s`);
const beatMs = (status) => status.slot_ms / status.blocks_per_slot;
const timeOf = (beat, status) => status.start + beat * beatMs(status);
const signed = (bitmap, i) => !!bitmap && (parseInt(bitmap.substr(2 * (i >> 3), 2), 16) >> (i & 7)) % 2 === 1;

const known = { chain: null, names: [], evidence: null, culprits: new Set(), seen: null };
const nameOf = (i) => known.names[i] ?? `validator ${i}`;

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function pill(text, tone) {
  const made = element("span", "pill", text);
  made.dataset.tone = tone;
  return made;
}

function bar(className, dimension, share) {
  const made = element("i", className);
  made.style[dimension] = `${100 * Math.max(0, share)}%`;
  return made;
}

const ask = (path) => fetch(path, { signal: AbortSignal.timeout(5000) });

async function get(path) {
  const response = await ask(path);
  if (!response.ok) throw new Error((await response.json()).message);
  return response.json();
}

function drawHeader(status) {
  const stalled = status.phase === "running" && status.slot - status.final_slot > STALL_SLOTS;
  const phase = stalled ? "not finalizing" : status.phase.replace("_", " ");
  $("phase").textContent = phase;
  $("phase").dataset.tone = { running: "good", halted: "bad" }[phase] ?? "warn";
  $("chain-name").textContent = status.name;
  $("role").textContent = status.validator === null ? "Follower" : nameOf(status.validator);
  $("chain-id").textContent = status.chain;
  $("version").textContent = `Version ${status.version}`;
  document.title = status.phase === "halted" ? "FORK · Tessel" : `Tessel · ${count(status.height)}`;
  document.body.className = status.phase;
}

function noticeFor(status) {
  const behind = status.slot - status.final_slot;
  if (status.phase === "halted") return "";
  if (status.phase === "waiting") return `This validator is not voting: ${status.detail}.`;
  if (status.phase !== "running") return `This node answers for no transfers yet: ${status.detail}.`;
  if (behind > STALL_SLOTS) {
    return `Nothing has been final for ${count(behind)} slots. This node is cut off, or the chain has stalled.`;
  }
  if (status.culprits > 0) return `${count(status.culprits)} of the validators broke the rules, without causing a fork.`;
  return "";
}

function drawNotice(text, status) {
  $("notice").hidden = !text;
  $("notice-text").textContent = text;
  $("progress").hidden = status?.phase !== "catching_up";
  if (status) Object.assign($("progress"), { max: status.known_round || 1, value: status.finalized.round });
}

function drawTiles(status, rounds) {
  const tile = (id, value, note) => ([$(id).textContent, $(`${id}-note`).textContent] = [value, note]);
  // A node that has just started saw no block come, and knows only the slot of its last.
  const finalBeat = rounds.findLast((round) => round.height !== null)?.beat ?? status.final_slot * status.blocks_per_slot;
  const age = Math.floor(Math.max(0, status.time - timeOf(finalBeat, status)) / 1000);
  tile("height", count(status.height), `round ${count(status.finalized.round)}, begun ${age} s ago`);

  const times = rounds.map((round) => round.finalized_ms).filter((ms) => ms !== null).sort((a, b) => a - b);
  if (times.length === 0) tile("finality", "–", "no block seen yet");
  else tile("finality", duration(times[times.length >> 1]), `median; ${duration(times.at(-1))} at worst`);

  const present = Math.floor((status.time - status.start) / beatMs(status));
  const last = Math.max(finalBeat, present - 1);
  const span = Math.min(RATE_SLOTS * status.blocks_per_slot, last + 1 - (rounds.find((round) => round.beat !== null)?.beat ?? last));
  const paid = rounds.filter((round) => round.height !== null && round.beat > last - span);
  const rate = span > 0 ? (1000 * paid.reduce((sum, round) => sum + round.transfers, 0)) / (span * beatMs(status)) : 0;
  tile("rate", count(rate < 10 ? +rate.toFixed(1) : Math.round(rate)), `${count(status.pending)} pending at this node`);
}

function stateOf(number, round, status) {
  if (round?.height != null) return pill("final", "good");
  if (number < status.finalized.round) return pill("no block", "warn");
  if (round?.justified_by) return pill("justified", "busy");
  if (number > status.justified.round && number < status.round) return pill("skipped", "warn");
  if (round?.proposer != null) return pill("proposed", "busy");
  return number === status.round ? pill("open", "") : pill("not seen", "warn");
}

/** `left` is the time until the first beat that is free for a block. */
function trackOf(number, round, status, scale, left) {
  const track = element("div", "track");
  if (number === status.round && !round && left > 0) {
    const countdown = bar("countdown", "width", 0.6 * Math.min(1, left / beatMs(status)));
    track.append(countdown, element("small", "", `starts in ${(left / 1000).toFixed(1)} s`));
    return track;
  }
  let reached = 0;
  for (const [stage, ms] of [["proposed", round?.proposed_ms], ["justified", round?.justified_ms], ["final", round?.finalized_ms]]) {
    if (!(ms > reached)) continue;
    track.append(Object.assign(bar(stage, "width", (ms - reached) / scale), { title: `${stage} at ${duration(ms)}` }));
    reached = ms;
  }
  if (reached > 0) track.append(element("small", "", duration(reached)));
  return track;
}

function drawRounds(status, rounds) {
  const byNumber = new Map(rounds.map((round) => [round.round, round]));
  const newest = status.phase === "halted" ? (rounds.at(-1)?.round ?? status.finalized.round) : status.round;
  const downFrom = (top, length) => Array.from({ length }, (_, i) => top - i);
  // Rounds from before this node's records begin are left out, and not shown as missed.
  const recorded = (number) => number >= Math.max(1, rounds[0]?.round ?? status.round);
  const latest = (round) => Math.max(round?.proposed_ms ?? 0, round?.justified_ms ?? 0, round?.finalized_ms ?? 0);
  const worst = (numbers) => Math.max(1, ...numbers.map((number) => latest(byNumber.get(number))));

  const headBeat = byNumber.get(status.justified.round)?.beat;
  const left = headBeat == null ? 0 : timeOf(headBeat + 1, status) - status.time;
  const rows = downFrom(newest, SHOWN_ROWS).filter(recorded);
  $("rounds").replaceChildren(...rows.map((number) => {
    const round = byNumber.get(number);
    return element("tr", "",
      element("td", "", count(number)),
      element("td", "", stateOf(number, round, status)),
      element("td", "", round?.proposer == null ? "" : nameOf(round.proposer)),
      element("td", "number", round?.transfers == null ? "" : count(round.transfers)),
      element("td", "", trackOf(number, round, status, worst(rows), left)));
  }));

  const history = downFrom(status.finalized.round, HISTORY_ROUNDS).reverse();
  const tallest = worst(history);
  $("history-title").textContent = `Time to finality in the last ${HISTORY_ROUNDS} rounds, up to ${duration(tallest)}`;
  $("history").replaceChildren(...history.map((number) => {
    const round = byNumber.get(number);
    if (!recorded(number) || (round?.height != null && round.finalized_ms === null)) return element("i", "absent");
    if (round?.height == null) return Object.assign(element("i", "missed"), { title: `round ${number}: no block` });
    const title = `round ${number}: ${duration(round.finalized_ms)}`;
    return Object.assign(bar("final", "height", round.finalized_ms / tallest), { title });
  }));
}

function layValidators(size) {
  const grid = $("validators");
  grid.style.setProperty("--columns", Math.max(8, Math.ceil(Math.sqrt(size * 2.08))));
  grid.style.setProperty("--gap", size > 200 ? "2px" : "6px");
  grid.replaceChildren(...Array.from({ length: size }, (_, i) => element("i", "", size <= 64 ? String(i) : "")));
}

function drawValidators(status, rounds) {
  const latest = rounds.findLast((round) => round.justified_by || round.finalized_by);
  const votedIn = (round, i) => signed(round?.justified_by, i) || signed(round?.finalized_by, i);
  let voting = 0;
  [...$("validators").children].forEach((cell, i) => {
    const presence = votedIn(latest, i) ? "voted" : rounds.some((round) => votedIn(round, i)) ? "recent" : "absent";
    voting += presence !== "absent";
    cell.className = known.culprits.has(i) ? "culprit" : presence;
  });
  $("voted-label").textContent = latest ? `in round ${count(latest.round)}'s certificates` : "in the last certificates";
  $("voting").textContent = `${count(voting)} of ${count(status.validators)}`;
  $("voting-note").textContent = `in recent certificates; ${count(status.quorum)} are needed`;
}

function signersIn(certificate) {
  return known.names.filter((_, i) => signed(certificate.signers, i)).length;
}

function drawEvidence(status) {
  const charges = known.evidence?.charges ?? [];
  const culprits = [...known.culprits].sort((a, b) => a - b);
  $("culprits").hidden = $("culprit-legend").hidden = culprits.length === 0;
  $("culprits").firstChild.textContent = `Convicted: ${count(culprits.length)}`;
  const link = Object.assign(element("a", "", "Evidence"), { href: "v1/evidence", download: "evidence.json" });
  $("culprits").lastChild.replaceChildren(link, ` against ${culprits.map(nameOf).join(", ")}`);

  const isFork = ({ kind, first, second }) => kind === "votes" && Math.min(signersIn(first), signersIn(second)) >= status.quorum;
  const fork = charges.map((charge) => charge.offence).find(isFork);
  if (!fork) return;
  const both = known.names.filter((_, i) => signed(fork.first.signers, i) && signed(fork.second.signers, i));
  $("alarm-count").textContent = `${count(both.length)} of the ${count(status.validators)} validators`;
  $("alarm-votes").replaceChildren(...[fork.first, fork.second].map((certificate) => {
    const { kind, source, target } = certificate.vote;
    const what = kind === "justify" ? `justify round ${count(target.round)} on top of round ${count(source.round)}` : `finalize round ${count(target.round)}`;
    return element("div", "", element("b", "", `${count(signersIn(certificate))} voted to ${what}`), element("code", "", target.hash));
  }));
}

async function refresh() {
  const [status, rounds] = await Promise.all([get("v1/status"), get("v1/rounds")]);
  // The alarm goes up before anything else is fetched, in case that fails.
  $("alarm").hidden = status.phase !== "halted";
  if (known.chain !== status.chain) {
    const names = (await get("v1/genesis")).validators.map((validator) => validator.name);
    Object.assign(known, { chain: status.chain, names, evidence: null, culprits: new Set(), seen: null });
    layValidators(status.validators);
  }
  const seen = `${status.culprits} ${status.phase === "halted"}`;
  if (known.seen !== seen) {
    const evidence = status.culprits > 0 ? await get("v1/evidence") : null;
    Object.assign(known, { seen, evidence, culprits: new Set(evidence?.charges.flatMap((charge) => charge.culprits)) });
    drawEvidence(status);
  }
  drawHeader(status);
  drawNotice(noticeFor(status), status);
  drawTiles(status, rounds);
  drawRounds(status, rounds);
  drawValidators(status, rounds);
}

async function poll() {
  try {
    await refresh();
  } catch (error) {
    document.body.className = "unreachable";
    $("phase").textContent = "no answer";
    $("phase").dataset.tone = "warn";
    drawNotice(`The node does not answer (${error.message}). What is shown below is out of date.`);
  }
  setTimeout(poll, POLL_MS);
}

function describe(answer) {
  const code = (text) => element("code", "", text);
  const units = (digits) => count(BigInt(digits));
  if (answer.account) {
    return { Balance: units(answer.account.balance), "Next nonce": answer.account.nonce, "As of": `height ${count(answer.height)}` };
  }
  if (answer.status === "pending") return { State: pill("pending", "warn"), Meaning: "Not paid yet." };
  if (answer.status === "expired") return { State: pill("expired", "warn"), Meaning: "Not paid, and never will be." };
  if (!answer.receipt) return { State: pill(answer.code.replaceAll("_", " "), "warn"), Reason: answer.message };
  const { transfer, finality } = answer.receipt;
  const file = URL.createObjectURL(new Blob([JSON.stringify(answer.receipt)], { type: "application/json" }));
  return {
    State: element("span", "", pill("final", "good"), ` in round ${count(finality.header.round)}`),
    Amount: `${units(transfer.amount)}, and a fee of ${units(transfer.fee)}`,
    From: code(transfer.from),
    To: code(transfer.to),
    ...(transfer.tag && { Tag: transfer.tag }),
    Proof: Object.assign(element("a", "", "Download the receipt"), { href: file, download: "receipt.json" }),
  };
}

async function lookUp(query) {
  $("query").value = query;
  const path = `v1/${query.startsWith("tsl") ? "accounts" : "transfers"}/${encodeURIComponent(query)}`;
  const rows = await ask(path).then((response) => response.json()).then(describe).catch((error) => ({ Error: error.message }));
  $("found").replaceChildren(...Object.entries(rows).flatMap(([term, value]) => [element("dt", "", term), element("dd", "", value)]));
}

// The query goes in the address, so that a look-up can be sent to someone as a link.
$("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const query = $("query").value.trim();
  history.replaceState(null, "", `#${query}`);
  lookUp(query);
});
if (location.hash) lookUp(location.hash.slice(1));

$("validators").addEventListener("pointerover", ({ target, currentTarget }) => {
  const i = [...currentTarget.children].indexOf(target);
  if (i >= 0) $("pointed").textContent = `${i}: ${nameOf(i)}`;
});
$("validators").addEventListener("pointerleave", () => ($("pointed").textContent = ""));

poll();
