import { deliver, ENTER_WITHIN_MS, getPatiently, newId, path, pause } from "../net/api.js";
import { doubts } from "../net/doubts.js";
import { routers } from "../net/routers.js";
import { isOpen, standing } from "../trade/words.js";
import { count, price } from "../ui/format.js";
import { sum } from "./close-side.js";
import { whose } from "./columns.js";

/** @typedef {import("./columns.js").Holder} Holder */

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
 * short, and the other then goes only as far as leaves the net position that was meant. Each of their orders names one of its side's
 * `parts`, since no other close may pass the net position.
 * @param {string} contract
 * @param {{side: string, size: number, sizeMin: number, limit: string, parts?: Map<string, number>}[]} sides
 * @param {{sizeMax: number, holder: Holder, onRepeat: () => void}} options
 */
export async function sendCloses(contract, sides, { sizeMax, holder, onRepeat }) {
  const legs = sides.map((side) => ({ ...side, left: Math.ceil(side.size), stopped: false, filled: 0, dollars: 0, why: "" }));
  const closed = () => sum(legs.map(({ filled }) => filled));
  const report = () =>
    [
      closed() ? `Closed ${count(closed())} of ${count(sum(sides.map(({ size }) => size)))}.` : "Nothing traded.",
      ...legs.map(({ side, filled, dollars }) => filled && `${side === "buy" ? "Bought" : "Sold"} ${count(filled)} at ${price(String(dollars / filled))} net.`),
      ...new Set(legs.map(({ why }) => why)),
    ]
      .filter(Boolean)
      .join(" ");
  const turn = Math.ceil(Math.min(...legs.map(({ left }) => left)) / TURNS);
  try {
    for (;;) {
      const [next, other] = legs.sort((a, b) => b.left - a.left);
      if (!next?.left || next.stopped) break;
      const most = next.left - (other?.left ?? 0) + (other?.stopped ? 0 : Math.max(turn, next.sizeMin));
      if (!most) break;
      const [venue, held] = [...(next.parts ?? [])][0] ?? ["", Infinity];
      const size = Math.min(next.left, most, sizeMax, Math.ceil(held));
      const enterBy = new Date(routers.now() + ENTER_WITHIN_MS).toISOString();
      const order = { clientOrderId: newId(), contract, side: next.side, size, limit: next.limit, timeInForce: "ioc", reduceOnly: true, enterBy };
      if (holder.account) Object.assign(order, { account: holder.account });
      if (venue) Object.assign(order, { venues: [venue] });
      const ended = await untilEnded(order, sum(legs.map(({ left }) => left)) - size, holder, onRepeat);
      next.filled = sum([next.filled, ended.filled]);
      next.dollars += ended.filled * Number(ended.averageNetPrice);
      next.left -= Math.ceil(ended.filled);
      const short = ended.filled < size;
      if (short || ended.filled >= held) next.parts?.delete(venue);
      else next.parts?.set(venue, sum([held, -ended.filled]));
      next.stopped = next.parts ? !next.parts.size : short;
      if (short) next.why = standing(ended);
    }
  } catch (error) {
    if (closed() && error instanceof Error) error.message = `${report()} The next order: ${error.message}`;
    throw error;
  }
  return report();
}

/**
 * Its user decided on the next close without knowing what an earlier one would do, so this throws while one is in doubt, and once
 * more to tell its outcome.
 * @param {string} contract
 * @param {Holder} holder
 */
export function requireNoCloseInDoubt(contract, { trader, account }) {
  const earlier = doubts.unattended.find(
    ({ kind, path, body }) => kind === "close" && path === ordersOf(trader) && body.contract === contract && body.account === account,
  );
  if (!earlier) return;
  if (earlier.outcome) {
    doubts.remove(earlier);
    throw new Error(`No new order was sent, because an earlier close was in doubt. ${earlier.outcome} Confirm again to close what is shown above.`);
  }
  const advice = "To close without waiting for it, go back and press Stop asking.";
  throw Object.assign(new Error(`No new order was sent, because an earlier close may still trade. ${advice}`), { outcome: doubts.release(earlier) });
}

/** @param {import("../net/types.js").Summary} order one that has ended */
export const closeResult = ({ orderId, size, filled, averageNetPrice }) =>
  `Order ${orderId} has ended, and closed ${count(filled)} of ${count(size)}${filled ? ` at ${price(averageNetPrice)} net` : ""}.`;

/** @param {string} [trader] */
const ordersOf = (trader) => (trader ? path`/v1/admin/traders/${trader}/orders` : "/v1/orders");

/**
 * A close is in doubt until it has ended, and not only until it is saved.
 * @param {{contract: string, side: string, size: number, limit: string, enterBy: string}} body
 * @param {number} unsent
 * @param {Holder} holder
 * @param {() => void} onRepeat
 */
async function untilEnded(body, unsent, holder, onRepeat) {
  const about = `Close ${whose(holder)} position in ${body.contract} (${body.side} ${count(body.size)} YES, limit ${body.limit})`;
  const close = { about, kind: /** @type {const} */ ("close"), unsent, method: "POST", path: ordersOf(holder.trader), body, headers: {} };
  let { body: order } = await deliver("POST", close.path, body, { ...close, onRepeat });
  const doubt = { ...close, orderId: order.orderId };
  doubts.attend(doubt);
  for (const giveUpAt = Date.now() + FOLLOW_FOR_MS; isOpen(order); ) {
    if (Date.now() > giveUpAt) {
      throw Object.assign(new Error(`Order ${order.orderId} is saved, and may still trade.`), { outcome: doubts.release(doubt) });
    }
    await pause();
    order = await getPatiently(path`/v1/orders/${order.orderId}`).catch(() => order);
  }
  doubts.remove(doubt);
  return order;
}
