// Tells of corrections on every page, since the order may be scrolled away, filtered out or never loaded.

import { routers } from "../net/routers.js";
import { button, byId, fill, tag } from "../ui/dom.js";
import { count } from "../ui/format.js";
import { correctionText } from "./corrections.js";
import { openOrder } from "./order-dialog.js";

/** @param {import("./orders.js").Orders} orders */
export function startCorrectionNotice(orders) {
  const since = routers.now();
  /** @type {Map<string, string>} what to say of each order until it is dismissed, oldest first */
  const unread = new Map();

  function draw() {
    const [first] = unread;
    if (!first) return fill(byId("correction-notice"));
    const [orderId, text] = first;
    fill(
      byId("correction-notice"),
      tag("span", unread.size > 1 && `1 of ${count(unread.size)}: `, text),
      button("Show", () => {
        dismiss([orderId]);
        openOrder(orderId);
      }),
      button(unread.size > 1 ? "Dismiss all" : "Dismiss", () => dismiss([...unread.keys()])),
    );
  }

  /** @param {string[]} orderIds */
  function dismiss(orderIds) {
    for (const orderId of orderIds) unread.delete(orderId);
    draw();
  }

  orders.addEventListener("corrected", (event) => {
    const { orderId, contract, corrections } = /** @type {CustomEvent<import("./orders.js").Row>} */ (event).detail;
    const latest = corrections[corrections.length - 1];
    if (Date.parse(latest.at) < since) return;
    unread.set(orderId, `${correctionText(latest)}, order ${orderId} in ${contract}`);
    draw();
  });
}
