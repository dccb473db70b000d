/** @param {import("../net/types.js").Kill} kill */
export const describeKill = ({ scope, name }) => (scope === "desk" ? "the whole desk" : `${scope} ${name}`);
