// Where an order stands, and why it went where it did.

import { tag } from "../ui/dom.js";
import { count, deadline, duration, epochMillis, money, price, time } from "../ui/format.js";
import { figures, table } from "../ui/table.js";
import { venueLabel } from "../ui/venues.js";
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

/** @param {import("../net/types.js").Summary} order */
export function summary(order) {
  const until = order.expireAt ? ` until ${deadline(order.expireAt)}` : "";
  const terms = [termsText(order) + until, optionsText(order)];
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
export function explain(explanation) {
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
    tag("p", order.traded.size > 0 && costSentence(explanation), " ", standing(order)),
    corrections(order),
    timeline(order),
    tag("h3", "Each venue's best free price on arrival"),
    table(SEEN, seen, "No venue showed a price."),
    tag("p.faint", passedOverSentence(explanation)),
    tag("h3", history.length > EVENTS_SHOWN ? `The last ${EVENTS_SHOWN} of ${count(history.length)} events` : "Events"),
    table(events, history.slice(-EVENTS_SHOWN)),
  ];
}

/** @param {import("../net/types.js").Explanation} explanation */
function costSentence(explanation) {
  const { arrivalPrice, arrivalCost, order } = explanation;
  if (!arrivalPrice || !arrivalCost) return savingSentence(explanation, "Saved", "Cost");
  const met = order.stopPrice ? "that triggered it" : "on arrival";
  return `Against the price of ${price(arrivalPrice)} ${met}, it ${arrivalCost.startsWith("-") ? "gained" : "lost"} ${money(arrivalCost.replace("-", ""))}.`;
}
