import { deliver } from "../net/api.js";
import { routers } from "../net/routers.js";
import { ask } from "../ui/dialog.js";
import { button, byId, formById, inputById, say, tag } from "../ui/dom.js";
import { capitalised } from "../ui/format.js";
import { describeKill, describeKills } from "../ui/kills.js";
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
/** @type {import("../net/types.js").Health} */
let healthOnShow = { replicas: [], shards: [], unreachable: [] };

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
  const { shards, unreachable } = (healthOnShow = health);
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
  const about = `${on ? "Kill" : "Resume"} trading for ${describeKill(kill)}`;
  ask({
    title: `${about}?`,
    content: [
      tag("p.notice.bad", !on && kill.scope === "desk" && lostHistory()),
      tag("p", on ? killing(kill) : resuming(kill)),
      tag("p.faint", "This is recorded under your name."),
    ],
    verb: on ? "Kill trading" : "Resume trading",
    dangerous: on,
    action: async (_, onRepeat) => {
      const repeating = (cause = "") => onRepeat(on ? `The kill is not confirmed. ${cause} ${wayOut()}` : forResume(cause));
      try {
        await deliver("PUT", "/v1/admin/kills", { ...kill, on }, { about, seen, onRepeat: repeating });
      } catch (caught) {
        const error = /** @type {import("../net/api.js").ApiError} */ (caught);
        error.message = on ? failedKill(error) : forResume(error.message);
        throw error;
      } finally {
        onSwitched();
      }
    },
  });
}

/** @param {import("../net/api.js").ApiError} error */
function failedKill({ message, unknown, judged, code }) {
  if (code === "overtaken") return "A later resume has overtaken this kill, so it is not in force. Confirm again if you still want it.";
  const cause = message.replace(/\.$/, "");
  return `${unknown ? cause : `Nothing was killed: ${cause}`}. ${judged ? "" : wayOut()}`;
}

/** A router's advice in an outage is for a kill. @param {string} message */
const forResume = (message) => message.replace(/To turn a switch on.*/, "Confirm again once shard 0 has a leader.");

function wayOut() {
  const pull = `crossvenue admin pull ${routers.reach === "unreachable" ? "ROUTER" : routers.status.id}`;
  return `Orders may still be filling. While a shard has no leader, "${pull}" on that router's machine cancels all of the desk's children. It may ask to be run again with the rescue key.`;
}

/** @param {Kill} kill */
function killing({ scope }) {
  return scope === "venue"
    ? "Children working there are cancelled, and their orders are routed to the other venues."
    : "Its open orders are cancelled at every venue, and new ones are refused. Resuming will not bring them back.";
}

/** It promises nothing that another switch, or a venue's own halt, prevents. @param {Kill} kill */
function resuming(kill) {
  const others = killsAnywhere(healthOnShow).filter((other) => describeKill(other) !== describeKill(kill));
  if (others.some(({ scope }) => scope === "desk")) {
    return "This switch goes off, but nothing trades while the one for the whole desk is on.";
  }
  const halted = new Set(
    healthOnShow.shards.flatMap(({ venues }) => venues.filter((venue) => venue.selfHalted).map(({ name }) => name)),
  );
  if (kill.scope === "venue") {
    return halted.has(kill.name ?? "")
      ? `This switch goes off, but ${kill.name} has halted trading, and gets no children until it ends that itself.`
      : "Children may be sent there again. This also lifts a quarantine.";
  }
  const overlapping = others.filter(({ scope }) => scope !== kill.scope);
  return [
    "New orders are accepted again. Those that were cancelled stay cancelled.",
    overlapping.length > 0 && `Trading stays stopped for ${describeKills(overlapping)}.`,
    halted.size > 0 && `Halted by the venue: ${[...halted].join(", ")}.`,
  ]
    .filter(Boolean)
    .join(" ");
}
