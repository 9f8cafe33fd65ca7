// A save may have no note. Release 0.3 made none, and they go with the history when that is trimmed or makes room. An erasure leaves of
// each only its paths. But a record lists its writers, so a field that has changed counts as saved before if such a save's writer may
// have changed it.

import { valueAt, type Plain } from "../base/data.js";
import type { Cell, Key, Shape } from "../lens/index.js";
import type { NotedEdit } from "../store/history.js";
import { WRITERS } from "../store/layout.js";
import { isOwn } from "../store/queue.js";
import type { SpaceView } from "../view/space-view.js";
import { hasPassed } from "../wire/writers.js";
import { mayBeCopyOf } from "./copies.js";
import { addedIds } from "./overlap.js";
import { isAt, lastWrite, storedAs } from "./stored-field.js";
import { descendants } from "./unseen.js";

/** Returns a test of whether a save whose note is missing may have changed a path since a form showed some values. */
export function forgottenSaves(
  view: SpaceView,
  shape: Shape,
  shown: Plain,
  present: Plain,
  noted: NotedEdit[],
): (path: readonly string[]) => boolean {
  const { reader, version } = view.lenses;
  const id = shown.id as string;
  const { stored, root, isItem } = storedAs(view, shape, id);
  if (!isItem && isLatestShown(view, stored, root.id, { ...shown, id: root.id }))
    return () => false;
  const unnoted = unnotedWriters(view, noted);
  const blanked = noted.filter(({ note, stands }) => stands && note.id === id && !note.from);
  const listsIn = (list: Shape): Shape[] => [list, ...list.lists.flatMap(listsIn)];

  return (keys) => {
    const path = keys.join(".");
    const others = blanked.filter(({ note }) => note.fields!.some(([each]) => each === path));
    const writers = new Set([...unnoted, ...others.map(({ writer }) => writer)]);
    const isTheirs = (cell?: Cell) => !!cell && writers.has(cell.stamp.op.writer);
    const haveWritten = ({ table, id }: Key) => {
      const record = view.record(table, id);
      const isListed = (writer: number) => hasPassed(record, { writer, seq: 1 });
      return record.cells.some(isTheirs) || [...writers].some(isListed);
    };
    const field = isItem ? stored.fields[0] : stored.fields.find(isAt(keys));
    if (!field) {
      const lists = stored.lists.filter(isAt(keys)).flatMap(listsIn);
      // If the list has only gained entries, it does not matter who wrote the others.
      const added = addedIds(valueAt(shown, keys), valueAt(present, keys));
      if (added) return added.some((id) => haveWritten({ table: lists[0].slot, id }));
      return descendants(view, root, lists).slice(1).some(haveWritten);
    }
    // A colleague's later write keeps what the device had put in a value that merges.
    const merges = field.node.hasIds || reader.rules.of(field.slot, version);
    return merges && !isItem ? haveWritten(root) : isTheirs(lastWrite(view, root, field));
  };
}

/** Notes are lost oldest first, and each writer's first edit has one. */
function unnotedWriters({ rows, replica }: SpaceView, noted: NotedEdit[]): Set<number> {
  const own = [...rows.all(WRITERS)].filter(([, row]) => isOwn(row, replica.user));
  const forgotten = new Set(own.map(([writer]) => Number(writer)));
  for (const { writer, seq } of noted) if (seq === 1) forgotten.delete(writer);
  return forgotten;
}

/** Reports whether this launch has saved some values, or has shown them and saved nothing from them. */
function isLatestShown(view: SpaceView, shape: Shape, id: string, shown: Plain): boolean {
  const documents = view.given(shape.name, id);
  const fitting = documents.filter(({ fields }) => mayBeCopyOf(shape, shown, fields));
  const savedFrom = new Set(documents.filter((each) => "save" in each).map(({ serial }) => serial));
  if (fitting.some((each) => "save" in each)) return true;
  return fitting.length > 0 && !fitting.some(({ serial }) => savedFrom.has(serial));
}
