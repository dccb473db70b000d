// The way from the count of paused orders to each of them.

import { openOrder } from "../trade/order-dialog.js";
import { button, byId, tag } from "../ui/dom.js";
import { count } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { table } from "../ui/table.js";

/** @type {import("../ui/table.js").Column<import("../net/types.js").PausedOrder>[]} */
const COLUMNS = [
  { title: "Order", cell: ({ orderId }) => tag("span.order-links", button(orderId, () => openOrder(orderId))) },
  { title: "Trader", style: "name", cell: ({ trader }) => trader },
  { title: "Contract", style: "name", cell: ({ contract }) => contract },
];

const dialog = /** @type {HTMLDialogElement} */ (byId("paused"));

/** Brings the list up to date, and returns the count that opens it. @param {import("../net/types.js").ShardHealth[]} shards */
export function pausedOrders(shards) {
  const total = shards.reduce((sum, shard) => sum + shard.pausedOrders, 0);
  const oldest = shards.flatMap((shard) => shard.oldestPaused);
  redraw(
    byId("paused-body"),
    tag("p.faint", total > oldest.length && `The oldest ${oldest.length} of ${count(total)}.`),
    table(COLUMNS, oldest, "No order is paused.", ({ orderId }) => orderId),
  );
  const label = `${count(total)} paused`;
  return total === 0 ? label : tag("span.order-links", button(label, () => dialog.showModal(), "List the paused orders"));
}
