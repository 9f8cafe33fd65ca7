// The device's copies of spaces: starting one, and giving one up.

import { equal } from "../data.js";
import { DELETION, losses, type Conflict, type Version } from "../lens/index.js";
import { doubtApplied } from "./applied.js";
import {
  ARRIVALS,
  BUNDLES,
  CATALOG,
  CONFLICTS,
  DAMAGED,
  FORMER,
  QUEUE,
  READERS,
  REJECTED,
  SPACES,
} from "./layout.js";
import { applied, device, numbered, UNCHECKED, updateDevice } from "./layout.js";
import { DELETIONS, type StoredConflict } from "./layout.js";
import { asWritten, dropApplied } from "./queue.js";
import type { Bucket, Transaction } from "./rows.js";

/** How many conflicts are kept for an app that never dismisses any. The server keeps its own. */
const MAX_CONFLICTS = 10_000;

export function keep(tx: Transaction, space: string): void {
  if (!tx.get(SPACES, space)) tx.put(SPACES, space, { cursor: 0 });
}

/** Frees the server's records. Pending and rejected edits stay. */
export function forget(tx: Transaction, space: string): void {
  tx.records.clear(space);
  tx.clear(applied(space));
  for (const bucket of [SPACES, DAMAGED, FORMER, READERS, UNCHECKED]) tx.delete(bucket, space);
  for (const [key, arrival] of tx.all(ARRIVALS))
    if (arrival.space === space) tx.delete(ARRIVALS, key);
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

const writesIn = ({ won, before = [] }: Conflict) =>
  [won, ...before].map(({ position, value, base }) => [position, value, base]);

/** Keeps the conflicts that this device may have won or lost. Adding one again changes nothing. */
export function addConflicts(tx: Transaction, space: string, conflicts: Conflict[]): void {
  const { author } = device(tx);
  const added = new Map<Bucket<StoredConflict>, number>();
  for (const conflict of conflicts.flatMap(losses)) {
    const { kind, table, id, lost, won } = conflict;
    if (kind !== DELETION && lost.author !== author && won.author !== author) continue;
    const bucket = kind === DELETION ? DELETIONS : CONFLICTS;
    const parts = [numbered(won.position), space, table, won.slot, lost.position, lost.slot, id];
    let [key, known]: [string, StoredConflict?] = [parts.join(" ")];
    // An edit that writes one field twice can collide twice with one write, and only one of those may show.
    while ((known = tx.get(bucket, key)) && !equal(writesIn(known), writesIn(conflict)))
      key += "\n";
    if (!known) tx.put(bucket, key, { ...conflict, space });
    added.set(bucket, (added.get(bucket) ?? 0) + 1);
  }
  for (const [bucket, count] of added) {
    if (tx.before.all(bucket).size + count <= MAX_CONFLICTS) continue;
    // Those that may have merged are the first to go.
    const rows = [...tx.all(bucket)].sort(([, a], [, b]) => Number(!a.before) - Number(!b.before));
    for (const [key] of rows.slice(0, -MAX_CONFLICTS)) tx.delete(bucket, key);
  }
}

/**
 * Forgets all that the device believed about a cluster which has since been restored from a backup.
 * The old records stay on show until snapshots replace them, so the old lenses stay too.
 */
export function changeEpoch(tx: Transaction, epoch: number, known: Version[]): void {
  const { restores, epoch: former } = device(tx);
  if (former === epoch) return;
  updateDevice(tx, { epoch, restores: restores + 1 });
  if (known.length > 0) tx.put(BUNDLES, "former catalog", { version: 0, versions: known });
  const fingerprints = Object.fromEntries(known.map((v) => [v.number, v.fingerprint]));
  tx.clear(CATALOG);
  tx.clear(ARRIVALS);
  for (const [space] of tx.all(SPACES)) {
    if (!tx.get(FORMER, space)) tx.put(FORMER, space, fingerprints);
    rewind(tx, space);
    doubtApplied(tx, space);
  }
  for (const [key, edit] of tx.all(QUEUE)) {
    const { author, launch, seq, aside } = edit;
    tx.put(QUEUE, key, {
      ...asWritten(edit),
      seen: 0,
      author,
      launch,
      seq,
      ...(aside && { aside }),
    });
  }
  for (const [key, edit] of tx.all(REJECTED)) tx.put(REJECTED, key, { ...edit, seen: 0 });
}

/** Makes the next connection download all of a space. */
export function rewind(tx: Transaction, space: string): void {
  tx.records.discard(space);
  tx.put(SPACES, space, { cursor: 0 });
}
