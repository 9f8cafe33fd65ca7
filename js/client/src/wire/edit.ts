// Edits as bytes. A device writes all of its own. Of those in a log it reads only what installing them needs.

import { entry } from "../base/data.js";
import { isSameCursor, START, type Cursor, type Diff, type Exception } from "../lens/index.js";
import type { LoggedOp, Op, SlotWrite, Value } from "../lens/index.js";
import { ARRAY, ProtocolError, Reader, Writer } from "./codec.js";
import { readCursor, readOpKey, writeAddress, writeConflictId } from "./names.js";
import { writeCursor, writeKey, writeOpKey } from "./names.js";

/** The most that the body of one edit may take. */
export const MAX_EDIT_BYTES = 1 << 20;

const [CREATE, WHOLE_COPY, PROVISIONAL] = [1, 2, 8];
/** The tags of an op's details. */
const [HOME, CURSOR, MINE, EXCEPTION, NEEDS, PARENT] = [1, 2, 3, 4, 5, 6];
const [MOVE, SETTLE, AGAIN, INCREMENT, FILL, ITEMS] = [7, 8, 9, 10, 11, 12];
const [THROUGH, CONFIRMED, TIE, TRANSFER] = [13, 14, 16, 17];
/** The forms of a base. */
const [NO_BASE, WHOLE, SPLICE] = [0, 1, 2];

const bodyWriter = new Writer();

/** The body starts with the first op's cursor, which the others usually share. */
export function encodeEdit({ time, ops }: { time: number; ops: readonly Op[] }): Uint8Array {
  const shared = ops[0]?.seen.cursor ?? START;
  return writeCursor(bodyWriter.clear(), shared)
    .number(Math.max(0, time))
    .list(ops, (w, op) => writeOp(w, op, shared))
    .lend();
}

function writeOp(w: Writer, op: Op, shared: Cursor): void {
  const flags = (op.create ? CREATE : 0) | (op.wholeCopy ? WHOLE_COPY : 0);
  writeKey(w.number(flags | (op.provisional ? PROVISIONAL : 0)), op);
  w.sized(() => writeDetails(w, op, shared));
  w.list(op.writes, (_, { slot, value, base }) =>
    writeBase(writeValue(w.number(slot), value), base),
  );
}

const itemWriter = new Writer();
const encodedItems = new WeakMap<object, Uint8Array>();

/** The writes of a backlog share most of their items, so each is encoded only once. */
function writeValue(w: Writer, value: Value): Writer {
  if (!Array.isArray(value)) return w.value(value);
  return w
    .number(ARRAY)
    .list(value, (_, item) =>
      item && typeof item === "object"
        ? w.raw(entry(encodedItems, item as object, () => itemWriter.clear().value(item).finish()))
        : w.value(item),
    );
}

const writeText = (w: Writer, text: string) => w.text(text);

function writeDetails(w: Writer, op: Op, shared: Cursor): void {
  const { home, seen, needs, move, settle, again, through, transfer, confirmed = START } = op;
  if (home) w.number(HOME).text(home);
  if (!isSameCursor(seen.cursor, shared)) w.field(CURSOR, () => writeCursor(w, seen.cursor));
  for (const { writer, seq } of seen.mine ?? []) w.field(MINE, () => w.number(writer).number(seq));
  for (const exception of seen.except ?? []) w.field(EXCEPTION, () => writeException(w, exception));
  if (needs) w.field(NEEDS, () => writeOpKey(w, needs));
  for (const parent of op.parents ?? [])
    w.field(PARENT, () => writeOpKey(writeAddress(w.number(parent.slot), parent), parent.needs));
  if (move)
    w.field(MOVE, () => {
      writeAddress(w.number(move.slot).text(move.item).value(move.value), move.to);
      writeOpKey(w, move.toNeeds).list(move.order, writeText).flag(!!move.presumed);
    });
  if (settle)
    w.field(SETTLE, () => {
      writeAddress(writeConflictId(w, settle.conflict).flag(settle.lost), settle.in);
      w.number(settle.digest ?? 0);
    });
  if (again)
    w.field(AGAIN, () => {
      writeCursor(writeOpKey(w, again.key), again.first);
      w.list(again.former ?? [], writeCursor).text(again.rejected ?? "");
    });
  op.writes.forEach((write, i) => writeNotes(w, write, i));
  if (through) w.field(THROUGH, () => w.number(through));
  if (!isSameCursor(confirmed, START)) w.field(CONFIRMED, () => writeCursor(w, confirmed));
  for (const { child, slot, parent, at } of op.ties ?? [])
    w.field(TIE, () => writeCursor(writeAddress(writeAddress(w, child).number(slot), parent), at));
  if (transfer)
    w.field(TRANSFER, () =>
      w.text(transfer.to).flag(!!transfer.cutOff).list(transfer.after, writeText),
    );
}

function writeNotes(w: Writer, write: SlotWrite, index: number) {
  const { increment, fill, guessed, returned, presumed } = write;
  if (increment) w.field(INCREMENT, () => w.number(index));
  if (fill) w.field(FILL, () => w.number(index));
  if (guessed || returned || presumed)
    w.field(ITEMS, () =>
      w
        .number(index)
        .list(guessed ?? [], writeText)
        .list(returned ?? [], writeText)
        .list(presumed ?? [], writeText),
    );
}

function writeException(w: Writer, { record, slot, cursor }: Exception) {
  writeCursor(writeKey(w, record).number(slot), cursor).flag(!cursor);
}

function writeBase(w: Writer, base: Diff | undefined): void {
  if (!base) w.number(NO_BASE);
  else if (base.length === 1) w.number(WHOLE).value(base[0]);
  else w.number(SPLICE).number(base[1]).number(base[2]).value(base[0]);
}

export function skipBase(r: Reader): void {
  const form = r.number();
  if (form > SPLICE) throw new ProtocolError(`no base has form ${form}`);
  for (let counts = form === SPLICE ? 2 : 0; counts > 0; counts--) r.number();
  if (form !== NO_BASE) r.skipValue();
}

/** Its values stay encoded. */
export function decodeLoggedEdit(body: Uint8Array): { time: number; ops: LoggedOp[] } {
  const r = new Reader(body, 0, true);
  readCursor(r);
  return { time: r.number(), ops: r.list(readLoggedOp) };
}

function readLoggedOp(r: Reader): LoggedOp {
  const flags = r.number();
  const table = r.number();
  const id = r.text();
  const details = r.bytes();
  const writes = r.list(() => {
    const write = { slot: r.number(), value: r.value(), fill: false };
    skipBase(r);
    return write;
  });
  const op: LoggedOp = { table, id, home: "", create: !!(flags & CREATE), writes, key: undefined };
  r.fields(details, (tag, field) => {
    if (tag === HOME) op.home = field.restAsText();
    else if (tag === MINE) (op.mine ??= []).push({ writer: field.number(), seq: field.number() });
    else if (tag === AGAIN) op.key = readOpKey(field);
    else if (tag === FILL) writes[field.number()].fill = true;
  });
  return op;
}
