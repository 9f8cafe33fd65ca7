// Records and conflicts as bytes. A record rests on the device in the form that it travels in, so a
// download is stored without being decoded.

import { makeCell, missingRecord, NOBODY } from "../lens/index.js";
import type { Cell, Conflict, Side, Slot, SlotValue, Stamp, StoredRecord } from "../lens/index.js";
import { decoded, Reader, Writer } from "./codec.js";
import { readAddress, readKey, readOpKey, writeOpKey } from "./names.js";

/** The tags of the details of a record, of a cell, and of a conflict. */
const [HOME, ARRIVED, FROZEN, WRITERS, FIRST_BORN] = [1, 2, 3, 4, 5];
const [FILL, SET, FAILURE] = [1, 2, 3];
const [ITEM, BELOW, UNAPPLIED, LEFT_FOR, SETTLED, DIGEST] = [1, 2, 3, 4, 5, 6];

/** Catching up encodes thousands of records, and growing a new buffer for each would cost as much again. */
const recordWriter = new Writer();

export function encodeRecord(record: StoredRecord): Uint8Array {
  const { born, firstBorn, home, arrived, frozen, writers, cells } = record;
  const w = recordWriter.clear().number(born);
  w.sized(() => {
    if (home) w.number(HOME).text(home);
    if (arrived) w.field(ARRIVED, () => w.number(arrived));
    if (frozen) w.field(FROZEN, () => w.number(frozen));
    if (writers) w.number(WRITERS).bytes(writers);
    if (firstBorn) w.field(FIRST_BORN, () => w.number(firstBorn));
  });
  for (let start = 0, end = 1; start < cells.length; start = end++) {
    while (cells[end]?.stamp === cells[start].stamp) end++;
    writeStamp(w, cells[start].stamp).number(end - start);
    for (let i = start; i < end; i++) writeCell(w, cells[i]);
  }
  return w.lend();
}

/** Without a body, it returns a missing record. The values of a `lazy` one are only for `encodeRecord`. */
export function decodeRecord(body: Uint8Array | undefined, lazy = false): StoredRecord {
  return body?.length ? readRecord(new Reader(body, 0, lazy)) : missingRecord();
}

/** With `slots`, it leaves out the cells of all others. */
export function readRecord(r: Reader, slots?: ReadonlySet<Slot>): StoredRecord {
  const record = readHead(r);
  record.cells = readCells(r, slots);
  return record;
}

/** Returns a record without its cells. */
export function decodeHead(body: Uint8Array | undefined): StoredRecord {
  return body?.length ? readHead(new Reader(body)) : missingRecord();
}

function readHead(r: Reader): StoredRecord {
  const record = missingRecord();
  record.born = r.number();
  r.details((tag, field) => {
    if (tag === HOME) record.home = field.restAsText();
    else if (tag === ARRIVED) record.arrived = field.number();
    else if (tag === FROZEN) record.frozen = field.number();
    else if (tag === WRITERS) record.writers = field.rest();
    else if (tag === FIRST_BORN) record.firstBorn = field.number();
  });
  return record;
}

/** Reads all that is left. Consecutive cells of one op share their stamp. */
export function readCells(r: Reader, slots?: ReadonlySet<Slot>): Cell[] {
  const cells: Cell[] = [];
  while (r.more) {
    const stamp = readStamp(r);
    for (let n = r.number(); n > 0; n--) {
      const slot = r.number();
      if (slots && !slots.has(slot)) {
        r.skipValue();
        r.skipText();
        continue;
      }
      const cell = makeCell(stamp, slot, r.value());
      const size = r.number();
      if (size > 0) r.fields(r.bytes(size), (tag, field) => readCellDetail(cell, tag, field));
      cells.push(cell);
    }
  }
  return cells;
}

function readCellDetail(cell: Cell, tag: number, r: Reader): void {
  if (tag === FILL) cell.fill = true;
  if (tag !== SET && tag !== FAILURE) return;
  cell.wide ??= { sets: [], untranslated: [] };
  if (tag === SET) cell.wide.sets.push(readSet(r));
  else cell.wide.untranslated.push({ slot: r.number(), offer: r.list(readSet) });
}

function writeCell(w: Writer, cell: Cell): void {
  writeSet(w, cell);
  if (!cell.fill && !cell.wide) return void w.number(0);
  w.sized(() => {
    if (cell.fill) w.number(FILL).number(0);
    for (const set of cell.wide?.sets ?? []) w.field(SET, () => writeSet(w, set));
    for (const { slot, offer } of cell.wide?.untranslated ?? [])
      w.field(FAILURE, () => w.number(slot).list(offer, writeSet));
  });
}

const readSet = (r: Reader): SlotValue => ({ slot: r.number(), value: r.value() });

const writeSet = (w: Writer, { slot, value }: SlotValue) => w.number(slot).value(value);

/** A stamp with no position is a single 0. */
function readStamp(r: Reader): Stamp {
  const position = r.number();
  if (position === 0) return NOBODY;
  return {
    epoch: r.number(),
    position,
    version: r.number(),
    subject: r.text(),
    author: r.text(),
    op: readOpKey(r),
    time: r.number(),
  };
}

function writeStamp(w: Writer, { position, epoch, version, subject, author, op, time }: Stamp) {
  if (position === 0) return w.number(0);
  w.number(position).number(epoch).number(version).text(subject).text(author);
  return writeOpKey(w, op).number(time);
}

export function readConflict(r: Reader): Conflict {
  const conflict: Conflict = { kind: r.number(), lost: readSide(r), won: readSide(r), item: "" };
  r.details((tag, field) => {
    if (tag === ITEM) conflict.item = field.restAsText();
    else if (tag === BELOW) conflict.below = readKey(field);
    else if (tag === UNAPPLIED) conflict.unapplied = true;
    else if (tag === SETTLED) conflict.settled = true;
    else if (tag === DIGEST) conflict.digest = field.number();
    else if (tag === LEFT_FOR) conflict.leftFor = readAddress(field);
  });
  return conflict;
}

const readSide = (r: Reader): Side => ({
  stamp: readStamp(r),
  sets: r.list(readSet),
  omitted: r.flag(),
});

/** Returns a conflict that a lazy reader gave, with its values in their ordinary form. */
export function decodedConflict(conflict: Conflict): Conflict {
  const side = (of: Side) => ({
    ...of,
    sets: of.sets.map(({ slot, value }) => ({ slot, value: decoded(value) })),
  });
  return { ...conflict, lost: side(conflict.lost), won: side(conflict.won) };
}
