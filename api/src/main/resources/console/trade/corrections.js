// What venues changed after they had reported it. An order's own figures never include it.

import { tag } from "../ui/dom.js";
import { count, money, price, time } from "../ui/format.js";
import { table } from "../ui/table.js";
import { venueLabel } from "../ui/venues.js";

/** @typedef {import("../net/types.js").Correction} Correction */

const KINDS = {
  bust: { label: "Bust", sign: -1 },
  "late-fill": { label: "Late fill", sign: 1 },
  price: { label: "New price", sign: 0 },
};

/** @type {import("../ui/table.js").Column<Correction>[]} */
const COLUMNS = [
  { title: "Time", style: "faint", cell: ({ at }) => time(at) },
  { title: "Correction", cell: ({ kind }) => KINDS[kind].label },
  { title: "Venue", cell: ({ venue }) => venueLabel(venue) },
  { title: "Execution", style: "prose.faint", cell: ({ execId }) => execId },
  { title: "Size", style: "number", cell: ({ size }) => count(size) },
  { title: "Price", style: "number", cell: (correction) => price(correction.price) },
  { title: "Fee", style: "number", cell: ({ fee }) => money(fee) },
];

/** @param {import("../net/types.js").Summary} order */
export function corrections({ filled, corrections }) {
  const stands = corrections.reduce((sum, { kind, size }) => sum + KINDS[kind].sign * size, filled);
  const notice = `After corrections, ${count(stands)} traded. The figures above leave them out.`;
  return tag(
    "div.corrections",
    ...(corrections.length ? [tag("p.notice.warn", notice), table(COLUMNS, corrections)] : []),
  );
}
