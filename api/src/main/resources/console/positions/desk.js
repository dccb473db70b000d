import { get } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { byId, inputById, tag } from "../ui/dom.js";
import { capitalised, count, money, NONE, time } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { table } from "../ui/table.js";
import { venueLabel } from "../ui/venues.js";
import { askToAdjust } from "./adjustments.js";
import { askToCloseForTrader } from "./close.js";
import { moneyOrNone, PROFIT, signed } from "./columns.js";
import { askForContract } from "./contract-life.js";
import { askForCustomer } from "./customer.js";
import { askForStatement } from "./statement.js";

/** @type {import("../ui/table.js").Column<{venue: string, cash: string | null, free: string | null, asOf: string | null, silence: string}>[]} */
const BALANCES = [
  { title: "Venue", cell: (row) => venueLabel(row.venue) },
  { title: "Cash", style: "number", cell: (row) => moneyOrNone(row.cash) },
  { title: "Free", style: "number", cell: (row) => moneyOrNone(row.free) },
  { title: "Reported", cell: (row) => (row.asOf ? time(row.asOf) : row.silence) },
];

/** Shows the desk's largest exposures and each venue's cash. They ask for nothing while they are hidden. */
export function startDeskPositions() {
  const by = () => /** @type {"contract" | "trader" | "event" | "venue"} */ (inputById("exposure-by").value);
  const exposure = new Poll({
    panels: [byId("exposure")],
    everyMs: 3000,
    load: () => get("/v1/admin/positions", { by: by(), limit: "100" }),
    show: (/** @type {{positions: import("./columns.js").Position[]}} */ { positions }) => {
      /** @type {import("../ui/table.js").Column<import("./columns.js").Position>[]} */
      const columns = [
        { title: capitalised(by()), cell: (row) => row[by()] ?? NONE },
        { title: "Exposure", style: "number", cell: (row) => (row.unmarked ? "At most " : "") + money(row.exposure) },
        { title: "YES held", style: "number", cell: (row) => signed(row.size) },
        ...PROFIT,
        { title: "No mark", style: "number", cell: (row) => (row.unmarked ? count(row.unmarked) : "") },
        { title: "No cost", style: "number", cell: (row) => (row.uncosted ? count(row.uncosted) : "") },
      ];
      const note = "With no mark, a contract counts as a dollar. Rows that have no mark at all come last.";
      redraw(
        byId("exposure-body"),
        tag("p.faint", positions.some(({ unmarked }) => unmarked) && note),
        table(columns, positions.toSorted((a, b) => Number(isUnvalued(a)) - Number(isUnvalued(b))), "The desk has no positions."),
      );
    },
    neverAnswered: (why) => redraw(byId("exposure-body"), tag("p.empty", `Not known: ${why}.`)),
  });
  byId("close-for").addEventListener("click", () => askToCloseForTrader(() => exposure.refresh()));
  byId("find-customer").addEventListener("click", askForCustomer);
  byId("adjust").addEventListener("click", () => askToAdjust(() => exposure.refresh()));
  byId("contract-life").addEventListener("click", () => askForContract(() => exposure.refresh()));
  byId("statement").addEventListener("click", askForStatement);
  byId("exposure-by").addEventListener("change", () => exposure.restart());
  exposure.restart();
  new Poll({
    panels: [byId("balances")],
    everyMs: 1000,
    load: () => Promise.all([get("/v1/admin/balances"), get("/v1/admin/health")]),
    show: ([{ balances }, health]) => {
      const rows = balances.map((/** @type {{venue: string}} */ row) => ({ ...row, silence: silenceOf(row.venue, health) }));
      redraw(byId("balances-body"), table(BALANCES, rows));
    },
  }).restart();
}

/** @param {import("./columns.js").Position} row */
const isUnvalued = ({ unmarked, unrealized }) => Boolean(unmarked) && unrealized === null;

/** Why a venue has no balance. A new leader knows none until it has logged on. @param {string} venue @param {import("../net/types.js").Health} health */
function silenceOf(venue, { shards }) {
  const loggedOn = shards.some(({ venues }) => venues.some((view) => view.name === venue && view.loggedOn));
  return loggedOn ? "Reports none" : "Disconnected";
}
