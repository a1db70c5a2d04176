// What every page uses. Whatever the node sends goes in as text, never as markup.

/** Where the node's routes begin, which behind a proxy need not be the host's root. */
const ROOT = new URL(".", import.meta.url);
const LONGEST_NAME = 48;
/** A block is final within three slots, so none for longer than this is a stall. */
const STALL_SLOTS = 3;

export const $ = (id) => document.getElementById(id);
export const urlOf = (path) => new URL(path, ROOT).href;
export const count = (number) => number.toLocaleString("en");
export const numbered = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const units = (digits) => count(BigInt(digits));
export const duration = (ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(ms < 10_000 ? 2 : 0)} s`);
export const beatMs = (status) => status.slot_ms / status.blocks_per_slot;
export const timeOf = (beat, status) => status.start + beat * beatMs(status);
/** By the node's clock or by its timer, whichever says more, since the clock may be behind. */
export const slotsSinceFinal = (status) => Math.max(status.slot - status.final_slot, Math.floor(status.since_final_ms / status.slot_ms));
export const signed = (bitmap, i) => !!bitmap && (parseInt(bitmap.substr(2 * (i >> 3), 2), 16) >> (i & 7)) % 2 === 1;

export function span(ms) {
  const seconds = Math.floor(Math.max(0, ms) / 1000);
  const [size, unit] = [[86_400, "days"], [3_600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return [count(Math.floor(seconds / size)), unit].join("\u00a0");
}
export const ago = (ms) => `${span(ms)}\u00a0ago`;

/** The API's words for a validator's presence: what the page calls it, its tone, and what it means. */
export const PRESENCE = {
  voting: ["voting", "good", "It voted, or said that it can."],
  up: ["not voting", "busy", "It is heard, and is not known to vote. It may be starting, far behind, or without a signing record."],
  silent: ["silent", "warn", "It does not answer. It is down, or cut off from this node."],
  unknown: ["not known", "", "This node has no recent word of it. A follower sees only who signs certificates."],
};

/** What does not change, or seldom does. */
export const known = { chain: null, epoch: null, parameters: null, validators: [], attendance: null, evidence: null, culprits: new Set() };
export const those = (presence) => known.attendance.validators.filter((it) => it.presence === presence).map((it) => it.validator);
/** A follower cannot tell who is missing. */
export const lacksQuorum = (status) => status.validator !== null && those("voting").length < status.quorum;
export const isStalled = (status) => slotsSinceFinal(status) > (lacksQuorum(status) ? 1 : STALL_SLOTS);

/** Others chose these words, so nothing in them may hide, reorder or bury the text around them. */
export function tamed(text, longest = LONGEST_NAME) {
  const letters = [...text.replace(/[\p{C}\p{Zl}\p{Zp}]/gu, "\ufffd").replace(/(\p{M}{2})\p{M}+/gu, "$1")];
  return letters.slice(0, longest).join("") + (letters.length > longest ? "…" : "");
}
export const nameOf = (i, members = known.validators) => tamed(members[i]?.name ?? "");

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

export const code = (text) => element("code", "", text);
export const small = (...children) => element("small", "", ...children);
export const link = (path, ...children) => Object.assign(element("a", "", ...children), { href: urlOf(path) });
export const blockLink = (height) => link(`block/${height}`, count(height));
/** A number is given out again, so the page of a validator that has left goes by its key too. */
export const validatorPath = (i, entry) => `validator/${i}${entry && entry.vote_key !== known.validators[i]?.vote_key ? `?key=${encodeURIComponent(entry.vote_key)}` : ""}`;
/** The number comes first, since a name can imitate another. */
export const validatorLink = (i, members) => link(validatorPath(i, members?.[i]), element("span", "quiet", `#${i} `), element("bdi", "", nameOf(i, members)));

export function pill(text, tone) {
  const made = element("span", "pill", text);
  made.dataset.tone = tone;
  return made;
}

export const presencePill = ({ presence, release }) =>
  (release?.compatible === false ? pill("incompatible", "bad") : pill(...PRESENCE[presence].slice(0, 2)));
export const standingPill = (it) => (known.culprits.has(it.validator) ? pill("convicted", "bad") : presencePill(it));
export const lastSeen = ({ seen_ms }) => (seen_ms === null ? "never" : ago(seen_ms));

/** A column whose heading begins with a space holds numbers. */
export function table(id, headings, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell, i) => element(tag, headings[i][0] === " " ? "number" : "", cell)));
  const body = element("tbody", "", ...rows.map((cells) => row("td", cells)));
  return Object.assign(element("table", "", element("thead", "", row("th", headings)), body), { id });
}

/** Replaces only the children that differ, so that a link under the pointer, the focus or a selection outlives a refresh. */
export function draw(parent, children) {
  children.forEach((child, i) => {
    const old = parent.childNodes[i];
    if (old?.open) child.open = true;
    if (!old) parent.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.nodeType === Node.ELEMENT_NODE && old.cloneNode().isEqualNode(child.cloneNode())) draw(old, [...child.childNodes]);
    else if (old === document.activeElement && old.href && child.href && old.text === child.text) old.href = child.href;
    else old.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** Whether somebody points at these rows, or has focused or selected a part. A finger leaves what it has touched hovered. */
export function isAimedAt(rows) {
  const selection = getSelection();
  return rows.matches(matchMedia("(pointer: coarse)").matches ? ":focus-within" : ":hover, :focus-within")
    || (!selection.isCollapsed && rows.contains(selection.anchorNode));
}

/** A square for each validator, which leads to its page. */
export function grid(classOf, members = known.validators) {
  const size = members.flat().length;
  const cell = (entry, i) => Object.assign(link(validatorPath(i, entry), size <= 64 ? String(i) : ""), {
    className: classOf(i), title: `#${i} ${nameOf(i, members)}`, tabIndex: size <= 64 ? 0 : -1,
  });
  const made = element("div", size > 200 ? "grid dense" : "grid", ...members.flatMap(cell));
  made.style.setProperty("--columns", Math.max(8, Math.ceil(Math.sqrt(size * 2.08))));
  return made;
}

export const legend = (entries) => element("ul", "legend", ...entries.map(([kind, ...text]) => element("li", "", element("i", kind), ...text)));

/** The answer, be it a refusal. */
export const ask = (path) =>
  fetch(urlOf(path), { signal: AbortSignal.timeout(5000) }).then((answer) => answer.json()).catch((cause) => {
    throw new Error("The node does not answer.", { cause });
  });

export async function get(path) {
  const answer = await ask(path);
  if (answer.code) throw new Error(reasonOf(answer));
  return answer;
}

/** The node's own words for these are for programs. One repeats a signed transfer, where a person would sign another. */
const REASONS = new Map(Object.entries({
  catching_up: "This node is behind the chain. Open this page at another node.",
  busy: "This node is busy. Wait a moment, or open this page at another node.",
  rate_limited: "This node has had too many requests from your address. Wait a moment, or close some of its pages.",
  history_unavailable: "This node no longer keeps those blocks. Open this page at an archive, which keeps them all.",
  no_statements: "This node keeps no statements. Open this page at a follower or an archive.",
  outbid: "This node dropped it for transfers with higher fees. Another node may still hold it.",
  stalled: "This node dropped it while it waited for an earlier nonce, or for funds. Another node may still hold it.",
  insufficient_funds: "The sender's balance did not cover it, so this node dropped it. Another node may still hold it.",
}));
export const reasonOf = ({ code, message }) => REASONS.get(code) ?? `${tamed(message, 300).replace("Invalid URL: ", "").replace(/^./, (first) => first.toUpperCase())}.`;
