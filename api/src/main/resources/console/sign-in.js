import { attempt } from "./net/api.js";
import { routers } from "./net/routers.js";
import { savedKey, saveKey } from "./net/session.js";
import { ownReports } from "./operations/replica-table.js";
import { byId, inputById, say } from "./ui/dom.js";
import { redraw } from "./ui/redraw.js";

const HEADER_SAFE = /^[\x21-\x7e]+$/;
const RETRY_MS = 1000;
const UNKNOWN_KEY = "That key is not known here, or has been revoked.";

/**
 * Resolves once a saved or typed key has been accepted. While the routers cannot check it, it shows why and keeps trying.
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

  const replicas = byId("sign-in-replicas");

  function showReplicas() {
    replicas.hidden = routers.reach === "serving";
    if (replicas.hidden) return;
    page.hidden = false;
    redraw(replicas, ...ownReports());
  }

  routers.addEventListener("change", showReplicas);
  return new Promise((resolve) => {
    /** Only the newest key is tried again, or signs in. */
    let round = 0;
    /** Keys that are typed ahead of the first page land in the field, and must not start over. */
    let signingIn = false;

    /** @param {string} key */
    async function tryKey(key, first = true) {
      if (signingIn) return;
      const mine = ++round;
      if (!HEADER_SAFE.test(key)) return askForKey(UNKNOWN_KEY);
      signingIn = first;
      try {
        const { body: me } = await attempt("GET", "/v1/me", { key });
        if (mine !== round) return;
        signingIn = true;
        saveKey(key);
        await prepare();
        routers.removeEventListener("change", showReplicas);
        page.remove();
        history.replaceState(null, "", `/${location.hash}`);
        resolve(me);
      } catch (caught) {
        if (mine !== round) return;
        signingIn = false;
        const { status, message } = /** @type {import("./net/api.js").ApiError} */ (caught);
        if (status === 401) return askForKey(UNKNOWN_KEY);
        page.hidden = false;
        say(byId("sign-in-problem"), `Not signed in yet: ${message}. Still trying.`);
        setTimeout(() => mine === round && tryKey(key, false), RETRY_MS);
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
