// Chromium keeps all of a site's databases in one LevelDB, and counts overwritten and deleted rows against the
// quota until that is compacted. It compacts only as more is written, so a site that is over its quota stays there.
//
// But to delete a database compacts the files whose keys span that database's. So two empty ones are kept
// beside the real one, to be deleted and made again in turn. Each carries the other's keys to the oldest files.

import { deleteDB, openDB } from "idb";

/** Nothing tells when a compaction is over, but that what the site uses falls, or stands still for some polls. */
const [POLL_MS, STILL_POLLS, MAX_POLLS] = [25, 8, 80];
/** Compactions that have not helped are tried again after this long, since nothing else may ever free the room. */
const RETRY_MS = 10_000;

/** Returns a way to make a write that, if the quota refuses it, is tried again once old rows have been freed. */
export function compacting(name: string): <T>(write: () => Promise<T>) => Promise<T> {
  const { storage, userAgent = "" } = globalThis.navigator ?? {};
  if (!storage || !userAgent.includes("Chrome/")) return (write) => write();
  const spares = [1, 2].map((n) => `${name} spare ${n}`);
  const make = async (spare: string) => (await openDB(spare)).close();
  const usage = async () => (await storage.estimate()).usage!;
  // A tab that has stopped can hold up these requests, so none is awaited.
  for (const spare of spares) make(spare).catch(() => {});

  async function compact(): Promise<void> {
    const [[spare], before] = [spares.reverse(), await usage()];
    deleteDB(spare).catch(() => {});
    const seen = [before];
    const isStill = () => seen.length > STILL_POLLS && new Set(seen.slice(-STILL_POLLS)).size === 1;
    while (seen.length < MAX_POLLS && seen.at(-1)! >= before && !isStill()) {
      await new Promise((resolve) => setTimeout(resolve, POLL_MS));
      seen.push(await usage());
    }
    make(spare).catch(() => {});
  }

  /** How many compactions may yet help, before something more is written. */
  let untried = spares.length;
  let compactedAt = 0;
  return async (write) => {
    if (performance.now() - compactedAt > RETRY_MS) untried = spares.length;
    for (;;) {
      try {
        const result = await write();
        untried = spares.length;
        return result;
      } catch (error) {
        if ((error as Error)?.name !== "QuotaExceededError" || untried-- <= 0) throw error;
        await compact().catch(() => {});
        compactedAt = performance.now();
      }
    }
  };
}
