// Finds any trader's orders, open or finished, a page at a time.

import { get } from "../net/api.js";
import { openOrder } from "../trade/order-dialog.js";
import { statusLabel } from "../trade/words.js";
import { button, byId, fill, formById, tag } from "../ui/dom.js";
import { accountText, capitalised, count, price, time } from "../ui/format.js";
import { table } from "../ui/table.js";

/** @type {import("../ui/table.js").Column<import("../net/types.js").Order>[]} */
const COLUMNS = [
  { title: "Entered", style: "faint", cell: (order) => time(order.createdAt) },
  { title: "Order", style: "order-links", cell: ({ orderId }) => button(orderId, () => openOrder(orderId)) },
  { title: "Trader", style: "name", cell: (order) => order.trader },
  { title: "Own id", style: "name", cell: (order) => order.clientOrderId },
  { title: "Account", style: "name", cell: (order) => accountText(order.account ?? "") },
  { title: "Contract", style: "name", cell: (order) => order.contract },
  { title: "Side", cell: (order) => `${capitalised(order.side)} ${order.outcome.toUpperCase()}` },
  { title: "Size", style: "number", cell: (order) => count(order.size) },
  { title: "Limit", style: "number", cell: (order) => price(order.limit) },
  { title: "Traded", style: "number", cell: (order) => count(order.traded.size) },
  { title: "Net price", style: "number", cell: (order) => price(order.traded.averageNetPrice) },
  { title: "Status", cell: statusLabel },
];

export function startSearch() {
  const form = formById("search-form");
  const body = byId("search-body");
  let searches = 0;

  /** @param {Record<string, string>} filter @param {string} cursor */
  async function show(filter, cursor) {
    const search = ++searches;
    fill(body, tag("p.empty", "Searching…"));
    try {
      const { orders, nextCursor } = await get("/v1/admin/orders", { ...filter, cursor });
      if (search !== searches) return;
      const older = () => void show(filter, nextCursor);
      if (orders.length === 0 && nextCursor) older();
      else fill(body, table(COLUMNS, orders, "No more orders match."), nextCursor && button("Older", older));
    } catch (error) {
      if (search === searches) fill(body, tag("p.empty.problem", `The search failed: ${/** @type {Error} */ (error).message}`));
    }
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const filter = /** @type {Record<string, string>} */ (Object.fromEntries(new FormData(form)));
    for (const name of ["trader", "contract"]) filter[name] = filter[name].trim();
    if (!filter.account) delete filter.account;
    for (const end of ["from", "to"]) filter[end] &&= new Date(filter[end]).toISOString();
    show(filter, "");
  });
}
