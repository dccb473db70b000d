import { deliver, ENTER_WITHIN_MS, getPatiently, newId, path, pause } from "../net/api.js";
import { routers } from "../net/routers.js";
import { count } from "../ui/format.js";
import { sum } from "./close-side.js";

const ENDED = ["filled", "cancelled", "expired"];
const FOLLOW_FOR_MS = 15_000;
/** About how many orders close opposite parts. */
const TURNS = 10;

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
 * Sends immediate reduce-only orders, and says what they closed. So does a failure. Two sides take turns, since either may stop
 * short, and the other then goes only as far as leaves the net position that was meant. Doing it twice is safe, since later
 * orders can only close what earlier ones have left.
 * @param {string} contract
 * @param {{side: string, size: number, sizeMin: number, limit: string}[]} sides
 * @param {{sizeMax: number, trader?: string, onRepeat: () => void}} options
 */
export async function sendCloses(contract, sides, { sizeMax, trader, onRepeat }) {
  let closed = 0;
  const report = () => `Closed ${count(closed)} of ${count(sum(sides.map(({ size }) => size)))}.`;
  const legs = sides.map((side) => ({ ...side, left: Math.ceil(side.size), stopped: false }));
  const turn = Math.ceil(Math.min(...legs.map(({ left }) => left)) / TURNS);
  try {
    for (;;) {
      const [next, other] = legs.sort((a, b) => b.left - a.left);
      if (!next?.left || next.stopped) break;
      const most = next.left - (other?.left ?? 0) + (other?.stopped ? 0 : Math.max(turn, next.sizeMin));
      if (!most) break;
      const size = Math.min(next.left, most, sizeMax);
      const enterBy = new Date(routers.now() + ENTER_WITHIN_MS).toISOString();
      const order = { clientOrderId: newId(), contract, side: next.side, size, limit: next.limit, timeInForce: "ioc", reduceOnly: true, enterBy };
      const saved = await deliver("POST", trader ? path`/v1/admin/traders/${trader}/orders` : "/v1/orders", order, { onRepeat });
      const filled = await filledInTheEnd(saved.body);
      closed = sum([closed, filled]);
      next.left -= Math.ceil(filled);
      next.stopped = filled < size;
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
