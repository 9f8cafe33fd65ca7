// What a device remembers of its forms' saves across launches. Each save leaves a note of digests in its edit, so the note is stored,
// shared between tabs and rejected with that. It is never sent.

import { entry, sharedEnds, type Plain } from "../base/data.js";
import { hashText } from "../base/hash.js";
import { rowsOf, type Shape, type View } from "../lens/index.js";
import { keptNotes, type NotedEdit } from "../store/history.js";
import { REJECTED, SPACES, type FieldNote, type SaveNote } from "../store/layout.js";
import { isHold, isOwn } from "../store/queue.js";
import { openingOf } from "../view/opening.js";
import type { SpaceView } from "../view/space-view.js";
import { mayBeCopyOf } from "./copies.js";
import { goesOn, itemsOf } from "./overlap.js";
import { storedAs } from "./stored-field.js";

/** Deeper than any valid value, so a cycle ends here. */
const MAX_DEPTH = 40;
/** A note names at most so many items of one field. */
const MAX_ITEMS = 32;

const digests = new WeakMap<object, string>();

/** Those of the parts that the SDK has given out are remembered, so that a keystroke does not read all of a long record. */
export function digestOf(value: unknown, depth = 0): string {
  const hash = (text: string) => hashText(text).toString(36);
  if (typeof value !== "object" || !value || depth > MAX_DEPTH)
    return hash(`${typeof value} ${value}`);
  const make = () => {
    const members = Object.entries(value).filter(([, each]) => each !== undefined);
    return hash(`${members.map(([key, each]) => `${key}:${digestOf(each, depth + 1)}`).sort()}`);
  };
  return Object.isFrozen(value) ? entry(digests, value, make) : make();
}

/** Returns the note of a field that a save has given a value, and after which the record held `left`. */
export function noteField(shown: unknown, given: unknown, left: unknown): FieldNote {
  const note = { left: digestOf(left), given: digestOf(given) };
  if (!Array.isArray(given)) return note;
  const [start, end] = sharedEnds(itemsOf(shown), given);
  const middle = given.slice(start, given.length - end);
  if (middle.length > MAX_ITEMS) return note;
  return { ...note, items: [start, end, middle.map((item) => digestOf(item))] };
}

/**
 * Returns the value that a noted save gave a field, if the values at hand have all its parts. The record must still have that change,
 * since it may have returned to the values that were shown, and another form may have been opened on those.
 */
export function givenBy(
  note: FieldNote,
  shown: unknown,
  later: unknown,
  present: unknown,
): unknown {
  const candidates = [later, present, shown];
  if (note.items) {
    const [start, end, middle] = note.items;
    const was = itemsOf(shown);
    const known = new Map([present, later, was].flatMap(itemsOf).map((i) => [digestOf(i), i]));
    const items = middle.map((digest) => known.get(digest));
    candidates.push([...was.slice(0, start), ...items, ...was.slice(was.length - end)]);
  }
  const given = candidates.find((each) => digestOf(each) === note.given);
  if (given === undefined) return undefined;
  const stands =
    note.left === digestOf(present) || goesOn(shown, given, present, { mayChangeNew: true });
  return stands ? given : undefined;
}

/** Returns the user's edits that have notes and that the device still keeps, oldest first. */
export function notedEdits({ rows, replica }: SpaceView): NotedEdit[] {
  const decided = [...rows.all(SPACES).keys()].flatMap((space) => keptNotes(rows, space));
  const reapplied = [...rows.all(REJECTED).values()].flatMap((edit) =>
    edit.ops.flatMap(({ note }) => (edit.reapplied && note ? { ...edit, note, stands: true } : [])),
  );
  const pending = [...replica.pending.all()]
    .filter(({ op }) => op.note)
    .sort((a, b) => a.stamp.position - b.stamp.position)
    .map(({ layer, op }) => ({ ...layer, user: replica.user, note: op.note!, stands: true }));
  return [...decided, ...reapplied, ...pending].filter((edit) => isOwn(edit, replica.user));
}

/**
 * Leaves out the edits after which this launch has found a record back at some values. Those edits have been undone, and a form that
 * shows the values may have been opened since.
 */
export function sinceShown(view: SpaceView, shape: Shape, shown: Plain, edits: NotedEdit[]) {
  const { stored, root, isItem } = storedAs(view, shape, shown.id as string);
  const fits = (document: View) =>
    isItem
      ? rowsOf(stored, root.id, document).some((row) => mayBeCopyOf(shape, shown, row.view.fields))
      : mayBeCopyOf(stored, { ...shown, id: root.id }, document.fields);
  const latest = view.given(stored.name, root.id).find((each) => !("save" in each) && fits(each));
  if (!latest) return edits;
  const { cursor, mine } = openingOf(latest);
  const wasSeen = ({ writer, seq, at }: NotedEdit) =>
    mine.some((each) => each.writer === writer && each.seq >= seq) ||
    (!!at && at.epoch === cursor?.epoch && at.position <= cursor.position);
  return edits.filter((edit) => !wasSeen(edit));
}

export const heldEdits = ({ rows, replica }: SpaceView) =>
  rows.filtered(REJECTED, isHold).flatMap(([, edit]) => (isOwn(edit, replica.user) ? edit : []));

/** Returns, by path, the last note of the saves from some values that are held. They do not show, and the server may yet apply them. */
export function heldNotesFrom(view: SpaceView, shown: string) {
  const notes = heldEdits(view).flatMap(({ ops }) => ops.flatMap(({ note }) => note ?? []));
  const fields = notes.flatMap((note) => (note.from === shown ? note.fields! : []));
  return new Map(fields.map(([path, field]) => [path, field!]));
}

/** Returns, by path, the last note of the saves from some values, and of those that have gone on from them. */
export function notesFrom(edits: NotedEdit[], shown: string): Map<string, [FieldNote, SaveNote]> {
  const found = new Map<string, [FieldNote, SaveNote]>();
  let names = new Set([shown]);
  for (const { note, stands } of edits) {
    if (!stands || !note.from) continue;
    // A form that has saved its way back to these values has the right to go on from them.
    if (note.saved === shown) {
      found.clear();
      names = new Set([shown]);
    } else if (names.has(note.from)) {
      names.add(note.saved!);
      for (const [path, field] of note.fields!) found.set(path, [field!, note]);
    }
  }
  return found;
}
