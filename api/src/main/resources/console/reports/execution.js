// What routing gained, and how each venue, trader or contract fared.

import { attempt } from "../net/api.js";
import { routers } from "../net/routers.js";
import { byId, fill, formById, tag } from "../ui/dom.js";
import { NONE, capitalised, count, duration, money, time } from "../ui/format.js";
import { figures, table } from "../ui/table.js";
import { venueClass } from "../ui/venues.js";

const CHARTED_MAX = 8;

/** One of the API's ExecutionRows. @typedef {Record<string, any>} Row */

/** @param {number} share */
const percent = (share) => `${(100 * share).toFixed(1)}%`;

/** @type {{title: string, value: (row: Row) => number, text: (value: number) => string}[]} */
const CHARTS = [
  { title: "Filled, of the size asked", value: (row) => row.filled / row.asked, text: percent },
  {
    title: "Slippage for each contract",
    value: (row) => row.slippage / row.takenSize,
    text: (dollars) => `${(100 * dollars).toFixed(2)}¢`,
  },
  {
    title: "Children rejected, missed or lost",
    value: (row) => (row.rejects + row.misses + row.lost) / row.children,
    text: percent,
  },
  { title: "Venue's answer, p99", value: (row) => row.answerP99Ms, text: duration },
];

/** @type {[title: string, field: string, text: (value: any) => string][]} */
const FIGURES = [
  ["Orders", "orders", count],
  ["Asked", "asked", count],
  ["Filled", "filled", count],
  ["Fees", "fees", money],
  ["Slippage", "slippage", money],
  ["Cost of slices", "slicedCost", money],
  ["Saved by routing", "saving", money],
  ["Children", "children", count],
  ["Rejects", "rejects", count],
  ["Misses", "misses", count],
  ["Lost", "lost", count],
  ["Done, p99", "doneP99Ms", (millis) => (millis === undefined ? NONE : duration(millis))],
];

export function startExecution() {
  const form = formById("execution-form");
  let asking = false;
  let changed = false;

  // One report at a time, since a long one takes minutes and a router refuses a third.
  async function load() {
    changed = asking;
    if (asking || byId("reports").hidden) return;
    asking = true;
    const { by, since } = Object.fromEntries(new FormData(form));
    const from = new Date(routers.now() - 1000 * Number(since)).toISOString();
    fill(byId("execution-body"), tag("p.empty", "Adding up the orders…"));
    const content = await attempt("GET", `/v1/admin/execution?by=${by}&from=${from}`, { download: true }).then(
      async ({ body }) => report(JSON.parse(await body.text())),
      (error) => [tag("p.empty.problem", `There is no report: ${error.message}`)],
    );
    asking = false;
    if (changed) load();
    else fill(byId("execution-body"), ...content);
  }

  form.addEventListener("change", load);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    load();
  });
  addEventListener("hashchange", load);
  load();
}

/** @param {{by: string, total: Row, rows: Row[], nextCursor: string | null}} answer */
function report({ by, total, rows, nextCursor }) {
  const columns = FIGURES.map(([title, field, text]) => ({
    title,
    style: "number",
    cell: (/** @type {Row} */ row) => text(row[field]),
  }));
  /** @type {[string, string][]} */
  const totals = columns.map(({ title, cell }) => [title, cell(total)]);
  return [
    figures([...totals, ["As of", time(routers.now())]]),
    rows.length > 0 && tag("div.charts", ...CHARTS.map((kind) => chart(kind, by, rows.slice(0, CHARTED_MAX)))),
    table([{ title: capitalised(by), style: "name", cell: (row) => row[by] }, ...columns], rows, "Nothing was routed."),
    by === "venue" && tag("p.empty", "An order's saving goes to the venues that filled it, even where another venue's price made it."),
    nextCursor !== null && tag("p.empty", `These are the ${rows.length} largest. "crossvenue admin execution" has the rest.`),
  ];
}

/** @param {typeof CHARTS[number]} kind @param {string} by @param {Row[]} rows */
function chart({ title, value, text }, by, rows) {
  const largest = Math.max(0, ...rows.map(value).filter(Number.isFinite));
  const lines = rows.flatMap((row) => {
    const bar = tag(by === "venue" ? `span.measure.${venueClass(row.venue)}` : "span.measure");
    bar.style.width = `${value(row) > 0 ? (100 * value(row)) / largest : 0}%`;
    return [tag("span", row[by]), bar, tag("span.number", Number.isFinite(value(row)) ? text(value(row)) : NONE)];
  });
  return tag("figure", tag("figcaption", title), ...lines);
}
