// A launch's first load, which leaves on the disk whatever its notes can stand for.

import { entry } from "../base/data.js";
import { closedError, messageOf, ShapeshiftError } from "../base/errors.js";
import { ON_DISK, type OpenStorage, type Row } from "../storage/storage.js";
import { DEVICE, QUEUE_INDEX } from "../store/layout.js";
import { isDamaged } from "../store/repair.js";
import type { FirstLoad, Store } from "../store/store.js";
import { outlinesIn } from "./outline.js";
import { entriesIn, UnreadQueue, type Range } from "./unread.js";

export async function load(store: Store, storage: OpenStorage): Promise<FirstLoad> {
  store.rows.outlines = outlinesIn(store.rows);
  const loadAll = () => storage.load(!!storage.read);
  if (!storage.launch) return loadAll();
  const loaded = await storage.launch();
  const { rows, listed = [], queueIndex } = loaded;
  const index = rows.find(([bucket, key]) => bucket === QUEUE_INDEX && key === queueIndex);
  const entries = index && entriesIn(index[2]);
  const needsRepair = rows.some(isDamaged) || !rows.some(([bucket]) => bucket === DEVICE);
  if (needsRepair || (queueIndex && !entries)) return loadAll();
  for (const [bucket, keys] of listed) {
    const onDisk = entry(store.rows.buckets, bucket, () => new Map());
    for (let i = 0; i < keys.length; i++) onDisk.set(keys[i], ON_DISK);
  }
  if (!entries) return loaded;
  const read = (range: Range) => readEdits(store, storage, queueIndex!, range);
  return { ...loaded, unread: new UnreadQueue(store.rows, queueIndex!, entries, read) };
}

/**
 * Returns edits, and the last key that it has looked at. It throws rather than give only part of the queue. But it leaves out an edit
 * that is damaged, as the repair that it asks for will.
 */
function readEdits(
  store: Store,
  storage: OpenStorage,
  index: string,
  range: Range,
): [Row[], string] {
  if (store.closed) throw closedError();
  if (!store.rows.unread) throw store.overtakenAt(store.revision); // it has been loaded afresh
  try {
    const found = storage.readEdits!(index, range);
    if (typeof found === "number")
      throw found > store.revision ? store.overtakenAt(found) : new Error("a row is missing");
    const sound = found.filter((row) => !isDamaged(row));
    if (sound.length < found.length) store.repairSoon();
    const [, last, limit] = range;
    return [sound, found.length < limit ? last : found.at(-1)![1]];
  } catch (cause) {
    store.rows.failedReads++;
    if (cause instanceof ShapeshiftError) throw cause;
    store.repairSoon();
    throw new ShapeshiftError("storage", `the storage failed: ${messageOf(cause)}`, { cause });
  }
}
