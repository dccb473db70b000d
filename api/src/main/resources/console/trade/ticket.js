import { newId } from "../net/api.js";
import { byId, formById, say } from "../ui/dom.js";
import { capitalised, count, micros } from "../ui/format.js";

const SIZE = /^(\d+|\d{1,3}(,\d{3})+)$/;
const LIMIT = /^0?\.\d{1,4}$/;

/** @typedef {import("../net/types.js").OrderRequest} OrderRequest */

/** Whole contracts, with or without thousands separators; else 0. @param {string} text */
export const parseSize = (text) => (SIZE.test(text.trim()) ? Number(text.replaceAll(",", "")) : 0);

/** A price between 0 and 1; else "". @param {string} text */
export const parseLimit = (text) => (LIMIT.test(text.trim()) && micros(text) ? text.trim().replace(/^\./, "0.") : "");

export const SIZE_RULE = "Size is a whole number of contracts, from 1.";
export const LIMIT_RULE = "Limit is in dollars, above 0 and below 1, with up to four decimals: 0.53.";

/** The order form. Sends `market` when the contract or outcome changes, and `change` when anything does. */
export class Ticket extends EventTarget {
  /** @type {import("../net/types.js").Contract} */
  contract = { name: "", title: "" };
  form = formById("ticket-form");
  #locked = false;
  #market = "";
  #side = "";

  constructor() {
    super();
    this.form.addEventListener("input", () => this.#changed());
    this.#field("clientOrderId").value = newId();
  }

  /** @param {string} name */
  value(name) {
    return this.#field(name).value;
  }

  /** @param {Record<string, string>} values by field name */
  set(values) {
    if (this.#locked) return;
    for (const [name, value] of Object.entries(values)) this.#field(name).value = value;
    this.#changed();
  }

  /** @param {import("../net/types.js").Contract} contract */
  choose(contract) {
    if (!this.#locked) this.contract = contract;
    this.#changed();
  }

  /** @param {string} side @param {string} [limit] */
  begin(side, limit) {
    this.set({ side });
    if (limit) this.set({ limit });
    this.#field("size").focus();
    this.#field("size").select();
  }

  /** Shows an order whose fate is not known yet, and takes no edits. @param {OrderRequest} request */
  lock({ contract, side, outcome, size, limit, timeInForce, clientOrderId }) {
    if (contract !== this.contract.name) this.choose({ name: contract, title: "" });
    this.set({ outcome, side });
    this.set({ size: String(size), limit, timeInForce, clientOrderId });
    this.#setLocked(true);
  }

  /** @param {boolean} spent the size is cleared with the id, so that a second click has nothing to send */
  unlock(spent) {
    this.#setLocked(false);
    this.set(spent ? { size: "", clientOrderId: newId() } : {});
    if (document.activeElement?.matches("body, #ticket *")) this.#field("size").focus();
  }

  /** @returns {import("../net/types.js").Terms | null} null until the ticket is complete */
  terms() {
    const [side, outcome, timeInForce] = ["side", "outcome", "timeInForce"].map((name) => this.value(name));
    const size = parseSize(this.value("size"));
    const limit = parseLimit(this.value("limit"));
    if (!this.contract.name || !size || !limit) return null;
    const expireAt = new Date(Date.now() + Number(this.value("lifeSec")) * 1000).toISOString();
    const terms = { contract: this.contract.name, side, outcome, size, limit, timeInForce };
    return timeInForce === "gtd" ? { ...terms, expireAt } : terms;
  }

  /** What is wrong with what has been typed, leaving alone a limit that is only unfinished. */
  mistake() {
    if (this.value("size") && !parseSize(this.value("size"))) return SIZE_RULE;
    return /^0?\.?0{0,3}$/.test(this.value("limit")) || parseLimit(this.value("limit")) ? "" : LIMIT_RULE;
  }

  /** @param {string} name */
  #field(name) {
    return /** @type {HTMLInputElement} */ (this.form.elements.namedItem(name));
  }

  /** @param {boolean} locked */
  #setLocked(locked) {
    this.#locked = locked;
    byId("ticket-fields").toggleAttribute("disabled", locked);
    this.#drawButton();
  }

  #changed() {
    const market = `${this.contract.name} ${this.value("outcome")}`;
    // A cautious limit for one market or side could sweep the book of another.
    if (market !== this.#market || this.value("side") !== this.#side) this.#field("limit").value = "";
    this.#side = this.value("side");
    if (market !== this.#market) {
      this.#market = market;
      say(byId("ticket-contract"), this.contract.name);
      this.dispatchEvent(new Event("market"));
    }
    byId("ticket-life").hidden = this.value("timeInForce") !== "gtd";
    this.#drawButton();
    this.dispatchEvent(new Event("change"));
  }

  #drawButton() {
    const terms = this.terms();
    const side = capitalised(this.value("side"));
    const outcome = this.value("outcome").toUpperCase();
    const send = byId("send");
    say(send, terms ? `${side} ${count(terms.size)} ${outcome}, limit ${terms.limit}` : `${side} ${outcome}`);
    send.className = this.value("side");
    send.toggleAttribute("disabled", !terms || this.#locked);
  }
}
