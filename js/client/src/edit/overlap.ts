// How the changes of two saves from the same values relate. model/pending/overlap.go has the same tests.

import { equal, isPlain, sharedEnds, valueAt, type Plain } from "../base/data.js";

interface Leeway {
  /** A later value may replace one that was saved. */
  mayChange?: boolean;
  /** So it may in an item that the saved value has added. */
  mayChangeNew: boolean;
  /** The later value may be a second form's, so an item that has more than an added one is another. */
  isOther?: boolean;
}

/** Reports whether a later value keeps all that a saved one has changed. It may wrongly say no, and must never wrongly say yes. */
export function goesOn(shown: unknown, saved: unknown, later: unknown, how: Leeway): boolean {
  if (isSame(saved, shown) || isSame(saved, later)) return true;
  if (isSame(later, shown)) return false;
  if (isPlain(saved) && isPlain(later))
    return Object.keys({ ...(shown as Plain), ...saved }).every((name) =>
      goesOn(valueAt(shown, [name]), saved[name], later[name], how),
    );
  if (!Array.isArray(saved) || !Array.isArray(later)) return !!how.mayChange;
  const was = itemsOf(shown);
  const [inSaved, inLater] = [pair(was, saved), pair(was, later)];
  const isInPlace = was.length === saved.length && was.length <= later.length;
  if (
    isInPlace &&
    was.every((item, i) => isPlain(item) && !item.id && goesOn(item, saved[i], later[i], how))
  )
    return true;
  const added = saved.filter((_, i) => !inSaved.includes(i));
  const fresh = later.filter((_, i) => !inLater.includes(i));
  const order = (at: number[]) =>
    `${[...was.keys()].filter((i) => inSaved[i] >= 0 && inLater[i] >= 0).sort((a, b) => at[a] - at[b])}`;
  return (
    was.every(
      (item, i) =>
        inLater[i] < 0 ||
        (inSaved[i] >= 0 && goesOn(item, saved[inSaved[i]], later[inLater[i]], how)),
    ) &&
    pair(added, fresh, how.isOther).every(
      (at, i) => at >= 0 && (how.mayChangeNew || isPartOf(added[i], fresh[at])),
    ) &&
    [order([...was.keys()]), order(inLater)].includes(order(inSaved))
  );
}

/** Reports whether a later value adds, at any depth, an item that a saved one has added. */
export function addsAgain(
  shown: unknown,
  saved: unknown,
  later: unknown,
  isOther?: boolean,
): boolean {
  const itemsIn = (value: unknown): unknown[] =>
    typeof value === "object" && value
      ? [...itemsOf(value), ...Object.values(value).flatMap(itemsIn)]
      : [];
  const [added, fresh] = [saved, later].map((each) => {
    const [all, kept] = [itemsIn(each), pair(itemsIn(shown), itemsIn(each))];
    return all.length > kept.filter((at) => at >= 0).length
      ? all.filter((_, i) => !kept.includes(i))
      : [];
  });
  return pair(added, fresh, isOther).some((at) => at >= 0);
}

/** Reports whether a saved text only has one more piece than was shown, and a later one has one more again. */
export const typesOn = (shown: unknown, saved: unknown, later: unknown): boolean =>
  isOneInsertion(shown ?? "", saved) && isOneInsertion(saved, later);

function isOneInsertion(before: unknown, after: unknown): boolean {
  if (typeof before !== "string" || typeof after !== "string") return false;
  const [start, end] = sharedEnds(before, after);
  return start + end === before.length;
}

/** Returns the ids of the entries that a list has gained, if it still has those that were shown, unchanged and in their order. */
export function addedIds(shown: unknown, present: unknown): string[] | undefined {
  const was = itemsOf(shown);
  const added: unknown[] = [];
  let kept = 0;
  for (const item of itemsOf(present))
    if (kept < was.length && isPartOf(was[kept], item)) kept++;
    else added.push(valueAt(item, ["id"]));
  const areKnown = added.length > 0 && added.every((id) => typeof id === "string");
  return kept === was.length && areKnown ? (added as string[]) : undefined;
}

/** Returns the index that each item has among some others, or -1. They pair by id, or else by value, and never by a guess. */
export function pair(items: unknown[], others: unknown[], isOther?: boolean): number[] {
  const [found, free] = [items.map(() => -1), new Set(others.keys())];
  const idOf = (item: unknown) => valueAt(item, ["id"]);
  const isAlike = (a: unknown, b: unknown) =>
    idOf(a) && idOf(b) ? idOf(a) === idOf(b) : isPartOf(b, a) || (!isOther && isPartOf(a, b));
  for (const agree of [isSame, isAlike])
    items.forEach((item, at) => {
      for (const i of found[at] < 0 ? free : [])
        if (agree(item, others[i])) return free.delete((found[at] = i));
      return false;
    });
  return found;
}

export const itemsOf = (value: unknown): unknown[] => (Array.isArray(value) ? value : []);

export const isSame = (a: unknown, b: unknown) => equal(a ?? null, b ?? null);

/** A form's item may lack its id and its defaults. */
const isPartOf = (part: unknown, whole: unknown) =>
  isPlain(part) &&
  isPlain(whole) &&
  Object.keys(part).every((name) => isSame(part[name], whole[name]));
