// The front of the queue, which a launch may leave on the disk for as long as it has an index: see launch/unread.ts.

/** The keys of the edits that an index covers differ by less than this. */
export const MAX_SPAN = 2 ** 21;

export interface Unread {
  /** The key of its last edit. */
  readonly last: string;
  /** Some of its edits may have been made before anybody had signed in. */
  readonly hasOwnerless: boolean;
  /** Yields the keys of all its edits in order, and reads them as it goes. */
  keys(): Iterable<string>;
  /** Puts the edits that have been read among the rows, and is then no longer theirs. Unless those are all, the caller must load the rest afresh. */
  stop(): void;
}
