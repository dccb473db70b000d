// What each shard's leader has just said of the kill switches. Nothing is assumed of a shard that does not answer.

import { describeKill } from "../ui/kills.js";

/** @typedef {import("../net/types.js").Health} Health */
/** @typedef {import("../net/types.js").Kill} Kill */

/** @param {{shard: number}[]} shards */
export const named = (shards) => `shard${shards.length === 1 ? "" : "s"} ${shards.map(({ shard }) => shard).join(", ")}`;

/** Each switch that is on anywhere, or on its way. @param {Health} health */
export function killsAnywhere({ kills = [], shards }) {
  const all = [...kills, ...shards.flatMap((shard) => shard.kills)];
  return [...new Map(all.map((kill) => [describeKill(kill), kill])).values()];
}

/** Where a switch is not known to be in force; "" if it is everywhere. @param {Kill} kill @param {Health} health */
export function gapsOf(kill, { shards, unreachable }) {
  const without = shards.filter(({ kills }) => !kills.some((on) => describeKill(on) === describeKill(kill)));
  return [
    without.length > 0 && `Not in force on ${named(without)}.`,
    unreachable.length > 0 && `Not confirmed on ${named(unreachable)}.`,
  ]
    .filter(Boolean)
    .join(" ");
}
