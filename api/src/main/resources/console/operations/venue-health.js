import { button, byId, tag } from "../ui/dom.js";
import { count, duration, NONE } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { excerpt, state, table } from "../ui/table.js";
import { venueLabel } from "../ui/venues.js";
import { askToSwitch } from "./kill-switch.js";
import { gapsOf, killsAnywhere, named } from "./shard-kills.js";

/** @typedef {import("../net/types.js").VenueHealth} VenueHealth */
/** @typedef {{name: string, views: VenueHealth[], whole: boolean, killed: boolean, deskKilled: boolean, killedEverywhere: boolean, halt: string, hasRejected: boolean}} Line */

/** What a shard gives as a venue's `halt` when only the switch, or the venue itself, stops it. */
const OTHER_STOPS = ["the kill switch is on", "the venue has halted trading"];
const REJECTING_ALERT = /has rejected \d+ children in a row/;

/** @type {import("../ui/table.js").Column<Line>[]} */
const COLUMNS = [
  { title: "Venue", style: "name", cell: ({ name }) => venueLabel(name) },
  { title: "Session", cell: ({ views }) => onEveryShard(views, "loggedOn", "Logged on", "Down") },
  { title: "Feed", cell: ({ views }) => onEveryShard(views, "feedLive", "Live", "Down") },
  { title: "Round trip", style: "number", cell: ({ views }) => slowest(views) },
  { title: "Open", style: "number", cell: openChildren },
  { title: "Routing", style: "prose", cell: routing },
  { title: "Switch", style: "number.tight", cell: switchButton },
];

/** @param {import("../net/types.js").Health} health */
export function showVenues(health) {
  const { shards, unreachable } = health;
  const kills = killsAnywhere(health);
  const byName = Map.groupBy(
    shards.flatMap(({ venues }) => venues),
    ({ name }) => name,
  );
  const lines = [...byName].map(([name, views]) => ({
    name,
    views,
    whole: unreachable.length === 0,
    killed: kills.some((kill) => kill.scope === "venue" && kill.name === name),
    halt: views.find(({ halt }) => halt && !OTHER_STOPS.includes(halt))?.halt ?? "",
    hasRejected: shards.some(({ alerts }) => alerts.some(({ by, text }) => by === name && REJECTING_ALERT.test(text))),
    deskKilled: kills.some(({ scope }) => scope === "desk"),
    killedEverywhere: [{ scope: "desk" }, { scope: "venue", name }].some((kill) => !gapsOf(kill, health)),
  }));
  redraw(
    byId("venue-health-body"),
    table(COLUMNS, lines, "Not known: no shard's leader answers.", ({ name }) => name),
    tag("p.problem", shards.length > 0 && unreachable.length > 0 && `Without ${named(unreachable)}.`),
  );
}

/** @param {VenueHealth[]} views @param {"loggedOn" | "feedLive"} check @param {string} up @param {string} down */
function onEveryShard(views, check, up, down) {
  const failing = views.filter((view) => !view[check]).length;
  if (failing === 0) return state("good", up);
  return failing === views.length ? state("bad", down) : state("warn", `${down} on ${failing} of ${views.length}`);
}

/** @param {Line} line */
function openChildren({ views, whole }) {
  return whole ? count(views.reduce((n, view) => n + view.openChildren, 0)) : NONE;
}

/** A round trip of 0 has not been measured. @param {VenueHealth[]} views */
function slowest(views) {
  const millis = Math.max(...views.map(({ roundTripMs }) => roundTripMs));
  return millis > 0 ? duration(millis) : NONE;
}

/** @param {Line} line */
function routing({ views, killed, halt, deskKilled, killedEverywhere, hasRejected }) {
  // A venue that contradicts itself is also switched off, so that every shard stops using it.
  if (halt) return tag("div", state("bad", "Halted"), " ", excerpt(halt));
  const kill = killedEverywhere ? "Killed" : "Killed, but not confirmed on every shard";
  if (views.some((view) => view.selfHalted)) {
    return state("bad", killed || deskKilled ? `${kill}, and halted by the venue` : "Halted by the venue");
  }
  if (killed || deskKilled) return state(killedEverywhere ? "bad" : "warn", kill);
  if (views.some((view) => view.trouble === "silent")) return state("bad", "Not answering");
  if (views.some((view) => view.trouble === "rejecting")) return state("bad", "Rejecting every child");
  if (!views.some((view) => view.loggedOn && view.feedLive)) return state("warn", "Left out");
  // A new leader has counted no rejects.
  const unproven = hasRejected && !views.some((view) => view.takesChildren);
  return unproven ? state("warn", "Was rejecting, and may still be") : state("good", "In use");
}

/** @param {Line} line */
function switchButton({ name, killed, halt }) {
  const stopped = killed || halt !== "";
  const label = stopped ? "Resume" : "Kill";
  return button(label, () => askToSwitch({ scope: "venue", name }, !stopped), `${label} ${name}`);
}
