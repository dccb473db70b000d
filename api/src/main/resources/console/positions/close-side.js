import { parseLimit } from "../trade/figures.js";
import { isAnyPrice } from "../trade/words.js";
import { element, say, tag } from "../ui/dom.js";
import { count, micros, price } from "../ui/format.js";
import { isKilled } from "../ui/kills.js";

/** @typedef {{venue: string, price: string, netPrice: string, limitToTake: string | null, size: number, own: number}} Level */

/** Sizes have two decimals, which a sum of floats would blur. @param {number[]} sizes */
export const sum = (sizes) => Math.round(100 * sizes.reduce((all, size) => all + size, 0)) / 100;

/** @param {number} size @param {number} step */
const roundDown = (size, step) => sum([size, -(Math.round(100 * size) % Math.round(100 * step)) / 100]);

/** The sale or the purchase in a Close dialog: its limit, and what the book would give at that limit. */
export class CloseSide {
  /** What it has to close on each venue. @type {[string, number][]} */
  #parts = [];
  /** The same without the fractions that those venues cannot trade. @type {[string, number][]} */
  #tradable = [];
  /** Other firms' levels that can be traded, on any venue. @type {Level[]} */
  #levels = [];
  /** What the router measures the limit on distance from. @type {string | null} */
  #market = null;
  /** The largest least size of its venues. */
  sizeMin = 0;
  /** The size of its trader's open orders on its side. */
  open = 0;
  #label = tag("span");
  #preview = tag("p.faint");

  /** @param {"sell" | "buy"} side */
  constructor(side) {
    this.side = side;
    this.sign = side === "buy" ? 1 : -1;
    this.input = /** @type {HTMLInputElement} */ (element("input", { name: side, inputmode: "decimal" }));
    this.node = tag("div", tag("label.field", this.#label, this.input), this.#preview);
  }

  get size() {
    return sum(this.#parts.map(([, size]) => size));
  }

  /** "" unless a valid one has been typed. */
  get limit() {
    return parseLimit(this.input.value, this.side);
  }

  get warning() {
    return this.limit && isAnyPrice(this.limit) ? `A limit of ${this.limit} ${this.side}s at any price.` : "";
  }

  get wouldClose() {
    return sum(this.#taken().map(({ size }) => size));
  }

  /** That size on each venue, the best price first. */
  get wouldCloseOn() {
    /** @type {Map<string, number>} */
    const parts = new Map();
    for (const { venue, size } of this.#taken()) if (size) parts.set(venue, sum([parts.get(venue) ?? 0, size]));
    return parts;
  }

  /** Whether the limit reaches further than this past the market. @param {number} distance */
  reachesPast(distance) {
    return this.#market !== null && this.sign * (micros(this.limit) - micros(this.#market)) > micros(String(distance));
  }

  /**
   * @param {{byVenue: Record<string, number>, openBuy?: number, openSell?: number}} position
   * @param {{bids: Level[], asks: Level[], listings: import("../net/types.js").Listing[], marketToBuy?: string | null, marketToSell?: string | null}} book
   */
  follow({ byVenue, openBuy = 0, openSell = 0 }, { bids, asks, listings, marketToBuy, marketToSell }) {
    this.open = this.side === "buy" ? openBuy : openSell;
    this.sizeMin = Math.ceil(Math.max(0, ...listings.filter(({ venue }) => this.sign * byVenue[venue] < 0).map(({ minSize }) => minSize)));
    this.#market = (this.side === "buy" ? marketToBuy : marketToSell) ?? null;
    this.#parts = Object.entries(byVenue).flatMap(([venue, size]) => (this.sign * size < 0 ? [[venue, Math.abs(size)]] : []));
    this.#tradable = this.#parts.map(([venue, size]) => [venue, roundDown(size, listings.find((listing) => listing.venue === venue)?.sizeStep ?? 1)]);
    this.#levels = (this.side === "buy" ? asks : bids)
      .filter(({ size, own, limitToTake }) => size > own && limitToTake !== null)
      .filter((level) => listings.some(({ venue, state, halted, loggedOn }) => venue === level.venue && state === "open" && !halted && loggedOn))
      .filter(({ venue }) => !isKilled(venue));
  }

  /** @param {string} noPreview why the book says nothing of what would close; else "" */
  draw(noPreview) {
    const [worst, other] = this.side === "buy" ? ["Highest", "selling"] : ["Lowest", "buying"];
    const total = this.#taken().reduce((all, { size, netPrice }) => all + size * Number(netPrice), 0);
    const at = this.limit ? `At ${price(this.limit)}, the same as ${other} NO at ${price(String(1 - Number(this.limit)))}` : "At any price";
    const average = this.wouldClose ? `, at about ${price(String(total / this.wouldClose))} net` : "";
    const best = this.#levels.find(({ venue }) => this.#parts.some(([held]) => held === venue));
    const first = best ? `The best on ${best.venue} needs a limit of ${price(best.limitToTake)}.` : "No venue where this is held can be traded and has a price.";
    const open = this.open ? ` That is less whatever the open orders to ${this.side} ${count(this.open)} would close.` : "";
    say(this.#label, `${worst} price to ${this.side} ${count(this.size)} YES, net of fees`);
    say(this.#preview, noPreview || `${first} ${at}, ${count(this.wouldClose)} of ${count(this.size)} would close${average}.${open}`);
  }

  #taken() {
    const left = new Map(this.#tradable);
    return this.#levels
      .filter(({ limitToTake }) => !this.limit || this.sign * (micros(this.limit) - micros(limitToTake ?? "")) >= 0)
      .map(({ venue, size, own, netPrice }) => {
        const taken = Math.min(size - own, left.get(venue) ?? 0);
        left.set(venue, (left.get(venue) ?? 0) - taken);
        return { venue, size: taken, netPrice };
      });
  }
}
