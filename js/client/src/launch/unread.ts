// The edits that a launch has left on the disk, and the index by which it finds the few that its first screen shows.
//
// The index covers the queue up to the key with which its own begins. It says which of those edits concern each topic, such as a
// record. Any commit that changes one of them deletes it. So for as long as the storage has the index, it has those edits just as
// they were at the launch, even if another process has written since.

import { search } from "../base/data.js";
import { hashText } from "../base/hash.js";
import type { Layer, Pending, PendingOp, UnreadEdits } from "../replica/pending.js";
import type { Row } from "../storage/storage.js";
import { Chunk, encodeChunk } from "../store/chunk.js";
import { numbered, QUEUE, type QueuedEdit } from "../store/layout.js";
import type { Rows } from "../store/rows.js";
import { MAX_SPAN } from "../store/unread.js";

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

/** Sorts the ops of a record, to which one may have been added out of turn. */
function putInTurn(parts: Set<PendingOp>): void {
  const sorted = [...parts].sort((a, b) => a.layer.position - b.layer.position);
  if ([...parts].every((part, i) => part === sorted[i])) return;
  parts.clear();
  for (const part of sorted) parts.add(part);
}

export class UnreadQueue implements UnreadEdits {
  readonly last: string;

  /** The edits up to `cursor`, in order. */
  private readonly front = new Map<string, QueuedEdit>();
  private cursor = "";
  /** Those that have been read ahead of their turn. */
  private readonly ahead = new Map<string, QueuedEdit | undefined>();

  constructor(
    private readonly rows: Rows,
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

  layOnDemand(
    pending: Pending,
    queued: Map<string, Layer>,
    belongs: (edit: QueuedEdit) => boolean,
  ): void {
    const { rows } = this;
    // Their positions are kept free, below those of all later layers.
    const offset = (pending.nextPosition += MAX_SPAN) - 1 - +this.last;
    const unsorted = new Set<Set<PendingOp>>();
    const lay = (key: string) => {
      const edit = !queued.has(key) && this.get(key);
      if (!edit || !belongs(edit)) return undefined;
      const layer = pending.begin(edit, offset + +key);
      for (const op of edit.ops) pending.add(layer, op);
      for (const { address } of layer.parts) {
        const parts = pending.tables.get(address.table)!.get(address.id)!;
        if (parts.size > 1) unsorted.add(parts);
      }
      queued.set((layer.key = key), layer);
      return layer;
    };
    const keysOf = (topic?: string) => (topic ? this.about(topic) : this.keys());
    const missing = function* (topic?: string) {
      for (const key of keysOf(topic)) {
        if (!pending.missing) return;
        yield lay(key);
      }
      unsorted.forEach(putInTurn);
      unsorted.clear();
      if (topic || !pending.missing) return;
      pending.missing = undefined;
      rows.all(QUEUE);
    };
    pending.missing = missing;
    rows.deferred.add(
      (function* () {
        yield* missing();
        yield* rows.indexQueue();
      })(),
    );
  }

  /** Returns the keys of the edits that concern a topic, and perhaps of others. */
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

  stop(): void {
    const { rows } = this;
    rows.buckets.set(QUEUE, new Map([...this.known(), ...rows.loaded(QUEUE)]));
    if (this.last > rows.lastQueued) rows.lastQueued = this.last;
    rows.unread = undefined;
  }

  /** Returns the edits that have been read, in order. */
  private known(): [string, QueuedEdit][] {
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
