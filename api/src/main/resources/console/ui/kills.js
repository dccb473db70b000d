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
