import { attempt, get, path } from "../net/api.js";
import { ask, field } from "../ui/dialog.js";
import { button, fill, tag } from "../ui/dom.js";
import { count } from "../ui/format.js";

/**
 * Asks for the venue's word on a stuck child, and ends the child with it.
 * @param {import("../net/types.js").UnknownChild} child
 */
export function askToSettle({ childId, venue, trader, contract, size }) {
  const known = tag("p");
  const fills = tag("div");
  describeKnown(childId).then(
    (text) => fill(known, text),
    (error) => fill(known, `Could not load the fills already known: ${error.message}.`),
  );
  ask({
    title: `Settle ${childId} by hand?`,
    content: [
      tag("p", `${trader}'s child for ${count(size)} of ${contract} on ${venue}.`),
      known,
      tag("p.notice.warn", `Ask ${venue} first. What you leave out is routed again, so a missed fill overfills.`),
      field("Who at the venue confirmed it, and how", { name: "note", required: true, maxlength: 500 }),
      fills,
      button("Add a fill", () => addFill(fills)),
    ],
    verb: "Settle child",
    dangerous: true,
    action: (fields) => {
      const [execIds, prices, sizes, fees] = ["execId", "price", "size", "fee"].map((name) => fields.getAll(name));
      const listed = execIds.map((execId, i) => ({ execId, price: prices[i], size: Number(sizes[i]), fee: fees[i] }));
      const body = { note: fields.get("note"), fills: listed };
      return attempt("POST", path`/v1/admin/children/${childId}/settlement`, { body });
    },
  });
}

/** @param {string} childId */
async function describeKnown(childId) {
  /** @type {import("../net/types.js").Order} */
  const order = await get(path`/v1/orders/${childId.split("-")[0]}`);
  const fills = order.fills.filter((fill) => fill.childId === childId);
  const listed = fills.map(({ execId, size, price }) => `${count(size)} at ${price} (${execId})`).join(", ");
  return `It is to ${order.side} ${order.outcome.toUpperCase()}. Fills already known: ${listed || "none"}.`;
}

/** @param {HTMLElement} fills */
function addFill(fills) {
  const row = tag(
    "div.fields",
    field("Execution id", { name: "execId", required: true }),
    field("Price", { name: "price", required: true, inputmode: "decimal" }),
    field("Size", { name: "size", required: true, pattern: "[0-9]+" }),
    field("Fee", { name: "fee", required: true, inputmode: "decimal" }),
    button("Remove", () => row.remove()),
  );
  fills.append(row);
  row.querySelector("input")?.focus();
}
