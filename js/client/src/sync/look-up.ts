// Reading one record from the server, which the device need not hold.

import { freeze } from "../base/data.js";
import { ShapeshiftError } from "../base/errors.js";
import { pathOf, read, urlOf, type Caller } from "./http.js";

/** How long each node has to answer. */
const PATIENCE_MS = 10_000;

/** Asks each node at most once. The record is named by its space, collection and id. */
export async function lookUp(
  { urls, fetch = globalThis.fetch, version, cluster, token }: Caller,
  record: readonly string[],
  fingerprint: string,
): Promise<object | undefined> {
  const headers = { Authorization: `Bearer ${await token()}` };
  const path = `${pathOf(record)}?version=${version}&fingerprint=${fingerprint}`;
  for (const url of urls) {
    const late = new AbortController();
    const timer = setTimeout(() => late.abort(), PATIENCE_MS);
    const answer = await fetch(urlOf(url) + path, { method: "GET", headers, signal: late.signal })
      .then((response) => read(response, cluster))
      .catch(() => {});
    clearTimeout(timer);
    if (!answer || answer.status >= 500 || answer.status === 429) continue;
    const { status, type, json } = answer;
    if (status === 200 && json?.id === record.at(-1)) return freeze(json);
    if (!type?.startsWith("application/problem+json") || !json?.code) continue; // a captive portal, perhaps
    if (json.code === "no_record") return undefined;
    throw new ShapeshiftError("refused", json.detail, { cause: json });
  }
  throw new ShapeshiftError("offline", "no node has answered the look-up");
}
