import { attempt, get } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { byId, tag } from "../ui/dom.js";
import { time } from "../ui/format.js";
import { holdUnderPointer } from "../ui/hold.js";
import { redraw } from "../ui/redraw.js";
import { excerpt, table } from "../ui/table.js";
import { noteRevision, showKills, startKillSwitch } from "./kill-switch.js";
import { startLatencyChart } from "./latency-chart.js";
import { showLostHistory } from "./lost-history.js";
import { startOrderLookup, withOrderLinks } from "./order-links.js";
import { showReplicas, startReplicas } from "./replicas.js";
import { showUnknownChildren } from "./unknown-children.js";
import { showVenues } from "./venue-health.js";

/** Long enough to read an alert before clicking its order. */
const ALERTS_HELD_MS = 10_000;
const ALERTS_KEPT = 100;

/** @typedef {import("../net/types.js").Health} Health */

/** @param {() => void} onKillChange */
export function startOperations(onKillChange) {
  const alertsHeld = holdUnderPointer(byId("alerts"), ALERTS_HELD_MS);
  const health = new Poll({
    panels: ["kills", "venue-health", "unknown", "alerts"].map(byId),
    everyMs: 1000,
    load: () => attempt("GET", "/v1/admin/health"),
    show: (/** @type {{body: Health, revision: string | null}} */ { body: health, revision }) => {
      noteRevision(revision);
      showReplicas(health);
      showLostHistory(health);
      showKills(health);
      showVenues(health);
      showUnknownChildren(health);
      if (!alertsHeld()) showAlerts(health);
    },
  });
  const history = new Poll({
    panels: [byId("history")],
    everyMs: 2000,
    load: () => get("/v1/admin/history"),
    show: (/** @type {{changes: import("../net/types.js").Revision[]}} */ { changes }) => {
      const entries = changes.map(({ at, by, summary }) => ({ at, by, text: summary }));
      redraw(byId("history-body"), record(entries, "Change", "No changes."));
    },
  });

  startKillSwitch(() => {
    health.restart();
    history.restart();
    onKillChange();
  });
  startOrderLookup();
  startReplicas();
  startLatencyChart();
  health.restart();
  history.restart();
}

/** @param {Health} health */
function showAlerts({ shards, unreachable }) {
  const alerts = shards.flatMap((shard) => shard.alerts).sort((a, b) => Date.parse(b.at) - Date.parse(a.at));
  const partial = unreachable.length > 0;
  const cut = shards.some((shard) => shard.alerts.length >= ALERTS_KEPT);
  const crossed = shards.flatMap((shard) => shard.crossedListings).map(({ contract, venue }) => `${contract} on ${venue}`);
  const advice = 'Correct them, or run "crossvenue admin confirm CONTRACT VENUE".';
  redraw(
    byId("alerts-body"),
    tag("p.problem", crossed.length > 0 && excerpt(`Crossed listings, which orders do not use: ${crossed.join(", ")}.`), crossed.length > 0 && ` ${advice}`),
    tag("p.problem", partial && alerts.length > 0 && "Without those of the shards that do not answer."),
    tag("p.faint", cut && `Older ones have been dropped if a shard had over ${ALERTS_KEPT} of one kind.`),
    record(alerts, "Alert", partial ? "Not known." : "No alerts."),
  );
}

/**
 * Who did what, and when.
 * @param {{at: string, by: string, text: string}[]} entries
 * @param {string} title
 * @param {string} whenEmpty
 */
function record(entries, title, whenEmpty) {
  /** @type {import("../ui/table.js").Column<typeof entries[number]>[]} */
  const columns = [
    { title: "Time", style: "faint.tight", cell: ({ at }) => time(at) },
    { title: "By", style: "name.tight", cell: ({ by }) => by },
    { title, style: "prose", cell: ({ text }) => withOrderLinks(text) },
  ];
  return table(columns, entries, whenEmpty, ({ at, text }) => `${at} ${text}`);
}
