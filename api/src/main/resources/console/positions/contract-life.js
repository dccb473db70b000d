import { attempt, deliver, path } from "../net/api.js";
import { ask, choice, field } from "../ui/dialog.js";
import { button, tag } from "../ui/dom.js";
import { deadline, NONE, price } from "../ui/format.js";
import { figures, table } from "../ui/table.js";
import { venueLabel, venueNames } from "../ui/venues.js";

/** @typedef {import("../net/types.js").Contract} Contract */

/** @type {import("../ui/table.js").Column<{venue: string, payout: string, by: string}>[]} */
const RESULTS = [
  { title: "Venue", cell: (result) => venueLabel(result.venue) },
  { title: "YES pays", style: "number", cell: (result) => price(result.payout) },
  { title: "Given by", cell: (result) => result.by },
];

/** Asks an operator for a contract, and then offers to close, resolve or retire it. @param {() => void} onChanged */
export function askForContract(onChanged) {
  ask({
    title: "Close, resolve or retire a contract",
    content: [field("Contract", { name: "contract", required: true })],
    verb: "Show contract",
    action: (fields) => show(String(fields.get("contract")).trim(), onChanged),
  });
}

/** @param {string} name @param {() => void} onChanged */
async function show(name, onChanged) {
  const { body: contract, revision: seen } = await attempt("GET", path`/v1/contracts/${name}`);
  const results = contract.results ?? [];

  /** @param {Step} step */
  function confirm({ method, under = "", body, ...question }) {
    dialog.close();
    ask({
      ...question,
      action: async (fields, onRepeat) => {
        await deliver(method, path`/v1/admin/contracts/${name}` + under, body?.(fields), { about: `${question.verb} (${name})`, seen, onRepeat });
        onChanged();
      },
    });
  }

  const steps = [closing(contract), resolving(name), ...(results.length > 0 ? [withdrawing(name)] : []), retiring(name)];
  const dialog = ask({
    title: `${name} is ${contract.state}`,
    content: [
      figures([
        ["Title", contract.title || NONE],
        ["Event", contract.event ?? NONE],
        ["Closes", contract.closesAt ? deadline(contract.closesAt) : NONE],
        ["Shard", String(contract.shard ?? NONE)],
      ]),
      table(RESULTS, results, "It has no result."),
      tag("div.contract-steps", ...steps.map((step) => button(step.verb, () => confirm(step), step.verb))),
    ],
    verb: "Done",
    action: async () => {},
  });
}

/**
 * A change to a contract, and the question that confirms it.
 * @typedef {object} Step
 * @property {string} title
 * @property {import("../ui/dom.js").Content[]} content
 * @property {string} verb
 * @property {boolean} [dangerous]
 * @property {string} method
 * @property {string} [under] what follows the contract's own path
 * @property {(fields: FormData) => Record<string, unknown>} [body]
 */

/** @param {Contract} contract @returns {Step} */
function closing({ name, event = "", closesAt }) {
  const shown = closesAt ? new Date(closesAt).toLocaleString("sv").replace(" ", "T") : "";
  const instant = (/** @type {unknown} */ local) => (local ? new Date(String(local)).toISOString() : "");
  return {
    title: `When does ${name} close?`,
    content: [
      field("Closes at, or empty for never", { name: "closesAt", type: "datetime-local", step: 1, value: shown }),
      field("Event", { name: "event", value: event }),
      tag("p.faint", `Its orders end at that time. The time zone is ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`),
    ],
    verb: "Set close",
    method: "PATCH",
    // An untouched time is not sent, because a local time can be ambiguous and has no fraction of a second.
    body: (fields) => ({
      event: String(fields.get("event")).trim(),
      ...(instant(fields.get("closesAt")) !== instant(shown) && { closesAt: instant(fields.get("closesAt")) }),
    }),
  };
}

/** @param {string} name @returns {Step} */
const resolving = (name) => ({
  title: `Resolve ${name}?`,
  content: [
    field("What YES pays, from 0 to 1", { name: "payout", inputmode: "decimal", required: true }),
    choice("On", { name: "venue" }, "All venues", venueNames()),
    tag("p.faint", "Its orders end, and positions turn into cash. Resolving it again corrects the result."),
  ],
  verb: "Resolve",
  dangerous: true,
  method: "POST",
  under: "/resolution",
  body: (fields) => ({ payout: String(fields.get("payout")).trim(), venue: fields.get("venue") || undefined }),
});

/** @param {string} name @returns {Step} */
const withdrawing = (name) => ({
  title: `Withdraw the results of ${name}?`,
  content: [tag("p", "A result that a venue reported stays while that venue lists the contract. With no result left, it can trade again.")],
  verb: "Withdraw results",
  dangerous: true,
  method: "DELETE",
  under: "/resolution",
});

/** @param {string} name @returns {Step} */
const retiring = (name) => ({
  title: `Retire ${name}?`,
  content: [tag("p", "It leaves the desk for good, and its result can no longer be corrected.")],
  verb: "Retire",
  dangerous: true,
  method: "DELETE",
});
