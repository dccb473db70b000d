import { newId } from "../net/api.js";
import { routers } from "../net/routers.js";
import { byId, element, fill, formById, say, tag } from "../ui/dom.js";
import { capitalised, exactDuration } from "../ui/format.js";
import { venueLabel, venueNames } from "../ui/venues.js";
import { LIMIT_RULE, parseAmount, parseDuration, parseLimit, parseSize, RESTING_TERMS, SIZE_RULE, speedMistake, timeMistake, workingTerms } from "./figures.js";
import { optionsText, termsText } from "./words.js";

/** @type {import("../net/types.js").Contract} */
const NO_CONTRACT = { name: "", title: "" };

/**
 * The order form. Sends `market` when the contract or outcome changes, and `change` when anything does. It is never
 * locked, because keys that were dropped meanwhile would leave a different order than the one typed.
 */
export class Ticket extends EventTarget {
  contract = NO_CONTRACT;
  form = formById("ticket-form");
  /** Counts changes, so that a late answer can tell whether the ticket is still as it was left. */
  edits = 0;
  /**
   * Whether the focus is in the ticket on purpose: by a shortcut, the pointer or a size being typed. If it came by Tab, or
   * back from a dialog, then the keys were aimed at something else.
   */
  aimedAt = false;
  #waiting = false;
  #market = "";
  /** What the limit was typed for. */
  #limitFor = "";

  constructor() {
    super();
    const boxes = venueNames().map((name) =>
      tag("label.check", element("input", { type: "checkbox", name: "venues", value: name }), venueLabel(name)),
    );
    fill(byId("ticket-venues"), ...boxes);
    this.form.addEventListener("input", () => this.#changed());
    // A press on a label first takes the focus out of the form, so the release counts too.
    for (const use of ["pointerdown", "pointerup"]) this.form.addEventListener(use, () => (this.aimedAt = true));
    this.#field("size").addEventListener("input", () => (this.aimedAt = true));
    this.form.addEventListener("focusout", ({ target, relatedTarget }) => {
      const windowLeft = document.activeElement === target;
      if (!windowLeft && !this.form.contains(/** @type {Node | null} */ (relatedTarget))) this.aimedAt = false;
    });
    this.#field("clientOrderId").value = newId();
  }

  /** @param {string} name */
  value(name) {
    return this.#field(name).value;
  }

  /** @param {Record<string, string>} values by field name */
  set(values) {
    for (const [name, value] of Object.entries(values)) this.#field(name).value = value;
    // A size that comes back with a refusal must be replaced by the next one typed, and not gain its digits.
    if (values.size && document.activeElement === this.#field("size")) this.focusSize();
    this.#changed();
  }

  /**
   * @param {import("../net/types.js").Contract} contract
   * @param {boolean} awaited it is the one whose name was typed, so what was typed since is meant for it
   */
  choose(contract, awaited = false) {
    if (!awaited && contract.name !== this.contract.name) this.#clear();
    this.contract = contract;
    if (awaited) this.#limitFor = this.#marketAndSide();
    this.#changed();
  }

  /** Nothing can be sent until a contract is chosen and a limit is typed for it. */
  close() {
    this.#clear();
    this.choose(NO_CONTRACT);
  }

  /** What was set for one contract is not meant for the next. The account says whose orders they all are, so it stays. */
  #clear() {
    const account = this.value("account");
    this.form.reset();
    this.#field("account").value = account;
    this.#field("clientOrderId").value = newId();
  }

  /** @param {string} side @param {string} [limit] */
  begin(side, limit) {
    this.set({ side });
    if (limit !== undefined) this.set({ limit });
    this.focusSize();
    this.aimedAt = true;
    say(byId("ticket-problem"), "");
  }

  focusSize() {
    this.retype("size");
  }

  /** What is typed next replaces what this field holds. @param {string} name */
  retype(name) {
    this.#field(name).closest("details")?.toggleAttribute("open", true);
    this.#field(name).focus();
    this.#field(name).select();
  }

  /** While an earlier order's fate is unknown, the next one can be typed but not sent. @param {boolean} waiting */
  setWaiting(waiting) {
    this.#waiting = waiting;
    this.#drawButton();
  }

  /** The limit as it would be sent; "" if there is none. */
  limit() {
    return parseLimit(this.value("limit"), this.value("side"));
  }

  /** @returns {import("../net/types.js").Terms | null} null until the ticket is complete */
  terms() {
    const [side, outcome, timeInForce] = ["side", "outcome", "timeInForce"].map((name) => this.value(name));
    if (!this.contract.name || this.lack()) return null;
    const wanted = this.#amount() ? { amount: this.#amount() } : { size: parseSize(this.value("size")) };
    const terms = { contract: this.contract.name, side, outcome, ...wanted, limit: this.limit(), timeInForce };
    const expiry = () => new Date(routers.now() + parseDuration(this.value("life"))).toISOString();
    return { ...terms, ...(timeInForce === "gtd" && { expireAt: expiry() }), ...this.#options() };
  }

  hasFraction() {
    return this.value("size").includes(".");
  }

  /** The first field that is empty or wrong. @returns {{field: string, rule: string} | null} */
  lack() {
    if (!parseSize(this.value("size")) && !this.#amount()) return { field: "size", rule: SIZE_RULE };
    // A limit whose Tab was missed runs on from the size, and reads as its decimals.
    if (!this.limit() && this.hasFraction()) return { field: "size", rule: "The size has decimals, and there is no limit. Type both." };
    if (!this.limit()) return { field: "limit", rule: LIMIT_RULE };
    if (this.#speedMistake()) return { field: "payForSpeed", rule: this.#speedMistake() };
    if (this.#termsLack()) return this.#termsLack();
    const rule = this.#timeMistake();
    return rule ? { field: this.value("timeInForce") === "gtd" ? "life" : "workFor", rule } : null;
  }

  /** What is wrong with what has been typed, leaving alone a limit that is only unfinished. */
  mistake() {
    if (this.value("size") && !parseSize(this.value("size")) && !this.#amount()) return SIZE_RULE;
    const options = this.#timeMistake() || this.#speedMistake() || (this.#termsLack()?.rule ?? "");
    return /^0?\.?0{0,3}$/.test(this.value("limit")) || this.limit() ? options : LIMIT_RULE;
  }

  /** The dollars in the size's field, if this order may have them; else "". */
  #amount() {
    return this.value("side") === "buy" && this.value("timeInForce") === "ioc" ? parseAmount(this.value("size")) : "";
  }

  #working() {
    return workingTerms((name) => this.value(name));
  }

  /** A term that the time in force does not allow is never left out, since the order would then trade at once. */
  #termsLack() {
    return RESTING_TERMS.find(({ field, allowed }) => this.#isSet(field) && !allowed.includes(this.value("timeInForce"))) ?? this.#working().lack;
  }

  /** @param {string} name */
  #isSet(name) {
    const field = this.#field(name);
    return field.type === "checkbox" ? field.checked : field.value.trim() !== "";
  }

  #speedMistake() {
    return speedMistake(this.value("payForSpeed"));
  }

  #timeMistake() {
    return timeMistake(this.value("timeInForce"), this.value("life"), this.value("workFor"));
  }

  /** @returns {import("../net/types.js").Options} */
  #options() {
    const immediate = this.value("timeInForce") === "ioc";
    const venues = new FormData(this.form).getAll("venues").map(String);
    const account = this.value("account");
    const payForSpeed = this.value("payForSpeed").trim().replace(/^\./, "0.");
    const workForMs = parseDuration(this.value("workFor"));
    return {
      ...(immediate && workForMs >= 0 && { workForMs }),
      ...(payForSpeed && { payForSpeed }),
      ...(this.#field("postOnly").checked && { postOnly: true }),
      ...(this.#field("reduceOnly").checked && { reduceOnly: true }),
      ...this.#working().options,
      ...(venues.length > 0 && { venues }),
      ...(account && { account }),
    };
  }

  /** @param {string} name */
  #field(name) {
    return /** @type {HTMLInputElement} */ (this.form.elements.namedItem(name));
  }

  #marketAndSide() {
    return `${this.contract.name} ${this.value("outcome")} ${this.value("side")}`;
  }

  #changed() {
    this.edits++;
    // A cautious limit for one market or side could sweep the book of another.
    if (this.#limitFor !== this.#marketAndSide()) {
      this.#field("limit").value = "";
      // On the other side, a stop has already been reached. Without one, the order would trade at once too.
      if (this.value("stopPrice").trim()) this.#field("stopPrice").value = "?";
    }
    this.#limitFor = this.#marketAndSide();
    const market = `${this.contract.name} ${this.value("outcome")}`;
    if (market !== this.#market) {
      this.#market = market;
      say(byId("ticket-contract"), this.contract.name || "No contract is open");
      byId("ticket-contract").classList.toggle("lacking", !this.contract.name);
      this.dispatchEvent(new Event("market"));
    }
    const timeInForce = this.value("timeInForce");
    byId("ticket-life").hidden = timeInForce !== "gtd";
    byId("ticket-work").hidden = timeInForce !== "ioc";
    for (const { field, label, allowed } of RESTING_TERMS)
      byId(label).hidden = !allowed.includes(timeInForce) && !this.#isSet(field) && document.activeElement !== this.#field(field);
    say(byId("ticket-options-set"), optionsText(this.#options()));
    this.#drawButton();
    this.dispatchEvent(new Event("change"));
  }

  #drawButton() {
    const terms = this.terms();
    const intent = `${capitalised(this.value("side"))} ${this.value("outcome").toUpperCase()}`;
    const send = byId("send");
    const life = terms?.expireAt ? ` for ${exactDuration(parseDuration(this.value("life")))}` : "";
    const { stopPrice, sliceMs, displaySize } = this.#options();
    const release = optionsText({ stopPrice, sliceMs, displaySize });
    say(send, terms ? termsText(terms) + life + (release && `; ${release}`) : this.contract.name ? `${intent} of ${this.contract.name}` : intent);
    send.className = this.value("side");
    send.toggleAttribute("disabled", !terms || this.#waiting);
  }
}
