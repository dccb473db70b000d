// Every press of the pointer passes here first. A hand cannot stop in time when a row moves, so a press acts on a row or
// a button only if no other has just been in its place.

import { oncePerFrame } from "./dom.js";
import { stopKeyboard } from "./keyboard.js";

const STILL_MS = 600;
const TARGETS = "#app :is(button, [data-aim])";
const MOVED = "The click did nothing, because its target had just moved";

/** @typedef {{aim: string, frame: Element, scrolled: number, left: number, top: number, right: number, bottom: number}} Place */

/** @type {Map<string, Place>} */
let places = new Map();
/** @type {(Place & {leftAt: number})[]} */
let vacated = [];

/** Call it after `startKeyboard`, whose own listener lifts a stop. */
export function startAim() {
  const surveySoon = oncePerFrame(survey);
  const changes = { subtree: true, childList: true, attributes: true, characterData: true };
  new MutationObserver(surveySoon).observe(document.body, changes);
  addEventListener("scroll", surveySoon, { capture: true });

  let refused = false;
  /** @type {Element | null} */
  let pressedButton = null;
  /** @param {Event} event */
  const swallow = (event) => {
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  /** @param {PointerEvent} event */
  const onPress = (event) => {
    const target = /** @type {Element} */ (event.target).closest(TARGETS);
    pressedButton = target?.closest("button") ?? null;
    refused = target !== null && replacedAnother(target, event.clientX, event.clientY);
    if (!refused) return;
    swallow(event);
    stopKeyboard(MOVED);
  };
  /** @param {MouseEvent} event */
  const onRelease = (event) => {
    const under = document.elementFromPoint(event.clientX, event.clientY);
    if (pressedButton && !pressedButton.contains(under) && recentAims(event.clientX, event.clientY).length > 0) {
      stopKeyboard(MOVED);
    }
  };
  addEventListener("pointerdown", onPress, { capture: true });
  addEventListener("pointerup", onRelease, { capture: true });
  // A click that a key has made has no count.
  addEventListener("click", (event) => refused && event.detail > 0 && swallow(event), { capture: true });
}

/** Whether something that does another thing has just been at this point. @param {Element} target @param {number} x @param {number} y */
export function replacedAnother(target, x, y) {
  return recentAims(x, y).some((aim) => aim !== aimOf(target));
}

/** @param {number} x @param {number} y */
function recentAims(x, y) {
  survey();
  return vacated
    .filter(({ left, top, right, bottom }) => left <= x && x < right && top <= y && y < bottom)
    .filter(({ frame }) => frame.checkVisibility())
    .map(({ aim }) => aim);
}

/** What a press on it does. @param {Element} node */
const aimOf = (node) => node.getAttribute("data-aim") ?? node.ariaLabel ?? (node.id || node.textContent || "");

/** Scrolling is the person's own doing, so it vacates nothing. */
function survey() {
  const now = performance.now();
  const before = places;
  places = new Map();
  for (const node of document.querySelectorAll(TARGETS)) {
    const place = placeOf(node);
    if (place.top < place.bottom) places.set(`${place.aim} ${place.left} ${place.top}`, place);
  }
  vacated = vacated.filter(({ leftAt }) => now - leftAt < STILL_MS);
  for (const [key, place] of before) {
    if (!places.has(key) && place.scrolled === scrolledBy(place.frame)) vacated.push({ ...place, leftAt: now });
  }
}

/** The part of it that is in view. @param {Element} node @returns {Place} */
function placeOf(node) {
  const frame = node.closest(".body, .panel") ?? document.body;
  const [{ left, top, right, bottom }, view] = [node.getBoundingClientRect(), frame.getBoundingClientRect()];
  const inView = { top: Math.max(top, view.top), bottom: Math.min(bottom, view.bottom) };
  return { aim: aimOf(node), frame, scrolled: scrolledBy(frame), left, right, ...inView };
}

/** @param {Element | null} node @returns {number} */
const scrolledBy = (node) => (node ? node.scrollTop + node.scrollLeft + scrolledBy(node.parentElement) : 0);
