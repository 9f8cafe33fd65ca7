// A form may be open when its record leaves the device, by a move or by leaving the user's scope. To save it is then what it would have
// been offline. So for the time of the save, the record and its entries are put back on show as the app was last given them.

import { valueAt, type Plain } from "../base/data.js";
import { makeCell, missingRecord, NOBODY } from "../lens/index.js";
import type { Shape, SlotValue, Value, View } from "../lens/index.js";
import type { Basis } from "../replica/sight.js";
import { REJECTED } from "../store/layout.js";
import type { SpaceView } from "../view/space-view.js";
import { digestOf, valuesFrom } from "./notes.js";

/** Calls `save` with the record of a form on show, if the app has lately been given it, or still has the very object. */
export function withDeparted(view: SpaceView, shape: Shape, shown: Plain, save: () => void): void {
  view.refresh();
  const id = shown.id as string;
  const isGone = !shape.sources && !view.record(shape.slot, id).born;
  // An erased record must not come back, and a form's object is out of date once it has been saved from.
  const asOpened = () =>
    view.recall.departed.has(`${shape.slot} ${id}`) && !valuesFrom(view, shown, digestOf(shown))
      ? view.recall.of(shown)
      : undefined;
  const last = isGone && (view.given(shape.name, id)[0] ?? asOpened());
  // One whose create was rejected has not left.
  if (!last || view.rows.get(REJECTED, (last.basis as Basis).create?.layer.key ?? ""))
    return save();
  const undo: (() => void)[] = [];
  const bringBack = (table: Shape, record: View, links: SlotValue[]) => {
    const stamp = { ...NOBODY, position: last.cursor.position, version: view.lenses.version };
    const cells = [
      ...table.conditions.map(({ slot, is }) => ({ slot, value: is as Value })),
      ...table.fields.map(({ slot, keys }) => ({
        slot,
        value: record.withIds?.get(slot) ?? (valueAt(record.fields, keys) as Value),
      })),
      ...links,
    ].flatMap(({ slot, value }) => (value == null ? [] : makeCell(stamp, slot, value)));
    const { born, firstBorn = 0 } = record;
    const basis = { ...(record.basis as Basis) };
    basis.cursor ??= last.cursor;
    const look = { ...missingRecord(), home: basis.home, born, firstBorn, cells, basis };
    undo.push(view.replica.standIn(view.name, { table: table.slot, id: record.id }, look));
    table.lists.forEach((list, i) =>
      record.lists?.[i].forEach((entry) =>
        bringBack(list, entry, [
          { slot: list.link!.slot, value: record.id },
          { slot: list.list!.order, value: entry.placed || null },
        ]),
      ),
    );
  };
  try {
    bringBack(shape, last, []);
    save();
  } finally {
    for (const each of undo) each();
  }
}
