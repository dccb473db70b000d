// How orders are put into words, wherever they appear.

import { tag } from "../ui/dom.js";
import { capitalised, count, micros, money } from "../ui/format.js";
import { state } from "../ui/table.js";

/** @typedef {import("../net/types.js").Summary} Summary */

const TONES = /** @type {const} */ ({
  working: "good",
  paused: "warn",
  cancelling: "warn",
  filled: "done",
  cancelled: "idle",
  expired: "idle",
});

/** @type {Record<string, string>} */
const REASONS = {
  trader: "Cancelled at the trader's request.",
  "no-liquidity": "No venue showed more free size within the limit.",
  "no-venue": "No venue could be reached.",
  "child-cap": "It reached its cap on children.",
  "kill-switch": "Stopped by the kill switch.",
  expiry: "It reached its expiry.",
  "contract-closed": "The contract closed.",
};

/** @param {Summary} order */
export const isOpen = ({ status }) => status === "working" || status === "paused" || status === "cancelling";

/** @param {Summary} order */
export const statusLabel = ({ status, amending }) =>
  state(TONES[status], amending && status === "working" ? "Amending" : capitalised(status));

/** @param {Summary} order */
export const sideLabel = ({ side, outcome }) => tag(`span.${side}`, `${capitalised(side)} ${outcome.toUpperCase()}`);

/** @param {string} childId */
export const childNumber = (childId) => childId.split("-")[1];

/** Why an order is not simply working or filled; else "". @param {Summary} order */
export function standing({ status, reason, amending }) {
  if (reason) return REASONS[reason] ?? reason;
  if (status === "paused") return "A venue has not answered for a child, or the order is at its cap on children.";
  return amending ? `Changing to ${count(amending.size)} at ${amending.limit} once its open children allow.` : "";
}

/**
 * @param {import("../net/types.js").Comparison} comparison
 * @param {string} better the verb for a saving
 * @param {string} worse the verb for a loss
 */
export function savingSentence({ bestSingleVenue: best, saving }, better, worse) {
  if (!best) return "No single venue had size within the limit.";
  const rival = `${best.venue} alone (${count(best.size)} within the limit).`;
  if (Math.abs(micros(saving)) < 5000) return `Same as ${rival}`;
  const amount = money(saving.replace("-", ""));
  return micros(saving) > 0
    ? tag("span", tag("b.gain", `${better} ${amount}`), ` against ${rival}`)
    : `${worse} ${amount} more than ${rival}`;
}
