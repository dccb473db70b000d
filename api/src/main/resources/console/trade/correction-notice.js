// Tells of corrections on every page, since the order may be scrolled away, filtered out or never loaded. The browser
// remembers what has been dismissed, so a notice outlives a reload, and one that was missed is shown at the next sign-in.

import { button, byId, element, fill, oncePerFrame } from "../ui/dom.js";
import { count } from "../ui/format.js";
import { correctionsText } from "./corrections.js";
import { openOrder } from "./order-dialog.js";

const REMEMBERED_MAX = 5000;

/** @typedef {{known: number, dismissed: number, text: string}} Notice how many of an order's corrections, and what to say of the rest */

/** @param {string} trader @param {import("./orders.js").Orders} orders */
export function startCorrectionNotice(trader, orders) {
  const storageKey = `crossvenue.corrections.${trader}`;
  /** @type {Map<string, Notice>} by order, oldest first */
  const notices = new Map(JSON.parse(localStorage.getItem(storageKey) ?? "[]"));
  const unread = () => [...notices].filter(([, { known, dismissed }]) => known > dismissed);
  const save = () => localStorage.setItem(storageKey, JSON.stringify([...notices].slice(-REMEMBERED_MAX)));

  function draw() {
    const all = unread();
    if (all.length === 0) return fill(byId("correction-notice"));
    const [orderId, { text }] = all[0];
    fill(
      byId("correction-notice"),
      element("span", { title: text }, all.length > 1 && `1 of ${count(all.length)}: `, text),
      button("Show", () => {
        dismiss(all.slice(0, 1));
        openOrder(orderId);
      }),
      button(all.length > 1 ? "Dismiss all" : "Dismiss", () => dismiss(all)),
    );
  }

  /** @param {[string, Notice][]} shown as they were drawn, so that a correction which has come since stays unread */
  function dismiss(shown) {
    for (const [orderId, { known }] of shown) Object.assign(notices.get(orderId) ?? {}, { dismissed: known });
    save();
    draw();
  }

  const drawSoon = oncePerFrame(draw);
  orders.addEventListener("corrected", (event) => {
    const { orderId, contract, corrections } = /** @type {CustomEvent<import("./orders.js").Row>} */ (event).detail;
    const dismissed = notices.get(orderId)?.dismissed ?? 0;
    if (corrections.length <= dismissed) return;
    const text = `${correctionsText(corrections.slice(dismissed))}, order ${orderId} in ${contract}`;
    notices.set(orderId, { known: corrections.length, dismissed, text });
    drawSoon();
  });
  // The next page loads only recent orders, and an unread notice may be about an old one.
  addEventListener("pagehide", save);
  draw();
}
