import { STILL_MS } from "./aim.js";
import { oncePerFrame } from "./dom.js";
import { focusKeys } from "./keyboard.js";

/** Matches `--row` in the style sheet. */
const ROW_HEIGHT = 24;
const SPARE_ROWS = 6;
const MOVES = ["ArrowDown", "ArrowUp", "PageDown", "PageUp", "End", "Home"];

/**
 * A list of any length that keeps only the rows in view in the page. It has one selected row, which the arrow keys
 * move. While it is scrolled, rows that arrive above do not move those in view. A key picks a row only if it would have
 * picked the same one a moment ago.
 * @template T
 */
export class LongList {
  /** @type {T[]} */
  #items = [];
  /** @type {T[]} */
  #drawnItems = [];
  /** @type {{items: T[], until: number}[]} what the list has just been */
  #earlier = [];
  #asked = false;
  /** @type {Map<string, {item: T, row: HTMLElement}>} */
  #rows = new Map();
  #selected = "";
  /** The selected row has left the list by itself, so the next step has nowhere to start from. */
  #adrift = false;
  #viewport;
  #body;
  #options;
  #drawSoon = oncePerFrame(() => this.#draw());

  /**
   * @param {object} options
   * @param {HTMLElement} options.viewport what scrolls and takes the focus; its last child holds the rows
   * @param {(item: T) => string} options.key
   * @param {(item: T) => HTMLElement} options.row called again whenever a key has a new item
   * @param {(item: T) => void} options.onSelect
   * @param {() => boolean} [options.settled] false while the rows are about to be replaced, so that no key picks one
   */
  constructor(options) {
    this.#options = options;
    this.#viewport = options.viewport;
    this.#body = /** @type {HTMLElement} */ (options.viewport.lastElementChild);
    this.#viewport.addEventListener("scroll", () => this.#draw());
    focusKeys(this.#viewport, Object.fromEntries(MOVES.map((key) => [key, (event) => this.move(event)])));
    new ResizeObserver(this.#drawSoon).observe(this.#viewport);
  }

  /** @param {T[]} items a new array each time */
  show(items) {
    this.#earlier = this.#asked ? [] : [...this.#recent(), { items: this.#items, until: performance.now() }];
    if (this.#asked) this.#adrift = false;
    else if (this.#indexOf(this.#selected) >= 0) this.#adrift = this.#indexOf(this.#selected, items) < 0;
    this.#asked = false;
    this.#items = items;
    this.#draw();
  }

  /** Marks a row as selected without telling `onSelect`. @param {string} key */
  mark(key) {
    this.#adrift &&= key === this.#selected;
    this.#selected = key;
    this.#drawSoon();
  }

  /** The selection has just been taken away, and not by the person. */
  loseSelection() {
    this.#adrift = true;
  }

  /** The person has asked for other rows, so the next ones shown are no surprise. */
  startOver() {
    this.#asked = true;
    this.#viewport.scrollTop = 0;
  }

  /** Whether the key took the selection where it was aimed. One that is held down may run into the end. @param {KeyboardEvent} event */
  move({ key, repeat }) {
    if (this.#items.length === 0 || this.#options.settled?.() === false) return false;
    const adrift = this.#adrift && this.#indexOf(this.#selected) < 0;
    this.#adrift = false;
    if (adrift && key !== "Home" && key !== "End") return false;
    const index = this.#destination(this.#items, key);
    const picked = this.#options.key(this.#items[index]);
    if (picked === this.#selected && key.startsWith("Arrow") && !repeat) return false;
    for (const { items } of this.#recent()) {
      if (items.length === 0 || this.#options.key(items[this.#destination(items, key)]) !== picked) return false;
    }
    const top = index * ROW_HEIGHT;
    this.#viewport.scrollTop = Math.min(
      top,
      Math.max(this.#viewport.scrollTop, top + ROW_HEIGHT - this.#roomForRows()),
    );
    this.#select(this.#items[index]);
    return true;
  }

  /** The index that a key takes the selection to. @param {T[]} items @param {string} key */
  #destination(items, key) {
    const page = Math.max(1, Math.floor(this.#roomForRows() / ROW_HEIGHT));
    const steps = { ArrowDown: 1, ArrowUp: -1, PageDown: page, PageUp: -page, End: Infinity, Home: -Infinity };
    const from = this.#indexOf(this.#selected, items);
    return Math.max(0, Math.min(items.length - 1, from + steps[/** @type {keyof typeof steps} */ (key)]));
  }

  #recent() {
    return this.#earlier.filter(({ until }) => performance.now() - until < STILL_MS);
  }

  /** @param {T} item */
  #select(item) {
    this.mark(this.#options.key(item));
    this.#options.onSelect(item);
  }

  /** @param {string} key */
  #indexOf(key, items = this.#items) {
    return items.findIndex((item) => this.#options.key(item) === key);
  }

  #roomForRows() {
    return this.#viewport.clientHeight - this.#body.offsetTop;
  }

  #draw() {
    const scrollTop = this.#keepPlace();
    const first = Math.max(0, Math.floor(scrollTop / ROW_HEIGHT) - SPARE_ROWS);
    const end = Math.ceil((scrollTop + this.#viewport.clientHeight) / ROW_HEIGHT) + SPARE_ROWS;
    const gone = this.#rows;
    this.#rows = new Map();
    this.#viewport.removeAttribute("aria-activedescendant");
    let previous = /** @type {HTMLElement | null} */ (null);
    this.#items.slice(first, end).forEach((item, offset) => {
      const key = this.#options.key(item);
      const kept = gone.get(key);
      const row = kept?.item === item ? kept.row : this.#newRow(item);
      if (row === kept?.row) gone.delete(key);
      else if (previous) previous.after(row);
      else this.#body.prepend(row);
      this.#place(row, first + offset, key === this.#selected);
      this.#rows.set(key, { item, row });
      previous = row;
    });
    gone.forEach(({ row }) => row.remove());
  }

  /** Sizes the list for its items, and scrolls so that the top row stays where it was. */
  #keepPlace() {
    const before = this.#viewport.scrollTop;
    if (this.#drawnItems === this.#items) return before;
    const was = Math.floor(before / ROW_HEIGHT);
    const anchor = before > 0 && this.#drawnItems[was];
    const now = anchor ? this.#indexOf(this.#options.key(anchor)) : -1;
    this.#drawnItems = this.#items;
    this.#body.style.height = `${this.#items.length * ROW_HEIGHT}px`;
    if (now >= 0 && now !== was) this.#viewport.scrollTop = before + (now - was) * ROW_HEIGHT;
    return this.#viewport.scrollTop;
  }

  /** @param {T} item */
  #newRow(item) {
    const row = this.#options.row(item);
    row.dataset.aim = this.#options.key(item);
    // On the press, because the row may have been replaced by the time of the release.
    row.addEventListener("pointerdown", () => this.#select(item));
    return row;
  }

  /** @param {HTMLElement} row @param {number} index @param {boolean} selected */
  #place(row, index, selected) {
    row.style.top = `${index * ROW_HEIGHT}px`;
    row.id = `${this.#viewport.id}-${index}`;
    row.ariaSelected = String(selected);
    if (row.role === "row") row.ariaRowIndex = String(index + 2);
    if (selected) this.#viewport.setAttribute("aria-activedescendant", row.id);
  }
}
