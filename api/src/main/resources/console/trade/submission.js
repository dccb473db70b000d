// Sends the ticket, once. No other order is sent until its fate is known, even after a reload.

import { deliver, ENTER_WITHIN_MS, newId } from "../net/api.js";
import { doubts } from "../net/doubts.js";
import { routers } from "../net/routers.js";
import { byId, fill, say, tag } from "../ui/dom.js";
import { capitalised } from "../ui/format.js";
import { disarm, focusKeys, keyboard, stopKeyboard } from "../ui/keyboard.js";
import { holdsAName } from "./figures.js";
import { isAnyPrice, optionsText, termsText } from "./words.js";

/** @typedef {import("../net/types.js").OrderRequest} OrderRequest */

/**
 * @param {import("./ticket.js").Ticket} ticket
 * @param {import("./orders.js").Orders} orders
 * @param {{onEntered: () => void, onAccepted: (orderId: string) => void}} listener `onEntered`: the typist may believe
 *   that an order has left
 */
export function startSubmission(ticket, orders, listener) {
  let unconfirmed = false;
  let editsWhenSent = -1;
  /** Whether a refusal put the focus where it is, which the typist may not have seen. */
  let retyping = false;
  /** Whether the typist may take a later order, which was not sent, for the last one. */
  let overtaken = false;

  /** @param {boolean} waiting */
  function setUnconfirmed(waiting) {
    unconfirmed = waiting;
    ticket.setWaiting(waiting);
  }

  /** @param {OrderRequest} request @param {Record<string, string>} typed its terms that have left the ticket, for a refusal to put back */
  async function send(request, typed) {
    const onRepeat = (cause = "") => report(request, "warn", `Not confirmed yet. Repeating the same order, which cannot trade twice. ${cause}`);
    setUnconfirmed(true);
    report(request, "good", "Sending…");
    listener.onEntered();
    overtaken = false;
    try {
      const { body: order } = await deliver("POST", "/v1/orders", request, { about: orderText(request), kind: "order", onRepeat });
      setUnconfirmed(false);
      orders.merge(order);
      report(request, "good", `Accepted as order ${order.orderId}.`);
      if (!overtaken) listener.onAccepted(order.orderId);
    } catch (caught) {
      const error = /** @type {import("../net/api.js").ApiError} */ (caught);
      if (error.outcome) return awaitOutcome(request, `${capitalised(error.message)}.`, error.outcome);
      setUnconfirmed(false);
      // The id comes back too: should an earlier attempt turn up after all, sending again cannot make a second order.
      // Any price does not, since the next size that is typed may be another order's.
      const limit = isAnyPrice(request.limit) ? "" : request.limit;
      if (ticket.edits === editsWhenSent)
        ticket.set({ ...typed, size: request.amount ? `$${request.amount}` : String(request.size), limit, clientOrderId: request.clientOrderId });
      report(request, "bad", `${error.neverEntered ? "" : "Refused: "}${error.message}.`);
    }
  }

  /** @param {OrderRequest} request @param {string} doubt @param {Promise<string>} outcome */
  async function awaitOutcome(request, doubt, outcome) {
    setUnconfirmed(true);
    report(request, "warn", `${doubt} Still asking, which cannot trade twice.`);
    report(request, "warn", (await outcome) || `Stopped asking. If ${request.clientOrderId} was saved, it will appear in the blotter.`);
    setUnconfirmed(false);
  }

  /** After an order the focus is in the size, so that is where a search lands if its slash was missed. */
  const nameInTicket = () => ["size", "limit"].some((name) => holdsAName(ticket.value(name)));

  /** An order that cannot leave now must not leave later, so the person learns why. */
  function onEnter() {
    if (nameInTicket()) {
      stopKeyboard("A name was typed in the ticket, and not in the search", true);
      return false;
    }
    const unaimed = ticket.aimedAt ? "" : "Begin an order with B or S, or type its size.";
    const closed = ticket.contract.name ? "" : "No contract is open.";
    const why = unconfirmed ? "The order before it has no answer yet." : closed || unaimed;
    const lack = ticket.lack();
    const unreadFraction = ticket.hasFraction() && document.activeElement !== byId("send");
    if (why) {
      say(byId("ticket-problem"), ticket.value("size") && `Not sent. ${why}`);
      overtaken ||= ticket.value("size") !== "";
    } else if (lack) {
      say(byId("ticket-problem"), ticket.value("size") && `Not sent. ${lack.rule}`);
      ticket.retype(lack.field);
      retyping = lack.field === "limit";
      listener.onEntered();
    } else if (document.activeElement?.matches("input:not(.figure)") || (retyping && isAnyPrice(ticket.limit())) || unreadFraction) {
      // The keys before this Enter may have been meant for another order: these fields take any, and a 1 may be a size.
      // A size with decimals may hold a limit.
      byId("send").focus();
      say(byId("ticket-problem"), "Not sent yet. Read the button, and press Enter again.");
    } else {
      sendTicket();
    }
    return !why;
  }

  function sendTicket() {
    const terms = ticket.terms();
    if (!terms || unconfirmed) return;
    const enterBy = new Date(routers.now() + ENTER_WITHIN_MS).toISOString();
    const request = { ...terms, enterBy, clientOrderId: ticket.value("clientOrderId") || newId() };
    // A second click must have nothing to send, and the next order must not trade at this one's limit, or wait for its stop.
    const cleared = { stopPrice: "", displaySize: "", sliceEvery: "" };
    const typed = Object.fromEntries(Object.keys(cleared).map((name) => [name, ticket.value(name)]));
    ticket.set({ ...cleared, size: "", limit: "", clientOrderId: newId() });
    ticket.focusSize();
    byId("ticket-options").removeAttribute("open"); // To make room for the answer.
    editsWhenSent = ticket.edits;
    say(byId("ticket-problem"), "");
    send(request, typed);
  }

  for (const control of ticket.form.querySelectorAll("input, #send")) {
    focusKeys(/** @type {HTMLElement} */ (control), { Enter: ({ repeat }) => !repeat && onEnter() });
  }
  focusKeys(byId("send"), { " ": ({ repeat }) => !repeat && onEnter() });
  ticket.form.addEventListener("submit", (event) => {
    event.preventDefault();
    sendTicket();
  });
  ticket.form.addEventListener("focusout", () => (retyping = false));
  keyboard.addEventListener("escape", () => nameInTicket() && disarm());
  ticket.form.addEventListener("input", () => say(byId("ticket-problem"), ""));

  const left = doubts.unattended.find(({ kind, outcome }) => kind === "order" && !outcome);
  if (left) awaitOutcome(left.body, "This order may or may not have been saved.", doubts.release(left));
  return { awaitsLimit: () => retyping };
}

/** @param {OrderRequest} request */
const orderText = (request) => [termsText(request), optionsText(request)].filter(Boolean).join("; ");

/**
 * The answer names its order, because the ticket may hold the next one by now.
 * @param {OrderRequest} request
 * @param {"good" | "warn" | "bad"} tone
 * @param {string} text
 */
function report(request, tone, text) {
  fill(byId("ticket-result"), tag(`div.notice.${tone}`, tag("b", `${orderText(request)}. `), text));
}
