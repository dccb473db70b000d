// After a restore or a power cut: what the shards are still checking, and what they know that they have lost.

import { byId, say } from "../ui/dom.js";

let loss = "";

/** What may be missing, while that keeps trading stopped; else "". */
export const lostHistory = () => loss;

/** @param {import("../net/types.js").Health} health */
export function showLostHistory({ shards }) {
  loss = shards.flatMap(({ shard, lostHistory }) => (lostHistory ? [`Shard ${shard}: ${lostHistory}`] : [])).join("\n");
  const unchecked = [...new Set(shards.flatMap(({ uncheckedVenues }) => uncheckedVenues))].join(", ");
  say(byId("loss-banner"), loss);
  say(
    byId("unchecked-banner"),
    unchecked && `Orders from before the restart wait until these venues have listed their children: ${unchecked}.`,
  );
}
