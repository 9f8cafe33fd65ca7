// The device's copies of spaces: starting one, giving one up, and starting again.

import { START, type Cursor, type Key, type Op } from "../lens/index.js";
import { dropAllConflicts, endStagedConflicts } from "./conflicts.js";
import { addToHistory, stubsOf, takeHistoryOf, type DecidedEdit } from "./history.js";
import { chunks, cursorOf, DAMAGED, FORMER, noteErasure } from "./layout.js";
import { QUEUE, READERS, SPACES, UNKNOWN_EPOCH, type WrittenEdit } from "./layout.js";
import { forgetArrivals } from "./places.js";
import { dropApplied, isPending } from "./queue.js";
import type { Rows, Transaction } from "./rows.js";

export function keep(tx: Transaction, space: string): void {
  if (!tx.get(SPACES, space)) tx.put(SPACES, space, { cursor: 0, epoch: 0 });
}

/**
 * Frees the server's records. Pending and rejected edits stay, and so do the applied edits of any users that it `spares`.
 * Each other user keeps a stub, so that the app is told if a restore loses their work.
 */
export function forget(tx: Transaction, space: string, spares?: (user: string) => boolean): void {
  if (tx.before.all(chunks(space)).size > 0) noteErasure(tx);
  const cursor = cursorOf(tx, space);
  const time = tx.get(SPACES, space)?.time;
  const last = [...tx.all(QUEUE)].findLast(([, edit]) => edit.space === space && isPending(edit));
  if (cursor && last) tx.put(QUEUE, last[0], { ...last[1], read: { cursor, time } });
  tx.records.clear(space);
  for (const bucket of [SPACES, DAMAGED, FORMER, READERS]) tx.delete(bucket, space);
  dropAllConflicts(tx, space);
  const isKept = (key: Key) => [...tx.all(SPACES)].some(([other]) => tx.records.peek(other, key));
  forgetArrivals(tx, space, isKept);
  const edits = [...takeHistoryOf(tx, space), ...dropApplied(tx)];
  const goes = ([, edit]: [string, DecidedEdit]) => edit.space === space && !spares?.(edit.user);
  const spared = edits.filter((each) => !goes(each));
  if (spared.some(([, edit]) => edit.space === space)) keep(tx, space);
  addToHistory(tx, [...stubsOf(edits.filter(goes)), ...spared]);
}

/** Has a space downloaded again. Its sound records stay on show until then. */
export function markDamaged(tx: Transaction, space: string): void {
  if (!tx.get(SPACES, space)) return;
  tx.put(DAMAGED, space, {});
  rewind(tx, space);
}

/** Returns the spaces in which this launch has found damage that the storage does not yet record. */
export function unmarkedDamage(rows: Rows): string[] {
  return [...rows.damaged].filter((space) => {
    const mark = rows.get(DAMAGED, space);
    return rows.get(SPACES, space) && (!mark || mark.behind);
  });
}

export function discardPages(tx: Transaction, space: string): void {
  if (!tx.get(SPACES, space)?.download) return;
  const { download: _, ...copy } = tx.get(SPACES, space)!;
  tx.records.discard(space);
  endStagedConflicts(tx, space, false);
  tx.put(SPACES, space, copy);
}

/** Makes the next connection download all of a space. */
export function rewind(tx: Transaction, space: string): void {
  const { cursor, epoch } = tx.get(SPACES, space)!;
  tx.records.discard(space);
  endStagedConflicts(tx, space, false);
  tx.put(SPACES, space, { cursor, epoch, refetch: true });
}

/** Returns an edit that names no position of an epoch. The bases of its writes then say what its author had seen. */
export function disowned<T extends WrittenEdit>(edit: T, epoch: number): T {
  const ops = edit.ops.map((op): Op => {
    const { seen, again } = op;
    const renamed = (cursor: Cursor) =>
      cursor.epoch === epoch ? { ...cursor, epoch: UNKNOWN_EPOCH } : cursor;
    return {
      ...op,
      seen: { cursor: START, mine: seen.mine, except: [{ slot: 0 }] },
      ...(op.confirmed && { confirmed: START }),
      ...(again && {
        again: { key: again.key, rejected: again.rejected, former: again.former?.map(renamed) },
      }),
    };
  });
  return { ...edit, ops, made: START };
}
