const NAMED_MAX = 4;

/** @typedef {import("../net/types.js").Kill} Kill */

/** @param {Kill} kill */
export const describeKill = ({ scope, name }) => (scope === "desk" ? "the whole desk" : `${scope} ${name}`);

/** The desk's comes first, so that it is never among those that are only counted. @param {Kill[]} kills */
export function describeKills(kills) {
  const sorted = kills.toSorted((a, b) => Number(b.scope === "desk") - Number(a.scope === "desk"));
  const more = kills.length > NAMED_MAX ? ` and ${kills.length - NAMED_MAX} more` : "";
  return sorted.slice(0, NAMED_MAX).map(describeKill).join(", ") + more;
}

/** Who is signed in, and the switches that they were last told of. @type {{name: string, kills: Kill[]}} */
let me = { name: "", kills: [] };

/** @param {typeof me} latest */
export function noteKills(latest) {
  me = latest;
}

/** @param {string} venue */
export const isKilled = (venue) => me.kills.some(({ scope, name }) => scope === "venue" && name === venue);

/** The switches that refuse an order. An operator's close passes its trader's. @param {string} contract @param {boolean} own */
export const killsOfOrder = (contract, own) =>
  me.kills.filter(({ scope, name }) => scope === "desk" || (scope === "contract" && name === contract) || (own && scope === "trader" && name === me.name));
