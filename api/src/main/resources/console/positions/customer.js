import { getPatiently } from "../net/api.js";
import { ask, field } from "../ui/dialog.js";
import { tag } from "../ui/dom.js";
import { accountText, price } from "../ui/format.js";
import { table } from "../ui/table.js";
import { holderIn, PROFIT, signed, venueParts } from "./columns.js";

/** @type {import("../ui/table.js").Column<import("./columns.js").Position>[]} */
const COLUMNS = [
  { title: "Contract", cell: (row) => row.contract },
  { title: "YES held", style: "number", cell: (row) => signed(row.size) },
  { title: "Average cost", style: "number", cell: (row) => price(row.averageCost) },
  ...PROFIT,
  { title: "Venues", cell: venueParts },
];

/** Shows an operator the positions of one of a broker's customers. */
export function askForCustomer() {
  ask({
    title: "Find a broker's customer",
    content: [field("Account", { name: "account", required: true, maxlength: 64 }), field("Broker, if there are several", { name: "trader" })],
    verb: "Show positions",
    action: async (fields) => {
      const holder = holderIn(fields);
      const { positions, nextCursor } = await getPatiently("/v1/admin/positions", { ...holder, limit: "100" });
      ask({
        title: `Positions of account ${accountText(holder.account ?? "")}`,
        content: [
          tag("div.customer-positions", table(COLUMNS, positions, "This account has no positions.")),
          tag("p.faint", nextCursor && "These are the largest 100. ", "Its orders are under Reports, in Find orders."),
        ],
        verb: "Find another",
        action: async () => askForCustomer(),
      });
    },
  });
}
