// The numbers, dates and times that a spreadsheet may take an id for. It saves those in a form of its own, such as
// `Jan-27` for `2027-01`, so ids with one value may be one order. The command line has the same rule.

import { loose, plain } from "./looks.js";

/** An id is filed under `own`, and may be a rewritten form of any that is filed under, or spelled as, one of `sought`. */
export interface Values {
  own: string[];
  sought: string[];
}

/** In English, German, French, Spanish, Italian, Portuguese, Dutch, Polish and Russian. */
const MONTHS = [
  "jan january jän janv ene gen sty янв",
  "feb february févr fev lut фев",
  "mar march mär mrz mars mrt мар",
  "apr april avr abr kwi апр",
  "may mai mag mei maj май",
  "jun june juin giu cze июн",
  "jul july juil lug lip июл",
  "aug august août ago sie авг",
  "sep september sept set wrz сен",
  "oct october okt ott out paź окт",
  "nov november lis ноя",
  "dec december dez déc dic gru дек",
].map((names) => plain(names).split(" "));
/** `n` is a month's name. A second save takes `Jan-27` for a day, and writes `27-Jan`. */
const ORDERS = ["Ymd", "mdY", "dmY", "mdy", "dmy", "Ym", "mY", "my", "yn", "md", "dm"];
const MIDNIGHT = /[ T](0?0:00(:00)?|12:00:00 AM)$/;
/** A date in a cell for numbers shows as its days since 30 December 1899. These are those of 2020 to 2049. */
export const SERIALS = { first: 43_831, end: 54_789 };
/** A spreadsheet turns a number's later digits into zeros. */
const KEPT_DIGITS = 15;

const partsOf = (form: string): string[] => form.match(/[0-9]+|[^-/. ,年月日0-9]+/g) ?? [];

/** Exports write an id as a formula, such as `="0017"`. That keeps it only until the file is next saved. */
export const textOf = (id: string): string | undefined => /^="(.+)"$/.exec(id.trim())?.[1];

/**
 * Whether an id is one of three long numbers in a row. It is then taken for exact, though it may look rounded.
 * A count goes up: a round number that comes only after the two above it is what cutting their last digits off leaves.
 */
export function isInACount(
  id: string,
  isKnown: (id: string) => boolean,
  cameWith?: Map<string, unknown>,
): boolean {
  if (id.length <= KEPT_DIGITS || !/^[0-9]{1,38}$/.test(id)) return false;
  const near = [-2n, -1n, 1n, 2n].map((step) => String(BigInt(id) + step).padStart(id.length, "0"));
  const used = near.map((each) => cameWith?.has(each) || isKnown(each));
  const isRound = id.replace(/0+$/, "").length <= KEPT_DIGITS;
  const mayBeFirst = !isRound || near.slice(2).every((each) => cameWith?.has(each));
  return used.slice(0, mayBeFirst ? 3 : 2).some((isUsed, at) => isUsed && used[at + 1]);
}

/** `form` is an id's plain form. A formula is filed as its text is, and its text is what to seek by. */
export function valuesOf(form: string, countsUp = false): Values {
  const text = textOf(form);
  if (text) return { own: [loose(text), ...valuesOf(text).own], sought: [] };
  const same = [...numbersOf(form), ...timesOf(form)];
  const values = { own: same, sought: [...same] };
  if (!countsUp && form.length > KEPT_DIGITS && /^[1-9][0-9]{1,19}$/.test(form)) {
    const [number, unit] = [BigInt(form), 10n ** BigInt(form.length - KEPT_DIGITS)];
    const rounded = [number, number + unit / 2n].map((each) => String(each - (each % unit)));
    values.own.push(...rounded.map((each) => `rounds to ${each}`));
    values.sought.push(...rounded, `rounds to ${form}`);
  }
  const whole = /^0*([1-9][0-9]{15,19})(?:\.0)?$/.exec(form)?.[1];
  if (!countsUp && whole && !Number.isSafeInteger(Number(whole))) {
    // Programs write a float by the fewest digits, or exactly.
    const floats = [String(Number(whole)), String(BigInt(Number(whole)))];
    values.own.push(...floats.map((each) => `rounds to ${each}`));
    values.sought.push(...floats, `rounds to ${whole}`);
  }
  for (const [year, month, day] of datesOf(form.replace(MIDNIGHT, ""))) {
    const date = (year?: number, day?: number) => `date ${year} ${month} ${day}`;
    values.own.push(date(year, day));
    values.sought.push(date(year, day));
    // A spreadsheet fills in the month's first day, or the present year.
    if (year && (day ?? 1) === 1) values.sought.push(date(year, 1), date(year));
    // It saves `3017-01` as `Jan-17`, as it does that month of any century.
    const hasCentury = /[0-9]{4}/.test(form);
    if (year && !day && hasCentury !== partsOf(form).some((part) => /\p{L}/u.test(part))) {
      values.own.push(`month ${year % 100} ${month} ${hasCentury}`);
      values.sought.push(`month ${year % 100} ${month} ${!hasCentury}`);
    }
    if (year && day) values.own.push(`${date(undefined, day)} of a year`);
    if (day) values.sought.push(year ? date(undefined, day) : `${date(undefined, day)} of a year`);
  }
  const [, date = "", time = ""] = /^([^ T]+)[ T](.+:.+)$/.exec(form) ?? [];
  for (const stamp of timesOf(time).flatMap((clock) => datesOf(date).map((day) => `${day} ${clock}`))) {
    // A spreadsheet hides the seconds, and saves what it shows.
    const [minute, hasSeconds] = [stamp.slice(0, stamp.lastIndexOf(" ")), /:.*:/.test(time)];
    values.own.push(stamp, `${minute} ${hasSeconds}`);
    values.sought.push(stamp, `${minute} ${!hasSeconds}`);
  }
  return values;
}

/** 01/02/2027 and 02/01/2027 are two days to whoever writes both. */
export function areSwapped(one: string, other: string): boolean {
  const numbersIn = (form: string) => partsOf(textOf(form) ?? form).map(Number);
  const [[a, b], [c, d]] = [numbersIn(one), numbersIn(other)];
  const isDated = Math.max(a!, b!) > 12 && /[0-9]{4}/.test(`${one} ${other}`);
  return !isDated && a !== b && a === d && b === c;
}

function numbersOf(form: string): string[] {
  const [, whole, decimals = ""] = /^[+']?0*([0-9]{1,20})(?:[.,]([0-9]{0,20}?)0*)?$/.exec(form) ?? [];
  const isGrouped = /^[0-9]{1,3}([,. ])[0-9]{3}(\1[0-9]{3})*$/.test(form);
  return [
    ...(whole ? [decimals ? `${whole}.${decimals}` : whole] : []),
    ...(isGrouped ? [form.replace(/[,. ]/g, "")] : []),
  ];
}

function timesOf(form: string): string[] {
  const [, hour, minute, second = 0, half] =
    /^([0-9]{1,2}):([0-9]{1,2})(?::([0-9]{1,2}))?(?: ([AP])M)?$/.exec(form) ?? [];
  if (!hour) return [];
  return [
    `time ${half ? (Number(hour) % 12) + (half === "P" ? 12 : 0) : Number(hour)} ${Number(minute)} ${Number(second)}`,
  ];
}

type Day = [year: number | undefined, month: number, day: number | undefined];

function datesOf(form: string): Day[] {
  if (/^[0-9]{5}$/.test(form) && Number(form) >= SERIALS.first && Number(form) < SERIALS.end) {
    const date = new Date(Date.UTC(1899, 11, 30 + Number(form)));
    return [[date.getUTCFullYear(), date.getUTCMonth() + 1, date.getUTCDate()]];
  }
  const parts = partsOf(form.toLowerCase());
  const upTo = (most: number, part: string) =>
    /^[0-9]{1,2}$/.test(part) && Number(part) <= most ? Number(part) : 0;
  const readers: Record<string, (part: string) => number> = {
    Y: (part) => (/^[0-9]{4}$/.test(part) && Number(part) >= 1900 ? Number(part) : 0),
    y: (part) => (/^[0-9]{2}$/.test(part) ? 2000 + Number(part) : 0),
    m: (part) => upTo(12, part) || readers.n!(part),
    n: (part) => MONTHS.findIndex((names) => names.includes(part)) + 1,
    d: (part) => upTo(31, part),
  };
  if (parts.length > 3 || !parts.some(readers.m!)) return [];
  return ORDERS.filter(({ length }) => length === parts.length).flatMap((order): Day[] => {
    const read = Object.fromEntries(parts.map((part, at) => [order[at]!, readers[order[at]!]!(part)]));
    return Object.values(read).includes(0) ? [] : [[read.Y ?? read.y, read.m ?? read.n!, read.d]];
  });
}
