// An item's hidden values go with it only within its own array, or between the lists of one kind. An app can drag it further: to
// another field, another item's array, or another key of a map. That is a removal and an addition, and the hidden values stay behind.
// So such a removal is marked, and becomes a conflict if the item had any.

import { entry, isPlain } from "../base/data.js";
import { kindOf, START, text } from "../lens/index.js";
import type { Shape, Slot, SlotWrite, Type, Value } from "../lens/index.js";
import { at, CHOSEN, idOf, listOf, typeAt, type Item } from "../lens/items/index.js";
import { baseOf } from "../replica/lay.js";
import type { OwnOp } from "../store/layout.js";
import type { SpaceView } from "../view/space-view.js";
import { hiddenSlots, wordsOf } from "./hidden.js";

/** An item's texts, and the array or the list that has it. */
export interface Worded {
  texts: string;
  holder: string;
}

/**
 * Marks, in place, each removal of an item that the same edit may have added again. The new one has the same texts, or has most of
 * their words in another place of the same record, or is one of some objects that a draft has `carried`.
 */
export function doubtRemovals(
  view: SpaceView,
  ops: readonly OwnOp[],
  carried: object[] = [],
): void {
  const { reader } = view.lenses;
  const added = new Set<string>();
  const holdersOfWords = new Map<string, Set<string>>();
  const removed: [record: string, Worded, doubt: () => void][] = [];
  const add = (record: string, { texts, holder }: Worded) => {
    added.add(texts);
    for (const word of wordsOf(texts))
      entry(holdersOfWords, `${record} ${word}`, () => new Set()).add(holder);
  };
  for (const op of ops) {
    const shape = view.shape(op.table)!;
    if (shape.list && (op.create || kindOf(op) === "delete")) {
      const { cells } = view.record(op.table, op.id);
      const texts = textsOf(
        shape.fields.map(({ slot, def }) => [def.type, reader.slotValue(slot, cells)]),
      );
      const [parent, item] = [text({ cells }, shape.link!.slot), { texts, holder: shape.name }];
      if (op.create) add(parent, item);
      else if (isOneValue(shape)) missed(op, hiddenSlots(view, shape, op.id));
      else removed.push([parent, item, () => missed(op, hiddenSlots(view, shape, op.id))]);
    }
    for (const write of op.writes) {
      const node = reader.nodes.get(write.slot);
      if (!node?.hasIds) continue;
      const [gone, fresh] = goneAndFresh(node.def.type, write);
      for (const item of fresh.values()) add(op.id, item);
      for (const [id, item] of gone) {
        view.recall.noteRemoval(op.id, id);
        if (!write.guessed?.includes(id))
          removed.push([op.id, item, () => (write.guessed ??= []).push(id)]);
      }
    }
  }
  const values = new Set(carried.flatMap(Object.values).flatMap((each) => `${each}`.split("\n")));
  for (const [record, { texts, holder }, doubt] of removed) {
    const words = wordsOf(texts);
    const elsewhere = words.filter((word) => {
      const holders = holdersOfWords.get(`${record} ${word}`);
      return holders && (holders.size > 1 || !holders.has(holder));
    });
    const isCarried = texts.split("\n").every((each) => values.has(each));
    if (texts && (added.has(texts) || isCarried || elsewhere.length * 2 > words.length)) doubt();
  }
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

function missed({ seen }: OwnOp, slots: Slot[]): void {
  for (const slot of slots) seen.except = [...(seen.except ?? []), { slot, cursor: START }];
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
