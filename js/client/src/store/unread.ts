// The front of the queue, which a launch may leave on the disk for as long as it has an index: see launch/unread.ts.

import type { QueuedEdit } from "./layout.js";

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
