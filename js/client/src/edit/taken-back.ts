// A form's second save from one record is compared with that record, so what it takes back of the first is no change at all.

import { equal, isPlain, valueAt } from "../base/data.js";

/**
 * Returns the value that was `saved` from one that was `shown`, less the changes that a later value has taken back.
 * `now` is what the later save has left. It tells whether that has changed an item, or has put another beside it.
 */
export function takenBack(shown: unknown, saved: unknown, later: unknown, now?: unknown): unknown {
  if (isSame(saved, shown) || isSame(saved, later)) return saved;
  if (isSame(later, shown)) return later;
  if (Array.isArray(shown) && Array.isArray(saved) && Array.isArray(later))
    return itemsTakenBack(shown, saved, later, itemsOf(now));
  if (!isPlain(shown) || !isPlain(saved) || !isPlain(later)) return saved;
  return Object.fromEntries(
    Object.keys({ ...shown, ...saved }).flatMap((name) => {
      const member = takenBack(shown[name], saved[name], later[name], valueAt(now, [name]));
      return member === undefined ? [] : [[name, member]];
    }),
  );
}

function itemsTakenBack(
  shown: unknown[],
  saved: unknown[],
  later: unknown[],
  now: unknown[],
): unknown[] {
  const [inSaved, inLater] = [pair(shown, saved), pair(shown, later)];
  const added = [...saved.keys()].filter((i) => !inSaved.includes(i));
  const stillAdded = pair(
    added.map((i) => saved[i]),
    later.filter((_, i) => !inLater.includes(i)),
  );
  const [inNow, unwanted] = [pair(saved, now), pair(saved, without(now, later), false)];
  const result = saved.flatMap((item, i) => {
    const at = inSaved.indexOf(i);
    if (stillAdded[added.indexOf(i)] < 0) return [];
    const rest =
      inLater[at] >= 0 ? takenBack(shown[at], item, later[inLater[at]], now[inNow[i]]) : item;
    return unwanted[i] >= 0 && isSame(rest, item) ? [] : [rest];
  });
  const met = pair(later, now, false);
  inLater.forEach((i, at) => met[i] < 0 && inSaved[at] < 0 && result.splice(i, 0, later[i]));
  return result;
}

/** Returns the items of an array that another lacks. */
export function without(array: unknown, other: unknown): unknown[] {
  const found = pair(itemsOf(array), itemsOf(other), false);
  return itemsOf(array).filter((_, i) => found[i] < 0);
}

export const itemsOf = (value: unknown): unknown[] => (Array.isArray(value) ? value : []);

/** Returns the index that each item has among some others, or -1. They pair by id, and then by value. If it `mayGuess`, objects then pair in order. */
function pair(items: unknown[], others: unknown[], mayGuess = true): number[] {
  const found = items.map(() => -1);
  const free = new Set(others.keys());
  const idOf = (item: unknown) => valueAt(item, ["id"]);
  const passes = [
    (a: unknown, b: unknown) => !!idOf(a) && idOf(a) === idOf(b),
    isSame,
    (a: unknown, b: unknown) => isPartOf(a, b) || isPartOf(b, a),
    (a: unknown, b: unknown) => mayGuess && typeof a === "object" && (!idOf(a) || !idOf(b)),
  ];
  for (const agree of passes)
    items.forEach((item, at) => {
      for (const i of found[at] < 0 ? free : [])
        if (agree(item, others[i])) return free.delete((found[at] = i));
      return false;
    });
  return found;
}

const isSame = (a: unknown, b: unknown) => equal(a ?? null, b ?? null);

/** A form's item may lack its id and its defaults. */
const isPartOf = (part: unknown, whole: unknown) =>
  isPlain(part) &&
  isPlain(whole) &&
  Object.keys(part).every((name) => isSame(part[name], whole[name]));
