import { byId } from "./dom.js";

/**
 * Single keys, in either case, that work while no dialog is open and no field would take them. None sends an order.
 * @param {HTMLElement} scope they work only while it is on show
 * @param {Record<string, () => void>} actions by `KeyboardEvent.key`, with letters in lower case
 */
export function shortcuts(scope, actions) {
  addEventListener("keydown", (event) => {
    const key = event.key?.length === 1 ? event.key.toLowerCase() : event.key;
    const action = actions[key];
    const chord = event.ctrlKey || event.metaKey || event.altKey;
    if (!action || chord || takes(/** @type {HTMLInputElement} */ (event.target), key)) return;
    if (!scope.checkVisibility() || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    action();
  });
}

/**
 * Whether a key is the focused field's own. The ticket keeps the focus after an order, and the next one's first keys
 * must not be lost in it. A letter after a digit stays, so that "100 lots" is a mistake and not a sale.
 * @param {HTMLInputElement} field
 * @param {string} key
 */
function takes(field, key) {
  if (key === "Escape") return false;
  if (field.matches("#ticket :is(.figure, select)")) {
    const untouched =
      field.matches("select") || (field.selectionStart === 0 && field.selectionEnd === field.value.length);
    return !(key === "/" || (untouched && /^[bsyn]$/.test(key)));
  }
  return field.matches("input:not([type=radio], [type=checkbox]), select");
}

export function startHelp() {
  const show = () => /** @type {HTMLDialogElement} */ (byId("help")).showModal();
  byId("show-help").addEventListener("click", show);
  shortcuts(byId("app"), { "?": show, Escape: () => /** @type {HTMLElement} */ (document.activeElement).blur() });
}
