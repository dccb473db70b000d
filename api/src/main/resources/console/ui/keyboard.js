// Every key passes here first. People type ahead of the page, and once one key has been lost, those that follow mean
// something else. So a key either has its effect, or disarms the page and stops the keyboard until a fresh start.

import { byId, say } from "./dom.js";

const TYPES = /^(\S|Dead|Process)$/u;
const ACTS = /^( |Enter|Escape|Tab|Backspace|Delete|Arrow\w+|Page\w+|Home|End)$/;
const TEXT_FIELD = "input:not([type=radio], [type=checkbox])";
/** After this pause, a browser starts again on the name of an option. */
const TYPE_AHEAD_MS = 1000;
const STOPPED = "A key had no effect, so the contract is closed and keys are ignored. Press / or Esc, or click.";

/** Sends `disarm` when the open contract may not be the one that the typist has in mind, and `stop` at a lost key. */
export const keyboard = new EventTarget();

/** @type {{scope: HTMLElement, actions: Record<string, () => void>}[]} */
const scopes = [];
let stopped = false;
let typedAhead = { text: "", at: 0 };

/**
 * Single keys, in either case, that work while no dialog is open and no field would take them. None sends an order.
 * @param {HTMLElement} scope they work only while it is on show
 * @param {Record<string, () => void>} actions by `KeyboardEvent.key`, with letters in lower case
 */
export function shortcuts(scope, actions) {
  scopes.push({ scope, actions });
}

export function startKeyboard() {
  addEventListener("keydown", onKey, { capture: true });
  // Not on the press: the banner goes, which would move what is under the pointer before the release.
  addEventListener("click", () => setStopped(false), { capture: true });
  addEventListener("focusin", () => (typedAhead = { text: "", at: 0 }));

  const showHelp = () => /** @type {HTMLDialogElement} */ (byId("help")).showModal();
  byId("show-help").addEventListener("click", showHelp);
  shortcuts(byId("app"), { "?": showHelp, Escape: () => /** @type {HTMLElement} */ (document.activeElement).blur() });
}

/** @param {KeyboardEvent} event */
function onKey(event) {
  const key = event.key?.length === 1 ? event.key.toLowerCase() : (event.key ?? "");
  const target = /** @type {HTMLInputElement} */ (event.target);
  // Wherever it lands, it may be the start of another contract's name.
  if (key === "/") disarm();
  if (event.ctrlKey || event.metaKey || event.altKey || !(TYPES.test(key) || ACTS.test(key))) return;

  const action = takes(target, key) ? undefined : shortcutFor(key);
  if (key === "Escape" || (key === "/" && action)) setStopped(false);
  else if (!stopped && !action && isLost(event, key)) {
    setStopped(true);
    disarm();
    keyboard.dispatchEvent(new Event("stop"));
  }
  if (stopped || action) event.preventDefault();
  if (stopped) event.stopImmediatePropagation();
  else action?.();
}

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
  return field.matches(TEXT_FIELD) || field.closest("select") !== null;
}

/** Whether a key that is no shortcut would do nothing. @param {KeyboardEvent} event @param {string} key */
function isLost({ target, timeStamp }, key) {
  const field = /** @type {HTMLElement} */ (target);
  if (document.querySelector("dialog[aria-busy]")) return key !== "Enter";
  const list = field.closest("select");
  if (list && key.length === 1) return !namesAnOption(list, key, timeStamp);
  return TYPES.test(key) && !field.matches(TEXT_FIELD);
}

/**
 * Whether the keys typed into a drop-down list so far begin one of its options. A repeated key steps through them.
 * @param {HTMLSelectElement} list
 * @param {string} key
 * @param {number} at
 */
function namesAnOption(list, key, at) {
  const before = at - typedAhead.at < TYPE_AHEAD_MS ? typedAhead.text : "";
  typedAhead = { text: (before === key ? key : before + key).trimStart(), at };
  return [...list.options].some(({ text }) => text.toLowerCase().startsWith(typedAhead.text));
}

function disarm() {
  keyboard.dispatchEvent(new Event("disarm"));
}

/** @param {boolean} on */
function setStopped(on) {
  stopped = on;
  say(byId("keys-banner"), on ? STOPPED : "");
}
