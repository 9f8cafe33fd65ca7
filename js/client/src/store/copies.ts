// The device's copies of spaces: starting one, giving one up, and starting again after a restore.

import { keyOfOp, nameOfOp, START } from "../lens/index.js";
import type { Cursor, Key, Op, Version } from "../lens/index.js";
import { dropConflicts } from "./conflicts.js";
import { addToHistory, afterRestore, takeHistory, type DecidedEdit } from "./history.js";
import {
  ARRIVALS,
  BUNDLES,
  CATALOG,
  chunks,
  CONFLICTS,
  cursorOf,
  DAMAGED,
  device,
  FORMER,
} from "./layout.js";
import {
  history,
  noteErasure,
  UNKNOWN_EPOCH,
  QUEUE,
  READERS,
  REJECTED,
  SPACES,
  updateDevice,
} from "./layout.js";
import type { QueuedEdit, WrittenEdit } from "./layout.js";
import { forgetArrivals } from "./places.js";
import { asWritten, dropApplied, isPending } from "./queue.js";
import type { Rows, Transaction } from "./rows.js";
import { sumPinner } from "./sums.js";
import { tied } from "./ties.js";

export function keep(tx: Transaction, space: string): void {
  if (!tx.get(SPACES, space)) tx.put(SPACES, space, { cursor: 0, epoch: 0 });
}

/** Frees the server's records. Pending and rejected edits stay. */
export function forget(tx: Transaction, space: string): void {
  if (tx.before.all(chunks(space)).size > 0) noteErasure(tx);
  const cursor = cursorOf(tx, space);
  const time = tx.get(SPACES, space)?.time;
  const last = [...tx.all(QUEUE)].findLast(([, edit]) => edit.space === space && isPending(edit));
  if (cursor && last) tx.put(QUEUE, last[0], { ...last[1], read: { cursor, time } });
  tx.records.clear(space);
  tx.clear(history(space));
  for (const bucket of [SPACES, DAMAGED, FORMER, READERS]) tx.delete(bucket, space);
  dropConflicts(tx, space);
  const isKept = (key: Key) => [...tx.all(SPACES)].some(([other]) => tx.records.peek(other, key));
  forgetArrivals(tx, space, isKept);
  addToHistory(tx, dropApplied(tx));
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
  tx.put(SPACES, space, copy);
}

/** Makes the next connection download all of a space. */
export function rewind(tx: Transaction, space: string): void {
  const { cursor, epoch } = tx.get(SPACES, space)!;
  tx.records.discard(space);
  tx.put(SPACES, space, { cursor, epoch, refetch: true });
}

/**
 * Forgets all that the device believed about a cluster which may have lost edits, and queues its decided edits again.
 * The old records stay on show until downloads replace them, so the old lenses stay too.
 *
 * An epoch of 0 means that the positions which the device has seen may be used again, so nothing may go on naming them.
 * A device that `adopts` another cluster sends it only the edits that are still in the queue.
 */
export function changeEpoch(
  tx: Transaction,
  epoch: number,
  known: Version[],
  adopts = false,
): void {
  const { restores, epoch: ended } = device(tx);
  if (ended === epoch) return;
  updateDevice(tx, { epoch, restores: restores + 1 });
  if (known.length > 0) tx.put(BUNDLES, "former catalog", { version: 0, versions: known });
  const fingerprints = Object.fromEntries(known.map((v) => [v.number, v.fingerprint]));
  const pinSums = sumPinner(tx);
  tx.clear(CATALOG);
  tx.clear(CONFLICTS);
  const former = epoch === 0 ? UNKNOWN_EPOCH : ended;
  for (const [space, copy] of tx.all(SPACES)) {
    if (!tx.get(FORMER, space)) tx.put(FORMER, space, fingerprints);
    if (copy.epoch === ended) tx.put(SPACES, space, { ...copy, epoch: former });
    rewind(tx, space);
  }
  for (const [name, arrival] of tx.all(ARRIVALS))
    if (arrival.epoch === ended) tx.put(ARRIVALS, name, { ...arrival, epoch: former });
  // Every row changes, so those that a full storage had given up are stored again.
  for (const [key, edit] of tx.all(QUEUE))
    tx.put(QUEUE, key, { ...edit, read: undefined, refused: undefined, restores: restores + 1 });
  requeue(tx, ended, adopts, pinSums);
  for (const [key, edit] of tx.all(QUEUE)) tx.put(QUEUE, key, tied(tx, edit));
  for (const bucket of epoch === 0 ? ([QUEUE, REJECTED] as string[]) : [])
    for (const [key, edit] of tx.all<WrittenEdit>(bucket))
      tx.put<WrittenEdit>(bucket, key, disowned(edit, ended));
}

const isToApply = (edit?: QueuedEdit) => !!edit && !edit.quiet;

/** The device cannot tell which edits a restore has lost, so it sends all that it has, rejected ones too. */
function requeue(
  tx: Transaction,
  ended: number,
  adopts: boolean,
  pinSums: (edit: DecidedEdit) => DecidedEdit,
): void {
  const decided = takeHistory(tx);
  if (adopts) decided.clear();
  for (const [key, { reapplied, ...edit }] of tx.all(REJECTED)) {
    if (reapplied && (decided.get(key)?.applied || isToApply(tx.get(QUEUE, key)))) continue;
    if (reapplied) tx.put(REJECTED, key, edit); // the restore may have lost what the admin did
    if (!adopts) decided.set(key, { ...asWritten(edit), code: edit.code, held: edit.held });
  }
  for (const [key, { applied, quiet, ...edit }] of tx.all(QUEUE)) {
    if (applied) decided.set(key, { ...asWritten(edit), applied });
    else if (!quiet) decided.delete(key);
  }
  const { author } = device(tx);
  // An edit that has been retried may have been applied as well. Only its last retry speaks for it.
  const firstOpOf = (edit: WrittenEdit) =>
    `${edit.space} ${nameOfOp(keyOfOp(edit, edit.ops[0], 0))}`;
  const lastKeys = new Map<string, string>();
  for (const [key, edit] of [...decided, ...tx.all(QUEUE)])
    if (key > (lastKeys.get(firstOpOf(edit)) ?? "")) lastKeys.set(firstOpOf(edit), key);
  const queued = (key: string, edit: DecidedEdit) => ({
    ...afterRestore(pinSums(edit), ended),
    author,
    ...((edit.code || lastKeys.get(firstOpOf(edit)) !== key) && { quiet: true }),
  });
  for (const [key, edit] of decided) {
    const again = queued(key, edit);
    tx.put(QUEUE, key, again.ops.length > 0 ? again : undefined);
  }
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
