// Forgetting what the server has erased: records, fields and files. docs/erasure.md says what goes.

import { entry } from "../data.js";
import {
  CHAINED,
  ERASE,
  makeCell,
  MAX_OPS,
  meant,
  reached,
  readBefore,
  type Cell,
  type Op,
  type SlotValue,
  type StoredRecord,
} from "../lens/index.js";
import { decodeRecord, encodeRecord } from "../wire/bodies.js";
import { MAX_ERASED_KEYS, type Erased } from "../wire/frames.js";
import type { Key } from "../wire/pages.js";
import { changeApplied } from "./applied.js";
import { CONFLICTS, DELETIONS, ERASING, FILES, QUEUE, REJECTED } from "./layout.js";
import { noteErasure, SENT, UPLOADS, type WrittenEdit } from "./layout.js";
import { mentioning } from "./mentions.js";
import { filesIn } from "./queue.js";
import type { Bucket, Readable, Transaction } from "./rows.js";

/** An op that ends with this position is for an id that has outlived the erased record. */
const FAR_POSITION = 2 ** 50;

/** An op that lists this identity is also for any record with its id that a restore has lost. */
const ANY_LOST = 1;

/**
 * An erasure turns a record's earlier ops in the log into purges. A device that is behind meets those before the erasure
 * itself, which takes the children too. So until then it keeps a deleted record with no values, which hides them.
 */
export function entomb(record: StoredRecord, position: number): void {
  Object.assign(record, { born: position * MAX_OPS, deleted: true });
}

export const isTombstone = ({ deleted, deletion, cells }: StoredRecord) =>
  deleted && !deletion?.position && cells.length === 0;

/** Hides the records that queued edits create below some which the space no longer has. */
export function hidePendingChildren(tx: Transaction, space: string, ids: string[]): void {
  for (const [key, edit] of ids.length > 0 ? mentioning(tx, ids) : [])
    if (edit.space === space) tx.put(QUEUE, key, { ...edit, left: true });
}

/** Yields the record and the slot of each value in the conflicts, and in the edits that are rejected or set aside. */
function* keptValues(rows: Readable): Iterable<[space: string, record: Key, slot: number]> {
  const ofOps = function* (space: string, ops: readonly Op[] = []) {
    for (const op of ops)
      for (const { slot } of op.sets) yield [space, op, slot] as [string, Key, number];
  };
  for (const [, { space, ops }] of rows.all(REJECTED)) yield* ofOps(space, ops);
  for (const [, { space, ops, aside }] of rows.all(QUEUE)) if (aside) yield* ofOps(space, ops);
  for (const bucket of [CONFLICTS, DELETIONS]) {
    for (const [, c] of rows.all(bucket)) {
      for (const { slot } of [c.lost, c.won, ...(c.before ?? [])]) yield [c.space, c, slot];
      yield* ofOps(c.space, c.work);
    }
  }
}

/** Returns questions about the records whose values the device keeps, in the spaces from which no feed brings erasures. */
export function erasureQuestions(rows: Readable, hasFeed: (space: string) => boolean): Erased[] {
  const bySpace = new Map<string, Map<string, Key>>();
  for (const [space, { table, id }] of keptValues(rows))
    if (!hasFeed(space))
      entry(bySpace, space, () => new Map()).set(`${table} ${id}`, { table, id });
  const questions: Erased[] = [];
  for (const [space, records] of bySpace) {
    for (const keys = [...records.values()]; keys.length > 0;)
      questions.push({
        kind: "erased",
        id: 0,
        space,
        keys: keys.splice(-MAX_ERASED_KEYS),
        since: [],
      });
  }
  return questions;
}

/** Takes in the answer to one. Every answer names all the erased fields, so most call for nothing. */
export function noteErased(tx: Transaction, { space, keys, since, stays }: Erased): void {
  const erased = new Set(keys.map(({ table, id }) => `${table} ${id}`));
  for (const [within, { table, id }, slot] of keys.length > 0 ? keptValues(tx) : []) {
    if (within !== space || !(erased.has(`${table} ${id}`) || erased.has(`${slot} `))) continue;
    const times = new Map<string, [number, number, boolean][]>();
    const ops = keys.map((key, i): Op => {
      const isSame = ({ table, id }: Key) => table === key.table && id === key.id;
      const follows = entry(times, `${key.table} ${key.id}`, () => []);
      follows.push([0, since[i] ?? 0, false]);
      return { ...key, kind: ERASE, sets: [], follows, meant: stays?.[keys.findIndex(isSame)] };
    });
    return tx.put(ERASING, space, { ops: [...(tx.get(ERASING, space)?.ops ?? []), ...ops] });
  }
}

/** Drops each unsent file that no edit needs once a queued one has only some ops left. The server could not tell whose it was. */
function dropUploads(tx: Transaction, edit: WrittenEdit, editKey: string, left: readonly Op[]) {
  const stay = filesIn(left);
  for (const [hash] of filesIn(edit.ops)) {
    const key = `${edit.space} ${hash} ${edit.user}`;
    const upload = tx.get(UPLOADS, key);
    if (stay.has(hash) || !upload?.named || editKey < upload.named[0]) continue;
    const [first, count] = upload.named;
    tx.put(UPLOADS, key, count > 1 ? { ...upload, named: [first, count - 1] } : undefined);
    for (const [id, copy] of count > 1 ? [] : tx.all(FILES))
      if (copy.hash === hash && copy.spaces.length === 0)
        tx.put(FILES, id, { ...copy, spaces: [""] });
  }
}

/** Carries out the erasures that this transaction has heard of, once all else is in its place. */
export function erase(tx: Transaction, orderSlots: () => ReadonlySet<number>): void {
  for (const [space, { ops }] of tx.all(ERASING)) {
    // An op names a record, a field if it has no id, or a file if it has no table.
    const erased = new Set(ops.map(({ table, id }) => `${table} ${id}`));
    const stays = ({ slot }: SlotValue) => !erased.has(`${slot} `);
    const times = new Map(ops.map(({ table, id, follows = [] }) => [`${table} ${id}`, follows]));
    const timesOf = ({ table, id }: Key) => times.get(`${table} ${id}`);
    const isInUse = (key: Key) => timesOf(key)?.at(-1)?.[1] === FAR_POSITION;
    // Other records may have had the id. An edit is for one of those if an odd number of the op's positions are later.
    const wasErased = (key: Key, seen: number) => {
      const later = timesOf(key)?.filter(([, at]) => at > seen).length;
      return later !== undefined && (seen === 0 || later % 2 === 0);
    };
    // An edit with no `seen`, or from before a restore, goes by the identity that it names, if that tells. It does not if the id was
    // reserved for a lost record, or if the op's record is new and would have merged with the erased one, which its author cannot have known.
    const held = new Map(ops.map(({ table, id, meant = [] }) => [`${table} ${id}`, meant]));
    const isErased = (op: Op, { seen }: WrittenEdit) => {
      const [[identity, isNew], before] = [meant(op), readBefore(op)];
      if (!identity || (seen && before === undefined)) return;
      const all = held.get(`${op.table} ${op.id}`) ?? [];
      const own = all.filter(([, each]) => each === identity);
      if (own.length) return own.some(([at]) => wasErased(op, at));
      if (all.some(([, each]) => each === ANY_LOST)) return;
      if (all.some(([at]) => (!isNew || at <= (before ?? 0)) && wasErased(op, at))) return false;
    };
    // The server drops an op that only gives an erased item a position. It would reject the edit for an empty one.
    const onlyPlaces = ({ sets }: Op) => sets.length === 1 && orderSlots().has(sets[0].slot);
    const redact = (ops: readonly Op[], goes: (op: Op) => boolean) =>
      ops.map((op) => ({ ...op, sets: goes(op) && !onlyPlaces(op) ? [] : op.sets.filter(stays) }));
    const change = <T extends { space: string }>(
      bucket: Bucket<T>,
      to: (row: T, key: string) => T | void,
    ) => {
      for (const [key, row] of tx.all(bucket))
        if (row.space === space) tx.put(bucket, key, to(row, key)!);
    };

    hidePendingChildren(
      tx,
      space,
      ops.flatMap(({ table, id }) => (table && id) || []),
    );
    change(QUEUE, (edit, key) => {
      // If it has no `seen` and names no known record, the server gives an edit to whichever has the id.
      const goes = (op: Op) =>
        isErased(op, edit) ??
        (wasErased(op, reached(edit) || (!edit.aside && !meant(op)[0] && readBefore(op)) || 0) &&
          !(edit.seen === 0 && isInUse(op)));
      const erased = edit.ops.flatMap((op, i) => (goes(op) || edit.erased?.includes(i) ? i : []));
      const ops = redact(edit.ops, goes);
      dropUploads(tx, edit, key, ops);
      return { ...edit, ops, ...(erased.length > 0 && { erased }) };
    });
    change(REJECTED, (edit) => {
      const ops = redact(edit.ops, (op) => isErased(op, edit) ?? wasErased(op, reached(edit)));
      const hasLost = ops.some(({ sets }, i) => sets.length < edit.ops[i].sets.length);
      // The reason may have quoted a value.
      return { ...edit, ops, ...(edit.code === "invalid" && hasLost && { reason: "erased" }) };
    });
    changeApplied(tx, space, (edit) => ({
      ...edit,
      ops: redact(
        edit.ops,
        (op) =>
          isErased(op, edit) ?? wasErased(op, reached(edit) || (isInUse(op) && edit.after) || 0),
      ),
    }));
    for (const bucket of [CONFLICTS, DELETIONS])
      change(bucket, (c) => {
        const at = Math.max(c.lost.position, c.won.position);
        const isGone = (key: Key) => wasErased(key, isInUse(key) ? at : 0);
        if (isGone(c)) return undefined;
        // The cells of a chained conflict keep their places, since later ones count them.
        const blank = (cell: Cell) => (stays(cell) ? cell : makeCell(cell, 0, null));
        if (c.kind === CHAINED) return { ...c, won: blank(c.won), before: c.before!.map(blank) };
        if (!stays(c.lost) || !stays(c.won)) return undefined;
        return { ...c, before: c.before?.filter(stays), work: c.work && redact(c.work, isGone) };
      });
    // No device keeps a space with no name, so the file leaves the cache.
    for (const [id, copy] of tx.all(FILES))
      if (erased.has(`0 ${copy.hash}`)) tx.put(FILES, id, { ...copy, spaces: [""] });
    for (const { table, id } of ops) if (table === 0) tx.delete(SENT, id);
    tx.records.rewrite(
      space,
      ops.some(({ id }) => !id) &&
        ((body) => {
          const record = decodeRecord(body);
          return encodeRecord({ ...record, cells: record.cells.filter(stays) });
        }),
    );
    tx.delete(ERASING, space);
    noteErasure(tx);
  }
}
