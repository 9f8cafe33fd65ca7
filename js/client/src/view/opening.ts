// When a form was opened. The device may have given out the same values many times, and nothing says which of those a form has.
// So a form is as old as the first. A copy may be older than all that the device remembers, and then has no date.

import { valueAt } from "../base/data.js";
import { createdAt, setsOf } from "../lens/index.js";
import type {
  Cursor,
  Numbered,
  Shape,
  Slot,
  StoredRecord,
  Translator,
  View,
} from "../lens/index.js";
import { cursorOf, editsIn, type Basis } from "../replica/sight.js";

/** How far the device had read when it showed some values, and which of its own edits it showed on top. */
export interface Opening {
  /** That of the document, or 0 if there is no date. */
  serial: number;
  cursor?: Cursor;
  mine: readonly Numbered[];
}

export const UNDATED: Opening = { serial: 0, mine: [] };

export interface Dated extends View {
  /** How far the device had read its space when it was made. */
  cursor: Cursor;
  /** It rises with each document, which a cursor does not do across a restore. */
  serial: number;
  /** The slots that had been written since its record was made. */
  rewritten: readonly Slot[];
  /** When its values were first given out, if that has been noted. */
  opening?: Opening;
}

export const rewrittenIn = (record: StoredRecord): Slot[] =>
  record.cells.flatMap((cell) =>
    cell.stamp.position === createdAt(record) ? [] : setsOf(cell).map(({ slot }) => slot),
  );

const ownEdits = ({ basis, lists = [] }: View): Numbered[] => [
  ...editsIn(basis as Basis),
  ...lists.flat().flatMap(ownEdits),
];

export const openingOf = (document: Dated): Opening =>
  (document.opening ??= {
    serial: document.serial,
    cursor: cursorOf(document.basis as Basis) ?? document.cursor,
    mine: ownEdits(document),
  });

/** Returns the opening of a form that was made from one of some documents. */
export const earliest = (documents: readonly Dated[]): Opening =>
  documents.map(openingOf).sort((a, b) => a.serial - b.serial)[0] ?? UNDATED;

/**
 * Returns the opening of a copy that fits some of a record's recent documents, which come latest first. Values can come back, so it is
 * newer than the oldest only if it is a save's, or `isNew`: it has a newer entry, or differs in a slot that had never been changed.
 */
export function openingOfCopy<D extends Dated>(
  recent: readonly D[],
  fitting: readonly D[],
  isNew: (oldest: D) => boolean,
): Opening {
  const oldest = recent.findLast((each) => !("save" in each))!;
  const isSaved = fitting.some((each) => "save" in each);
  return !fitting.includes(oldest) && (isSaved || isNew(oldest)) ? earliest(fitting) : UNDATED;
}

export const isAsMade = (reader: Translator, { rewritten }: Dated, slot: Slot): boolean =>
  !rewritten.some((each) => reader.marks(each, slot));

/** Reports whether a copy has a document's own arrays and no others, as `{ ...record }` has. Those of plain values may be shared with others. */
export function isSpreadFrom(shape: Shape, copy: unknown, { fields }: View): boolean {
  const own = [
    ...shape.fields.filter(({ node }) => node.hasIds),
    ...shape.lists.filter(({ list }) => list!.form !== "first"),
  ];
  const given = own.filter(({ keys }) => Array.isArray(valueAt(copy, keys)));
  return (
    given.length > 0 && given.every(({ keys }) => valueAt(copy, keys) === valueAt(fields, keys))
  );
}
