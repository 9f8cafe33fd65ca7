// To keep one side of an overwrite is to choose what the two sides fought over, and nothing else. Suppose
// that an old app's street beat a new app's, and that the new app's postcode merged. To write the old
// app's address again would put the old postcode back. So we work out the record with each side winning,
// and make only the change from the one to the other.

import { equal, isPlain } from "../data.js";
import { GUESSED } from "../expr/items.js";
import type { Slot, Value } from "./catalog.js";
import { Changes } from "./changes.js";
import { isDerived, keyed } from "./composite.js";
import { makeCell, type Conflict } from "./conflict.js";
import { applyDiff, makeDiff } from "./diff.js";
import { fold } from "./fold.js";
import { at } from "./itemwise.js";
import { merging, type Rules } from "./merge.js";
import { isRebased } from "./rebase.js";
import { NOBODY, type Cell, type Fields, type SlotValue } from "./record.js";
import { SUM } from "./rules.js";
import { isTracked, trackWhole } from "./track.js";
import type { Translator } from "./translator.js";

type Cells = readonly Cell[];

/** What the fold holds for one slot. */
type State = [value: Value, untranslated: boolean];

/** An array's items by the ids of their rows, in order. */
export type Items = Map<string, Value>;

/** An array of plain values may have "", 0, false or null as an item. */
export const exists = (item?: Value): item is Value => item !== undefined;

/** An item that was fought over. */
interface Contested {
  /** Of its row. */
  id: string;
  slot: Slot;
  /** As the other side and this one would have it. A side that has removed it, or moved it away, has none. */
  from?: Value;
  to?: Value;
  /** As both sides had seen it, if that is known. */
  seen?: Value;
  /** As the loser's write has it. */
  written?: Value;
  /** What now has its id in its array. */
  present?: Value;
  /** The items of that array which may be this one under another id. */
  newcomers: Items;
}

/**
 * Is given each item that is to be changed or that its array no longer has, and may throw. If such an item is to
 * come back, it returns `true`, or an array of the item itself if that is to move here from another record.
 */
export type Locate = (item: Contested) => boolean | [Value] | undefined;

/**
 * Returns the write that makes one side of an overwrite stand in a record that has these cells, or
 * nothing if that side stands already.
 */
export function keeping(
  rules: Translator,
  cells: Cells,
  c: Conflict,
  which: "lost" | "won",
  locate: Locate = ({ from }) => !exists(from),
): SlotValue[] {
  const { nodes } = rules;
  const [{ lost, won }, side] = [c, c[which]];
  const { slot } = side;
  if (!nodes.has(lost.slot) || !nodes.has(won.slot)) return [{ slot, value: side.value }];
  const statesOf = (slots: Slot[], all: Cells): State[] => {
    const shown = slots.map((s) => ({ node: nodes.get(s)! }));
    fold(nodes, shown, all);
    return shown.map(({ node }) => [node.value, node.untranslated]);
  };
  const rewritten = (all: Cells, ...sets: SlotValue[]) => rewrite(rules, all, ...sets);
  const stateOf = (s: Slot, all: Cells) => statesOf([s], all)[0];
  /** Returns some cells followed by a change to the slot of another, which merges with them as far as it can. */
  const changed = (all: Cells, like: Cell, [from, untranslated]: State, value: Value) => {
    const set = { slot: like.slot, value, base: untranslated ? undefined : makeDiff(from, value) };
    return [...all, { ...merging(rules, all, set, strangerAt(like)), position: 1, launch: 0 }];
  };

  const marked = [...nodes.get(slot)!.marks];
  let after: Cells = rewritten(cells, side);
  const isInDoubt = isTracked(won) || isRebased(won);
  const items =
    !isInDoubt && !lost.omitted && !won.omitted && keepingItems(rules, cells, c, side, locate);
  if (items) return items;
  if (isInDoubt && !lost.omitted) {
    // The winner had seen the loser. To keep the lost side is to take back the winner's change, and no
    // other. To keep the winner is to make it again if that has been done.
    const undone = c.before ?? rewritten(cells, lost);
    const done = rewritten(undone, won);
    const change = (s: Slot, from: Cells, to: Cells) => {
      const [[base], [present], [wanted]] = [from, cells, to].map((all) => stateOf(s, all));
      const { value } = new Changes(base, present, wanted);
      return equal(value, present) ? cells : rewritten(cells, { slot: s, value });
    };
    after = change(lost.slot, done, undone);
    if (which === "won") after = after === cells ? change(won.slot, undone, done) : cells;
  } else if (
    // A sum's difference would count twice.
    !lost.omitted &&
    !won.omitted &&
    !marked.some((s) => rules.rule(s, strangerAt(side)) === SUM)
  ) {
    let outcomes = [rewritten(cells, lost, won), rewritten(cells, won, lost)];
    if (won.base) {
      const base = applyDiff(won.base, won.value);
      const saw = rewritten(cells, { slot: won.slot, value: base });
      const wins = changed(rewritten(saw, lost), won, [base, false], won.value);
      outcomes = [wins, changed(wins, lost, stateOf(lost.slot, saw), lost.value)];
    }
    const [chosen, other] = which === "won" ? outcomes : outcomes.reverse();
    const [wanted, untranslated] = stateOf(slot, chosen);
    if (!untranslated) after = changed(cells, side, stateOf(slot, other), wanted);
  }
  const states = statesOf(marked, after);
  if (equal(states, statesOf(marked, cells))) return [];
  return [{ slot, value: states[marked.indexOf(slot)][0] }];
}

/**
 * Returns the items that a slot has in some cells of a record, by the ids of the rows that another slot gives them, unless a lens
 * fails on either.
 */
export function itemsIn(
  rules: Rules,
  record: string,
  cells: Cells,
  slot: Slot,
  rows: Slot,
): Items | undefined {
  const shown = [slot, rows].map((s) => ({ node: rules.nodes.get(s)! }));
  fold(rules.nodes, shown, cells);
  const [values, ids] = [shown[0].node.value ?? [], keyed(shown[1].node.value)];
  if (shown.some(({ node }) => node.untranslated)) return undefined;
  if (!Array.isArray(values) || values.length !== ids.length) return undefined;
  const items: Items = new Map();
  ids.forEach(({ id }, i) => {
    for (id = isDerived(id) ? record + id : id; items.has(id);) id += "+";
    items.set(id, values[i]);
  });
  return items;
}

/**
 * Is {@link keeping} for an array that some version shows as records, and returns nothing for any other. Each side holds a whole
 * array, with whatever others had or had not added by then. So the sides are compared item by item, and only an item that
 * both have changed, in different ways, is written.
 */
function keepingItems(rules: Translator, cells: Cells, c: Conflict, side: Cell, locate: Locate) {
  const { lost, won } = c;
  const source = rules.rowsSlot(side.slot);
  if (!source || !rules.marks(lost.slot, source) || !rules.marks(won.slot, source)) return;
  const rows = [side, won, lost].find((cell) => hasIds(rules, cell))?.slot ?? source;
  const ground = withAllItems(rules, cells, c, rows);
  const kept = (slot: Slot): SlotValue[] | undefined => {
    const [present, fight, whole] = [
      itemsIn(rules, c.id, cells, slot, rows),
      fightIn(rules, ground, c, slot, rows),
      fightIn(rules, ground, c, rows, rows),
    ];
    if (!present || !fight || !whole) return undefined;
    const items = [...present];
    // If a server has put an item back beside a similar one, either may since have taken the other's id.
    const isNew = (id: string) => !fight.lost.has(id) && !fight.won.has(id);
    const newcomers = new Map(items.filter(([id]) => isNew(id) || (fight.isExact && side === won)));
    const others = fight.isExact ? fight.won : fight.base;
    for (const id of new Set([...fight.lost.keys(), ...(others?.keys() ?? [])])) {
      // What was lost to a removal may be in a field that this slot lacks.
      const both = [fight.lost.get(id), fight.won.get(id)];
      const [loses, wins] = both.every(exists) ? outcomes(fight, id) : both;
      if (equal(loses, wins) || !(both.every(exists) || outcomes(whole, id).some(exists))) continue;
      const [from, to] = side === won ? [loses, wins] : [wins, loses];
      const i = items.findIndex(([other]) => other === id);
      // If the item is back already, it may still lack the loser's change.
      const mayLack = !exists(from) && side === lost && !isStub(whole.base?.get(id));
      const was = mayLack ? fight.base?.get(id) : from;
      const changed = (now: Value) => (exists(was) ? new Changes(was, now, to!).value : now);
      const item = {
        id,
        slot,
        from,
        to,
        seen: fight.base?.get(id),
        written: both[0],
        present: items[i]?.[1],
        newcomers,
      };
      if (i >= 0) {
        const value = exists(to) ? changed(item.present) : to;
        if (!exists(was) || !equal(value, item.present)) locate(item);
        items.splice(i, 1, ...(exists(value) ? [[id, value] as [string, Value]] : []));
      }
      const back = i < 0 && locate(item);
      if (!back || !exists(to)) continue;
      if (back !== true && slot !== rows) return kept(rows);
      const place = [...(side === won ? fight.won : fight.lost).keys()].indexOf(id);
      const moved = back !== true && (back[0] as Fields);
      // It drops any mark that its id gained as it left.
      const own = !moved || `${moved.id}`.startsWith(id) ? id : moved.id;
      items.splice(place, 0, [id, moved ? { ...(changed(moved) as Fields), id: own } : to]);
    }
    return equal(items, [...present]) ? [] : [{ slot, value: items.map(([, item]) => item) }];
  };
  return kept(side.slot);
}

const hasIds = (rules: Rules, { slot }: Cell) => rules.nodes.get(slot)?.def.type.keyed;

const baseOf = (cell?: Cell) => cell?.base && { ...cell, value: applyDiff(cell.base, cell.value) };

/** Returns the loser's cell as the record had it. Unless that had itself to merge, its value is what the array then was. */
const losersCell = ({ before, lost }: Conflict) =>
  before?.find((c) => c.position === lost.position && c.slot === lost.slot && !isTracked(c));

/**
 * Returns some cells followed by an array of every item that a conflict knows, each once. An array without ids takes them
 * from the one that it is written over, and so gets those that it had in the merge.
 */
function withAllItems(rules: Rules, cells: Cells, c: Conflict, rows: Slot): Cells {
  const { lost, won, before = cells } = c;
  // Until a newer app writes, or two writes merge, an item's id changes with its content. The merge went by the winner's.
  const idsLast = before.some((cell) => hasIds(rules, cell) || cell.contested);
  const sides = [baseOf(losersCell(c)), won, baseOf(won), lost].flatMap((cell) =>
    cell && hasIds(rules, cell) ? [rewrite(rules, cells, cell)] : [],
  );
  // The writes that have merged since the loser's may have removed some of its items.
  const since = (c.before ?? []).filter((cell) => cell.position > lost.position && cell.base);
  const removed = since.flatMap((cell) =>
    hasIds(rules, cell) ? [rewrite(rules, [], baseOf(cell)!)] : [],
  );
  const sources = idsLast || !sides[0] ? [before, ...removed, ...sides, c.before ?? []] : sides;
  const read = (all: Cells) => [...(itemsIn(rules, c.id, all, rows, rows) ?? [])];
  const known = new Map(sources.flatMap(read));
  // The merge may have given an item of the context the id that the winner knew it by.
  if (c.before && won.contested && hasIds(rules, won)) {
    const lasting = new Map([[...c.before, won], ...sides].flatMap(read));
    for (const [id, item] of read(c.before))
      if (`${at(item, "id")}`.startsWith(GUESSED) && !lasting.has(id)) known.delete(id);
  }
  return rewrite(rules, cells, { slot: rows, value: [...known.values()] });
}

/** Reports whether there is no item, or only the id of one. */
const isStub = (item?: Value) => Object.keys(item ?? {}).every((name) => name === "id");

/** The two sides of an overwrite of an array, and the bases of the winner and the loser if they are known. */
interface Fight {
  lost: Items;
  won: Items;
  base?: Items;
  losersBase?: Items;
  /** The array as the winner met it, if other writes had merged with the loser's. */
  met?: Items;
  /** A server has made the winning write, and `lost` is the very array that this replaced. */
  isExact?: boolean;
  /** A server has made the winning write, with no base, only to take an item away. */
  takesAway?: boolean;
}

/** Returns a conflict's arrays as a slot would show them after some cells. */
function fightIn(
  rules: Rules,
  ground: Cells,
  c: Conflict,
  slot: Slot,
  rows: Slot,
): Fight | undefined {
  const read = (set?: SlotValue, cells = ground) =>
    set && itemsIn(rules, c.id, rewrite(rules, cells, set), slot, rows);
  /** Returns a write's value and its base. As in the merge, a value takes its ids from its base alone. */
  const sides = (cell: Cell, base?: Cell) => {
    const seen = base && itemsIn(rules, c.id, rewrite(rules, ground, base), rows, rows);
    const over = seen && rewrite(rules, ground, { slot: rows, value: [...seen.values()] });
    return [read(cell, over), read(base)];
  };
  const [lost, losersBase] = sides(c.lost, baseOf(losersCell(c)));
  const [won, base] = sides(c.won, baseOf(c.won));
  if (!lost || !won) return undefined;
  if (base && !c.won.contested && !hasIds(rules, c.won)) return { lost: base, won, isExact: true };
  const hasMerged = c.before?.some((cell) => cell.contested && cell.position > c.lost.position);
  const met = hasMerged ? itemsIn(rules, c.id, c.before!, slot, rows) : undefined;
  // To remove an item is to overwrite all that it has in fields which the remover cannot see.
  const visible = [...((slot === rows && read(baseOf(c.won), [])?.values()) || [])];
  if (base?.size === visible.length)
    [...base.keys()].forEach(
      (id, i) =>
        won.has(id) || base.set(id, { ...(visible[i] as object), id: (base.get(id) as Fields).id }),
    );
  const takesAway = !base && c.won.launch > 0 && [...lost.keys()].some((id) => !won.has(id));
  return { lost, won, base, losersBase, met, takesAway };
}

/** Returns an item as it is if the loser wins, and if the winner does. It returns neither if it was not fought over. */
function outcomes(
  { lost, won, base, losersBase, met, takesAway }: Fight,
  id: string,
): (Value | undefined)[] {
  const [was, saw, wins] = [base, losersBase, won].map((items) => items?.get(id));
  let loses = lost.get(id);
  if (losersBase && equal(saw, loses)) return [];
  if (exists(was) && exists(saw) && exists(loses)) loses = new Changes(saw, was, loses).value;
  // The loser's array lacks what has merged since, such as the winner's own earlier changes. Those were not the loser's doing.
  const stood = met?.get(id);
  if (met && !exists(exists(stood) ? loses : was)) return [];
  if (exists(stood) && exists(was) && exists(loses)) loses = whereChanged(was, stood, loses);
  if (base ? equal(was, loses) || equal(was, wins) : takesAway && exists(wins)) return [];
  if (!exists(was) || !exists(loses) || !exists(wins)) return [loses, wins];
  return [new Changes(was, wins, loses).value, new Changes(was, loses, wins).value];
}

/** Returns an item with the fields of `ours` in which `stood` differs from it. */
function whereChanged(was: Value, stood: Value, ours: Value): Value {
  if (!isPlain(was) || !isPlain(ours)) return equal(was, stood) ? was : ours;
  const names = Object.keys({ ...was, ...ours });
  const pick = (name: string) => at(equal(at(was, name), at(stood, name)) ? was : ours, name);
  return Object.fromEntries(
    names.flatMap((name) => (pick(name) === null ? [] : [[name, pick(name)]])),
  );
}

/** Returns the origin of a write that is made now, at the version of a cell, by somebody who has seen nothing. */
const strangerAt = ({ version }: Cell) => ({ ...NOBODY, version, launch: 1, revision: Infinity });

/** Returns some cells followed by writes that merge with nothing. */
export function rewrite(rules: Rules, cells: Cells, ...sets: SlotValue[]): Cell[] {
  const [all, era] = [[...cells], rules.era({ ...NOBODY, revision: Infinity })];
  for (const { slot, value } of sets) {
    const cell = makeCell({ ...NOBODY, position: 1 }, slot, value);
    const isText = rules.nodes.get(slot)?.def.type.kind === "string";
    all.push(isText ? trackWhole(rules.nodes, all, cell, era) : cell);
  }
  return all;
}
