// The key lives in this tab's session storage: it survives a reload, and goes when the tab closes.

import { routers } from "./routers.js";

const KEY = "crossvenue.key";

export const savedKey = () => sessionStorage.getItem(KEY) ?? "";

/** @param {string} key */
export const saveKey = (key) => sessionStorage.setItem(KEY, key);

/**
 * Forgets the key and loads a fresh page, from a router that is known to answer.
 * @param {boolean} revoked
 */
export function signOut(revoked) {
  sessionStorage.removeItem(KEY);
  location.replace(`${routers.url}/?${revoked ? "revoked" : "signed-out"}`);
}

// Each router's address has its own storage, and this one may hold the key too.
if (["?revoked", "?signed-out"].includes(location.search)) sessionStorage.removeItem(KEY);
