import { deliver } from "../net/api.js";
import { ask } from "../ui/dialog.js";
import { button, byId, formById, inputById, say, tag } from "../ui/dom.js";
import { capitalised } from "../ui/format.js";
import { describeKill } from "../ui/kills.js";
import { redraw } from "../ui/redraw.js";
import { state, table } from "../ui/table.js";
import { lostHistory } from "./lost-history.js";

/** @typedef {import("../net/types.js").Kill} Kill */

/** @type {import("../ui/table.js").Column<Kill>[]} */
const COLUMNS = [
  { title: "On for", style: "prose", cell: (kill) => state("bad", capitalised(describeKill(kill))) },
  {
    title: "Switch",
    style: "number.tight",
    cell: (kill) => button("Resume", () => askToSwitch(kill, false), `Resume ${describeKill(kill)}`),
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

/** @param {Kill[] | undefined} kills */
export function showKills(kills) {
  say(byId("kills-count"), kills?.length ? `${kills.length} on` : "");
  const none = kills ? "No switch is on." : "Not known: no shard's leader answers.";
  redraw(byId("kills-body"), table(COLUMNS, kills ?? [], none, describeKill));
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
