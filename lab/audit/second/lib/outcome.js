// What a ticket must hold after some edits, and how a read differs from that.

import { isDeepStrictEqual as equal } from "node:util";
import { FIRST_VALUES } from "./workload.js";

export const sorted = (list) => list.toSorted();
export const show = (value) => JSON.stringify(value)?.slice(0, 300);

/** What a ticket holds after these edits, each writer's in order. No other order matters. */
export function outcome(edits) {
  const start = { place: FIRST_VALUES.place.split("|"), used: 0, gauge: 0 };
  const ticket = { ...start, secret: null, photo: null, parts: [], steps: [] };
  const [notes, crew] = [new Set([FIRST_VALUES.notes]), new Set()];
  for (const edit of edits) {
    if (edit.word) notes.add(edit.word);
    if (edit.member) crew.add(edit.member);
    notes.delete(edit.dropWord);
    crew.delete(edit.dropMember);
    ticket.used += edit.delta ?? 0;
    if (edit.part) ticket.place[edit.part[0]] = edit.part[1];
    if (edit.sku) ticket.parts.push(edit.sku);
    if (edit.label) ticket.steps.push(`${edit.label} ${edit.scan ?? null}`);
    for (const field of ["secret", "gauge", "photo"]) ticket[field] = edit[field] ?? ticket[field];
  }
  return { ...ticket, notes: [...notes], crew: [...crew] };
}

/** How `view` differs from `wanted` in one field, or undefined if it does not. */
export function difference(field, view, wanted) {
  const [got, want] = [view[field], wanted[field]];
  if (got === undefined) return;
  if (field === "place" || !Array.isArray(want)) {
    return equal(got, want) ? undefined : `${field} is ${show(got)}, not ${show(want)}`;
  }
  if (equal(sorted(got), sorted(want))) return;
  const missing = want.filter((item) => !got.includes(item));
  const extra = got.filter((item, i) => !want.includes(item) || got.indexOf(item) !== i);
  return `${field} lacks ${show(missing)} and has the extra ${show(extra)}`;
}

/** Returns `wanted`, changed in one field by those of some edits that the view seems to have. It may have any of them. */
export function nearest(field, view, wanted, open) {
  const [got, want] = [view[field], wanted[field]];
  if (got === undefined || open.length === 0) return wanted;
  const [start, each] = [outcome([])[field], open.map((edit) => outcome([edit])[field])];
  if (field === "used") {
    const sums = each.reduce(
      (all, n) => new Set([...all].flatMap((sum) => [sum, sum + n])),
      new Set([want]),
    );
    return { used: sums.has(got) ? got : want };
  }
  const choose = (got, want, start, each) => (got !== start && each.includes(got) ? got : want);
  if (field === "place") {
    return {
      place: want.map((part, i) =>
        choose(
          got[i],
          part,
          start[i],
          each.map((place) => place[i]),
        ),
      ),
    };
  }
  if (!Array.isArray(want)) return { [field]: choose(got, want, start, each) };
  const removed = open.map((edit) => ({ notes: edit.dropWord, crew: edit.dropMember })[field]);
  const added = each.flat().filter((item) => got.includes(item) && !start.includes(item));
  return {
    [field]: [
      ...new Set([
        ...want.filter((item) => got.includes(item) || !removed.includes(item)),
        ...added,
      ]),
    ],
  };
}

/** Whether some notes are those that were on show when a form was saved, with just that form's change. */
function isMadeOnShow(notes, { typed: { over }, word, dropWord }) {
  const at = notes.indexOf(word);
  if (!over || (word && at < 0)) return false;
  const others = word ? notes.toSpliced(at, 1) : notes;
  return equal(
    others,
    over.filter((each) => each !== dropWord),
  );
}

/**
 * Whether the notes are exactly as their device last saved them, in an edit whose result it may not have yet.
 * `own` has the device's edits, newest first.
 */
export function isAsTyped(notes, own) {
  for (const { edit, hasResult } of own.filter((each) => each.edit.typed)) {
    if (!hasResult && (equal(notes, edit.typed.notes) || isMadeOnShow(notes, edit))) return true;
    if (edit.applied) break;
  }
  return false;
}
