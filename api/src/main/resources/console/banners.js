// What everyone must know on every page: whether the screen is live, and whether a kill switch or an outage stops trading.

import { get } from "./net/api.js";
import { Poll } from "./net/poll.js";
import { routers } from "./net/routers.js";
import { byId, say } from "./ui/dom.js";
import { time } from "./ui/format.js";
import { describeKills, noteKills } from "./ui/kills.js";
import { markFresh, markStale } from "./ui/stale.js";

const TROUBLE = {
  serving: ["Reconnecting", "The order stream is reconnecting."],
  leaderless: ["No leader", "A shard has no leader in reach, so its orders and cancels fail. That stops no other shard."],
  unreachable: ["Offline", "No router answers. Still trying all of them."],
};

let liveAt = 0;

/** Says that a shard waits for `admin reopen`; else "". */
export const reopenWait = () =>
  routers.reach !== "unreachable" && routers.status.awaitsReopen
    ? "After a long outage, new orders are refused until an operator runs: crossvenue admin reopen"
    : "";

/** @param {boolean} streamLive */
export function showConnection(streamLive) {
  const live = streamLive && routers.reach === "serving";
  const starting = liveAt === 0 && routers.reach === "serving";
  const [label, cause] = TROUBLE[routers.reach];
  const since = `Your list of orders ${liveAt ? `is stale since ${time(liveAt)}` : "may lack some"}. Open orders may still be filling.`;
  if (live) liveAt = Date.now();
  byId("connection").className = `state ${live ? "good" : "warn"}`;
  say(byId("connection"), live ? `Live on router ${routers.status.id}` : starting ? "Connecting" : label);
  say(byId("stale-banner"), live || starting ? "" : `${cause} ${since}`);
  say(byId("reopen-banner"), reopenWait());
  (live ? markFresh : markStale)(byId("blotter"));
}

/** @param {(me: import("./net/types.js").Me) => void} onMe hears who is signed in, whose role may have changed */
export function watchKills(onMe) {
  const banner = byId("kill-banner");
  let [on, heardAt, current] = ["", 0, false];
  /** A trader is not told of other traders' switches. */
  let none = "";

  /** Any one leader can confirm the switches, but they stop only the shards that have heard of them. */
  function draw() {
    const everywhere = routers.reach === "serving";
    banner.className = `notice ${current && everywhere ? "bad" : "warn"}`;
    if (current) {
      const gap = everywhere ? "" : " That is not confirmed on every shard, so orders may still be filling.";
      say(banner, on && `Kill switch on for ${on}.${gap}`);
    } else {
      const last = heardAt ? ` At ${time(heardAt)}, ${on ? `one was on for ${on}` : none}.` : "";
      say(banner, document.hidden && !on ? "" : `The kill switches are not known.${last}`);
    }
  }

  const poll = new Poll({
    panels: [byId("banners")],
    everyMs: 1000,
    load: () => get("/v1/me"),
    show: (/** @type {import("./net/types.js").Me} */ me) => {
      [on, heardAt, current] = [describeKills(me.kills), Date.now(), true];
      noteKills(me);
      none = me.role === "operator" ? "none was on" : "none was on for you";
      draw();
      onMe(me);
    },
    lapsed: () => {
      current = false;
      draw();
    },
  });
  routers.addEventListener("change", () => heardAt && draw());
  poll.restart();
  return poll;
}
