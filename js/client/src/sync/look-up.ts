// Reading one record from the server, which the device need not hold.

import { freeze } from "../base/data.js";
import { ShapeshiftError } from "../base/errors.js";
import { pathOf, read, urlOf, type Caller } from "./http.js";

/** How long each node has to answer. */
const PATIENCE_MS = 10_000;

/** How long it has before the next is asked as well. */
const HEAD_START_MS = 1000;

/** For each app's list of URLs, the one that last answered. */
const answering = new WeakMap<readonly string[], string>();

type Answer = Awaited<ReturnType<typeof read>>;

/** Asks each node at most once. The record is named by its space, collection and id. */
export async function lookUp(
  { urls, fetch = globalThis.fetch, version, cluster, token }: Caller,
  record: readonly string[],
  fingerprint: string,
): Promise<object | undefined> {
  const headers = { Authorization: `Bearer ${await token()}` };
  const path = `${pathOf(record)}?version=${version}&fingerprint=${fingerprint}`;
  const isFinal = (answer: Answer) => {
    if (!answer || answer.status >= 500 || answer.status === 429) return false;
    if (answer.status === 200) return answer.json?.id === record.at(-1);
    return !!answer.type?.startsWith("application/problem+json") && !!answer.json?.code; // or else a captive portal, perhaps
  };
  const answer = await firstAnswer(urls, async (url, signal) => {
    const response = await fetch(urlOf(url) + path, { method: "GET", headers, signal });
    const answer = await read(response, cluster);
    return isFinal(answer) ? answer : undefined;
  });
  if (!answer) throw new ShapeshiftError("offline", "no node has answered the look-up");
  const { status, json } = answer;
  if (status === 200) return freeze(json);
  if (json.code === "no_record") return undefined;
  throw new ShapeshiftError("refused", json.detail, { cause: json });
}

/** Begins with the node that last answered, and goes on to the next whenever one fails or has had its head start. */
function firstAnswer(
  urls: readonly string[],
  ask: (url: string, signal: AbortSignal) => Promise<Answer>,
): Promise<Answer> {
  const untried = [...new Set([answering.get(urls) ?? urls[0], ...urls])];
  const running = new Set<AbortController>();
  let headStart: ReturnType<typeof setTimeout>;
  return new Promise((resolve) => {
    const next = async () => {
      clearTimeout(headStart);
      const url = untried.shift();
      if (!url) return running.size || resolve(undefined);
      const request = new AbortController();
      const late = setTimeout(() => request.abort(), PATIENCE_MS);
      running.add(request);
      headStart = setTimeout(next, HEAD_START_MS);
      const answer = await ask(url, request.signal).catch(() => undefined);
      clearTimeout(late);
      if (!running.delete(request)) return;
      if (answer) {
        answering.set(urls, url);
        resolve(answer);
        for (const loser of running) loser.abort();
        running.clear();
        untried.length = 0;
      }
      void next();
    };
    void next();
  });
}
