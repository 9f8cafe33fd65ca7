// Ana has a pending edit to some notes when Bo's write to them arrives. Her edit covers his, so she never sees it.
// If she edits the notes again and the first edit is rejected, only the second can tell Bo that his write has
// been replaced. So the second does not claim to have seen his.

import { entry, equal } from "../data.js";
import { applyDiff, DELETE, NOBODY, type Cell, type Op, type Slot } from "../lens/index.js";
import type { Fields, SlotValue, Translator, Value } from "../lens/index.js";
import { mergeChanges } from "../lens/rebase.js";
import { LAST } from "../lens/rules.js";
import { device, LAUNCHES } from "../store/layout.js";
import type { Layer, SpaceView } from "../view/space-view.js";

/** The first pending write to a slot, the cursor of its edit, and all such writes. */
type Writes = [SlotValue, number, SlotValue[]];

/** Returns the positions of the writes which an op of a new layer replaces, and which pending edits have kept off the screen. */
export function coveredWrites(view: SpaceView, layer: Layer, op: Op, user: string): number[] {
  // A delete hides the records below its own as well. If one of those has a pending delete, that
  // has covered all the writes there and further down which are later than its cursor.
  const records = new Map([[`${op.table} ${op.id}`, [op, Infinity] as [Op, number]]]);
  for (const [above, since] of op.kind === DELETE ? records.values() : []) {
    for (const [table, id] of view.lenses.reader.deletions.children(above.table, above.id, view)) {
      const last = [...(view.layersOf(table, id) ?? [])].at(-1)?.[0];
      const hidden = view.record(table, id).deleted ? last?.seen : since;
      if (hidden !== undefined && !records.has(`${table} ${id}`))
        records.set(`${table} ${id}`, [{ ...op, table, id }, hidden]);
    }
  }
  return [...records.values()].flatMap((each) => coveredIn(view, layer, user, ...each));
}

/** Is `coveredWrites` for the op's own record, which has not been on the screen since some position. */
function coveredIn(view: SpaceView, layer: Layer, user: string, op: Op, since: number): number[] {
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
      entry(firsts, set.slot, (): Writes => [set, seen, []])[2].push(set);
  }
  const covered = [...firsts.values()].flatMap(([{ slot, value, base }, seen, all]) =>
    (op.kind === DELETE ? [{ slot, value: null }] : op.sets).flatMap((set) => {
      const unseen = others.filter((c) => c.position > seen && reader.marks(c.slot, set.slot));
      const shown = () => view.record(table, id).cells;
      const isCovered =
        unseen.length > 0 &&
        reader.marks(set.slot, slot) &&
        (set.slot === slot && reader.nodes.get(slot)?.def.type.keyed
          ? coversItem(
              all,
              reader.slotValue(slot, cells),
              reader.slotValue(slot, shown()),
              set.value,
            )
          : !(base && equal(applyDiff(base, value), reader.slotValue(slot, cells))) &&
            covers(reader, layer.version, cells, shown(), set));
      // After a move the cursor says nothing, but the base has told that there was a write.
      return isCovered ? unseen.slice(arrived > seen ? -1 : 0).map((c) => c.position) : [];
    }),
  );
  return [...covered, ...others.map((c) => c.position).filter((position) => position > since)];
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
 * Is `covers` for a list, given the pending writes to it in order. A colleague must have removed an item, or written a field
 * of it, since the first of those that added, changed or removed that item.
 */
function coversItem(pending: SlotValue[], ...lists: Value[]): boolean {
  const byId = (list: Value) => new Map(((list ?? []) as Fields[]).map((item) => [item.id, item]));
  const [theirs, shown, ours] = lists.map(byId);
  return [...shown.keys(), ...ours.keys()].some((id) => {
    const [their, item, our] = [theirs, shown, ours].map((items) => items.get(id));
    if (equal(item, our) || equal(item, their)) return false;
    for (const { value, base } of pending) {
      if (!base) return true; // it has hidden the whole list
      const first = byId(applyDiff(base, value)).get(id);
      if (equal(first, byId(value).get(id))) continue;
      if (!their) return !!first && !!our;
      return Object.keys({ ...first, ...their }).some((name) => {
        const [t, was, b, o] = [their, first, item, our].map((each) => each?.[name] ?? null);
        return !equal(b, o) && ![was, b, o].some((each) => equal(t, each));
      });
    }
    return false;
  });
}
