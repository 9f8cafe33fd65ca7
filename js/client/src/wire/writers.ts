// Which of the devices' ops a record holds. A copy that has moved or has been downloaded comes whole, so this is how a device
// knows whether to show an op that has no verdict.

import { entry } from "../base/data.js";
import { MAX_OPS } from "../lens/index.js";
import type { Cursor, LoggedOp, Numbered, OpKey, StoredRecord } from "../lens/index.js";
import { Reader, Writer } from "./codec.js";

/** How many entries a record keeps. */
const MAX_ENTRIES = 1024;

/** A writer's edits are decided in order, so the last one stands for them all. A repeated op may come at any time, and is listed by itself. */
interface Entry extends Numbered {
  /** The index of a repeated op plus 1, or else 0. */
  repeated: number;
}

const decodedEntries = new WeakMap<Uint8Array, Entry[]>();

function decode(bytes: Uint8Array): Entry[] {
  const entries: Entry[] = [];
  for (const r = new Reader(bytes); r.more;)
    entries.push({ writer: r.number(), seq: r.number(), repeated: r.number() });
  return entries;
}

const entriesOf = ({ writers }: StoredRecord) =>
  writers ? entry(decodedEntries, writers, () => decode(writers)) : [];

const repeats = (e: Entry, { writer, seq, index }: OpKey) =>
  e.writer === writer && e.seq === seq && e.repeated === index + 1;

/** Reports whether a record holds an op as a retry, from an admin, or from after a restore. */
export const hasRepeated = (record: StoredRecord, key: OpKey): boolean =>
  entriesOf(record).some((e) => repeats(e, key));

/** Reports whether a record has whatever effect an edit had on it, since it holds that or a later one of its writer. */
export const hasPassed = (record: StoredRecord, { writer, seq }: Numbered): boolean =>
  entriesOf(record).some((e) => e.writer === writer && !e.repeated && e.seq >= seq);

/** Reports whether a record may hold edits that it no longer lists. */
export const hasFullList = ({ writers }: StoredRecord): boolean =>
  !!writers && writers.length >= MAX_ENTRIES && decode(writers).length >= MAX_ENTRIES;

/** An entry with this for `repeated` has an epoch, and the last position at which the record was written there. */
const END_OF_EPOCH = MAX_OPS + 1;

const reaches = (record: StoredRecord, { epoch, position }: Cursor) =>
  entriesOf(record).some(
    (e) => e.repeated === END_OF_EPOCH && e.writer === epoch && e.seq >= position,
  );

/** Reports whether a record has been written in an epoch at or after a position, and so holds all that came before. */
export const holdsThrough = (record: StoredRecord, at: Cursor): boolean =>
  record.cells.some(({ stamp }) => stamp.epoch === at.epoch && stamp.position >= at.position) ||
  reaches(record, at);

/** Comes before a step of an epoch. If that is the record's first there, it lists how far the cells go in each other. */
export function noteEarlierEpochs(record: StoredRecord, epoch: number): void {
  if (record.cells.some(({ stamp }) => stamp.epoch === epoch)) return;
  for (const { stamp } of [...record.cells].sort((a, b) => b.stamp.position - a.stamp.position))
    if (!reaches(record, stamp))
      listOp(record, { writer: stamp.epoch, seq: stamp.position, index: MAX_OPS }, REPEAT);
}

const REPEAT = { key: { writer: 0, seq: 0, index: 0 } };

const listWriter = new Writer();

/** Lists an op that has been installed on a record. The other writers' edits that it names were before it in its device's queue. */
export function listOp(record: StoredRecord, key: OpKey, op: Pick<LoggedOp, "key" | "mine">): void {
  const own = { writer: key.writer, seq: key.seq, repeated: op.key ? key.index + 1 : 0 };
  const named = (op.mine ?? []).map(({ writer, seq }) => ({ writer, seq, repeated: 0 }));
  const entries = new Map<number | string, Entry>();
  for (const e of [own, ...named, ...(record.writers ? decode(record.writers) : [])]) {
    const name = e.repeated ? `${e.writer} ${e.seq} ${e.repeated}` : e.writer;
    if (e.seq >= (entries.get(name)?.seq ?? 0)) entries.set(name, e);
  }
  const w = listWriter.clear();
  for (const e of [...entries.values()].slice(0, MAX_ENTRIES))
    w.number(e.writer).number(e.seq).number(e.repeated);
  record.writers = w.lend();
}
