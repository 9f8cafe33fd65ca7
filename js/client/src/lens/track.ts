// An app writes an array whole, but means only what it changed. A plain cell cannot say that: a lens
// over items would compare it with the array as the other side last wrote it, however many writes have
// come between, and an amendment could not tell the values that the author entered from those that a
// wrong lens had shown it.
//
// So once another version has written an array, a write to it is tracked. Its cell keeps its base, and
// the fold makes just that change to the array as it stands. To pruning it is a contested cell with no rival.

import { equal, isPlain } from "../data.js";
import { align, Pattern } from "../expr/index.js";
import { MAX_SLOTS, type Era, type Slot, type Value } from "./catalog.js";
import { applyDiff, makeDiff, type Diff } from "./diff.js";
import { at } from "./itemwise.js";
import type { Cell, Fields } from "./record.js";
import type { Hop, SlotNode } from "./route.js";
import { affordable, mergeItems, sameButForRounding, type Merged } from "./rules.js";
import { separators } from "./text.js";
import { holds } from "./values.js";

/** Stands in a tracked cell where a contested one has the rule of its own slot. */
export const TRACKING = 5;

export const isTracked = (cell: Cell | undefined) => cell?.contested?.[0][1] === TRACKING;

/** Reports whether a hop is of a lens over items that reads a memory, and was published by some version. */
export const remembers = (hop: Hop, horizon: number) =>
  !!hop.items && hop.from.length > 1 && isPublished(hop, horizon);

export const isPublished = ({ from, to }: Hop, horizon: number) =>
  Math.max(from[0].slot, to[0].slot) < (horizon + 1) * MAX_SLOTS;

/** Reports whether a lens that was published by some version converts the items of a slot. Only such a lens has two memories. */
export const converts = ({ route }: SlotNode, horizon: number) =>
  route.some((hop) => remembers(hop, horizon) && hop.to.length > 1);

/** Returns a plain cell as a tracked one, if its slot needs that. `base` is given if its author saw the array as it stands. */
export function track(cells: Cell[], cell: Cell, node: SlotNode, horizon: number, base?: Diff) {
  if (cell.contested || cell.with || !node.route.some((hop) => remembers(hop, horizon)))
    return cell;
  const met = cells.filter(({ slot }) => node.marks.has(slot));
  if (met.every(({ slot }) => slot === node.slot)) return cell;
  const [last, seen] = [met.at(-1)!, base && applyDiff(base, cell.value)];
  if (!base || (seen !== null && !holds(node.def.type, seen))) {
    if (last.slot !== node.slot || (last.contested && !isTracked(last))) return cell;
    base = makeDiff(last.value, cell.value);
  }
  return { ...cell, base, contested: [[node.slot, TRACKING] as const], horizon };
}

/**
 * Returns a plain write of a text as a tracked one, if its route cuts it into parts, and the last cell of one of those holds
 * the separator. If the text does not match a pattern, any part that has been written may be why. The fold can then cut it like
 * the record's parts. It goes by the lens at the edit's place in the log.
 */
export function trackWhole(
  nodes: ReadonlyMap<Slot, SlotNode>,
  cells: Cell[],
  cell: Cell,
  { texts, latest }: Era,
): Cell {
  const node = nodes.get(cell.slot)!;
  if (cell.contested || cell.with || cell.value === null) return cell;
  const lastOf = (part?: SlotNode) =>
    cells.findLast(
      ({ slot }) => node.marks.has(slot) && (!part || nodes.get(slot)!.origin === part.origin),
    );
  for (const { from, to, lens } of node.route) {
    const text = from.length === 1 && to.length > 1 && texts?.[lens];
    if (!text) continue;
    const isRest = (i: number) => !text.pattern && i === (text.rest ?? 0);
    const mayBeOdd =
      to.some((part, i) => !isRest(i) && separators(text, lastOf(part)?.value) > 0) ||
      (text.pattern &&
        from[0].origin === node.origin &&
        to.some((part) => lastOf(part)) &&
        !new Pattern(text.pattern).match(cell.value as string));
    if (!mayBeOdd) continue;
    // With the earlier value as its base, it takes that cell's place.
    const last = lastOf()!;
    const isAlike = separators(text, last.value) === separators(text, cell.value);
    const base = last.slot === node.slot && isTracked(last) && isAlike ? last.value : null;
    const [contested, horizon] = [[[node.slot, TRACKING] as const], Math.max(latest, cell.version)];
    return { ...cell, base: makeDiff(base, cell.value), contested, horizon };
  }
  return cell;
}

/**
 * Reports whether a cell leaves nothing of an array whose items a lens converts. The earlier cells, which an amendment
 * would have needed, are then dropped. Pruning would keep them all, since each lens goes on to read its memory.
 */
export const empties = (node: SlotNode, cell: Cell, horizon: number) =>
  converts(node, horizon) &&
  (isTracked(cell) || !(cell.contested || cell.with)) &&
  Object.keys(cell.value ?? {}).length === 0 &&
  !node.route.some((hop) => !hop.items && hop.from.length > 1 && isPublished(hop, horizon));

/**
 * Appends a tracked cell. It takes the place of the one that it follows, whoever wrote that, if one
 * change from that cell's base says as much as the two.
 */
export function pushTracked(
  node: SlotNode,
  cells: Cell[],
  cell: Cell,
  readsIt: (later: Cell) => boolean,
): void {
  const earlier = cells.filter(({ slot }) => node.marks.has(slot)).at(-1);
  cells.push(cell);
  if (earlier?.slot !== cell.slot || !isTracked(earlier)) return;
  // To take a cell away from under a contest that has read it would change how that merged.
  if (cells.slice(cells.indexOf(earlier) + 1, -1).some(readsIt)) return;
  // If the earlier change was not rebased, it must not become so.
  const rebases = converts(node, cell.horizon!);
  if (rebases !== converts(node, earlier.horizon!)) return;
  const [first, middle] = [earlier, cell].map((c) => applyDiff(c.base!, c.value));
  if (!affordable(first, cell.value) || !equal(earlier.value, middle)) return;
  const givesIds = (hop: Hop) => remembers(hop, cell.horizon!) && hop.to[0].def.type.keyed;
  const names = !node.def.type.keyed && node.route.some(givesIds);
  if (!composes([first, middle, cell.value], rebases, names)) return;
  cells[cells.length - 1] = { ...cell, base: makeDiff(first, cell.value) };
  cells.splice(cells.indexOf(earlier), 1);
}

const itemsOf = (v: Value) => (Array.isArray(v) ? v : []);
const fieldsOf = (v: Value) => (isPlain(v) ? (v as Fields) : {});

/**
 * Reports whether each item of the last value, at any depth, is the same item of the first, whether or not it is followed through
 * the middle. If a lens converts the items, no field may have gone back to its first value either. If a lens names them, one
 * that was new in the middle may not have changed, since its id comes from what it held then.
 */
function composes(values: Value[], converts: boolean, names: boolean): boolean {
  if (equal(values[0], values[1]) || equal(values[1], values[2])) return true;
  if (isPlain(values[2])) {
    if (isPlain(values[0]) && !isPlain(values[1])) return false;
    const objects = values.map(fieldsOf);
    return Object.keys({ ...objects[0], ...objects[1] }).every((name) => {
      const [was, between, is] = objects.map((object) => at(object, name));
      const wentBack = converts && equal(was, is) && !equal(was, between);
      return !wentBack && composes([was, between, is], converts, names);
    });
  }
  const [first, middle, last] = values.map(itemsOf);
  const [earlier, direct] = [pair(middle, first), pair(last, first)];
  return pair(last, middle).every((via, i) => {
    if (direct[i] !== (earlier[via] ?? -1)) return false;
    if (direct[i] < 0) return !names || via < 0 || equal(middle[via], last[i]);
    return composes([first[direct[i]], middle[via], last[i]], converts, names);
  });
}

/** Returns the index of the former item that each item is, or -1. It goes by id if all of them have one. */
export function pair(items: Value[], former: Value[]): number[] {
  const byId = [...items, ...former].every((item) => at(fieldsOf(item), "id") !== null);
  return align([items, former, byId ? "id" : undefined]);
}

/**
 * Makes a change to an array or a map again, on the same items as an amended lens now shows them. Whatever
 * the author left as it was in base takes its present value, and all else is as the author wrote it.
 */
export function rebase(base: Value, present: Value, ours: Value): Value {
  if (equal(base, present) || base === null) return ours;
  const part = (base: Value, present: Value, ours: Value) =>
    base !== null && equal(base, ours) ? present : rebase(base, present, ours);
  if (Array.isArray(ours)) {
    const was = itemsOf(base);
    const is = withDerivedIds(itemsOf(present), was);
    const isInStep = (j: number, i: number) =>
      j === i || (j < 0 && at(fieldsOf(was[i]), "id") === null);
    if (was.length !== is.length || !pair(was, is).every(isInStep)) return ours;
    return pair(ours, was).map((j, i) => (j < 0 ? ours[i] : part(was[j], is[j], ours[i])));
  }
  if (!isPlain(ours) || !isPlain(present)) return ours;
  const was = fieldsOf(base);
  const members = Object.entries({ ...present, ...ours }).flatMap(([name, v]) => {
    if (!Object.hasOwn(ours, name)) return Object.hasOwn(was, name) ? [] : [[name, v]];
    const member = part(at(was, name), at(present, name), v as Value);
    return member === null && v !== null ? [] : [[name, member]];
  });
  return Object.fromEntries(members);
}

/**
 * Returns the present items with the ids that those in their places had. An id that is derived from
 * an item's content changes when an amendment converts that otherwise.
 */
function withDerivedIds(present: Value[], base: Value[]): Value[] {
  const idOf = (item: Value) => at(fieldsOf(item), "id");
  const isDerived = (id: Value) => typeof id === "string" && id.startsWith("~");
  const taken = new Set(present.map(idOf));
  return present.map((item, i) => {
    const id = idOf(base[i] ?? null);
    return isDerived(id) && isDerived(idOf(item)) && !taken.has(id)
      ? { ...fieldsOf(item), id }
      : item;
  });
}

/** Merges arrays whose objects have no ids. Each has those of the items in the same places of another array. */
export function mergeItemsLike(sides: Value[], keyed: Value[]): Merged | undefined {
  if (sides.some((side, i) => itemsOf(side).length !== itemsOf(keyed[i]).length)) return undefined;
  const renamed = (item: Value, rename: (name: string) => string): Fields =>
    Object.fromEntries(Object.entries(item as Fields).map(([name, v]) => [rename(name), v]));
  // With a dot in front, no field is called id.
  const withIds = (side: Value, i: number) =>
    side &&
    itemsOf(side).map((item, j) => {
      return { ...renamed(item, (name) => `.${name}`), id: at(at(keyed[i], j), "id") };
    });
  const merged = mergeItems(...sides.map(withIds));
  const items = merged?.[0] as Fields[] | null | undefined;
  for (const item of items ?? []) delete item.id; // each is a copy that was made above
  const plain = items?.map((item) => renamed(item, (name) => name.slice(1)));
  return merged && [plain ?? null, merged[1]];
}

/** Reports whether some part of `was`, other than null or the id of a keyed item, is not in the same place in `is`. */
export function lacks(is: Value, was: Value, keyed: boolean): boolean {
  if (was === null) return false;
  if (Array.isArray(was)) {
    const items = itemsOf(is);
    return items.length !== was.length || was.some((v, i) => lacks(items[i], v, keyed));
  }
  if (!isPlain(was)) return !sameButForRounding(was, is);
  const isLost = ([name, v]: [string, unknown]) =>
    !(keyed && name === "id") && lacks(at(fieldsOf(is), name), v as Value, false);
  return Object.entries(was).some(isLost);
}
