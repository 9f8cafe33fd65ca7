// Ana changes a city from Leeds to York, over Bo's unseen Hull, and then back to Leeds. As one cell her
// two writes would leave the city alone, so Hull would return, although her write is the last and Bo has
// been told that he lost. Only a lens knows the parts of a value, and applying an edit runs none. So two
// writes become one cell only if the second plainly takes back nothing of the first.

import { equal, isPlain } from "../data.js";
import { reword } from "./additions.js";
import { counter, piecesOf } from "./agreed.js";
import type { Slot, Value } from "./catalog.js";
import { applyDiff } from "./diff.js";
import { REBASING } from "./rebase.js";
import type { Cell } from "./record.js";
import type { SlotNode } from "./route.js";
import { keyOf, LAST, LIST, SET, TEXT } from "./rules.js";

/**
 * Reports whether a contested cell, whose base is `middle`, must stay apart from its author's last one,
 * which started at `first`. Where rules merge all of it, the two are better as one: to type a word and
 * delete it again should leave alone a colleague's unseen copy. But a member that is put back into a set
 * must be there, even if a colleague has removed it too. So must a word, which the record may never have
 * held if it first came from a rejected edit.
 */
export function takesBack(
  nodes: ReadonlyMap<Slot, SlotNode>,
  { slot, value, contested = [] }: Cell,
  first: Value,
  middle: Value,
): boolean {
  const hasIds = contested.some(([s]) => nodes.get(s)?.def.type.keyed);
  if (hasIds && replacesItem(first, middle, value)) return true;
  const own = contested.filter(([other]) => other === slot);
  const ruling = own.length > 0 ? own : contested;
  const isRuled = ruling.every(
    ([s, rule]) =>
      rule !== LAST && rule !== REBASING && nodes.has(s) && !nodes.get(s)!.def.type.keyed,
  );
  const isSet = ruling.some(([, rule]) => rule === SET || rule === LIST);
  const isWords = isRuled && ruling.some(([, rule]) => rule === TEXT);
  if (isWords && putsBack(first, middle, value)) return true;
  if (isRuled && (!isSet || onlyRemoves(middle, value))) return false;
  return mayTakeBack(nodes.get(slot)!.def.type.kind, first, middle, value);
}

/**
 * Reports whether a cell removes a word or a member that an earlier one added, and no colleague did. The record may have had that piece
 * all along, if an edit that removed it was rejected. To type on or back within a word does not count, or each key would keep a cell.
 */
export function cutsAddition(
  earlier: Cell,
  cell: Cell,
  mayBeColleagues: (key: string, copies: number) => boolean,
): boolean {
  const [first, middle] = [earlier, cell].map(({ base, value }) => applyDiff(base!, value));
  const [f, m, l] = [first, middle, cell.value].map(counter);
  const [added] = reword(middle, cell.value);
  return piecesOf(middle).some((piece) => {
    const [key, cut] = [keyOf(piece), String(piece)];
    const isTyping = (word: string) => word.startsWith(cut) || cut.startsWith(word);
    return (
      m(key) > Math.max(f(key), l(key)) && !added.some(isTyping) && !mayBeColleagues(key, f(key))
    );
  });
}

/**
 * Reports whether one of two changes to an array adds an item with no id, and the other removes a different one. As one change
 * they would look like a correction, and a colleague's change to the removed item would go to the new one.
 */
function replacesItem(...values: Value[]): boolean {
  const [a, b, c] = values.map(itemsOf);
  const lacksId = (item: Value) => isPlain(item) && (item.id ?? null) === null;
  const turns = (b.length - a.length) * (c.length - b.length) < 0;
  return turns && without(a, c).some(lacksId) && without(c, a).some(lacksId);
}

const itemsOf = (v: Value) => (Array.isArray(v) ? (v as Value[]) : []);

/** Reports whether the second of two changes to a text adds a word that the first removed. */
function putsBack(first: Value, middle: Value, last: Value): boolean {
  const [[, removed], [added]] = [reword(first, middle), reword(middle, last)];
  return added.some((word) => removed.has(word));
}

/** Reports whether a change adds no item to an array, or cuts one piece out of a text. */
function onlyRemoves(was: Value, now: Value): boolean {
  if (Array.isArray(was)) return without(Array.isArray(now) ? now : [], was).length === 0;
  const texts = textsOf(now, was);
  return texts.length === 2 && !differences(texts)[0];
}

const textsOf = (...values: Value[]) =>
  values.map((v) => v ?? "").filter((v) => typeof v === "string");

/** Reports whether a write from `middle` to `last` may put some part back as it was in `first`. */
function mayTakeBack(kind: string, first: Value, middle: Value, last: Value): boolean {
  // A time in seconds has parts, and so has a status that becomes two flags.
  if (!["string", "array", "map", "object"].includes(kind))
    return !equal(first, middle) && !equal(middle, last);
  const texts = textsOf(first, middle, last);
  return new Set(texts).size === 3 ? !isTyping(texts) : restores([first], middle, last);
}

/**
 * Reports whether two changes to a text insert more and more in one place, or twice replace one word
 * among others and bring back none of its characters. A word may have parts too, as "10x20x30" has.
 */
function isTyping(texts: string[]): boolean {
  const [a, b, c] = differences(texts);
  if (!a && c.startsWith(b)) return true;
  const isWord = a !== texts[0] && /^[A-Za-z0-9]*$/.test(a + b + c);
  return isWord && ![...new Set(a)].some((character) => c.includes(character));
}

/** Returns some texts without the characters that all share at the start, and then at the end. */
function differences(texts: string[]): string[] {
  const all = texts.map((text) => [...text]);
  const shortest = Math.min(...all.map(({ length }) => length));
  const agree = (i: number) => all.every((text) => text.at(i) === all[0].at(i));
  let [start, end] = [0, 0];
  while (start < shortest && agree(start)) start++;
  while (start + end < shortest && agree(-end - 1)) end++;
  return all.map((text) => text.slice(start, text.length - end).join(""));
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
  const gone = without(earlier.flatMap(itemsOf), was);
  const [removed, added] = [without(was, itemsOf(now)), without(itemsOf(now), was)];
  if (gone.length === 0 || added.length === 0) return false;
  if (removed.length === 0) return without(added, gone).length < added.length;
  return removed.length > 1 || added.length > 1 || restores(gone, removed[0], added[0]);
}

/** Returns the items that are not among others. */
export function without(items: readonly Value[], others: readonly Value[]): Value[] {
  const known = new Set(others.map(keyOf));
  return items.filter((item) => !known.has(keyOf(item)));
}
