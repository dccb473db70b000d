// Sends the ticket, once. The request is saved in the tab before it leaves, and the ticket stays locked until its fate
// is known. Every repeat, even after a reload, is the same request with the same clientOrderId.

import { deliver, newId } from "../net/api.js";
import { button, byId, fill, tag } from "../ui/dom.js";

/** @typedef {import("../net/types.js").OrderRequest} OrderRequest */

/**
 * @param {string} trader
 * @param {import("./ticket.js").Ticket} ticket
 * @param {import("./orders.js").Orders} orders
 * @param {(orderId: string) => void} onAccepted
 */
export function startSubmission(trader, ticket, orders, onAccepted) {
  const storageKey = `crossvenue.unconfirmed.${trader}`;
  /** @type {OrderRequest | null} */
  let unconfirmed = JSON.parse(sessionStorage.getItem(storageKey) ?? "null");

  /** @param {"good" | "warn" | "bad"} tone @param {import("../ui/dom.js").Content[]} content */
  const report = (tone, ...content) => fill(byId("ticket-result"), tag(`div.notice.${tone}`, ...content));

  /** @param {OrderRequest} request @param {boolean} inDoubt */
  async function send(request, inDoubt) {
    const repeating = () => report("warn", "No answer yet. Repeating the same order, which cannot trade twice.");
    let repeated = inDoubt;
    unconfirmed = request;
    sessionStorage.setItem(storageKey, JSON.stringify(request));
    ticket.lock(request);
    report("good", "Sending…");
    try {
      const { status, body: order } = await deliver("POST", "/v1/orders", request, {
        inDoubt,
        onRepeat: () => {
          repeated = true;
          if (unconfirmed === request) repeating();
        },
      });
      orders.merge(order);
      if (unconfirmed === request) accepted(order.orderId, status === 200 && !repeated);
    } catch (caught) {
      const error = /** @type {import("../net/api.js").ApiError} */ (caught);
      if (unconfirmed !== request) return;
      if (error.unknown) return askWhatNext(request);
      // The id is kept: should an earlier attempt turn up after all, sending again cannot make a second order.
      release(false);
      report("bad", `Refused: ${error.message}.`, repeated && " An earlier attempt got no answer: check the blotter.");
    }
  }

  /** @param {string} orderId @param {boolean} sentBefore */
  function accepted(orderId, sentBefore) {
    release(true);
    if (sentBefore) report("warn", `That reference is already order ${orderId}. Nothing new was sent.`);
    else report("good", `Accepted as order ${orderId}.`);
    onAccepted(orderId);
  }

  /** @param {boolean} spent */
  function release(spent) {
    unconfirmed = null;
    sessionStorage.removeItem(storageKey);
    ticket.unlock(spent);
  }

  /** @param {OrderRequest} request */
  function askWhatNext(request) {
    const abandon = () => {
      release(true);
      report("warn", `Stopped asking. If ${request.clientOrderId} was saved, it will appear in the blotter.`);
    };
    report(
      "warn",
      "This order may or may not have been saved. Repeating it cannot trade twice.",
      tag(
        "div.actions",
        button("Stop asking", abandon),
        button("Repeat it", () => send(request, true)),
      ),
    );
  }

  ticket.form.addEventListener("submit", (event) => {
    event.preventDefault();
    const terms = ticket.terms();
    if (terms && !unconfirmed) send({ ...terms, clientOrderId: ticket.value("clientOrderId") || newId() }, false);
  });
  ticket.addEventListener("change", () => unconfirmed || fill(byId("ticket-result")));
  if (unconfirmed) {
    ticket.lock(unconfirmed);
    askWhatNext(unconfirmed);
  }
}
