// What the browser does with a key that is not the console's own. Any key that is not listed here has no effect.

export const TYPES = /^(\S|Dead|Process)$/u;

/** @param {Element} node */
export const isTextField = (node) => node.matches("input:not([type=radio], [type=checkbox])");

/** @param {KeyboardEvent} event */
export function browserActsOn({ key, repeat, target }) {
  const node = /** @type {HTMLInputElement} */ (target);
  if (key === "Escape") return true;
  if (document.querySelector("dialog[aria-busy]")) return false;
  if (key === "Tab" || node.matches("select")) return true;
  // A form reports for itself whether it did what Enter asked.
  if (key === "Enter") return !repeat && node.matches("form input, button, summary, a");
  if (node.closest("[data-figures-only]") && (key === "Delete" || (TYPES.test(key) && !/[\d.,]/.test(key)))) return false;
  if (isTextField(node)) return edits(node, key, repeat);
  if (key === " " && node.matches("input, button, summary")) return true;
  if (key.startsWith("Arrow") && node.matches("[type=radio]")) return true;
  const scrolls = node.scrollHeight > node.clientHeight || node.scrollWidth > node.clientWidth;
  const focusedPanel = node.matches(".body") && scrolls;
  return /^(Arrow\w+|Page\w+|Home|End| )$/.test(key) && focusedPanel;
}

/** Keys that empty a field may run on. @param {HTMLInputElement} field @param {string} key @param {boolean} held */
function edits({ value, maxLength, selectionStart, selectionEnd }, key, held) {
  const selects = selectionStart !== selectionEnd;
  if (key === "Backspace") return held || selects || selectionStart !== 0 || value === "";
  if (key === "Delete") return held || selects || selectionEnd !== value.length;
  if (key === " " || TYPES.test(key)) return selects || value.length !== maxLength;
  return /^(ArrowLeft|ArrowRight|Home|End)$/.test(key);
}
