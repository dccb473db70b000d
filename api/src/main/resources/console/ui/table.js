import { element, tag } from "./dom.js";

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
 * @param {(item: T) => string} [key] lets `redraw` keep an item's row when others come and go
 */
export function table(columns, items, whenEmpty = "", key) {
  if (items.length === 0) return tag("p.empty", whenEmpty);
  const headings = columns.map(({ title, style = "" }) => element(`th.${style}`, { scope: "col" }, title));
  const rows = items.map((item) => {
    const cells = columns.map(({ cell, style = "" }) => tag(`td.${style}`, cell(item)));
    return element("tr", { "data-key": key?.(item) ?? false }, ...cells);
  });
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

/** Text from a log or a machine, cut to a few lines. Pointing at it shows it whole. @param {string} text */
export const excerpt = (text) => element("span.excerpt", { title: text }, text);
