import { deliver, ENTER_WITHIN_MS, get, newId } from "../net/api.js";
import { routers } from "../net/routers.js";
import { ask, field } from "../ui/dialog.js";
import { tag } from "../ui/dom.js";
import { count, price } from "../ui/format.js";
import { venueParts } from "./columns.js";

/** The most contracts that one order may have. A trader's own limit comes before the desk's. @param {string} [trader] */
async function orderSizeMax(trader) {
  const levels = trader
    ? [
        (await get("/v1/admin/traders")).traders.find((/** @type {{name: string}} */ each) => each.name === trader)?.limits,
        await get("/v1/admin/limits"),
      ]
    : [(await get("/v1/me")).limits];
  return levels.map((limits) => Number(limits?.orderSize)).find((size) => size > 0) ?? Infinity;
}

/**
 * Sends immediate reduce-only orders for each side that is held on some venue, as many as the limit on size calls for.
 * Confirming twice is safe, since later orders can only close what earlier ones have left.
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
      const sizeMax = await orderSizeMax(trader);
      for (const { side, size: whole } of legs) {
        const limit = String(fields.get(side)).trim();
        for (let left = whole; left > 0; left -= sizeMax) {
          const enterBy = new Date(routers.now() + ENTER_WITHIN_MS).toISOString();
          const size = Math.min(left, sizeMax);
          const order = { clientOrderId: newId(), contract, side, size, limit, timeInForce: "ioc", reduceOnly: true, enterBy };
          await deliver("POST", trader ? `/v1/admin/traders/${encodeURIComponent(trader)}/orders` : "/v1/orders", order, { onRepeat });
        }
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
