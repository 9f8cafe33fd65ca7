// An item of an extracted array can move to another record, and a change to it goes along (model/lens/relocate.go).
//
// Suppose that Ana has a pending change to a line of order a, and hears that Bo has given the line to order b. To merge her
// write into a would bring the line back there. So her device takes the line out of that write, and shows her change in b, as
// the server will make it. Only the server knows the moves, so the device looks for the item among the records that it has.

import { equal } from "../data.js";
import { applyDiff, Changes, itemsIn, makeDiff, rewrite, UPDATE } from "../lens/index.js";
import type { Cell, Fields, Op, Slot, Translator, Value } from "../lens/index.js";

/** The records of one table. */
export interface Holders {
  ids(): Iterable<string>;
  cells(id: string): readonly Cell[];
}

/** An item that the array in a slot of a record had at some position. */
interface Missing {
  record: string;
  slot: Slot;
  /** Of its row. */
  id: string;
  since: number;
  /** As it was then. */
  item?: Value;
  /** What it is known to have held. */
  copies: (Value | undefined)[];
}

/** Returns the one record that has since been given an item, with its items and the index of that one. */
export function findItem(reader: Translator, holders: Holders, missing: Missing) {
  const { record, slot, id, item, copies } = missing;
  // An id that has the record's in it is surely that item's.
  const since = id.startsWith(`${record}~`) && !item ? 0 : missing.since;
  const rows = reader.rowsSlot(slot)!;
  const writes = (cells: readonly Cell[]) =>
    cells
      .filter((cell) => reader.marks(cell.slot, rows))
      .flatMap((cell) => [cell, ...(cell.with ? [cell.with] : []), ...(cell.earlier ?? [])])
      .flatMap(({ position }) => (position > since ? position : []));
  const left = writes(holders.cells(record));
  const givesIds = reader.nodes.get(rows)!.route.some(({ items }) => items?.dropsIds);
  const hasIds = reader.nodes.get(slot)!.def.type.keyed;
  // An item that is written alone gets an id from its key, or else from its content.
  const resembles = (other: Value) =>
    !!item &&
    givesIds &&
    itemsIn(reader, record, rewrite(reader, [], { slot, value: [other] }), slot, rows)?.has(id);
  const found = [...holders.ids()].flatMap((holder) => {
    const cells = holder === record ? [] : holders.cells(holder);
    const came = writes(cells);
    const items = [...((came[0] && itemsIn(reader, holder, cells, slot, rows)) || [])];
    // Where old apps choose ids, two records may each have an item "1". And an old app's write has no ids to go by.
    // In both cases, one edit must have written both arrays.
    const isOneEdit = came.some((position) => left.includes(position));
    return items.flatMap(([other, value], index) => {
      // Even then, that edit may have moved some other item. So a chosen id counts only if the content is the same too.
      const isSame = other === id && (givesIds || copies.some((copy) => equal(copy, value)));
      const hasId = (isSame || other === `${id}@${record}`) && (givesIds || isOneEdit);
      const isAlike = !hasIds && isOneEdit && !other.startsWith(`${holder}~`) && resembles(value);
      return hasId || isAlike ? { holder, items: items.map(([, each]) => each), index, hasId } : [];
    });
  });
  const [best, second] = found.some(({ hasId }) => hasId)
    ? found.filter(({ hasId }) => hasId)
    : found;
  return second ? undefined : (best as typeof best | undefined);
}

/** Returns the op that changes an item which has been found, or else removes it. */
export function changeFound(
  { holder, items, index }: NonNullable<ReturnType<typeof findItem>>,
  table: Slot,
  slot: Slot,
  from: Value,
  to?: Value,
): Op {
  const changed = to ? [new Changes(from, items[index], to).value] : [];
  const value = [...items.slice(0, index), ...changed, ...items.slice(index + 1)];
  return { kind: UPDATE, table, id: holder, sets: [{ slot, value, base: makeDiff(items, value) }] };
}

/**
 * Takes out of an op each item that it changes or removes, and that has moved since a position. It gives `emit` the ops that
 * do so where the items are, and returns what is left. `stored` has the server's cells of its record.
 */
export function relocate(
  reader: Translator,
  op: Op,
  since: number,
  stored: readonly Cell[],
  holders: Holders,
  emit: (op: Op) => void,
): Op {
  const sets = op.sets.map((set) => {
    const { slot } = set;
    const rows = set.base && reader.rowsSlot(slot);
    if (!rows) return set;
    const saw = rewrite(reader, stored, { slot, value: applyDiff(set.base!, set.value) });
    const [held, base, ours] = [stored, saw, rewrite(reader, saw, set)].map((cells) =>
      itemsIn(reader, op.id, cells, slot, rows),
    );
    if (!held || !base || !ours) return set;
    let isRewritten = false;
    for (const [id, item] of base) {
      // One that has moved away and back has its row's id in the array too.
      const [was, is] = [item, held.get(id)].map((each) => (each as Fields | undefined)?.id);
      if (is && is !== was) {
        for (const items of [base, ours])
          if (items.has(id)) items.set(id, { ...(items.get(id) as Fields), id: is });
        isRewritten = true;
      }
      if (held.has(id) || equal(item, ours.get(id))) continue;
      if (itemsIn(reader, op.id, holders.cells(op.id), slot, rows)?.has(id)) continue; // a pending edit has added it
      const missing = { record: op.id, slot, id, since, item, copies: [item] };
      const found = findItem(reader, holders, missing);
      if (!found) continue;
      emit(changeFound(found, op.table, slot, item, ours.get(id)));
      for (const items of [base, ours]) items.delete(id);
      isRewritten = true;
    }
    const value = [...ours.values()];
    return !isRewritten ? set : { slot, value, base: makeDiff([...base.values()], value) };
  });
  return sets.every((set, i) => set === op.sets[i]) ? op : { ...op, sets };
}
