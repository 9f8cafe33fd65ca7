// Ops and conflicts in words that people can read.

import { equal, put, valueAt, withLazy } from "../base/data.js";
import { DELETED, HIDDEN, kindOf, makeCell, NOBODY, rowsOf, STRAY } from "../lens/index.js";
import type {
  Fields,
  Op,
  Shape,
  Side,
  Slot,
  SlotValue,
  Translator,
  Value,
  View,
} from "../lens/index.js";
import { CHOSEN, at, rowId, strip } from "../lens/items/index.js";
import { sideCells } from "../replica/lay.js";
import { FIRST_PENDING_POSITION } from "../replica/pending.js";
import type { StoredConflict } from "../store/layout.js";
import type { SpaceView } from "./space-view.js";
import type { ConflictSide, NamedOp } from "./types.js";

type Described = Pick<Op, "table" | "id" | "create" | "writes" | "move" | "transfer">;

/** Returns an op as its writer named it. The move of an item is an update of its row, and a settlement is one that sets nothing. */
export function describe(translator: Translator, version: number, op: Described): NamedOp {
  const values = new Map(
    op.writes.map(({ slot, value }) => [slot, strip(translator.nodes.get(slot)?.def.type, value)]),
  );
  return (
    describeMove(translator, version, op) ?? name(translator.writerOf(version, op)!, op, values)
  );
}

function describeMove(
  translator: Translator,
  version: number,
  { table, id, move }: Described,
): NamedOp | undefined {
  const holdsRows = ({ source, fields }: Shape) =>
    source?.kind === "items" && translator.marks(move!.slot, fields[0].slot);
  const source = move && translator.shape(version, table)?.siblings.find(holdsRows)?.source;
  if (!source) return undefined;
  const row = rowId(id, (at(move.value, CHOSEN) as string | null) ?? move.item);
  return {
    op: "update",
    collection: source.collection,
    id: row,
    set: { [source.parent!]: move.to.id },
  };
}

/** Returns what an op would set in the view's version, or nothing if that has no such table. */
export function translate(view: SpaceView, version: number, op: Op): NamedOp[] {
  const { reader } = view.lenses;
  const record = view.record(op.table, op.id);
  const stamp = { ...NOBODY, position: FIRST_PENDING_POSITION, version };
  const cells = [
    ...record.cells,
    ...op.writes.map(({ slot, value, fill }) => makeCell(stamp, slot, value, fill)),
  ];
  const shape = reader.showing(
    view.lenses.version,
    op.table,
    op.id,
    cells,
    op.writes.map(({ slot }) => slot),
    view,
  );
  if (!shape) return [];
  const { fields } = reader.view(shape, op.id, { ...record, cells }, view);
  const values = new Map(op.writes.map(({ slot, value }) => [slot, value]));
  for (const { slot, keys } of shape.fields)
    if (op.writes.some((write) => reader.marks(write.slot, slot)))
      values.set(slot, valueAt(fields, keys) as Value);
  return [describeMove(reader, view.lenses.version, op) ?? name(shape, op, values)];
}

function name(shape: Shape, op: Described, values: Map<number, Value>): NamedOp {
  const named: Fields = { op: kindOf(op), collection: shape.name, id: op.id };
  if (op.transfer) named.to = op.transfer.to;
  if (!values.has(DELETED)) named.set = {};
  for (const [slot, value] of values) {
    const field = shape.bySlot.get(slot);
    // A list's link and order are the op's `parent` and `position`.
    if (field && !field.node.condition)
      put(
        named,
        shape.fields.includes(field) || field.hidden ? ["set", ...field.keys] : field.keys,
        value,
      );
  }
  return named as unknown as NamedOp;
}

/** A conflict as some version sees it. */
export interface NamedConflict {
  kind: "overwrite" | "delete";
  collection: string;
  id: string;
  record?: string;
  fields: string[];
  lost: ConflictSide;
  won: ConflictSide;
  work?: NamedOp[];
  rejected?: boolean;
  /** Returns what the fields show now, if that is not the winner's `set`. It costs as much as a side does. */
  current(): Fields | undefined;
}

/** Returns a conflict as the view's version sees it, or nothing if that has no such table. */
export function describeConflict(
  view: SpaceView,
  conflict: StoredConflict,
): NamedConflict | undefined {
  const { reader, version } = view.lenses;
  const { table, id, kind, item, lost, won } = conflict;
  const record = view.record(table, id);
  const slots = [...lost.sets, ...won.sets].map(({ slot }) => slot);
  const shape = reader.showing(version, table, id, record.cells, slots, view);
  if (!shape) return undefined;
  const fields = shape.fields.filter(({ slot }) =>
    slots.some((written) => reader.marks(written, slot)),
  );
  const holdsRows = shape.source?.kind === "items";
  const withSide = (side: Side) => ({
    ...record,
    cells: [...record.cells, ...sideCells(reader, record.cells, side.sets, !!item, side.stamp)],
  });
  const kept = (side: Side) => reader.view(shape, id, withSide(side), view);
  // The leader keeps only the part that clashed, and the writer's version may have just the whole.
  const asWritten = (side: Side, set: SlotValue): SlotValue => {
    const slot = !item && wholeOf(reader, table, side.stamp.version, set.slot);
    return slot ? { slot, value: reader.slotValue(slot, withSide(side).cells) } : set;
  };
  const nameSide = (side: Side, set: () => Fields): ConflictSide => {
    const sets = side.sets.filter(({ slot }) => slot !== DELETED);
    const isValue = ({ slot }: SlotValue) =>
      !shape.list || (slot !== shape.list.order && slot !== shape.link!.slot);
    const written = sets.find(isValue) ?? sets[0] ?? { slot: 0, value: null };
    const write = reader.write(side.stamp, asWritten(side, written));
    if (side.omitted) return { ...write, value: null, set: {}, omitted: true };
    // Many small conflicts may be about one large value, so it is put together only when it is asked for.
    return sets.length > 0 || kind !== HIDDEN || item
      ? withLazy(write, "set", set)
      : { ...write, set: {} };
  };
  const asItIs: Side = { stamp: won.stamp, sets: [] };
  const isDelete = kind === HIDDEN && (!item || holdsRows);
  const hasWinningValue = !isDelete && kind !== STRAY && !won.omitted && record.born > 0;
  const bothSides = (setOf: (side: Side) => Fields) => {
    const sides = { lost: nameSide(lost, () => setOf(lost)), won: nameSide(won, () => setOf(won)) };
    const current = () => {
      const now = hasWinningValue ? setOf(asItIs) : undefined;
      return now && !equal(now, sides.won.set) ? now : undefined;
    };
    return { ...sides, current };
  };
  const pick = (side: Side) => {
    const { fields: all } = kept(side);
    const set = {};
    for (const { keys } of fields) put(set, keys, valueAt(all, keys));
    return set;
  };
  const named: NamedConflict = {
    kind: isDelete ? "delete" : "overwrite",
    collection: shape.name,
    id,
    fields: fields.map(({ path }) => path),
    ...bothSides(pick),
    ...(kind === STRAY && { rejected: true }),
  };
  if (isDelete)
    Object.assign(named, {
      work: describeWork(reader, conflict, (set) => asWritten(lost, set)),
      rejected: !!conflict.unapplied,
    });
  if (!shape.source) return named;
  const placeIn = (holder: Shape) => ({
    record: id,
    collection: holder.source?.collection ?? holder.name,
    id: holder.source ? idInUnion(view, holder, id) : id,
  });
  if (!holdsRows) return { ...named, ...placeIn(shape) };
  if (!item) {
    // No one row could say what a whole array has lost, so the rows count as a field of the record that holds them.
    const holder = reader.showing(version, table, id, record.cells, [], view)!;
    if (holder.source?.kind === "items") return { ...named, record: id };
    const rows = shape.source.collection;
    const whole = (side: Side) => ({ [rows]: kept(side).fields.items! });
    return { ...named, ...placeIn(holder), fields: [rows], ...bothSides(whole) };
  }
  const row = contestedRow(shape, id, item, kept(lost), kept(won));
  return {
    ...named,
    ...bothSides((side) => row.setIn(kept(side))),
    record: id,
    collection: shape.source.collection,
    id: row.id,
    fields: lost.omitted ? [] : row.fields,
  };
}

/** Returns the slot of a version that a write to another sets, unless the version has that other. */
function wholeOf(reader: Translator, table: Slot, version: number, slot: Slot): Slot | undefined {
  const fields = reader.shape(version, table)?.siblings.flatMap((each) => each.fields) ?? [];
  if (fields.some((field) => field.slot === slot)) return undefined;
  return fields.find((field) => reader.marks(slot, field.slot))?.slot;
}

function describeWork(
  reader: Translator,
  conflict: StoredConflict,
  asWritten: (set: SlotValue) => SlotValue,
): NamedOp[] {
  const { table, id } = conflict.below ?? conflict;
  const { stamp, sets } = conflict.lost;
  const writes = sets
    .filter(({ slot }) => slot !== DELETED && !conflict.lost.omitted)
    .map(asWritten);
  return reader.shape(stamp.version, table)
    ? [describe(reader, stamp.version, { table, id, writes })]
    : [];
}

/** The oldest record that has an id keeps it, and each of the others adds its source. */
function idInUnion(view: SpaceView, source: Shape, id: string): string {
  const born = ({ slot }: Shape) => view.record(slot, id).born || Infinity;
  const isOlder = (other: Shape) =>
    other.source?.collection === source.source!.collection && born(other) < born(source);
  return view.lenses.shapes.some(isOlder) ? `${id}@${source.name.split(".")[1]}` : id;
}

/** Returns the row that a conflict is about, and the fields in which its two sides differ. */
function contestedRow(source: Shape, record: string, item: string, ...sides: View[]) {
  const rowIn = (side: View) =>
    rowsOf(source, record, side).find((row) => row.item === item)?.view.fields;
  const [lost, won] = sides.map(rowIn);
  const { parent, position } = source.source!;
  const isPlace = (name: string) => !won && (name === parent || name === position);
  const fields = Object.keys(lost ?? {}).filter(
    (name) => name !== "id" && !isPlace(name) && !equal(lost![name], won?.[name] ?? null),
  );
  const pick = (row?: Fields) =>
    Object.fromEntries(row ? fields.map((name) => [name, row[name]]) : []);
  return {
    id: ((lost ?? won)?.id as string | undefined) ?? rowId(record, item),
    fields: fields.sort(),
    setIn: (side: View) => pick(rowIn(side)),
  };
}
