// Chooses the router that every call and the stream go to, and keeps its time.

const PROBE_EVERY_MS = 1000;
const PROBE_TIMEOUT_MS = 2000;
/** Routers' readings of the cluster's clock differ by less. */
const MOVED_MS = 20;

/** @typedef {import("./types.js").Status} Status */
/** @typedef {{url: string, status: Status, originMs: [number, number]}} Probe `originMs`: bounds on the router's time when this page began */

/** Sends `moved` when it has chosen another router, and `change` after every probe. */
class Routers extends EventTarget {
  url = location.origin;
  /** @type {Status} what the chosen router last said */
  status = { id: -1, serving: true, time: "", shards: [], routers: [] };
  /** @type {"serving" | "leaderless" | "unreachable"} */
  reach = "serving";
  /** @type {Status[]} while no router is serving, what each one that answers says of itself */
  answers = [];
  #originMs = performance.timeOrigin;
  #latestOriginMs = -Infinity;
  #moved = new AbortController();
  #wake = () => {};

  /** Resolves once the routers have been asked for the first time. */
  probed = new Promise((resolve) => this.addEventListener("change", resolve, { once: true }));

  /** Aborts when another router is chosen, so that nothing goes on waiting for a dead one. */
  get untilMoved() {
    return this.#moved.signal;
  }

  /** The chosen router's time, in milliseconds since the epoch. The browser's own clock may be wrong. */
  now() {
    return this.#originMs + performance.now();
  }

  /** The same, but a slow answer can only have made it late. */
  latest() {
    return Math.max(this.#originMs, this.#latestOriginMs) + performance.now();
  }

  /** Probes now, because a call or the stream has just failed. */
  suspect() {
    this.#wake();
  }

  async watch() {
    for (;;) {
      await this.#choose();
      this.dispatchEvent(new Event("change"));
      await new Promise((resolve) => {
        this.#wake = () => setTimeout(resolve, 100);
        setTimeout(resolve, PROBE_EVERY_MS);
      });
    }
  }

  /** Prefers a router that is serving, then one that has some shard's leader, then any that answers, and among equals the one in use. */
  async #choose() {
    /** @type {Probe[]} */
    const heard = [];
    /** @param {string} url */
    const serving = async (url) => {
      const answer = await probe(url);
      heard.push(answer);
      if (!answer.status.serving) throw new Error("no leader in reach");
      return answer;
    };
    const chosen = await serving(this.url)
      .catch(() => Promise.any(this.#others(heard.at(0)?.status ?? this.status).map(serving)))
      .catch(() => heard.find(({ status }) => status.shards.some(({ ready }) => ready)) ?? heard.at(0));
    this.answers = heard.map(({ status }) => status);
    this.reach = !chosen ? "unreachable" : chosen.status.serving ? "serving" : "leaderless";
    if (!chosen) return;
    this.status = chosen.status;
    // A slow answer has wide bounds, so it leaves a good reading alone. Changes are put in order by this clock.
    const [earliest, latest] = chosen.originMs;
    this.#originMs = Math.min(latest, Math.max(earliest, this.#originMs));
    const movedAhead = earliest - this.#latestOriginMs > MOVED_MS;
    this.#latestOriginMs = movedAhead ? latest : Math.min(latest, Math.max(earliest, this.#latestOriginMs));
    if (chosen.url !== this.url) this.#moveTo(chosen.url);
  }

  /** @param {Status} status */
  #others({ routers }) {
    const all = new Set([location.origin, ...routers.map(({ http }) => new URL(http).origin)]);
    return [...all].filter((url) => url !== this.url);
  }

  /** @param {string} url */
  #moveTo(url) {
    const waiting = this.#moved;
    this.url = url;
    this.#moved = new AbortController();
    waiting.abort();
    this.dispatchEvent(new Event("moved"));
  }
}

/** @param {string} url @returns {Promise<Probe>} */
async function probe(url) {
  const askedAt = performance.now();
  const response = await fetch(`${url}/v1/status`, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`status ${response.status}`);
  /** @type {Status} */
  const status = await response.json();
  const time = Date.parse(status.time);
  return { url, status, originMs: [time - performance.now(), time - askedAt] };
}

export const routers = new Routers();
