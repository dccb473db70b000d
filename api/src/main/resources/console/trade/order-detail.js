// The selected order: where it stands, what can be done to it, and why it went where it did.

import { get, path } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { byId, fill, say, tag } from "../ui/dom.js";
import { counted } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { askToAmend } from "./amend.js";
import { cancelOrder } from "./cancel.js";
import { explain, summary } from "./explanation.js";
import { isChangeable, isOpen } from "./words.js";

/** @param {import("./orders.js").Orders} orders */
export function startOrderDetail(orders) {
  const body = byId("detail-body");
  /** @type {import("./orders.js").Row | undefined} */
  let selected;
  let finalShown = false;
  /** @type {Set<string>} the orders whose cancels have had no answer yet */
  const cancelling = new Set();
  const whenNone = [...body.childNodes];

  const poll = new Poll({
    panels: [byId("detail")],
    everyMs: 1000,
    load: () => (selected && !finalShown ? get(path`/v1/orders/${selected.orderId}/explanation`) : null),
    show: (/** @type {import("../net/types.js").Explanation} */ explanation) => {
      redraw(body, ...explain(explanation));
      orders.merge(explanation.order);
      finalShown = !isOpen(explanation.order) && explanation.order.version === selected?.version;
    },
    refused: (detail) => fill(body, tag("p.problem", detail)),
  });

  const changeable = () => (selected && isChangeable(selected) ? selected : null);

  /** @param {string} orderId */
  function select(orderId) {
    selected = orders.get(orderId);
    say(byId("detail-name"), selected ? `Order ${orderId}` : "Order");
    byId("detail-actions").hidden = !changeable();
  }

  function amend() {
    const order = changeable();
    if (!order) return false;
    // The focus comes back here, where a second Enter presses no button.
    byId("blotter-rows").focus();
    askToAmend(order, orders);
    return true;
  }

  function cancel() {
    const order = changeable();
    if (order) sendCancel(order);
    return order !== null;
  }

  /** @param {import("./orders.js").Row} order */
  async function sendCancel(order) {
    const problem = byId("detail-problem");
    const onRepeat = (cause = "") => say(problem, `The cancel of ${order.orderId} is not confirmed yet. Repeating it. ${cause}`);
    setCancelling(order.orderId, true);
    try {
      orders.merge((await cancelOrder(order, onRepeat)).body);
      say(problem, "");
    } catch (caught) {
      const { outcome, message } = /** @type {import("../net/api.js").ApiError} */ (caught);
      // One that is in doubt is shown at the top of the page until it is settled.
      say(problem, outcome ? "" : `Cancel of ${order.orderId} failed: ${message}.`);
    } finally {
      setCancelling(order.orderId, false);
    }
  }

  /** @param {string} orderId @param {boolean} waiting */
  function setCancelling(orderId, waiting) {
    if (waiting) cancelling.add(orderId);
    else cancelling.delete(orderId);
    say(byId("detail-waiting"), cancelling.size ? `Sending ${counted(cancelling.size, "cancel")}…` : "");
  }

  orders.addEventListener("change", () => {
    if (!selected || (orders.get(selected.orderId) ?? selected) === selected) return;
    select(selected.orderId);
    finalShown = false; // A correction can follow the order's end.
    poll.refresh();
  });
  byId("amend").addEventListener("click", amend);
  byId("cancel").addEventListener("click", cancel);

  return {
    amend,
    cancel,
    /** @param {string} orderId */
    show(orderId) {
      if (orderId === (selected?.orderId ?? "")) return;
      select(orderId);
      say(byId("detail-problem"), "");
      finalShown = false;
      // The buttons act on the new order at once, so the old one must not stay on show.
      fill(body, ...(selected ? [summary(selected)] : whenNone));
      poll.restart();
    },
  };
}
