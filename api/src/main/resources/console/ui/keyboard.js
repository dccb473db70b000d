// Every key passes here first. People type ahead of the page, and once one key has been lost, those that follow mean
// something else. So a key either has its effect, or stops the keyboard until a fresh start. The ticket outlives one such
// key. It is closed if that key would have chosen what to trade, or if the typist goes on without having noticed.

import { byId, say } from "./dom.js";
import { browserActsOn, isTextField, TYPES } from "./native-keys.js";

const ACTS = /^( |Enter|Escape|Tab|Backspace|Delete|Arrow\w+|Page\w+|Home|End)$/;
const LOST = "A key had no effect";

/** @typedef {(event: KeyboardEvent) => boolean} Action says whether it took effect */

/** Sends `disarm` when the open contract may not be the one that the typist has in mind, `stop` at a lost key, and `escape`. */
export const keyboard = new EventTarget();

/** @type {{scope: HTMLElement, actions: Record<string, Action>}[]} */
const scopes = [];
/** @type {WeakMap<EventTarget, Record<string, Action>>} */
const owners = new WeakMap();
/** Why the keyboard is stopped; "" while it is not. */
let stoppedBy = "";
/** Whether this stop has closed the contract. */
let closed = false;
let typing = false;

/**
 * Single keys, in either case, that work while no dialog is open and no field would take them. None sends an order.
 * @param {HTMLElement} scope they work only while it is on show
 * @param {Record<string, Action>} actions by `KeyboardEvent.key`, with letters in lower case
 */
export function shortcuts(scope, actions) {
  scopes.push({ scope, actions });
}

/** Keys that work while this node has the focus. @param {HTMLElement} node @param {Record<string, Action>} actions */
export function focusKeys(node, actions) {
  owners.set(node, { ...owners.get(node), ...actions });
}

/** The action of something that cannot fail. @param {() => void} step @returns {Action} */
export const always = (step) => () => {
  step();
  return true;
};

/** For a form, which hears of Enter and of a click alike: it has not done what was asked, or cannot tell. */
export function formFailed(inDoubt = false) {
  if (typing) stopKeyboard(inDoubt ? "The outcome is not known yet" : LOST);
}

/**
 * @param {string} cause
 * @param {boolean} choosing what was lost may have chosen the contract, the side or the outcome
 */
export function stopKeyboard(cause, choosing = false) {
  stoppedBy ||= cause;
  closed ||= choosing;
  const effect = closed ? "The contract is closed, and keys are ignored" : "The ticket is kept, but keys are ignored";
  say(byId("keys-banner"), `${stoppedBy}. ${effect}. Press / or Esc, or click.`);
  if (closed) disarm();
  keyboard.dispatchEvent(new Event("stop"));
}

export function startKeyboard() {
  addEventListener("keydown", onKey, { capture: true });
  addEventListener(
    "pointerdown",
    () => {
      typing = false;
      goOn();
    },
    { capture: true },
  );

  const showHelp = () => /** @type {HTMLDialogElement} */ (byId("help")).showModal();
  const leaveField = () => /** @type {HTMLElement} */ (document.activeElement).blur();
  byId("show-help").addEventListener("click", showHelp);
  shortcuts(byId("app"), { "?": always(showHelp), Escape: always(leaveField) });
}

/** @param {KeyboardEvent} event */
function onKey(event) {
  const key = event.key?.length === 1 ? event.key.toLowerCase() : (event.key ?? "");
  const target = /** @type {HTMLInputElement} */ (event.target);
  // Wherever it lands, it may be the start of another contract's name.
  if (key === "/") disarm();
  if (key === "Escape") keyboard.dispatchEvent(new Event("escape"));
  const chord = (event.ctrlKey || event.metaKey || event.altKey) && key !== "Enter";
  if (chord || !(TYPES.test(key) || ACTS.test(key))) return;
  typing = true;

  const action = owners.get(target)?.[key] ?? (takes(target, key) ? undefined : shortcutFor(key));
  if (key === "Escape" || (key === "/" && action)) goOn();
  if (stoppedBy) {
    // Backspace is how a typist takes a slip back.
    stopKeyboard(LOST, key !== "Backspace");
  } else if (!(action ? action(event) : browserActsOn(event))) {
    stopKeyboard(LOST, chooses(key, target));
  }
  if (stoppedBy || action) event.preventDefault();
}

/** Whether a lost key may have been meant to choose what to trade. @param {string} key @param {HTMLElement} target */
const chooses = (key, target) => /^([/bsyn]|Arrow(Up|Down))$/.test(key) || target.closest("#contracts") !== null;

/** @param {string} key */
function shortcutFor(key) {
  if (document.querySelector("dialog[open]")) return undefined;
  return scopes.find(({ scope, actions }) => key in actions && scope.checkVisibility())?.actions[key];
}

/**
 * Whether a key is the focused field's own. The ticket keeps the focus after an order, and the next one's first keys
 * must not be lost in it. A letter after a digit stays, so that "100 lots" is a mistake and not a sale.
 * @param {HTMLInputElement} field
 * @param {string} key
 */
function takes(field, key) {
  if (key === "Escape" || (key === "/" && field.closest("#ticket"))) return false;
  if (field.matches("#ticket .figure") && /^[bsyn]$/.test(key)) {
    return field.selectionStart !== 0 || field.selectionEnd !== field.value.length;
  }
  return isTextField(field) || field.matches("select");
}

export function disarm() {
  keyboard.dispatchEvent(new Event("disarm"));
}

function goOn() {
  [stoppedBy, closed] = ["", false];
  say(byId("keys-banner"), "");
}
