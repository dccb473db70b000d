import { deliver, path } from "../net/api.js";

/** @param {{orderId: string, contract: string}} order @param {() => void} onRepeat */
export const cancelOrder = ({ orderId, contract }, onRepeat) =>
  deliver("DELETE", path`/v1/orders/${orderId}`, null, { about: `Cancel order ${orderId} in ${contract}`, kind: "cancel", onRepeat });
