import { deliver, path } from "../net/api.js";
import { ask, field } from "../ui/dialog.js";
import { button, element, say, tag } from "../ui/dom.js";
import { count, duration } from "../ui/format.js";

/** Younger children are nearly always settled by their venue's next answer. */
export const STUCK_MS = 5000;
/** Each settlement asks its venue afresh, so only so many are under way at once. */
const AT_ONCE = 4;

const ANSWERS = { "not-found": "Not found", "shut-out": "Not found, and shut out", live: "Live", ended: "Ended, with fills missing" };

/** @typedef {import("../net/types.js").UnknownChild} UnknownChild */

/** @param {UnknownChild} child */
export const lastAnswer = ({ lastAnswer: said, answerAgeMs = 0 }) => (said ? `${ANSWERS[said]}, ${duration(answerAgeMs)} ago` : "None");

/** Whether its venue does not have the child, and cannot rule it out. @param {UnknownChild} child */
export const isLost = ({ ageMs, lastAnswer: said }) => ageMs >= STUCK_MS && (said === "not-found" || said === "shut-out");

/**
 * Shows the lost children, and settles as unfilled those that the operator ticks. The list does not change while it is open.
 * @param {UnknownChild[]} children
 */
export function askToSettleLost(children) {
  const rows = children.map(rowOf);
  const venues = [...new Set(children.map(({ venue }) => venue))];
  /** @param {string} venue */
  const tick = (venue) => rows.forEach(({ child, box }) => (box.checked ||= child.venue === venue && !box.disabled));
  ask({
    title: "Settle lost children as unfilled?",
    content: [
      tag("p.notice.warn", "Ask the venue first. Settling cancels the rest of each order. A child that is not shut out can still arrive and trade."),
      field("Who at the venue confirmed it, and how", { name: "note", required: true, maxlength: 500 }),
      tag("div.fields", ...venues.map((venue) => button(`Tick all on ${venue}`, () => tick(venue)))),
      tag("div.lost-children", ...rows.map(({ label }) => label)),
    ],
    verb: "Settle ticked children",
    dangerous: true,
    action: (fields) => settleTicked(rows, String(fields.get("note"))),
  });
}

/** @param {UnknownChild} child */
function rowOf(child) {
  const box = /** @type {HTMLInputElement} */ (element("input", { type: "checkbox", "aria-label": child.childId }));
  const outcome = tag("b");
  const about = `${child.childId}: ${child.trader}'s ${count(child.size)} of ${child.contract} on ${child.venue}, sent ${duration(child.ageMs)} ago.`;
  const answers = ` Last answer: ${lastAnswer(child).toLowerCase()}, after ${count(child.queries)} queries. `;
  return { child, box, outcome, label: tag("label.check", box, tag("span", about, answers, outcome)) };
}

/** One child's refusal does not stop the others, but a doubt does, since each would wait as long. @param {ReturnType<typeof rowOf>[]} rows @param {string} note */
async function settleTicked(rows, note) {
  const waiting = rows.filter(({ box }) => box.checked);
  const total = waiting.length;
  if (total === 0) throw new Error("Nothing was sent, because no child is ticked.");
  let settled = 0;
  async function work() {
    for (let row = waiting.shift(); row; row = waiting.shift()) {
      try {
        const { childId } = row.child;
        await deliver("POST", path`/v1/admin/children/${childId}/settlement`, { note, fills: [] }, { about: `Settle ${childId} by hand` });
        settled++;
        [row.box.checked, row.box.disabled] = [false, true];
        say(row.outcome, "Settled.");
      } catch (caught) {
        const { message, unknown } = /** @type {import("../net/api.js").ApiError} */ (caught);
        say(row.outcome, message);
        if (unknown) for (const { outcome } of waiting.splice(0)) say(outcome, "Not sent, because another is in doubt.");
      }
    }
  }
  await Promise.all(Array.from({ length: AT_ONCE }, work));
  if (settled < total) throw new Error(`Settled ${settled} of ${total}. The others stay ticked, each with its reason.`);
}
