// Asking for a record to move to another space. arrivals.ts has what a device does when one has.

import { ShapeshiftError } from "../base/errors.js";

const RETRY_MS = 1000;
/** How long the first node has to answer. Each later one has that much longer, in case it is the link that is slow. */
const PATIENCE_MS = 15_000;

/** Asks one node after another, until one moves the record or refuses to. */
export async function askToMove(
  urls: string[],
  path: string,
  body: { to: string; cutOff?: boolean },
  token: () => Promise<string>,
): Promise<void> {
  for (let i = 0; ; i++) {
    const url = urls[i % urls.length].replace(/^ws/i, "http").replace(/\/$/, "") + path;
    const headers = { Authorization: `Bearer ${await token()}` };
    const late = new AbortController();
    const timer = setTimeout(() => late.abort(), (i + 1) * PATIENCE_MS);
    const request = { method: "POST", headers, body: JSON.stringify(body), signal: late.signal };
    const response = await fetch(url, request).catch(() => {});
    clearTimeout(timer);
    if (response && response.status < 500 && response.status !== 429) {
      const problem = await response.json().catch(() => ({}));
      if (response.ok) return;
      throw new ShapeshiftError("refused", problem.detail, { cause: problem });
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}
