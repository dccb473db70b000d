// Every press of the pointer passes here first. A hand cannot stop in time when the page moves, so a press acts only if
// it would have done the same a moment ago. That goes for one that lands on nothing, too.

import { oncePerFrame } from "./dom.js";
import { stopKeyboard } from "./keyboard.js";

export const STILL_MS = 600;
/** Everything that a press acts on, and the banners, which can cover it. A field and its label are one. */
const TARGETS =
  ":is(#app, dialog) :is([data-aim], a, button, summary, label, :is(input, select, textarea):not(label *)), #banners";
/** The browser animates a scroll for about this long after the wheel or key that asked for it. */
const SCROLLS_FOR_MS = 300;
const MOVED = "The click did nothing, because its target had just moved";

/** @typedef {{aim: string, frame: Element, left: number, top: number, right: number, bottom: number}} Place */

/** @type {Map<string, Place>} */
let places = new Map();
/** @type {Map<Element, {offset: number, extent: number}>} each frame's scrolling at the last survey */
let scrolls = new Map();
let scrollAskedAt = -Infinity;
let mayDragScrollbar = false;
/** @type {{place: Place, kept: Place[], at: number}[]} places just taken or left, and what of them the same aim had before or has since */
let changes = [];

/** Call it after `startKeyboard`, whose own listener lifts a stop. */
export function startAim() {
  const surveySoon = oncePerFrame(survey);
  const anyChange = { subtree: true, childList: true, attributes: true, characterData: true };
  new MutationObserver(surveySoon).observe(document.body, anyChange);
  addEventListener("scroll", surveySoon, { capture: true });
  addEventListener("resize", surveySoon);
  for (const kind of ["wheel", "touchmove", "keydown"]) {
    addEventListener(kind, () => (scrollAskedAt = performance.now()), { capture: true, passive: true });
  }

  let refused = false;
  /** @type {Element | null} what was pressed, if it acts only on the release */
  let pressed = null;
  /** @param {Event} event */
  const swallow = (event) => {
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  /** @param {PointerEvent} event */
  const onPress = (event) => {
    const target = /** @type {Element} */ (event.target).closest(TARGETS);
    pressed = target?.matches("[data-aim]") ? null : target;
    refused = justChanged(event.clientX, event.clientY);
    mayDragScrollbar = !target;
    if (!refused) return;
    swallow(event);
    stopKeyboard(MOVED);
  };
  /** @param {MouseEvent} event */
  const onRelease = (event) => {
    if (mayDragScrollbar) scrollAskedAt = performance.now();
    mayDragScrollbar = false;
    const under = document.elementFromPoint(event.clientX, event.clientY);
    if (pressed && !pressed.contains(under) && justChanged(event.clientX, event.clientY)) stopKeyboard(MOVED);
  };
  addEventListener("pointerdown", onPress, { capture: true });
  addEventListener("pointerup", onRelease, { capture: true });
  // A click that a key has made has no count.
  addEventListener("click", (event) => refused && event.detail > 0 && swallow(event), { capture: true });
}

/** Whether a press at this point does something else than it did a moment ago. @param {number} x @param {number} y */
export function justChanged(x, y) {
  survey();
  const reachable = [...document.querySelectorAll("dialog[open]")].at(-1);
  /** @param {Place} place */
  const covers = ({ left, top, right, bottom }) => left <= x && x < right && top <= y && y < bottom;
  return changes.some(({ place, kept }) => covers(place) && !kept.some(covers) && (reachable?.contains(place.frame) ?? true));
}

/** What a press on it does. @param {Element} node */
const aimOf = (node) => node.getAttribute("data-aim") ?? node.ariaLabel ?? (node.id || node.textContent || "");

function survey() {
  const now = performance.now();
  const [before, scrollsBefore] = [places, scrolls];
  [places, scrolls] = [new Map(), new Map()];
  for (const node of document.querySelectorAll(TARGETS)) {
    if (!node.checkVisibility()) continue;
    const place = placeOf(node);
    const { aim, left, top, right, bottom } = place;
    if (!scrolls.has(place.frame)) scrolls.set(place.frame, scrollingOf(place.frame));
    if (top < bottom) places.set([aim, left, top, right, bottom].join(), place);
  }

  /** The person's own scrolling changes nothing. A list also scrolls by itself, as its rows come and go. @param {Place} place */
  const wasScrolled = ({ frame }) => {
    const [was, is] = [scrollsBefore.get(frame), scrolls.get(frame)];
    const asked = mayDragScrollbar || now - scrollAskedAt < SCROLLS_FOR_MS;
    return asked && was && is && was.offset !== is.offset && was.extent === is.extent;
  };
  changes = changes.filter(({ at }) => now - at < STILL_MS);
  for (const [these, those] of [
    [before, places],
    [places, before],
  ]) {
    for (const [key, place] of these) {
      if (those.has(key) || wasScrolled(place)) continue;
      changes.push({ place, kept: [...those.values()].filter(({ aim }) => aim === place.aim), at: now });
    }
  }
}

/** The part of it that is in view. @param {Element} node @returns {Place} */
function placeOf(node) {
  const frame = node.closest(".body, .panel, dialog") ?? document.body;
  const [{ left, top, right, bottom }, view] = [node.getBoundingClientRect(), frame.getBoundingClientRect()];
  const inView = { top: Math.max(top, view.top), bottom: Math.min(bottom, view.bottom) };
  return { aim: aimOf(node), frame, left, right, ...inView };
}

/** Summed over it and all that it is in. @param {Element | null} node @returns {{offset: number, extent: number}} */
function scrollingOf(node) {
  if (!node) return { offset: 0, extent: 0 };
  const { offset, extent } = scrollingOf(node.parentElement);
  return { offset: offset + node.scrollTop + node.scrollLeft, extent: extent + node.scrollHeight - node.clientHeight };
}
