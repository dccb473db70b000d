import { routers } from "./routers.js";
import { savedKey, signOut } from "./session.js";

/** A router gives up on a request after five seconds. */
const ANSWER_TIMEOUT_MS = 7000;
/** After this long the market has moved, so an order that has not been entered never will be. */
export const ENTER_WITHIN_MS = 15_000;
/** Long enough to hear that. Then a person decides whether to go on. */
const REPEAT_FOR_MS = ENTER_WITHIN_MS + 3000;
const REPEAT_EVERY_MS = 300;
const NO_ANSWER = 0;

export class ApiError extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }

  /** Whether the request may have been saved all the same. */
  get unknown() {
    return this.status === NO_ANSWER || (this.status >= 500 && this.status !== 503);
  }

  /** Whether a submit's `enterBy` has passed, and no attempt of it was or will be saved. */
  get neverEntered() {
    return this.status === 410;
  }

  /** Whether the router judged the request itself, rather than being too busy or cut off to look at it. */
  get judged() {
    return this.status >= 400 && this.status < 500 && this.status !== 429 && this.status !== 401;
  }
}

/**
 * One attempt, at the chosen router. Fails only with an {@link ApiError}.
 * @param {string} method
 * @param {string} path
 * @param {{body?: unknown, key?: string, download?: boolean}} options a download is a Blob, and has no time limit
 * @returns {Promise<{status: number, body: any}>}
 */
export async function attempt(method, path, { body, key = savedKey(), download = false } = {}) {
  const timeout = download ? [] : [AbortSignal.timeout(ANSWER_TIMEOUT_MS)];
  try {
    const response = await fetch(routers.url + path, {
      method,
      headers: { Authorization: `Bearer ${key}`, ...(body ? { "Content-Type": "application/json" } : {}) },
      body: body ? JSON.stringify(body) : null,
      cache: "no-store",
      signal: AbortSignal.any([routers.untilMoved, ...timeout]),
    });
    if (response.ok) return { status: response.status, body: await (download ? response.blob() : response.json()) };
    if (response.status === 401 && key === savedKey()) signOut(true);
    throw new ApiError(response.status, (await response.json()).detail);
  } catch (error) {
    if (error instanceof ApiError) throw error;
    routers.suspect();
    throw new ApiError(NO_ANSWER, "the router did not answer");
  }
}

/** @param {string} path @param {Record<string, string>} query */
export async function get(path, query = {}) {
  const search = String(new URLSearchParams(query));
  return (await attempt("GET", search ? `${path}?${search}` : path)).body;
}

/**
 * Sends a request that is safe to repeat, and repeats it, on whichever router is chosen, while its outcome is unknown.
 * Once one attempt may have been saved, "too busy" from a later one settles nothing.
 * @param {string} method
 * @param {string} path
 * @param {unknown} [body]
 * @param {{inDoubt?: boolean, onRepeat?: () => void}} options `inDoubt`: an earlier call may have been saved
 */
export async function deliver(method, path, body, { inDoubt = false, onRepeat } = {}) {
  const giveUpAt = Date.now() + REPEAT_FOR_MS;
  // The wall clock, read just before each attempt, so that a laptop that wakes does not send an old order.
  while (Date.now() < giveUpAt) {
    try {
      return await attempt(method, path, { body });
    } catch (caught) {
      const error = /** @type {ApiError} */ (caught);
      inDoubt ||= error.unknown;
      if (!inDoubt || error.judged) throw error;
    }
    onRepeat?.();
    await new Promise((resolve) => setTimeout(resolve, REPEAT_EVERY_MS));
  }
  throw new ApiError(NO_ANSWER, "no router confirmed this, so it may or may not have been saved");
}

/** Fills a path's gaps, escaped. @param {TemplateStringsArray} parts @param {string[]} values */
export const path = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

/** A clientOrderId or amendId that no other tab will choose. */
export function newId() {
  const [random] = crypto.getRandomValues(new BigUint64Array(1));
  return `web-${random.toString(36).padStart(13, "0")}`;
}
