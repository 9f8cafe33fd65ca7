// Ana has a pending edit to some notes when Bo's write to them arrives. Her edit covers his, so she never sees it.
// If she edits the notes again and the first edit is rejected, only the second can tell Bo that his write has
// been replaced. So the second does not claim to have seen his.

import { entry, equal } from "../data.js";
import { GUESSED } from "../expr/items.js";
import { applyDiff, DELETE, NOBODY, type Cell, type Op, type Slot } from "../lens/index.js";
import type { Fields, SlotValue, Source, Translator, Value } from "../lens/index.js";
import { Changes } from "../lens/changes.js";
import { itemsById, mergeChanges } from "../lens/rebase.js";
import { LAST } from "../lens/rules.js";
import { device, LAUNCHES } from "../store/layout.js";
import type { Layer, SpaceView } from "../view/space-view.js";
import { listOf } from "./brought.js";

/** The cursor of the first pending edit that writes a slot, and all such writes. */
type Writes = [number, SlotValue[]];

// What a write does to one that has been covered. Each asks more of it than the last.

/** It replaces nothing of theirs. */
const UNCOVERED = 0;
/** It must not claim to have seen theirs, and is then a conflict. */
const COVERED = 1;
/** It must also be disputed, since the two would merge with no conflict. */
const MASKED = 2;

/**
 * Returns the positions of the writes which an op of a new layer replaces, and which pending edits have kept off the screen.
 * It calls `dispute` with the slot of each write that would merge with such a one in silence.
 */
export function coveredWrites(
  view: SpaceView,
  layer: Layer,
  op: Op,
  user: string,
  dispute: (slot: Slot) => void,
): number[] {
  // A delete hides the records below its own as well. If one of those has a pending delete, that
  // has covered all the writes there and further down which are later than its cursor.
  const records = new Map([[`${op.table} ${op.id}`, [op, Infinity] as [Op, number]]]);
  // An edit that takes a record elsewhere may yet be rejected.
  const source: Pick<Source, "children"> = { children: (...of) => view.children(...of, true) };
  for (const [above, since] of op.kind === DELETE ? records.values() : []) {
    for (const [table, id] of view.lenses.reader.deletions.children(
      above.table,
      above.id,
      source,
    )) {
      const last = [...(view.layersOf(table, id) ?? [])].at(-1)?.[0];
      const hidden = view.record(table, id).deleted ? last?.seen : since;
      if (hidden !== undefined && !records.has(`${table} ${id}`))
        records.set(`${table} ${id}`, [{ ...op, table, id }, hidden]);
    }
  }
  return [...records.values()].flatMap((each) => coveredIn(view, layer, user, dispute, ...each));
}

/** Is `coveredWrites` for the op's own record, which has not been on the screen since some position. */
function coveredIn(
  view: SpaceView,
  layer: Layer,
  user: string,
  dispute: (slot: Slot) => void,
  op: Op,
  since: number,
): number[] {
  const { rows, lenses, name } = view;
  const [{ reader }, { table, id }] = [lenses, op];
  const pending = view.layersOf(table, id) ?? [];
  const [first] = pending;
  const earliest = Math.min(first?.[0].seen ?? since, since);
  if (earliest === Infinity) return [];
  const { cells, arrived = 0 } = lenses.decode(rows.copy(name).table(table).get(id));
  const isOwn = ({ author, launch }: Cell) => {
    const known = author === device(rows).author && rows.get(LAUNCHES, String(launch));
    return known && [user, ""].includes(known.user);
  };
  const others = cells.filter((cell) => cell.position > earliest && !isOwn(cell));
  if (others.length === 0) return [];

  const firsts = new Map<Slot, Writes>();
  for (const [{ ops, seen }, indexes] of pending) {
    for (const set of indexes.flatMap((i) => ops[i].sets))
      entry(firsts, set.slot, (): Writes => [seen, []])[1].push(set);
  }
  const covered = [...firsts].flatMap(([slot, [seen, all]]) =>
    (op.kind === DELETE ? [{ slot, value: null }] : op.sets).flatMap((set) => {
      const unseen = others.filter((c) => c.position > seen && reader.marks(c.slot, set.slot));
      if (unseen.length === 0 || !reader.marks(set.slot, slot)) return [];
      const cover = covering(reader, layer.version, cells, view.record(table, id).cells, set, all);
      if (cover === MASKED && op.kind !== DELETE) dispute(set.slot);
      // After a move the cursor says nothing, but the base has told that there was a write.
      return cover ? unseen.slice(arrived > seen ? -1 : 0).map((c) => c.position) : [];
    }),
  );
  return [...covered, ...others.map((c) => c.position).filter((position) => position > since)];
}

/** Compares a write with the stored cells, given the pending writes to one slot in order. */
function covering(
  reader: Translator,
  version: number,
  stored: readonly Cell[],
  shown: readonly Cell[],
  set: SlotValue,
  pending: SlotValue[],
): number {
  const [[{ slot, value, base }], list] = [pending, listOf(reader, set.slot)];
  if (list) {
    const cover = coversItem(reader, list, stored, shown, set, pending);
    // An old app's pending writes do not say which item is which, if the ids come from their content. And a delete hides all.
    const ids = [...itemsById(reader.slotValue(list, shown)).keys()];
    const isSure =
      (list === set.slot && list === slot) ||
      (set.value !== null && !ids.some((id) => id.startsWith(GUESSED)));
    if (cover || isSure) return cover;
  }
  const held = reader.slotValue(slot, stored);
  if (!(base && equal(applyDiff(base, value), held)) && covers(reader, version, stored, shown, set))
    return COVERED;
  return slot === set.slot && bringsBack(pending, held, set) ? MASKED : UNCOVERED;
}

/** Reports whether a write changes an item that the device has had from the server, and that the server no longer holds. */
function bringsBack(pending: SlotValue[], held: Value, set: SlotValue): boolean {
  const baseOf = ({ base, value }: SlotValue) => applyDiff(base!, value);
  const carries = (base: Value) => new Changes(base, held, set.value).carried;
  if ([set, ...pending].some(({ base }) => !base) || !carries(baseOf(set))) return false;
  // A base differs from the write before it by what has come in between.
  const receive = (had: Value, next: SlotValue, i: number) =>
    new Changes(pending[i].value, had, baseOf(next)).value;
  return carries(pending.slice(1).reduce(receive, baseOf(pending[0])));
}

/** Reports whether a write replaces something that the stored cells hold and the shown ones do not. One that merges replaces nothing, unless it is to a list. */
function covers(
  reader: Translator,
  version: number,
  stored: readonly Cell[],
  shown: readonly Cell[],
  { slot, value }: SlotValue,
): boolean {
  const own = reader.nodes.get(slot)!;
  const written = [...shown, { ...NOBODY, slot, value }];
  const replaces = (each: Slot) => {
    const [theirs, base, ours] = [stored, shown, written].map((c) => reader.slotValue(each, c));
    return (
      (reader.rule(each, { version, revision: Infinity }) === LAST ||
        (each === slot && !!own.def.type.keyed)) &&
      !equal(theirs, base) &&
      !equal(theirs, ours) &&
      (each === slot || !equal(base, ours)) &&
      (mergeChanges(reader.nodes.get(each)!, base, theirs, ours)?.[1] ?? true)
    );
  };
  // A field that lenses have cut up merges by its parts.
  const parts = [...own.marks].filter(
    (s) => s > slot && reader.nodes.get(s)!.origin !== own.origin,
  );
  return replaces(slot) && (parts.length === 0 || parts.some(replaces));
}

/**
 * Is `covering` for any form of a list. A colleague must have removed an item, or written a field of it, since the first of the
 * pending writes that added, changed or removed that item.
 */
function coversItem(
  reader: Translator,
  list: Slot,
  stored: readonly Cell[],
  shown: readonly Cell[],
  set: SlotValue,
  pending: SlotValue[],
): number {
  const items = (cells: readonly Cell[]) => itemsById(reader.slotValue(list, cells));
  const written = [...shown, { ...NOBODY, slot: set.slot, value: set.value }];
  const [theirs, base, ours] = [stored, shown, written].map(items);
  const open = new Set(
    [...base.keys(), ...ours.keys()].filter((id) =>
      [ours, theirs].every((side) => !equal(side.get(id), base.get(id))),
    ),
  );
  let cover = UNCOVERED;
  for (const { slot, value, base: diff } of pending) {
    if (open.size === 0) break;
    if (!diff) return cover || COVERED; // it has hidden the whole list
    const [before, after] = [applyDiff(diff, value), value].map((each) =>
      items([{ ...NOBODY, slot, value: each }]),
    );
    for (const id of open) {
      if (equal(before.get(id), after.get(id))) continue;
      cover = Math.max(cover, replacesChange([before, theirs, base, ours].map((s) => s.get(id))));
      open.delete(id);
    }
  }
  return cover;
}

/** Says whether our change to an item that is shown undoes some of theirs to it as it first was. */
function replacesChange(sides: (Fields | undefined)[]): number {
  const [first, theirs, shown, ours] = sides;
  if (!theirs) return first && ours ? COVERED : UNCOVERED;
  const covers = Object.keys({ ...first, ...theirs }).map((name) => {
    const [was, t, b, o] = sides.map((each) => each?.[name] ?? null);
    if (equal(t, was) || equal(t, o) || equal(b, o)) return UNCOVERED;
    // A merge cannot tell a field that they have cleared from one of an item that is new.
    return !equal(t, b) ? COVERED : shown ? UNCOVERED : MASKED;
  });
  return Math.max(...covers);
}
