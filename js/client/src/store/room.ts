// What a device gives up when its storage has run out of room.

import { isFull } from "../base/errors.js";
import { discardPages } from "./copies.js";
import { dropHistory } from "./history.js";
import { dropIndexes, SPACES } from "./layout.js";
import type { Transaction } from "./rows.js";
import type { Store } from "./store.js";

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
