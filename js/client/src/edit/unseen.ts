// A form's values prove that its user has seen whatever they show. They prove nothing about what its version cannot show, such as
// an item's photo or a finer figure. So where a save destroys such a value, it claims only what the device had when the form was opened.

import { entry, equal, isPlain } from "../base/data.js";
import { isSameCursor, kindOf, MAX_OPS, nameOfKey, NOBODY, setsOf } from "../lens/index.js";
import type { Cell, Cursor, Key, Shape, Slot, SlotWrite, Value, View } from "../lens/index.js";
import { at, idOf, listOf, strip } from "../lens/items/index.js";
import { isDifference, layOp } from "../replica/lay.js";
import { FIRST_PENDING_POSITION, type PendingOp } from "../replica/pending.js";
import type { SightBuilder } from "../replica/sight.js";
import { device } from "../store/layout.js";
import type { Opening } from "../view/opening.js";
import type { SpaceView } from "../view/space-view.js";
import { hiddenSlots, shownCells } from "./carry.js";
import type { Shown } from "./shown.js";

/** Some writes to a record, with the form that they come from. */
export interface FormWrites {
  shape: Shape;
  id: string;
  create?: boolean;
  writes: SlotWrite[];
  /** The record as a form showed it. Without it, the author saw the record as it is now. */
  shown?: Shown;
  /** That of the form, or of the whole copy. */
  age?: Age;
}

/** An opening with the least that the device had then read. */
export interface Age extends Opening {
  since: Cursor;
}

/** Even a copy with no date is no older than its record. */
export const ageOf = (view: SpaceView, { born }: View, opening: Opening): Age => ({
  ...opening,
  since: opening.cursor ?? {
    epoch: view.cursor.epoch,
    position: Math.min(Math.floor(born / MAX_OPS), view.cursor.position),
  },
});

/** Takes out of an op's sight the hidden values that it destroys, as far as they may be newer than its form. */
export function noteUnseen(view: SpaceView, sight: SightBuilder, intent: FormWrites): void {
  const { shape, id, age, shown } = intent;
  if (!age || !shown || isSameCursor(age.since, view.cursor)) return;
  const missed = (slot: Slot, key?: Key) => {
    sight.sawOnlyBefore(age.since, key, slot);
    sight.sawOwn(age.mine);
  };
  // A cell of several slots may hold anybody's work.
  const news = ({ table, id }: Key) =>
    cellsSince(view, { table, id }, age.since)
      .filter((cell) => cell.wide || cell.stamp.author !== device(view.rows).author)
      .flatMap((cell) => setsOf(cell).map(({ slot }) => slot));
  const root = { table: shape.slot, id };
  if (kindOf(intent) === "delete") {
    for (const key of descendants(view, root, view.lenses.shapesOfAll)) {
      const [list, slots] = [key === root ? shape : view.shape(key.table), news(key)];
      if (slots.length === 0) continue;
      if (key !== root && (!list?.list || list.list.form === "first")) missed(0, key);
      else
        for (const slot of hiddenSlots(view, list!, key.id))
          if (slots.includes(slot)) missed(slot, key === root ? undefined : key);
    }
    return;
  }
  const { reader } = view.lenses;
  const hidden = news(root).filter((slot) => !shape.bySlot.has(slot));
  for (const write of intent.writes) {
    if (!hidden.some((slot) => reader.marks(write.slot, slot))) continue;
    const hasItems = [...reader.nodes.get(write.slot)!.marks].some(
      (s) => reader.nodes.get(s)!.hasIds,
    );
    for (const item of destroyedBy(view, shape, id, write)) {
      if (!hasItems) missed(write.slot);
      // The server judges items by their record's cursor. Without a date, that would disown the visible values too.
      else if (age.cursor) missed(0);
      else if (!item) sight.sawOnlyBase(write.slot);
      else if (!write.guessed?.includes(item)) (write.guessed ??= []).push(item);
    }
  }
}

/** Reports whether a delete may take work that is newer than the copy from which it was made. */
export const mayTakeNewer = (view: SpaceView, root: Key, { since }: Age): boolean =>
  descendants(view, root, view.lenses.shapesOfAll).some(
    (key) => cellsSince(view, key, since).length > 0,
  );

/** Returns a record, and those that some tables put below it. */
export function descendants(view: SpaceView, root: Key, shapes: readonly Shape[]): Key[] {
  const found = new Map([[nameOfKey(root), root]]);
  for (const parent of found.values())
    for (const shape of shapes)
      for (const { slot, to } of shape.ties)
        for (const { id } of to.slot === parent.table
          ? view.children(shape.slot, slot, parent.id)
          : []) {
          const key = { table: shape.slot, id };
          entry(found, nameOfKey(key), () => key);
        }
  return [...found.values()];
}

const cellsSince = (view: SpaceView, { table, id }: Key, { epoch, position }: Cursor): Cell[] =>
  view
    .record(table, id)
    .cells.filter(
      ({ stamp }) =>
        stamp.position < FIRST_PENDING_POSITION &&
        (stamp.position > position || (stamp.epoch !== epoch && epoch !== view.cursor.epoch)),
    );

/** Returns the hidden ids of the items in which a write destroys a value that is not on show, and "" for one outside any item. */
function destroyedBy(view: SpaceView, shape: Shape, id: string, write: SlotWrite): Set<string> {
  const { reader, version } = view.lenses;
  if (isDifference(reader, write, version)) return new Set();
  const record = view.record(shape.slot, id);
  const after = { ...record, cells: [...record.cells] };
  layOp(reader, after, { op: { writes: [write] }, stamp: { ...NOBODY, version } } as PendingOp);
  const states = [record.cells, shownCells(view, shape, record.cells), after.cells];
  const { marks, hasIds } = reader.nodes.get(write.slot)!;
  return new Set(
    [...marks].flatMap((slot) => {
      const type = hasIds ? undefined : reader.nodes.get(slot)!.def.type;
      return destroyed(states.map((cells) => strip(type, reader.slotValue(slot, cells))));
    }),
  );
}

/** Compares a value with what the values on show imply, and with what it becomes. */
function destroyed(values: Value[], item = ""): string[] {
  const [now, implied, after] = values;
  if (now === null || equal(now, implied) || equal(now, after)) return [];
  if (isPlain(now)) {
    const members = (name: string) => values.map((each) => at(each, name));
    const own = idOf(implied) || item;
    const found = Object.keys(now).flatMap((name) => destroyed(members(name), own));
    return after === null && found.length > 0 ? [own] : found;
  }
  if (!idOf(listOf(now)[0])) return [item];
  const byId = values.map((each) => new Map(listOf(each).map((one) => [idOf(one), one])));
  const forms = (id: string) => byId.map((each) => each.get(id) ?? null);
  return [...byId[0].keys()].flatMap((id) => destroyed(forms(id), item));
}
