import { deliver, ENTER_WITHIN_MS, get, newId } from "../net/api.js";
import { routers } from "../net/routers.js";
import { ask, field } from "../ui/dialog.js";
import { tag } from "../ui/dom.js";
import { count, price } from "../ui/format.js";
import { venueParts } from "./columns.js";

/**
 * Sends an immediate reduce-only order for each side that is held on some venue. Confirming twice is safe, since the
 * second order can only close what the first has left.
 * @param {import("./columns.js").Position} position
 * @param {() => void} onSent
 * @param {string} [trader] whose it is, if an operator closes it
 */
export function askToClose(position, onSent, trader) {
  const { contract, byVenue, mark } = position;
  const held = (/** @type {number} */ sign) => Object.values(byVenue).reduce((sum, size) => sum + Math.max(0, sign * size), 0);
  const legs = [
    { side: "sell", size: Math.ceil(held(1)), worst: "Lowest" },
    { side: "buy", size: Math.ceil(held(-1)), worst: "Highest" },
  ].filter(({ size }) => size > 0);
  ask({
    title: `Close ${trader ? `${trader}'s` : "your"} position in ${contract}?`,
    content: [
      tag("p", venueParts(position)),
      ...legs.map(({ side, size, worst }) =>
        field(`${worst} price to ${side} ${count(size)} YES, net of fees`, { name: side, inputmode: "decimal", required: true }),
      ),
      tag("p.faint", `${mark ? `The mark is ${price(mark)}. ` : ""}What cannot trade at once stays in your position.`),
    ],
    verb: "Close position",
    action: async (fields, onRepeat) => {
      for (const { side, size } of legs) {
        const enterBy = new Date(routers.now() + ENTER_WITHIN_MS).toISOString();
        const limit = String(fields.get(side)).trim();
        const order = { clientOrderId: newId(), contract, side, size, limit, timeInForce: "ioc", reduceOnly: true, enterBy };
        await deliver("POST", trader ? `/v1/admin/traders/${encodeURIComponent(trader)}/orders` : "/v1/orders", order, { onRepeat });
      }
      onSent();
    },
  });
}

/** Asks an operator whose position to close, and then for the price. @param {() => void} onSent */
export function askToCloseForTrader(onSent) {
  ask({
    title: "Close a trader's position",
    content: [field("Trader", { name: "trader", required: true }), field("Contract", { name: "contract", required: true })],
    verb: "Show position",
    action: async (fields) => {
      const [trader, contract] = [String(fields.get("trader")), String(fields.get("contract"))];
      const [position] = (await get("/v1/admin/positions", { trader, contract })).positions;
      if (!Object.values(position?.byVenue ?? {}).some(Boolean)) throw new Error(`${trader} holds none of ${contract} on any venue.`);
      askToClose(position, onSent, trader);
    },
  });
}
