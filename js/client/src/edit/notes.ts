// What a device remembers of its forms' saves across launches. Each save leaves a note of digests in its edit, so the note is stored,
// shared between tabs and rejected with that. It is never sent.

import { entry, sharedEnds, type Plain } from "../base/data.js";
import { hashText } from "../base/hash.js";
import { rowsOf, type Shape, type View } from "../lens/index.js";
import type { NotedEdit } from "../store/history.js";
import { REJECTED, type FieldNote, type SaveNote } from "../store/layout.js";
import { isHold, isOwn } from "../store/queue.js";
import type { Rows } from "../store/rows.js";
import { openingOf, UNDATED } from "../view/opening.js";
import type { SpaceView } from "../view/space-view.js";
import { mayBeCopyOf } from "./copies.js";
import { goesOn, itemsOf } from "./overlap.js";
import { storedAs } from "./stored-field.js";
import type { Write } from "./writer.js";

/** Deeper than any valid value, so a cycle ends here. */
const MAX_DEPTH = 40;
/** A note names at most so many items of one field. */
const MAX_ITEMS = 32;

/** So many of a form's latest saves keep their values. */
const MAX_VALUES = 8;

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

/** A save of this launch. Only the latest keep their values. */
interface OwnSave {
  note: SaveNote;
  values?: Plain;
  fate: Write["fate"];
}

/** What a form has saved from one object, by the digest of that. `from` is of the object, which the app may change. */
type SavedValues = Map<string, OwnSave> & { from?: string; rows: Rows };

const savedValues = new WeakMap<object, SavedValues>();

export function valuesFrom({ rows }: SpaceView, shown: Plain, from?: string) {
  const saved = savedValues.get(shown);
  return saved?.rows === rows && saved.from === from ? saved : undefined;
}

export function keepValues(view: SpaceView, shown: Plain, save: OwnSave): void {
  const { from, saved } = save.note;
  const all = valuesFrom(view, shown, from) ?? Object.assign(new Map(), { from, rows: view.rows });
  all.delete(saved!);
  savedValues.set(shown, all.set(saved!, save));
  if (all.size > MAX_VALUES) [...all.values()].at(-MAX_VALUES - 1)!.values = undefined;
}

/**
 * Returns some edits with the notes of an open form's own saves, which an erasure may have blanked, or which may have gone with the
 * history. Any edit that is still kept says what has become of its save.
 */
export function withOwnNotes({ replica }: SpaceView, edits: NotedEdit[], own?: SavedValues) {
  const byKey = new Map(edits.map((edit) => [edit.key, edit]));
  const lost = [...(own?.values() ?? [])].flatMap(({ note, fate: { edit } }) => {
    const kept = edit && byKey.get(edit.key);
    return edit && !kept?.note.from && isOwn(edit, replica.user) ? { ...edit, ...kept, note } : [];
  });
  const placeOf = ({ key }: NotedEdit) => +key || Number.MAX_VALUE; // an edit with no key is the newest
  return lost.length > 0 ? [...edits, ...lost].sort((a, b) => placeOf(a) - placeOf(b)) : edits;
}

/** Returns a test of whether this launch has found a record back at some values after an edit. A form may have been opened on them since. */
export function wasUndone(view: SpaceView, shape: Shape, shown: Plain) {
  const { stored, root, isItem } = storedAs(view, shape, shown.id as string);
  const fits = (document: View) =>
    isItem
      ? rowsOf(stored, root.id, document).some((row) => mayBeCopyOf(shape, shown, row.view.fields))
      : mayBeCopyOf(stored, { ...shown, id: root.id }, document.fields);
  const latest = view.given(stored.name, root.id).find((each) => !("save" in each) && fits(each));
  const { cursor, mine } = latest ? openingOf(latest) : UNDATED;
  return ({ writer, seq, at }: NotedEdit): boolean =>
    mine.some((each) => each.writer === writer && each.seq >= seq) ||
    (!!at && at.epoch === cursor?.epoch && at.position <= cursor.position);
}

export const heldEdits = ({ rows, replica }: SpaceView) =>
  rows.filtered(REJECTED, isHold).flatMap(([, edit]) => (isOwn(edit, replica.user) ? edit : []));

/**
 * Finds the saves from some values, and those that have gone on from them, even from one that was rejected. For a path, it returns
 * those that have changed it and that stand or are held, oldest first. The last of them is whole unless it may rest on one that has had
 * no effect. Nothing rests on one that only repeated the value of a whole one, or that had been rejected by then.
 */
export function savesFrom(edits: NotedEdit[], shown: string) {
  let [saves, names] = [[] as NotedEdit[], new Set([shown])];
  for (const edit of edits) {
    const { note, stands } = edit;
    // A form that has saved its way back to these values has the right to go on from them.
    if (stands && note.saved === shown) [saves, names] = [[], new Set([shown])];
    else if (note.from && names.has(note.from)) {
      names.add(note.saved!);
      saves.push(edit);
    }
  }
  const byPath = new Map<string, (NotedEdit & { field: FieldNote })[]>();
  for (const edit of saves)
    for (const [path, field] of edit.note.fields!)
      entry(byPath, path, () => []).push({ field: field!, ...edit });
  return (path: string) => {
    const all = byPath.get(path) ?? [];
    const counted = all.filter(({ stands, isHeld }) => stands || isHeld);
    const made = new Set(counted.map(({ note }) => note.saved)); // a retry has the same note
    let rejected: string | undefined;
    let [isWhole, isMade] = [true, false];
    all.forEach(({ note, field, stands, isHeld }, i) => {
      if (stands || isHeld) isMade = isWhole = !rejected || rejected === field.after;
      else {
        isMade &&= field.given === all[i - 1].field.given;
        if (!isMade && !made.has(note.saved)) rejected = note.saved;
      }
    });
    return { all, counted, isWhole, rejected };
  };
}
