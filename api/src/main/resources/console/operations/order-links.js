// The ways from the operations page to an order: an id that is typed, or one in a text.

import { openOrder } from "../trade/order-dialog.js";
import { button, formById, inputById, tag } from "../ui/dom.js";

/** A child's id anywhere, or an order's where an alert begins with it. */
const ID = /(\b[0-9A-Z]{11,}-\d+\b|^[0-9A-Z]{11,}(?=:))/;

export function startOrderLookup() {
  formById("lookup").addEventListener("submit", (event) => {
    event.preventDefault();
    openOrder(inputById("lookup-id").value);
  });
}

/** The text, in which each id opens its order. @param {string} text */
export function withOrderLinks(text) {
  const parts = text.split(ID);
  return tag("span.order-links", ...parts.map((part, i) => (i % 2 ? button(part, () => openOrder(part)) : part)));
}
