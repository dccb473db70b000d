// The one record of changes whose outcome the user has not been told. Each is saved in the tab before it leaves, so that
// it survives a reload. No time limit ends a doubt: a leader that has proposed a change can commit it at any time.

/**
 * @typedef {object} Doubt
 * @property {string} about the change, in the user's words
 * @property {"order" | "close" | "amendment" | "cancel"} [kind] a change of any other kind is never sent again unasked
 * @property {string} method
 * @property {string} path
 * @property {any} body
 * @property {Record<string, string>} headers
 * @property {string} [orderId] a close's, once it is known to be saved
 * @property {number} [unsent] the size that later orders of the same close were to take
 * @property {string} [outcome] once it is settled, and until the user has read it
 */

/** Sends `change`. */
class Doubts extends EventTarget {
  /** @type {Doubt[]} */
  #all = [];
  #storageKey = "";
  /** @type {WeakSet<Doubt>} those that a dialog or the ticket is still sending, and will tell of */
  #attended = new WeakSet();
  /** @type {WeakMap<Doubt, (outcome: string) => void>} */
  #listeners = new WeakMap();

  /** Takes up what an earlier page of this tab has left. @param {string} user */
  load(user) {
    this.#storageKey = `crossvenue.doubts.${user}`;
    this.#all = JSON.parse(sessionStorage.getItem(this.#storageKey) ?? "[]");
  }

  /** Those that nothing else on the page is waiting for. */
  get unattended() {
    return this.#all.filter((doubt) => !this.#attended.has(doubt));
  }

  /** The same change, if it is still in doubt. @param {Pick<Doubt, "method" | "path" | "body">} change */
  like({ method, path, body }) {
    const text = JSON.stringify(body);
    return this.unattended.find((old) => !old.outcome && old.method === method && old.path === path && JSON.stringify(old.body) === text);
  }

  /** Adds one, whose sender must then `release` or `remove` it. @param {Doubt} doubt */
  attend(doubt) {
    this.#all.push(doubt);
    this.#attended.add(doubt);
    this.#changed();
  }

  /** Its sender has given up waiting. @param {Doubt} doubt @returns {Promise<string>} the outcome, or "" if it is removed first */
  release(doubt) {
    this.#attended.delete(doubt);
    this.#changed();
    return new Promise((resolve) => this.#listeners.set(doubt, resolve));
  }

  /** @param {Doubt} doubt @param {Pick<Doubt, "orderId" | "outcome">} learned */
  note(doubt, learned) {
    Object.assign(doubt, learned);
    if (learned.outcome) this.#listeners.get(doubt)?.(learned.outcome);
    this.#changed();
  }

  /** @param {Doubt} doubt */
  remove(doubt) {
    this.#all = this.#all.filter((other) => other !== doubt);
    this.#listeners.get(doubt)?.("");
    this.#changed();
  }

  #changed() {
    sessionStorage.setItem(this.#storageKey, JSON.stringify(this.#all));
    this.dispatchEvent(new Event("change"));
  }
}

export const doubts = new Doubts();
