// What all pages share: the header, the alarm and the search. The address says which page to draw below them.

import { $, code, count, draw, element, get, isStalled, known, signed, slotsSinceFinal, tamed, urlOf, validatorLink } from "./common.js";
import { details } from "./details.js";
import { overview } from "./overview.js";

const [kind, subject = ""] = location.pathname.slice(new URL(urlOf("")).pathname.length).split("/");
const POLL_MS = kind ? 2000 : 500;

function drawHeader(status) {
  const phase = status.phase === "running" && isStalled(status) ? "not finalizing" : status.phase.replace("_", " ");
  $("phase").textContent = phase;
  $("phase").dataset.tone = { running: "good", halted: "bad" }[phase] ?? "warn";
  $("chain-name").textContent = tamed(status.name);
  draw($("role"), [status.validator === null ? element("span", "", "Follower") : validatorLink(status.validator)]);
  $("chain-id").textContent = status.chain;
  $("version").textContent = `Version ${status.version}`;
  document.body.className = status.phase;
}

function noticeFor(status) {
  const behind = slotsSinceFinal(status);
  if (status.phase === "halted") return "";
  if (status.seat_trouble) return `Act now: ${status.seat_trouble}.`;
  if (status.phase === "waiting") return `This validator is not voting: ${status.detail}.`;
  if (status.phase !== "running") return `This node answers for no transfers yet: ${status.detail}.`;
  if (isStalled(status)) {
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

function signersIn(certificate) {
  return known.validators.filter((_, i) => signed(certificate.signers, i)).length;
}

function drawEvidence(status) {
  const charges = known.evidence?.charges ?? [];
  const isFork = ({ kind, first, second }) => kind === "votes" && Math.min(signersIn(first), signersIn(second)) >= status.quorum;
  const fork = charges.map((charge) => charge.offence).find(isFork);
  if (!fork) return;
  const both = known.validators.filter((_, i) => signed(fork.first.signers, i) && signed(fork.second.signers, i));
  $("alarm-count").textContent = `${count(both.length)} of the ${count(status.validators)} validators`;
  $("alarm-votes").replaceChildren(...[fork.first, fork.second].map((certificate) => {
    const { kind, source, target } = certificate.vote;
    const what = kind === "justify" ? `justify round ${count(target.round)} on top of round ${count(source.round)}` : `finalize round ${count(target.round)}`;
    return element("div", "", element("b", "", `${count(signersIn(certificate))} voted to ${what}`), code(target.hash));
  }));
}

let evidenceSeen = null;

async function refresh() {
  const status = await get("v1/status");
  const isHalted = status.phase === "halted";
  // The alarm goes up before anything else is fetched, in case that fails.
  $("alarm").hidden = !isHalted;
  if (known.chain !== status.chain) {
    Object.assign(known, { validators: (await get("v1/genesis")).validators, chain: status.chain });
  }
  const seen = `${status.chain} ${status.culprits} ${isHalted}`;
  if (evidenceSeen !== seen) {
    const evidence = status.culprits > 0 ? await get("v1/evidence") : null;
    Object.assign(known, { evidence, culprits: new Set(evidence?.charges.flatMap((charge) => charge.culprits)) });
    drawEvidence(status);
    evidenceSeen = seen;
  }
  drawHeader(status);
  drawNotice(noticeFor(status), status);
  const title = await (kind ? details(kind, subject, status) : overview(status));
  document.title = `${isHalted ? "FORK" : title} · Tessel`;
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

function pathFor(query) {
  if (/^tsl/i.test(query)) return `account/${encodeURIComponent(query)}`;
  if (/^[\d,]{1,19}$/.test(query)) return `block/${query.replaceAll(",", "")}`;
  if (/^#\d+$/.test(query)) return `validator/${query.slice(1)}`;
  // Before any name, or a validator could take a transfer's id for its own.
  if (/^[\da-f]{64}$/i.test(query)) return `transfer/${query.toLowerCase()}`;
  const named = known.validators.findIndex((validator) => validator.name === query);
  return named >= 0 ? `validator/${named}` : `transfer/${encodeURIComponent(query)}`;
}

$("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const query = $("query").value.trim();
  if (query) location.assign(urlOf(pathFor(query)));
});

poll();
