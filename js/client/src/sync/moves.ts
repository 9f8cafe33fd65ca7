// Asking for a move that cannot be queued, since the device does not hold the record or it is made from others.

import { ShapeshiftError } from "../base/errors.js";
import { newId } from "../base/random.js";
import { pathOf, read, urlOf, type Caller } from "./http.js";

const RETRY_MS = 1000;
/** How long the first node has to answer. Each later one has that much longer, in case it is the link that is slow. */
const PATIENCE_MS = 15_000;
/** How often something else may answer in a node's place, although the device syncs in between, before the move fails. */
const MAX_STRANGERS = 5;

export interface Mover extends Caller {
  synced(): Promise<void>;
}

/** Asks one node after another, until one moves the record or refuses to. It is named by its space, collection and id. */
export async function askToMove(
  { urls, fetch = globalThis.fetch, version, cluster, token, synced }: Mover,
  record: readonly string[],
  body: { to: string; cutOff?: boolean },
): Promise<void> {
  const path = `${pathOf(record)}/move?version=${version}`;
  const key = `&key=${newId()}`; // or a repeat would undo a later move back
  for (let i = 0, strangers = 0; ; i++) {
    const url = urlOf(urls[i % urls.length]) + path;
    const headers = { Authorization: `Bearer ${await token()}` };
    const late = new AbortController();
    const timer = setTimeout(() => late.abort(), (i + 1) * PATIENCE_MS);
    const request = { method: "POST", headers, body: JSON.stringify(body), signal: late.signal };
    const answer = await fetch(url + key, request)
      .then((response) => read(response, cluster))
      .catch(() => {});
    clearTimeout(timer);
    if (answer && answer.status < 500 && answer.status !== 429) {
      const { status, type, json } = answer;
      if (status === 200 && json?.to === body.to && json.arrived) return;
      if (type?.startsWith("application/problem+json") && json?.code)
        throw new ShapeshiftError("refused", json.detail, { cause: json });
      // It may be a captive portal, which ends, or a proxy that will never pass the request on.
      if (++strangers === MAX_STRANGERS)
        throw new ShapeshiftError("refused", `something other than a node answered ${status}`);
      await synced();
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}
