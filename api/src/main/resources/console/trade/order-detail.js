// The selected order: where it stands, what can be done to it, and why it went where it did.

import { deliver, get, path } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { byId, fill, say, tag } from "../ui/dom.js";
import { count, duration, epochMillis, money, price, time } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { figures, table } from "../ui/table.js";
import { venueLabel } from "../ui/venues.js";
import { askToAmend } from "./amend.js";
import { corrections } from "./corrections.js";
import { timeline } from "./timeline.js";
import {
  childNumber,
  isOpen,
  lastActiveMillis,
  optionsText,
  passedOverSentence,
  savingSentence,
  standing,
  statusLabel,
  termsText,
} from "./words.js";

const EVENTS_SHOWN = 300;

/** @typedef {import("../net/types.js").Explanation} Explanation */

/** @type {import("../ui/table.js").Column<import("../net/types.js").Level>[]} */
const SEEN = [
  { title: "Venue", cell: (level) => venueLabel(level.venue) },
  { title: "Free size", style: "number", cell: (level) => count(level.size) },
  { title: "Price", style: "number", cell: (level) => price(level.price) },
  { title: "Net", style: "number", cell: (level) => price(level.netPrice) },
];

/** @param {import("./orders.js").Orders} orders */
export function startOrderDetail(orders) {
  const body = byId("detail-body");
  /** @type {import("./orders.js").Row | undefined} */
  let selected;
  let finalShown = false;
  const whenNone = [...body.childNodes];

  const poll = new Poll({
    panels: [byId("detail")],
    everyMs: 1000,
    load: () => (selected && !finalShown ? get(path`/v1/orders/${selected.orderId}/explanation`) : null),
    show: (/** @type {Explanation} */ explanation) => {
      redraw(body, ...explain(explanation));
      orders.merge(explanation.order);
      finalShown = !isOpen(explanation.order) && explanation.order.version === selected?.version;
    },
    refused: (detail) => fill(body, tag("p.problem", detail)),
  });

  const changeable = () => (selected && isOpen(selected) && selected.status !== "cancelling" ? selected : null);

  /** @param {string} orderId */
  function select(orderId) {
    selected = orders.get(orderId);
    say(byId("detail-name"), selected ? `Order ${orderId}` : "Order");
    byId("detail-actions").hidden = !changeable();
  }

  function amend() {
    const order = changeable();
    if (order) askToAmend(order, orders);
  }

  async function cancel() {
    const order = changeable();
    if (!order) return;
    const problem = byId("detail-problem");
    const onRepeat = () => say(problem, `No answer yet to the cancel of ${order.orderId}. Repeating it.`);
    try {
      orders.merge((await deliver("DELETE", path`/v1/orders/${order.orderId}`, null, { onRepeat })).body);
      say(problem, "");
    } catch (error) {
      say(problem, `Cancel of ${order.orderId} failed: ${/** @type {Error} */ (error).message}.`);
    }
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

/** @param {import("../net/types.js").Summary} order */
function summary(order) {
  const until = order.expireAt ? ` until ${time(order.expireAt)}` : "";
  const terms = [`${termsText(order)}, ${order.timeInForce.toUpperCase()}${until}`, optionsText(order)];
  const took = duration(lastActiveMillis(order) - epochMillis(order.createdAt));
  return tag(
    "div",
    tag(
      "p.terms",
      tag(`span.${order.side}`, terms.filter(Boolean).join("; ")),
      " ",
      tag("span.faint", order.clientOrderId),
    ),
    figures([
      ["Status", statusLabel(order)],
      ["Traded", count(order.traded.size)],
      ["Average net", price(order.traded.averageNetPrice)],
      ["Fees", money(order.traded.fees)],
      isOpen(order) ? ["Accepted", time(order.createdAt)] : ["Took", took],
    ]),
  );
}

/** @param {Explanation} explanation */
function explain(explanation) {
  const { order, seen, history } = explanation;
  const start = epochMillis(order.createdAt);
  /** @type {import("../ui/table.js").Column<import("../net/types.js").Step>[]} */
  const events = [
    { title: "After", style: "number.faint.tight", cell: ({ at }) => duration(Math.max(0, epochMillis(at) - start)) },
    { title: "Child", style: "number.faint.tight", cell: ({ childId }) => childId && childNumber(childId) },
    { title: "Event", style: "tight", cell: ({ event }) => event },
    { title: "Detail", style: "prose.faint", cell: ({ text }) => text },
  ];
  return [
    summary(order),
    tag("p", order.traded.size > 0 && savingSentence(explanation, "Saved", "Cost"), " ", standing(order)),
    corrections(order),
    timeline(order),
    tag("h3", "Each venue's best free price on arrival"),
    table(SEEN, seen, "No venue showed a price."),
    tag("p.faint", passedOverSentence(explanation)),
    tag("h3", history.length > EVENTS_SHOWN ? `The last ${EVENTS_SHOWN} of ${count(history.length)} events` : "Events"),
    table(events, history.slice(-EVENTS_SHOWN)),
  ];
}
