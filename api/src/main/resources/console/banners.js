// What everyone must know on every page: whether the screen is live, and whether a kill switch is on.

import { get } from "./net/api.js";
import { Poll } from "./net/poll.js";
import { routers } from "./net/routers.js";
import { byId, say } from "./ui/dom.js";
import { time } from "./ui/format.js";
import { describeKill } from "./ui/kills.js";
import { markFresh, markStale } from "./ui/stale.js";

const TROUBLE = {
  serving: ["Reconnecting", "The order stream is reconnecting."],
  leaderless: ["No leader", "The routers have no leader, so they take no orders or cancels."],
  unreachable: ["Offline", "No router answers. Still trying all of them."],
};

let liveAt = 0;

/** @param {boolean} streamLive */
export function showConnection(streamLive) {
  const live = streamLive && routers.reach === "serving";
  const starting = liveAt === 0 && routers.reach === "serving";
  const [label, cause] = TROUBLE[routers.reach];
  const since = liveAt ? `What you see is stale since ${time(liveAt)}. Open orders may still be filling.` : "";
  if (live) liveAt = Date.now();
  byId("connection").className = `state ${live ? "good" : "warn"}`;
  say(byId("connection"), live ? `Live on router ${routers.status.id}` : starting ? "Connecting" : label);
  say(byId("stale-banner"), live || starting ? "" : `${cause} ${since}`);
  (live ? markFresh : markStale)(byId("blotter"));
}

/** @param {(me: import("./net/types.js").Me) => void} onMe hears who is signed in, whose role may have changed */
export function watchKills(onMe) {
  const poll = new Poll({
    panels: [byId("banners")],
    everyMs: 1000,
    load: () => get("/v1/me"),
    show: (/** @type {import("./net/types.js").Me} */ me) => {
      const { kills } = me;
      say(byId("kill-banner"), kills.length ? `Kill switch on for ${kills.map(describeKill).join(", ")}.` : "");
      onMe(me);
    },
  });
  poll.restart();
  return poll;
}
