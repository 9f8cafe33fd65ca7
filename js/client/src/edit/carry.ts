// An item's hidden values go with it only within its own array, or between the lists of one kind. An app can drag it further: to
// another field, another item's array, or another key of a map. That is a removal and an addition, and the hidden values stay behind.
// So such a removal is marked, and becomes a conflict if the item had any.

import { equal, isPlain } from "../base/data.js";
import { kindOf, makeCell, NOBODY, setsOf, START } from "../lens/index.js";
import type { Cell, Shape, Slot, SlotValue, SlotWrite, Type, Value } from "../lens/index.js";
import { at, CHOSEN, idOf, listOf, strip, typeAt, type Item } from "../lens/items/index.js";
import { baseOf } from "../replica/lay.js";
import type { OwnOp } from "../store/layout.js";
import type { SpaceView } from "../view/space-view.js";

/** Marks, in place, each removal of an item whose texts the same edit gives to a new one. */
export function doubtRemovals(view: SpaceView, ops: readonly OwnOp[]): void {
  const { reader } = view.lenses;
  const added = new Set<string>();
  const removed: [texts: string, doubt: () => void][] = [];
  for (const op of ops) {
    const shape = view.shape(op.table)!;
    if (shape.list && (op.create || kindOf(op) === "delete")) {
      const { cells } = view.record(op.table, op.id);
      const texts = textsOf(
        shape.fields.map(({ slot, def }) => [def.type, reader.slotValue(slot, cells)]),
      );
      if (op.create) added.add(texts);
      else if (isOneValue(shape)) missed(op, hiddenSlots(view, shape, op.id));
      else removed.push([texts, () => missed(op, hiddenSlots(view, shape, op.id))]);
    }
    for (const write of op.writes) {
      const node = reader.nodes.get(write.slot);
      if (!node?.hasIds) continue;
      const values = [write.base ? baseOf(write) : null, write.value];
      const [before, after] = values.map((v, i) => {
        const shared = new Set(listOf(values[1 - i])); // most of a long array
        return itemsIn(
          node.def.type,
          Array.isArray(v) ? v.filter((item) => !shared.has(item as Item)) : v,
        );
      });
      for (const [id, texts] of after) if (!before.has(id)) added.add(texts);
      for (const [id, texts] of before) {
        if (after.has(id)) continue;
        view.recall.noteRemoval(op.id, id);
        if (!write.guessed?.includes(id))
          removed.push([texts, () => (write.guessed ??= []).push(id)]);
      }
    }
  }
  for (const [texts, doubt] of removed) if (texts && added.has(texts)) doubt();
}

/** Reports whether a write gives an entry of a map another key, although the entry has values that its author cannot see. */
export function losesHiddenEntry(view: SpaceView, cells: readonly Cell[], write: SlotWrite) {
  const node = view.lenses.reader.nodes.get(write.slot);
  if (node?.def.type.kind !== "map" || node.route.length === 0 || !write.base) return false;
  const [base, value] = [baseOf(write) ?? {}, write.value ?? {}];
  const only = (a: Value, b: Value) => Object.keys(a!).filter((key) => at(b, key) === null);
  const fresh = only(value, base);
  const shown = [{ slot: write.slot, value: base }];
  return only(base, value).some(
    (key) =>
      fresh.some((other) => equal(at(base, key), at(value, other))) &&
      hidden(view, [...node.marks], cells, shown, (map) => at(map, key)).length > 0,
  );
}

/** Reports whether a list shows as one plain value. Whoever clears that does not know that there is more to its entry. */
const isOneValue = ({ list }: Shape) => list!.form === "first" && list!.scalar;

/** Returns the slots in which an entry of a list has values that the app cannot see. */
export function hiddenSlots(view: SpaceView, shape: Shape, id: string): Slot[] {
  const { reader } = view.lenses;
  const { cells } = view.record(shape.slot, id);
  const others = cells.flatMap((cell) => (cell.fill ? [] : setsOf(cell).map(({ slot }) => slot)));
  return hidden(
    view,
    others.filter((slot) => reader.nodes.has(slot) && !shape.bySlot.has(slot)),
    cells,
    shownCells(view, shape, cells),
  );
}

/** Returns the cells of a record that has only what a version shows of another. */
export const shownCells = ({ lenses }: SpaceView, shape: Shape, cells: readonly Cell[]): Cell[] =>
  shape.fields.map(({ slot }) => makeCell(NOBODY, slot, lenses.reader.slotValue(slot, cells)));

/** Returns those of some slots in which a record has something that does not follow from the values on show. */
function hidden(
  { lenses: { reader } }: SpaceView,
  slots: Slot[],
  cells: readonly Cell[],
  shown: SlotValue[],
  part = (value: Value) => value,
): Slot[] {
  const implied = shown.map((set) => ({ stamp: NOBODY, fill: false, ...set }));
  return slots.filter((slot) => {
    const [has, would] = [cells, implied].map((each) =>
      part(strip(reader.nodes.get(slot)!.def.type, reader.slotValue(slot, each))),
    );
    return has !== null && !equal(has, would);
  });
}

function missed({ seen }: OwnOp, slots: Slot[]): void {
  for (const slot of slots) seen.except = [...(seen.except ?? []), { slot, cursor: START }];
}

/** Returns the texts of the items in a value, at any depth, by their hidden ids. */
function itemsIn(type: Type | undefined, v: Value, found = new Map<string, string>()) {
  if (!type || !(Array.isArray(v) || isPlain(v))) return found;
  const parts = Object.keys(v).flatMap((name): [Type | undefined, Value][] =>
    name === CHOSEN ? [] : [[typeAt(type, name), at(v, name)]],
  );
  if (idOf(v)) found.set(idOf(v), textsOf(parts));
  for (const [inner, part] of parts) itemsIn(inner, part, found);
  return found;
}

const textsOf = (fields: [Type | undefined, Value][]) =>
  fields
    .flatMap(([type, value]) => (type?.kind === "string" && value) || [])
    .sort()
    .join("\n");
