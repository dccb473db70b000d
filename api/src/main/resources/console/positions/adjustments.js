import { deliver, get, newId, path } from "../net/api.js";
import { ask, choice, field } from "../ui/dialog.js";
import { button, element, tag } from "../ui/dom.js";
import { price, time } from "../ui/format.js";
import { table } from "../ui/table.js";
import { venueLabel, venueNames } from "../ui/venues.js";
import { holderIn, positionFields, signed, venueParts, whose } from "./columns.js";

/** @typedef {import("./columns.js").Holder} Holder */
/** @typedef {{id: string, trader: string, account?: string, contract: string, venue: string, size: number, price: string, note: string, at: string}} Adjustment */

/** An undo's id is that of its adjustment, with this ending. */
const UNDO = "~undo";

/** Asks an operator whose position to adjust, and then offers to book an adjustment or undo one. @param {() => void} onBooked */
export function askToAdjust(onBooked) {
  ask({
    title: "Adjust a trader's position",
    content: positionFields(),
    verb: "Show position",
    action: (fields) => show(holderIn(fields), String(fields.get("contract")), onBooked),
  });
}

/** @param {Holder} holder @param {string} contract @param {() => void} onBooked */
async function show(holder, contract, onBooked) {
  const [position] = (await get("/v1/admin/positions", { ...holder, contract })).positions;
  const earlier = await standing(holder, contract);

  /** @param {Adjustment} adjustment */
  function undo(adjustment) {
    if (dialog.ariaBusy) return;
    dialog.close();
    askToUndo(adjustment, onBooked);
  }

  /** @type {import("../ui/table.js").Column<Adjustment>[]} */
  const columns = [
    { title: "Adjusted", cell: (row) => time(row.at) },
    { title: "Venue", cell: (row) => venueLabel(row.venue) },
    { title: "Size", style: "number", cell: (row) => signed(row.size) },
    { title: "Price", style: "number", cell: (row) => price(row.price) },
    { title: "Action", cell: (row) => button("Undo", () => undo(row), `Undo ${row.id}`) },
  ];
  // The dialog has one id, so confirming again after a lost answer cannot book twice.
  const id = newId();
  const dialog = ask({
    title: `Adjust ${whose(holder)} position in ${contract}`,
    content: [
      tag("p", `YES held: ${signed(position?.size ?? 0)} `, position && venueParts(position)),
      earlier.length > 0 && tag("div.earlier-adjustments", table(columns, earlier)),
      tag(
        "div.fields",
        choice("Venue", { name: "venue", required: true, autofocus: true }, "Choose", venueNames()),
        field("YES bought, or − if sold", { name: "size", required: true, pattern: "-?[0-9]+([.][0-9]{1,2})?" }),
        field("Price of YES", { name: "price", required: true, inputmode: "decimal" }),
        field("Fee", { name: "fee", required: true, inputmode: "decimal", value: "0" }),
      ),
      field("Note", { name: "note", maxlength: 300 }),
      position?.carried && tag("label.check", element("input", { type: "checkbox", name: "carried" }), "This gives carried size its venue and cost"),
      tag("p.faint", "Nothing is sent to the venue."),
    ],
    verb: "Book adjustment",
    action: async (fields, onRepeat) => {
      const [venue, size, price, fee, note] = ["venue", "size", "price", "fee", "note"].map((name) => String(fields.get(name)).trim());
      const body = { id, ...holder, contract, venue, size: Number(size), price, fee, note, carried: fields.has("carried") };
      await deliver("POST", "/v1/admin/adjustments", body, { about: `Adjust ${whose(holder)} position in ${contract} by ${signed(body.size)}`, onRepeat });
      onBooked();
    },
  });
}

/** Those that have not been undone, newest first. @param {Holder} holder @param {string} contract */
async function standing(holder, contract) {
  /** @type {Adjustment[]} */
  const all = [];
  for (let cursor = ""; cursor !== null; ) {
    const page = await get("/v1/admin/adjustments", { ...holder, contract, cursor });
    all.push(...page.adjustments);
    cursor = page.nextCursor ?? null;
  }
  const ids = new Set(all.map(({ id }) => id));
  return all.filter(({ id }) => !id.endsWith(UNDO) && !ids.has(id + UNDO)).sort((a, b) => Date.parse(b.at) - Date.parse(a.at));
}

/** @param {Adjustment} adjustment @param {() => void} onBooked */
function askToUndo({ id, trader, account, contract, venue, size, price: paid, note }, onBooked) {
  ask({
    title: `Undo this adjustment of ${whose({ trader, account })} position in ${contract}?`,
    content: [tag("p", `${signed(size)} at ${price(paid)} on ${venue}`), note && tag("p.faint", note)],
    verb: "Undo adjustment",
    dangerous: true,
    action: async (_, onRepeat) => {
      await deliver("DELETE", path`/v1/admin/adjustments/${id}`, null, { about: `Undo the adjustment of ${whose({ trader, account })} position in ${contract}`, onRepeat });
      onBooked();
    },
  });
}
