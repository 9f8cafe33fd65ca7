// Ana adds a saw to an array, and then marks it as worn. The first edit is rejected, or a restore loses it, and the second
// brings the saw along. If the addition is then made again, a merge would take its saw for another, which is merely alike.
//
// But the saw that the record has may be Bo's, who has added one just like it. Ana's is then still to be added. So the device
// must have proof that its own change found no such item. Without that it adds the item, since one too many is not lost work.

import { equal } from "../data.js";
import { applyDiff, Chain, CHAINED, makeDiff } from "../lens/index.js";
import type { Fields, Op, Slot, SlotValue, Value } from "../lens/index.js";
import { sequenceTo } from "../store/conflicts.js";
import { CONFLICTS, device, FORMER, QUEUE, REJECTED } from "../store/layout.js";
import type { StoredConflict, WrittenEdit } from "../store/layout.js";
import type { Readable } from "../store/rows.js";
import type { SpaceView } from "../view/space-view.js";

const PENDING = "pending";

const idOf = (item: Value) => (item as { id?: Value } | null)?.id;

/** Returns an op that is made again, and no longer adds the items which a change of this device has brought along. */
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
    const after = value.map((item, i) => {
      const now = present.get(idOf(item));
      const proof = now && !had.has(idOf(item)) && isBrought(view, op, slot, item);
      const [was, is] = proof === PENDING ? asChange(item as Fields, now as Fields) : [item, item];
      if (proof) before.splice(i, 0, was);
      return is;
    });
    return before.length > had.size ? { ...set, value: after, base: makeDiff(before, after) } : set;
  });
  return { ...op, sets };
}

/**
 * A pending change may yet be rejected, and the item must then come after all. So this returns a change that brings it along too,
 * and leaves it alone if it is there: it sets a field that the pending ones have kept. If they have kept none, it repeats them.
 */
function asChange(item: Fields, now: Fields): [Fields, Fields] {
  const isKept = (name: string) =>
    name !== "id" && item[name] !== null && equal(item[name], now[name]);
  const kept = Object.keys(item).find(isKept);
  return kept ? [{ ...item, [kept]: null }, item] : [item, now];
}

/** Reports whether a conflict may be that proof for an edit which can still be made again. It is then kept, even if it is dismissed. */
export const mayProve = (rows: Pick<Readable, "all">, { space, table, id, won }: StoredConflict) =>
  !!won.base &&
  Array.isArray(won.value) &&
  [...rows.all(REJECTED), ...[...rows.all(QUEUE)].filter(([, edit]) => edit.aside)].some(
    ([, edit]) => edit.space === space && edit.ops.some((op) => op.table === table && op.id === id),
  );

/** Reports whether the device has changed an item that the record did not have. It says `PENDING` if that change is. */
function isBrought(view: SpaceView, { table, id }: Op, slot: Slot, item: Value) {
  const { rows, lenses, name } = view;
  const find = (items: Value) =>
    Array.isArray(items) ? items.find((each) => idOf(each) === idOf(item)) : undefined;
  const lacks = (cells: Parameters<typeof lenses.reader.slotValue>[1]) =>
    !find(lenses.reader.slotValue(slot, cells));
  const changes = ({ slot: written, value, base }: SlotValue) => {
    const [was, is] = [base ? find(applyDiff(base, value)) : item, find(value)];
    return written === slot && !!was && !!is && !equal(was, is);
  };

  // Records from before a restore have the item, and say nothing of the server's.
  if (rows.get(FORMER, name) || lacks(lenses.decode(rows.copy(name).table(table).get(id)).cells)) {
    const first = [...rows.all(QUEUE).values()]
      .flatMap(({ space, aside, absorbed, ops }) =>
        space !== name || aside || absorbed ? [] : ops,
      )
      .flatMap((op) => (op.table === table && op.id === id ? op.sets : []))
      .find((set) => set.slot === slot && find(set.value));
    return !!first?.base && changes(first) && PENDING;
  }
  // Once such a change has been applied, its conflict says what it met.
  return [...rows.all(CONFLICTS)].some(([key, row]) => {
    const { space, kind, lost, won, before } = row;
    if (space !== name || row.table !== table || row.id !== id) return false;
    if (won.author !== device(rows).author || !changes(won)) return false;
    if (kind !== CHAINED)
      return before?.length ? lacks(before) : lost.slot === slot && lacks([lost]);
    const chain = new Chain();
    return sequenceTo(rows, key).every((each) => chain.read(each)) && lacks(chain.cells);
  });
}
