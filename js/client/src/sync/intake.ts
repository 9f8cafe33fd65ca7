// What a space's feed does to the store: changes are applied as the server applied them, and
// snapshots replace what was there. Both say which queued edits the server's cells now hold.

import { noteUnmade } from "../edit/heard.js";
import { entry, extended } from "../data.js";
import { ERASE, FORWARD, PURGE, readBefore, REFUSE, SEQ_SPAN, ticketOf } from "../lens/index.js";
import type { Conflict, Op, Slot, StoredRecord, Translator } from "../lens/index.js";
import { checkMarks } from "../store/applied.js";
import { addConflicts } from "../store/conflicts.js";
import { discardPages, keep } from "../store/copies.js";
import { beginDownload, getStaged, install, stagedAsOf } from "../store/download.js";
import { stagePage, updateDownload } from "../store/download.js";
import { entomb, hidePendingChildren } from "../store/erase.js";
import { cursorOf, device, QUEUE, REJECTED, SPACES, type QueuedEdit } from "../store/layout.js";
import { DOWNLOADED, ERASING, RESTORED, STAGED } from "../store/layout.js";
import { dismiss } from "../store/queue.js";
import type { Transaction } from "../store/rows.js";
import { noteAllVacated, noteVacated } from "../store/vacated.js";
import { decodeEdit, decodeRecord, encodeRecord, firstKind } from "../wire/bodies.js";
import { ProtocolError } from "../wire/codec.js";
import { changesIn, type Change, type ServerFrame, type Snapshot } from "../wire/frames.js";
import { compareKeys } from "../wire/pages.js";
import {
  forwarded,
  mayHaveGone,
  noteDownload,
  noteMove,
  noteRemoved,
  noteReturned,
  parentsInBackup,
  refused,
  showUnchanged,
  watchDownload,
} from "./arrivals.js";

/** Who a connection speaks for. */
export interface Speaker {
  /** As the device tags its edits. */
  user: string;
  /** As the server tags them, which is "" if it checks no tokens. */
  subject: string;
}

/** How many edits {@link changesAt} puts together. */
const JOINT_EDITS = 128;

/**
 * Returns the change at an index of some frames, and those after it that can be applied with it. A record
 * is read and written once for them all, so a device keeps up even if it has a long chain of merged writes.
 */
export function changesAt(frames: readonly ServerFrame[], index: number): Change[] {
  const changes = [frames[index] as Change];
  for (let edits = changes[0].edits.length; ;) {
    const [last, next] = [changes.at(-1)!, frames[index + changes.length]];
    if (next?.kind !== "change" || next.space !== last.space || next.via || last.via) break;
    if (next.position !== last.position + last.edits.length) break;
    if ((edits += next.edits.length) > JOINT_EDITS) break;
    changes.push(next);
  }
  return changes;
}

/** Edits at or before the cursor are skipped: another process may have stored them already. */
export function applyChanges(tx: Transaction, all: Change[], translator: Translator, by: Speaker) {
  const { space } = all[0];
  const cursor = cursorOf(tx, space);
  const lastOf = ({ position, edits }: Change) => position + edits.length - 1;
  if (all[0].position > cursor + 1) {
    throw new ProtocolError(`the feed of ${space} jumps from ${cursor} to ${all[0].position}`);
  }
  const changes = all.filter((change) => lastOf(change) > cursor);
  const last = changes.at(-1);
  if (!last) return;

  discardPages(tx, space);
  const moved = last.via && !last.author && noteMove(tx, last, translator);
  applyOps(tx, space, changes, translator, {
    asOf: () => cursor,
    get: (table, id) => tx.records.get(space, table, id),
    put: (table, id, body) => tx.records.put(space, table, id, body),
  });
  tx.put(SPACES, space, { cursor: lastOf(last), time: last.time });
  if (moved) showUnchanged(tx, moved, translator);
  for (const change of changes)
    if (change.author === device(tx).author) absorbChange(tx, change, translator, by);
}

/** The records of a space, or those of its download. */
interface Target {
  /** Returns the position through which a record holds the log already. */
  asOf(table: Slot, id: string): number;
  get(table: Slot, id: string): Uint8Array | undefined;
  /** Without a body, it removes the record. */
  put(table: Slot, id: string, body: Uint8Array | undefined): void;
}

/** Applies those ops of some changes that the records lack, and keeps the conflicts that come of it. */
function applyOps(
  tx: Transaction,
  space: string,
  changes: Change[],
  translator: Translator,
  target: Target,
): void {
  const touched = new Map<Slot, Map<string, StoredRecord>>();
  const conflicts: Conflict[] = [];
  const purged: string[] = [];
  for (const change of changes) {
    const { version, subject, author, launch, revision } = change;
    change.edits.forEach((body, i) => {
      if (body.length === 0) return;
      const { seen, time, ops } = decodeEdit(body);
      const [position, seq] = [change.position + i, change.seq + i];
      const at = time || change.time;
      const from = { position, version, subject, author, launch, seq, time: at, seen, revision };
      if (ops[0]?.kind === ERASE)
        return tx.put(ERASING, space, { ops: [...(tx.get(ERASING, space)?.ops ?? []), ...ops] });
      if (launch === RETRY_LAUNCH && author === device(tx).author)
        dismissHeld(tx, space, subject, ops[0]);
      ops.forEach((op, index) => {
        if (position <= target.asOf(op.table, op.id)) return;
        const table = entry(touched, op.table, () => new Map());
        const record = entry(table, op.id, () => decodeRecord(target.get(op.table, op.id)));
        if (op.kind === PURGE) noteVacated(tx, space, op, record);
        // Only a record that is here can leave. So a move's purge of any other is an arrival that an erasure has emptied.
        const isEmptied = author || (change.via && !record.born);
        translator.apply(record, op, index, from, conflicts);
        if (op.kind !== PURGE) return;
        if (isEmptied) entomb(record, position);
        else if (!change.via) purged.push(op.id);
      });
    });
  }
  for (const [table, records] of touched) {
    for (const [id, record] of records)
      target.put(table, id, record.born ? encodeRecord(record) : undefined);
  }
  addConflicts(tx, space, conflicts, translator);
  hidePendingChildren(tx, space, purged);
}

/** The server applies a held edit under this launch, and as following the edit that it was. */
const RETRY_LAUNCH = Number.MAX_SAFE_INTEGER;

/** Anybody can claim this device's id, so the subject must match too, if the server checks tokens. */
function dismissHeld(tx: Transaction, space: string, subject: string, op?: Op): void {
  const [launch = 0, seq = 0] = op?.follows?.at(-1) ?? [];
  if (seq >= SEQ_SPAN) return; // it was sent to another space, and may be only a part of that edit
  for (const [key, edit] of tx.all(REJECTED)) {
    if (edit.space !== space || edit.code !== "rule_undecided") continue;
    if ((!subject || subject === edit.user) && edit.ticket === ticketOf({ launch, seq }))
      dismiss(tx, key);
  }
}

/** Anybody can claim this device's id, so the subject must match too. */
function absorbChange(tx: Transaction, change: Change, reader: Translator, by: Speaker): void {
  const user = change.subject === by.subject ? by.user : change.subject;
  const isAnybodys = change.subject === "" && by.subject === ""; // the server checks no tokens
  const { space, via, launch, edits } = change;
  const first = change.seq % SEQ_SPAN;
  for (const [key, edit] of tx.all(QUEUE)) {
    if (edit.launch !== launch || edit.space !== (via || space)) continue;
    if (edit.seq >= first + edits.length) return; // the rest of a backlog is later still
    const body = edits[edit.seq - first];
    if (!body || (edit.user !== user && !isAnybodys)) continue;
    // The log says whether it was applied here. If not, its verdict is still to come, or has come.
    const kind = firstKind(body);
    if (via) tx.put(QUEUE, key, { ...forwarded(edit, space, body), passed: true });
    else if (kind === FORWARD) tx.put(QUEUE, key, absorbed(forwarded(edit, space, body), true));
    else if (kind !== REFUSE) tx.delete(QUEUE, key);
    else {
      tx.put(QUEUE, key, { ...refused(edit), shownUntil: change.position + edit.seq - first });
      // Only the verdict says whether an id was taken, and so whether the record that has it is another.
      const cannotBeTaken = (op: Op) =>
        readBefore(op) === undefined && !reader.shape(edit.version, op.table)?.conditions[0];
      noteUnmade(tx, key, edit.ops.filter(cannotBeTaken));
    }
  }
}

/** Takes a step of a download. `resume` is that of the last which this connection brought, or asked to follow. */
export function applyStep(
  tx: Transaction,
  step: Snapshot,
  resume: string,
  translator: Translator,
  by: Speaker,
): void {
  const { space } = step;
  keep(tx, space);
  if (step.first) {
    beginDownload(tx, step);
  } else if (tx.get(SPACES, space)!.download?.resume !== resume) {
    throw new ProtocolError(`a step of ${space} does not follow those that the device holds`);
  }
  if (step.pageBytes > 0) stagePage(tx, step);
  // The records that no page covers are the present copy's, which another connection may have brought further.
  const known = cursorOf(tx, space);
  const unsent = tx.get(STAGED, space)!.keep ? known : 0;
  applyOps(tx, space, changesIn(step.log), translator, {
    asOf(table, id) {
      if (step.through && compareKeys({ table, id }, step.through) > 0) return Infinity;
      return Math.max(step.cursor, stagedAsOf(tx, space, table, id) ?? unsent);
    },
    get: (table, id) => getStaged(tx, space, table, id),
    put: (table, id, body) => tx.records.stage(space, table, id, body),
  });
  if (step.log.length > 0) updateDownload(tx, space, { logged: true });
  addConflicts(tx, space, step.conflicts, translator);
  if (tx.records.isSpoiled(space)) updateDownload(tx, space, { spoiled: true });
  if (step.resume) return updateDownload(tx, space, { resume: step.resume });
  // A view never goes back, even if another process has got further meanwhile.
  if (step.cursor < known) return discardPages(tx, space);
  const hasOthers = known > 0 && tx.before.all(SPACES).size > 1;
  const arrived = hasOthers || tx.before.all(QUEUE).size > 0 ? [...tx.records.arrivals(space)] : [];
  const installed = watchDownload(tx, space, translator);
  const parents = parentsInBackup(tx, step, translator);
  if (!install(tx, step)) return;
  installed();
  noteAllVacated(tx, space);
  tx.put(RESTORED, space, step.restored?.[0] ? { points: step.restored } : undefined);
  tx.put(DOWNLOADED, space, { cursor: step.cursor });
  if (hasOthers) noteRemoved(tx, space, arrived);
  noteReturned(tx, space, [...arrived.map(([key]) => key), ...parents]);
  // With one space and no edits, a device can know a record from nowhere else.
  if (tx.before.all(SPACES).size > 1 || tx.before.all(QUEUE).size > 0)
    noteDownload(tx, space, known, translator);

  const marks = new Map(step.marks.map(({ launch, next }) => [launch, next]));
  checkMarks(tx, space, by.user, marks, step.forgotten);
  const shared = new Map(step.shared?.map((m) => [`${m.launch} ${m.subject}`, m.next]));
  for (const [key, edit] of tx.all(QUEUE)) {
    if (edit.space !== space) continue;
    // A server that checks no tokens has one subject for all users.
    const isSpeakers = edit.user === by.user || by.subject === "";
    const next = isSpeakers ? marks.get(edit.launch) : shared.get(`${edit.launch} ${edit.user}`);
    if (edit.seq >= (next ?? 0)) continue;
    const { shownUntil = step.cursor } = edit;
    tx.put(
      QUEUE,
      key,
      extended(absorbed(edit, edit.away || mayHaveGone(tx, edit)), { shownUntil }),
    );
  }
}

const absorbed = (edit: QueuedEdit, away: boolean): QueuedEdit =>
  extended(edit, { absorbed: true, away });
