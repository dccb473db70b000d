// An order's children on one time axis: a thin line until the venue answers, a bar while it works, a tick for a fill.

import { routers } from "../net/routers.js";
import { element, tag } from "../ui/dom.js";
import { count, counted, duration, epochMillis, price } from "../ui/format.js";
import { table } from "../ui/table.js";
import { venueClass, venueLabel } from "../ui/venues.js";
import { childNumber, isOpen, lastActiveMillis } from "./words.js";

const CHILDREN_SHOWN = 100;

/** @typedef {import("../net/types.js").Child} Child */

/** @param {import("../net/types.js").Order} order */
export function timeline(order) {
  const start = epochMillis(order.createdAt);
  const end = Math.max(lastActiveMillis(order), isOpen(order) ? routers.now() : 0, start + 1);
  /** @param {string | undefined} instant the end of the axis if it has not come yet */
  const percent = (instant) => (instant ? (100 * Math.max(0, epochMillis(instant) - start)) / (end - start) : 100);

  /** @param {string} style @param {string | undefined} from @param {string | undefined} to */
  function mark(style, from, to) {
    const node = tag(`span.${style}`);
    node.style.left = `${percent(from)}%`;
    node.style.width = `${percent(to) - percent(from)}%`;
    return node;
  }

  /** @param {Child} child */
  const lane = (child) =>
    element(
      `div.lane.${venueClass(child.venue)}`,
      { role: "img", title: story(child, start) },
      mark("waiting", child.createdAt, child.acknowledgedAt ?? child.endedAt),
      child.acknowledgedAt && mark("working", child.acknowledgedAt, child.endedAt),
      ...order.fills.filter(({ childId }) => childId === child.id).map(({ at }) => mark("fill", at, at)),
    );

  /** @type {import("../ui/table.js").Column<Child>[]} */
  const columns = [
    { title: "Child", style: "tight", cell: (child) => label(child) },
    { title: "Price", style: "number.tight", cell: (child) => price(child.price) },
    { title: "Size", style: "number.tight", cell: (child) => count(child.size) },
    { title: "Filled", style: "number.tight", cell: (child) => count(child.filled) },
    { title: "State", style: "faint.tight", cell: stateOf },
    { title: `0 to ${duration(end - start)}`, style: "number", cell: lane },
  ];
  const earlier = order.children.length - CHILDREN_SHOWN;
  return tag(
    "div.timeline",
    earlier > 0 && tag("p.faint", `Without the first ${counted(earlier, "child", "children")}.`),
    table(columns, order.children.slice(-CHILDREN_SHOWN), "No child has been sent."),
  );
}

/** @param {Child} child */
const label = ({ id, venue }) => tag("span", tag("span.child-number.faint", childNumber(id)), venueLabel(venue));

/** @param {Child} child */
function stateOf({ state, resting, byHand }) {
  if (byHand) return `${state} by hand`;
  return resting && state === "working" ? "resting" : state;
}

/** @param {Child} child @param {number} start */
function story(child, start) {
  /** @param {string} what @param {string | undefined} at */
  const step = (what, at) => at && `${what} after ${duration(epochMillis(at) - start)}`;
  return [
    step("Routed", child.createdAt),
    step("acknowledged", child.acknowledgedAt),
    step(child.state, child.endedAt),
    child.queries > 0 && counted(child.queries, "status query", "status queries"),
    child.reason,
  ]
    .filter(Boolean)
    .join(", ");
}
