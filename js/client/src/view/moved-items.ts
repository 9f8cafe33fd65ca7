// An item of an extracted array can move to another record, and a change to it goes along (model/lens/relocate.go).
//
// Suppose that Ana has a pending change to a line of order a, and hears that Bo has given the line to order b. To merge her
// write into a would bring the line back there. So her device takes the line out of that write, and shows her change in b, as
// the server will make it. Only the server knows the moves, so the device looks for the item among the records that it has.
//
// An id alone proves little. Old apps number each order's lines from 1, or add a second line with the key of one that has left.
// So the device also goes by the notes of what each write to an array has changed (lens/authors.ts). They tell when an
// item came to its record, and whether the same edit took it from another.

import { equal } from "../data.js";
import { invalid } from "../errors.js";
import { GUESSED } from "../expr/items.js";
import { applyDiff, Changes, comings, itemName, itemsIn, keyed, makeDiff } from "../lens/index.js";
import { exists, MAX_SLOTS, NOBODY, rewrite, UPDATE } from "../lens/index.js";
import type { Cell, Coming, Conflict, Fields, Locate, Op, Slot } from "../lens/index.js";
import type { Translator, Value } from "../lens/index.js";

/** The records of one table. */
export interface Holders {
  ids(): Iterable<string>;
  /** With pending writes, which leave no notes. */
  cells(id: string): readonly Cell[];
  /** As the server has them. */
  stored(id: string): readonly Cell[];
}

/** An item that a record's array had at some position. */
interface Sought {
  record: string;
  /** Of its row. */
  id: string;
  since: number;
  /** What it is known to have held. */
  copies: (Value | undefined)[];
  /** As it was before those changes. */
  seen?: Value;
  /** The position at which it left, if that is known. */
  left?: number;
  /** Its id was worked out from its key or its content, and may not be the one that it has. */
  isGuessed?: boolean;
  /** The array has lost no other item. */
  isAlone?: boolean;
}

/** An item among those of a record. */
interface Place {
  holder: string;
  items: Value[];
  index: number;
  isSure: boolean;
}

const withoutId = (item: Value): Fields => ({ ...(item as Fields), id: null });

const isOneOf = (item: Value, copies: Sought["copies"]) =>
  copies.some((copy) => exists(copy) && equal(withoutId(copy), withoutId(item)));

/** Reports whether an item has most of the values of some copy, or one of two. `roughly`, half of them are enough. */
const resembles = (item: Value, copies: Sought["copies"], roughly = false) =>
  copies.some((copy) => {
    const values = Object.entries(withoutId(copy ?? {})).filter(([, value]) => value !== null);
    const kept = values.filter(([name, value]) => equal(value, withoutId(item)[name]));
    return exists(copy) && 2 * kept.length + Number(roughly || values.length === 2) > values.length;
  });

/** Looks for the items that the records of a table have in one slot. */
class ItemSearch {
  private readonly rows: Slot;
  readonly key?: string;
  /** Old apps see no ids, and so cannot choose one. */
  readonly givesIds: boolean;

  constructor(
    private readonly reader: Translator,
    private readonly holders: Holders,
    private readonly slot: Slot,
  ) {
    this.rows = reader.rowsSlot(slot)!;
    this.key = reader.era({ ...NOBODY, revision: Infinity }).keys?.[this.rows];
    this.givesIds = reader.nodes.get(this.rows)!.route.some(({ items }) => items?.dropsIds);
  }

  /** Returns each place in another record where an item may now be. It returns only the sure ones, if there are any. */
  find(sought: Sought): Place[] {
    const { reader, holders, slot, rows } = this;
    const { record, since } = sought;
    const all = [...holders.ids()].flatMap((holder) => {
      const cells = holder === record ? [] : holders.cells(holder);
      if (!cells.some((cell) => cell.position > since && reader.marks(cell.slot, rows))) return [];
      const [shown, asRows] = [slot, rows].map((s) => itemsIn(reader, holder, cells, s, rows));
      const items = [...(shown?.values() ?? [])];
      return [...((shown && asRows) ?? [])].flatMap(([id, row], index) => {
        const isSure = this.judge(sought, holder, id, row, items[index]);
        return isSure === undefined ? [] : { holder, items, index, isSure };
      });
    });
    return all.some(({ isSure }) => isSure) ? all.filter(({ isSure }) => isSure) : all;
  }

  /** Reports whether another record's item is surely the one that is sought, and returns nothing if it surely is not. */
  private judge(sought: Sought, holder: string, other: string, row: Value, item: Value) {
    const { record, id, since, copies, seen, left, isGuessed, isAlone } = sought;
    // Until a newer app writes, an item with no key has the id of its content. It moves with the one that its mover saw.
    const formerId = seen && this.givesIds && record + keyed([withoutId(seen)])[0].id;
    // A row whose id is shared gains the id of its record, and keeps that when it moves.
    const hasId =
      other === id || other.startsWith(`${id}@`) || (!!formerId && other.startsWith(formerId));
    if (other.startsWith(`${holder}~`) || !(hasId || isGuessed)) return undefined;
    const came = this.writes(holder, since, row).filter((w) => this.mayMove(w) || !w.author);
    if (!came[0]) return undefined;
    const went = this.writes(record, since);
    const isDeparture = (at: number) => (left ? at === left : went.some((w) => w.position === at));
    const move = came.find((w) => this.mayMove(w) && isDeparture(w.position));
    const isAlike = resembles(item, copies);
    if (!hasId) {
      // With no key, an item that has changed is known only if nothing else can have become of it.
      const isLeftOver = isAlone && !this.key && went.every((w) => w.position === move?.position);
      return (move && (this.wouldGet(record, id, item) || (isLeftOver && isAlike))) || undefined;
    }
    if (this.isUnique(id)) return true;
    // Where old apps choose the ids, most records may have an item with this one, and one edit may move several.
    const namesRecord = this.givesIds || other.startsWith(`${id}@${record}`);
    const isDirect = move && (namesRecord || !this.hasGiven([move], [record, holder]));
    if (isDirect && (isAlike || (left && move.named && namesRecord))) return true;
    if (namesRecord || came.some(({ named }) => named)) return isOneOf(item, copies);
    return resembles(item, copies, true) ? false : undefined;
  }

  /** Reports whether the item that has an id in its record may have taken the place of the one that is sought. */
  mayBeSuccessor({ record, id, since, copies, seen, left }: Sought, item: Value): boolean {
    const writes = this.writes(record, since, this.row(record, id)).filter(
      (write) => !this.isUnique(id) || !this.mayMove(write),
    );
    if (!writes[0] || isOneOf(item, [...copies, seen])) return false;
    return !!left || writes.some(({ named }) => named) || !resembles(item, copies);
  }

  /** Reports whether an item may have come to its record from another. */
  mayHaveMovedIn({ record, id, since }: Sought): boolean {
    const came = this.writes(record, since, this.row(record, id)).filter((w) => this.mayMove(w));
    return !!came[0] && this.hasGiven(came, [record]);
  }

  /** Reports whether the edit of one of some writes may also have taken an item from any record but these. */
  private hasGiven(writes: Coming[], records: string[]): boolean {
    const gave = (holder: string) =>
      writes.some(({ position: at }) => this.writes(holder, at - 1).some((w) => w.position === at));
    return [...this.holders.ids()].some((holder) => !records.includes(holder) && gave(holder));
  }

  /** Returns the writes after a position that may have added or removed a row, or any. */
  private writes(record: string, since: number, row?: Value): Coming[] {
    const { reader, holders, rows, key } = this;
    const [stored, shown] = [holders.stored(record), holders.cells(record)].map((cells) =>
      cells.filter(({ slot }) => reader.marks(slot, rows)),
    );
    const name = row === undefined ? row : itemName(row, key);
    const held = (cells: Cell[]) =>
      [...(itemsIn(reader, record, cells, rows, rows)?.values() ?? [])]
        .map((each) => itemName(each, key))
        .filter((each) => !name || each === name);
    const pending = shown.filter(({ position }) => position > (stored.at(-1)?.position ?? 0));
    const unnoted = pending[0] && !equal(held(stored), held(shown)) ? pending : [];
    // The notes of a version that has changed the items since the extraction go by their ids.
    const names = name ? [name, itemName(row!)] : undefined;
    return [...comings(stored, names), ...unnoted].filter(({ position }) => position > since);
  }

  private row(record: string, id: string): Value | undefined {
    const { reader, holders, rows } = this;
    return itemsIn(reader, record, holders.cells(record), rows, rows)?.get(id);
  }

  /** Only an app that shows the items as records can move one. */
  private mayMove({ version }: Coming): boolean {
    return version >= Math.floor(this.rows / MAX_SLOTS);
  }

  /** Reports whether an id was made by such an app, which gives it to no other item. */
  private isUnique(id: string): boolean {
    return this.givesIds && !id.includes("~");
  }

  /** Reports whether an item that was written alone would get an id, from its key or else from its content. */
  private wouldGet(record: string, id: string, item: Value): boolean {
    const { reader, slot, rows } = this;
    const alone = rewrite(reader, [], { slot, value: [item] });
    return !!itemsIn(reader, record, alone, slot, rows)?.has(id);
  }
}

/**
 * Returns what finds the items of a conflict for `keep`, and throws if it cannot tell which is meant. An item that has moved
 * is changed where it is, by an op that is added to `ops`. It comes back only if to have lost it was to lose the conflict.
 */
export function locator(
  reader: Translator,
  { table, id: record, lost, won }: Conflict,
  side: "lost" | "won",
  holders: Holders,
  ops: Op[],
): Locate {
  const cells = (id: string) =>
    rewrite(reader, holders.cells(id), ...ops.flatMap((op) => (op.id === id ? op.sets : [])));
  const doubt = () =>
    invalid(
      "cannot tell which item this conflict is about: change that item, and dismiss the conflict",
    );
  return ({ id, slot, from, to, seen, written, present, newcomers }) => {
    if (ops[0]?.sets[0].slot !== slot) ops.length = 0; // it has begun again, in a slot that has ids
    const search = new ItemSearch(reader, { ...holders, cells }, slot);
    const left = exists(side === "won" ? to : from) ? undefined : won.position;
    const sought = { record, id, since: lost.position - 1, copies: [from, to], seen, left };
    // The merge has had to pair an old app's items by their content, and may have taken one for another.
    const isPaired = [lost, won].some(({ slot }) => !reader.nodes.get(slot)!.def.type.keyed);
    const isUnlike = seen && written && !resembles(written, [seen], true);
    if (isPaired && isUnlike && search.givesIds && !search.key) throw doubt();
    if (exists(present)) {
      const later = { ...sought, since: won.position };
      // A side that lacks the item may only have moved it, and never meant it to be nowhere.
      const mayHaveMoved = !exists(to) && search.mayHaveMovedIn(side === "won" ? later : sought);
      if (mayHaveMoved || search.mayBeSuccessor(later, present)) throw doubt();
      return;
    }
    // It may be here under another id, if it has no key, or has been away while another record had its number.
    const mayBeIt = ([other, item]: [string, Value]) =>
      other.startsWith(`${id}@`) || (id.includes(GUESSED) && resembles(item, sought.copies));
    const [place, second] = exists(to) ? search.find(sought) : [];
    if (!place && [...newcomers].some(mayBeIt)) throw doubt();
    const isGone = !exists(from);
    if (!place) return isGone;
    if (isGone && side === "won") return false;
    if (second || !place.isSure) throw doubt();
    ops.push(changeFound(place, table, slot, from ?? null, isGone ? undefined : to));
    return isGone && [place.items[place.index]];
  };
}

/** Returns the op that changes an item which has been found, or else removes it. */
function changeFound(
  { holder, items, index }: Place,
  table: Slot,
  slot: Slot,
  from: Value,
  to?: Value,
): Op {
  const changed = exists(to) ? [new Changes(from, items[index], to).value] : [];
  const value = [...items.slice(0, index), ...changed, ...items.slice(index + 1)];
  return { kind: UPDATE, table, id: holder, sets: [{ slot, value, base: makeDiff(items, value) }] };
}

/**
 * Takes out of an op each item that it changes or removes, and that has moved since a position. It gives `emit` the ops that
 * do so where the items are, and returns what is left.
 */
export function relocate(
  reader: Translator,
  op: Op,
  since: number,
  holders: Holders,
  emit: (op: Op) => void,
): Op {
  const stored = holders.stored(op.id);
  const sets = op.sets.map((set) => {
    const { slot } = set;
    const rows = set.base && reader.rowsSlot(slot);
    if (!rows) return set;
    const saw = rewrite(reader, stored, { slot, value: applyDiff(set.base!, set.value) });
    // A value with no ids takes them from the last that had some.
    const asRows = { slot: rows, value: reader.slotValue(rows, saw) };
    const [held, base, ours] = [stored, saw, rewrite(reader, saw, asRows, set)].map((cells) =>
      itemsIn(reader, op.id, cells, slot, rows),
    );
    if (!held || !base || !ours) return set;
    const isAlone = [...base.keys()].filter((id) => !held.has(id)).length === 1;
    let isRewritten = false;
    for (const [id, item] of base) {
      // One that has moved away and back has its row's id in the array too.
      const [was, is] = [item, held.get(id)].map((each) => (each as Fields | undefined)?.id);
      if (is && is !== was) {
        for (const items of [base, ours])
          if (items.has(id)) items.set(id, { ...(items.get(id) as Fields), id: is });
        isRewritten = true;
      }
      if (held.has(id) || equal(item, ours.get(id))) continue;
      if (itemsIn(reader, op.id, holders.cells(op.id), slot, rows)?.has(id)) continue; // a pending edit has added it
      const search = new ItemSearch(reader, holders, slot);
      const isGuessed = search.givesIds && !reader.nodes.get(slot)!.def.type.keyed;
      const sought = { record: op.id, id, since, copies: [item], isGuessed, isAlone };
      const [found, second] = search.find(sought);
      // An id that has a record's in it is seldom another item's, and the verdict will put that right.
      if (!found || second || !(found.isSure || search.givesIds)) continue;
      emit(changeFound(found, op.table, slot, item, ours.get(id)));
      for (const items of [base, ours]) items.delete(id);
      isRewritten = true;
    }
    const value = [...ours.values()];
    return !isRewritten ? set : { slot, value, base: makeDiff([...base.values()], value) };
  });
  return sets.every((set, i) => set === op.sets[i]) ? op : { ...op, sets };
}
