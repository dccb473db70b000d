import { deliver } from "../net/api.js";
import { ask } from "../ui/dialog.js";
import { button, byId, formById, inputById, say, tag } from "../ui/dom.js";
import { capitalised } from "../ui/format.js";
import { describeKill } from "../ui/kills.js";
import { redraw } from "../ui/redraw.js";
import { state, table } from "../ui/table.js";
import { lostHistory } from "./lost-history.js";
import { gapsOf, killsAnywhere, named } from "./shard-kills.js";

/** @typedef {import("../net/types.js").Kill} Kill */

/** @type {import("../ui/table.js").Column<{kill: Kill, gaps: string}>[]} */
const COLUMNS = [
  {
    title: "On for",
    style: "prose",
    cell: ({ kill, gaps }) => tag("div", state(gaps ? "warn" : "bad", capitalised(describeKill(kill))), tag("div", gaps)),
  },
  {
    title: "Switch",
    style: "number.tight",
    cell: ({ kill }) => button("Resume", () => askToSwitch(kill, false), `Resume ${describeKill(kill)}`),
  },
];

let onSwitched = () => {};
/** @type {string | null} */
let revisionOnShow = null;

/** @param {string | null} revision the desk's, as the page is about to show it */
export function noteRevision(revision) {
  revisionOnShow = revision;
}

/** @param {() => void} onChange */
export function startKillSwitch(onChange) {
  onSwitched = onChange;
  byId("kill-desk").addEventListener("click", () => askToSwitch({ scope: "desk" }, true));
  formById("kill-form").addEventListener("submit", (event) => {
    event.preventDefault();
    askToSwitch({ scope: inputById("kill-scope").value, name: inputById("kill-name").value.trim() }, true);
  });
}

/** @param {import("../net/types.js").Health} health */
export function showKills(health) {
  const { shards, unreachable } = health;
  const lines = killsAnywhere(health).map((kill) => ({ kill, gaps: gapsOf(kill, health) }));
  const partial = unreachable.length > 0;
  const none = shards.length === 0 ? "" : partial ? `No switch is on for ${named(shards)}.` : "No switch is on.";
  say(byId("kills-count"), lines.length ? `${lines.length} on` : "");
  redraw(
    byId("kills-body"),
    table(COLUMNS, lines, none, ({ kill }) => describeKill(kill)),
    tag("p.problem", partial && `Not known for ${named(unreachable)}, where no leader answers.`),
  );
}

/** The dialog opens with the focus on Back, so a stray Enter changes nothing. @param {Kill} kill @param {boolean} on */
export function askToSwitch(kill, on) {
  const seen = revisionOnShow;
  ask({
    title: `${on ? "Kill" : "Resume"} trading for ${describeKill(kill)}?`,
    content: [
      tag("p.notice.bad", !on && kill.scope === "desk" && lostHistory()),
      tag("p", consequence(kill, on)),
      tag("p.faint", "This is recorded under your name."),
    ],
    verb: on ? "Kill trading" : "Resume trading",
    dangerous: on,
    action: () => deliver("PUT", "/v1/admin/kills", { ...kill, on }, { seen }).finally(onSwitched),
  });
}

/** @param {Kill} kill @param {boolean} on */
function consequence({ scope }, on) {
  if (scope === "venue") {
    return on
      ? "Children working there are cancelled, and their orders are routed to the other venues."
      : "Children are sent there again. This also lifts a halt that the venue brought on itself.";
  }
  return on
    ? "Its open orders are cancelled at every venue, and new ones are refused. Resuming will not bring them back."
    : "New orders are accepted again. Those that were cancelled stay cancelled.";
}
