// A composite is a collection whose records are not one table's: they are the items of arrays, or
// those of several tables, or implied by references. It is worked out from the documents of its
// sources, so nothing is stored for it. edit/composite.ts writes to one.

import { entry, valueAt } from "../base/data.js";
import type { Slot, Type } from "./catalog.js";
import { at, idsOf, isLocal, listOf, rowId } from "./items/index.js";
import { DELETED } from "./op.js";
import { createdAt, isDeleted, lastCell, missingRecord, type Cell, type Fields } from "./record.js";
import type { StoredRecord, View } from "./record.js";
import type { Shape, ShapeField } from "./shape.js";

/** The path of the one field of a source of items. */
export const ITEMS = "items";

/** One record of a composite. */
export interface Row {
  view: Pick<View, "fields" | "untranslated">;
  /** The document that it is, or is an item of. */
  holder: View;
  /** The stored record that it is, or is an item of. */
  source: Shape;
  record: string;
  /** The place and the hidden id of an item. */
  index: number;
  item: string;
}

/** Returns a shape for each composite, which has its fields and no records of its own. */
export function compileComposites(shapes: Shape[]): Shape[] {
  const groups = new Map<string, Shape[]>();
  for (const shape of shapes) {
    if (shape.source) entry(groups, shape.source.collection, () => []).push(shape);
  }
  return Array.from(groups, ([name, sources]) => {
    const [first] = sources;
    const { kind, parent, position } = first.source!;
    const refers = ({ refs, list }: Shape) => !list && refs?.some((r) => r.table === first.slot);
    const referrers = kind === "entity" ? shapes.filter(refers) : [];
    const types: Record<string, Type> = { ...first.fields[0]?.def.type.of?.fields };
    if (parent) types[parent] = { kind: "string" };
    if (position) types[position] = { kind: "int" };
    const field = ([path, type]: [string, Type]) => ({ path, keys: [path], def: { type } });
    const fields = kind === "items" ? Object.entries(types).map(field) : first.fields;
    const shape = { ...first, name, fields: fields as ShapeField[], sources, referrers };
    return { ...shape, link: undefined, parent: undefined, part: undefined, readsOthers: true };
  });
}

/** Returns the rows that one document of a source gives, under their own ids. */
export function rowsOf(source: Shape, record: string, view: View): Row[] {
  const taken = new Set<string>();
  const { kind, parent, position } = source.source!;
  if (kind !== "items") return [{ view, holder: view, source, record, index: 0, item: "" }];
  const names = Object.keys(source.fields[0].def.type.of!.fields!);
  const hiddenIds = idsOf(view.withIds?.get(source.fields[0].slot));
  const rows = listOf(view.fields[ITEMS]).map((item, index): Row => {
    const fields: Fields = { id: "", [parent!]: record };
    for (const name of names) fields[name] = at(item, name);
    let id = rowId(record, (item.id as string | undefined) ?? hiddenIds[index]);
    // An item that has moved away and back has its row's id, which a newcomer can derive again.
    while (taken.has(id)) id += "+";
    taken.add((fields.id = id));
    if (position) fields[position] = index;
    return {
      view: { fields, untranslated: [] },
      holder: view,
      source,
      record,
      index,
      item: hiddenIds[index],
    };
  });
  for (const { field, written } of view.untranslated) {
    const [, index, ...path] = field.split(".");
    rows[Number(index)]?.view.untranslated.push({ field: path.join("."), written });
  }
  return rows;
}

/** What working out a composite needs to know of a space. */
export interface Documents {
  ids(shape: Shape): Iterable<string>;
  record(shape: Shape, id: string): StoredRecord | undefined;
  rows(source: Shape, id: string): Row[];
  document(shape: Shape, id: string): View | undefined;
  /** Returns the document that an id would have with another record. */
  documentOf(shape: Shape, id: string, record: StoredRecord): View | undefined;
  /** Reports whether a cell sets a slot, directly or through lenses. */
  sets(cell: Cell, slot: Slot): boolean;
}

/**
 * Returns what an entity shows for the sake of a record that refers to it by a slot, if it is missing or was
 * deleted before that. An old app cannot know that a customer was deleted, and its new order must have one.
 */
function implied(space: Documents, source: Shape, id: string, by: StoredRecord, slot: Slot) {
  const entity = space.record(source, id) ?? missingRecord();
  const deletion = isDeleted(entity) ? lastCell(entity, DELETED)!.stamp.position : undefined;
  const isLater = (position: number) => position > (deletion ?? Infinity);
  const shows =
    (!entity.born && deletion === undefined) ||
    isLater(Math.max(createdAt(by), by.arrived)) ||
    by.cells.some((cell) => isLater(cell.stamp.position) && space.sets(cell, slot));
  // Even a missing one may have pending writes, on which the next would be based.
  const cells = entity.cells.filter((cell) => cell.slot !== DELETED);
  return shows && space.documentOf(source, id, { ...entity, born: entity.born || 1, cells });
}

/** Returns the records of a composite by id. One whose id is taken adds its place: "7@relations". */
export function compose({ sources, referrers }: Shape, space: Documents): Map<string, Row> {
  const all = sources!.flatMap((s) => [...space.ids(s)].flatMap((id) => space.rows(s, id)));
  const born = ({ source, record }: Row) => space.record(source, record)!.born;
  all.sort((a, b) => born(a) - born(b)); // of two rows with one id, that of the older record keeps it
  const items = sources![0].source!.kind === "items";
  const idOf = (row: Row) => row.view.fields.id as string;
  const derived = (row: Row) =>
    items && idOf(row).startsWith(row.record) && isLocal(idOf(row).slice(row.record.length));
  const rows = new Map(all.filter(derived).map((row) => [idOf(row), row]));
  // Nothing says which of two items had an id first, so neither keeps it.
  const uses = new Map<string, number>();
  for (const row of items ? all : []) uses.set(idOf(row), (uses.get(idOf(row)) ?? 0) + 1);
  for (let row of all) {
    if (derived(row)) continue;
    const { source, record, view } = row;
    const mark = `@${items ? record : source.name.split(".")[1]}`;
    // It does so even while it is deleted.
    const isOlder = (other: Shape) => (space.record(other, record)?.born || Infinity) < born(row);
    let id = idOf(row) + (sources!.some(isOlder) || uses.get(idOf(row))! > 1 ? mark : "");
    while (rows.has(id)) id += mark;
    if (id !== idOf(row))
      row = { ...row, view: { untranslated: view.untranslated, fields: { ...view.fields, id } } };
    rows.set(idOf(row), row);
  }
  const [source] = sources!;
  for (const shape of referrers!) {
    const refs = shape.refs!.filter(({ table }) => table === source.slot);
    for (const id of space.ids(shape)) {
      for (const { slot } of refs) {
        const record = valueAt(space.document(shape, id)?.fields, shape.bySlot.get(slot)!.keys);
        if (!record || typeof record !== "string" || rows.has(record)) continue;
        const view = implied(space, source, record, space.record(shape, id)!, slot);
        if (view) rows.set(record, { view, holder: view, source, record, index: 0, item: "" });
      }
    }
  }
  return rows;
}
