import { element, fill, tag } from "./dom.js";

/**
 * @template T
 * @typedef {object} Column
 * @property {string} title
 * @property {(item: T) => import("./dom.js").Content} cell
 * @property {string} [style] classes for the heading and the cells, joined by dots
 */

/**
 * A table of the items, or the sentence given if there are none.
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} items
 * @param {string} whenEmpty
 */
export function table(columns, items, whenEmpty = "") {
  if (items.length === 0) return tag("p.empty", whenEmpty);
  const headings = columns.map(({ title, style = "" }) => element(`th.${style}`, { scope: "col" }, title));
  const rows = items.map((item) => tag("tr", ...columns.map(({ cell, style = "" }) => tag(`td.${style}`, cell(item)))));
  return tag("table", tag("thead", tag("tr", ...headings)), tag("tbody", ...rows));
}

/**
 * Labelled figures, side by side.
 * @param {[label: string, value: import("./dom.js").Content][]} figures
 */
export function figures(figures) {
  return tag("dl.figures", ...figures.map(([label, value]) => tag("div", tag("dt", label), tag("dd", value))));
}

/**
 * A word with a dot in the colour of its meaning.
 * @param {"good" | "warn" | "bad" | "done" | "idle"} tone
 * @param {string} text
 */
export const state = (tone, text) => tag(`span.state.${tone}`, text);

/** @type {WeakSet<Element>} */
const pressed = new WeakSet();

/**
 * Redraws a panel that holds buttons. It is left alone while one is being pressed, so that a click cannot land on
 * another row's button, and the keyboard's focus stays on the button of the same name.
 * @param {HTMLElement} panel
 * @param {import("./dom.js").Content[]} content
 */
export function redraw(panel, ...content) {
  if (pressed.has(panel)) return;
  panel.onpointerdown ??= () => {
    pressed.add(panel);
    for (const end of ["pointerup", "pointercancel"]) {
      addEventListener(end, () => setTimeout(() => pressed.delete(panel)), { once: true });
    }
  };
  const focused = panel.contains(document.activeElement) && document.activeElement?.ariaLabel;
  fill(panel, ...content);
  if (focused) [...panel.querySelectorAll("button")].find((button) => button.ariaLabel === focused)?.focus();
}
