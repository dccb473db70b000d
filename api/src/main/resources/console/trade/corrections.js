// What venues changed after they had reported it.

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

/** By how much a correction changes the size traded. @param {Correction} correction */
export const sizeChange = ({ kind, size }) => KINDS[kind].sign * size;

/** Their total of each kind on each venue. @param {Correction[]} corrections */
export function correctionsText(corrections) {
  const totals = [...Map.groupBy(corrections, ({ kind, venue }) => `${kind} ${venue}`).values()].map((alike) => {
    const [{ kind, venue }] = alike;
    return `${KINDS[kind].label}: ${count(alike.reduce((sum, { size }) => sum + size, 0))} on ${venue}`;
  });
  return totals.join("; ");
}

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
export function corrections({ filled, averageNetPrice, fees, corrections }) {
  const terms = filled > 0 ? ` at ${price(averageNetPrice)}, with ${money(fees)} of fees` : "";
  const notice = `Before corrections, ${count(filled)} filled${terms}. The figures above are what stands.`;
  return tag(
    "div.corrections",
    ...(corrections.length ? [tag("p.notice.warn", notice), table(COLUMNS, corrections)] : []),
  );
}
