// Ana adds a saw to an array, and then marks it as worn. The first edit is rejected, or a restore loses it, and the second
// brings the saw along. If the addition is then made again, a merge would take its saw for another, which is merely alike.
//
// But the saw that the record has may be Bo's, who has added one just like it. Ana's is then still to be added. So the device
// must have proof that its own change found no such item. Without that it adds the item, since one too many is not lost work.

import { equal } from "../data.js";
import { applyDiff, Chain, CHAINED, makeDiff, NOBODY } from "../lens/index.js";
import type { Fields, Op, Slot, SlotValue, Translator, Value } from "../lens/index.js";
import { sequenceTo } from "../store/conflicts.js";
import { CONFLICTS, device, FORMER, QUEUE, REJECTED } from "../store/layout.js";
import type { StoredConflict, WrittenEdit } from "../store/layout.js";
import type { Readable } from "../store/rows.js";
import type { SpaceView } from "../view/space-view.js";

const PENDING = "pending";

const idOf = (item: Value) => (item as { id?: Value } | null)?.id;
const itemsIn = (array: Value) => (Array.isArray(array) ? (array as Value[]) : []);
const idsIn = (reader: Translator, list: Slot, cells: Cells) =>
  itemsIn(reader.slotValue(list, cells)).map(idOf);

type Cells = Parameters<Translator["slotValue"]>[1];

/** Returns the slot in which the items of an array have ids, if there is one. */
const listOf = (reader: Translator, slot: Slot) =>
  [slot, ...reader.nodes.keys()].find(
    (each) => reader.nodes.get(each)?.def.type.keyed && (each === slot || reader.marks(slot, each)),
  );

/** Returns an op that is made again, and no longer adds the items which a change of this device has brought along. */
export function lessBrought(view: SpaceView, edit: WrittenEdit, op: Op): Op {
  if (!view.lenses.canRead(edit)) return op;
  const { reader } = view.lenses;
  const sets = op.sets.map((set) => {
    const { slot, value, base } = set;
    const list = base && Array.isArray(value) && listOf(reader, slot);
    if (!list) return set;
    view.refresh();
    const { cells } = view.record(op.table, op.id);
    const held = itemsIn(reader.slotValue(slot, cells));
    const present = new Map(idsIn(reader, list, cells).map((id, i) => [id, held[i]]));
    // An old app's items have the ids that a lens gives them.
    const idsOf = (items: Value) => idsIn(reader, list, [{ ...NOBODY, slot, value: items }]);
    const before = [...itemsIn(applyDiff(base, value))];
    const [count, had, ids] = [before.length, new Set(idsOf(before)), idsOf(value)];
    const after = value.map((item, i) => {
      const now = present.get(ids[i]);
      const proof = now && !had.has(ids[i]) && isBrought(view, op, slot, list, item, ids[i]);
      const [was, is] = proof === PENDING ? asChange(item as Fields, now as Fields) : [item, item];
      if (proof) before.splice(i, 0, was);
      return is;
    });
    return before.length > count ? { ...set, value: after, base: makeDiff(before, after) } : set;
  });
  return { ...op, sets };
}

/**
 * A pending change may yet be rejected, and the item must then come after all. So this returns a change that brings it along too,
 * and leaves it alone if it is there: it sets the fields that the pending ones have kept. If they have kept none, it repeats them.
 * The item that it meets may be a colleague's with the same id, so it must set all of those.
 */
function asChange(item: Fields, now: Fields): [Fields, Fields] {
  const isKept = (name: string) =>
    name !== "id" && item[name] !== null && equal(item[name], now[name]);
  const kept = Object.keys(item).filter(isKept);
  const blank = Object.fromEntries(kept.map((name) => [name, null]));
  return kept.length > 0 ? [{ ...item, ...blank }, item] : [item, now];
}

/** Reports whether a conflict may be that proof for an edit which can still be made again. It is then kept, even if it is dismissed. */
export const mayProve = (rows: Pick<Readable, "all">, { space, table, id, won }: StoredConflict) =>
  !!won.base &&
  Array.isArray(won.value) &&
  [...rows.all(REJECTED), ...[...rows.all(QUEUE)].filter(([, edit]) => edit.aside)].some(
    ([, edit]) => edit.space === space && edit.ops.some((op) => op.table === table && op.id === id),
  );

/** Reports whether the device has changed an item that the record did not have. It says `PENDING` if that change is. */
function isBrought(
  view: SpaceView,
  { table, id }: Op,
  slot: Slot,
  list: Slot,
  item: Value,
  itemId: Value | undefined,
) {
  const { rows, lenses, name } = view;
  const find = (items: Value) =>
    itemsIn(items).find((each) => (idOf(item) ? idOf(each) === idOf(item) : equal(each, item)));
  const lacks = (cells: Cells) => !idsIn(lenses.reader, list, cells).includes(itemId);
  const changes = ({ slot: written, value, base }: SlotValue) => {
    const before = base ? applyDiff(base, value) : [item];
    const [was, is] = [find(before), find(value)];
    // An item with no id has been changed if it is gone, and the array is no shorter.
    const isChanged = idOf(item)
      ? !!is && !equal(was, is)
      : !!base && !is && itemsIn(value).length >= itemsIn(before).length;
    return written === slot && !!was && isChanged;
  };

  // Records from before a restore have the item, and say nothing of the server's.
  const isFormer = rows.get(FORMER, name);
  if (isFormer || lacks(lenses.decode(rows.copy(name).table(table).get(id)).cells)) {
    if (slot !== list) return false; // an old app's change may yet go to an item that is only alike
    const first = [...rows.all(QUEUE).values()]
      .flatMap(({ space, aside, absorbed, ops }) =>
        space !== name || aside || absorbed ? [] : ops,
      )
      .flatMap((op) => (op.table === table && op.id === id ? op.sets : []))
      .find((set) => set.slot === slot && find(set.value));
    if (first?.base && changes(first)) return PENDING;
    if (!isFormer) return false;
  }
  // Once such a change has been applied, its conflict says what it met. A restore may have lost it since, so it then counts as pending.
  const hasMetNone = [...rows.all(CONFLICTS)].some(([key, row]) => {
    const { space, kind, lost, won, before } = row;
    if (space !== name || row.table !== table || row.id !== id) return false;
    if (won.author !== device(rows).author || !changes(won)) return false;
    if (kind !== CHAINED)
      return before?.length ? lacks(before) : lost.slot === slot && lacks([lost]);
    const chain = new Chain();
    return sequenceTo(rows, key).every((each) => chain.read(each)) && lacks(chain.cells);
  });
  return hasMetNone && (!isFormer || PENDING);
}
