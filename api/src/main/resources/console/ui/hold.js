// A list that changes faster than a hand can aim is held still while the pointer moves over it.

/**
 * A pointer that has come to rest holds nothing for long, so no list stays old because a mouse was left on it.
 * @param {HTMLElement} panel its heading says when it is held
 * @param {number} restMs how long the hold outlasts the pointer's last move
 * @returns {() => boolean} asked before each redraw: whether to leave the list as it is
 */
export function holdUnderPointer(panel, restMs) {
  let heldUntil = 0;
  panel.addEventListener("pointermove", () => (heldUntil = performance.now() + restMs));
  panel.addEventListener("pointerleave", () => (heldUntil = 0));
  return () => panel.classList.toggle("held", performance.now() < heldUntil);
}
