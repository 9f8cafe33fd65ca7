// Calls to the node that served the console. Paths are relative to /v1/.

import { search } from "./route.js";

/** @import { Query } from "./route.js" */

// The token lasts as long as the tab. It is no cookie, so no other site can make use of it.
const TOKEN = "shapeshift.token";

/** A node gives up on a request sooner than this, so it ends only calls that are cut off. */
const PATIENCE_MS = 120_000;

export const token = () => sessionStorage.getItem(TOKEN) ?? "";

/** @param {string} value */
export const setToken = (value) => sessionStorage.setItem(TOKEN, value);

/** An answer that is not a success. */
export class Problem extends Error {
  /**
   * @param {string} code
   * @param {string} detail
   * @param {string} [movedTo] the space to which a missing record has gone
   */
  constructor(code, detail, movedTo) {
    super(detail);
    this.code = code;
    this.movedTo = movedTo;
  }
}

/** @type {(problem: Problem) => void} */
let refused = () => {};

/**
 * Says what to do when the token is missing, expired, or not an admin's.
 * @param {typeof refused} listener
 */
export function onRefused(listener) {
  refused = listener;
}

/** The part of the last answer's cursor that names the cluster's epoch. */
let epoch = "";

/**
 * Returns the cursor of a position that has just been read. After a restore, a node does not trust the position alone.
 * @param {number} position
 */
export const cursorAt = (position) => `${position}${epoch}`;

/**
 * @param {string} path
 * @param {Query} [query]
 * @param {unknown} [body] makes it a POST
 */
export async function call(path, query = {}, body) {
  const bearer = token();
  const headers = new Headers();
  if (bearer) headers.set("Authorization", `Bearer ${bearer}`);
  if (body) headers.set("Content-Type", "application/json");
  const response = await fetch(`../v1/${path}${search(query)}`, {
    headers,
    signal: AbortSignal.timeout(PATIENCE_MS),
    ...(body ? { method: "POST", body: JSON.stringify(body) } : {}),
  }).catch(() => {
    throw new Problem(
      "unreachable",
      "This node does not answer. Any other serves the console too.",
    );
  });
  epoch = response.headers.get("Shapeshift-Cursor")?.match(/\.e\w+/)?.[0] ?? epoch;
  if (response.ok) return response;

  // A proxy's own errors are not problem documents.
  const { code, detail, movedTo } = await response.json().catch(() => ({}));
  const problem = new Problem(code, detail ?? `The answer was HTTP ${response.status}.`, movedTo);
  if ((code === "needs_auth" || code === "forbidden") && bearer === token()) refused(problem);
  throw problem;
}

/**
 * @param {string} path
 * @param {Query} [query]
 */
export const get = async (path, query) => (await call(path, query)).json();

/**
 * @param {string} path
 * @param {unknown} body
 */
export const post = async (path, body) => (await call(path, {}, body)).json();

/**
 * Returns the path of something in a space. A URL can hold the ids "." and ".." only after a byte that the server ignores.
 * @param {string[]} parts the space's name, and the rest
 */
export const inSpace = (...parts) =>
  `spaces/${parts.map((part) => encodeURIComponent(part).replace(/^\.\.?$/, "%FF$&")).join("/")}`;

/**
 * Returns the query for a read at a version. An operator may look through a retired one too.
 * @param {number} version
 */
export const at = (version) => ({ version, retired: true });

/** @returns {Promise<Api.Catalog>} */
export const readCatalog = () => get("catalog");

/** @returns {Promise<Map<number, Api.Cohort>>} the devices on each version that has any */
export async function census() {
  /** @type {Api.Census} */
  const { versions } = await get("admin/devices");
  return new Map((versions ?? []).map((cohort) => [cohort.version, cohort]));
}
