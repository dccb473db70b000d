// Shows each change that is in doubt, on every page, and asks the routers about it until it is settled.

import { attempt, get, path } from "./net/api.js";
import { doubts } from "./net/doubts.js";
import { routers } from "./net/routers.js";
import { closeResult } from "./positions/close-orders.js";
import { isOpen } from "./trade/words.js";
import { button, byId, fill, tag } from "./ui/dom.js";
import { capitalised, count } from "./ui/format.js";

/** @typedef {import("./net/doubts.js").Doubt} Doubt */
/** @typedef {import("./net/api.js").ApiError} ApiError */

const ASK_EVERY_MS = 1000;
/** No leader proposes an amendment over 30 s after it was decided. From then on, a repeat only asks whether one did. */
const AMENDMENT_LAPSES_MS = 32_000;

/** Call it before anything that sends a change. @param {string} user @param {import("./trade/orders.js").Orders} orders */
export function startDoubts(user, orders) {
  /** @type {Set<Doubt>} */
  const asking = new Set();
  doubts.load(user);
  doubts.addEventListener("change", draw);
  draw();
  setInterval(() => {
    for (const doubt of doubts.unattended.filter((each) => isAskedAbout(each) && !asking.has(each))) {
      asking.add(doubt);
      askAbout(doubt, orders).finally(() => asking.delete(doubt));
    }
  }, ASK_EVERY_MS);
}

/** @param {Doubt} doubt */
const isAskedAbout = ({ kind, outcome }) => Boolean(kind) && !outcome;

/** A line that has not changed stays, so that its button keeps the focus. @type {WeakMap<Doubt, HTMLElement>} */
const lines = new WeakMap();

function draw() {
  const wanted = doubts.unattended.map(lineOf);
  const banner = byId("doubts");
  if (wanted.length !== banner.children.length || wanted.some((line, at) => line !== banner.children[at])) fill(banner, ...wanted);
}

/** @param {Doubt} doubt */
function lineOf(doubt) {
  const { about, orderId, outcome } = doubt;
  const pending = orderId ? `It is saved as order ${orderId}, and may still trade.` : "It may or may not have been saved, and can still take effect.";
  const verb = isAskedAbout(doubt) ? "Stop asking" : "Dismiss";
  const line = tag(
    "p.notice.warn",
    tag("span", `${outcome ? "No longer in doubt" : "In doubt"}: ${about}. ${outcome ?? pending}`),
    button(verb, () => doubts.remove(doubt), `${verb}: ${about}`),
  );
  if (!lines.get(doubt)?.isEqualNode(line)) lines.set(doubt, line);
  return /** @type {HTMLElement} */ (lines.get(doubt));
}

/** A repeat has the first attempt's id, `enterBy` and date, so it does nothing that the user has not asked for. @param {Doubt} doubt @param {import("./trade/orders.js").Orders} orders */
async function askAbout(doubt, orders) {
  const { kind, orderId, headers } = doubt;
  if (kind === "amendment" && routers.now() < Date.parse(headers["Crossvenue-Decided"]) + AMENDMENT_LAPSES_MS) return;
  try {
    const repeat = { body: doubt.body, headers: { ...headers, ...(doubt.body?.clientOrderId && { "Crossvenue-May-Repeat": "true" }) } };
    const order = orderId ? await get(path`/v1/orders/${orderId}`) : (await attempt(doubt.method, doubt.path, repeat)).body;
    if (kind === "close") return isOpen(order) ? doubts.note(doubt, { orderId: order.orderId }) : settle(doubt, closeResult(order));
    if (kind === "order") orders.merge(order);
    const saved = kind === "order" ? `Accepted as order ${order.orderId}.` : "It was saved.";
    settle(doubt, kind === "cancel" ? `The order is ${order.status}.` : saved);
  } catch (error) {
    const outcome = lastWord(doubt, /** @type {ApiError} */ (error));
    if (outcome) settle(doubt, outcome);
  }
}

/** @param {Doubt} doubt @param {string} outcome */
function settle(doubt, outcome) {
  const rest = doubt.unsent ? ` The close stopped there, and sent no order for the other ${count(doubt.unsent)}.` : "";
  doubts.note(doubt, { outcome: outcome + rest });
}

/** What a refused repeat proves; "" if it speaks only of itself. @param {Doubt} doubt @param {ApiError} error */
function lastWord({ kind, body }, { status, code, message, neverEntered }) {
  if (kind === "amendment" && (status === 409 || code === "held-up")) return "It is not in force, and never will be.";
  const final = neverEntered || ["lost", "not-kept", "expired", "id-in-use"].includes(code) || (status === 404 && !body?.clientOrderId);
  return final ? `${capitalised(message)}.` : "";
}
