import { get } from "../net/api.js";
import { epochMillis } from "../ui/format.js";
import { sizeChange } from "./corrections.js";
import { isOpen } from "./words.js";

/** Past this, the oldest finished orders leave the page. Open ones always stay. */
const HELD_MAX = 100_000;
const DROPPED_AT_ONCE = 1000;
const PAGE = 1000;
const RETRY_MS = 1000;

/**
 * An order without its children and fills, which are fetched when it is selected.
 * @typedef {import("../net/types.js").Summary & Derived} Row
 * @typedef {{at: number, words: string, split: {venue: string, size: number}[]}} Derived
 */

/** The newest known state of each of the trader's orders. Sends `change`, and `corrected` with a row that has a new correction. */
export class Orders extends EventTarget {
  /** @type {Row[]} oldest first */
  rows = [];
  openCount = 0;
  loading = false;
  /** @type {Map<string, Row>} */
  #byId = new Map();
  /** @type {string | null} where the next older page starts: "" before the first, null after the last */
  #older = "";

  /** @param {string} orderId */
  get(orderId) {
    return this.#byId.get(orderId);
  }

  get hasOlder() {
    return Boolean(this.#older) && this.rows.length + PAGE <= HELD_MAX;
  }

  get loaded() {
    return this.#older !== "";
  }

  /**
   * Copies arrive from the stream, from lists and from answers, in any order.
   * @param {import("../net/types.js").Order} order
   */
  merge({ children, fills, ...summary }) {
    const old = this.#byId.get(summary.orderId);
    if (old && old.version >= summary.version) return;
    const { orderId, clientOrderId, contract, side, outcome, status, timeInForce, account = "" } = summary;
    const corrected = summary.corrections.length > 0 ? "corrected" : "";
    const words = [orderId, clientOrderId, contract, side, outcome, status, timeInForce, account, corrected];
    const row = {
      ...summary,
      at: old?.at ?? epochMillis(summary.createdAt),
      words: ` ${words.join(" ")} `.toLowerCase(),
      split: tradedByVenue(fills, summary.corrections),
    };
    this.#byId.set(orderId, row);
    this.rows.splice(this.#placeOf(row), old ? 1 : 0, row);
    this.openCount += Number(isOpen(row)) - Number(old ? isOpen(old) : false);
    if (this.rows.length - this.openCount > HELD_MAX) this.#dropOldest();
    this.#changed();
    if (row.corrections.length > (old?.corrections.length ?? 0)) {
      this.dispatchEvent(new CustomEvent("corrected", { detail: row }));
    }
  }

  clear() {
    this.rows = [];
    this.openCount = 0;
    this.#byId.clear();
    this.#older = "";
    this.#changed();
  }

  /** Loads the first page, and keeps trying until it has. */
  loadRecent() {
    if (!this.loaded) this.loadOlder(1).catch(() => setTimeout(() => this.loadRecent(), RETRY_MS));
  }

  /** @param {number} pages */
  async loadOlder(pages) {
    if (this.loading) return;
    this.loading = true;
    try {
      do {
        const page = await get("/v1/orders", { limit: String(PAGE), ...(this.#older ? { cursor: this.#older } : {}) });
        for (const order of page.orders) this.merge(order);
        this.#older = page.nextCursor;
      } while (--pages > 0 && this.hasOlder);
    } finally {
      this.loading = false;
      this.#changed();
    }
  }

  #changed() {
    this.dispatchEvent(new Event("change"));
  }

  /** Where this order is, or belongs. @param {Row} row */
  #placeOf({ at, orderId }) {
    let low = 0;
    let high = this.rows.length;
    while (low < high) {
      const middle = (low + high) >>> 1;
      const other = this.rows[middle];
      if (other.at < at || (other.at === at && other.orderId < orderId)) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  #dropOldest() {
    let left = DROPPED_AT_ONCE;
    this.rows = this.rows.filter((row) => isOpen(row) || left-- <= 0 || !this.#byId.delete(row.orderId));
    this.#older = null;
  }
}

/**
 * @param {import("../net/types.js").Fill[]} fills
 * @param {import("../net/types.js").Correction[]} corrections
 */
function tradedByVenue(fills, corrections) {
  /** @type {Map<string, number>} */
  const sizes = new Map();
  const add = (/** @type {string} */ venue, /** @type {number} */ size) =>
    sizes.set(venue, (sizes.get(venue) ?? 0) + size);
  for (const fill of fills) add(fill.venue, fill.size);
  for (const correction of corrections) add(correction.venue, sizeChange(correction));
  return [...sizes].filter(([, size]) => size > 0).map(([venue, size]) => ({ venue, size }));
}
