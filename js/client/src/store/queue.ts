// The device's one queue, shared by every launch, tab, version and user.
//
// Unless the app sets an edit aside and dismisses it, an edit leaves the queue in only two ways: to
// the rejected edits, or once it is applied and nothing that the device shows depends on the queued
// copy. The second happens in the transaction that moves the cursor, so a view never flickers back.

import { extended } from "../data.js";
import { MAX_FOLLOWS, ticketOf, type Follows, type Op } from "../lens/index.js";
import { decodeRecord } from "../wire/bodies.js";
import type { Rejection } from "../wire/frames.js";
import { hashText } from "./chunk.js";
import { noteErasure } from "./layout.js";
import { device, DISMISSED, numbered, QUEUE, REJECTED, SPACES, updateDevice } from "./layout.js";
import { LAUNCHES, UPLOADS } from "./layout.js";
import type { Grounds, QueuedEdit, StoredRejection, Trace, Upload, WrittenEdit } from "./layout.js";
import type { Readable, Transaction } from "./rows.js";

/** How many dismissed rejections are remembered. */
export const MAX_DISMISSED = 1000;

/** How the reason begins when a token may not write to a space. The code `forbidden` has other causes too. */
const NO_ACCESS = "the token does not allow writing to ";

/** Returns the edit's key. */
export function enqueue(tx: Transaction, edit: QueuedEdit): string {
  const [edits, { author }] = [device(tx).edits + 1, device(tx)];
  updateDevice(tx, { edits });
  tx.put(QUEUE, numbered(edits), extended(edit, { author }));
  if (!tx.get(LAUNCHES, String(edit.launch))) noteLaunch(tx, edit, edits);
  const { space, user } = edit;
  for (const [hash, ref] of filesIn(edit.ops)) {
    const key = `${space} ${hash} ${user}`;
    const known = tx.get(UPLOADS, key);
    const repeats = (known?.repeats ?? !known) && isNamed(tx, edit, hash);
    const [first, count = 0] = known ? (known.named ?? []) : [numbered(edits)];
    const upload: Upload = { ref, space, user, edit: numbered(edits), repeats };
    tx.put(UPLOADS, key, first ? { ...upload, named: [first, count + 1] } : upload);
  }
  return numbered(edits);
}

/** Reports whether the server's copy of a record that an edit changes names a file already. */
function isNamed({ before }: Transaction, { space, ops }: WrittenEdit, hash: string): boolean {
  return ops.some(({ table, id }) => {
    const { cells } = decodeRecord(before.copy(space).table(table).get(id));
    return JSON.stringify(cells.map(({ value }) => value)).includes(hash);
  });
}

/** Returns the files that ops name, by hash. It looks in values of any type, since a lens may make a file of one. */
export function filesIn(ops: WrittenEdit["ops"]): Map<string, string> {
  const values = JSON.stringify(ops.map((op) => op.sets.map((set) => set.value)));
  const found = values.match(/sha256:[0-9a-f]{64}:(0|[1-9]\d{0,14}):[\w/.+-]{0,255}/g) ?? [];
  return new Map(found.map((ref) => [ref.split(":")[1], ref]));
}

/** How many launches are remembered, to tell the device's own writes from those of a copy of it. */
const MAX_LAUNCHES = 1000;

function noteLaunch(tx: Transaction, { launch, user }: QueuedEdit, edits: number): void {
  tx.put(LAUNCHES, String(launch), { user, edits });
  if (tx.before.all(LAUNCHES).size < MAX_LAUNCHES) return;
  const [[oldest]] = [...tx.all(LAUNCHES)].sort(([, a], [, b]) => a.edits - b.edits);
  tx.delete(LAUNCHES, oldest);
}

/** An edit made before anybody had signed in is that of whoever does first, unless it waits for another tab's token. */
export function isOwn(edit: Pick<WrittenEdit, "user" | "unnamed">, user: string, tab?: string) {
  return edit.user === user || (edit.user === "" && (!edit.unnamed || edit.unnamed === tab));
}

/** Reports whether an edit is waiting for its verdict. */
export function isPending(edit: QueuedEdit): boolean {
  return edit.through === undefined && !edit.aside;
}

/** Yields, in order, a user's edits that are waiting for their verdicts. */
export function* undecided(rows: Readable, user: string): Iterable<[string, QueuedEdit]> {
  for (const row of rows.all(QUEUE)) {
    if (isOwn(row[1], user, rows.tab) && isPending(row[1])) yield row;
  }
}

/** Returns an edit without what the queue or a verdict has added to it. */
export function asWritten(edit: WrittenEdit): WrittenEdit {
  const { space, user, version, fingerprint, seen, ops, time, inFormer, parentMovedIn } = edit;
  const notes = { ...(inFormer && { inFormer }), ...(parentMovedIn && { parentMovedIn }) };
  return { space, user, version, fingerprint, seen, ops, time, ...notes };
}

/** Records that the space's log holds an edit, at or before `through`. */
export function acknowledge(tx: Transaction, key: string, through: number): void {
  tx.put(QUEUE, key, extended(tx.get(QUEUE, key)!, { through }));
  if (key > device(tx).lastDecided) updateDevice(tx, { lastDecided: key });
}

export function reject(
  tx: Transaction,
  key: string,
  { code, reason, taken }: Grounds & Pick<Rejection, "taken">,
): void {
  const queued = tx.get(QUEUE, key)!;
  const edit = asWritten(queued);
  const ticket = code === "writer_forgotten" ? undefined : ticketOf(queued);
  // The device may not know which of the ops are on erased records. The server keeps the others.
  if (code === "record_erased") {
    edit.ops = edit.ops.map((op) => ({ ...op, sets: [] }));
    noteErasure(tx);
  }
  const hashes = taken && { taken: taken.map(({ id }) => hashText(id)) };
  tx.put(REJECTED, key, {
    ...edit,
    ...hashes,
    ...(code === "forbidden" && reason.startsWith(NO_ACCESS) && { awaitsAccess: true }),
    code,
    reason,
    ticket,
    number: [queued.launch, queued.seq],
  });
  tx.delete(QUEUE, key);
}

/**
 * Divides an edit that was partly applied. The ops that were rejected go to the rejected edits, so a retry repeats
 * no others. The rest stay in the queue as an applied edit, under the same key.
 */
export function rejectParts(tx: Transaction, key: string, verdict: Rejection, through: number) {
  const queued = tx.get(QUEUE, key)!;
  const codes = new Map(verdict.parts!.map((part) => [nameOf(part), part.code]));
  const codeOf = (op: Op) => codes.get(nameOf(op));
  const ops = queued.ops
    .filter(codeOf)
    .map((op) => (codeOf(op) === "record_erased" ? { ...op, sets: [] } : op));
  if ([...codes.values()].includes("record_erased")) noteErasure(tx);
  const { code, reason } = verdict;
  const rejected = { ...asWritten(queued), ops, code, reason, ticket: ticketOf(queued) };
  tx.put(REJECTED, key, { ...rejected, number: [queued.launch, queued.seq] });
  tx.put(QUEUE, key, without(queued, ops));
  acknowledge(tx, key, through);
}

const nameOf = ({ table, id }: { table: number; id: string }) => `${table} ${id}`;

/** Returns an edit without its ops on the records of some others. */
export function without(edit: QueuedEdit, others: readonly Op[]): QueuedEdit {
  const names = new Set(others.map(nameOf));
  const indexes = edit.ops.flatMap((op, i) => (names.has(nameOf(op)) ? [] : i));
  const renumber = (old: readonly number[]) =>
    indexes.flatMap((i, j) => (old.includes(i) ? j : []));
  const over = Object.entries(edit.over ?? {})
    .map(([space, shown]) => [space, renumber(shown)] as const)
    .filter(([, shown]) => shown.length > 0);
  return {
    ...edit,
    ops: indexes.map((i) => edit.ops[i]),
    ...(edit.over && { over: Object.fromEntries(over) }),
    ...(edit.erased && { erased: renumber(edit.erased) }),
  };
}

const MAX_TRACED_WRITES = 256;

export type Traced = Omit<StoredRejection, keyof Grounds>;

export function traceOf({ space, seen, number, ops, taken = [] }: Traced): Trace {
  const wrote = ops.flatMap(({ id, sets }): Trace["wrote"] =>
    sets.map(({ slot }) => [hashText(id), slot]),
  );
  wrote.splice(MAX_TRACED_WRITES);
  for (const record of taken) wrote.push([record, 0]);
  const followed = ops.flatMap(({ follows = [] }) => follows.filter(([launch]) => launch));
  const after = followed
    .slice(-MAX_FOLLOWS)
    .map(([launch, seq]): Trace["after"][0] => [launch, seq]);
  if (number) after.push(number);
  return { space, seen, after, wrote };
}

/** Takes an edit from among the rejected, if it is there, and leaves only its verdict. */
export function dismiss(tx: Transaction, key: string): StoredRejection | undefined {
  const rejected = tx.get(REJECTED, key);
  if (!rejected) return undefined;
  if (tx.before.all(DISMISSED).size >= MAX_DISMISSED) {
    const [[oldest]] = tx.all(DISMISSED);
    tx.delete(DISMISSED, oldest);
    updateDevice(tx, { forgotten: device(tx).forgotten + 1 });
  }
  tx.put(DISMISSED, key, { code: rejected.code, reason: rejected.reason, ...traceOf(rejected) });
  tx.delete(REJECTED, key);
  return rejected;
}

/** Takes a pending edit out of the line. It keeps its number, so it cannot be applied twice. */
export function setEditAside(tx: Transaction, key: string): void {
  const edit = tx.get(QUEUE, key);
  if (edit && isPending(edit)) tx.put(QUEUE, key, { ...edit, aside: "unpublished" });
}

/**
 * Gives an edit another launch, once the server has said that it skipped the edit's number while it was set
 * aside. Every copy of the device gives it the same one, so it still cannot be applied twice. Its number may have been
 * skipped in that launch too, so it stays `resent`. And it now has to name the edits that came before it.
 */
export function renumber(tx: Transaction, key: string): void {
  const { absorbed: _, ended: __, shownUntil: ___, refused: ____, ...edit } = tx.get(QUEUE, key)!;
  const earlier: Follows = edit.seq > 1 ? [[edit.launch, edit.seq - 1, false]] : [];
  const ops = edit.ops.map((op) => ({
    ...op,
    follows: [...earlier, ...(op.follows ?? [])].slice(-MAX_FOLLOWS),
  }));
  const renumbered = { ...edit, ops, launch: nextLaunch(edit.launch) };
  tx.put(QUEUE, key, renumbered);
  noteLaunch(tx, renumbered, device(tx).edits);
}

export const nextLaunch = (launch: number) => (launch % (Number.MAX_SAFE_INTEGER - 1)) + 1;

/** Takes an edit that is set aside out of the queue, if it is still there. */
export function dropSetAside(tx: Transaction, key: string): void {
  if (!tx.get(QUEUE, key)?.aside) return;
  tx.delete(QUEUE, key);
  updateDevice(tx, { forgotten: device(tx).forgotten + 1 });
}

/** Drops the applied edits that the server's cells hold, or whose space the device does not keep. */
export function dropApplied(tx: Transaction): void {
  const { lastDecided } = device(tx);
  for (const [key, { space, through, absorbed, away }] of tx.all(QUEUE)) {
    if (key > lastDecided) return;
    if (through === undefined || away) continue;
    const copy = tx.get(SPACES, space);
    if (absorbed || !copy || copy.cursor >= through) tx.delete(QUEUE, key);
  }
}
