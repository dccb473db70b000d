import { get } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { button, byId, inputById, say, tag } from "../ui/dom.js";
import { accountText, micros, money, price } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { table } from "../ui/table.js";
import { askToClose } from "./close.js";
import { PROFIT, signed, venueParts } from "./columns.js";

/** @typedef {import("./columns.js").Position} Position */

const NATURAL = new Intl.Collator("en", { numeric: true });

/** Shows the trader's own positions, a page at a time. */
export function startOwnPositions() {
  let cursor = "";
  let nextCursor = "";

  const filter = inputById("own-account");

  /** @param {Position} row */
  const keyOf = ({ contract, account }) => (account ? `${contract} for ${accountText(account)}` : contract);

  /** @param {string} key */
  function close(key) {
    const position = /** @type {Position} */ (shown.get(key));
    askToClose(position, () => poll.refresh(), position.account ? { account: position.account } : {});
  }

  /** @type {import("../ui/table.js").Column<Position>} */
  const accountColumn = { title: "Account", style: "name", cell: (row) => accountText(row.account ?? "") };

  /** A row's button outlives a redraw, so it looks its position up here. @type {Map<string, Position>} */
  let shown = new Map();

  /** @type {import("../ui/table.js").Column<Position>[]} */
  const columns = [
    { title: "Contract", cell: (row) => row.contract },
    { title: "YES held", style: "number", cell: (row) => signed(row.size) },
    { title: "Average cost", style: "number", cell: (row) => price(row.averageCost) },
    { title: "Mark", style: "number", cell: (row) => price(row.mark) },
    ...PROFIT,
    { title: "Venues", cell: venueParts },
    {
      title: "Action",
      cell: (row) => (Object.values(row.byVenue).some(Boolean) ? button("Close", () => close(keyOf(row)), `Close ${keyOf(row)}`) : ""),
    },
  ];

  const poll = new Poll({
    panels: [byId("own-positions")],
    everyMs: 1000,
    load: () => get("/v1/positions", { cursor, ...(!filter.hidden && filter.value && { account: filter.value }) }),
    show: (/** @type {{positions: Position[], nextCursor: string | null, retired: {realized: string}}} */ page) => {
      shown = new Map(page.positions.map((row) => [keyOf(row), row]));
      nextCursor = page.nextCursor ?? "";
      byId("more-positions").hidden = !cursor && !nextCursor;
      say(byId("more-positions"), nextCursor ? "Next page" : "First page");
      say(byId("retired-total"), `Realized in retired contracts: ${money(page.retired.realized)}`);
      const rows = page.positions.toSorted((a, b) => NATURAL.compare(a.account ?? "", b.account ?? "") || NATURAL.compare(a.contract, b.contract));
      const all = filter.hidden ? columns : [accountColumn, ...columns];
      const list = table(all, rows, filter.hidden ? "You have no positions." : "No positions.", keyOf);
      if (rows.length > 0) list.append(totalOf(rows, all, Boolean(cursor || nextCursor)));
      redraw(byId("own-positions-body"), list);
    },
    neverAnswered: (why) => redraw(byId("own-positions-body"), tag("p.empty", `Not known: ${why}.`)),
  });
  byId("more-positions").addEventListener("click", () => {
    cursor = nextCursor;
    poll.restart();
  });
  filter.addEventListener("input", () => {
    cursor = "";
    poll.restart();
  });
  poll.restart();
}

/** @param {Position[]} rows @param {import("../ui/table.js").Column<Position>[]} columns @param {boolean} paged */
function totalOf(rows, columns, paged) {
  const sumOf = (/** @type {"unrealized" | "realized" | "fees"} */ name) => String(rows.reduce((all, row) => all + micros(row[name] ?? "0"), 0) / 1e6);
  const total = /** @type {Position} */ ({ unrealized: sumOf("unrealized"), realized: sumOf("realized"), fees: sumOf("fees") });
  const partial = rows.some(({ unrealized, realized }) => unrealized === null || realized === null);
  const cells = columns.slice(1).map((column) => tag("td.number", PROFIT.includes(column) && column.cell(total)));
  return tag("tfoot", tag("tr", tag("td", `Total${paged ? " of this page" : ""}${partial ? ", where known" : ""}`), ...cells));
}
