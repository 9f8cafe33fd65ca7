// When a form was opened. A sync can change a record in ways that the app's version does not show, and the app then keeps the same
// object. Nothing says whether a form with that object is older than the sync, so it counts as older.

import type { Cell, Cursor, Numbered, Shape, Source, View } from "../lens/index.js";
import { FIRST_PENDING_POSITION } from "../replica/pending.js";
import { editsIn, type Basis } from "../replica/sight.js";

/** How far the device had read when it first showed some values, and which of its own edits it showed on top. */
export interface Opening {
  cursor: Cursor;
  mine: readonly Numbered[];
}

interface Dated extends View {
  cursor: Cursor;
  opening?: Opening;
  hasHiddenNews?: boolean;
}

/** Reports whether a record, or an entry of its lists, has been written since a position in a slot that the app does not show. */
export function hasHiddenNews(
  source: Source,
  shape: Shape,
  { id, lists = [] }: View,
  since: number,
): boolean {
  const isHidden = ({ stamp: { position }, slot, wide }: Cell) =>
    position > since && position < FIRST_PENDING_POSITION && (wide || !shape.bySlot.has(slot));
  return (
    !!source.record(shape.slot, id)?.cells.some(isHidden) ||
    lists.some((entries, i) =>
      entries.some((each) => hasHiddenNews(source, shape.lists[i], each, since)),
    )
  );
}

const ownEdits = ({ basis, lists = [] }: View): Numbered[] => [
  ...editsIn(basis as Basis),
  ...lists.flat().flatMap(ownEdits),
];

/** Returns the opening of a document that shows the same as an earlier one. A restore or a move ends the past. */
export function openingAfter(
  earlier: Dated,
  { basis, cursor, hasHiddenNews }: Dated,
): Opening | undefined {
  const continues =
    (earlier.basis as Basis).home === (basis as Basis).home &&
    earlier.cursor.epoch === cursor.epoch &&
    earlier.cursor.position <= cursor.position;
  return continues
    ? (earlier.opening ??
        (hasHiddenNews ? { cursor: earlier.cursor, mine: ownEdits(earlier) } : undefined))
    : undefined;
}

/** Returns the latest of some documents that fits a form, and the opening of the first that has fitted ever since. */
export function lastFitting<D extends Dated>(
  latestFirst: readonly D[],
  fits: (document: D) => unknown,
): [D?, Opening?] {
  const at = latestFirst.findIndex(fits);
  const found = latestFirst[at];
  let opening = found?.opening;
  let later = found;
  // The values that a form has saved were never the present ones.
  for (const earlier of found
    ? latestFirst.slice(at + 1).filter((each) => !("takenOut" in each))
    : []) {
    if (!fits(earlier)) break;
    opening = openingAfter(earlier, later) ?? opening;
    later = earlier;
  }
  return [found, opening];
}
