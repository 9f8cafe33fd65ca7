// The rules by which two changes to one field are combined. spec/lenses.md, section 8.5, has them.

import { equal } from "../data.js";
import { align, compareText, GUESSED, identify } from "../expr/index.js";
import type { MergeRule, Type, Value } from "./catalog.js";
import { sizeOf } from "./diff.js";
import { holds } from "./values.js";
import { mergeText } from "./words.js";

/** A rule as a cell holds it: an index into RULES. */
export type Rule = number;

export const [LAST, TEXT, SUM, SET, LIST] = [0, 1, 2, 3, 4];

/** The result of a merge. One that has clashed may lack a part of one side's change, and is a conflict too. */
export type Merged = [value: Value, clashed?: boolean];

/**
 * Each rule's name, the kinds of field that it suits, and its three-way merge. Each argument is null
 * or of the field's type. A merge returns undefined if it cannot keep both changes.
 */
const RULES: [MergeRule?, string[]?, ((...sides: Value[]) => Merged | undefined)?][] = [
  [],
  ["text", ["string"], (base, theirs, ours) => mergeText(base, theirs, ours)],
  ["sum", ["int", "number"], mergeSum],
  ["set", ["array"], mergeSet],
  ["list", ["array"], mergeList],
];

/** Returns the rule with this name, if it suits a type. */
export function ruleFor(name: MergeRule | undefined, { kind }: Type): Rule {
  const rule = RULES.findIndex(([known, kinds]) => known === name && kinds?.includes(kind));
  return Math.max(rule, LAST);
}

/**
 * How much larger than a write the values that it is merged with at once may be. A small edit that met a
 * huge value would otherwise cost as much to apply as a huge edit, again and again. It is left to the fold.
 */
const MERGE_SLACK_BYTES = 64 << 10;
/** The slack falls to this for the later ops of a long edit. */
const LEAST_SLACK_BYTES = 4 << 10;
/** How many bytes of text take as long to merge as one item of an array. */
const ITEM_BYTES = 64;
/** Keeps a cell that was merged at once as small as one that an edit wrote. */
export const MAX_MERGED_BYTES = 1000 << 10;

/** Reports whether a cell that holds ours may take over the base of one that it absorbs. */
export const affordable = (base: Value, ours: Value) =>
  sizeOf(base) <= MERGE_SLACK_BYTES + 2 * sizeOf(ours);

/** The share by which a number may change on its way through a unit conversion and back. */
export const ROUNDING_ERROR = 1e-12;

export const sameButForRounding = (was: unknown, is: unknown) =>
  typeof was === "number" && typeof is === "number"
    ? Math.abs(was - is) <= ROUNDING_ERROR * Math.abs(was)
    : equal(was, is);

/** Counts the items of arrays and the members of objects, at any depth. */
const itemsIn = (v: Value): number =>
  v && typeof v === "object"
    ? Object.values(v).reduce((n: number, x) => n + 1 + itemsIn(x!), 0)
    : 0;

/** Measures the work of merging a value. */
const bulk = (v: Value) => sizeOf(v) + ITEM_BYTES * itemsIn(v);

/** Reports whether a write, in the op at `index` of its edit, has not paid for a merge with their value. */
export function tooBulky(base: Value, theirs: Value, ours: Value, index: number): boolean {
  return bulk(theirs) > roomFor(base, ours, index);
}

/** Returns how bulky a value a write has paid to meet. `index` is the place of its op. */
export function roomFor(base: Value, ours: Value, index: number): number {
  return slackOf(index) + bulk(base) + 2 * bulk(ours);
}

export const slackOf = (index: number) =>
  Math.max(Math.floor(MERGE_SLACK_BYTES / (index + 1)), LEAST_SLACK_BYTES);

/** Combines two changes to a value, each made from base without sight of the other. */
export function merge(
  rule: Rule,
  type: Type,
  base: Value,
  theirs: Value,
  ours: Value,
): Merged | undefined {
  const combine = RULES[rule]?.[2];
  if (!combine) return undefined;
  if (equal(theirs, base)) return [ours];
  const counts = rule === SUM || rule === LIST || type.keyed; // the same change twice is two changes
  if (equal(ours, base) || (!counts && equal(ours, theirs))) return [theirs];
  const merged = (type.keyed ? mergeItems : combine)(base, theirs, ours);
  const value = merged?.[0] ?? null;
  return value === null || holds(type, value) ? merged : undefined;
}

/**
 * Merges objects that have ids, field by field. Where both sides changed one field, or one removed
 * an item that the other changed, ours wins there and nowhere else.
 */
export function mergeItems(...sides: Value[]): Merged | undefined {
  type Item = Record<string, Value>;
  const arrays = sides.map((side) => (side ?? []) as Item[]);
  const [b, t, written] = arrays.map((items) => new Map(items.map((item) => [item.id, item])));
  if ([b, t, written].some((side, i) => side.size < arrays[i].length)) return undefined;
  if (arrays.flat().some(({ id }) => typeof id !== "string")) return undefined;
  // Two new items that are merely alike are two items, so ours takes another id.
  const [o, suffixes] = [new Map<Value, Item>(), new Map<string, number>()];
  for (const item of arrays[2]) {
    let id = item.id as string;
    const collides = id.startsWith(GUESSED) && !b.has(id) && t.has(id);
    for (
      const [stem] = id.split("-");
      collides && [b, t, written, o].some((side) => side.has(id));
    ) {
      suffixes.set(stem, (suffixes.get(stem) ?? 0) + 1);
      id = `${stem}-${suffixes.get(stem)}`;
    }
    o.set(id, collides ? { ...item, id } : item);
  }
  const at = (item: Item, name: string) => (Object.hasOwn(item, name) ? item[name] : null);
  const changes = (from: Item, to = from) =>
    Object.keys({ ...from, ...to }).filter((name) => !equal(at(from, name), at(to, name)));
  // An item that was removed comes back under another id if an older app that still has it writes it again.
  const isNew = (id: Value) => t.has(id) && !b.has(id) && !o.has(id);
  const [renamed, taken, removed] = [new Map<Value, Value>(), new Set<Value>(), [] as Item[]];
  const follow = (item: Item, fits = (_their: Item, _key: string) => true) => {
    for (const name of Object.keys(item).sort(compareText)) {
      if (name === "id" || item[name] === null) continue;
      const other = identify([[{ key: item[name] }], "key"])[0].id as string;
      if (isNew(other) && !taken.has(other) && fits(t.get(other)!, name))
        return renamed.set(item.id, other) && taken.add(other);
    }
  };
  for (const [id, item] of b) {
    if (t.has(id) || (o.has(id) && changes(item, o.get(id)).length === 0)) continue;
    if (!follow(item) && !o.has(id)) removed.push({ ...item, id: null });
  }
  // Likewise one that we add again, after such an app has brought it along. To lose an id that somebody chose is a clash,
  // and so is to leave no trace of theirs.
  let clashed = false;
  for (const [id, item] of o) {
    if (b.has(id) || t.has(id)) continue;
    if (!follow(item, (their, key) => equal(at(their, key), item[key]))) continue;
    const theirs = Object.entries(t.get(renamed.get(id)!)!);
    clashed ||=
      !(id as string).startsWith(GUESSED) ||
      theirs.every(([name, value]) => value === null || at(item, name) !== null);
  }
  for (const side of renamed.size > 0 ? [b, o] : []) {
    const items = [...side];
    side.clear();
    for (const [old, item] of items) {
      const id = renamed.get(old) ?? old;
      side.set(id, { ...item, id });
    }
  }
  // If its new id is only a guess, it may not be the item that we removed.
  const guessed = arrays[1].filter(({ id }) => isNew(id) && (id as string).startsWith(GUESSED));
  clashed ||= align([guessed.map((item) => ({ ...item, id: null })), removed]).some((i) => i >= 0);
  // An item that they removed and we changed comes back, as if we had added it.
  const old = [...b].filter(([id, item]) => {
    const revived = !t.has(id) && changes(item, o.get(id)).length > 0;
    clashed ||= revived || (!o.has(id) && changes(item, t.get(id)).length > 0);
    return !revived;
  });
  // Each new item stays where we put it, unless they have added, removed or moved some.
  const [oldIds, theirIds, ourIds] = [new Map(old), t, o].map((side) => [...side.keys()]);
  const order = equal(oldIds, theirIds)
    ? ourIds
    : (mergeSet(oldIds, theirIds, ourIds)[0] as Value[]);
  const items = order.map((id) => {
    const [base = {}, theirs, ours] = [b, t, o].map((side) => side.get(id));
    if (!theirs || !ours) return theirs ?? ours!;
    const item = { ...theirs };
    for (const name of changes(base, ours)) {
      clashed ||= [base, ours].every((side) => !equal(at(side, name), at(theirs, name)));
      if (at(ours, name) === null) delete item[name];
      else item[name] = ours[name];
    }
    return item;
  });
  return [items.length === 0 && sides[2] === null ? null : items, clashed];
}

/** An empty base counts as zero. To clear the field is not a difference, so it cannot merge. */
function mergeSum(base: Value, theirs: Value, ours: Value): Merged | undefined {
  if (theirs === null || ours === null) return undefined;
  return [(theirs as number) + ((ours as number) - ((base as number | null) ?? 0))];
}

/**
 * Keeps a member of the base unless a side removed it, and adds what either side added.
 *
 * The order is theirs, with our additions at the end. If we changed which member comes first, or
 * reordered the old ones, it is ours instead: an app from before a wrap sees only the first.
 */
function mergeSet(base: Value, theirs: Value, ours: Value): Merged {
  const [b, t, o] = [base, theirs, ours].map(membersOf);
  const among = (some: Members, other: Members) => [...some.keys()].filter((key) => other.has(key));
  const [[first], [ourFirst]] = [b.keys(), o.keys()];
  const weLead = (first && ourFirst && first !== ourFirst) || !equal(among(b, o), among(o, b));
  const all = new Map(weLead ? [...o, ...t] : [...t, ...o]);
  const merged = [...all].filter(([key]) => !b.has(key) || (t.has(key) && o.has(key)));
  return [merged.length === 0 && ours === null ? null : merged.map(([, item]) => item)];
}

/**
 * Merges as a set whose equal items are different items, so each side's additions all arrive. Where
 * both sides removed a value that the base repeats, they may not have meant the same item.
 */
function mergeList(...sides: Value[]): Merged {
  const counts = sides.map(() => new Map<string, number>());
  const count = (side: number, key: string) => counts[side].get(key) ?? 0;
  const [base, theirs, ours] = sides.map(
    (array, side) =>
      array &&
      (array as Value[]).map((item) => {
        const key = keyOf(item);
        const nth = count(side, key);
        counts[side].set(key, nth + 1);
        return [item, nth, nth < count(0, key) ? 0 : side];
      }),
  );
  const thins = (side: number, key: string) =>
    count(side, key) > 0 && count(side, key) < count(0, key);
  const merged = mergeSet(base, theirs, ours)[0] as Value[][] | null;
  const clashed = [...counts[0].keys()].some((key) => thins(1, key) && thins(2, key));
  return [merged && merged.map(([item]) => item), clashed];
}

/** The distinct items of an array, each by its key. */
type Members = Map<string, Value>;

const membersOf = (array: Value): Members =>
  new Map(((array as Value[] | null) ?? []).map((item) => [keyOf(item), item]));

/** Returns a text for a value that does not depend on the order of its keys. */
export function keyOf(v: Value): string {
  if (v === null || typeof v !== "object") return JSON.stringify(v);
  if (Array.isArray(v)) return `[${v.map(keyOf)}]`;
  const members = Object.entries(v).map(([key, item]) => keyOf(key) + keyOf(item as Value));
  return `{${members.sort()}}`;
}
