// Any order that the key may see, opened over the page by its id or a child's.

import { get, path } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { ask } from "../ui/dialog.js";
import { byId, fill, say, tag } from "../ui/dom.js";
import { redraw } from "../ui/redraw.js";
import { cancelOrder } from "./cancel.js";
import { explain } from "./explanation.js";
import { isChangeable, termsText } from "./words.js";

const dialog = /** @type {HTMLDialogElement} */ (byId("opened"));
const body = byId("opened-body");
let orderId = "";
/** @type {import("../net/types.js").Order | undefined} */
let shown;

const poll = new Poll({
  panels: [byId("opened-panel")],
  everyMs: 1000,
  load: () => get(path`/v1/orders/${orderId}/explanation`),
  show: (/** @type {import("../net/types.js").Explanation} */ explanation) => {
    setShown(explanation.order);
    redraw(body, ...explain(explanation));
  },
  refused: (detail) => {
    setShown(undefined);
    fill(body, tag("p.problem", detail));
  },
});

byId("opened-close").addEventListener("click", () => dialog.close());
byId("opened-cancel").addEventListener("click", () => shown && askToCancel(shown));

/** @param {string} id an order's, or one of its children's */
export function openOrder(id) {
  [orderId] = id.trim().toUpperCase().split("-");
  setShown(undefined);
  fill(body, tag("p.empty", "Loading…"));
  dialog.showModal();
  poll.restart();
}

/** @param {typeof shown} order */
function setShown(order) {
  shown = order;
  say(byId("opened-name"), order ? `Order ${orderId} of ${order.trader}` : `Order ${orderId}`);
  byId("opened-cancel").hidden = !order || !isChangeable(order);
}

/** @param {import("../net/types.js").Order} order */
function askToCancel(order) {
  ask({
    title: `Cancel order ${order.orderId} of ${order.trader}?`,
    content: [tag("p", `${termsText(order)}. It may still fill.`), tag("p.faint", "This is recorded under your name.")],
    verb: "Cancel order",
    dangerous: true,
    action: (_, onRepeat) => cancelOrder(order, onRepeat).then(() => poll.restart()),
  });
}
