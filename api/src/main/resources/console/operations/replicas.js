import { routers } from "../net/routers.js";
import { byId } from "../ui/dom.js";
import { count } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { markFresh, markStale } from "../ui/stale.js";
import { pausedOrders } from "./paused-orders.js";
import { ownReports, replicaTable } from "./replica-table.js";

/** Health is asked for every second, and may itself take a second. */
const STALE_MS = 3000;

let shownAt = 0;

/** With no leader, a router may be unable to check a key or to see the others. So each is then asked about itself. */
export function startReplicas() {
  routers.addEventListener("change", () => {
    if (routers.reach !== "serving") {
      draw(ownReports(), []);
    } else if (Date.now() - shownAt > STALE_MS && byId("replicas").checkVisibility()) {
      markStale(byId("replicas"));
    }
  });
}

/** @param {import("../net/types.js").Health} health */
export function showReplicas({ replicas, shards, unreachable }) {
  if (routers.reach !== "serving") return;
  const open = shards.reduce((sum, shard) => sum + shard.openOrders, 0);
  const problems = unreachable.map(({ shard, detail }) => `Shard ${shard} does not answer: ${detail}`);
  const note = unreachable.length ? [] : [`Orders: ${count(open)} open, `, pausedOrders(shards)];
  draw(replicaTable(replicas, problems, shards), note);
}

/** @param {Node[]} content @param {import("../ui/dom.js").Content[]} note */
function draw(content, note) {
  redraw(byId("replicas-body"), ...content);
  redraw(byId("replicas-note"), ...note);
  shownAt = Date.now();
  markFresh(byId("replicas"));
}
