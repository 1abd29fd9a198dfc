// @ts-check
// Every request that the page makes.

// `kestrel room` puts its secret in the fragment, which a browser sends to nobody.
// It is moved out of the address bar, since control rooms have large screens.
/** @returns {void} */
function takeSecret() {
  if (!location.hash) return;
  sessionStorage.setItem("secret", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}
takeSecret();
// An address that differs only in its fragment does not load the page anew, though it may be another user's.
addEventListener("hashchange", () => {
  takeSecret();
  location.reload();
});
const secret = sessionStorage.getItem("secret");
/** @type {Record<string, string>} */
const authorization = secret ? { Authorization: `Bearer ${secret}` } : {};

/** @returns {number} Wall time, which unlike performance.now goes on while a laptop sleeps. */
export const nowS = () => Date.now() / 1000;

/** A refusal, in the server's words. */
export class Refusal extends Error {}

/**
 * @param {string} path
 * @param {number} timeoutS
 * @param {object} [body] makes it a POST
 * @returns {Promise<Response>}
 */
export async function request(path, timeoutS, body) {
  const post = body ? { method: "POST", body: JSON.stringify(body) } : {};
  const headers = body ? { ...authorization, "Content-Type": "application/json" } : authorization;
  const response = await fetch(path, { ...post, headers, signal: AbortSignal.timeout(1000 * timeoutS) });
  if (!response.ok) throw new Refusal(await response.text());
  return response;
}

/**
 * The last answer to one question, which is asked again and again.
 * @template View
 */
export class Feed {
  /** @type {View | null} */
  view = null;
  /** @type {unknown} why the last request failed, if it did */
  failure = null;
  #atS = -Infinity;
  #staleS = 0;

  /**
   * @param {() => string} path
   * @param {number} periodS
   * @param {(view: View) => void} draw
   */
  constructor(path, periodS, draw) {
    this.path = path;
    this.periodS = periodS;
    this.draw = draw;
    void this.#poll();
  }

  /** @returns {number} */
  get ageS() {
    return nowS() - this.#atS;
  }

  /** @returns {View | null} the view, unless it is old */
  get current() {
    return this.ageS < this.#staleS + this.periodS - 1 && !(this.failure instanceof Refusal) ? this.view : null;
  }

  /** @returns {Promise<void>} */
  async refresh() {
    try {
      const path = this.path();
      /** @type {{view: View | null, age_s: number, stale_s: number}} */
      const reply = await (await request(path, 4)).json();
      this.failure = null;
      if (!reply.view || path !== this.path()) return;
      [this.view, this.#atS, this.#staleS] = [reply.view, nowS() - reply.age_s, reply.stale_s];
    } catch (error) {
      this.failure = error;
      return;
    }
    this.draw(this.view);
  }

  /** @returns {Promise<void>} */
  async #poll() {
    await this.refresh().finally(() => setTimeout(() => this.#poll(), 1000 * this.periodS));
  }
}
