// What all pages share: the header, the alarm and the search. The address says which page to draw below them.

import { $, code, count, draw, element, get, isStalled, known, lacksQuorum, signed, slotsSinceFinal, span, tamed, those, urlOf, validatorLink } from "./common.js";
import { details } from "./details.js";
import { epochOf, follow } from "./epochs.js";
import { overview } from "./overview.js";
import { search } from "./search.js";

const path = location.pathname.slice(new URL(urlOf("")).pathname.length).replace(/\/$/, "");
/** A large chain's list of validators is long, and changes slowly. */
const LIST_MS = 2000;
const NAMED_SILENT = 5;
const POLL_MS = path ? 2000 : 500;

function signerOf({ signer }) {
  return signer?.state === "active" ? [element("span", "", `, with a remote signer and ${signer.standbys ? "a" : "no"} standby`)] : [];
}

function drawHeader(status) {
  const phase = status.phase === "running" && isStalled(status) ? "not finalizing" : status.phase.replace("_", " ");
  $("phase").textContent = phase;
  $("phase").dataset.tone = { running: "good", halted: "bad" }[phase] ?? "warn";
  $("chain-name").textContent = tamed(status.name);
  draw($("role"), [status.validator === null ? element("span", "", status.signer ? "Standby" : "Follower") : validatorLink(status.validator), ...signerOf(status)]);
  $("chain-id").textContent = status.chain;
  $("version").textContent = `Version ${status.version}`;
  document.body.className = status.phase;
}

/** Why nothing becomes final, as far as this node can tell. */
function stallOf(status) {
  const slots = slotsSinceFinal(status);
  const since = `Nothing has been final for ${count(slots)} slots (${span(slots * status.slot_ms)}).`;
  if (status.known_round > status.finalized.round && !lacksQuorum(status)) return `This node is behind. Its last block is ${span(slots * status.slot_ms)} old, and the chain has later ones.`;
  if (status.validator === null) return `${since} This follower is cut off, or the chain has stalled. A validator's page says who is missing.`;
  const silent = those("silent");
  const voting = `${count(those("voting").length)} of ${count(status.validators)} are voting, and ${count(status.quorum)} are needed`;
  const cause = known.attendance.own_votes === "unheard" ? "No peer answers this node, so it may be the one that is cut off."
    : lacksQuorum(status) ? `Only ${voting}.`
    : status.detail ? `${voting}, but ${status.detail}.`
    : `${voting}, so this node has fallen behind, or else leaders are failing or the network is slow. Another node's page tells which.`;
  const names = silent.slice(0, NAMED_SILENT).flatMap((i, place) => [place > 0 ? ", " : " Silent: ", validatorLink(i)]);
  return [`${since} ${cause}`, ...names, silent.length > NAMED_SILENT ? ` and ${count(silent.length - NAMED_SILENT)} more` : ""];
}

function noticeFor(status) {
  if (status.phase === "halted") return "";
  if (status.seat_trouble) return `Act now: ${status.seat_trouble}.`;
  if (status.signer?.state === "unreachable") return "This node cannot vote: its remote signer does not answer.";
  if (status.phase === "waiting") return `This validator is not voting: ${status.detail}.`;
  if (status.phase !== "running") return `This node answers for no transfers yet: ${status.detail}.`;
  if (isStalled(status)) return stallOf(status);
  if (status.culprits > 0) return `${count(status.culprits)} of the validators broke the rules, without causing a fork.`;
  if (status.slow) return `This node is slow: ${status.slow.advice}.`;
  return "";
}

function drawNotice(text, status) {
  $("notice").hidden = !text;
  draw($("notice-text"), [element("span", "", ...[text].flat())]);
  $("progress").hidden = status?.phase !== "catching_up";
  if (status) Object.assign($("progress"), { max: status.known_round || 1, value: status.finalized.round });
}

/** The evidence may be of an earlier epoch, whose numbers have other holders now. */
function takeEvidence(evidence) {
  const { validators } = epochOf(evidence?.epoch?.number ?? 0);
  const [charges, size] = [evidence?.charges ?? [], validators.flat().length];
  const culprits = charges.flatMap((charge) => charge.culprits).filter((i) => validators[i] === known.validators[i]);
  Object.assign(known, { evidence, culprits: new Set(culprits) });

  const signersIn = (...certificates) => validators.filter((_, i) => certificates.every(({ signers }) => signed(signers, i))).length;
  const isFork = ({ kind, first, second }) => kind === "votes" && 3 * Math.min(signersIn(first), signersIn(second)) >= 2 * size;
  const fork = charges.map((charge) => charge.offence).find(isFork);
  if (!fork) return;
  $("alarm-count").textContent = `${count(signersIn(fork.first, fork.second))} of the ${count(size)} validators`;
  $("alarm-votes").replaceChildren(...[fork.first, fork.second].map((certificate) => {
    const { kind, source, target } = certificate.vote;
    const what = kind === "justify" ? `justify round ${count(target.round)} on top of round ${count(source.round)}` : `finalize round ${count(target.round)}`;
    return element("div", "", element("b", "", `${count(signersIn(certificate))} voted to ${what}`), code(target.hash));
  }));
}

let [evidenceSeen, listed] = [null, {}];

async function refresh() {
  const status = await get("v1/status");
  const isHalted = status.phase === "halted";
  // The alarm goes up before anything else is fetched, in case that fails.
  $("alarm").hidden = !isHalted;
  await follow(status);
  const epoch = `${status.chain} ${status.epoch}`;
  if (listed.epoch !== epoch || performance.now() - listed.at >= LIST_MS) {
    known.attendance = await get("v1/validators");
    listed = { epoch, at: performance.now() };
  }
  const seen = `${epoch} ${status.culprits} ${isHalted}`;
  if (evidenceSeen !== seen) {
    takeEvidence(status.culprits > 0 || isHalted ? await get("v1/evidence") : null);
    evidenceSeen = seen;
  }
  drawHeader(status);
  drawNotice(noticeFor(status), status);
  const title = await (path ? details(path, status) : overview(status));
  document.title = `${isHalted ? "FORK" : isStalled(status) ? `Not finalizing · ${title}` : title} · Tessel`;
}

async function poll() {
  try {
    await refresh();
  } catch (error) {
    document.body.className = "unreachable";
    $("phase").textContent = "no answer";
    if (!document.title.startsWith("FORK")) document.title = "No answer · Tessel";
    $("phase").dataset.tone = "warn";
    drawNotice(`${error.message} What is shown below is out of date.`);
  }
  setTimeout(poll, POLL_MS);
}

$("search").addEventListener("submit", (event) => {
  event.preventDefault();
  // The form is `novalidate`, or the last answer would keep the node from being asked again.
  $("query").setCustomValidity("");
  search($("query").value).then((found) => location.assign(urlOf(found)), ({ message }) => {
    $("query").setCustomValidity(message);
    $("query").reportValidity();
  });
});
$("query").addEventListener("input", () => $("query").setCustomValidity(""));

// The browser would go back to its place on a page that is not drawn yet, and so is too short.
const place = history.state?.scrollY;
const keepPlace = () => history.replaceState({ scrollY }, "");
for (const event of ["click", "scrollend"]) addEventListener(event, keepPlace);
poll().then(() => place && scrollTo(0, place));
