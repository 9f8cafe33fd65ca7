// A form's values prove that its user has seen whatever they show. They prove nothing about what its version cannot show, such as
// an item's photo or a finer figure. So where a save destroys such a value, it claims only what the device had when the form was opened.

import { entry } from "../base/data.js";
import { createdAt, isSameCursor, kindOf, nameOfKey, setsOf } from "../lens/index.js";
import type { Cell, Cursor, Key, Shape, Slot, SlotWrite, View } from "../lens/index.js";
import { FIRST_PENDING_POSITION } from "../replica/pending.js";
import type { SightBuilder } from "../replica/sight.js";
import { device } from "../store/layout.js";
import type { Opening } from "../view/opening.js";
import type { SpaceView } from "../view/space-view.js";
import { destroyedBy, hiddenSlots } from "./hidden.js";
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
export const ageOf = (view: SpaceView, record: View, opening: Opening): Age => ({
  ...opening,
  since: opening.cursor ?? {
    epoch: view.cursor.epoch,
    position: Math.min(createdAt(record), view.cursor.position),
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
