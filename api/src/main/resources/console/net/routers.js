// Chooses the router that every call and the stream go to.

const PROBE_EVERY_MS = 1000;
const PROBE_TIMEOUT_MS = 2000;

/** @typedef {import("./types.js").Status} Status */

/** Sends `moved` when it has chosen another router, and `change` after every probe. */
class Routers extends EventTarget {
  url = location.origin;
  /** @type {Status} what the chosen router last said */
  status = { id: -1, serving: true, routers: [] };
  /** @type {"serving" | "leaderless" | "unreachable"} */
  reach = "serving";
  #moved = new AbortController();
  #wake = () => {};

  /** Aborts when another router is chosen, so that nothing goes on waiting for a dead one. */
  get untilMoved() {
    return this.#moved.signal;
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

  async #choose() {
    let answered = false;
    /** @param {string} url */
    const serving = async (url) => {
      const response = await fetch(`${url}/v1/status`, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
      /** @type {Status} */
      const status = await response.json();
      answered = true;
      if (url === this.url && response.ok) this.status = status;
      if (!status.serving) throw new Error("no leader in reach");
      return { url, status };
    };
    try {
      const { url, status } = await serving(this.url).catch(() => Promise.any(this.#others().map(serving)));
      this.reach = "serving";
      this.status = status;
      if (url !== this.url) this.#moveTo(url);
    } catch {
      this.reach = answered ? "leaderless" : "unreachable";
    }
  }

  #others() {
    const all = new Set([location.origin, ...this.status.routers.map(({ http }) => new URL(http).origin)]);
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

export const routers = new Routers();
