import { attempt } from "./net/api.js";
import { savedKey, saveKey } from "./net/session.js";
import { byId, inputById, say } from "./ui/dom.js";

const HEADER_SAFE = /^[\x21-\x7e]+$/;
const UNKNOWN_KEY = "That key is not known here, or has been revoked.";

/**
 * Resolves once a saved or typed key has been accepted.
 * @param {() => Promise<void>} prepare loads what the first page needs
 * @returns {Promise<import("./net/types.js").Me>}
 */
export function signIn(prepare) {
  const page = byId("sign-in");
  const input = inputById("key");

  /** @param {string} problem */
  function askForKey(problem) {
    page.hidden = false;
    say(byId("sign-in-problem"), problem);
    input.focus();
    input.select();
  }

  return new Promise((resolve) => {
    let trying = false;

    /** @param {string} key */
    async function tryKey(key) {
      if (trying) return;
      if (!HEADER_SAFE.test(key)) return askForKey(UNKNOWN_KEY);
      trying = true;
      try {
        const { body: me } = await attempt("GET", "/v1/me", { key });
        saveKey(key);
        await prepare();
        page.remove();
        history.replaceState(null, "", `/${location.hash}`);
        resolve(me);
      } catch (caught) {
        const { status, message } = /** @type {import("./net/api.js").ApiError} */ (caught);
        trying = false;
        input.value = key;
        askForKey(status === 401 ? UNKNOWN_KEY : `Could not sign in: ${message}. Try again.`);
      }
    }

    page.addEventListener("submit", (event) => {
      event.preventDefault();
      tryKey(input.value.trim());
    });
    if (savedKey()) tryKey(savedKey());
    else askForKey(location.search === "?revoked" ? "Your key was revoked. Your orders keep working." : "");
  });
}
