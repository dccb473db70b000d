import { deliver, newId, path } from "../net/api.js";
import { ask, field } from "../ui/dialog.js";
import { tag } from "../ui/dom.js";
import { count } from "../ui/format.js";
import { LIMIT_RULE, parseLimit, parseSize, SIZE_RULE } from "./ticket.js";
import { sideLabel } from "./words.js";

/**
 * @param {import("../net/types.js").Summary} order
 * @param {import("./orders.js").Orders} orders
 */
export function askToAmend(order, orders) {
  const terms = order.amending ?? order;
  ask({
    title: `Amend order ${order.orderId}`,
    content: [
      tag("p", sideLabel(order), ` ${order.contract}. The size is the total, with the ${count(order.filled)} filled.`),
      tag(
        "div.fields",
        field("Size", { name: "size", value: terms.size, inputmode: "numeric" }),
        field("Limit, net of fees", { name: "limit", value: terms.limit, inputmode: "decimal" }),
      ),
    ],
    verb: "Amend order",
    action: async (fields) => {
      const size = parseSize(String(fields.get("size")));
      const limit = parseLimit(String(fields.get("limit")));
      if (!size || !limit) throw new Error(size ? LIMIT_RULE : SIZE_RULE);
      const { body } = await deliver("PATCH", path`/v1/orders/${order.orderId}`, { amendId: newId(), size, limit });
      orders.merge(body);
    },
  });
}
