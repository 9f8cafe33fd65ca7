// Which items of an array can be followed through a write for sure. model/threeway/sure.go is the same thing in Go.

import { equal, isPlain } from "../data.js";
import { align, toJson } from "../expr/index.js";
import type { Value } from "./catalog.js";
import { at } from "./itemwise.js";
import type { Fields } from "./record.js";

/**
 * Returns `base` without the items whose fate in `ours` can only be guessed, at any depth, or `base` itself if there are none.
 *
 * A worn elbow of size 4 has gone from an array, and a spare one of size 9 has come. That may be a correction, or another
 * part. There is no doubt about an item that has an id or one of the keys, or if no stranger has come that could be it.
 * But there is if the key itself may have been corrected.
 */
export function sure(base: Value, ours: Value, keys: (string | undefined)[] = []): Value {
  if (equal(base, ours)) return base;
  if (isPlain(base)) {
    const is = isPlain(ours) ? ours : {};
    const members = entriesOf(base).map(
      ([name, v]) => [name, sure(v, at(is, name), keys)] as const,
    );
    return members.every(([name, v]) => v === at(base, name)) ? base : Object.fromEntries(members);
  }
  const [was, is] = [objects(base), objects(ours)];
  if (was.length === 0 || is.length === 0) return base;
  const key = ["id", ...keys].find((name) => name && was.some((item) => at(item, name) !== null));
  const hasKey = (item: Value) => !!key && at(item, key) !== null;
  const pairs = align([is, was, key]);
  const holders = countHolders(was, is, pairs);
  const successors: Value[] = [];
  let stranger = false;
  for (const [i, j] of pairs.entries()) {
    const inPlace = i === j && is.length === was.length;
    if (j >= 0 && (hasKey(is[i]) || resembles(was[j], is[i], inPlace, holders)))
      successors[j] = is[i];
    else stranger ||= !hasKey(is[i]);
  }
  const corrected = new Set(keys.flatMap((key) => rekeyed(was, is, key)));
  const items = was.flatMap((item, j) =>
    corrected.has(j) || (stranger && !successors[j] && !hasKey(item))
      ? []
      : [sure(item, successors[j] ?? null, keys)],
  );
  return was.every((item, j) => item === items[j]) ? base : items;
}

/**
 * Returns the indexes of the former objects whose key has gone, while one has come that is much the same but for its key.
 * That one has the same id, or else keeps at least half of the other values. A lens takes it for a new item.
 */
function rekeyed(was: Value[], is: Value[], key?: string): number[] {
  if (!key || key === "id") return [];
  const keyless = (item: Value) => ({ ...(item as Fields), [key]: null });
  const pairs = align([is, was, key]);
  const stays = new Set(pairs);
  const places = [...was.keys()].filter((j) => !stays.has(j));
  const gone = places.map((j) => keyless(was[j]));
  const come = is.filter((_, i) => pairs[i] < 0).map(keyless);
  return align([come, gone, "id"]).flatMap((j, i) => {
    if (j < 0) return [];
    const [values, kept] = compare(gone[j], come[i]);
    return at(gone[j], "id") !== null || 2 * kept.length >= values.length ? [places[j]] : [];
  });
}

/** Returns the entries of `was` that are not null, and those of them that `is` has kept. */
function compare(was: Value, is: Value) {
  const values = entriesOf(was).filter(([, v]) => v !== null);
  return [values, values.filter(([name, v]) => equal(v, at(is, name)))];
}

/** Reports whether any array in a value has an object with no id. Only such an item, or a key, can leave a doubt. */
export const hasStrangers = (v: Value): boolean =>
  objects(v).some((item) => at(item, "id") === null) ||
  (!!v && typeof v === "object" && Object.values(v).some(hasStrangers));

const entriesOf = (item: Value) => Object.entries(item as Fields);
const entryOf = (name: string, v: Value) => toJson([name, v]);

/** Returns nothing unless all the items are objects. */
const objects = (v: Value): Value[] => (Array.isArray(v) && v.every(isPlain) ? v : []);

/** Takes a field that is null for one that is absent. */
const differ = (a: Value, b: Value) =>
  [a, b].flatMap(entriesOf).some(([name]) => !equal(at(a, name), at(b, name)));

/** Counts the items that have each entry, in both arrays, but for the pairs that are equal. */
function countHolders(was: Value[], is: Value[], pairs: number[]): Map<string, number> {
  const changed = [...was];
  for (const [i, j] of pairs.entries()) {
    if (j >= 0 && !differ(was[j], is[i])) changed[j] = {};
    else changed.push(is[i]);
  }
  const holders = new Map<string, number>();
  for (const [name, v] of changed.flatMap(entriesOf)) {
    holders.set(entryOf(name, v), (holders.get(entryOf(name, v)) ?? 0) + 1);
  }
  return holders;
}

/**
 * Reports whether an item is surely a former one. It must keep most of that one's values, or one of two, and
 * either its place or a value that only the two have.
 */
function resembles(was: Value, is: Value, inPlace: boolean, holders: Map<string, number>): boolean {
  if (!differ(was, is)) return true;
  const [values, kept] = compare(was, is);
  const isUnique = kept.some(([name, v]) => holders.get(entryOf(name, v)) === 2);
  const keepsMost = 2 * kept.length > values.length || (kept.length === 1 && values.length === 2);
  return keepsMost && (inPlace || isUnique);
}

/**
 * Returns an array in which an item has the id that it had in a base, if it surely is the same one. That is
 * only for ids which were guessed from an item's content, and which the other array lacks: an amendment changes those.
 * The fields that are `ignored` do not align items, and count as kept.
 */
export function withFormerIds(present: Value, base: Value, ignored: string[] = []): Value {
  const [is, was] = [present, base].map(objects);
  const strays = (items: Value[], others: Value[]) => {
    const taken = new Set(others.map((item) => at(item, "id")));
    return items.filter(
      (item) => `${at(item, "id")}`.startsWith("~_") && !taken.has(at(item, "id")),
    );
  };
  const [come, gone] = [strays(is, was), strays(was, is)];
  if (come.length === 0 || gone.length === 0) return present;
  const rest = (item: Value): Fields =>
    Object.fromEntries(
      Object.entries(item as Fields).filter(([name]) => name !== "id" && !ignored.includes(name)),
    );
  const pairs = align([come.map(rest), gone.map(rest)]);
  const ids = new Map<Value, Value>();
  for (const [i, j] of pairs.entries()) {
    if (j < 0) continue;
    const kept = Object.fromEntries(ignored.map((name) => [name, at(gone[j], name)]));
    const [former, item] = [gone[j], come[i]].map((each) => [{ ...rest(each), ...kept }]);
    if (sure(former, item) === former) ids.set(come[i], at(gone[j], "id"));
  }
  return is.map((item) => (ids.has(item) ? { ...(item as Fields), id: ids.get(item)! } : item));
}
