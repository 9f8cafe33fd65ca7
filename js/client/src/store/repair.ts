// What a device does with a storage that has lost some rows.
//
// Only the user's edits cannot be had again. So each one that can still be read is kept, and all that
// came from the server is fetched again, while whatever is left of it stays on show.

import { equal, isPlain } from "../base/data.js";
import { randomName } from "../base/random.js";
import { isUnreadable, UNREADABLE, type Row, type RowWrite } from "../storage/storage.js";
import type { Readable } from "./buckets.js";
import { keep, markDamaged } from "./copies.js";
import { CATALOG, COUNTERS, DEVICE, device, DISMISSED, dropIndexes, initialize } from "./layout.js";
import { numbered, QUEUE, REJECTED, SPACES, spaceOfChunks, updateDevice } from "./layout.js";
import { BUNDLES, checkFormat, FILES, UPLOADS, VERDICTS } from "./layout.js";
import { chunks, FRONTS, OUTLINES, QUEUE_INDEX, STAGED } from "./layout.js";
import { Rows, Transaction } from "./rows.js";

/** What the server cannot send again. */
const PRECIOUS: string[] = [DEVICE, BUNDLES, QUEUE, REJECTED, UPLOADS, FILES];

export function isDamaged([bucket, , value]: Row): boolean {
  if (isUnreadable(value)) return true;
  return (bucket === QUEUE || bucket === REJECTED) && !(isPlain(value) && Array.isArray(value.ops));
}

/** A chunk's checksum does not cover its name, so one whose name is damaged is simply missing. This sums those that are installed. */
function sumOfChunks(rows: Readable, space: string): number {
  const staged = rows.get(STAGED, space)?.from;
  let sum = 0;
  for (const [key] of rows.all(chunks(space))) if (!staged || key < staged) sum += +key || 0.5;
  return sum;
}

/** Ends a transaction. Release 0.4 leaves out the sums when it adds a chunk, so they are never taken for those of its store. */
export function sumChunks(tx: Transaction): void {
  const counter = tx.hasWrites && tx.get(COUNTERS, "chunks");
  const spaces = counter ? [...tx.all(SPACES)].map(([space]) => space) : [];
  const isChanged = (bucket: string) => tx.changed(bucket).length > 0;
  if (!counter || !(isChanged(STAGED) || tx.bucketNames().filter(spaceOfChunks).some(isChanged)))
    return;
  const sums = Object.fromEntries(spaces.map((space) => [space, sumOfChunks(tx, space)]));
  tx.put(COUNTERS, "chunks", { ...counter, sums });
}

export const lacksChunks = (rows: Readable): boolean =>
  Object.entries(rows.get(COUNTERS, "chunks")?.sums ?? {}).some(
    ([space, sum]) => rows.get(SPACES, space) && sum !== sumOfChunks(rows, space),
  );

/** Makes what is left of a damaged storage consistent. Returns whether it was damaged. */
export function repair(tx: Transaction, newAuthor: string): boolean {
  const rows = [...tx.before];
  const damaged = rows.filter(isDamaged);
  const isWhole = rows.length === 0 || (tx.get(DEVICE, "") && !lacksChunks(tx));
  if (damaged.length === 0 && isWhole) return false;
  for (const [bucket, key] of damaged) tx.delete(bucket, key);
  for (const bucket of [VERDICTS, QUEUE_INDEX, OUTLINES, FRONTS]) tx.clear(bucket);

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
  updateDevice(tx, { edits });
  tx.put(COUNTERS, "chunks", { last: lastChunk });
  for (const [space] of tx.all(SPACES)) {
    markDamaged(tx, space);
    dropIndexes(tx, space);
  }
  return true;
}

/** Returns the writes that repair a storage which is damaged while it is open. What it lacks of the user's work is taken from the mirror. */
export function repairFrom(mirror: Rows, stored: readonly Row[]): RowWrite[] {
  const rows = new Rows();
  rows.readDisk = mirror.readDisk;
  rows.apply([...stored, ["lost", "", UNREADABLE]]);
  const lacking = [...mirror.inMemory()].filter(
    ([bucket, key]) =>
      PRECIOUS.includes(bucket) && isUnreadable(rows.get(bucket, key) ?? UNREADABLE),
  );
  rows.apply(lacking);
  checkFormat(rows);
  const tx = new Transaction(rows);
  repair(tx, randomName());
  return [
    ...lacking.filter(([bucket, key, value]) => equal(tx.get(bucket, key), value)),
    ...tx.writes(),
  ];
}
