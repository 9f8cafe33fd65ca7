// The edits of a run or a change, as they travel: compressed once, by the device that made them.
//
// A backlog compresses a quarter better when like is next to like, so its bodies are first taken apart
// into columns: one for the cursors and times, one for the ids, one for the values of each slot, and one for all
// the rest, which repeats almost exactly. A long value that is much like the last in its column is spelled as a repeat of
// that, so the compressor need not read it.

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
/** Starts a repeat. No value has this tag. */
const REPEAT = 9;
/** The compressor does as well with less. */
const MIN_REPEATED_BYTES = 256;

/** Moves the value and the base of one write. */
type MoveWrite = (from: Reader, to: Writer, column: number) => unknown;

const rowWriter = new Writer();

export function writeEdits(w: Writer, bodies: readonly Uint8Array[]): Writer {
  const rows = rowWriter.clear();
  for (const body of bodies) rows.bytes(body);
  w.number(bodies.length);
  if (rows.size >= MIN_COLUMN_BYTES) {
    const [data, ends, repeated] = toColumns(bodies);
    const packed = pack(data, ends);
    if (packed.data.length < rows.size) return writePacked(w.number(1 + repeated), packed);
  }
  return writePacked(w.number(0), pack(rows.finish()));
}

export function readEdits(r: Reader): Uint8Array[] {
  const count = r.number();
  const layout = r.number();
  const packed = readPacked(r);
  if (count > packed.size || layout > MAX_UNPACKED_BYTES)
    throw new ProtocolError("a count is too large");
  const data = new Reader(unpack(packed, Math.max(MAX_UNPACKED_BYTES, packed.data.length)));
  const bodies = layout
    ? fromColumns(data, count, layout - 1)
    : Array.from({ length: count }, () => data.bytes());
  data.done();
  return bodies;
}

/** Returns the data, where each column ends, and how many bytes its repeats copy. */
function toColumns(bodies: readonly Uint8Array[]): [Uint8Array, number[], number] {
  const to = Array.from({ length: COLUMNS }, () => new Writer());
  const last = [0, 0, 0];
  const lastValues: Uint8Array[] = [];
  let repeated = 0;
  const shorten: MoveWrite = (r, w, column) => {
    const [write, size] = readWrite(r);
    const earlier = lastValues[column];
    lastValues[column] = write.subarray(0, size);
    if (!earlier || size < MIN_REPEATED_BYTES) return w.raw(write);
    const head = headSize(write);
    const offset = headSize(earlier);
    const most = Math.min(size - head, earlier.length - offset);
    const start = alike(write, head, earlier, offset, 1, most);
    const end = alike(write, size - 1, earlier, earlier.length - 1, -1, most - start);
    if (start + end < MIN_REPEATED_BYTES) return w.raw(write);
    repeated += start + end;
    w.number(REPEAT).bytes(write.subarray(0, head)).number(offset).number(start);
    w.bytes(write.subarray(head + start, size - end)).number(earlier.length - end);
    return w.number(end).bytes(write.subarray(size));
  };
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
    for (let i = 0; i < ops; i++) moveOp(from, to, shorten);
  }
  const data = new Writer();
  for (const column of to) data.number(column.size);
  const ends = to.map((column) => data.raw(column.finish()).size);
  return [data.finish(), ends, repeated];
}

/** Returns the size of a value's tag and length, which an insertion changes too. */
const headSize = (value: Uint8Array) => value.findIndex((byte, i) => i > 0 && byte < 128) + 1;

/** Counts the bytes that are the same from two places on, going forwards or backwards. */
function alike(a: Uint8Array, i: number, b: Uint8Array, j: number, step: number, most: number) {
  let count = 0;
  for (; count < most && a[i] === b[j]; i += step, j += step) count++;
  return count;
}

function fromColumns(data: Reader, count: number, repeated: number): Uint8Array[] {
  const lengths = Array.from({ length: COLUMNS }, () => data.number());
  const from = lengths.map((length) => new Reader(data.bytes(length)));
  const rows = new Writer();
  const to = Array<Writer>(COLUMNS).fill(rows);
  const last = [0, 0, 0];
  const lastWrites: Uint8Array[] = [];
  const expand = (r: Reader, earlier: Uint8Array = new Uint8Array()) => {
    r.number(); // its tag
    const w = rowWriter.clear().raw(r.bytes());
    for (let copies = 2; copies > 0; copies--) {
      const offset = r.number();
      const length = r.number();
      if ((repeated -= length) < 0 || offset + length > earlier.length)
        throw new ProtocolError("a repeat copies too much");
      w.raw(earlier.subarray(offset, offset + length)).raw(r.bytes());
    }
    return w.finish();
  };
  const restore: MoveWrite = (r, w, column) =>
    w.raw(
      (lastWrites[column] = r.next === REPEAT ? expand(r, lastWrites[column]) : readWrite(r)[0]),
    );
  const ends = Array.from({ length: count }, () => {
    const ops = from[SHAPES].number() - 1;
    if (ops < 0) return rows.size;
    for (const i of last.keys()) {
      const step = from[TIMES].number();
      const room = NUMBERS - last[i];
      rows.number((last[i] = step < room ? last[i] + step : step - room));
    }
    rows.number(ops);
    for (let i = 0; i < ops; i++) moveOp(from, to, restore);
    return rows.size;
  });
  for (const column of from) column.done();
  const all = rows.finish();
  return ends.map((end, i) => all.subarray(ends[i - 1] ?? 0, end));
}

/** Copies one op, field by field. It serves both ways: for a row, every column is the same place. */
function moveOp(from: Reader[], to: Writer[], moveWrite: MoveWrite): void {
  const shapes = from[SHAPES];
  const out = to[SHAPES];
  out.number(shapes.number()).number(shapes.number()); // its flags and its table
  to[IDS].bytes(from[IDS].bytes());
  out.bytes(shapes.bytes()); // its details
  const writes = shapes.number();
  out.number(writes);
  for (let i = 0; i < writes; i++) {
    const slot = shapes.number();
    out.number(slot);
    const column = VALUES + (slot % VALUE_COLUMNS);
    moveWrite(from[column], to[column], column);
  }
}

/** Returns the bytes of a value with its base, and how many are the value's. */
function readWrite(r: Reader): [Uint8Array, number] {
  const start = r.position;
  r.skipValue();
  const size = r.position - start;
  skipBase(r);
  return [r.since(start), size];
}
