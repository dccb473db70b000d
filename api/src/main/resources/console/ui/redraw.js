import { tag } from "./dom.js";

/**
 * Changes only the nodes that differ, so that selected text and the keyboard's focus stay. A button that looks the same
 * is kept, so its name must say what it acts on.
 * @param {HTMLElement} panel
 * @param {import("./dom.js").Content[]} content
 */
export function redraw(panel, ...content) {
  patch(panel, tag("div", ...content));
}

/** Gives a node the content of another. @param {Node} node @param {Node} model */
function patch(node, model) {
  const wanted = [...model.childNodes];
  const keys = new Set(wanted.map(keyOf));
  for (const child of [...node.childNodes]) if (!keys.has(keyOf(child))) child.remove();
  wanted.forEach((next, place) => {
    const old = node.childNodes.item(place);
    if (!old || keyOf(old) !== keyOf(next)) node.insertBefore(next, old);
    else if (old.isEqualNode(next)) return;
    else if (old instanceof Element && !old.matches("button") && old.cloneNode().isEqualNode(next.cloneNode()))
      patch(old, next);
    else old.replaceWith(next);
  });
  while (node.childNodes.length > wanted.length) node.lastChild?.remove();
}

/** @param {Node} node */
const keyOf = (node) => (node instanceof HTMLElement ? node.dataset.key : undefined);
