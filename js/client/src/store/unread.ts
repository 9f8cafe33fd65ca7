// The front of the queue, which a launch may leave on the disk for as long as it has an index: see launch/unread.ts.

import { QUEUE, QUEUE_INDEX, type QueuedEdit } from "./layout.js";
import type { Transaction } from "./rows.js";

/** The keys of the edits that an index covers differ by less than this. */
export const MAX_SPAN = 2 ** 21;

export interface Unread {
  /** The key of its last edit. */
  readonly last: string;
  /** Some of its edits may have been made before anybody had signed in. */
  readonly hasOwnerless: boolean;
  /** Yields the keys of all its edits in order, and reads them as it goes. */
  keys(): Iterable<string>;
  /** Returns the edits that have been read, in order. */
  known(): [string, QueuedEdit][];
  /** Returns the keys of the edits that concern a topic, and perhaps of others. */
  about(topic: string): string[];
  get(key: string): QueuedEdit | undefined;
}

/** Ends a transaction. It deletes the index if it is no longer right. */
export function expireQueueIndex(tx: Transaction): void {
  for (const [index] of tx.before.all(QUEUE_INDEX))
    if (tx.changed(QUEUE).some((key) => key < index)) tx.delete(QUEUE_INDEX, index);
  if (tx.changed(QUEUE_INDEX).length > 0) tx.before.all(QUEUE); // which needs the index
}
