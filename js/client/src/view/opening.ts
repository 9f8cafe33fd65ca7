// When a form was opened. A sync can change a record in ways that the app's version does not show, and the app then keeps the same
// object. Nothing says whether a form with that object is older than the sync, so it counts as old as its values are.

import type { Cursor, Numbered, View } from "../lens/index.js";
import { editsIn, type Basis } from "../replica/sight.js";

/** How far the device had read when it first showed some values, and which of its own edits it showed on top. */
export interface Opening {
  cursor: Cursor;
  mine: readonly Numbered[];
}

interface Dated extends View {
  cursor: Cursor;
  opening?: Opening;
}

const ownEdits = ({ basis, lists = [] }: View): Numbered[] => [
  ...editsIn(basis as Basis),
  ...lists.flat().flatMap(ownEdits),
];

/** Returns the opening of a document that shows the same as an earlier one. A restore or a move ends the past. */
export function openingAfter(earlier: Dated, { basis, cursor }: Dated): Opening | undefined {
  const continues =
    (earlier.basis as Basis).home === (basis as Basis).home &&
    earlier.cursor.epoch === cursor.epoch &&
    earlier.cursor.position <= cursor.position;
  return continues
    ? (earlier.opening ?? { cursor: earlier.cursor, mine: ownEdits(earlier) })
    : undefined;
}

/** Returns the latest of some documents that fits a form, and the opening of the first that has fitted ever since. */
export function lastFitting<D extends Dated>(
  latestFirst: readonly D[],
  fits: (document: D) => unknown,
): [D?, Opening?] {
  let at = latestFirst.findIndex(fits);
  const found = latestFirst[at];
  let opening = found?.opening;
  while (found && latestFirst[++at] && fits(latestFirst[at]))
    opening = openingAfter(latestFirst[at], found) ?? opening;
  return [found, opening];
}
