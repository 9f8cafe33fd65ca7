// An item's hidden values go with it only within its own array, or between the lists of one kind. An app can drag it further: to
// another field, another item's array, or another key of a map. That is a removal and an addition, and the hidden values stay behind.
// So such a removal is marked, and becomes a conflict if the item had any.

import { entry, isPlain } from "../base/data.js";
import { kindOf, nameOfKey, START, text } from "../lens/index.js";
import type { Key, Shape, SlotWrite, Type, Value } from "../lens/index.js";
import { at, CHOSEN, idOf, listOf, typeAt, type Item } from "../lens/items/index.js";
import { baseOf } from "../replica/lay.js";
import type { OwnOp } from "../store/layout.js";
import type { SpaceView } from "../view/space-view.js";
import { destroyedBy, hiddenSlots, wordsOf } from "./hidden.js";

/** An item's texts, and the array or the list that has it. */
export interface Worded {
  texts: string;
  holder: string;
}

/** Returns the ids of the items with hidden values that an op is about to remove. */
export function buriedBy(view: SpaceView, shape: Shape, op: OwnOp): string[] {
  if (kindOf(op) === "delete")
    return shape.list && hiddenSlots(view, shape, op.id)[0] ? [op.id] : [];
  return op.writes.flatMap((write) => {
    const node = view.lenses.reader.nodes.get(write.slot);
    if (!node?.hasIds || node.route.length === 0) return [];
    const [gone] = goneAndFresh(node.def.type, write);
    const destroyed = gone.size > 0 ? destroyedBy(view, shape, op.id, write) : [];
    return [...destroyed].filter((item) => gone.has(item));
  });
}

/** An item that an op adds. */
interface Addition extends Worded {
  /** These two name the item, and the record in which the app sees it. */
  name: string;
  root: string;
  /** It is known to be one that was removed. */
  isBack?: boolean;
  /** Its holder, if it is in an array of a whole copy. */
  revivesIn?: string;
}

/**
 * Marks, in place, each removal of an item that the same edit may have added again. The new one has the same texts, or has most of
 * their words in another place of the same record, or is one of some objects that a draft has `carried`. The same texts count in the
 * edit before too.
 */
export function doubtRemovals(
  view: SpaceView,
  ops: readonly OwnOp[],
  carried: object[] = [],
): void {
  const removed: [OwnOp, id: string, Worded, doubt: () => void][] = [];
  for (const op of ops) {
    const shape = view.shape(op.table)!;
    if (shape.list && kindOf(op) === "delete") {
      const doubt = () => doubtDelete(view, shape, op);
      if (isOneValue(shape)) doubt();
      else removed.push([op, op.id, wordedEntry(view, shape, op.id), doubt]);
    }
    for (const [write, [gone]] of arrayWrites(view, op))
      for (const [id, item] of gone) {
        view.recall.noteRemoval(op.id, id);
        if (!write.guessed?.includes(id))
          removed.push([op, id, item, () => (write.guessed ??= []).push(id)]);
      }
  }
  if (removed.length === 0) return;
  const added = new Set<string>();
  const holdersOfWords = new Map<string, Set<string>>();
  for (const { root, texts, holder } of additionsOf(view, ops)) {
    added.add(texts);
    for (const word of wordsOf(texts))
      entry(holdersOfWords, `${root} ${word}`, () => new Set()).add(holder);
  }
  const before = ops.some(({ buried }) => buried) ? additionsOf(view, view.recall.lastOps) : [];
  const values = new Set(carried.flatMap(Object.values).flatMap((each) => `${each}`.split("\n")));
  for (const [op, id, { texts, holder }, doubt] of removed) {
    const [root, words] = [rootOf(view, op), wordsOf(texts)];
    const elsewhere = words.filter((word) => {
      const holders = holdersOfWords.get(`${root} ${word}`);
      return holders && (holders.size > 1 || !holders.has(holder));
    });
    const isCarried = texts.split("\n").every((each) => values.has(each));
    const wasCopied =
      op.buried?.includes(id) &&
      before.some((each) => each.texts === texts) &&
      !before.some(({ name }) => name === nameOfItem(op, id));
    const isReworded = elsewhere.length * 2 > words.length;
    if (texts && (added.has(texts) || isCarried || wasCopied || isReworded)) doubt();
  }
}

export const nameOfItem = (record: Key, id: string) => `${nameOfKey(record)} ${id}`;

/** Returns the entries and the items that some ops, which are on show, have added. */
export const additionsOf = (view: SpaceView, ops: readonly OwnOp[]): Addition[] =>
  ops.flatMap((op) => {
    const shape = view.shape(op.table);
    const named = (id: string) => ({ name: nameOfItem(op, id), root: rootOf(view, op) });
    const items = arrayWrites(view, op).flatMap(([{ returned }, [, fresh]]) =>
      Array.from(fresh, ([id, item]): Addition => {
        const revivesIn = op.wholeCopy && !item.holder.includes(".") ? item.holder : undefined;
        return { ...item, ...named(id), isBack: returned?.includes(id), revivesIn };
      }),
    );
    if (shape?.list && op.create)
      items.push({ ...wordedEntry(view, shape, op.id), ...named(op.id) });
    return items;
  });

const arrayWrites = ({ lenses: { reader } }: SpaceView, { writes }: OwnOp) =>
  writes.flatMap((write) => {
    const node = reader.nodes.get(write.slot);
    return node?.hasIds ? [[write, goneAndFresh(node.def.type, write)] as const] : [];
  });

/** Returns the name of a record, or of the one in whose lists it is. */
export function rootOf(view: SpaceView, { table, id }: Key): string {
  const { list, link, parent } = view.shape(table) ?? {};
  return list
    ? rootOf(view, { table: parent!.slot, id: text(view.record(table, id), link!.slot) })
    : nameOfKey({ table, id });
}

export function wordedEntry(view: SpaceView, shape: Shape, id: string): Worded {
  const { cells } = view.record(shape.slot, id);
  const { reader } = view.lenses;
  return {
    texts: textsOf(shape.fields.map(({ slot, def }) => [def.type, reader.slotValue(slot, cells)])),
    holder: shape.name,
  };
}

/** Returns the items that a write removes and those that it adds, at any depth, by their hidden ids. */
export function goneAndFresh(type: Type, write: SlotWrite): Map<string, Worded>[] {
  const values = [write.base ? baseOf(write) : null, write.value];
  const sides = values.map((v, i) => {
    const shared = new Set(listOf(values[1 - i])); // most of a long array
    const rest = Array.isArray(v) ? v.filter((item) => !shared.has(item as Item)) : v;
    return itemsIn(type, rest, `${write.slot}`);
  });
  return sides.map((side, i) => new Map([...side].filter(([id]) => !sides[1 - i].has(id))));
}

/** Reports whether a list shows as one plain value. Whoever clears that does not know that there is more to its entry. */
const isOneValue = ({ list }: Shape) => list!.form === "first" && list!.scalar;

/** Has the delete of an entry say that it had not seen the entry's hidden values. */
export function doubtDelete(view: SpaceView, shape: Shape, { id, seen }: OwnOp): void {
  for (const slot of hiddenSlots(view, shape, id))
    seen.except = [...(seen.except ?? []), { slot, cursor: START }];
}

/** Returns the texts of the items in a value, at any depth, by their hidden ids. */
export function itemsIn(
  type: Type | undefined,
  v: Value,
  holder = "",
  found = new Map<string, Worded>(),
) {
  if (!type || !(Array.isArray(v) || isPlain(v))) return found;
  const names = Object.keys(v).filter((name) => name !== CHOSEN);
  const parts = names.map((name): [Type | undefined, Value] => [typeAt(type, name), at(v, name)]);
  if (idOf(v)) found.set(idOf(v), { texts: textsOf(parts), holder });
  parts.forEach(([inner, part], i) =>
    itemsIn(inner, part, idOf(part) ? holder : `${idOf(v) || holder}.${names[i]}`, found),
  );
  return found;
}

const textsOf = (fields: [Type | undefined, Value][]) =>
  fields
    .flatMap(([type, value]) => (type?.kind === "string" && value) || [])
    .sort()
    .join("\n");
