import { deliver, ENTER_WITHIN_MS, getPatiently, newId, path, pause } from "../net/api.js";
import { routers } from "../net/routers.js";
import { count } from "../ui/format.js";
import { sum } from "./close-side.js";

const ENDED = ["filled", "cancelled", "expired"];
const FOLLOW_FOR_MS = 15_000;

/** Gives each risk limit by its name, or Infinity. A trader's own comes before the desk's. @param {string} [trader] */
export async function limitsOf(trader) {
  const levels = trader
    ? [
        (await getPatiently("/v1/admin/traders")).traders.find((/** @type {{name: string}} */ each) => each.name === trader)?.limits,
        await getPatiently("/v1/admin/limits"),
      ]
    : [(await getPatiently("/v1/me")).limits];
  return (/** @type {string} */ name) => levels.map((limits) => Number(limits?.[name])).find((limit) => limit > 0) ?? Infinity;
}

/**
 * Sends immediate reduce-only orders for each side, as many as the limit on size calls for, and says what they closed. So does
 * a failure. Doing it twice is safe, since later orders can only close what earlier ones have left.
 * @param {string} contract
 * @param {{side: string, size: number, limit: string}[]} sides
 * @param {{sizeMax: number, trader?: string, onRepeat: () => void}} options
 */
export async function sendCloses(contract, sides, { sizeMax, trader, onRepeat }) {
  let closed = 0;
  const report = () => `Closed ${count(closed)} of ${count(sum(sides.map(({ size }) => size)))}.`;
  try {
    for (const { side, size: whole, limit } of sides) {
      for (let left = Math.ceil(whole); left > 0; left -= sizeMax) {
        const enterBy = new Date(routers.now() + ENTER_WITHIN_MS).toISOString();
        const size = Math.min(left, sizeMax);
        const order = { clientOrderId: newId(), contract, side, size, limit, timeInForce: "ioc", reduceOnly: true, enterBy };
        const saved = await deliver("POST", trader ? path`/v1/admin/traders/${trader}/orders` : "/v1/orders", order, { onRepeat });
        const filled = await filledInTheEnd(saved.body);
        closed = sum([closed, filled]);
        if (filled < size) break;
      }
    }
  } catch (error) {
    if (closed && error instanceof Error) error.message = `${report()} The next order: ${error.message}`;
    throw error;
  }
  return closed ? report() : "Nothing traded.";
}

/** @param {{orderId: string, status: string, filled: number}} order */
async function filledInTheEnd(order) {
  for (const giveUpAt = Date.now() + FOLLOW_FOR_MS; !ENDED.includes(order.status); ) {
    if (Date.now() > giveUpAt) throw new Error(`Order ${order.orderId} is saved, and may still trade.`);
    await pause();
    order = await getPatiently(path`/v1/orders/${order.orderId}`).catch(() => order);
  }
  return order.filled;
}
