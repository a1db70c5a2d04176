// The front page's card on the epoch: when it ends, who waits to join or to leave, and who has left.

import { $, count, draw, element, known, link, numbered, pill, small, span, table, tamed, validatorLink, validatorPath } from "./common.js";

const SHOWN_ROWS = 6;

/** The API's words for why a key has left: what the page calls it, and its tone. */
const EXITS = {
  convicted: ["broke the rules", "bad"],
  absent: ["was absent too long", "warn"],
  rotated: ["changed its key", ""],
  left: ["chose to leave", ""],
};

const named = ({ name }) => element("bdi", "", tamed(name));
const together = (...children) => element("span", "", ...children);

export function exitOf({ reason, convicted }) {
  return together(pill(...EXITS[reason]), ...(convicted && reason !== "convicted" ? [" ", pill("convicted", "bad")] : []));
}

function queueRow({ leaves, candidate, epoch }) {
  const who = leaves === null ? named(candidate.validator) : validatorLink(leaves);
  const wish = !candidate ? "leaves" : leaves === null ? "joins" : "changes its key";
  const state = candidate?.cancelled ? pill("cancelled", "") : candidate?.ready ? pill("ready", "good")
    : candidate?.missed > 0 ? pill("not heard", "warn") : "";
  return [who, together(`${wish} `, state), count(epoch)];
}

const riskOf = ({ convicted, missed }) => (convicted ? pill("convicted", "bad") : pill(`missed ${numbered(missed, "roll call")}`, "warn"));

/** Up to `most` rows of each. */
export function seatTables({ registry }, most = Infinity) {
  const atRisk = registry.seats.filter((it) => it.convicted || it.missed > 0).map((it) => [validatorLink(it.number), riskOf(it), ""]);
  const departed = registry.departed.toReversed().map((it) =>
    [link(validatorPath(it.number, it), element("span", "quiet", `#${it.number} `), named(it)), exitOf(it), count(it.epoch)]);
  const listing = (id, headings, rows, none) => element("div", "",
    rows.length > 0 ? table(id, headings, rows.slice(0, most)) : small(none),
    ...(rows.length > most ? [small(link("validators", `and ${count(rows.length - most)} more`))] : []));
  return [
    listing("queue", ["Queued, or at risk", "State", " Since epoch"], [...registry.queue.map(queueRow), ...atRisk], "Nobody waits to join or to leave."),
    listing("departed", ["Left lately", "Why", " At epoch"], departed, "Nobody has left lately."),
  ];
}

export function drawSeats(status, seats) {
  $("epoch-card").hidden = !seats.registry || (seats.closing_slot == null && seats.epoch === 0);
  if ($("epoch-card").hidden) return;
  const left = status.start + seats.closing_slot * status.slot_ms - status.time;
  $("epoch").textContent = `Epoch ${count(seats.epoch)}`;
  $("epoch-note").textContent = seats.closing_slot == null ? "It lasts until the validators approve a change."
    : left > 0 ? `The next handover is in ${span(left + 999)}.` : "The next handover is due.";
  draw($("seats"), known.parameters.rules >= 6 ? seatTables(seats, SHOWN_ROWS) : [small("Under this chain's rules the validators do not change.")]);
}
