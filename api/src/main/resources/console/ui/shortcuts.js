import { byId } from "./dom.js";

/**
 * Single keys that work while no text field or dialog has the focus. None of them sends an order.
 * @param {HTMLElement} scope they work only while it is on show
 * @param {Record<string, () => void>} actions by `KeyboardEvent.key`
 */
export function shortcuts(scope, actions) {
  addEventListener("keydown", (event) => {
    const action = actions[event.key];
    const typing = /** @type {Element} */ (event.target).matches("input:not([type=radio]), select");
    const chord = event.ctrlKey || event.metaKey || event.altKey;
    if (!action || chord || (typing && event.key !== "Escape")) return;
    if (!scope.checkVisibility() || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    action();
  });
}

export function startHelp() {
  const show = () => /** @type {HTMLDialogElement} */ (byId("help")).showModal();
  byId("show-help").addEventListener("click", show);
  shortcuts(byId("app"), { "?": show, Escape: () => /** @type {HTMLElement} */ (document.activeElement).blur() });
}
