// Reads the sizes, limits and times that people type. Anything doubtful is refused, never guessed at.

import { micros, UNIT_MS } from "../ui/format.js";

const SIZE = /^(\d{1,15}|[1-9]\d{0,2}(,\d{3}){1,4})(\.\d{1,2})?$/;
const AMOUNT = /^\$(\d{1,8}(?:\.\d{1,2})?)$/;
const LIMIT = /^0?\.\d{1,4}$/;
const DURATION = /^(\d{1,6}(?:\.\d{1,3})?) ?(ms|s|min|m|h|d)$/;
const WORK_FOR_MS_MAX = 600_000;
const SLICE_MS_MIN = 1000;
/** @type {Record<string, RegExp>} by side */
const ANY_PRICE = { buy: /^1(\.0{1,4})?$/, sell: /^0(\.0{1,4})?$/ };

export const SIZE_RULE = "Size is a whole number of contracts, or has up to two decimals where a venue trades fractions. An IOC buy may give dollars: $20.";
export const RUN_ON_RULE = "Size is a whole number unless you type the limit too, since decimals may be a limit that missed its field.";
export const LIMIT_RULE = "Limit is in dollars, with up to four decimals: 0.53. For any price, buy at 1 or sell at 0.";
export const LIFE_RULE = "Expires after is a time with its unit: 90 s, 2.5 min, 8 h or 3 d.";
export const WORK_RULE = "Work for is a time with its unit, up to 10 min: 250 ms or 2 s. For one round, type 0.";

const STOP_RULE = "Stop price is in dollars, between 0 and 1, with up to four decimals: 0.45.";
const DISPLAY_RULE = "Display size is a number of contracts: 500.";
const SLICE_RULE = "Slice every is a time with its unit, of 1 s or more: 30 s or 5 min.";
const SPEED_RULE = "Pay for speed is in dollars a contract, from 0 to 1, with up to four decimals: 0.01.";

/** What is wrong with a price for speed; else "". @param {string} text */
export const speedMistake = (text) => (/^(0?(\.\d{1,4})?|1(\.0{1,4})?)$/.test(text.trim()) ? "" : SPEED_RULE);

/** Whole milliseconds; else NaN. Only 0 needs no unit. @param {string} text */
export function parseDuration(text) {
  if (text.trim() === "0") return 0;
  const [, amount, unit] = DURATION.exec(text.trim().toLowerCase()) ?? [];
  const millis = (Math.round(Number(amount) * 1000) * UNIT_MS[unit === "m" ? "min" : unit]) / 1000;
  return Number.isInteger(millis) ? millis : NaN;
}

/**
 * What is wrong with the time that applies to this time in force; else "".
 * @param {string} timeInForce
 * @param {string} life
 * @param {string} workFor
 */
export function timeMistake(timeInForce, life, workFor) {
  if (timeInForce === "gtd") return parseDuration(life) > 0 ? "" : LIFE_RULE;
  return timeInForce !== "ioc" || !workFor.trim() || parseDuration(workFor) <= WORK_FOR_MS_MAX ? "" : WORK_RULE;
}

/** The terms that only some times in force allow, each with the id of its label in the ticket. */
export const RESTING_TERMS = [
  { field: "stopPrice", label: "ticket-stop", allowed: ["gtd", "gtc"], rule: "A stop needs GTD or GTC. Choose one, or clear Stop price." },
  { field: "displaySize", label: "ticket-display", allowed: ["gtd", "gtc"], rule: "A display size needs GTD or GTC. Choose one, or clear it." },
  { field: "sliceEvery", label: "ticket-slice", allowed: ["gtd"], rule: "Slices need GTD. Choose it, or clear Slice every." },
  { field: "postOnly", label: "ticket-post", allowed: ["gtd", "gtc"], rule: "Post only needs GTD or GTC. Choose one, or untick it." },
];

/**
 * The terms of a stop, an iceberg or slices, as typed.
 * @param {(field: string) => string} typed
 * @returns {{options: import("../net/types.js").Options, lack: {field: string, rule: string} | null}}
 */
export function workingTerms(typed) {
  const [stop, display, slice] = ["stopPrice", "displaySize", "sliceEvery"].map((field) => typed(field).trim());
  const stopPrice = LIMIT.test(stop) && micros(stop) ? stop.replace(/^\./, "0.") : "";
  const [displaySize, sliceMs] = [parseSize(display), parseDuration(slice) >= SLICE_MS_MIN ? parseDuration(slice) : 0];
  const lack =
    (stop && !stopPrice && { field: "stopPrice", rule: STOP_RULE }) ||
    (display && !displaySize && { field: "displaySize", rule: DISPLAY_RULE }) ||
    (slice && !sliceMs && { field: "sliceEvery", rule: SLICE_RULE }) ||
    null;
  return { options: { ...(stopPrice && { stopPrice }), ...(displaySize && { displaySize }), ...(sliceMs && { sliceMs }) }, lack };
}

/** Whether a figure's field holds more than a figure with a stray letter at its end. @param {string} text */
export const holdsAName = (text) => /^\p{L}|\p{L}./u.test(text.trim());

/** Contracts with up to two decimals, with or without thousands separators; else 0. @param {string} text */
export const parseSize = (text) => (SIZE.test(text.trim()) ? Number(text.replaceAll(",", "")) : 0);

/** Dollars that were typed as $20; else "". @param {string} text */
export const parseAmount = (text) => (Number(AMOUNT.exec(text.trim())?.[1]) > 0 ? text.trim().slice(1) : "");

/** A price between 0 and 1, or 1 for a buy, or 0 for a sell; else "". @param {string} text @param {string} side */
export function parseLimit(text, side) {
  const typed = text.trim();
  if (ANY_PRICE[side].test(typed)) return typed;
  return LIMIT.test(typed) && micros(typed) ? typed.replace(/^\./, "0.") : "";
}
