// The edits of a run or a change, as they travel: compressed once, by the device that made them.
//
// A backlog compresses a quarter better when like is next to like, so its bodies are first taken apart
// into columns: one for the cursors and times, one for the ids, one for the values of each slot, and one for all
// the rest, which repeats almost exactly.

import { ProtocolError, Reader, Writer } from "./codec.js";
import { skipBase } from "./edit.js";
import { pack, readPacked, unpack, writePacked } from "./packed.js";

/** The most that a frame from a device may take, and a push once it is unpacked. */
const MAX_UNPACKED_BYTES = 2 << 20;
/** The least that compresses better in columns, whose directory has a cost. */
const MIN_COLUMN_BYTES = 1 << 10;

const [TIMES, SHAPES, IDS, VALUES] = [0, 1, 2, 3];
const VALUE_COLUMNS = 16;
const COLUMNS = VALUES + VALUE_COLUMNS;
/** How many numbers there are. Differences wrap around it, so a clock may go back. */
const NUMBERS = 2 ** 53;

export function writeEdits(w: Writer, bodies: readonly Uint8Array[]): Writer {
  const rows = new Writer();
  for (const body of bodies) rows.bytes(body);
  w.number(bodies.length);
  if (rows.size >= MIN_COLUMN_BYTES) {
    const packed = pack(...toColumns(bodies));
    if (packed.data.length < rows.size) return writePacked(w.flag(true), packed);
  }
  return writePacked(w.flag(false), pack(rows.finish()));
}

export function readEdits(r: Reader): Uint8Array[] {
  const [count, inColumns, packed] = [r.number(), r.flag(), readPacked(r)];
  if (count > packed.size) throw new ProtocolError("a count is too large");
  const data = new Reader(unpack(packed, Math.max(MAX_UNPACKED_BYTES, packed.data.length)));
  const bodies = inColumns
    ? fromColumns(data, count)
    : Array.from({ length: count }, () => data.bytes());
  data.done();
  return bodies;
}

/** Returns the data, and where each column ends. */
function toColumns(bodies: readonly Uint8Array[]): [Uint8Array, number[]] {
  const to = Array.from({ length: COLUMNS }, () => new Writer());
  const last = [0, 0, 0];
  for (const body of bodies) {
    if (body.length === 0) {
      to[SHAPES].number(0);
      continue;
    }
    const r = new Reader(body);
    for (const i of last.keys()) {
      const n = r.number();
      to[TIMES].number(n >= last[i] ? n - last[i] : n - last[i] + NUMBERS);
      last[i] = n;
    }
    const ops = r.number();
    to[SHAPES].number(ops + 1);
    const from = Array<Reader>(COLUMNS).fill(r);
    for (let i = 0; i < ops; i++) moveOp(from, to);
  }
  const data = new Writer();
  for (const column of to) data.number(column.size);
  const ends = to.map((column) => data.raw(column.finish()).size);
  return [data.finish(), ends];
}

function fromColumns(data: Reader, count: number): Uint8Array[] {
  const lengths = Array.from({ length: COLUMNS }, () => data.number());
  const from = lengths.map((length) => new Reader(data.bytes(length)));
  const rows = new Writer();
  const [to, last] = [Array<Writer>(COLUMNS).fill(rows), [0, 0, 0]];
  const ends = Array.from({ length: count }, () => {
    const ops = from[SHAPES].number() - 1;
    if (ops < 0) return rows.size;
    for (const i of last.keys()) {
      const [step, room] = [from[TIMES].number(), NUMBERS - last[i]];
      rows.number((last[i] = step < room ? last[i] + step : step - room));
    }
    rows.number(ops);
    for (let i = 0; i < ops; i++) moveOp(from, to);
    return rows.size;
  });
  for (const column of from) column.done();
  const all = rows.finish();
  return ends.map((end, i) => all.subarray(ends[i - 1] ?? 0, end));
}

/** Copies one op, field by field. It serves both ways: for a row, every column is the same place. */
function moveOp(from: Reader[], to: Writer[]): void {
  const [shapes, out] = [from[SHAPES], to[SHAPES]];
  out.number(shapes.number()).number(shapes.number()); // its flags and its table
  to[IDS].bytes(from[IDS].bytes());
  out.bytes(shapes.bytes()); // its details
  const writes = shapes.number();
  out.number(writes);
  for (let i = 0; i < writes; i++) {
    const slot = shapes.number();
    out.number(slot);
    const column = VALUES + (slot % VALUE_COLUMNS);
    const [values, start] = [from[column], from[column].position];
    values.skipValue();
    skipBase(values);
    to[column].raw(values.since(start));
  }
}
