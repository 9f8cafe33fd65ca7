// An app may bring back an item that it has removed, as a copy that the SDK cannot recognise, or in a place to which hidden values
// cannot follow. That may as well be a new item with the same texts, so it gets none of the old one's. The edit instead doubts the
// removal, which is a conflict if the item is still removed.

import { entry, equal } from "../base/data.js";
import { DELETED, isDeleted, kindOf, makeDiff, nameOfKey, START, visible } from "../lens/index.js";
import type { Shape, SlotWrite } from "../lens/index.js";
import { appliedRemovals } from "../store/history.js";
import type { OwnOp } from "../store/layout.js";
import type { SpaceView } from "../view/space-view.js";
import { additionsOf, goneAndFresh, itemsIn, nameOfItem, rootOf, wordedEntry } from "./carry.js";
import type { Worded } from "./carry.js";
import type { Intent } from "./complete.js";

/**
 * Doubts the removals whose texts an edit adds to the same record. An op on another could have the whole edit refused.
 * It marks the edit's own writes in place, and returns what the edit must do besides.
 */
export function doubtEarlierRemovals(view: SpaceView, ops: readonly OwnOp[]): Intent[] {
  const added = additionsOf(view, ops).filter(({ texts, isBack }) => texts && !isBack);
  if (added.length === 0) return [];
  const pending = [...view.replica.pending.all()].filter(({ layer }) => layer.ops !== ops);
  const earlier = [...appliedRemovals(view.rows, view.name), ...pending.map(({ op }) => op)];
  const [met, intents] = [new Set<string>(), new Map<string, Intent>()];
  for (const op of earlier.reverse()) {
    const doubted = op.writes.flatMap(({ guessed = [] }) => guessed);
    if (op.seen.except?.some(({ record, cursor }) => !record && equal(cursor, START)))
      doubted.push(op.id);
    for (const name of namesOf(op, doubted)) met.add(name);
    const shape = op.buried && !op.erased && view.shape(op.table);
    if (!shape || view.record(op.table, op.id).born === 0) continue;
    const root = rootOf(view, op);
    for (const id of op.buried!) {
      const name = nameOfItem(op, id);
      if (met.has(name)) continue;
      met.add(name);
      const isAdded = ({ texts, holder }: Worded) =>
        added.some(
          (each) =>
            each.texts === texts &&
            // A rule could refuse an op on a list that the edit leaves alone.
            (kindOf(op) !== "delete" || each.holder === holder) &&
            // The server puts back the items of an array that a whole copy matches.
            each.revivesIn !== holder &&
            each.root === root,
        );
      if (kindOf(op) !== "delete") doubtItem(view, shape, op, id, isAdded, ops, intents);
      else if (isRemovedEntry(view, shape, id) && isAdded(wordedEntry(view, shape, id)))
        intents.set(name, { shape, id, writes: [...op.writes], doubts: true });
    }
  }
  return [...intents.values()];
}

const namesOf = (op: OwnOp, items: string[] = []) => items.map((id) => nameOfItem(op, id));

function isRemovedEntry(view: SpaceView, shape: Shape, id: string): boolean {
  const record = view.record(shape.slot, id);
  const cells = record.cells.filter(({ slot }) => slot !== DELETED);
  return !!shape.list && isDeleted(record) && visible(shape, id, { ...record, cells }, view);
}

/** Lists a removed item as a guess, in the edit's write to its array, or else in one that changes nothing. */
function doubtItem(
  view: SpaceView,
  shape: Shape,
  removal: OwnOp,
  item: string,
  isAdded: (item: Worded) => boolean,
  ops: readonly OwnOp[],
  intents: Map<string, Intent>,
): void {
  const { id } = removal;
  const record = view.record(shape.slot, id);
  for (const former of visible(shape, id, record, view) ? removal.writes : []) {
    const { slot } = former;
    const type = shape.bySlot.get(slot)?.def.type;
    const was = type && goneAndFresh(type, former)[0].get(item);
    if (!was || !isAdded(was)) continue;
    const value = view.lenses.reader.slotValue(slot, record.cells);
    if (itemsIn(type, value).has(item)) continue;
    const own = ops.flatMap((op) => (nameOfKey(op) === nameOfKey(removal) ? op.writes : []));
    const idle = () => ({ shape, id, writes: [{ slot, value, base: makeDiff(value, value) }] });
    const write: SlotWrite =
      own.find((each) => each.slot === slot) ?? entry(intents, `${slot} ${id}`, idle).writes[0];
    (write.guessed ??= []).push(item);
  }
}
