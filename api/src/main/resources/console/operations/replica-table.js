// The replicas, under what each waits for, so that the next step is never scrolled out of view.

import { routers } from "../net/routers.js";
import { element, tag } from "../ui/dom.js";
import { capitalised, count, NONE } from "../ui/format.js";
import { excerpt, state, table } from "../ui/table.js";

/** @typedef {import("../net/types.js").Replica} Replica */
/** @typedef {import("../net/types.js").ShardHealth} ShardHealth */
/** @typedef {{router: number, replica?: Replica, shard?: ShardHealth}} Line a router that cannot be reached has no replica to show */

const BEFORE_STEP = ". Next: ";

/** @type {import("../ui/table.js").Column<Line>[]} */
const COLUMNS = [
  { title: "Shard", style: "tight", cell: ({ replica }) => (replica ? String(replica.shard) : NONE) },
  { title: "Router", style: "tight", cell: ({ router }) => String(router) },
  { title: "Role", cell: ({ replica }) => role(replica) },
  { title: "Term", style: "number", cell: ({ replica }) => (replica ? count(replica.term) : NONE) },
  { title: "Applied", style: "number", cell: ({ replica }) => (replica ? count(replica.appliedIndex) : NONE) },
  { title: "Venues", style: "number", cell: ({ replica, shard }) => (replica ? venuesInReach(replica, shard) : NONE) },
];

/** What the routers say of themselves while none is serving. It needs no key. */
export function ownReports() {
  const byRouter = new Map(routers.answers.map(({ id, shards }) => [id, shards]));
  const problem = routers.reach === "leaderless" ? "A shard has no leader." : "No router answers.";
  return replicaTable([...byRouter.values()].flat(), [problem]);
}

/** @param {Replica[]} replicas @param {string[]} problems @param {ShardHealth[]} shards those whose leaders have answered */
export function replicaTable(replicas, problems, shards = []) {
  const heard = (/** @type {number} */ id) =>
    replicas.some(({ router }) => router === id) ||
    routers.answers.some((status) => status.id === id && status.shards.length === 0);
  const sorted = replicas.toSorted((a, b) => a.shard - b.shard || a.router - b.router);
  /** @type {Line[]} */
  const lines = [
    ...routers.status.routers.filter(({ id }) => !heard(id)).map(({ id }) => ({ router: id })),
    ...sorted.map((replica) => ({
      router: replica.router,
      replica,
      shard: shards.find(({ shard }) => shard === replica.shard),
    })),
  ];
  const waits = sorted.filter((replica) => replica.waitingFor);
  return [
    tag("div", ...waits.toSorted((a, b) => Number(hasStep(b)) - Number(hasStep(a))).map(waiting)),
    tag("div", ...problems.map((problem) => tag("p.problem", excerpt(problem)))),
    table(COLUMNS, lines, "", ({ router, replica }) => `${router} ${replica?.shard}`),
  ];
}

/** @param {Replica} replica */
const hasStep = ({ waitingFor }) => waitingFor.includes(BEFORE_STEP);

/** @param {Replica | undefined} replica */
function role(replica) {
  if (!replica) return state("bad", "Unreachable");
  const name = capitalised(replica.role);
  if (!replica.ready) return state("warn", `${name}, not ready`);
  return state(replica.role === "leader" ? "good" : "done", name);
}

/**
 * A replica remembers a failed logon until it leads again, but that is no trouble once its shard's leader is logged on there.
 * @param {Replica} replica
 * @param {ShardHealth} [shard]
 */
function venuesInReach({ venuesInReach: venues, logonsFailedAt }, shard) {
  const lacking = logonsFailedAt.filter((name) => !shard?.venues.some((venue) => venue.name === name && venue.loggedOn));
  const heard = venues.length ? count(venues.length) : state("bad", "0");
  const failed = logonsFailedAt.length > 0 ? `. When it last led, it could not log on to ${logonsFailedAt.join(", ")}` : "";
  const label = lacking.length > 0 ? tag("span.no-logon", `No logon: ${lacking.join(", ")}`) : heard;
  return element("span", { title: `Feeds heard: ${venues.join(", ") || "none"}${failed}` }, label);
}

/** The cause may be cut short, but never the step that an operator must take. @param {Replica} replica */
function waiting({ router, shard, waitingFor }) {
  const [cause, ...step] = waitingFor.split(BEFORE_STEP);
  return element(
    "p.waiting-for",
    { "data-key": `${router} ${shard}` },
    excerpt(`Router ${router}, shard ${shard}, waits for ${cause}.`),
    step.length > 0 && tag("b", `Next: ${step.join(BEFORE_STEP)}`),
  );
}
