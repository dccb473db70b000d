import { doubts } from "./doubts.js";
import { inPlainWords } from "./refusals.js";
import { routers } from "./routers.js";
import { savedKey, signOut } from "./session.js";

/** A router gives up on a request after five seconds. */
const ANSWER_TIMEOUT_MS = 7000;
/** After this long the market has moved, so an order that has not been entered never will be. */
export const ENTER_WITHIN_MS = 15_000;
/** Long enough to hear that. Then the change is shown as in doubt, and its user may go on. */
const REPEAT_FOR_MS = ENTER_WITHIN_MS + 3000;
const REPEAT_EVERY_MS = 300;
const NO_ANSWER = 0;
/** A leader gives these, as it does a 422, only once it has looked for an earlier copy of the change. */
const LEADERS_REFUSALS = ["too-fast", "no-venue", "awaits-reopen"];

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   * @param {string} code the router's name for the cause; "" if no router gave one
   * @param {boolean} partlySaved some shards have it, and the rest will get it
   */
  constructor(status, detail, code = "", partlySaved = false) {
    super(detail);
    this.code = code;
    this.status = status;
    this.partlySaved = partlySaved;
    /** Whether {@link deliver} could not learn if the change was saved. */
    this.unknown = false;
    /** @type {Promise<string> | undefined} of a change that is left in doubt: what becomes of it, or "" if the user stops asking */
    this.outcome = undefined;
  }

  /**
   * Whether no copy of the request has been saved. A browser sends any request again by itself if a kept connection breaks, and
   * shows only the last answer. So only a verdict on the change proves that, since a copy of a saved one would have succeeded.
   * An answer about the router or the key does not.
   */
  get refused() {
    return (this.judged && this.status !== 403) || LEADERS_REFUSALS.includes(this.code);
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
 * @param {{body?: unknown, headers?: Record<string, string>, key?: string, download?: boolean}} options a download is a
 *   Blob, and has no time limit
 * @returns {Promise<{status: number, body: any, revision: string | null}>} operators are told the desk's revision
 */
export async function attempt(method, path, { body, headers, key = savedKey(), download = false } = {}) {
  const timeout = download ? [] : [AbortSignal.timeout(ANSWER_TIMEOUT_MS)];
  try {
    const response = await fetch(routers.url + path, {
      method,
      headers: { Authorization: `Bearer ${key}`, ...(body ? { "Content-Type": "application/json" } : {}), ...headers },
      body: body ? JSON.stringify(body) : null,
      cache: "no-store",
      signal: AbortSignal.any([routers.untilMoved, ...timeout]),
    });
    if (response.ok) {
      const revision = response.headers.get("Crossvenue-Revision");
      return { status: response.status, body: await (download ? response.blob() : response.json()), revision };
    }
    if (response.status === 401 && key === savedKey()) signOut(true);
    const { detail, code, shardsWithIt } = await response.json();
    if (!detail) throw new Error("only a balancer answered, and it may have passed the request on");
    throw new ApiError(response.status, inPlainWords(code, detail), code, shardsWithIt?.length > 0);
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

/** A read that outlasts a failover. @param {string} path @param {Record<string, string>} [query] */
export async function getPatiently(path, query) {
  for (const giveUpAt = Date.now() + REPEAT_FOR_MS; ; await pause()) {
    try {
      return await get(path, query);
    } catch (error) {
      const { judged, status } = /** @type {ApiError} */ (error);
      if (judged || status === 401 || Date.now() > giveUpAt) throw error;
    }
  }
}

/** Waits as long as is due between two attempts. */
export const pause = () => new Promise((resolve) => setTimeout(resolve, REPEAT_EVERY_MS));

/** A cancel-all is dated late and an order early, so numbers put this page's own in order. */
const PAGE = Math.floor(Math.random() * Number.MAX_SAFE_INTEGER);
let decisions = 0;

/**
 * The headers of a change that the user has just decided on. With them, no router applies it over a later change.
 * @param {string | null} [seen] the desk's revision that the user was looking at
 * @param {boolean} [cancelsAll] a cancel-all spares later orders, so its time must not err early
 * @returns {Record<string, string>}
 */
export function decidedNow(seen, cancelsAll) {
  return { "Crossvenue-Decided": new Date(cancelsAll ? routers.latest() : routers.now()).toISOString(), ...(seen && { "Crossvenue-Seen": seen }) };
}

/**
 * Sends a change that is safe to repeat. It is among the {@link doubts} from before it leaves until its outcome is known.
 * @param {string} method
 * @param {string} path
 * @param {{enterBy?: string} | Record<string, unknown> | null} body
 * @param {Pick<import("./doubts.js").Doubt, "about" | "kind" | "unsent"> & {seen?: string | null, onRepeat?: (cause: string) => void}} options
 *   `onRepeat` hears the last router's refusal as a sentence, or ""
 */
export async function deliver(method, path, body, { about, kind, unsent, seen, onRepeat } = { about: path }) {
  const earlier = doubts.like({ method, path, body });
  const headers = decidedNow(seen, method === "DELETE" && path === "/v1/orders");
  if (path.split("?")[0] === "/v1/orders") headers["Crossvenue-Sequence"] = `${PAGE}.${++decisions}`;
  const doubt = { about, kind, unsent, method, path, body, headers };
  doubts.attend(doubt);
  if (earlier) doubts.remove(earlier); // This one stands for both.
  try {
    const answer = await repeatWhileUnknown(doubt, onRepeat);
    doubts.remove(doubt);
    return answer;
  } catch (caught) {
    const error = /** @type {ApiError} */ (caught);
    // An edit of the desk that some shards have reaches the others by itself.
    const known = (error.code === "overtaken" && !body?.enterBy) || (error.partlySaved && path.startsWith("/v1/admin/"));
    if (!known && (error.unknown || earlier)) error.outcome = doubts.release(doubt);
    else doubts.remove(doubt);
    throw error;
  }
}

/**
 * It repeats on whichever router is chosen. An attempt that was not `refused` may yet be saved, so of later refusals only "never
 * entered" ends the doubt.
 * @param {import("./doubts.js").Doubt} change
 * @param {(cause: string) => void} [onRepeat]
 */
async function repeatWhileUnknown({ method, path, body, headers: dated }, onRepeat) {
  const id = body?.clientOrderId ?? "";
  const isNew = unusedIds.delete(id);
  const headers = { ...dated, ...(id && { "Crossvenue-May-Repeat": String(!isNew) }) };
  const giveUpAt = Date.now() + REPEAT_FOR_MS;
  let [inDoubt, refusal, code] = [false, "", ""];
  const withRefusal = (/** @type {string} */ text) => (refusal ? `${text}. ${refusal}` : text);
  // The wall clock, read just before each attempt, so that a laptop that wakes does not send an old order.
  while (Date.now() < giveUpAt) {
    try {
      return await attempt(method, path, { body, headers });
    } catch (caught) {
      const error = /** @type {ApiError} */ (caught);
      if (error.neverEntered || (error.refused && !inDoubt)) {
        if (isNew) unusedIds.add(id);
        throw Object.assign(error, { message: withRefusal(error.message) });
      }
      if (error.partlySaved || error.code === "lost") throw Object.assign(error, { unknown: true });
      if (error.judged || [429, 503].includes(error.status)) {
        [refusal, code] = [`${inDoubt ? "A repeat" : "One attempt"} was refused: ${error.message}`, error.code];
      }
      inDoubt = true;
      // Only a submit gets a final answer by waiting.
      if (error.judged && !body?.enterBy) break;
    }
    onRepeat?.(refusal && `${refusal}.`);
    await pause();
  }
  // Any other code speaks only of the repeat, and must not pass for the answer.
  const detail = withRefusal("no router confirmed this, so it may or may not have been saved");
  throw Object.assign(new ApiError(NO_ANSWER, detail, code === "overtaken" ? code : ""), { unknown: true });
}

/** Fills a path's gaps, escaped. @param {TemplateStringsArray} parts @param {string[]} values */
export const path = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

/** The ids that this page has made, and under which it cannot have entered an order. Any other may be a repeat's. */
const unusedIds = new Set();

/** A clientOrderId or amendId that no other tab will choose. */
export function newId() {
  const [random] = crypto.getRandomValues(new BigUint64Array(1));
  const id = `web-${random.toString(36).padStart(13, "0")}`;
  unusedIds.add(id);
  return id;
}
