// Ana changes a city from Leeds to York, over Bo's unseen Hull, and then back to Leeds. As one cell her
// two writes would leave the city alone, so Hull would return, although her write is the last and Bo has
// been told that he lost. Only a lens knows the parts of a value, and applying an edit runs none. So two
// writes become one cell only if the second plainly takes back nothing of the first.

import { equal, isPlain } from "../data.js";
import type { Value } from "./catalog.js";
import { keyOf } from "./rules.js";

/** Reports whether a write from `middle` to `last` may put some part back as it was in `first`. */
export function mayTakeBack(first: Value, middle: Value, last: Value): boolean {
  const texts = [first, middle, last].map((v) => v ?? "").filter((v) => typeof v === "string");
  return new Set(texts).size === 3 ? !isTyping(texts) : restores([first], middle, last);
}

/**
 * Reports whether two changes to a text insert more and more in one place, or replace one word twice
 * without bringing back either end of it.
 */
function isTyping(texts: string[]): boolean {
  const all = texts.map((text) => [...text]);
  const shortest = Math.min(...all.map(({ length }) => length));
  const agree = (i: number) => all.every((text) => text.at(i) === all[0].at(i));
  let [start, end] = [0, 0];
  while (start < shortest && agree(start)) start++;
  while (start + end < shortest && agree(-end - 1)) end++;
  const [a, b, c] = all.map((text) => text.slice(start, text.length - end).join(""));
  if (!a && c.startsWith(b)) return true;
  return /^[A-Za-z0-9]*$/.test(a + b + c) && (!a || (a[0] !== c[0] && a.at(-1) !== c.at(-1)));
}

/** Reports whether a change may bring back one of some earlier values, or an item or a member of one. */
function restores(earlier: Value[], was: Value, now: Value): boolean {
  earlier = without(earlier, [was]);
  if (earlier.length === 0 || equal(was, now)) return false;
  if (without([now], earlier).length === 0) return true;
  if (isPlain(was)) {
    const member = (v: Value, key: string) =>
      isPlain(v) && Object.hasOwn(v, key) ? (v[key] as Value) : null;
    return Object.keys({ ...was, ...(isPlain(now) && now) }).some((key) => {
      const [before, after] = [member(was, key), member(now, key)];
      const members = () => earlier.map((v) => member(v, key));
      return !equal(before, after) && restores(members(), before, after);
    });
  }
  if (!Array.isArray(was)) return false;
  const items = (v: Value) => (Array.isArray(v) ? (v as Value[]) : []);
  const gone = without(earlier.flatMap(items), was);
  const [removed, added] = [without(was, items(now)), without(items(now), was)];
  if (gone.length === 0 || added.length === 0) return false;
  if (removed.length === 0) return without(added, gone).length < added.length;
  return removed.length > 1 || added.length > 1 || restores(gone, removed[0], added[0]);
}

/** Returns the items that are not among others. */
export function without(items: readonly Value[], others: readonly Value[]): Value[] {
  const known = new Set(others.map(keyOf));
  return items.filter((item) => !known.has(keyOf(item)));
}
