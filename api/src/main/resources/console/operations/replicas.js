import { routers } from "../net/routers.js";
import { byId, element, say, tag } from "../ui/dom.js";
import { capitalised, count, NONE } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { markFresh, markStale } from "../ui/stale.js";
import { excerpt, state, table } from "../ui/table.js";

/** @typedef {import("../net/types.js").Replica} Replica */
/** @typedef {{router: number, replica?: Replica}} Line a router that cannot be reached has no replica to show */

/** @type {import("../ui/table.js").Column<Line>[]} */
const COLUMNS = [
  { title: "Shard", style: "tight", cell: ({ replica }) => (replica ? String(replica.shard) : NONE) },
  { title: "Router", style: "tight", cell: ({ router }) => String(router) },
  { title: "Role", cell: ({ replica }) => role(replica) },
  { title: "Term", style: "number", cell: ({ replica }) => (replica ? count(replica.term) : NONE) },
  { title: "Applied", style: "number", cell: ({ replica }) => (replica ? count(replica.appliedIndex) : NONE) },
  { title: "Venues", style: "number", cell: ({ replica }) => (replica ? venuesInReach(replica) : NONE) },
];

/** Health is asked for every second, and may itself take a second. */
const STALE_MS = 3000;

let shownAt = 0;

/** With no leader, a router may be unable to check a key or to see the others. So each is then asked about itself. */
export function startReplicas() {
  routers.addEventListener("change", () => {
    if (routers.reach !== "serving") {
      const byRouter = new Map(routers.answers.map(({ id, shards }) => [id, shards]));
      draw(
        [...byRouter.values()].flat(),
        [routers.reach === "leaderless" ? "A shard has no leader." : "No router answers."],
        "",
      );
    } else if (Date.now() - shownAt > STALE_MS && byId("replicas").checkVisibility()) {
      markStale(byId("replicas"));
    }
  });
}

/** @param {import("../net/types.js").Health} health */
export function showReplicas({ replicas, shards, unreachable }) {
  if (routers.reach !== "serving") return;
  const open = shards.reduce((sum, shard) => sum + shard.openOrders, 0);
  const paused = shards.reduce((sum, shard) => sum + shard.pausedOrders, 0);
  const problems = unreachable.map(({ shard, detail }) => `Shard ${shard} does not answer: ${detail}`);
  draw(replicas, problems, unreachable.length ? "" : `Orders: ${count(open)} open, ${count(paused)} paused`);
}

/** @param {Replica[]} replicas @param {string[]} problems @param {string} note */
function draw(replicas, problems, note) {
  const heard = (/** @type {number} */ id) =>
    replicas.some(({ router }) => router === id) ||
    routers.answers.some((status) => status.id === id && status.shards.length === 0);
  const sorted = replicas.toSorted((a, b) => a.shard - b.shard || a.router - b.router);
  /** @type {Line[]} */
  const lines = [
    ...routers.status.routers.filter(({ id }) => !heard(id)).map(({ id }) => ({ router: id })),
    ...sorted.map((replica) => ({ router: replica.router, replica })),
  ];
  redraw(
    byId("replicas-body"),
    tag("div", ...problems.map((problem) => tag("p.problem", excerpt(problem)))),
    table(COLUMNS, lines, "", ({ router, replica }) => `${router} ${replica?.shard}`),
    tag("div", ...sorted.filter((replica) => replica.waitingFor).map(waiting)),
  );
  say(byId("replicas-note"), note);
  shownAt = Date.now();
  markFresh(byId("replicas"));
}

/** @param {Replica | undefined} replica */
function role(replica) {
  if (!replica) return state("bad", "Unreachable");
  const name = capitalised(replica.role);
  if (!replica.ready) return state("warn", `${name}, not ready`);
  return state(replica.role === "leader" ? "good" : "done", name);
}

/** @param {Replica} replica */
function venuesInReach({ venuesInReach: venues, logonsFailed }) {
  const label = logonsFailed ? state("bad", "No logon") : venues.length ? count(venues.length) : state("bad", "0");
  return element("span", { title: `Feeds heard: ${venues.join(", ") || "none"}` }, label);
}

/** The cause may be cut short, but never the step that an operator must take. @param {Replica} replica */
function waiting({ router, shard, waitingFor }) {
  const [cause, ...step] = waitingFor.split(". Next: ");
  return element(
    "p.waiting-for",
    { "data-key": `${router} ${shard}` },
    excerpt(`Router ${router}, shard ${shard}, waits for ${cause}.`),
    step.length > 0 && tag("b", `Next: ${step.join(". Next: ")}`),
  );
}
