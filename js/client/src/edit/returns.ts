// An app may put back an item that it has removed, as a copy that the SDK cannot recognise. That may as well be a new item with the
// same texts, so it gets none of the old one's hidden values. The write instead repeats the removal as a guess, which is a conflict
// if there were any.

import { entry, isPlain } from "../base/data.js";
import { makeDiff, type Key, type SlotWrite, type Value } from "../lens/index.js";
import { at, idOf, listOf } from "../lens/items/index.js";
import { baseOf } from "../replica/lay.js";
import { latelyApplied } from "../store/history.js";
import type { SpaceView } from "../view/space-view.js";
import { goneAndFresh, itemsIn } from "./carry.js";

/** How many of the device's last ops on a record are searched for a removal. */
const MAX_EARLIER_OPS = 64;

const removals = new WeakMap<SlotWrite, ReadonlyMap<string, { texts: string }>>();

/** Returns a write that also doubts the earlier removals which it may undo. */
export function withDoubtedRemovals(
  view: SpaceView,
  { table, id }: Key,
  write: SlotWrite,
): SlotWrite {
  const node = view.lenses.reader.nodes.get(write.slot);
  if (!node?.hasIds || node.route.length === 0 || !write.base) return write;
  const { type } = node.def;
  const [, fresh] = goneAndFresh(type, write);
  write.returned?.forEach((item) => fresh.delete(item));
  const wanted = new Set([...fresh.values()].flatMap(({ texts }) => texts || []));
  if (wanted.size === 0) return write;
  const earlier = [
    ...latelyApplied(view.rows, view.name).filter((op) => op.table === table && op.id === id),
    ...Array.from(view.replica.pending.in(table).get(id) ?? [], ({ op }) => op),
  ];
  let base = baseOf(write);
  const [met, doubted] = [new Set(write.returned), [] as string[]];
  for (const { writes } of earlier.slice(-MAX_EARLIER_OPS).reverse()) {
    const former = writes.find(({ slot }) => slot === write.slot);
    if (!former) continue;
    for (const [item, { texts }] of entry(removals, former, () => goneAndFresh(type, former)[0])) {
      const isOpen = !met.has(item) && !former.guessed?.includes(item) && wanted.has(texts);
      met.add(item);
      if (!isOpen || itemsIn(type, base).has(item) || isPresent(view, { table, id }, write, item))
        continue;
      base = withItem(base, baseOf(former), item);
      wanted.delete(texts);
      doubted.push(item);
    }
  }
  if (doubted.length === 0) return write;
  return {
    ...write,
    base: makeDiff(base, write.value),
    guessed: [...(write.guessed ?? []), ...doubted],
  };
}

/** Somebody may have brought an item back behind a form. */
function isPresent(
  view: SpaceView,
  { table, id }: Key,
  { slot }: SlotWrite,
  item: string,
): boolean {
  const { reader } = view.lenses;
  return itemsIn(
    reader.nodes.get(slot)!.def.type,
    reader.slotValue(slot, view.record(table, id).cells),
  ).has(item);
}

/** Returns a value with an item at the end of the array in which a former value had it. */
function withItem(value: Value, former: Value, id: string): Value {
  const item = listOf(former).find((each) => idOf(each) === id);
  if (item) return [...listOf(value), item];
  if (Array.isArray(value)) {
    const selves = new Map(listOf(former).map((each, i) => [idOf(each) || i, each]));
    return value.map((each, i) => withItem(each, selves.get(idOf(each) || i) ?? null, id));
  }
  if (!isPlain(value) || !isPlain(former)) return value;
  return Object.fromEntries(
    Object.keys(value).map((name) => [name, withItem(at(value, name), at(former, name), id)]),
  );
}
