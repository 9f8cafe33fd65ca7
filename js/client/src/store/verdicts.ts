// How a backlog's verdicts are stored. To write each edit again with its verdict would cost as much as saving it did,
// and it is about to leave the queue. So those of one commit share a row, and the edits' own rows stay as they are.
// Only the storage sees this: in the mirror, each edit has its verdict.

import { extended } from "../base/data.js";
import { isUnreadable, type Row } from "../storage/storage.js";
import { DEVICE, FORMAT, QUEUE, VERDICTS } from "./layout.js";
import type { Applied, Device, QueuedEdit } from "./layout.js";
import type { Transaction } from "./rows.js";

/** Fewer verdicts are written with their edits. */
const MIN_SHARED = 16;

function addsOnlyVerdict(before?: QueuedEdit, after?: QueuedEdit): boolean {
  if (!before || before.applied || !after?.applied) return false;
  const names = Object.keys(after) as (keyof QueuedEdit)[];
  const isKept = (name: keyof QueuedEdit) => name === "applied" || after[name] === before[name];
  return names.length === Object.keys(before).length + 1 && names.every(isKept);
}

/**
 * Ends a transaction. It returns the keys of the edits whose rows need not be written. A storage that `isCramped` gets no
 * shared row, which could just fit, and leave no room for the commit that deletes those edits.
 */
export function shareVerdicts(tx: Transaction, isCramped: boolean): Set<string> {
  const changed = tx.changed(QUEUE);
  const undone = changed.filter((key) => tx.get(QUEUE, key) && !tx.get(QUEUE, key)!.applied);
  for (const [name, { keys, applied }] of changed.length > 0 ? tx.all(VERDICTS) : []) {
    const holds = (_: unknown, i: number) => !!tx.get(QUEUE, keys[i])?.applied;
    // A restore queues edits again under their old keys.
    if (!keys.findLast(holds)) tx.delete(VERDICTS, name);
    else if (undone.some((key) => key >= keys[0] && key <= keys.at(-1)!))
      tx.put(VERDICTS, name, { keys: keys.filter(holds), applied: applied.filter(holds) });
  }
  const keys = changed
    .filter((key) => addsOnlyVerdict(tx.before.get(QUEUE, key), tx.get(QUEUE, key)))
    .sort();
  if (isCramped || keys.length < MIN_SHARED || tx.get(VERDICTS, keys[0])) return new Set();
  tx.put(VERDICTS, keys[0], { keys, applied: keys.map((key) => tx.get(QUEUE, key)!.applied!) });
  return new Set(keys);
}

/** Returns the rows of a storage as the mirror has them. */
export function withVerdicts(rows: Row[]): Row[] {
  const verdicts = new Map<string, Applied>();
  for (const [bucket, , value] of rows) {
    // A repair may have brought back a row that was deleted, or an earlier release may have made one. The server will say again.
    if (isUnreadable(value) || (bucket === DEVICE && (value as Device).format < FORMAT))
      return rows;
    const { keys, applied } = (bucket === VERDICTS ? value : {}) as typeof VERDICTS.row & {};
    keys?.forEach((key, i) => verdicts.set(key, applied[i]));
  }
  return rows.map((row) => {
    const [bucket, key, edit] = row;
    const applied = bucket === QUEUE && !(edit as QueuedEdit).applied && verdicts.get(key);
    return applied ? [bucket, key, extended(edit, { applied })] : row;
  });
}
