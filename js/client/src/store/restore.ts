// Starting again with a cluster that has been restored, or with another.

import { keyOfOp, nameOfOp, type Again, type Version } from "../lens/index.js";
import { isStub } from "./backlog.js";
import { disowned, rewind } from "./copies.js";
import { takeHistory, type DecidedEdit } from "./history.js";
import { ARRIVALS, BUNDLES, CATALOG, CONFLICTS, device, FORMER, QUEUE } from "./layout.js";
import { REJECTED, SPACES, UNKNOWN_EPOCH, updateDevice } from "./layout.js";
import type { WrittenEdit } from "./layout.js";
import { asWritten } from "./queue.js";
import type { Transaction } from "./rows.js";
import { sumPinner } from "./sums.js";
import { tied } from "./ties.js";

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
    const waiting = tx.get(QUEUE, key);
    if (reapplied && (decided.get(key)?.applied || (waiting && !waiting.quiet))) continue;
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

/** Returns an edit as it is sent after a restore: each op says what became of it in the history that may be lost. `ended` is the epoch of that. */
export function afterRestore(
  { applied, code, held, ...edit }: DecidedEdit,
  ended: number,
): WrittenEdit {
  const ops = edit.ops.map((op, i) => {
    const again: Again = { ...op.again, key: keyOfOp(edit, op, i) };
    const at = applied?.at[i].position ? applied.at[i] : undefined;
    again.first ??= at ?? held;
    // An op that outlived one restore was in the history that has now ended too, at the same position.
    const epochs = at && !applied!.strayed ? [at.epoch, ended] : [];
    for (const epoch of epochs)
      if (!again.former?.some((each) => each.epoch === epoch))
        again.former = [...(again.former ?? []), { epoch, position: at!.position }];
    if (!isStub(op)) again.rejected = held || code === "rule_undecided" ? undefined : code;
    return { ...op, again };
  });
  // The cluster may have yet to repeat an erasure. An op with no values would then make an empty record, or sink the rest of its edit.
  return { ...edit, ops: ops.filter((op) => !applied || !op.erased || op.writes.length > 0) };
}
