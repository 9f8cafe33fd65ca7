// What the benchmark's app does on the tablet. The same code runs in Chromium and in Node.

import { open, type Schema, type Storage } from "../../src/browser.js";

export const SPACE = "north:crew-12";

export interface Task {
  /** "sync" watches its query until it is synced; "edit" makes `edits` edits offline; "read" reads all of the result. */
  action: "open" | "read" | "sync" | "edit";
  /** The query has no filter and no limit. */
  all: boolean;
  schema: Schema;
  url: string;
  records: number;
  edits: number;
}

export interface Outcome {
  ms: number;
  /** Of that, the first query. */
  queryMs: number;
  /** The longest time for which a timer could not run. */
  blockMs: number;
  /** The title of each record on the first screen. */
  screen: string[];
  pending: number;
}

export async function run({ action, all, schema, url, records, edits }: Task, storage: Storage) {
  let [blockMs, lastTick] = [0, performance.now()];
  const tick = () => {
    blockMs = Math.max(blockMs, performance.now() - lastTick);
    lastTick = performance.now();
  };
  const ticker = setInterval(tick, 1);
  const start = performance.now();

  const db = await open({ schema, url, storage, spaces: [SPACE], connect: action === "sync" });
  const { inspections } = db.space(SPACE);
  // The app has not said beforehand what it will ask for.
  const query = all
    ? { orderBy: "title" }
    : { where: { status: "open" }, orderBy: "title", limit: 50 };
  let shown: readonly any[] | undefined;
  if (action === "sync") {
    inspections.watch(query, (records) => (shown = records));
    await db.synced();
  }
  if (action === "edit") {
    const edit = (i: number) =>
      inspections.update(`job-${(i * 7919) % records}`, { notes: `Seen ${Math.random()}` });
    await Promise.all(Array.from({ length: edits }, (_, i) => edit(i)));
  }
  const asked = performance.now();
  const found = shown ?? inspections.list(query);
  const screen = (action === "read" ? [...found] : found).slice(0, 50).map(({ title }) => title);

  const [ms, queryMs] = [performance.now() - start, performance.now() - asked];
  tick();
  const pending = db.pending.length;
  await db.close();
  clearInterval(ticker);
  return { ms, queryMs, blockMs, screen, pending } satisfies Outcome;
}
