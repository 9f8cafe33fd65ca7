// Addresses within the console look like #/spaces/record?space=north:crew-12&id=valve-4.

/**
 * What a page is built from. The signal fires when the page is left.
 * @typedef {{ params: URLSearchParams, signal: AbortSignal }} Visit
 * @typedef {Record<string, string | number | boolean | null | undefined>} Query
 */

/**
 * Returns a query string, without the parameters that have no value.
 * @param {Query} query
 */
export function search(query) {
  const params = new URLSearchParams();
  for (const [name, value] of Object.entries(query)) {
    if (value !== null && value !== undefined) params.set(name, String(value));
  }
  return params.size > 0 ? `?${params}` : "";
}

/**
 * @param {string} path
 * @param {Query} [query]
 */
export const href = (path, query = {}) => `#/${path}${search(query)}`;

export function route() {
  const [path, ...query] = location.hash.slice("#/".length).split("?");
  return { path: path || "overview", params: new URLSearchParams(query.join("?")) };
}

/**
 * Visits an address, even if it is the present one.
 * @param {string} address
 */
export function go(address) {
  if (address === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = address;
}

/**
 * Returns the present address with some parameters changed.
 * @param {Query} changes
 */
export function here(changes) {
  const { path, params } = route();
  return href(path, { ...Object.fromEntries(params), ...changes });
}
