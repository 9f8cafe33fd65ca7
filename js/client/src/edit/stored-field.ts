// Where a field of a form's record is stored, and who wrote it last.

import type { Plain } from "../base/data.js";
import type { Cell, Key, Shape, ShapeField } from "../lens/index.js";
import type { SpaceView } from "../view/space-view.js";
import { descendants } from "./unseen.js";

/** A record of a composite is stored in one of its sources, and a row in an item of that. */
export function storedAs(view: SpaceView, shape: Shape, id: string) {
  const row = shape.sources && view.composed(shape).get(id);
  const stored = row?.source ?? shape;
  const root: Key = { table: stored.slot, id: row?.record ?? id };
  return { stored, root, isItem: !!row?.item };
}

export const isAt = (path: readonly string[]) => (each: { keys: readonly string[] }) =>
  each.keys.join(".") === path.join(".");

export const lastWrite = (view: SpaceView, root: Key, { slot }: ShapeField): Cell | undefined =>
  view
    .record(root.table, root.id)
    .cells.findLast((cell) => view.lenses.reader.isWritten(slot, [cell]));

/** Returns the field at a path with its merge setting, unless that is a list or is in an item. */
export function storedField(view: SpaceView, shape: Shape, id: string, path: readonly string[]) {
  const { stored, root, isItem } = storedAs(view, shape, id);
  const field = isItem ? undefined : stored.fields.find(isAt(path));
  const { reader, version } = view.lenses;
  return field && { stored, root, field, rule: reader.rules.of(field.slot, version) };
}

/** Returns a list with those inside it, at any depth. */
export const listsIn = (list: Shape): Shape[] => [list, ...list.lists.flatMap(listsIn)];

/** Returns the latest write to a field, or to any entry of a list. */
export function lastWriteAt(
  view: SpaceView,
  shape: Shape,
  shown: Plain,
  path: readonly string[],
): Cell | undefined {
  const { stored, root, isItem } = storedAs(view, shape, shown.id as string);
  const field = isItem ? stored.fields[0] : stored.fields.find(isAt(path));
  if (field) return lastWrite(view, root, field);
  const entries = descendants(view, root, stored.lists.filter(isAt(path)).flatMap(listsIn));
  const cells = entries.slice(1).flatMap(({ table, id }) => view.record(table, id).cells);
  return cells.sort((a, b) => b.stamp.position - a.stamp.position)[0];
}
