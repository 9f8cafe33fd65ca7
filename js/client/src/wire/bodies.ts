// Edits, records and conflicts as bytes. A record rests on the device in the form that it travels
// in, so a snapshot is stored without being decoded.

import { CREATE, RESTORE } from "../lens/index.js";
import type { Cell, Conflict, Op, OpKind, Slot, SlotValue, StoredRecord } from "../lens/index.js";
import { ProtocolError, Reader, Writer } from "./codec.js";

/** An atomic list of ops, and the cursor that its author had reached. */
export interface EditBody {
  seen: number;
  ops: readonly Op[];
}

export function encodeEdit({ seen, ops }: EditBody): Uint8Array {
  const writeOp = (w: Writer, op: Op) =>
    w.number(op.kind).number(op.table).text(op.id).list(op.sets, writeSet);
  return new Writer().number(seen).list(ops, writeOp).finish();
}

export function decodeEdit(body: Uint8Array): EditBody {
  const r = new Reader(body);
  const edit = { seen: r.number(), ops: r.list(readOp) };
  r.done();
  return edit;
}

/** Cells that one edit wrote share their stamp. */
export function encodeRecord({ born, deleted, cells }: StoredRecord): Uint8Array {
  const w = new Writer().number(born).flag(deleted);
  for (let start = 0, end = 0; start < cells.length; start = end) {
    const { position, version, author } = cells[start];
    while (cells[end]?.position === position) end++;
    w.number(position).number(version).text(author).list(cells.slice(start, end), writeSet);
  }
  return w.finish();
}

/** Without a body, returns a record that has not been created. */
export function decodeRecord(body: Uint8Array | undefined): StoredRecord {
  if (!body) return { born: 0, deleted: false, cells: [] };
  const r = new Reader(body);
  const record: StoredRecord = { born: r.number(), deleted: r.flag(), cells: [] };
  while (r.more) {
    const position = r.number();
    const version = r.number();
    const author = r.text();
    for (let n = r.number(); n > 0; n--) {
      record.cells.push({ position, version, author, slot: r.number(), value: r.value() });
    }
  }
  return record;
}

/** A body whose born is 0 is a further piece of a record that is too large for one page. */
export function joinPieces(earlier: Uint8Array | undefined, body: Uint8Array): Uint8Array {
  if (body[0] !== 0) return body;
  if (!earlier) throw new ProtocolError("a piece of a record has come without its first");
  const cells = body.subarray(2);
  const joined = new Uint8Array(earlier.length + cells.length);
  joined.set(earlier);
  joined.set(cells, earlier.length);
  return joined;
}

/** Returns what `text` would of the decoded record, and makes no cell and no other string. */
export function decodeText(body: Uint8Array, slot: Slot): string {
  const r = new Reader(body);
  let text = "";
  r.number(); // born
  r.flag(); // deleted
  while (r.more) {
    r.number(); // position
    r.number(); // version
    r.skipText(); // author
    for (let n = r.number(); n > 0; n--) {
      if (r.number() === slot) text = (r.value() as string | null) ?? "";
      else r.skipValue();
    }
  }
  return text;
}

export function readConflict(r: Reader): Conflict {
  return { table: r.number(), id: r.text(), lost: readCell(r), won: readCell(r) };
}

function readOp(r: Reader): Op {
  const kind = r.number() as OpKind;
  if (kind < CREATE || kind > RESTORE) throw new ProtocolError(`no op has kind ${kind}`);
  const readSet = () => ({ slot: r.number(), value: r.value() });
  return { kind, table: r.number(), id: r.text(), sets: r.list(readSet) };
}

function readCell(r: Reader): Cell {
  const stamp = { position: r.number(), version: r.number(), author: r.text() };
  return { ...stamp, slot: r.number(), value: r.value() };
}

function writeSet(w: Writer, { slot, value }: SlotValue): void {
  w.number(slot).value(value);
}
