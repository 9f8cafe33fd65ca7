// Which of the devices' ops a record holds. A copy that has moved or has been downloaded comes whole, so this is how a device
// knows whether to show an op that has no verdict.

import { entry } from "../base/data.js";
import type { LoggedOp, Numbered, OpKey, StoredRecord } from "../lens/index.js";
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
  record.writers = w.finish();
}
