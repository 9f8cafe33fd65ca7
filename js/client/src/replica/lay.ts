// Showing one pending op on top of a record. Nothing here merges, or finds a conflict: the leader may decide otherwise, and the
// device then shows what the log says. So any SDK may improve on this.

import { addTo, entry, equal } from "../base/data.js";
import { toJson } from "../expr/index.js";
import {
  applyDiff,
  DELETED,
  fold,
  holds,
  isDeleted,
  lastCell,
  makeCell,
  makeDiff,
  MAX_OPS,
  MAX_SLOTS,
  meets,
  NO_RECORDS,
  prune,
  Reading,
} from "../lens/index.js";
import type {
  Cell,
  SlotNode,
  SlotValue,
  SlotWrite,
  Stamp,
  StoredRecord,
  Translator,
} from "../lens/index.js";
import type { Entry, Type, Value, Version } from "../lens/index.js";
import { at, idOf, idsOf, insert, isCut, isList, lay, listOf } from "../lens/items/index.js";
import { typeAt, withMember, type Item } from "../lens/items/index.js";
import { besideOthers, onOtherTabs } from "./lay-merged.js";
import type { PendingOp } from "./pending.js";

const bases = new WeakMap<SlotWrite, Value>();

/** Returns the value that was on show to the author of a write. It is always the same object. */
export const baseOf = (write: SlotWrite): Value =>
  entry(bases, write, () => applyDiff(write.base!, write.value));

/** Reports whether a write can show as a difference from a sum, or from a set or a list of plain values. */
export function isDifference(
  reader: Translator,
  { slot, base, value, increment }: SlotWrite,
  version: number,
): boolean {
  const rule = base && value !== null ? reader.rules.of(slot, version) : undefined;
  return !!increment || (!!rule && rule !== "text" && !isCut(reader.nodes.get(slot)!.def.type));
}

/**
 * Lays an op on a record, in place. An array shows item by item. A change to a sum or a set shows as a difference.
 * Anything else shows as it was written, beside any changes that it plainly leaves alone. `author` is the device's.
 */
export function layOp(
  reader: Translator,
  record: StoredRecord,
  part: PendingOp,
  author = "",
  catalog: readonly Entry[] = [],
): void {
  const { op, stamp } = part;
  const { cells } = record;
  let { writes } = op;
  if (op.create && record.born) {
    writes = reader.formulas.createAgain(cells, writes);
    if (!lastCell(record, DELETED))
      writes = writes.map((w) => asAddition(reader, w, stamp.version));
  }
  if (op.create) record.born ||= stamp.position * MAX_OPS + part.index;
  for (const write of writes) {
    const node = reader.nodes.get(write.slot);
    const differs = node && isDifference(reader, write, stamp.version);
    if (differs && standsAsTyped(reader, catalog, write, cells)) {
      cells.push(makeCell(stamp, write.slot, write.value));
      continue;
    }
    const finer = differs && addedInFinerForm(reader, node, write, stamp, cells);
    if (finer) {
      cells.push(finer);
      continue;
    }
    let { value } = write;
    if (node && write.base) {
      value =
        differs || isCut(node.def.type)
          ? laid(reader, node, write, stamp, cells)
          : besideOthers(
              reader,
              node,
              baseOf(write),
              op.again ? { value } : onOtherTabs(reader, write, part, cells, author),
              stamp,
              cells,
            );
    }
    cells.push(makeCell(stamp, write.slot, value, write.fill));
  }
  if (op.shows)
    cells.push(...sideCells(reader, cells, op.shows, !!op.settle!.conflict.item, stamp));
  if (op.move) layMove(reader, cells, part);
  prune(reader.nodes, cells);
}

/**
 * Reports whether a figure may have been typed over one that only a wrong lens showed, and is one that the server then lets stand.
 * That is the true figure, or one whose difference would take the sum below zero.
 */
function standsAsTyped(
  reader: Translator,
  catalog: readonly Entry[],
  write: SlotWrite,
  cells: Cell[],
): boolean {
  const { slot, value, increment, revision = 0 } = write;
  if (typeof value !== "number" || increment) return false;
  const isOfSum = ({ number }: Version) =>
    [...reader.nodes.get(slot)!.marks].some((form) => Math.floor(form / MAX_SLOTS) === number);
  const amends = ({ kind, version }: Entry) => kind !== "publish" && version && isOfSum(version);
  if (!catalog.slice(revision).some(amends)) return false;
  const present = reader.slotValue(slot, cells);
  if (typeof present !== "number") return false;
  const overdraws = Math.min(present, value) >= 0 && present + value - Number(baseOf(write)) < 0;
  return present === value || overdraws;
}

/** Reports whether a create, whose author had no copy, meets a live record on another side of a partition. */
export function crosses(
  reader: Translator,
  record: StoredRecord,
  { op, stamp }: PendingOp,
): boolean {
  if (!op.create || !record.born || isDeleted(record) || op.writes.some(({ base }) => base))
    return false;
  const alone = op.writes.map(({ slot, value, fill }) => makeCell(stamp, slot, value, fill));
  const sides = (reader.shape(stamp.version, op.table)?.siblings ?? []).filter(
    (shape) => !shape.part && !shape.list && meets(shape, op.id, alone, NO_RECORDS),
  );
  return sides.length > 0 && !sides.some((shape) => meets(shape, op.id, record.cells, NO_RECORDS));
}

/** Returns a write of a create that meets a record which its author had not seen. It adds its items and members, and removes none. */
function asAddition(reader: Translator, write: SlotWrite, version: number): SlotWrite {
  const node = reader.nodes.get(write.slot);
  const adds = node && (isCut(node.def.type) || reader.rules.of(write.slot, version) === "set");
  return adds && !write.base ? { ...write, base: makeDiff(null, write.value) } : write;
}

/**
 * Returns a cell that adds a write's difference to another form of its sum, if its own slot would lose a remainder.
 * If that form would round to another figure, as it may beyond zero, the cell sets both, as the server's will.
 */
function addedInFinerForm(
  reader: Translator,
  node: SlotNode,
  write: SlotWrite,
  stamp: Stamp,
  cells: Cell[],
): Cell | undefined {
  if (typeof write.value !== "number" || node.route.length === 0) return undefined;
  if (!reader.isWritten(node.slot, cells)) return undefined;
  const convert = (from: number, value: Value, to: number) =>
    reader.slotValue(to, [makeCell(stamp, from, value)]);
  const present = reader.slotValue(node.slot, cells);
  const total = Number(present) + write.value - Number(baseOf(write));
  const sets: SlotValue[] = [{ slot: node.slot, value: total }];
  for (const form of node.marks) {
    const had = reader.slotValue(form, cells);
    const [kept, base, value] = [present, baseOf(write), write.value].map((n) =>
      convert(node.slot, n, form),
    );
    if (typeof had !== "number" || reader.nodes.get(form)!.origin !== node.origin || had === kept)
      continue;
    const sum = had + Number(value) - Number(base);
    if (!holds(reader.nodes.get(form)!.def.type, sum)) continue;
    if (convert(form, sum, node.slot) === total) return makeCell(stamp, form, sum);
    sets.push({ slot: form, value: sum });
  }
  if (sets.length === 1 || !holds(node.def.type, total)) return undefined;
  sets.sort((a, b) => a.slot - b.slot);
  const { slot, value } = sets.shift()!;
  return makeCell(stamp, slot, value, false, { sets, untranslated: [] });
}

/** Returns the value of a slot once the difference that a write makes is laid on some cells. */
function laid(
  reader: Translator,
  node: SlotNode,
  write: SlotWrite,
  { version }: Pick<Stamp, "version">,
  cells: Cell[],
): Value {
  const isWritten = reader.isWritten(node.slot, cells);
  fold(reader.nodes, [{ node }], cells);
  const { def } = node;
  const base = baseOf(write);
  const { value } = write;
  // Neither a failure nor a formula is merged with, but the writes that the base had in it may have gone.
  const present = node.started && !isWritten ? write.start : node.value;
  if (node.untranslated || present === undefined) return value;
  if (isCut(def.type)) return layItems(def.type, write, present);
  if (equal(base, present)) return value;
  const rule = reader.rules.of(node.slot, version);
  if (rule !== "sum" && !write.increment) return withMembers(base, value, present, rule === "list");
  if (present === null && isWritten && !write.increment) return value; // a typed figure replaces a sum that has been cleared
  const total = Number(present) + (Number(value) - Number(base));
  return holds(def.type, total) ? total : value;
}

const layings = new WeakMap<SlotWrite, { present: Value; result: Value }>();

/**
 * Lays a write of items on the present ones, unless they are those that it last lay on. So when the log confirms the
 * front of a backlog, one comparison shows that the rest comes out as it did.
 */
function layItems(type: Type, write: SlotWrite, present: Value): Value {
  const last = layings.get(write);
  if (last && equal(last.present, present)) return last.result;
  const result = lay(type, baseOf(write), write.value, present);
  layings.set(write, { present, result });
  return result;
}

/** Returns, by its JSON, how many more times a value has each member than its base has. */
export function surplusOf(base: Value, value: Value): Map<string, number> {
  const surplus = new Map<string, number>();
  for (const [members, step] of [[value, 1] as const, [base, -1] as const])
    for (const name of listOf(members).map((member) => toJson(member))) addTo(surplus, name, step);
  for (const [name, count] of surplus) if (count === 0) surplus.delete(name);
  return surplus;
}

/** Makes in the present members the additions and removals by which a value differs from its base. */
function withMembers(base: Value, value: Value, present: Value, repeats: boolean): Value {
  const surplus = surplusOf(base, value);
  const take = (member: Value, sign: number) => {
    const name = toJson(member);
    const count = surplus.get(toJson(member)) ?? 0;
    return Math.sign(count) === sign && surplus.set(name, count - sign);
  };
  const kept = listOf(present).filter((member) => !take(member, -1));
  const isNew = (member: Value) => repeats || !kept.some((other) => equal(member, other));
  return [...kept, ...listOf(value).filter((member) => take(member, 1) && isNew(member))];
}

/** An item that arrives is put in every form of the array, so it shows with the values that other versions hold in it. */
function layMove(
  reader: Translator,
  cells: Cell[],
  { op, address, stamp, arrives }: PendingOp,
): void {
  const { slot, item, order } = op.move!;
  const forms = arrives
    ? op.carries!.filter((form) => reader.nodes.has(form.slot))
    : [{ slot, value: null }];
  const arrays = formsOf(
    reader,
    address.id,
    cells,
    forms.map((form) => form.slot),
  );
  const [first, ...sets] = forms.map((form, i) => ({
    slot: form.slot,
    value: arrives
      ? insert(arrays[i], form.value as Item, order)
      : listOf(arrays[i]).filter((each) => idOf(each) !== item),
  }));
  if (first)
    cells.push(
      makeCell(stamp, first.slot, first.value, false, sets[0] && { sets, untranslated: [] }),
    );
}

/** Reports whether a pending op may have put an item in its record. */
export const mayAdd = ({ op, arrives }: PendingOp, item: string): boolean =>
  arrives ||
  op.create ||
  !!op.settle ||
  op.writes.some((w) => !w.base || !idsOf(baseOf(w)).includes(item));

/** Returns what some slots hold, with their hidden ids. */
export function formsOf(
  reader: Translator,
  id: string,
  cells: readonly Cell[],
  slots: number[],
): Value[] {
  const shown = slots.map((slot) => ({ node: reader.nodes.get(slot)! }));
  fold(reader.nodes, shown, new Reading(reader.formulas, slots).started(id, cells, NO_RECORDS));
  return shown.map(({ node }) => node.value);
}

/** Returns the cells that, after a record's own, show it as one side of a conflict would have it. */
export function sideCells(
  reader: Translator,
  cells: readonly Cell[],
  sets: readonly SlotValue[],
  isItem: boolean,
  stamp: Stamp,
): Cell[] {
  const added: Cell[] = [];
  for (const { slot, value } of sets) {
    const node = reader.nodes.get(slot);
    const whole =
      isItem && node?.hasIds
        ? withPart(node.def.type, reader.slotValue(slot, [...cells, ...added]), value)
        : value;
    added.push(makeCell(stamp, slot, whole));
  }
  return added;
}

/** Returns a value with the items of another, which has only those of their fields that are in question. */
function withPart(type: Type | undefined, whole: Value, part: Value): Value {
  if (!type || typeof part !== "object" || part === null) return part;
  if (isList(type)) {
    const items = [...listOf(whole)] as Value[];
    const ids = idsOf(whole);
    for (const item of listOf(part)) {
      const i = ids.includes(idOf(item)) ? ids.indexOf(idOf(item)) : items.length;
      items[i] = withPart(type.of, items[i] ?? null, item);
    }
    return items;
  }
  if (type.kind !== "object" && !isCut(type)) return part;
  const result = { ...(whole as Item) };
  for (const name of Object.keys(part))
    withMember(result, name, withPart(typeAt(type, name), at(whole, name), at(part, name)));
  return result;
}
