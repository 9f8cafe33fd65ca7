// The three ways that data arrives: once, page by page, and again and again. Each shows that it is
// waiting, and why it failed.

import { get } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { failure, notice, row, table } from "./parts.js";

/** @import { Child } from "../lib/dom.js" */
/** @import { Query } from "../lib/route.js" */

const PAGE_ITEMS = 50;

/** A search may return page after page with little on it. One click reads this many at most. */
const MAX_PAGES = 200;

const RETRY_MS = 2000;

const spinner = () => h("div.spinner", { role: "progressbar", "aria-label": "Loading" });

/**
 * @param {unknown} error
 * @param {() => void} retry
 */
const failed = (error, retry) =>
  h("div.failed", failure(error), h("button.button", { onclick: retry }, "Try again"));

/**
 * Returns an element that holds what `build` returns, once it has.
 * @param {() => Promise<Child>} build
 */
export function load(build) {
  const slot = h("div.slot");
  function attempt() {
    fill(slot, spinner());
    build().then(
      (content) => fill(slot, content),
      (error) => fill(slot, failed(error, attempt)),
    );
  }
  attempt();
  return slot;
}

/**
 * Like `load`, but it builds again after each action on the page, since that may have changed what it shows.
 * @param {() => Promise<Child>} build
 * @param {Child} [first] what to hold until then, if that has been built already
 */
export function current(build, first) {
  const slot = h("div.current", { onstale: () => fill(slot, load(build)) }, first ?? load(build));
  return slot;
}

/**
 * Returns a table of a paged endpoint, with a button for more.
 * @template {Api.Page} Page
 * @param {object} list
 * @param {string} list.path
 * @param {Query} [list.query]
 * @param {string[]} list.columns
 * @param {(page: Page) => Child[][]} list.rows
 * @param {Child} list.none what to show if there are no rows at all
 */
export function paged({ path, query, columns, rows, none }) {
  const grid = table(columns, []);
  const body = /** @type {Element} */ (grid.querySelector("tbody"));
  const foot = h("div");
  /** @type {string | null} */
  let after = null;

  async function readSome() {
    const enough = body.childElementCount + PAGE_ITEMS;
    for (let pages = 0; pages < MAX_PAGES && body.childElementCount < enough; pages++) {
      /** @type {Page} */
      const page = await get(path, { ...query, after, limit: PAGE_ITEMS });
      body.append(...rows(page).map((cells) => row(columns, cells)));
      grid.hidden = !body.hasChildNodes();
      after = page.next;
      if (!after || !foot.isConnected) return;
    }
  }

  async function more() {
    fill(foot, spinner());
    try {
      await readSome();
      fill(foot, after ? h("button.more", { onclick: more }, "Show more") : grid.hidden && none);
    } catch (error) {
      fill(foot, failed(error, more));
    }
  }

  grid.hidden = true;
  void more();
  return [grid, foot];
}

/**
 * Runs `step` until the signal fires, resting while the tab is hidden. Returns an element that says
 * when the last step failed.
 * @param {AbortSignal} signal
 * @param {number} restMs between steps
 * @param {() => Promise<void>} step
 * @param {() => void} forget takes down what earlier steps showed, once one has failed
 */
export function poll(signal, restMs, step, forget) {
  const status = h("div.slot", spinner());
  async function next() {
    if (signal.aborted) return;
    if (document.hidden) return document.addEventListener("visibilitychange", next, { once: true });
    try {
      await step();
      fill(status);
      setTimeout(next, restMs);
    } catch (error) {
      forget();
      const reason = error instanceof Error && error.message;
      fill(status, notice("bad", h("strong", "Not up to date; trying again. "), reason));
      setTimeout(next, RETRY_MS);
    }
  }
  void next();
  return status;
}
