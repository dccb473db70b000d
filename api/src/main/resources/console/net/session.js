// The key lives in this page, and is handed on only to a reload. Each router's address has a session storage of its own,
// which signing out on another cannot clear. So a key that was left there earlier must not sign anyone in.

import { routers } from "./routers.js";

const HANDOVER = "crossvenue.handover";
const SIGNED_OUT = "signed-out";
const CLOCK_ROUNDING_MS = 50;

let key = takeHandover();

export const savedKey = () => key;

/** @param {string} accepted */
export function saveKey(accepted) {
  key = accepted;
}

/**
 * Forgets the key and hides the page at once. A fresh page comes from whichever router next answers.
 * @param {boolean} revoked
 */
export function signOut(revoked) {
  if (document.body.className === SIGNED_OUT) return;
  key = "";
  document.body.className = SIGNED_OUT;
  let asked = "";
  routers.addEventListener("change", () => {
    if (routers.reach === "unreachable" || asked === routers.url) return;
    asked = routers.url;
    location.replace(`${asked}/?${revoked ? "revoked" : "signed-out"}`);
  });
  routers.suspect();
}

/** The key of the page that this one replaced, which was still there when this one began to load. */
function takeHandover() {
  /** @type {{key: string, leftAt: number} | null} */
  const handover = JSON.parse(sessionStorage.getItem(HANDOVER) ?? "null");
  sessionStorage.removeItem(HANDOVER);
  const loadBeganAt = Date.now() - performance.now();
  return handover && handover.leftAt > loadBeganAt - CLOCK_ROUNDING_MS ? handover.key : "";
}

addEventListener(
  "pagehide",
  () => key && sessionStorage.setItem(HANDOVER, JSON.stringify({ key, leftAt: Date.now() })),
);
// Back and Forward can bring a whole page out of the browser's cache, key and all.
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  document.body.className = "";
  signOut(false);
});
