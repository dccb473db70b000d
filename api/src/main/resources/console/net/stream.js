import { get } from "./api.js";
import { routers } from "./routers.js";
import { savedKey } from "./session.js";

const KEY_REVOKED = 4401;
const RECONNECT_MS = 400;
/** A router sends a heartbeat every second. */
const SILENCE_MS = 4000;

/** The trader's order updates, resumed from the last one on whichever router is chosen. */
export class OrderStream {
  /** Whether everything up to now has been heard. */
  live = false;
  #cursor = "";
  /** @type {WebSocket | undefined} */
  #socket;
  #timer = 0;
  #listener;

  /** @param {{onOrder: (order: import("./types.js").Order) => void, onLiveChange: () => void}} listener */
  constructor(listener) {
    this.#listener = listener;
    routers.addEventListener("moved", () => this.#reconnectIn(0));
    this.#connect();
  }

  #connect() {
    const query = new URLSearchParams({
      live: "true",
      heartbeat: "true",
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

  /** @param {import("./types.js").Order & {cursor: string, live?: boolean, heartbeat?: boolean}} message */
  #hear(message) {
    this.#expectMessage();
    this.#cursor = message.cursor;
    if (message.heartbeat) return;
    if (message.live) this.#setLive(true);
    else this.#listener.onOrder(message);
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
