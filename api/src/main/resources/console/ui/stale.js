// A panel that may be out of date is dimmed, and its heading says since when.

import { tag } from "./dom.js";
import { time } from "./format.js";

/** @type {WeakMap<HTMLElement, number>} */
const freshAt = new WeakMap();

/** @param {HTMLElement} panel */
export function markFresh(panel) {
  freshAt.set(panel, Date.now());
  if (!panel.classList.contains("stale")) return;
  panel.classList.remove("stale");
  panel.querySelector(".stale-mark")?.remove();
}

/** @param {HTMLElement} panel */
export function markStale(panel) {
  if (panel.classList.contains("stale")) return;
  const since = freshAt.get(panel);
  panel.classList.add("stale");
  panel.querySelector("h2, h3")?.after(tag("span.stale-mark", since ? `Stale since ${time(since)}` : "No answer yet"));
}
