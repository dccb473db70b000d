// Dollars arrive as decimal strings. They are added up as whole millionths, and become floats only to be drawn.

const MICROS = 1_000_000;
const grouped = new Intl.NumberFormat("en-US");
const dollars = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD", signDisplay: "negative" });
const clock = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const day = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });
const dayOfYear = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium" });

export const NONE = "–";

/** @param {string} decimal */
export const micros = (decimal) => Math.round(Number(decimal) * MICROS);

/** @param {number} value */
export const count = (value) => grouped.format(value);

/**
 * @param {number} value
 * @param {string} one
 * @param {string} many
 */
export const counted = (value, one, many = `${one}s`) => `${count(value)} ${value === 1 ? one : many}`;

/** A price with four decimals, so that columns line up. @param {string | null | undefined} decimal */
export const price = (decimal) => (decimal ? Number(decimal).toFixed(4) : NONE);

/** @param {string} decimal */
export const money = (decimal) => dollars.format(Number(decimal)).replace("-", "−");

/** @param {string | number} instant */
export const isToday = (instant) => new Date(instant).toDateString() === new Date().toDateString();

/** The local time of day, after the date if that is not today. @param {string | number} instant */
export function time(instant) {
  const date = new Date(instant);
  return isToday(instant) ? clock.format(date) : `${day.format(date)} ${clock.format(date)}`;
}

/** As `time`, but a date has its year, since this may be years ahead. @param {string} instant */
export const deadline = (instant) =>
  isToday(instant) ? time(instant) : `${dayOfYear.format(new Date(instant))} ${clock.format(new Date(instant))}`;

/** @param {number} millis */
export function duration(millis) {
  if (millis < 10) return `${millis.toFixed(1)} ms`;
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120_000) return `${(millis / 1000).toFixed(millis < 10_000 ? 1 : 0)} s`;
  if (millis < 7_200_000) return `${Math.round(millis / 60_000)} min`;
  return `${(millis / 3_600_000).toFixed(1)} h`;
}

/** @type {Record<string, number>} largest first */
export const UNIT_MS = { d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000, ms: 1 };

/** A time that a trader chose, and so is never rounded. @param {number} millis whole */
export function exactDuration(millis) {
  const unit = Object.keys(UNIT_MS).find((name) => millis % UNIT_MS[name] === 0) ?? "ms";
  return `${count(millis / UNIT_MS[unit])} ${unit}`;
}

/** Milliseconds since the epoch, with the microseconds that `Date` drops. @param {string} instant RFC 3339 */
export function epochMillis(instant) {
  return Date.parse(instant) + Number(`0.${/\.\d{3}(\d+)/.exec(instant)?.[1] ?? 0}`);
}

/** @param {string} word */
export const capitalised = (word) => word.charAt(0).toUpperCase() + word.slice(1);

/**
 * An account's name, in which every character counts. One with spaces that a page would hide, or with marks that it would not
 * show, is put in quotes with those made visible.
 * @param {string} name
 */
export function accountText(name) {
  if (!/^[ “]| $| {2}|[^\S ]|[\p{Cf}␣]/u.test(name)) return name;
  const shown = name.replace(/[^\S ]|[\p{Cf}␣\\]/gu, (mark) => `\\u{${mark.codePointAt(0)?.toString(16)}}`);
  return `“${shown.replaceAll(" ", "␣")}”`;
}
