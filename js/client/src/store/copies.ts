// The device's copies of spaces: starting one, and giving one up.

import { afterRestore, type Version } from "../lens/index.js";
import { changeApplied, doubtApplied } from "./applied.js";
import {
  AMENDED,
  ARRIVALS,
  BUNDLES,
  CATALOG,
  DAMAGED,
  DISMISSED,
  DOWNLOADED,
  FORMER,
  FORMER_CURSOR,
  QUEUE,
  READERS,
  REJECTED,
  RESTORED,
  SPACES,
} from "./layout.js";
import { applied, chunks, device, noteErasure, UNCHECKED, updateDevice } from "./layout.js";
import { fromBefore } from "./meant.js";
import { asWritten, dropApplied, isPending } from "./queue.js";
import type { Readable, Transaction } from "./rows.js";

export function keep(tx: Transaction, space: string): void {
  if (!tx.get(SPACES, space)) tx.put(SPACES, space, { cursor: 0 });
}

/** Frees the server's records. Pending and rejected edits stay. */
export function forget(tx: Transaction, space: string): void {
  if (tx.before.all(chunks(space)).size > 0) noteErasure(tx);
  const { cursor, time } = tx.get(SPACES, space) ?? {};
  const last = [...tx.all(QUEUE)]
    .filter(([, edit]) => edit.space === space && isPending(edit))
    .at(-1);
  if (cursor && last) tx.put(QUEUE, last[0], { ...last[1], read: { cursor, time } });
  tx.records.clear(space);
  tx.clear(applied(space));
  forgetFormer(tx, space);
  for (const bucket of [SPACES, DAMAGED, FORMER_CURSOR, RESTORED, DOWNLOADED, READERS, UNCHECKED])
    tx.delete(bucket, space);
  forgetArrivals(tx, space);
  dropApplied(tx);
}

/** Has a space downloaded again. Its sound records stay on show until then. */
export function markDamaged(tx: Transaction, space: string): void {
  if (!tx.get(SPACES, space)) return;
  tx.put(DAMAGED, space, {});
  rewind(tx, space);
}

export function discardPages(tx: Transaction, space: string): void {
  const copy = tx.get(SPACES, space);
  if (!copy?.download) return;
  tx.records.discard(space);
  tx.put(SPACES, space, { cursor: copy.cursor, time: copy.time });
}

/**
 * Forgets all that the device believed about a cluster which has since been restored from a backup.
 * The old records stay on show until snapshots replace them, so the old lenses stay too, and so does
 * what is withheld of those records or shown on top of them.
 */
export function changeEpoch(
  tx: Transaction,
  epoch: number,
  known: Version[],
  adopted?: true,
): void {
  const { restores, epoch: former } = device(tx);
  if (former === epoch) return;
  updateDevice(tx, { epoch, restores: restores + 1, adopted });
  if (known.length > 0) tx.put(BUNDLES, "former catalog", { version: 0, versions: known });
  const fingerprints = Object.fromEntries(known.map((v) => [v.number, v.fingerprint]));
  tx.clear(CATALOG);
  tx.clear(AMENDED);
  for (const [key, { space, position, keys, left }] of tx.all(ARRIVALS))
    tx.put(ARRIVALS, key, left ? undefined : { space, position, keys });
  for (const [space, { cursor }] of tx.all(SPACES)) {
    if (!tx.get(FORMER, space)) tx.put(FORMER_CURSOR, space, { cursor, epoch: former });
    changeApplied(tx, space, (edit) => ({ ...edit, ops: fromBefore(edit, adopted, former) }));
    if (!tx.get(FORMER, space)) tx.put(FORMER, space, fingerprints);
    rewind(tx, space);
    doubtApplied(tx, space);
  }
  for (const key of editKeys(tx)) unsee(tx, key, adopted);
  for (const [key, trace] of tx.all(DISMISSED)) tx.put(DISMISSED, key, { ...trace, seen: 0 });
}

/** Returns the keys of the edits that are queued or rejected. */
export const editKeys = (rows: Readable) =>
  [...rows.all(QUEUE), ...rows.all(REJECTED)].map(([key]) => key);

/** Takes from an edit what a restore has made untrue. Unless it was absorbed, to do so again changes nothing. */
export function unsee(tx: Transaction, key: string, adopted?: boolean): void {
  const [edit, rejected] = [tx.get(QUEUE, key), tx.get(REJECTED, key)];
  const { epoch } = device(tx.before);
  const isStale = rejected?.inFormer && !tx.before.get(FORMER, rejected.space);
  if (rejected)
    tx.put(REJECTED, key, {
      ...rejected,
      ops: fromBefore(rejected, adopted, epoch),
      seen: 0,
      ...(isStale && { inFormer: false }),
    });
  if (!edit) return;
  const { author, launch, seq, aside, resent, unnamed, over = {} } = edit;
  const inFormer = tx.before.get(FORMER, edit.space)
    ? edit.inFormer
    : edit.absorbed && !edit.refused;
  tx.put(QUEUE, key, {
    ...asWritten({ ...edit, inFormer }),
    ops: fromBefore(edit, adopted, epoch).map(afterRestore),
    seen: 0,
    author,
    launch,
    seq,
    ...(aside && { aside }),
    ...(resent && { resent }),
    ...((edit.left || edit.away) && { left: true }),
    ...(unnamed && { unnamed }),
    // The change that had brought an item along may have been lost.
    ...((edit.waits || edit.ops.some(({ sets }) => sets.some((set) => set.leftOut))) && {
      waits: true,
    }),
    ...(Object.keys(over).length > 0 && { over, away: true }),
  });
}

/** Is for a space whose records from before a restore are being replaced. */
export function forgetFormer(tx: Transaction, space: string): void {
  if (!tx.get(FORMER, space)) return;
  tx.delete(FORMER, space);
  forgetArrivals(tx, space);
  for (const [key, edit] of tx.all(QUEUE)) {
    const { [space]: shown, ...over } = edit.over ?? {};
    if (shown) tx.put(QUEUE, key, { ...edit, over });
  }
}

function forgetArrivals(tx: Transaction, space: string): void {
  for (const [key, arrival] of tx.all(ARRIVALS))
    if (arrival.space === space) tx.delete(ARRIVALS, key);
}

/** Makes the next connection download all of a space. */
export function rewind(tx: Transaction, space: string): void {
  tx.records.discard(space);
  tx.put(SPACES, space, { cursor: 0 });
}
