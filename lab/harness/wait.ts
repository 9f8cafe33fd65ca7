import { setTimeout as sleep } from "node:timers/promises";
import { inTime, stuck } from "./stuck.js";

/** How long anything may take before the harness reports that the product is stuck. */
export const PATIENCE_MS = 180_000;

/** Calls `attempt` until it returns something other than undefined. */
export async function until<T>(what: string, attempt: () => Promise<T | undefined>): Promise<T> {
  for (const end = Date.now() + PATIENCE_MS; Date.now() < end; await sleep(50)) {
    const result = await attempt();
    if (result !== undefined) return result;
  }
  throw await stuck(`gave up waiting for ${what}`);
}

/** Waits for `work`, and calls `nudge` five times a second meanwhile. */
export async function nudging<T>(what: () => string, work: Promise<T>, nudge: () => void) {
  const nudges = setInterval(nudge, 200);
  try {
    return await inTime(PATIENCE_MS, () => `gave up waiting for ${what()}`, work);
  } finally {
    clearInterval(nudges);
  }
}
