// A save may have no note. Release 0.3 made none, and they go with the history when that is trimmed or makes room. An erasure leaves of
// each only its paths, and a form that an upgrade has converted no longer has its digest. But a record lists its writers, so a field that has changed counts as saved before if such a save's writer may
// have changed it.

import { valueAt, type Plain } from "../base/data.js";
import { type Cell, type Key, type Numbered, type Shape } from "../lens/index.js";
import type { NotedEdit } from "../store/history.js";
import { REJECTED, WRITERS, type OwnOp } from "../store/layout.js";
import { isOwn, MAX_WRITERS } from "../store/queue.js";
import type { SpaceView } from "../view/space-view.js";
import { hasPassed } from "../wire/writers.js";
import { mayBeCopyOf } from "./copies.js";
import { notedEdits } from "./noted-edits.js";
import { heldEdits } from "./notes.js";
import { addedIds } from "./overlap.js";
import { isColleagues, linkOf } from "./authors.js";
import { isAt, lastWrite, listsIn, storedAs } from "./stored-field.js";
import { descendants } from "./unseen.js";

type Path = readonly string[];

/**
 * Returns a test of whether a save whose note is missing may have changed a path since a form showed some values. A device that has
 * forgotten writers too cannot rule that out, so it then asks whether a repeat would do harm.
 */
export function forgottenSaves(
  view: SpaceView,
  shape: Shape,
  shown: Plain,
  present: Plain,
  noted: NotedEdit[],
): (path: Path, isHarmful: () => boolean) => boolean {
  const { reader, version } = view.lenses;
  const id = shown.id as string;
  const { stored, root, isItem } = storedAs(view, shape, id);
  if (!isItem && isLatestShown(view, stored, root.id, { ...shown, id: root.id }))
    return () => false;
  const unnoted = unnotedWriters(view, noted);
  const saves = noted.filter(({ note, stands }) => stands && note.id === id);

  return (keys, isHarmful) => {
    if (view.rows.all(WRITERS).size >= MAX_WRITERS && isHarmful()) return true;
    const path = keys.join(".");
    const others = saves.filter(
      ({ note, ...edit }) =>
        edit.version !== version || (!note.from && note.fields!.some(([each]) => each === path)),
    );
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

/** Returns a test of whether a held save whose note is missing may have changed a path. It does not show, so no record tells of it. */
export function mayBeHeld(view: SpaceView, shape: Shape, shown: Plain): (path: Path) => boolean {
  const held = heldEdits(view);
  if (held.length === 0) return () => false;
  const rejected = [...view.rows.all(REJECTED).values()];
  const unnoted = unnotedWriters(view, [
    ...notedEdits(view),
    ...rejected.filter(({ ops }) => ops[0].note),
  ]);
  const { stored, root, isItem } = storedAs(view, shape, shown.id as string);
  const blanked = held.flatMap(({ ops }) =>
    ops.flatMap(({ note }) => (note?.id === shown.id && !note!.from ? note!.fields! : [])),
  );
  const ops = held.flatMap(({ writer, ops }) =>
    unnoted.has(writer) && !ops.some(({ note }) => note) ? ops : [],
  );
  return (keys) => {
    const field = isItem ? stored.fields[0] : stored.fields.find(isAt(keys));
    const lists = stored.lists.filter(isAt(keys)).flatMap(listsIn);
    const ids = new Set(descendants(view, root, lists).map(({ id }) => id));
    // An op of another version may write other slots and tables, so only its ids are compared with the form's.
    const touches = ({ id, writes }: OwnOp) =>
      field
        ? id === root.id && writes.some(({ slot }) => view.lenses.reader.marks(slot, field.slot))
        : ids.has(id) || writes.some(({ value }) => ids.has(value as string));
    return blanked.some(([path]) => path === keys.join(".")) || ops.some(touches);
  };
}

/** Reports whether a colleague may have added one of the items that an array or a list has gained since a form showed it. */
export function mayBeColleagues(
  view: SpaceView,
  shape: Shape,
  shown: Plain,
  present: Plain,
  keys: Path,
): boolean {
  const { stored, root, isItem } = storedAs(view, shape, shown.id as string);
  const field = isItem ? stored.fields[0] : stored.fields.find(isAt(keys));
  const { reader, version } = view.lenses;
  if (field)
    return (
      reader.rules.of(field.slot, version) !== "set" &&
      isColleagues(view, lastWrite(view, root, field))
    );
  const list = stored.lists.find(isAt(keys));
  const added = addedIds(valueAt(shown, keys), valueAt(present, keys)) ?? [];
  return !!list && added.some((id) => isColleagues(view, linkOf(view, list, id)));
}

/** Notes are lost oldest first, and each writer's first edit has one. */
function unnotedWriters({ rows, replica }: SpaceView, noted: Numbered[]): Set<number> {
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
