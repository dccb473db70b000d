import { markFresh, markStale } from "../ui/stale.js";
import { get, path } from "./api.js";
import { routers } from "./routers.js";
import { openSocket } from "./stream.js";

/** A router sends even a still book about once a second. */
const STALE_MS = 2000;
const SILENCE_MS = 5000;
const RETRY_MS = 1000;

/** Follows one book while its panel is in sight, and marks the panel as stale whenever books stop coming. */
export class BookStream {
  /** @type {WebSocket | undefined} */
  #socket;
  #timer = 0;
  #options;

  /**
   * @param {object} options
   * @param {HTMLElement} options.panel
   * @param {() => {contracts: string, outcome: string, depth: string}} options.query with no contract, nothing is followed
   * @param {(book: import("./types.js").Book) => void} options.show
   * @param {(detail: string) => void} options.refused shows why there is no such book
   */
  constructor(options) {
    this.#options = options;
    routers.addEventListener("moved", () => this.restart());
    document.addEventListener("visibilitychange", () => this.restart());
    addEventListener("hashchange", () => setTimeout(() => this.restart()));
  }

  /** Follows the book that the query now names. Nothing more of the last one is shown. */
  restart() {
    const { panel, query, show } = this.#options;
    if (this.#socket) {
      this.#socket.onmessage = this.#socket.onclose = null;
      this.#socket.close();
      this.#socket = undefined;
    }
    clearTimeout(this.#timer);
    const asked = query();
    if (!asked.contracts) return markFresh(panel);
    if (document.hidden || !panel.checkVisibility()) return this.#lapse(RETRY_MS);
    const socket = (this.#socket = openSocket(`/v1/book-stream?${new URLSearchParams(asked)}`));
    socket.onmessage = ({ data }) => {
      this.#expectBook();
      markFresh(panel);
      show(JSON.parse(data));
    };
    socket.onclose = () => this.#closed(socket, asked.contracts);
    this.#expectBook();
  }

  /** A browser does not say why an upgrade failed, so the contract is looked up. @param {WebSocket} socket @param {string} contract */
  #closed(socket, contract) {
    this.#lapse(RETRY_MS);
    get(path`/v1/contracts/${contract}`).catch((/** @type {import("./api.js").ApiError} */ error) => {
      if (error.judged && socket === this.#socket) {
        markFresh(this.#options.panel);
        this.#options.refused(error.message);
      }
    });
  }

  #expectBook() {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#lapse(SILENCE_MS - STALE_MS), STALE_MS);
  }

  /** @param {number} restartInMs */
  #lapse(restartInMs) {
    markStale(this.#options.panel);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.restart(), restartInMs);
  }
}
