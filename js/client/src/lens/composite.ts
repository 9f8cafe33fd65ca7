// A composite is a collection whose records are not one table's: they are the items of arrays, or
// those of several tables, or implied by references. It is worked out from the documents of its
// sources, so nothing is stored for it. edit/composite.ts writes to one.

import { entry, equal, valueAt } from "../data.js";
import { identify } from "../expr/index.js";
import type { Slot, Type, Value } from "./catalog.js";
import { MAX_OPS, type Fields, type StoredRecord, type View } from "./record.js";
import type { Shape, ShapeField } from "./shape.js";

/** The path of the one field of a source of items. */
export const ITEMS = "items";

/** One record of a composite. */
export interface Row {
  view: View;
  /** The stored record that it is, or is an item of. */
  source: Shape;
  record: string;
  /** Of an item. */
  index: number;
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
    for (const path of [parent, position]) if (path) types[path] = { kind: "json" };
    const field = ([path, type]: [string, Type]) => ({ path, keys: [path], def: { type } });
    const fields = kind === "items" ? Object.entries(types).map(field) : first.fields;
    const shape = { ...first, name, fields: fields as ShapeField[], sources, referrers };
    return { ...shape, link: undefined, parent: undefined, part: undefined, readsOthers: true };
  });
}

/** An id that was made from an item's content is unique only within its array. */
export const isDerived = (id: string) => id.lastIndexOf("~") === 0;

/** Returns the objects of an array, each with an id of its own. */
export const keyed = (array: unknown) => identify([array ?? []]) as (Fields & { id: string })[];

/** Returns the rows that one document of a source gives, under their own ids. */
export function rowsOf(source: Shape, record: string, view: View): Row[] {
  const taken = new Set<string>();
  const { kind, parent, position } = source.source!;
  if (kind !== "items") return [{ view, source, record, index: 0 }];
  const names = Object.keys(source.fields[0].def.type.of!.fields!);
  const rows = keyed(view.fields[ITEMS]).map((item, index): Row => {
    const fields: Fields = { id: "", [parent!]: record };
    for (const name of names) fields[name] = (valueAt(item, [name]) as Value) ?? null;
    let id = isDerived(item.id) ? record + item.id : item.id;
    // An item that has moved away and back has its row's id, which a newcomer can derive again.
    while (taken.has(id)) id += "+";
    taken.add((fields.id = id));
    if (position) fields[position] = index;
    return { view: { fields, untranslated: [], standIns: [] }, source, record, index };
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
  marks(written: Slot, slot: Slot): boolean;
}

/**
 * Returns what an entity shows for the sake of a record that refers to it by a slot, if it is missing or was
 * deleted before that. An old app cannot know that a customer was deleted, and its new order must have one.
 */
function implied(space: Documents, source: Shape, id: string, by: StoredRecord, slot: Slot) {
  const { born = 0, deleted, deletion, cells = [] } = space.record(source, id) ?? {};
  const isLater = (position = 0) => !!deletion && position > deletion.position;
  const shows =
    (!born && !deleted) ||
    isLater(Math.floor(by.born / MAX_OPS)) ||
    isLater(by.arrived) ||
    by.cells.some((cell) => isLater(cell.position) && space.marks(cell.slot, slot));
  // Even a missing one may have pending writes, on which the next would be based.
  return shows && space.documentOf(source, id, { born: born || 1, deleted: false, cells });
}

/** Returns the records of a composite by id. One whose id is taken adds its place: "7@relations". */
export function compose({ sources, referrers }: Shape, space: Documents): Map<string, Row> {
  const all = sources!.flatMap((s) => [...space.ids(s)].flatMap((id) => space.rows(s, id)));
  const born = ({ source, record }: Row) => space.record(source, record)!.born;
  all.sort((a, b) => born(a) - born(b)); // of two rows with one id, that of the older record keeps it
  const items = sources![0].source!.kind === "items";
  const idOf = (row: Row) => row.view.fields.id as string;
  const derived = (row: Row) =>
    items && idOf(row).startsWith(row.record) && isDerived(idOf(row).slice(row.record.length));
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
    if (id !== idOf(row)) row = { ...row, view: { ...view, fields: { ...view.fields, id } } };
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
        if (view) rows.set(record, { view, source, record, index: 0 });
      }
    }
  }
  return rows;
}

/**
 * Returns the one item in which the two sides of a conflict over an array differ, with those of its fields.
 * There is none if they differ in more, or if a side lacks it.
 */
export function contestedItem(source: Shape, record: string, ...sides: Fields[]) {
  const [lost, won] = sides.map((fields) =>
    rowsOf(source, record, { fields, untranslated: [], standIns: [] }).map((r) => r.view.fields),
  );
  const [i, other] = lost.flatMap((row, i) => (equal(row, won[i]) ? [] : i));
  if (i === undefined || other || lost.length !== won.length || lost[i].id !== won[i].id) return;
  const fields = Object.keys(lost[i]).filter((name) => !equal(lost[i][name], won[i][name]));
  const pick = (row: Fields) => Object.fromEntries(fields.map((name) => [name, row[name]]));
  return {
    id: lost[i].id as string,
    fields: fields.sort(),
    lost: pick(lost[i]),
    won: pick(won[i]),
  };
}
