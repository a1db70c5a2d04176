// The front page's card on the latest rounds. Its rows stand still for long enough to be read and clicked.

import { $, beatMs, blockLink, count, draw, duration, element, isAimedAt, pill, small, timeOf, validatorLink } from "./common.js";
import { membersIn } from "./epochs.js";

const SHOWN_ROWS = 11;
const HISTORY_ROUNDS = 48;
/** With beats that are shorter than the first, the rows are replaced only as often as the second. */
const [QUICK_BEAT_MS, READING_MS] = [1000, 4000];

let [isPaused, drawnAt] = [false, -Infinity];

$("pause").addEventListener("click", () => {
  [isPaused, drawnAt] = [!isPaused, -Infinity];
  $("pause").textContent = isPaused ? "Resume" : "Pause";
});

function isHeld(status) {
  const isWanted = isPaused || isAimedAt($("rounds"));
  $("held").hidden = !isWanted;
  return isWanted || (beatMs(status) < QUICK_BEAT_MS && performance.now() < drawnAt + READING_MS);
}

function bar(className, dimension, share) {
  const made = element("i", className);
  made.style[dimension] = `${100 * Math.max(0, share)}%`;
  return made;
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
  if (number === status.round && !round && left > 0 && beatMs(status) >= QUICK_BEAT_MS) {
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

export function drawRounds(status, rounds) {
  if (isHeld(status)) return;
  drawnAt = performance.now();
  const byNumber = new Map(rounds.map((round) => [round.round, round]));
  const newest = status.phase === "halted" ? (rounds.at(-1)?.round ?? status.finalized.round) : status.round;
  const downFrom = (top, length) => Array.from({ length }, (_, i) => top - i);
  // Only two final blocks in a row show that the rounds between them have none. Others that this node missed are left out.
  const finals = [{ round: 0, height: 0 }, ...rounds.filter((it) => it.height !== null), { round: status.finalized.round, height: status.height }];
  const isEmpty = (number) => finals.find((it) => it.round > number)?.height === finals.findLast((it) => it.round < number)?.height + 1;
  const recorded = (number) => (number > status.finalized.round ? number >= (rounds[0]?.round ?? status.round) : byNumber.get(number)?.height != null || isEmpty(number));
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
      element("td", "", round?.proposer == null ? "" : validatorLink(round.proposer, membersIn(round.round))),
      element("td", "number", round?.transfers == null ? "" : count(round.transfers)),
      element("td", "", trackOf(number, round, status, worst(rows), left)));
  }));

  const history = downFrom(status.finalized.round, HISTORY_ROUNDS).reverse();
  const tallest = worst(history);
  $("history-title").textContent = `From each beat's start until final at this node, in the last ${HISTORY_ROUNDS} rounds, up to ${duration(tallest)}`;
  draw($("history"), history.map((number) => {
    const round = byNumber.get(number);
    if (!recorded(number) || (round?.height != null && round.finalized_ms === null)) return element("i", "absent");
    if (round?.height == null) return Object.assign(element("i", "missed"), { title: `round ${number}: no block` });
    const title = `round ${number}: ${duration(round.finalized_ms)}`;
    return Object.assign(bar("final", "height", round.finalized_ms / tallest), { title });
  }));
}
