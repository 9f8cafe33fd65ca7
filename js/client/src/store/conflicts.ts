// The open conflicts in which this device made a side. They are rows of their own, apart from the records, so that
// listing them reads no record, and installing a write does not depend on how many its record has.

import { idOfConflict, nameOfConflict, nameOfKey } from "../lens/index.js";
import type { Address, Conflict, ConflictId, Key, Numbered } from "../lens/index.js";
import { decodedConflict } from "../wire/record.js";
import type { Readable } from "./buckets.js";
import {
  CONFLICTS,
  COUNTERS,
  device,
  HIDDEN_CONFLICTS,
  nameOfAddress,
  REJECTED,
  SPACES,
  type StoredConflict,
} from "./layout.js";
import { dismiss } from "./queue.js";
import type { Transaction } from "./rows.js";

/** How many conflicts the app can hide, before the first of those that are still open shows again. */
const MAX_HIDDEN = 10_000;

/** Begins the key of a conflict that is staged with a download. */
const STAGED = "staged ";

const isStaging = (rows: Readable, space: string) => rows.get(SPACES, space)?.download?.isApart;

const rowKey = (space: string, record: Key, id: ConflictId, isStaged?: boolean) =>
  (isStaged ? STAGED : "") + JSON.stringify([space, nameOfKey(record), nameOfConflict(id)]);

/** Gives a download its own copy of a space's conflicts, which it changes unseen. */
export function stageConflicts(tx: Transaction, space: string): void {
  for (const [key, row] of Array.from(tx.all(CONFLICTS)))
    if (row.space === space && !row.notice)
      tx.put(CONFLICTS, STAGED + key, { ...row, staged: true });
}

/** Drops a download's conflicts, or has them take the place of those on show. */
export function endStagedConflicts(tx: Transaction, space: string, installs: boolean): void {
  if (!isStaging(tx, space)) return;
  const rows = [...tx.all(CONFLICTS)].filter(([, row]) => row.space === space && !row.notice);
  for (const [key, { staged }] of rows) if (staged || installs) tx.delete(CONFLICTS, key);
  for (const [key, { staged, ...row }] of installs ? rows : [])
    if (staged) tx.put(CONFLICTS, key.slice(STAGED.length), row);
}

/** Names a conflict in the same way wherever its record goes. */
export const lastingName = (conflict: StoredConflict) => nameOf(conflict, idOfConflict(conflict));

const nameOf = (record: Key & { home: string }, id: ConflictId) =>
  JSON.stringify([nameOfAddress(record), nameOfConflict(id)]);

type Made = { op: Numbered; time: number };

/** Names a conflict by all that release 0.1 kept of one that was dismissed: the device's own edit, and when the other was made. */
export const nameOfEdits = ({ op }: Made, { time }: Made) => `${op.writer} ${op.seq} ${time}`;

export function isHidden(rows: Readable, conflict: StoredConflict): boolean {
  const lost = conflict.lost.stamp;
  const won = conflict.won.stamp;
  const names = [lastingName(conflict), nameOfEdits(lost, won), nameOfEdits(won, lost)];
  return names.some((name) => rows.get(HIDDEN_CONFLICTS, name));
}

const madeSide = (rows: Readable, side: { stamp: { author: string } }) =>
  side.stamp.author === device(rows).author;

/** Keeps those of some conflicts that concern the device. `home` is as the record has it. */
export function openConflicts(
  tx: Transaction,
  space: string,
  { table, id }: Key,
  home: string,
  conflicts: readonly Conflict[],
): void {
  for (const conflict of conflicts) {
    if (!madeSide(tx, conflict.lost) && !madeSide(tx, conflict.won)) continue;
    const row = { ...decodedConflict(conflict), space, table, id, home: home || space };
    const staged = isStaging(tx, space);
    tx.put(CONFLICTS, rowKey(space, row, idOfConflict(conflict), staged), {
      ...row,
      ...(staged && { staged }),
    });
  }
}

/** Once a record has moved, this ends any notice from a space that it has left, unless the device has lost and is told so. */
export function closeConflict(
  tx: Transaction,
  space: string,
  record: Key,
  id: ConflictId,
  { hasMoved, tellsLoser }: { hasMoved: boolean; tellsLoser: boolean },
): void {
  const key = rowKey(space, record, id, isStaging(tx, space));
  const row = tx.get(CONFLICTS, key);
  if (!row) return;
  tx.delete(CONFLICTS, key);
  if (hasMoved && !(tellsLoser && madeSide(tx, row.lost))) endNotice(tx, row);
}

const noticeKey = (conflict: StoredConflict) => `notice ${lastingName(conflict)}`;

/** It has the digest, since a conflict that an amendment has reopened is news. */
const endedName = (conflict: StoredConflict) => noticeKey(conflict) + (conflict.digest ?? 0);

/** Keeps a notice that is for this device. It comes just before its conflict goes, whose values it takes if the device has them. */
export function takeNotice(
  tx: Transaction,
  space: string,
  { table, id, home }: Address,
  notice: Conflict,
): void {
  const hasLost = madeSide(tx, notice.lost);
  if (!hasLost && !madeSide(tx, notice.won)) return;
  const bare = { ...decodedConflict(notice), space, table, id, home: home || space };
  if (isHidden(tx, bare) || tx.get(HIDDEN_CONFLICTS, endedName(bare))) return;
  const [open, known] = [rowKey(space, bare, idOfConflict(bare)), noticeKey(bare)].map((key) => {
    const row = tx.get(CONFLICTS, key);
    return (row?.digest ?? 0) === (bare.digest ?? 0) ? row : undefined;
  });
  if (notice.settled && !hasLost) return known && endNotice(tx, bare);
  const settled = !!(notice.settled || known?.settled);
  tx.put(CONFLICTS, noticeKey(bare), { ...(open ?? known ?? bare), space, notice: true, settled });
}

/** A part is told when a conflict closes of which it can only have had a notice. The record's home is spelled out. */
export function closeNotice(tx: Transaction, record: Address, id: ConflictId): void {
  tx.delete(CONFLICTS, `notice ${nameOf(record as Required<Address>, id)}`);
}

/** Drops any notice of a conflict, even one that is still on its way. */
export function endNotice(tx: Transaction, conflict: StoredConflict): void {
  hideConflict(tx, conflict, endedName(conflict));
}

/** Drops the conflicts of some of a space's records. */
export function dropConflicts(
  tx: Transaction,
  space: string,
  isOf: (record: Key) => boolean,
): void {
  const staged = isStaging(tx, space);
  for (const [key, row] of tx.all(CONFLICTS))
    if (row.space === space && !row.notice && row.staged === staged && isOf(row))
      tx.delete(CONFLICTS, key);
}

/** Drops all that a space has given, with its notices. */
export function dropAllConflicts(tx: Transaction, space: string): void {
  for (const [key, row] of tx.all(CONFLICTS)) if (row.space === space) tx.delete(CONFLICTS, key);
}

/** Hides a conflict on this device, even if a move or a download brings it again. */
export function hideConflict(
  tx: Transaction,
  conflict: StoredConflict,
  name = lastingName(conflict),
): void {
  tx.delete(CONFLICTS, noticeKey(conflict));
  const last = (tx.get(COUNTERS, HIDDEN_CONFLICTS)?.last ?? 0) + 1;
  tx.put(COUNTERS, HIDDEN_CONFLICTS, { last });
  tx.put(HIDDEN_CONFLICTS, name, { number: last });
  if (tx.before.all(HIDDEN_CONFLICTS).size < MAX_HIDDEN) return;
  for (const [key, { number }] of tx.all(HIDDEN_CONFLICTS))
    if (number <= last - MAX_HIDDEN) tx.delete(HIDDEN_CONFLICTS, key);
}

/** Dismisses the edit that release 0.1 rejected for a delete, if to keep the lost side of its conflict writes all of it. */
export function dismissKept(tx: Transaction, conflict: StoredConflict): void {
  const { writer, seq } = conflict.lost.stamp.op;
  const isWritten = (op: Key) => nameOfKey(op) === nameOfKey(conflict);
  for (const [key, edit] of tx.all(REJECTED))
    if (edit.writer === writer && edit.seq === seq && edit.ops.every(isWritten)) dismiss(tx, key);
}
