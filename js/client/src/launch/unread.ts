// The edits that a launch has left on the disk, and the index by which it finds the few that its first screen shows.
//
// The index covers the queue up to the key with which its own begins. It says which of those edits concern each topic, such as a
// record. Any commit that changes one of them deletes it. So for as long as the storage has the index, it has those edits just as
// they were at the launch, even if another process has written since.

import { search } from "../base/data.js";
import { hashText } from "../base/hash.js";
import type { Row } from "../storage/storage.js";
import { Chunk, encodeChunk } from "../store/chunk.js";
import { numbered, type QueuedEdit } from "../store/layout.js";
import { MAX_SPAN, type Unread } from "../store/unread.js";

/** So many edits take a millisecond or two to read. */
const EDITS_PER_READ = 128;

/** The topic of the edits that were made before anybody had signed in. */
export const OWNERLESS = "ownerless";

/** An entry of the index has the hash of a topic, and how far the edit's key is before the last. */
export const entryFor = (topic: string, distance: number) =>
  (hashText(topic) >>> 0) * MAX_SPAN + distance;

export const encodeQueueIndex = (entries: number[]): Uint8Array =>
  encodeChunk(0, [["entries", new Uint8Array(Float64Array.from(entries).sort().buffer)]]);

/** Undoes that, unless the index is damaged. */
export function entriesIn(index: object): Float64Array | undefined {
  const bytes = Chunk.read("", index)?.member("entries");
  return bytes && new Float64Array(new Uint8Array(bytes).buffer);
}

/** Returns the key of the last edit that an index covers. */
export const lastIndexed = (index: string) => index.split(" ")[0];

export type Range = [after: string, last: string, limit: number];

export class UnreadQueue implements Unread {
  readonly last: string;

  /** The edits up to `cursor`, in order. */
  private readonly front = new Map<string, QueuedEdit>();
  private cursor = "";
  /** Those that have been read ahead of their turn. */
  private readonly ahead = new Map<string, QueuedEdit | undefined>();

  constructor(
    index: string,
    private readonly entries: Float64Array,
    /** Returns the sound edits of a range, and the last key that it has looked at. */
    private readonly read: (range: Range) => [Row[], string],
  ) {
    this.last = lastIndexed(index);
  }

  get hasOwnerless(): boolean {
    return this.about(OWNERLESS).length > 0;
  }

  about(topic: string): string[] {
    const [entries, least, keys] = [this.entries, entryFor(topic, 0), [] as string[]];
    for (let i = search(entries, (each) => each >= least); entries[i] < least + MAX_SPAN; i++)
      keys.push(numbered(+this.last - (entries[i] - least)));
    return keys.reverse();
  }

  get(key: string): QueuedEdit | undefined {
    if (key <= this.cursor) return this.front.get(key);
    if (!this.ahead.has(key))
      this.ahead.set(key, this.read([numbered(+key - 1), key, 1])[0][0]?.[2] as QueuedEdit);
    return this.ahead.get(key);
  }

  known(): [string, QueuedEdit][] {
    const ahead = [...this.ahead].filter(([key, edit]) => edit && key > this.cursor);
    return [...this.front, ...(ahead.sort(([a], [b]) => +a - +b) as [string, QueuedEdit][])];
  }

  *keys(): Generator<string> {
    const { front, last } = this;
    const readMore = () => {
      for (const { size } = front; front.size === size && this.cursor < last;) {
        const [rows, cursor] = this.read([this.cursor, last, EDITS_PER_READ]);
        for (const [, key, edit] of rows) front.set(key, this.ahead.get(key) ?? (edit as never));
        this.cursor = cursor;
      }
    };
    if (front.size === 0) readMore();
    let count = 0;
    for (const key of front.keys()) {
      yield key;
      if (++count === front.size) readMore();
    }
  }
}
