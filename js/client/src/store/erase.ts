// Forgetting what the server has erased: records, fields and files.

import { entry } from "../base/data.js";
import { DELETED, nameOfKey, type Address, type Side, type SlotValue } from "../lens/index.js";
import { MAX_ERASED_RECORDS, type Erased } from "../wire/frames.js";
import { decodeHead, decodeRecord, encodeRecord } from "../wire/record.js";
import type { Readable } from "./buckets.js";
import { blankNote, changeHistory, editsOf, type DecidedEdit } from "./history.js";
import { CONFLICTS, FILES, nameOfAddress, noteErasure, QUEUE, REJECTED, SENT } from "./layout.js";
import { DOUBTED, READERS, SPACES, UPLOADS, type OwnOp, type WrittenEdit } from "./layout.js";
import { placeOf } from "./places.js";
import { createdBelow } from "./backlog.js";
import { filesIn, flagged, withoutValues } from "./queue.js";
import { redactor } from "./redact.js";
import type { Transaction } from "./rows.js";
import { copyOf } from "./ties.js";

/** What has been erased in a space: a record, a field if there is no id, or a file if there is no table. */
export interface Erasure extends Address {
  space: string;
}

/**
 * Returns the address by which to ask about a record of an op. A provisional op may not have the real home, so the server goes by its cursor.
 */
const asked = ({ provisional, seen }: OwnOp, { table, id, home }: Address): Address => ({
  table,
  id,
  home: provisional ? `${home ?? ""} at ${seen.cursor.position}` : home,
});

const nameIn = (space: string, address: Address) =>
  `${space} ${nameOfAddress({ home: space, ...address })}`;

/** Returns the edits that are rejected or set aside, and those that are applied in a space of which the device has no copy. */
const keptEdits = (rows: Readable) =>
  [
    ...rows.all(REJECTED),
    ...[...rows.all(QUEUE)].filter(
      ([, edit]) => edit.aside || (edit.applied && !rows.get(READERS, edit.space)),
    ),
    ...[...rows.all(SPACES)].flatMap(([space]) =>
      rows.get(READERS, space) ? [] : editsOf(rows, space),
    ),
  ].map(([, edit]) => edit);

/** Yields each value, with its record, in those and in the conflicts. */
function* keptValues(
  rows: Readable,
): Iterable<[space: string, record: Address, set: SlotValue, mayBeErased?: boolean]> {
  for (const edit of keptEdits(rows))
    for (const op of flagged(rows, edit))
      for (const set of [...valuesOf(op), ...(op.carries ?? [])])
        yield [edit.space, asked(op, op), set, "code" in edit && edit.code === "record_erased"];
  for (const [, c] of rows.all(CONFLICTS))
    for (const set of [...c.lost.sets, ...c.won.sets]) yield [c.space, c, set];
}

const valuesOf = ({ writes, move, shows = [] }: OwnOp): SlotValue[] =>
  [...writes, ...shows, ...(move ? [move] : [])].filter(({ slot }) => slot !== DELETED);

/**
 * Returns questions about the records whose values the device keeps, in the spaces from which no feed brings erasures.
 * An edit that an erasure has sunk is asked about anywhere, since it may have been stored just after its feed told.
 */
export function erasureQuestions(rows: Readable, hasFeed: (space: string) => boolean): Erased[] {
  const bySpace = new Map<string, Map<string, Address>>();
  const unwatched: [string, Address, ...unknown[]][] = [...keptValues(rows)].filter(
    ([space, , , mayBeErased]) => mayBeErased || !hasFeed(space),
  );
  for (const [, each] of rows.all(DOUBTED)) unwatched.push([each.space, each]);
  for (const [space, { table, id, home = space }] of unwatched) {
    const address = { table, id, ...(home !== space && { home }) };
    entry(bySpace, space, () => new Map()).set(nameOfAddress({ table, id, home }), address);
  }
  const questions: Erased[] = [];
  for (const [space, addresses] of bySpace) {
    for (const all = [...addresses.values()]; all.length > 0;)
      questions.push({ kind: "erased", id: 0, space, records: all.splice(-MAX_ERASED_RECORDS) });
  }
  return questions;
}

/** Returns what the answer to one calls for. Every answer names all the erased fields, so most call for nothing. */
export function erasuresIn(rows: Readable, { space, records }: Erased): Erasure[] {
  const all = records.map((address) => ({ ...address, space }));
  if (records.some((address) => rows.get(DOUBTED, nameIn(space, address)))) return all;
  const hasDigests = (edit: WrittenEdit) =>
    edit.space === space && edit.ops.some(({ note }) => note?.from);
  if (keptEdits(rows).some(hasDigests)) return all;
  const erased = new Set(records.map(nameOfKey));
  const { finds } = redactor(rows);
  const isErased = (record: Address, set: SlotValue) =>
    erased.has(nameOfKey(record)) || erased.has(`${set.slot} `) || finds(set);
  for (const [within, record, set] of records.length > 0 ? keptValues(rows) : [])
    if (within === space && isErased(record, set)) return all;
  return [];
}

/** Takes some values out of everything that the device holds, in every space. It comes once all else is in its place. */
export function erase(tx: Transaction, erasures: readonly Erasure[]): void {
  if (erasures.length === 0) return;
  const records = erasures
    .filter(({ table, id }) => table && id)
    .map((e) => ({ ...e, home: e.home ?? e.space }));
  const names = new Set(records.map(nameOfAddress));
  const fields = new Set(erasures.flatMap(({ table, id }) => (id ? [] : table)));
  const stays = ({ slot }: SlotValue) => !fields.has(slot);
  const inside = redactor(tx);
  const answered = new Set(records.map((record) => nameIn(record.space, record)));
  const converted = new Set(
    records.filter(({ home }) => home.startsWith("release-0.1:")).map(nameOfKey),
  );
  for (const name of answered) if (tx.get(DOUBTED, name)) tx.delete(DOUBTED, name);

  const redact = <T extends DecidedEdit>(edit: T): T => {
    const { space } = edit;
    const asSent = flagged(tx, edit);
    const blanked = edit.ops.map((op) => (op.note ? { ...op, note: blankNote(op.note) } : op));
    const ops = blanked.map((op, i): OwnOp => {
      const isErased = (address: Address) => {
        if (names.has(nameOfAddress({ ...address, home: address.home ?? space }))) return true;
        if (!asSent[i].provisional) return false;
        const question = { ...asked(asSent[i], address), space };
        const name = nameIn(space, question);
        if (converted.has(nameOfKey(address)) && !answered.has(name) && !op.erased)
          tx.put(DOUBTED, name, question);
        return answered.has(name);
      };
      // A record that is not born yet goes with its parent, and an item with the record that it was moving to.
      // One that was born may have a new parent by now, so it waits for the server to name it.
      const wasBorn = () =>
        edit.applied || op.again?.former || copyOf(tx, { ...op, home: op.home ?? space });
      const goes =
        (createdBelow(op).some(isErased) && !wasBorn()) ||
        [op, ...(op.move ? [op.move.to] : [])].some(isErased) ||
        (op.move && !stays(op.move));
      if (goes && op.create) names.add(nameOfAddress({ home: edit.space, ...op }));
      if (goes && !op.places)
        return { ...withoutValues(op), parents: parentsOf(op), note: op.note, erased: true };
      if (fields.size === 0) return op;
      const writes = op.writes.filter(stays);
      const shows = op.shows?.filter(stays);
      return inside.op({ ...op, writes, shows });
    });
    return { ...edit, ops };
  };
  // An edit may be stored before the create that shows its record to be the child of an erased one.
  for (let known; known !== names.size;) {
    known = names.size;
    changeHistory(tx, redact);
    for (const [key, edit] of tx.all(REJECTED)) {
      const redacted = redact(edit);
      const hasLost = redacted.ops.some(
        (op, i) => valuesOf(op).length < valuesOf(edit.ops[i]).length,
      );
      // The reason may have quoted a value.
      tx.put(
        REJECTED,
        key,
        hasLost && edit.code === "invalid" ? { ...redacted, reason: "erased" } : redacted,
      );
    }
    for (const [key, edit] of tx.all(QUEUE)) {
      tx.put(QUEUE, key, redact(edit));
      dropUploads(tx, edit, key, tx.get(QUEUE, key)!.ops);
    }
  }
  for (const [key, conflict] of tx.all(CONFLICTS)) {
    const { lost, won } = conflict;
    const side = (of: Side) => ({ ...of, sets: of.sets.filter(stays).map(inside.set) });
    const sets = [...lost.sets, ...won.sets];
    const goes = names.has(nameOfAddress(conflict)) || (sets.length > 0 && !sets.some(stays));
    tx.put(CONFLICTS, key, goes ? undefined : { ...conflict, lost: side(lost), won: side(won) });
  }
  eraseFiles(
    tx,
    erasures.flatMap(({ table, id }) => (table ? [] : id)),
  );

  const withoutFields = (body: Uint8Array) => {
    const record = decodeRecord(body); // the slots of a wide cell are one field, which is erased as a whole
    return encodeRecord({ ...record, cells: record.cells.filter(stays).map(inside.cell) });
  };
  const spaces = new Set(erasures.map(({ space }) => space));
  for (const [space, { download }] of tx.all(SPACES)) {
    // A space that the record has left may still have an older copy. A download replaces that by itself.
    for (const record of download ? [] : records) {
      const body = tx.records.peek(space, record);
      if (!body || (decodeHead(body).home || space) !== record.home) continue;
      // The copy on show waits for its own space to tell, since only that knows all of its children.
      const isOnShow = placeOf(tx, record) === space;
      if (isOnShow && space !== record.space) continue;
      // Until then an older one stays with no values, to hide its children.
      const emptied = isOnShow ? undefined : encodeRecord({ ...decodeRecord(body), cells: [] });
      tx.records.put(space, record.table, record.id, emptied);
      spaces.add(space);
    }
    if (spaces.has(space)) tx.records.rewrite(space, fields.size > 0 && withoutFields);
  }
  noteErasure(tx);
}

/** Returns the parents that an op must name once it has no values, so that the server can tell why it lacks them. */
function parentsOf({ parents, under }: OwnOp) {
  const isNamed = !under || parents?.some(({ slot }) => slot === under.slot);
  return isNamed ? parents : [...(parents ?? []), under];
}

export function eraseFiles(tx: Transaction, hashes: string[]): void {
  // No device keeps a space with no name, so the file leaves the cache.
  for (const [id, copy] of tx.all(FILES))
    if (hashes.includes(copy.hash)) tx.put(FILES, id, { ...copy, spaces: [""] });
  for (const hash of hashes) tx.delete(SENT, hash);
}

/** Drops each unsent file that no edit needs once a queued one has only some ops left. The server could not tell whose it was. */
function dropUploads(tx: Transaction, edit: WrittenEdit, editKey: string, left: readonly OwnOp[]) {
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
