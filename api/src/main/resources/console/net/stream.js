import { isOpen } from "../trade/words.js";
import { get } from "./api.js";
import { routers } from "./routers.js";
import { savedKey } from "./session.js";

const KEY_REVOKED = 4401;
const RECONNECT_MS = 400;
/** A router sends a heartbeat every second. */
const SILENCE_MS = 4000;

/** @typedef {import("./types.js").Order & {fillsBefore: number, correctionsBefore: number}} SmallUpdate */

/**
 * The trader's order updates, resumed from the last one on whichever router is chosen.
 * Each has all of its order's trades, but only the children that have not settled.
 */
export class OrderStream {
  /** Whether everything up to now has been heard. */
  live = false;
  #cursor = "";
  /** @type {WebSocket | undefined} */
  #socket;
  #timer = 0;
  #listener;
  /** @type {Map<string, Pick<import("./types.js").Order, "fills" | "corrections">>} of the open orders that have traded */
  #trades = new Map();

  /** @param {{onOrder: (order: import("./types.js").Order) => void, onLiveChange: () => void, onGap: () => void}} listener */
  constructor(listener) {
    this.#listener = listener;
    routers.addEventListener("moved", () => this.#reconnectIn(0));
    this.#connect();
  }

  #connect() {
    const query = new URLSearchParams({
      live: "true",
      heartbeat: "true",
      small: "true",
      ...(this.#cursor ? { cursor: this.#cursor } : {}),
    });
    this.#socket = openSocket(`/v1/stream?${query}`);
    this.#socket.onmessage = ({ data }) => this.#hear(JSON.parse(data));
    this.#socket.onclose = ({ code }) => {
      // An operator who is demoted gets this code too. If the key itself is gone, the call signs out.
      if (code === KEY_REVOKED) get("/v1/me").catch(() => {});
      routers.suspect();
      this.#reconnectIn(RECONNECT_MS);
    };
    this.#expectMessage();
  }

  /** @param {SmallUpdate & {cursor: string, live?: boolean, heartbeat?: boolean, gap?: boolean}} message */
  #hear(message) {
    this.#expectMessage();
    this.#cursor = message.cursor;
    if (message.heartbeat) return;
    if (message.gap) this.#startAfresh();
    else if (message.live) this.#setLive(true);
    else this.#listener.onOrder(this.#withEarlierTrades(message));
  }

  /** Any order that it has told of may be gone, or be in an older state. */
  #startAfresh() {
    this.#cursor = "";
    this.#trades.clear();
    this.#listener.onGap();
    this.#reconnectIn(0);
  }

  /** @param {SmallUpdate} update */
  #withEarlierTrades({ fillsBefore, correctionsBefore, ...order }) {
    const earlier = this.#trades.get(order.orderId) ?? { fills: [], corrections: [] };
    const fills = [...earlier.fills.slice(0, fillsBefore), ...order.fills];
    const corrections = [...earlier.corrections.slice(0, correctionsBefore), ...order.corrections];
    if (isOpen(order) && fills.length + corrections.length > 0) this.#trades.set(order.orderId, { fills, corrections });
    else this.#trades.delete(order.orderId);
    return { ...order, fills, corrections };
  }

  #expectMessage() {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#reconnectIn(0), SILENCE_MS);
  }

  /** @param {number} delayMs */
  #reconnectIn(delayMs) {
    if (this.#socket) {
      this.#socket.onmessage = this.#socket.onclose = null;
      this.#socket.close();
    }
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#connect(), delayMs);
    this.#setLive(false);
  }

  /** @param {boolean} live */
  #setLive(live) {
    if (this.live === live) return;
    this.live = live;
    this.#listener.onLiveChange();
  }
}

/** Opens a stream on the chosen router. @param {string} path */
export const openSocket = (path) =>
  new WebSocket(routers.url.replace(/^http/, "ws") + path, ["crossvenue", `bearer.${base64url(savedKey())}`]);

/** @param {string} ascii */
const base64url = (ascii) => btoa(ascii).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
