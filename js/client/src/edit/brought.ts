// Ana adds a saw to an array, and then marks it as worn. A restore loses the first edit, and the second brings the saw
// along. If the addition is then sent again, a merge would take its saw for another, which is merely alike.

import { equal } from "../data.js";
import { applyDiff, makeDiff, type Op, type Value } from "../lens/index.js";
import type { WrittenEdit } from "../store/layout.js";
import type { SpaceView } from "../view/space-view.js";

const idOf = (item: Value) => (item as { id?: Value } | null)?.id;

/** Returns an op of a lost edit that no longer adds the items which the record has in a changed form. */
export function lessBrought(view: SpaceView, edit: WrittenEdit, op: Op): Op {
  if (!view.lenses.canRead(edit)) return op;
  const { reader } = view.lenses;
  const sets = op.sets.map((set) => {
    const { slot, value, base } = set;
    if (!base || !Array.isArray(value) || !reader.nodes.get(slot)?.def.type.keyed) return set;
    view.refresh();
    const held = (reader.slotValue(slot, view.record(op.table, op.id).cells) ?? []) as Value[];
    const present = new Map(held.map((item) => [idOf(item), item]));
    const before = [...((applyDiff(base, value) ?? []) as Value[])];
    const had = new Set(before.map(idOf));
    value.forEach((item, i) => {
      const now = present.get(idOf(item));
      if (now && !had.has(idOf(item)) && !equal(now, item)) before.splice(i, 0, item);
    });
    return before.length > had.size ? { ...set, base: makeDiff(before, value) } : set;
  });
  return { ...op, sets };
}
