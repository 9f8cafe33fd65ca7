// A form's second save from one record is compared with that record, so what it takes back of the first is no change at all.

import { equal, isPlain, valueAt } from "../base/data.js";

/** Returns the value that was `saved` from one that was `shown`, less the changes that a later value has taken back. */
export function takenBack(shown: unknown, saved: unknown, later: unknown): unknown {
  if (isSame(saved, shown) || isSame(saved, later)) return saved;
  if (isSame(later, shown)) return later;
  if (Array.isArray(shown) && Array.isArray(saved) && Array.isArray(later))
    return itemsTakenBack(shown, saved, later);
  if (!isPlain(shown) || !isPlain(saved) || !isPlain(later)) return saved;
  return Object.fromEntries(
    Object.keys({ ...shown, ...saved }).flatMap((name) => {
      const member = takenBack(shown[name], saved[name], later[name]);
      return member === undefined ? [] : [[name, member]];
    }),
  );
}

function itemsTakenBack(shown: unknown[], saved: unknown[], later: unknown[]): unknown[] {
  const [inSaved, inLater] = [pair(shown, saved), pair(shown, later)];
  const added = [...saved.keys()].filter((i) => !inSaved.includes(i));
  const stillAdded = pair(
    added.map((i) => saved[i]),
    later.filter((_, i) => !inLater.includes(i)),
  );
  const result = saved.flatMap((item, i) => {
    const at = inSaved.indexOf(i);
    if (at < 0) return stillAdded[added.indexOf(i)] < 0 ? [] : [item];
    return [inLater[at] < 0 ? item : takenBack(shown[at], item, later[inLater[at]])];
  });
  inLater.forEach((i, at) => i >= 0 && inSaved[at] < 0 && result.splice(i, 0, later[i]));
  return result;
}

/** Returns the index that each item has among some others, or -1. They pair by id, then by value, and then in order. */
function pair(items: unknown[], others: unknown[]): number[] {
  const found = items.map(() => -1);
  const free = new Set(others.keys());
  const idOf = (item: unknown) => valueAt(item, ["id"]);
  const passes = [
    (a: unknown, b: unknown) => !!idOf(a) && idOf(a) === idOf(b),
    isSame,
    (a: unknown, b: unknown) => !idOf(a) || !idOf(b),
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
