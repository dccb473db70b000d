// Every press of the pointer passes here first. A hand cannot stop in time when the page moves, so a press acts only if
// it would have done the same a moment ago. That goes for one that lands on nothing, too.
// Targets of one `data-aim-kind` have part of their effect in common. If one has only replaced another, it gets a `missed`
// event, so that it can do that part.

import { oncePerFrame } from "./dom.js";
import { stopKeyboard } from "./keyboard.js";

export const STILL_MS = 600;
/** Everything that a press acts on, and the banners, which can cover it. A field and its label are one. */
const TARGETS =
  ":is(#app, dialog) :is([data-aim], a, button, summary, label, :is(input, select, textarea):not(label *)), #banners";
/** The browser animates a scroll for about this long after the wheel or key that asked for it. */
const SCROLLS_FOR_MS = 300;
/** No press in these sets any part of an order. */
const APART_FROM_TICKET = "#blotter, #detail, #operations, dialog";
const MOVED = "The click did nothing, because its target had just moved";

/** @typedef {{aim: string, kind: string | null, frame: Element, left: number, top: number, right: number, bottom: number}} Place */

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
    const moved = movedAt(event.clientX, event.clientY);
    refused = moved.length > 0;
    mayDragScrollbar = !target;
    if (!refused) return;
    swallow(event);
    const kind = target?.getAttribute("data-aim-kind");
    if (kind && moved.every((place) => place.kind === kind)) target?.dispatchEvent(new Event("missed"));
    else stopAfterMiss(moved);
  };
  /** @param {MouseEvent} event */
  const onRelease = (event) => {
    if (mayDragScrollbar) scrollAskedAt = performance.now();
    mayDragScrollbar = false;
    const under = document.elementFromPoint(event.clientX, event.clientY);
    const moved = pressed && !refused && !pressed.contains(under) ? movedAt(event.clientX, event.clientY) : [];
    if (moved.length > 0) stopAfterMiss(moved);
  };
  addEventListener("pointerdown", onPress, { capture: true });
  addEventListener("pointerup", onRelease, { capture: true });
  // A click that a key has made has no count.
  addEventListener("click", (event) => refused && event.detail > 0 && swallow(event), { capture: true });
}

/** @param {Place[]} moved what the press may have been meant for */
function stopAfterMiss(moved) {
  stopKeyboard(MOVED, !moved.every(({ frame }) => frame.closest(APART_FROM_TICKET)));
}

/** Whether a press at this point does something else than it did a moment ago. @param {number} x @param {number} y */
export const justChanged = (x, y) => movedAt(x, y).length > 0;

/** The places that have just been taken or left at this point. @param {number} x @param {number} y */
function movedAt(x, y) {
  survey();
  const reachable = [...document.querySelectorAll("dialog[open]")].at(-1);
  /** @param {Place} place */
  const covers = ({ left, top, right, bottom }) => left <= x && x < right && top <= y && y < bottom;
  return changes
    .filter(({ place, kept }) => covers(place) && !kept.some(covers) && (reachable?.contains(place.frame) ?? true))
    .map(({ place }) => place);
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
  return { aim: aimOf(node), kind: node.getAttribute("data-aim-kind"), frame, left, right, ...inView };
}

/** Summed over it and all that it is in. @param {Element | null} node @returns {{offset: number, extent: number}} */
function scrollingOf(node) {
  if (!node) return { offset: 0, extent: 0 };
  const { offset, extent } = scrollingOf(node.parentElement);
  return { offset: offset + node.scrollTop + node.scrollLeft, extent: extent + node.scrollHeight - node.clientHeight };
}
