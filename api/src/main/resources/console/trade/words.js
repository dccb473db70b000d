// How orders are put into words, wherever they appear.

import { tag } from "../ui/dom.js";
import { accountText, capitalised, count, epochMillis, exactDuration, micros, money } from "../ui/format.js";
import { state } from "../ui/table.js";

/** @typedef {import("../net/types.js").Summary} Summary */
/** @typedef {import("../net/types.js").Terms} Terms */

const TONES = /** @type {const} */ ({
  working: "good",
  paused: "warn",
  cancelling: "warn",
  filled: "done",
  cancelled: "idle",
  expired: "idle",
});

/** @type {Record<string, string>} by status */
const AMENDING = { working: "Amending", paused: "Amending, paused" };

/** Each is true as soon as the order stops routing, which may be long before it ends. @type {Record<string, string>} */
const REASONS = {
  trader: "A cancel was asked for.",
  operator: "An operator cancelled it.",
  "no-liquidity": "No venue showed more free size within the limit.",
  "own-order-ahead": "The size within the limit is the desk's own, or behind the desk's own order.",
  "venues-left-out": "The size within the limit is on venues that the order leaves out.",
  "venues-halted": "The venues that it needs have halted.",
  "venue-unavailable": "The size within the limit is on a venue that cannot be used.",
  "listing-terms": "A fee, tick or least size rules out the size within the limit.",
  "cancel-awaits-halted-venue": "It is being cancelled, but a child rests on a venue that has halted.",
  "no-funds": "The size within the limit is on a venue where the desk has too little cash.",
  "nothing-to-close": "Nothing is left to close.",
  "amount-too-small": "The amount cannot buy the least size on offer.",
  "size-limit": "It bought all that a limit on size or position allows.",
  "distance-limit": "Its limit was too far from the market when its stop triggered.",
  "loss-limit": "You broke your limit on daily loss, and may only close until an operator lifts that.",
  "router-error": "The router failed on it, and has alerted the operators.",
  "no-venue": "No venue could be reached.",
  "child-cap": "It reached its cap on children.",
  "kill-switch": "A kill switch was turned on.",
  lease: "The lease that it was sent under lapsed.",
  "fill-cap": "It reached its cap on fills.",
  "time-up": "Its time for sending children ran out.",
  relisted: "An operator changed the contract's symbols.",
  expiry: "It reached its expiry.",
  "contract-closed": "The contract closed.",
  settled: "An operator settled one of its children by hand.",
};

/** Why an order that goes on has nothing working. @type {Record<string, string>} */
const HOLDS = {
  "not-listed": "no venue that it may use knows this contract's symbol",
  "no-venue": "its venues are out of reach, or switched off",
  "venues-halted": "its venues are halted",
  "awaits-renewal": "its lease must be renewed first",
  "awaits-reopen": "after a long outage, an operator must run crossvenue admin reopen",
  "clocks-disagree": "withdrawn while the routers' clocks disagree on whether it has expired",
  expiring: "withdrawn ahead of its expiry, when too many orders expire to cancel at once",
  "venues-rejecting": "its venues keep rejecting its children",
  "below-min-size": "its venues rest nothing this small",
  "no-funds": "the desk has too little cash on its venues",
  "no-price": "no price is both within its limit and short of the other side",
  "venues-busy": "its venues are logging on, or at their message limits",
  "child-unanswered": "a venue has not answered for a child",
  "on-halted-venue": "a child rests on a venue that has halted",
};

/** @type {Record<string, string>} */
const PASSED_OVER = {
  "not-chosen": "not among the order's venues",
  "post-only": "the order is post only",
  "switched-off": "switched off",
  halted: "halted",
  "no-funds": "the desk has too little cash there",
  "not-held": "nothing more to close there",
  "no-contact": "out of reach",
  "too-slow": "too slow",
  "venue-busy": "the venue is busy",
  "stepping-aside": "a colleague steps aside",
  "in-doubt": "it may have gone",
  "own-order-ahead": "behind the desk's own order",
  "own-order": "the desk's own order",
  claimed: "other orders are taking it",
  terms: "its fee, tick or least size rules it out",
};

/** @param {{status: string}} order */
export const isOpen = ({ status }) => status === "working" || status === "paused" || status === "cancelling";

/** @param {{status: string}} order */
export const isChangeable = ({ status }) => status === "working" || status === "paused";

/** @param {Summary} order */
export function statusLabel(order) {
  const { status, amending, corrections } = order;
  const label = amending && isChangeable({ status }) ? AMENDING[status] : releaseLabel(order) || capitalised(status);
  const [tone, text] = corrections.length > 0 ? ["warn", `${label}, corrected`] : [TONES[status], label];
  return tag(text.includes(" ") ? "span.long-status" : "span", state(tone, text));
}

/** What a working order's stop waits for, or how much of it is released while that is not all; else "". @param {Summary} order */
function releaseLabel({ status, side, size, released = size, stopPrice, triggeredAt }) {
  if (status !== "working") return "";
  if (stopPrice && !triggeredAt) return `Stop: ${side === "buy" ? "offer ≥" : "bid ≤"} ${stopPrice}`;
  return released < size ? `${count(released)} released` : "";
}

/** @param {{side: string, stopPrice?: string}} stop */
export const stopSentence = ({ side, stopPrice }) =>
  `Nothing trades until other firms' best ${side === "buy" ? `offer is ${stopPrice} or more` : `bid is ${stopPrice} or less`}.`;

/** @param {Summary} order */
export const sideLabel = ({ side, outcome }) => tag(`span.${side}`, `${capitalised(side)} ${outcome.toUpperCase()}`);

/**
 * When the order last changed, leaving out corrections that came after its end.
 * @param {Summary & {children?: import("../net/types.js").Child[]}} order
 */
export function lastActiveMillis({ updatedAt, corrections, children = [] }) {
  const ends = children.map(({ endedAt }) => epochMillis(endedAt ?? updatedAt));
  return corrections.length > 0 && ends.length > 0 ? Math.max(...ends) : epochMillis(updatedAt);
}

/** Whether a contract has closed or resolved, and what it pays; "" while it is open. @param {import("../net/types.js").Contract} contract */
export function contractState({ state = "open", results = [] }) {
  if (state === "open") return "";
  const payouts = [...new Set(results.map(({ payout }) => payout))];
  return state === "resolved" && payouts.length > 0 ? `Resolved: YES pays ${payouts.join(" or ")}` : capitalised(state);
}

/** @param {string} childId */
export const childNumber = (childId) => childId.split("-")[1];

/** An order in one line, the same on the button that sends it and in every answer. @param {Terms} terms */
export function termsText({ side, size, amount, outcome, contract, limit, timeInForce }) {
  const what = `${capitalised(side)} ${amount ? `$${amount} of` : count(size)} ${outcome.toUpperCase()} of ${contract}`;
  return `${what}, limit ${limit}${isAnyPrice(limit) ? " (any price)" : ""}, ${timeInForce.toUpperCase()}`;
}

/** @param {string} limit a valid one */
export const isAnyPrice = (limit) => Number(limit) === 0 || Number(limit) === 1;

/** "" if it has none. @param {import("../net/types.js").Options} options */
export function optionsText({ workForMs, payForSpeed, postOnly, reduceOnly, stopPrice, sliceMs, displaySize, venues, account }) {
  return [
    workForMs !== undefined && (workForMs ? `works for ${exactDuration(workForMs)}` : "one round"),
    payForSpeed && `pays up to ${payForSpeed} for speed`,
    stopPrice && `stop at ${stopPrice}`,
    sliceMs && `a slice every ${exactDuration(sliceMs)}`,
    displaySize && `showing ${count(displaySize)}`,
    postOnly && "post only",
    reduceOnly && "reduce only",
    venues && `only ${venues.join(", ")}`,
    account && `account ${accountText(account)}`,
  ]
    .filter(Boolean)
    .join("; ");
}

/** Why an order is not simply working or filled; else "". @param {Summary} order */
export function standing(order) {
  const { amending } = order;
  const change = amending && `Changing to ${count(amending.size)} at ${amending.limit} once its open children allow.`;
  const waits = isChangeable(order) && order.stopPrice && !order.triggeredAt && stopSentence(order);
  return [cause(order), waits, isChangeable(order) && change].filter(Boolean).join(" ");
}

/** Whether it sends no more children, for good. @param {Summary} order */
export const hasStopped = (order) => !isChangeable(order) || Boolean(order.reason && !isHeld(order));

/** @param {Summary} order */
const isHeld = ({ status, reason = "" }) =>
  (reason in HOLDS && isChangeable({ status })) || (reason === "child-cap" && status === "paused");

/** @param {Summary} order */
function cause(order) {
  const { reason, size, amount, filled } = order;
  if (!reason) return "";
  if (isHeld(order)) {
    return reason in HOLDS
      ? `Held, because ${HOLDS[reason]}. It goes on by itself when that changes.`
      : "It is at its cap on children. Amend it, or ask an operator to resume it.";
  }
  const pending = ` It has not ended: ${amount ? "" : `up to ${count(size - filled)} `}more may fill until its venues confirm.`;
  return (REASONS[reason] ?? reason) + (isOpen(order) ? pending : "");
}

/** Why a quote would fill nothing. @param {import("../net/types.js").Quote} quote */
export const shortfallSentence = ({ reason = "no-liquidity" }) =>
  reason === "no-liquidity" ? "No venue has free size within this limit." : (REASONS[reason] ?? reason);

/** Size within the limit that an order does not use, and why; else "". @param {import("../net/types.js").Comparison} comparison */
export function passedOverSentence({ passedOver, waits = [], paidForSpeed = "0" }) {
  /** @param {string} opening @param {typeof passedOver} levels */
  const sentence = (opening, levels) =>
    levels.length > 0 &&
    `${opening}: ${levels.map(({ venue, size, price, why }) => `${count(size)} from ${price} on ${venue} (${PASSED_OVER[why] ?? why})`).join("; ")}.`;
  const paid = micros(paidForSpeed) > 0 && `Paid for speed: ${money(paidForSpeed)}.`;
  return [paid, sentence("Passed over", passedOver), sentence("Waits for", waits)].filter(Boolean).join(" ");
}

/**
 * @param {import("../net/types.js").Comparison} comparison
 * @param {string} better the verb for a saving
 * @param {string} worse the verb for a loss
 */
export function savingSentence({ bestSingleVenue: best, saving, comparedSize }, better, worse) {
  if (!best) return "No single venue had size that the order could use.";
  const rival = `${best.venue} alone, on ${count(comparedSize)} (it could fill ${count(best.size)}).`;
  if (Math.abs(micros(saving)) < 5000) return `Same as ${rival}`;
  const amount = money(saving.replace("-", ""));
  return micros(saving) > 0
    ? tag("span", tag("b.gain", `${better} ${amount}`), ` against ${rival}`)
    : `${worse} ${amount} more than ${rival}`;
}
