import { button, byId, say } from "../ui/dom.js";
import { count, duration } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { state, table } from "../ui/table.js";
import { venueLabel } from "../ui/venues.js";
import { askToSettleLost, isLost, STUCK_MS } from "./lost-children.js";
import { withOrderLinks } from "./order-links.js";
import { askToSettle } from "./settle.js";

/** @type {import("../net/types.js").UnknownChild[]} */
let lost = [];
byId("settle-lost").addEventListener("click", () => askToSettleLost(lost));

/** @type {import("../ui/table.js").Column<import("../net/types.js").UnknownChild>[]} */
const COLUMNS = [
  { title: "Age", cell: ({ ageMs }) => state(ageMs < STUCK_MS ? "idle" : "warn", duration(ageMs)) },
  { title: "Child", cell: ({ childId }) => withOrderLinks(childId) },
  { title: "Venue", style: "name", cell: ({ venue }) => venueLabel(venue) },
  { title: "Trader", style: "name", cell: ({ trader }) => trader },
  { title: "Contract", style: "name", cell: ({ contract }) => contract },
  { title: "Size", style: "number", cell: ({ size }) => count(size) },
  { title: "Queries", style: "number", cell: ({ queries }) => count(queries) },
  {
    title: "By hand",
    style: "number.tight",
    cell: (child) => child.ageMs >= STUCK_MS && button("Settle", () => askToSettle(child), `Settle ${child.childId}`),
  },
];

/** @param {import("../net/types.js").Health} health */
export function showUnknownChildren({ shards, unreachable }) {
  const oldest = shards.flatMap((shard) => shard.oldestUnknown).sort((a, b) => b.ageMs - a.ageMs);
  const total = shards.reduce((sum, shard) => sum + shard.unknownChildren, 0);
  const whenEmpty = unreachable.length ? "Not known." : "No child has waited 100 ms for its venue.";
  const known = total > oldest.length ? `The oldest ${oldest.length} of ${count(total)}` : count(total);
  const partly = total > 0 ? `${known}, on the shards that answer` : "Not known";
  say(byId("unknown-note"), unreachable.length ? partly : known);
  lost = oldest.filter(isLost);
  byId("settle-lost").hidden = lost.length === 0;
  redraw(
    byId("unknown-body"),
    table(COLUMNS, oldest, whenEmpty, ({ childId }) => childId),
  );
}
