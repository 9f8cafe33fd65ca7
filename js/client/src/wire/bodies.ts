// Edits, records and conflicts as bytes. A record rests on the device in the form that it travels
// in, so a snapshot is stored without being decoded.

import type { Share } from "../lens/record.js";
import {
  ARRIVE,
  CREATE,
  CHAINED,
  DELETION,
  ERASE,
  makeCell,
  NOBODY,
  OVERWRITE,
  REFUSE,
  withoutBases,
} from "../lens/index.js";
import type { Cell, Conflict, Diff, Follows, Op, OpKind, Slot, SlotValue } from "../lens/index.js";
import type { Stamp, StoredRecord } from "../lens/index.js";
import { diffSize } from "../lens/diff.js";
import { ProtocolError, Reader, Writer } from "./codec.js";

/** The most that the body of one edit may take. */
export const MAX_EDIT_BYTES = 1 << 20;

/** An atomic list of ops, the cursor that its author had reached, and the time by its clock. */
export interface EditBody {
  seen: number;
  time: number;
  ops: readonly Op[];
}

const encodeWhole = ({ seen, time, ops }: EditBody) =>
  new Writer()
    .number(seen)
    .number(Math.max(0, time))
    .list(ops[0]?.refused ? [ops[0], ...ops[0].refused] : ops, writeOp)
    .finish();

/** Reports whether an edit can be sent with all its bases. */
export const fitsWhole = (edit: EditBody) => encodeWhole(edit).length <= MAX_EDIT_BYTES;

/**
 * An edit that has been accepted may be too large with its bases, as when an older SDK queued it. It
 * goes without the largest, so only those fields overwrite what they meet, and have conflicts.
 */
export function encodeEdit(edit: EditBody): Uint8Array {
  let body = encodeWhole(edit);
  let excess = body.length - MAX_EDIT_BYTES;
  if (excess <= 0) return body;
  const sizes = edit.ops.flatMap(({ sets }) => sets.map((s) => [s, diffSize(s.base)] as const));
  const dropped = new Set<SlotValue>();
  for (const [set, size] of sizes.sort(([, a], [, b]) => b - a)) {
    if (excess > 0) dropped.add(set);
    excess -= size - 1; // one byte says that there is no base
  }
  const ops = edit.ops.map((op) => withoutBases(op, (set) => dropped.has(set)));
  body = encodeWhole({ ...edit, ops });
  if (body.length <= MAX_EDIT_BYTES) return body;
  return encodeWhole({ ...edit, ops: ops.map((op) => ({ ...withoutBases(op), follows: [] })) });
}

export function decodeEdit(body: Uint8Array): EditBody {
  const r = new Reader(body);
  const [seen, time, ops] = [r.number(), r.number(), r.list(readOp)];
  r.done();
  if (ops[0]?.kind !== REFUSE) return { seen, time, ops };
  return { seen, time, ops: [{ ...ops[0], refused: ops.slice(1) }] };
}

/**
 * Returns the kind of the first op in a body from a space's log, or REFUSE for an empty body. That of
 * a rejected edit is REFUSE, and that of one which another space decides is FORWARD.
 */
export function firstKind(body: Uint8Array): number {
  if (body.length === 0) return REFUSE;
  const r = new Reader(body);
  const [, , ops] = [r.number(), r.number(), r.number()];
  return ops && r.number();
}

/** Holds the place of the origin of a record that has only aliases. After that place, it comes before `remade`. */
const NO_ORIGIN = 2;

/** Catching up encodes thousands of records, and growing a new buffer for each would cost as much again. */
const recordWriter = new Writer();

export function encodeRecord(record: StoredRecord): Uint8Array {
  const { born, arrived = 0, origin, aliases = [], remade, deleted, deletion, cells } = record;
  const w = recordWriter.clear();
  const later = remade ? [...aliases, NO_ORIGIN, remade + 1] : aliases;
  if (origin || later[0]) for (const n of [origin ?? NO_ORIGIN, ...later]) w.number(0).number(n);
  w.number(born).number(2 * arrived + Number(deleted));
  if (deleted) writeStamp(w, deletion ?? NOBODY);
  return writeCells(w, cells).finish();
}

/** Reads the start of a record's body. It begins with 0 and an identity for its origin, and for each alias. */
function readStart(r: Reader, identities?: number[]): [born: number, state: number] {
  for (;;) {
    const [born, state] = [r.number(), r.number()];
    if (born || state < 2) return [born, state];
    identities?.push(state);
  }
}

function readHead(r: Reader): StoredRecord {
  const identities: number[] = [];
  const [born, state] = readStart(r, identities);
  const record: StoredRecord = { born, deleted: state % 2 === 1, cells: [] };
  if (state > 1) record.arrived = Math.floor(state / 2);
  if (identities[0] > NO_ORIGIN) record.origin = identities[0];
  const mark = identities.indexOf(NO_ORIGIN, 1);
  if (mark > 0) record.remade = identities.splice(mark)[1] - 1;
  if (identities[1]) record.aliases = identities.slice(1);
  return record;
}

/** Without a body, returns a record that has not been created. */
export function decodeRecord(body: Uint8Array | undefined): StoredRecord {
  if (!body) return { born: 0, deleted: false, cells: [] };
  const r = new Reader(body);
  const record = readHead(r);
  if (record.deleted) record.deletion = readStamp(r);
  readCells(r, record.cells);
  return record;
}

/** Returns what tells which record a body is of, and whether that is deleted. It has no cells. */
export function decodeHead(body: Uint8Array | undefined): StoredRecord {
  return body?.length ? readHead(new Reader(body)) : decodeRecord(undefined);
}

/** Returns the `arrived` of the decoded record, or 0. */
export function decodeArrived(body: Uint8Array | undefined): number {
  return body?.length ? Math.floor(readStart(new Reader(body))[1] / 2) : 0;
}

/** Returns what `text` would of the decoded record, and makes no cell and no other string. */
export function decodeText(body: Uint8Array, slot: Slot): string {
  const r = new Reader(body);
  let text = "";
  if (readStart(r)[1] % 2) skipStamp(r); // of its deletion
  while (r.more) {
    skipStamp(r);
    for (let n = r.number(); n > 0; n--) {
      const [found, flags] = [r.number(), r.number()];
      if (found === slot) text = (r.value() as string | null) ?? "";
      else r.skipValue();
      if (flags !== 0) readMarks(r, flags, makeCell(NOBODY, found, null));
    }
  }
  return text;
}

export function writeConflict(w: Writer, c: Conflict): void {
  w.number(c.kind).number(c.table).text(c.id);
  for (const cell of [c.lost, c.won]) writeCell(writeStamp(w, cell), cell);
  if (c.kind === OVERWRITE) w.bytes(writeCells(new Writer(), c.before ?? []).finish());
  else if (c.kind === DELETION) writeFollows(w.number(c.seen!), c.follows ?? []);
  else if (c.kind === CHAINED) {
    writeFollows(w.number(c.seen!), c.follows ?? []);
    w.number(c.since ?? 0)
      .number(c.kept!)
      .bytes(writeCells(new Writer(), c.before!).finish());
  } else w.number(c.seen!).list(c.work!, writeOp);
}

export function readConflict(r: Reader): Conflict {
  const [kind, table, id] = [r.number() as Conflict["kind"], r.number(), r.text()];
  const sides = {
    kind,
    table,
    id,
    lost: readCell(r, readStamp(r)),
    won: readCell(r, readStamp(r)),
  };
  if (kind === DELETION) return { ...sides, seen: r.number(), follows: readFollows(r) };
  if (kind === CHAINED) {
    const [seen, follows, since, kept] = [r.number(), readFollows(r), r.number(), r.number()];
    return { ...sides, seen, follows, since, kept, before: readCells(new Reader(r.bytes()), []) };
  }
  if (kind !== OVERWRITE) return { ...sides, seen: r.number(), work: r.list(readOp) };
  const before = readCells(new Reader(r.bytes()), []);
  return before.length > 0 ? { ...sides, before } : sides;
}

/** Is added to the kind of an op whose id is followed by its `meant`. */
export const HAS_MEANT = 16;

function writeOp(w: Writer, { kind, table, id, meant, follows = [], sets }: Op): void {
  w.number(meant?.[0] ? kind + HAS_MEANT : kind)
    .number(table)
    .text(id);
  if (meant?.[0]) writeFollows(w, meant);
  writeFollows(w, follows);
  w.list(sets, (w, { slot, value, base }) => writeBase(w.number(slot).value(value), base));
}

function readOp(r: Reader): Op {
  const [first, table, id] = [r.number(), r.number(), r.text()];
  const meant = first > HAS_MEANT && readFollows(r);
  const [kind, follows] = [(meant ? first - HAS_MEANT : first) as OpKind, readFollows(r)];
  if (kind < CREATE || kind > ERASE) throw new ProtocolError(`no op has kind ${kind}`);
  const op: Op = { kind, table, id, sets: r.list(readSet) };
  if (meant) op.meant = meant;
  if (kind === ARRIVE) {
    const [record, conflicts] = [decodeRecord(r.bytes()), new Reader(r.bytes())];
    const isItsDelete = (c: Conflict) =>
      c.kind === DELETION && c.won.position === record.deletion?.position;
    op.carried = record;
    if (record.deleted) op.deletions = conflicts.list(readConflict).filter(isItsDelete);
  }
  return follows.length > 0 ? { ...op, follows } : op;
}

function readSet(r: Reader): SlotValue {
  const [slot, value, base] = [r.number(), r.value(), readBase(r)];
  return base ? { slot, value, base } : { slot, value };
}

function writeFollows(w: Writer, follows: Follows): void {
  const list = new Writer();
  for (const [launch, seq, shown] of follows) list.number(launch).number(2 * seq + Number(shown));
  w.bytes(list.finish());
}

export function readFollows(outer: Reader): Follows {
  const follows: Follows[number][] = [];
  for (const r = new Reader(outer.bytes()); r.more;) {
    const [launch, number] = [r.number(), r.number()];
    follows.push([launch, Math.floor(number / 2), number % 2 === 1]);
  }
  return follows;
}

const [NO_BASE, WHOLE, SPLICE] = [0, 1, 2];

function writeBase(w: Writer, base: Diff | undefined): Writer {
  if (!base) return w.number(NO_BASE);
  const head =
    base.length === 1 ? w.number(WHOLE) : w.number(SPLICE).number(base[1]).number(base[2]);
  return head.value(base[0]);
}

export function skipBase(r: Reader): void {
  const kind = r.number();
  if (kind === SPLICE) for (const _ of ["start", "end"]) r.number();
  if (kind !== NO_BASE) r.skipValue();
}

function readBase(r: Reader): Diff | undefined {
  const kind = r.number();
  if (kind !== SPLICE) return kind === WHOLE ? [r.value()] : undefined;
  const [start, end] = [r.number(), r.number()];
  return [r.value(), start, end];
}

/** The flags of a cell. Most cells have none. What the last four announce follows the value. */
const [REPORTED, OMITTED, BASE, CONTESTED, WITH, OTHERS] = [1, 2, 4, 8, 16, 32];
const [CURRENT, APART, INFORMED] = [64, 128, 256];

function writeCell(w: Writer, cell: Cell): void {
  const { slot, value, reported, omitted, base, contested } = cell;
  let flags = (reported ? REPORTED : 0) | (omitted ? OMITTED : 0) | (base ? BASE : 0);
  if (cell.current) flags |= CURRENT;
  if (cell.apart) flags |= APART;
  if (cell.informed) flags |= INFORMED;
  const others = cell.earlier || cell.shares ? OTHERS : 0;
  w.number(slot).number(flags | (contested ? CONTESTED : 0) | (cell.with ? WITH : 0) | others);
  if (!omitted) w.value(value);
  if (base) writeBase(w, base);
  if (contested)
    w.number(cell.horizon!).list(contested, (w, [slot, rule]) => w.number(slot).number(rule));
  if (cell.with) writeStamp(w, cell.with);
  if (!others) return;
  w.list(cell.earlier ?? [], writeStamp);
  w.list(cell.shares ?? [], (w, share) =>
    writeStamp(w, share).number(share.slot).value(share.pieces),
  );
}

/** Cells that one edit wrote share their stamp. */
function writeCells(w: Writer, cells: readonly Cell[]): Writer {
  for (let start = 0, end = 0; start < cells.length; start = end) {
    while (cells[end]?.position === cells[start].position) end++;
    writeStamp(w, cells[start]).list(cells.slice(start, end), writeCell);
  }
  return w;
}

/** Adds to cells all that are left in r. */
function readCells(r: Reader, cells: Cell[]): Cell[] {
  while (r.more) {
    const stamp = readStamp(r);
    for (let n = r.number(); n > 0; n--) cells.push(readCell(r, stamp));
  }
  return cells;
}

function readCell(r: Reader, stamp: Stamp): Cell {
  const slot = r.number();
  const flags = r.number();
  const cell = makeCell(stamp, slot, flags & OMITTED ? null : r.value());
  if (flags !== 0) readMarks(r, flags, cell);
  return cell;
}

function readMarks(r: Reader, flags: number, cell: Cell): void {
  if (flags & REPORTED) cell.reported = true;
  if (flags & OMITTED) cell.omitted = true;
  if (flags & CURRENT) cell.current = true;
  if (flags & APART) cell.apart = true;
  if (flags & INFORMED) cell.informed = true;
  if (flags & BASE) cell.base = readBase(r);
  if (flags & CONTESTED) {
    cell.horizon = r.number();
    cell.contested = r.list(() => [r.number(), r.number()] as const);
  }
  if (flags & WITH) cell.with = readStamp(r);
  if (!(flags & OTHERS)) return;
  const earlier = r.list(() => readStamp(r));
  const shares = r.list(() => ({
    ...readStamp(r),
    slot: r.number(),
    pieces: r.value() as Share["pieces"],
  }));
  if (earlier.length > 0) cell.earlier = earlier;
  if (shares.length > 0) cell.shares = shares;
}

function writeStamp(w: Writer, s: Stamp): Writer {
  w.number(s.position).number(s.version).text(s.subject).text(s.author);
  return w.number(s.launch).number(s.seq).number(s.time);
}

function readStamp(r: Reader): Stamp {
  return {
    position: r.number(),
    version: r.number(),
    subject: r.text(),
    author: r.text(),
    launch: r.number(),
    seq: r.number(),
    time: r.number(),
  };
}

function skipStamp(r: Reader): void {
  r.number(); // position
  r.number(); // version
  r.skipText(); // subject
  r.skipText(); // author
  r.number(); // launch
  r.number(); // seq
  r.number(); // time
}
