// Reads the sizes and limits that people type. Anything doubtful is refused, never guessed at.

import { micros } from "../ui/format.js";

const SIZE = /^(\d{1,15}|[1-9]\d{0,2}(,\d{3}){1,4})$/;
const LIMIT = /^0?\.\d{1,4}$/;
/** @type {Record<string, RegExp>} by side */
const ANY_PRICE = { buy: /^1(\.0{1,4})?$/, sell: /^0(\.0{1,4})?$/ };

export const SIZE_RULE = "Size is a whole number of contracts, from 1.";
export const LIMIT_RULE = "Limit is in dollars, with up to four decimals: 0.53. For any price, buy at 1 or sell at 0.";

/** Whole contracts, with or without thousands separators; else 0. @param {string} text */
export const parseSize = (text) => (SIZE.test(text.trim()) ? Number(text.replaceAll(",", "")) : 0);

/** A price between 0 and 1, or 1 for a buy, or 0 for a sell; else "". @param {string} text @param {string} side */
export function parseLimit(text, side) {
  const typed = text.trim();
  if (ANY_PRICE[side].test(typed)) return typed;
  return LIMIT.test(typed) && micros(typed) ? typed.replace(/^\./, "0.") : "";
}
