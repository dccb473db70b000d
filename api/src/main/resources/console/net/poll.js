import { markFresh, markStale } from "../ui/stale.js";
import { routers } from "./routers.js";

const SLOW_MS = 1500;
const RETRY_MS = 1000;

/**
 * Keeps a panel up to date, with one request at a time and none while the panel is out of sight. It marks the panel as
 * stale when an answer fails or is slow.
 * @template T
 */
export class Poll {
  #round = 0;
  #timer = 0;
  #waiting = false;
  #again = false;
  #answered = false;
  #options;

  /**
   * @param {object} options
   * @param {HTMLElement[]} options.panels
   * @param {number} options.everyMs
   * @param {() => Promise<T> | null} options.load null when there is nothing to ask
   * @param {(answer: T) => void} options.show
   * @param {(detail: string) => void} [options.refused] shows why the question itself was refused
   * @param {() => void} [options.lapsed] hears that what is on show may be out of date
   * @param {(detail: string) => void} [options.neverAnswered] shows why there is nothing to show yet
   */
  constructor(options) {
    this.#options = options;
    routers.addEventListener("moved", () => this.restart());
    document.addEventListener("visibilitychange", () => this.refresh());
    addEventListener("hashchange", () => setTimeout(() => this.refresh()));
  }

  /** Asks now. The question has changed, so an answer that is on its way is dropped. */
  async restart() {
    const { panels, everyMs, load, show, refused, lapsed, neverAnswered } = this.#options;
    const lapse = () => {
      panels.forEach(markStale);
      lapsed?.();
    };
    const round = ++this.#round;
    const current = () => round === this.#round;
    clearTimeout(this.#timer);
    this.#again = false;
    const inSight = !document.hidden && panels[0].checkVisibility();
    const request = inSight ? load() : null;
    // A panel that comes back into sight must not pass for current until it has its answer.
    if (!inSight) lapse();
    else if (!request) panels.forEach(markFresh);
    this.#waiting = request !== null;
    let pauseMs = everyMs;
    if (request) {
      this.#timer = setTimeout(lapse, SLOW_MS);
      try {
        const answer = await request;
        if (!current()) return;
        panels.forEach(markFresh);
        this.#answered = true;
        show(answer);
      } catch (caught) {
        if (!current()) return;
        const error = /** @type {import("./api.js").ApiError} */ (caught);
        if (error.judged && refused) {
          panels.forEach(markFresh);
          refused(error.message);
        } else {
          lapse();
          if (!this.#answered) neverAnswered?.(error.message);
          pauseMs = Math.min(everyMs, RETRY_MS);
        }
        if (error.status === undefined) reportError(error);
      }
      clearTimeout(this.#timer);
      this.#waiting = false;
    }
    this.#timer = setTimeout(() => this.restart(), this.#again ? 50 : pauseMs);
  }

  /** Asks the same question again soon. */
  refresh() {
    if (this.#waiting) this.#again = true;
    else this.restart();
  }
}
