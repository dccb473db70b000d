import { routers } from "../net/routers.js";
import { byId, fill, say, tag } from "../ui/dom.js";
import { capitalised, count, NONE } from "../ui/format.js";
import { state, table } from "../ui/table.js";

/** @typedef {import("../net/types.js").Replica} Replica */
/** @typedef {{router: number, replica?: Replica}} Line a router that cannot be reached has no replica to show */

/** @type {import("../ui/table.js").Column<Line>[]} */
const COLUMNS = [
  { title: "Shard", style: "tight", cell: ({ replica }) => (replica ? String(replica.shard) : NONE) },
  { title: "Router", style: "tight", cell: ({ router }) => String(router) },
  { title: "Role", cell: ({ replica }) => role(replica) },
  { title: "Term", style: "number", cell: ({ replica }) => (replica ? count(replica.term) : NONE) },
  { title: "Applied", style: "number", cell: ({ replica }) => (replica ? count(replica.appliedIndex) : NONE) },
  { title: "Waiting for", style: "prose", cell: ({ replica }) => replica?.waitingFor || tag("span.faint", NONE) },
];

/** @param {import("../net/types.js").Health} health */
export function showReplicas({ replicas, shards, unreachable }) {
  const missing = routers.status.routers.filter(({ id }) => !replicas.some(({ router }) => router === id));
  const sorted = replicas.toSorted((a, b) => a.shard - b.shard || a.router - b.router);
  fill(
    byId("replicas-body"),
    ...unreachable.map(({ shard, detail }) => tag("p.problem", `Shard ${shard} does not answer: ${detail}`)),
    table(COLUMNS, [
      ...missing.map(({ id }) => ({ router: id })),
      ...sorted.map((replica) => ({ router: replica.router, replica })),
    ]),
  );
  const open = shards.reduce((sum, shard) => sum + shard.openOrders, 0);
  const paused = shards.reduce((sum, shard) => sum + shard.pausedOrders, 0);
  say(byId("replicas-note"), unreachable.length ? "" : `Orders: ${count(open)} open, ${count(paused)} paused`);
}

/** @param {Replica | undefined} replica */
function role(replica) {
  if (!replica) return state("bad", "Unreachable");
  const name = capitalised(replica.role);
  if (!replica.ready) return state("warn", `${name}, not ready`);
  return state(replica.role === "leader" ? "good" : "done", name);
}
