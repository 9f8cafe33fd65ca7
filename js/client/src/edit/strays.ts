// A stray is a change to an item that its record does not have. To keep one makes the change where the item now is.

import { invalid } from "../base/errors.js";
import { cellSets, makeDiff, type Address, type Cell, type SlotWrite } from "../lens/index.js";
import { eachItem, idOf, isList, listOf, moved, rehome, same } from "../lens/items/index.js";
import type { Item } from "../lens/items/index.js";
import type { StoredConflict } from "../store/layout.js";
import type { SpaceView } from "../view/space-view.js";
import type { Intent } from "./complete.js";

/** Returns the record in which a space shows the item of a stray. */
export function holderOf(
  view: SpaceView,
  { table, id: from, item, lost }: StoredConflict,
): string | undefined {
  const { reader } = view.lenses;
  const slots = lost.sets.flatMap(({ slot }) => (reader.nodes.get(slot)?.hasIds ? slot : []));
  return [...view.ids(table)].find((id) => {
    const { cells } = view.record(table, id);
    const wanted = rehome(item, from, id);
    let has = false;
    for (const slot of slots)
      eachItem(
        reader.nodes.get(slot)!.def.type,
        reader.slotValue(slot, cells),
        null,
        (each) => (has ||= idOf(each) === wanted),
      );
    return has;
  });
}

/**
 * Returns the change of a stray as a write to the record that has its item. The base has only the item, as the stray's author
 * saw it, and there is no cursor, so the write is a conflict if it replaces any other value.
 */
export function redo(view: SpaceView, holder: Address, stray: StoredConflict): Intent {
  const { reader, shapes } = view.lenses;
  const [lost] = stray.lost.sets;
  const [won] = stray.won.sets;
  const [form] = shapes.flatMap((shape) =>
    shape.fields.flatMap(({ slot, def: { type } }) =>
      isList(type) && cellSets(reader.nodes, lost, slot) ? { shape, slot, type } : [],
    ),
  );
  // The two sides of a move are the same.
  if (!form || same(reader.nodes.get(lost.slot)!.def.type, lost.value, won.value))
    throw invalid(
      `the item is now in "${holder.id}", in another space, where this change cannot be made`,
    );
  const { shape, slot, type } = form;
  const [base, value] = [won, lost].map((set) =>
    listOf(reader.slotValue(slot, [set as Cell])).map((item) =>
      moved(type, item as Item, stray.id, holder.id),
    ),
  );
  const write: SlotWrite = { slot, value, base: makeDiff(base, value) };
  if (base.length === 0) write.returned = value.map(idOf);
  return { shape, id: holder.id, writes: [write], redo: { home: holder.home ?? view.name } };
}
