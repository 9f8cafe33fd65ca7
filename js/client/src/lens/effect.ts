// Installing the log. The leader has merged each edit already, so this runs no lens and needs no catalog.

import type { Slot } from "./catalog.js";
import {
  MAX_OPS,
  nameOfOp,
  type Address,
  type ConflictId,
  type Numbered,
  type OpKey,
  type SlotValue,
} from "./op.js";
import { lastCell, makeCell, missingRecord, OVERWRITE } from "./record.js";
import type { Cell, Conflict, Side, Stamp, StoredRecord } from "./record.js";

/** Adds cells, and opens and closes conflicts. */
export const RESOLVE = 0;
/** Says that the op does nothing here, as when the record has it already. */
export const SKIP = 1;
/** Replaces the record with a whole one, which has moved here or has been repaired. */
export const PUT = 2;
/** Takes the record out of the space, because it has moved away or has expired. */
export const DROP = 3;
/** Mark the record as about to move, and as staying after all. */
export const [FREEZE, THAW] = [4, 5];
/** Drops the record, whose values are to be forgotten everywhere. With no id it names a field, and with no table a file. */
export const ERASE = 6;
/** Tells a device with a part that a held edit of its own may have been applied. */
export const RELEASE = 7;

/** A part of the leader's decision that differs from "each write becomes a cell as it was written". */
export interface Effect {
  /** One that this SDK does not know does nothing. */
  kind: number;
  /** The index of the op that had the effect. */
  op: number;
  /** It is unset for that op's own record. */
  record?: Address;
  /** The slots whose writes add no cell. */
  omitted?: Slot[];
  /** The slots whose writes conflict with the cell that they replace. */
  overwrote?: Slot[];
  /** They follow those of the writes. A cell or a conflict's side that has no position takes the op's stamp. */
  cells?: Cell[];
  closed?: ConflictId[];
  /** In a put, these are all the record's conflicts. */
  opened?: Conflict[];
  /** For the losers of conflicts that the space is about to lose. They have no values. */
  notices?: Conflict[];
  whole?: StoredRecord;
  /** Where the record of a put has come from, or that of a drop has gone. */
  space?: string;
}

/** As much of an op as installing it needs. */
export interface LoggedOp extends Address {
  create: boolean;
  writes: (SlotValue & { fill: boolean })[];
  /** It is set if an earlier edit had the op. */
  key?: OpKey;
  /** The edits of its device's other writers that it names. */
  mine?: Numbered[];
}

/** An applied edit in a log. Its stamp has the edit's writer and number. */
export interface LogEntry {
  stamp: Stamp;
  ops: LoggedOp[];
  /** In order of op. */
  effects: Effect[];
}

/** What an entry does to one record: an op with its first effect, or either alone. */
export interface Step {
  record: Address;
  op?: LoggedOp;
  /** The op's place in its edit. */
  index: number;
  effect: Effect;
  stamp: Stamp;
}

const AS_WRITTEN: Effect = { kind: RESOLVE, op: 0 };

export function stepsOf({ stamp: edit, ops, effects }: LogEntry): Step[] {
  const steps: Step[] = [];
  let next = 0;
  ops.forEach((op, index) => {
    const stamp = op.key || index > 0 ? { ...edit, op: op.key ?? { ...edit.op, index } } : edit;
    const effect =
      effects[next]?.op === index && !effects[next].record ? effects[next++] : AS_WRITTEN;
    if (effect.kind !== SKIP) steps.push({ record: op, op, index, effect, stamp });
    for (; effects[next]?.op === index; next++)
      steps.push({ record: effects[next].record ?? op, index, effect: effects[next], stamp });
  });
  for (const effect of effects.slice(next))
    if (effect.record) steps.push({ record: effect.record, index: 0, effect, stamp: edit });
  return steps;
}

/** Makes one step on its record, in place, and returns the conflicts that it opens. The caller prunes the cells. */
export function install(record: StoredRecord, step: Step): Conflict[] {
  const { kind, whole, opened = [] } = step.effect;
  if (kind === RESOLVE) return installResolved(record, step);
  if (kind === PUT) Object.assign(record, whole, { cells: [...whole!.cells] });
  if (kind === DROP || kind === ERASE) Object.assign(record, missingRecord());
  if (kind === FREEZE || kind === THAW) record.frozen = kind === FREEZE ? step.stamp.position : 0;
  return kind === PUT ? opened : [];
}

function installResolved(record: StoredRecord, { op, index, effect, stamp }: Step): Conflict[] {
  if (op?.create && !record.born) {
    record.born = stamp.position * MAX_OPS + index;
    record.home = op.home ?? "";
  }
  const opened = op && effect.overwrote ? overwrites(record, op, effect.overwrote, stamp) : [];
  for (const { slot, value, fill } of op?.writes ?? [])
    if (!effect.omitted?.includes(slot)) record.cells.push(makeCell(stamp, slot, value, fill));
  for (const cell of effect.cells ?? [])
    record.cells.push(
      cell.stamp.position ? cell : makeCell(stamp, cell.slot, cell.value, cell.fill, cell.wide),
    );
  const stamped = (side: Side) => (side.stamp.position ? side : { ...side, stamp });
  for (const c of effect.opened ?? [])
    opened.push({ ...c, lost: stamped(c.lost), won: stamped(c.won) });
  return opened;
}

/** Returns one conflict for each op whose cells in these slots are about to be replaced. */
function overwrites(record: StoredRecord, op: LoggedOp, slots: Slot[], stamp: Stamp): Conflict[] {
  const byLoser = new Map<string, Conflict>();
  for (const { slot, value } of op.writes) {
    const lost = slots.includes(slot) && lastCell(record, slot);
    if (!lost) continue;
    const name = nameOfOp(lost.stamp.op);
    const sides = { lost: { stamp: lost.stamp, sets: [] }, won: { stamp, sets: [] } };
    const conflict: Conflict = byLoser.get(name) ?? { kind: OVERWRITE, item: "", ...sides };
    conflict.lost.sets.push({ slot, value: lost.value });
    conflict.won.sets.push({ slot, value });
    conflict.digest = ((conflict.digest ?? 0) + digestOfSlot(slot)) >>> 0;
    byLoser.set(name, conflict);
  }
  return [...byLoser.values()];
}

/** Returns what a slot of the lost side adds to the digest of a conflict. */
function digestOfSlot(slot: Slot): number {
  const odd = 0x9e3779b1;
  const x = Math.imul(slot, odd);
  return Math.imul(x ^ (x >>> 15), odd);
}
