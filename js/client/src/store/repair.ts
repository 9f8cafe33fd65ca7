// What a device does with a storage that has lost some rows, or has run out of room.
//
// Only the user's edits cannot be had again. So each one that can still be read is kept, and all that
// came from the server is fetched again, while whatever is left of it stays on show.

import { isPlain } from "../base/data.js";
import { isFull } from "../base/errors.js";
import { isUnreadable, type Row } from "../storage/storage.js";
import { discardPages, keep, markDamaged } from "./copies.js";
import { dropHistory } from "./history.js";
import { CATALOG, COUNTERS, DEVICE, device, DISMISSED, dropIndexes, initialize } from "./layout.js";
import { numbered, QUEUE, REJECTED, SPACES, spaceOfChunks, updateDevice } from "./layout.js";
import type { Transaction } from "./rows.js";
import type { Store } from "./store.js";

export function isDamaged([bucket, , value]: Row): boolean {
  if (isUnreadable(value)) return true;
  return (bucket === QUEUE || bucket === REJECTED) && !(isPlain(value) && Array.isArray(value.ops));
}

/** Makes what is left of a damaged storage consistent. Returns whether it was damaged. */
export function repair(tx: Transaction, newAuthor: string): boolean {
  const rows = [...tx.before];
  const damaged = rows.filter(isDamaged);
  if (damaged.length === 0 && (rows.length === 0 || tx.get(DEVICE, ""))) return false;
  for (const [bucket, key] of damaged) tx.delete(bucket, key);

  // Under the device's old id, the server knows any edit that it has had already.
  const [firstQueued] = tx.all(QUEUE);
  initialize(tx, firstQueued?.[1].author ?? newAuthor);
  let edits = device(tx).edits;
  let lastChunk = tx.get(COUNTERS, "chunks")?.last ?? 0;
  for (const [bucket, key] of rows) {
    const space = spaceOfChunks(bucket);
    if (space) lastChunk = Math.max(lastChunk, Number(key));
    if (space) keep(tx, space);
    if ([QUEUE, REJECTED, DISMISSED].includes(bucket)) edits = Math.max(edits, Number(key));
    if (bucket === REJECTED && tx.get(REJECTED, key)) tx.delete(QUEUE, key);
    if (bucket === CATALOG && key !== numbered(1) && !tx.get(CATALOG, numbered(Number(key) - 1))) {
      tx.delete(CATALOG, key);
    }
  }
  updateDevice(tx, { edits, lastDecided: numbered(edits) });
  tx.put(COUNTERS, "chunks", { last: lastChunk });
  for (const [space] of tx.all(SPACES)) {
    markDamaged(tx, space);
    dropIndexes(tx, space);
  }
  return true;
}

/** Gives up the cache of files, the indexes and, unless it is syncing that needs the room, unfinished downloads. */
export async function makeRoom(store: Store, keepDownloads = false): Promise<void> {
  await store.emptyCache().catch(() => {});
  const dropCaches = (tx: Transaction) => {
    for (const [space] of tx.all(SPACES)) {
      if (!keepDownloads) discardPages(tx, space);
      dropIndexes(tx, space);
    }
  };
  await store.transact(dropCaches).catch(() => {});
}

/** Makes a write. If the storage is full, it makes room and tries once more. */
export async function withRoom<T>(store: Store, write: () => Promise<T>): Promise<T> {
  try {
    return await write();
  } catch (error) {
    if (!isFull(error)) throw error;
    await makeRoom(store);
    return write();
  }
}

/** The same for a user's work, which in the end also takes the room of the edits that are kept for a restore. */
export async function withAllRoom<T>(store: Store, write: () => Promise<T>): Promise<T> {
  try {
    return await withRoom(store, write);
  } catch (error) {
    if (!isFull(error)) throw error;
    await store.shed(dropHistory);
    return write();
  }
}
