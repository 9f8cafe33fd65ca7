// Comparing two arrays by hidden id, and showing the difference on top of a third.

import { search, sharedEnds } from "../../base/data.js";
import type { Type, Value } from "../catalog.js";
import { at, CHOSEN, differing, ID, idOf, idsOf, indexesOf, isList, listOf } from "./ids.js";
import { rehome, same, typeAt, withMember, type Item } from "./ids.js";

/** What a write does to one item of an array. */
export interface ItemChange {
  id: string;
  /** It is unset if the write adds the item or puts it back. */
  before?: Item;
  /** It is unset if the write removes the item. */
  after?: Item;
  /** The item is on both sides, and is not among those that have kept their order. */
  reordered?: boolean;
}

const cuts = new WeakMap<object, [base: Value, ItemChange[]]>();

/**
 * Returns a change for each of an array's own items that differs from the base: first those that the value has, in its
 * order, and then those that it removes. A pending write is cut again and again, so the last result is remembered.
 */
export function cut(type: Type, base: Value, value: Value): ItemChange[] {
  const known = cuts.get(listOf(value));
  if (known?.[0] === base) return known[1];
  // The items that the two share at their ends have neither changed nor moved.
  const [start, end] = sharedEnds(listOf(base), listOf(value));
  const middleOf = (items: Item[]) => items.slice(start, items.length - end);
  const before = middleOf(listOf(base));
  const after = middleOf(listOf(value));
  const indexes = indexesOf(idsOf(before));
  const places = after.map((item) => indexes.get(idOf(item)) ?? -1);
  const states = new Uint8Array(before.length); // 0 if removed, 1 if kept, 2 if also in order
  const kept = places.filter((j) => j >= 0);
  for (const j of kept) states[j] = 1;
  for (const j of ascending(kept)) states[j] = 2;
  const changes: ItemChange[] = [];
  after.forEach((item, i) => {
    const j = places[i];
    if (states[j] === 2 && same(type.of, before[j], item)) return;
    changes.push({ id: idOf(item), before: before[j], after: item, reordered: states[j] === 1 });
  });
  before.forEach((item, j) => states[j] || changes.push({ id: idOf(item), before: item }));
  cuts.set(listOf(value), [base, changes]);
  return changes;
}

/**
 * Returns a longest ascending subsequence of some different numbers. It ends with the earliest number that can
 * end one, and each of its numbers follows the earliest that can precede it.
 */
export function ascending(numbers: readonly number[]): readonly number[] {
  if (numbers.every((n, i) => i === 0 || numbers[i - 1] < n)) return numbers;
  /** By length, the indexes at which subsequences end. Their numbers descend. */
  const ends: number[][] = [];
  const previous = numbers.map((n, i) => {
    const length = search(ends, (indexes) => numbers[indexes.at(-1)!] > n);
    const shorter = ends[length - 1] ?? [];
    (ends[length] ??= []).push(i);
    return shorter[search(shorter, (k) => numbers[k] < n)];
  });
  const result: number[] = [];
  for (let i = ends.at(-1)![0]; i !== undefined; i = previous[i]) result.push(numbers[i]);
  return result.reverse();
}

/** Puts each of the moving ids where it disagrees least with the order that its author wanted, and as late as it can. No other id moves. */
export function place(
  order: readonly string[],
  moving: readonly string[],
  wanted: readonly string[],
): string[] {
  const ranks = indexesOf(wanted);
  const moves = new Set(moving);
  const placed = order.filter((id) => !moves.has(id));
  const placedRanks = placed.map((id) => ranks.get(id) ?? -1);
  const highest = placedRanks.reduce((most, rank) => Math.max(most, rank), -1);
  wanted.forEach((id, rank) => {
    if (!moves.delete(id)) return;
    let index = rank < highest ? 0 : placed.length;
    for (let i = 0, score = 0, best = 0; rank < highest && i < placed.length; i++) {
      score += placedRanks[i] > rank ? -1 : placedRanks[i] >= 0 ? 1 : 0;
      if (score >= best) [best, index] = [score, i + 1];
    }
    placed.splice(index, 0, id);
    placedRanks.splice(index, 0, rank);
  });
  return placed;
}

/** Reports whether a write to a value of a type is cut into changes, and is not one value. */
export const isCut = (type: Type | undefined): boolean =>
  !!type &&
  (isList(type) ||
    (type.kind === "map" && isCut(type.of)) ||
    (type.kind === "object" && Object.values(type.fields ?? {}).some(isCut)));

/**
 * Returns the present value with a pending write on top. Only the fields, additions, removals and placements in which
 * the write differs from its base are laid on it. A change to an item that is not present does not show.
 */
export function lay(type: Type | undefined, base: Value, value: Value, present: Value): Value {
  if (!isCut(type) || same(type, base, present)) return value;
  if (isList(type!)) return layList(type!, base, value, present);
  return value === null ? null : layEntries(type!, base, value, present);
}

function layEntries(type: Type, base: Value, value: Value, present: Value): Item {
  const result = { ...(present as Item) };
  for (const name of differing(type, base, value))
    withMember(
      result,
      name,
      lay(typeAt(type, name), at(base, name), at(value, name), at(result, name)),
    );
  return result;
}

function layList(type: Type, base: Value, value: Value, present: Value): Value {
  const changes = cut(type, base, value);
  const items: (Item | undefined)[] = listOf(present).slice();
  // Most writes change an item or two, and a search is then quicker than an index.
  const indexes = changes.length > 4 ? indexesOf(idsOf(present)) : undefined;
  const moving: string[] = [];
  for (const { id, before, after, reordered } of changes) {
    const i = indexes ? (indexes.get(id) ?? -1) : items.findIndex((item) => item?.$id === id);
    if (i < 0 ? after && !before : before && reordered) moving.push(id);
    if (i < 0 && after && !before) items.push(after);
    else if (i >= 0 && before) items[i] = after && layEntries(type.of!, before, after, items[i]!);
  }
  const result = (items.includes(undefined) ? items.filter((item) => item) : items) as Item[];
  if (result.length === 0 && (value === null || (present === null && base !== null))) return null;
  // Items that are appended stand where they should already.
  const isLast = (array: Value, i: number) =>
    idOf(listOf(array).at(i - moving.length)) === moving[i];
  const arePlaced = moving.every((_, i) => isLast(value, i) && isLast(result, i));
  return arePlaced ? result : arranged(result, moving, idsOf(value));
}

function arranged(items: Item[], moving: string[], wanted: readonly string[]): Item[] {
  const ids = items.map(idOf);
  const indexes = indexesOf(ids);
  return place(ids, moving, wanted).map((id) => items[indexes.get(id)!]);
}

/** Returns an item of an array as it is once it has moved from one record to another. */
export function moved({ keyed }: Type, item: Item, from: string, to: string): Item {
  const result = { ...item, [ID]: rehome(idOf(item), from, to) };
  const chosen = at(item, CHOSEN);
  return keyed && typeof chosen === "string"
    ? { ...result, [CHOSEN]: rehome(chosen, from, to) }
    : result;
}

/** Returns an array with one more item, placed by the order that its author wanted, or else last. One that has the item stays as it is. */
export function insert(array: Value, item: Item, wanted: readonly string[]): Value {
  if (idsOf(array).includes(idOf(item))) return array;
  const items = [...listOf(array), item];
  return wanted.includes(idOf(item)) ? arranged(items, [idOf(item)], wanted) : items;
}
