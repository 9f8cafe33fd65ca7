// The items of an array have no identity. These functions give them one, so that what a newer
// version keeps about an item can follow it when an older version writes the whole array again.

import { utf8 } from "./bytes.js";
import { change, toJson } from "./json.js";
import { asList, asMap, asString, isMap, type Entries, type Run } from "./run.js";
import { tryIndex } from "./values.js";

/** Where many items share an entry, each is compared with only those this near to its own place among them. */
const REACH = 8;
/** What it counts that an item shares an entry with just one former item. */
const UNIQUE_VOTE = 1 << 20;
/** What `align` spends on each entry of an item that has changed. */
const ENTRY_STEPS = 32;

/** Starts an id that was made from all of an item's content. Items that were made apart may share it. */
export const GUESSED = "~_";

/**
 * Returns, for each item, the index of the former item that it is, or -1. It pairs the surest
 * first: equal items that have not moved, then other equal items, and then those that share the
 * most, so that an item survives an edit.
 */
export function align([list, formerList, key]: unknown[], run?: Run): number[] {
  const items = asList(list);
  const former = asList(formerList);
  const found = items.map(() => -1);
  const taken = new Set<number>();
  if (items.length === 0 || former.length === 0) return found;
  const join = (i: number, at?: number) => {
    if (at !== undefined && found[i] < 0 && !taken.has(at)) taken.add((found[i] = at));
  };
  const inOrder = (is: string[], was: string[]) => {
    const waiting = new Map<string, number[]>(); // last first
    for (let at = was.length; at-- > 0;) {
      if (was[at] && !taken.has(at) && !waiting.get(was[at])?.push(at)) waiting.set(was[at], [at]);
    }
    is.forEach((text, i) => found[i] < 0 && join(i, waiting.get(text)?.pop()));
  };

  const is = items.map(content);
  const was = former.map(content);
  const count = is.length;
  const formerCount = was.length;
  for (let i = 0; i < count && (is[i] === was[i] || count === formerCount); i++) {
    if (is[i] === was[i]) join(i, i);
  }
  for (let n = 1; n <= count && is[count - n] === was[formerCount - n]; n++) {
    join(count - n, formerCount - n);
  }
  inOrder(is, was);

  // Among those with the same key, a rare entry counts for more than a common one.
  const [keys, formerKeys] = [items, former].map((all) => all.map((item) => keyText(item, key)));
  const index = new Map<string, Map<string, { holders: number[]; seen: number }>>();
  former.forEach((item, at) => {
    if (taken.has(at)) return;
    const group = index.get(formerKeys[at]) ?? new Map();
    index.set(formerKeys[at], group);
    for (const pair of entriesOf(item)) {
      const text = toJson(pair);
      if (pair[1] === null || group.get(text)?.holders.push(at)) continue;
      group.set(text, { holders: [at], seen: 0 });
    }
  });
  const matches = items.flatMap((item, i) => {
    if (found[i] >= 0) return [];
    run?.spend(ENTRY_STEPS * entriesOf(item).length);
    const votes = new Map<number, number>();
    const group = index.get(keys[i]);
    for (const pair of entriesOf(item)) {
      const shared = group?.get(toJson(pair));
      if (!shared) continue;
      const { holders } = shared;
      const place = Math.min(shared.seen++, holders.length - 1);
      for (const at of holders.slice(Math.max(place - REACH, 0), place + REACH + 1)) {
        votes.set(at, (votes.get(at) ?? 0) + Math.floor(UNIQUE_VOTE / holders.length));
      }
    }
    return Array.from(votes, ([at, sum]) => [i, at, sum]);
  });
  matches.sort((a, b) => b[2] - a[2] || a[0] - b[0] || a[1] - b[1]);
  for (const [i, at] of matches) join(i, at);
  inOrder(keys, formerKeys);
  return found;
}

const entriesOf = (item: unknown) => (isMap(item) ? Object.entries(item) : []);

/** Returns the text of all that an item has but nulls. */
const content = (item: unknown) => toJson(isMap(item) ? change(item, item) : item);

/** Returns the text of an item's key field, or "" if there is no key or the field is null. */
function keyText(item: unknown, key: unknown): string {
  const value = key === undefined ? null : tryIndex(asMap(item), asString(key));
  return value === null ? "" : toJson(value);
}

/**
 * Gives an id to each map that has none, or has that of an earlier one. The id comes from the
 * item's key, or else its content, so every device finds the same.
 */
export function identify([list, key]: unknown[]): Entries[] {
  const items = asList(list).map(asMap);
  const owners = new Map<unknown, number>();
  for (let i = items.length; i-- > 0;) owners.set(items[i].id, i);
  const repeats = new Map<string, number>();
  return items.map((item, i) => {
    let { id } = item;
    if (typeof id !== "string" || owners.get(id) !== i) {
      const fnv1a = (hash: number, byte: number) => Math.imul(hash ^ byte, 16777619) >>> 0;
      const text = keyText(item, key);
      const hash = utf8(text || content(item)).reduce(fnv1a, 2166136261);
      const stem = (text ? "~" : GUESSED) + hash.toString(36);
      for (id = stem; owners.has(id); id = `${stem}-${repeats.get(stem)}`) {
        repeats.set(stem, (repeats.get(stem) ?? 0) + 1);
      }
      owners.set(id, i);
    }
    return change(item, { id });
  });
}
