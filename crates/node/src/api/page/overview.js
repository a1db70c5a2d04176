// The front page: how the chain is doing, round by round, and who is alive.

import { $, PRESENCE, ago, ask, beatMs, blockLink, count, draw, duration, element, get, grid, isStalled, known, legend } from "./common.js";
import { lastSeen, link, numbered, pill, small, standingPill, table, those, timeOf, validatorLink } from "./common.js";
import { drawRounds } from "./rounds.js";
import { drawSeats } from "./seats.js";

const RATE_SLOTS = 8;
const NAMED_VALIDATORS = 6;
/** So few validators each get a row. */
const TABLED_VALIDATORS = 8;

const OWN_VOTES = {
  counted: ["counted", "good"],
  late: ["late", "", "Peers hear this node, but a quorum votes sooner. That is usual for a distant validator."],
  no_quorum: ["no quorum", "warn", "Peers hear this node, but nothing becomes final."],
  unheard: ["lost", "bad", "No peer answers this node. Check its firewall, and the address that the others have for it."],
  not_signing: ["none", "warn", "This node is not signing."],
};

function tile(id, value, note) {
  draw($(id), [element("span", "", value)]);
  $(`${id}-note`).textContent = note;
}

/** A payment waits half a beat for the next block, on average, and then until that is final. */
function chainsWait(status, rounds) {
  const times = rounds.map((round) => round.finalized_ms).filter((ms) => ms !== null).sort((a, b) => a - b);
  if (times.length === 0) return ["–", "this node has timed no block yet"];
  const wait = beatMs(status) / 2 + Math.max(0, times[times.length >> 1]);
  return [`≈ ${duration(wait)}`, `estimated from the last ${numbered(times.length, "block")}`];
}

function waitOf(status, rounds, { transfers, median_ms, p99_ms }) {
  if (status.phase === "halted" || isStalled(status)) return ["–", "no payment becomes final here now"];
  if (transfers === 0) return chainsWait(status, rounds);
  return [duration(median_ms), `median of ${count(transfers)}; 99% within ${duration(p99_ms)}, in the last minute`];
}

function drawTiles(status, rounds) {
  // A node that has just started saw no block come, and knows only the slot of its last.
  const finalBeat = rounds.findLast((round) => round.height !== null)?.beat ?? status.final_slot * status.blocks_per_slot;
  tile("height", status.height > 0 ? blockLink(status.height) : "0", `round ${count(status.finalized.round)}, begun ${ago(status.time - timeOf(finalBeat, status))}`);

  const present = Math.floor((status.time - status.start) / beatMs(status));
  const last = Math.max(finalBeat, present - 1);
  const span = Math.min(RATE_SLOTS * status.blocks_per_slot, last + 1 - (rounds.find((round) => round.beat !== null)?.beat ?? last));
  const paid = rounds.filter((round) => round.height !== null && round.beat > last - span);
  const rate = span > 0 && !isStalled(status) ? (1000 * paid.reduce((sum, round) => sum + round.transfers, 0)) / (span * beatMs(status)) : 0;
  tile("rate", count(rate < 10 ? +rate.toFixed(1) : Math.round(rate)), `${count(status.pending)} pending at this node`);
}

function drawValidators(status, { validators }) {
  const voting = those("voting").length;
  const isFollower = status.validator === null;
  tile("voting", `${count(voting)} of ${count(status.validators)}`, `${isFollower ? "in recent certificates; " : ""}${count(status.quorum)} are needed`);
  if (isFollower && isStalled(status)) tile("voting", "–", "a follower cannot tell in a stall");
  if (status.phase === "halted") tile("voting", "–", "a halted node asks nobody");
  $("voting").className = voting < status.quorum ? "short" : "";

  const presences = new Map(validators.map((it) => [it.validator, it.presence]));
  const classOf = (i) => (known.culprits.has(i) ? "culprit" : (presences.get(i) ?? "unknown"));
  const entries = Object.entries({ ...PRESENCE, culprit: ["convicted"] })
    .map(([kind, [words]]) => [kind, words, known.validators.filter((_, i) => classOf(i) === kind).length]);
  const incompatible = validators.filter((it) => it.release?.compatible === false).map((it) => it.validator);
  const named = ([title, all]) => {
    const names = all.slice(0, NAMED_VALIDATORS).map((i) => validatorLink(i));
    if (all.length > names.length) names.push(link("validators", `and ${count(all.length - names.length)} more`));
    return all.length > 0 ? [element("p", "names", element("b", "", title), ...names)] : [];
  };
  draw($("validators"), [
    grid(classOf),
    legend(entries.filter(([, , number]) => number > 0).map(([kind, words, number]) => [kind, `${count(number)} ${words}`])),
    ...(validators.length <= TABLED_VALIDATORS
      ? [table("few", ["Validator", "State", " Last seen"], validators.map((it) => [validatorLink(it.validator), standingPill(it), lastSeen(it)]))]
      : [["Convicted", [...known.culprits]], ["Silent", those("silent")], ["Not voting", those("up")], ["Incompatible", incompatible]].flatMap(named)),
    ...(isFollower ? [small("A follower sees only who signs certificates. A validator can tell who is missing.")] : []),
  ]);
}

function drawOwnVotes(status, { own_votes, certificates, validators }) {
  $("own-card").hidden = own_votes === null;
  if (own_votes === null) return;
  const [words, tone, meaning] = OWN_VOTES[isStalled(status) && ["counted", "late"].includes(own_votes) ? "no_quorum" : own_votes];
  draw($("own-state"), [pill(words, tone)]);
  $("own-note").textContent = meaning
    ?? `It signed ${validators.find((it) => it.validator === status.validator)?.signed ?? 0} of the last ${certificates} certificates. Each holds only the first quorum of votes.`;
}

/** The attendance that the cards were last drawn from. */
let listed = null;

export async function overview(status) {
  const [rounds, waits] = await Promise.all([get("v1/rounds"), get("v1/waits")]);
  drawTiles(status, rounds);
  tile("wait", ...waitOf(status, rounds, waits));
  drawRounds(status, rounds);
  if (listed !== known.attendance) {
    drawSeats(status, await ask("v1/seats"));
    drawValidators(status, (listed = known.attendance));
  }
  drawOwnVotes(status, listed);
  $("overview").hidden = false;
  return count(status.height);
}
