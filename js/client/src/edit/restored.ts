// A form may write to an entry that it did not show. Either a colleague has made that since, or the form itself has, before a relaunch.

import { put, valueAt } from "../base/data.js";
import { invalid } from "../base/errors.js";
import {
  setsOf,
  type Cursor,
  type Fields,
  type Shape,
  type Slot,
  type Value,
} from "../lens/index.js";
import { FIRST_PENDING_POSITION } from "../replica/pending.js";
import type { Basis } from "../replica/sight.js";
import { device } from "../store/layout.js";
import { rewrittenIn, UNDATED } from "../view/opening.js";
import type { SpaceView } from "../view/space-view.js";
import { isCopyOfValue } from "./copies.js";
import { asShown, type Shown } from "./shown.js";
import { ageOf } from "./unseen.js";

/** Returns a present entry as a form sees it that has none of its values but the `known`. The form's own cursor is from before it was made. */
export function unseenEntry(
  view: SpaceView,
  shape: Shape,
  present: Shown,
  known: Fields = {},
  seenUpTo?: Cursor,
): Shown {
  const nulls = Object.fromEntries(shape.fields.map(({ keys }) => [keys[0], null]));
  const dated = ({ basis, lists, ...rest }: Shown): Shown => ({
    ...rest,
    basis: { ...(basis as Basis), cursor: (basis as Basis).cursor ?? view.cursor },
    seenUpTo,
    lists: lists?.map((entries) => entries.map(dated)),
  });
  return dated(asShown(view, shape, present, { ...nulls, ...known }));
}

/**
 * Returns an entry that a restored form may have added before. The form has had the values that this device has written, and their
 * figures in sums have been counted. But it has surely seen only those with which the entry was made.
 */
export function savedBefore(view: SpaceView, shape: Shape, present: Shown, wanted: Fields): Shown {
  const { reader, version } = view.lenses;
  const record = view.record(shape.slot, present.id);
  const theirs = record.cells
    .filter(
      ({ stamp }) =>
        stamp.position < FIRST_PENDING_POSITION && stamp.author !== device(view.rows).author,
    )
    .flatMap((cell) => setsOf(cell).map(({ slot }) => slot));
  const isOwn = !theirs.includes(shape.link!.slot);
  const known: Fields = {};
  for (const { slot, keys, path, node, def } of shape.fields) {
    const isAmong = (slots: Slot[]) => slots.some((each) => reader.marks(each, slot));
    const [value, given] = [present.fields, wanted].map((each) => valueAt(each, keys) as Value);
    // Against an empty base, these would be added a second time.
    const hasItems = isOwn && node.hasIds && Object.keys(given ?? {}).length > 0;
    const adds = hasItems || reader.rules.of(slot, version) === "sum";
    if (adds && isAmong(rewrittenIn(record)) && !isCopyOfValue(def.type, given ?? value, value))
      throw invalid(
        `${shape.name} "${present.id}" has been saved before, and its ${path} has changed since`,
      );
    put(known, keys, adds || !isAmong(theirs) ? value : null);
  }
  const cursor = isOwn ? ageOf(view, present, UNDATED).since : undefined;
  return unseenEntry(view, shape, present, known, cursor);
}
