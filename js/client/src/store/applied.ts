// The device's own acknowledged edits, kept in case the cluster is restored from a backup that lacks
// them. The device may then hold the only copy, and the download that follows would erase it.
//
// The device learns which edits are lost from the number that the restored cluster expects next of
// each launch. That number comes in two ways: with the marks at the end of a download, and with the
// gap that a pending edit meets. A lost edit is set aside and not sent again by itself, because an
// operator may have restored the backup in order to be rid of it.

import { entry, extended } from "../data.js";
import { decodeUtf8, encodeUtf8 } from "../platform.js";
import { Chunk, encodeChunk, type NamedBytes } from "./chunk.js";
import { applied, CONFLICTS, cursorOf, device, FORMER, QUEUE, REJECTED } from "./layout.js";
import { SPACES, UNCHECKED } from "./layout.js";
import type { QueuedEdit } from "./layout.js";
import { asApplied } from "./meant.js";
import { asWritten, isOwn, without } from "./queue.js";
import type { Transaction } from "./rows.js";

/** For each space. It is some 12,000 edits of a field or two. */
const MAX_BYTES = 4 << 20;
/** Edits are added to the last row until it is this large. */
const ROW_BYTES = 16 << 10;

interface Applied extends QueuedEdit {
  /** The device's count of restores when the cluster was last known to hold the edit. */
  restores: number;
  /** The log has it after this position. */
  after?: number;
}

/** Keeps the edits that this transaction has taken out of the queue as applied. */
export function keepApplied(tx: Transaction): void {
  const bySpace = new Map<string, NamedBytes[]>();
  for (const [key, edit] of tx.deleted(QUEUE)) {
    const rejected = tx.get(REJECTED, key);
    if ((rejected && rejected.code !== "partly_applied") || !tx.get(SPACES, edit.space)) continue;
    const kept = asApplied(tx, rejected ? without(edit, rejected.ops) : edit);
    const after = edit.absorbed ? edit.seen : cursorOf(tx.before, edit.space);
    entry(bySpace, edit.space, () => []).push(encode(tx, key, kept, after));
  }
  for (const [space, edits] of bySpace) {
    const rows = [...tx.all(applied(space))];
    const [lastKey, last] = rows.at(-1) ?? [];
    const append = last && last.length < ROW_BYTES;
    const row = encodeChunk(0, append ? [...read(last), ...edits] : edits);
    tx.put(applied(space), append ? lastKey! : edits[0][0], row);

    let bytes = rows.reduce((sum, [, each]) => sum + each.length, row.length);
    for (const [key, oldest] of rows.slice(0, -1)) {
      if ((bytes -= oldest.length) > MAX_BYTES) tx.delete(applied(space), key);
    }
  }
}

/** Makes room in a full storage. Edits that a restore may already have lost stay. */
export function shedApplied(tx: Transaction): void {
  for (const [space] of tx.all(SPACES)) if (!tx.get(UNCHECKED, space)) tx.clear(applied(space));
}

export function changeApplied(tx: Transaction, space: string, to: (edit: Applied) => Applied) {
  for (const [rowKey, row] of tx.all(applied(space))) {
    const edits = read(row).map(([key, bytes]) => [key, toBytes(to(decode(bytes)))] as const);
    tx.put(applied(space), rowKey, encodeChunk(0, edits));
  }
}

/** After a restore, notes whose edits to a space have to be checked against it. */
export function doubtApplied(tx: Transaction, space: string): void {
  const edits = [...tx.all(applied(space))].flatMap(([, row]) => read(row));
  const kept = edits.map(([, bytes]) => decode(bytes));
  const [users, numbers] = [
    [...new Set(kept.map(({ user }) => user))],
    new Set(kept.map(numberOf)),
  ];
  tx.put(UNCHECKED, space, users.length > 0 ? { users } : undefined);
  undoProofs(tx, space, (number) => !numbers.has(number)); // nothing will tell whether those are lost
}

/** Checks all of a user's edits to a space against the marks of its download. */
export function checkMarks(
  tx: Transaction,
  space: string,
  user: string,
  next: Map<number, number>,
  forgotten = { through: 0, made: 0 },
) {
  const users = tx.get(UNCHECKED, space)?.users;
  if (!users?.some((each) => each === user || each === "")) return;
  check(tx, space, (edit) => {
    if (!isOwn(edit, user)) return undefined;
    // A launch has no mark if it began after the backup, or if it had been forgotten by then.
    const isOld = (edit.after ?? edit.seen) < forgotten.through && edit.time <= forgotten.made;
    return next.get(edit.launch) ?? (isOld ? Infinity : 0);
  });
  const others = users.filter((each) => each !== user && each !== "");
  tx.put(UNCHECKED, space, others.length > 0 ? { users: others } : undefined);
}

/** Checks one launch's edits against a gap, before it is skipped and the marks no longer show it. */
export function checkGap(tx: Transaction, space: string, launch: number, next: number): void {
  if (tx.get(UNCHECKED, space))
    check(tx, space, (edit) => (edit.launch === launch ? next : undefined));
}

/** `next` gives the first number of an edit's launch that the cluster lacks, if that is known. */
function check(tx: Transaction, space: string, next: (edit: Applied) => number | undefined): void {
  const [{ restores }, numbers] = [device(tx), new Set<string>()];
  for (const [rowKey, row] of tx.all(applied(space))) {
    const held = read(row).flatMap(([key, bytes]): NamedBytes[] => {
      const edit = decode(bytes);
      const firstLost = edit.restores === restores ? undefined : next(edit);
      if (firstLost === undefined) return [[key, bytes]];
      if (edit.seq < firstLost) return [encode(tx, key, edit, edit.after)];
      numbers.add(numberOf(edit));
      // It has no number. It gets a new one if it is sent again.
      const lost = asWritten({ ...edit, inFormer: !!tx.get(FORMER, space) });
      tx.put(QUEUE, key, { ...lost, seen: 0, launch: 0, seq: 0, aside: "restored" });
      return [];
    });
    tx.put(applied(space), rowKey, encodeChunk(0, held));
  }
  undoProofs(tx, space, (number) => numbers.has(number));
}

const numberOf = ({ launch, seq }: { launch: number; seq: number }) => `${launch} ${seq}`;

/** Marks the conflicts that some of the device's edits have won in arrays, since those may no longer be in the log. */
function undoProofs(tx: Transaction, space: string, isLost: (number: string) => boolean): void {
  for (const [key, row] of tx.all(CONFLICTS)) {
    const { won } = row;
    const mayProve = won.author === device(tx).author && Array.isArray(won.value);
    if (row.space === space && mayProve && isLost(numberOf(won)))
      tx.put(CONFLICTS, key, { ...row, undone: true });
  }
}

function encode(tx: Transaction, key: string, edit: QueuedEdit, after?: number): NamedBytes {
  const [{ launch, seq }, { restores }] = [edit, device(tx)];
  const kept: Applied = extended(asWritten(edit), { launch, seq, restores, after });
  return [key, toBytes(kept)];
}

const toBytes = (edit: Applied) => encodeUtf8(JSON.stringify(edit));
const decode = (bytes: Uint8Array): Applied => JSON.parse(decodeUtf8(bytes));

/** Leaves out any that are damaged. */
function read(row: Uint8Array): NamedBytes[] {
  const chunk = Chunk.read("", row);
  const edits: NamedBytes[] = [];
  for (let i = 0; chunk && i < chunk.count; i++) {
    const key = chunk.id(i);
    if (key) edits.push([key, chunk.body(i)]);
  }
  return edits;
}
