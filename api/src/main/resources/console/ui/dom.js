// Every view builds its nodes here. Strings only ever become text nodes, so nobody's text can become markup.

/** @typedef {Node | string | false | null | undefined} Content */

/**
 * @param {string} selector a tag and its classes, such as `td.number.faint`
 * @param {Record<string, string | number | boolean>} attributes one that is false is left out
 * @param {Content[]} content
 * @returns {HTMLElement}
 */
export function element(selector, attributes = {}, ...content) {
  const [tag, ...classes] = selector.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes.filter(Boolean));
  return filled(node, attributes, content);
}

/**
 * An element with content and no attributes.
 * @param {string} selector
 * @param {Content[]} content
 */
export function tag(selector, ...content) {
  return element(selector, {}, ...content);
}

/**
 * @param {string} name
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} content
 */
export function svg(name, attributes, ...content) {
  return filled(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, content);
}

/**
 * @template {Element} T
 * @param {T} node
 * @param {Record<string, string | number | boolean>} attributes
 * @param {Content[]} content
 */
function filled(node, attributes, content) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false) node.setAttribute(name, String(value));
  }
  fill(node, ...content);
  return node;
}

/**
 * Replaces a node's content.
 * @param {Element} node
 * @param {Content[]} content
 */
export function fill(node, ...content) {
  node.replaceChildren(.../** @type {(Node | string)[]} */ (content.filter(Boolean)));
}

/**
 * Sets text only if it differs, so that a screen reader hears each message once.
 * @param {Element} node
 * @param {string} text
 */
export function say(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

/** @param {string} id */
export function byId(id) {
  const node = document.getElementById(id);
  if (!node) throw new Error(`the page has no #${id}`);
  return node;
}

/** @param {string} id */
export const inputById = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @param {string} id */
export const formById = (id) => /** @type {HTMLFormElement} */ (byId(id));

/**
 * @param {string} label
 * @param {() => void} onClick
 * @param {string} [name] what a screen reader says, when the label needs its row to make sense
 */
export function button(label, onClick, name) {
  const node = element("button", { type: "button", "aria-label": name ?? false }, label);
  node.addEventListener("click", onClick);
  return node;
}

/**
 * Wraps a drawing function so that any number of calls draw once, in the next frame.
 * @param {() => void} draw
 */
export function oncePerFrame(draw) {
  let due = false;
  return () => {
    if (due) return;
    due = true;
    requestAnimationFrame(() => {
      due = false;
      draw();
    });
  };
}
