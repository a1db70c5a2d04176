// The front page: how the chain is doing, round by round, and who is alive.

import { $, PRESENCE, ago, beatMs, blockLink, count, draw, duration, element, get, grid, known, legend, link } from "./common.js";
import { lastSeen, pill, small, standingPill, table, timeOf, validatorLink } from "./common.js";

const SHOWN_ROWS = 11;
const RATE_SLOTS = 8;
const HISTORY_ROUNDS = 48;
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

function bar(className, dimension, share) {
  const made = element("i", className);
  made.style[dimension] = `${100 * Math.max(0, share)}%`;
  return made;
}

function drawTiles(status, rounds) {
  // A node that has just started saw no block come, and knows only the slot of its last.
  const finalBeat = rounds.findLast((round) => round.height !== null)?.beat ?? status.final_slot * status.blocks_per_slot;
  tile("height", status.height > 0 ? blockLink(status.height) : "0", `round ${count(status.finalized.round)}, begun ${ago(status.time - timeOf(finalBeat, status))}`);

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
    track.append(countdown, small(`starts in ${(left / 1000).toFixed(1)} s`));
    return track;
  }
  let reached = 0;
  for (const [stage, ms] of [["proposed", round?.proposed_ms], ["justified", round?.justified_ms], ["final", round?.finalized_ms]]) {
    if (!(ms > reached)) continue;
    track.append(Object.assign(bar(stage, "width", (ms - reached) / scale), { title: `${stage} at ${duration(ms)}` }));
    reached = ms;
  }
  if (reached > 0) track.append(small(duration(reached)));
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
  draw($("rounds"), rows.map((number) => {
    const round = byNumber.get(number);
    return element("tr", "",
      element("td", "", count(number)),
      element("td", "", stateOf(number, round, status)),
      element("td", "", round?.height == null ? "" : blockLink(round.height)),
      element("td", "", round?.proposer == null ? "" : validatorLink(round.proposer)),
      element("td", "number", round?.transfers == null ? "" : count(round.transfers)),
      element("td", "", trackOf(number, round, status, worst(rows), left)));
  }));

  const history = downFrom(status.finalized.round, HISTORY_ROUNDS).reverse();
  const tallest = worst(history);
  $("history-title").textContent = `Time to finality in the last ${HISTORY_ROUNDS} rounds, up to ${duration(tallest)}`;
  draw($("history"), history.map((number) => {
    const round = byNumber.get(number);
    if (!recorded(number) || (round?.height != null && round.finalized_ms === null)) return element("i", "absent");
    if (round?.height == null) return Object.assign(element("i", "missed"), { title: `round ${number}: no block` });
    const title = `round ${number}: ${duration(round.finalized_ms)}`;
    return Object.assign(bar("final", "height", round.finalized_ms / tallest), { title });
  }));
}

function drawValidators(status, { validators }) {
  const those = (presence) => validators.filter((it) => it.presence === presence).map((it) => it.validator);
  const voting = those("voting").length;
  const isFollower = status.validator === null;
  tile("voting", `${count(voting)} of ${count(status.validators)}`, `${isFollower ? "in recent certificates; " : ""}${count(status.quorum)} are needed`);
  if (status.phase === "halted") tile("voting", "–", "a halted node asks nobody");
  $("voting").className = voting < status.quorum ? "short" : "";

  const classOf = (i) => (known.culprits.has(i) ? "culprit" : validators[i].presence);
  const entries = Object.entries({ ...PRESENCE, culprit: ["convicted"] })
    .map(([kind, [words]]) => [kind, words, validators.filter((_, i) => classOf(i) === kind).length]);
  const incompatible = validators.filter((it) => it.release?.compatible === false).map((it) => it.validator);
  const named = ([title, all]) => {
    const names = all.slice(0, NAMED_VALIDATORS).map(validatorLink);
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
  const [words, tone, meaning] = OWN_VOTES[own_votes];
  draw($("own-state"), [pill(words, tone)]);
  $("own-note").textContent = meaning
    ?? `It signed ${validators[status.validator].signed} of the last ${certificates} certificates. Each holds only the first quorum of votes.`;
}

/** A large chain's list is long, and changes slowly. */
const LIST_MS = 2000;
let listed = { at: -Infinity };

export async function overview(status) {
  const rounds = await get("v1/rounds");
  drawTiles(status, rounds);
  drawRounds(status, rounds);
  if (listed.chain !== status.chain || performance.now() - listed.at >= LIST_MS) {
    const attendance = await get("v1/validators");
    listed = { at: performance.now(), chain: status.chain };
    drawValidators(status, attendance);
    drawOwnVotes(status, attendance);
  }
  $("overview").hidden = false;
  return count(status.height);
}
