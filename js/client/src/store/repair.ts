// What a device does with a storage that has lost some rows.
//
// Only the user's edits cannot be had again. So each one that can still be read is kept, and all that
// came from the server is fetched again, while whatever is left of it stays on show.

import { equal, isPlain } from "../base/data.js";
import { randomName } from "../base/random.js";
import { isUnreadable, UNREADABLE, type Row, type RowWrite } from "../storage/storage.js";
import { keep, markDamaged } from "./copies.js";
import { CATALOG, COUNTERS, DEVICE, device, DISMISSED, dropIndexes, initialize } from "./layout.js";
import { numbered, QUEUE, REJECTED, SPACES, spaceOfChunks, updateDevice } from "./layout.js";
import { BUNDLES, checkFormat, FILES, UPLOADS, VERDICTS } from "./layout.js";
import { FRONTS, OUTLINES, QUEUE_INDEX } from "./layout.js";
import { Rows, Transaction } from "./rows.js";

/** What the server cannot send again. */
const PRECIOUS: string[] = [DEVICE, BUNDLES, QUEUE, REJECTED, UPLOADS, FILES];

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
