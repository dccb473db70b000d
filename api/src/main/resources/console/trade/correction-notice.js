// Tells of corrections on every page, since the order may be scrolled away, filtered out or never loaded.

import { routers } from "../net/routers.js";
import { button, byId, element, fill } from "../ui/dom.js";
import { count } from "../ui/format.js";
import { correctionsText } from "./corrections.js";
import { openOrder } from "./order-dialog.js";

/** @param {import("./orders.js").Orders} orders */
export function startCorrectionNotice(orders) {
  const since = routers.now();
  /** @type {Map<string, string>} what to say of each order until it is dismissed, oldest first */
  const unread = new Map();
  /** @type {Map<string, number>} how many of each order's corrections have been dismissed */
  const dismissed = new Map();

  function draw() {
    const [first] = unread;
    if (!first) return fill(byId("correction-notice"));
    const [orderId, text] = first;
    fill(
      byId("correction-notice"),
      element("span", { title: text }, unread.size > 1 && `1 of ${count(unread.size)}: `, text),
      button("Show", () => {
        dismiss([orderId]);
        openOrder(orderId);
      }),
      button(unread.size > 1 ? "Dismiss all" : "Dismiss", () => dismiss([...unread.keys()])),
    );
  }

  /** @param {string[]} orderIds */
  function dismiss(orderIds) {
    for (const orderId of orderIds) {
      unread.delete(orderId);
      dismissed.set(orderId, orders.get(orderId)?.corrections.length ?? 0);
    }
    draw();
  }

  orders.addEventListener("corrected", (event) => {
    const { orderId, contract, corrections } = /** @type {CustomEvent<import("./orders.js").Row>} */ (event).detail;
    const fresh = corrections.slice(dismissed.get(orderId) ?? 0).filter(({ at }) => Date.parse(at) >= since);
    if (fresh.length === 0) return;
    unread.set(orderId, `${correctionsText(fresh)}, order ${orderId} in ${contract}`);
    draw();
  });
}
