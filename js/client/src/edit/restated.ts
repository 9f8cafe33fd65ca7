// A value that equals the one on show is no change, unless it follows a formula whose source the same save changes.

import { equal, valueAt } from "../base/data.js";
import { makeCell, makeDiff, NOBODY, Reading } from "../lens/index.js";
import type { Shape, SlotWrite, Value } from "../lens/index.js";
import type { SpaceView } from "../view/space-view.js";
import { wasAssigned } from "./draft.js";
import type { Shown } from "./shown.js";

/**
 * Returns the writes that keep such values as they were given. There are none if any other field is given as it is, since the
 * values are then a copy of the record.
 */
export function restated(
  view: SpaceView,
  shape: Shape,
  shown: Shown,
  wanted: unknown,
  writes: SlotWrite[],
): SlotWrite[] {
  if (!shape.fields.some(({ node }) => node.started)) return [];
  const { reader } = view.lenses;
  const { cells } = view.record(shape.slot, shown.id);
  const repeated = shape.fields.filter(
    ({ slot, keys }) =>
      !writes.some((write) => write.slot === slot) &&
      wasAssigned(wanted, keys) &&
      valueAt(wanted, keys) !== undefined,
  );
  if (
    repeated.some(({ slot, node }) => !node.started || node.hasIds || reader.isWritten(slot, cells))
  )
    return [];
  const after = [...cells, ...writes.map(({ slot, value }) => makeCell(NOBODY, slot, value))];
  return repeated.flatMap(({ slot, keys }) => {
    const [was, is] = [cells, after].map(
      (each) => new Reading(reader.formulas, [slot]).values(shown.id, each, view)[0],
    );
    const value = valueAt(shown.fields, keys) as Value;
    return equal(was, is) ? [] : { slot, value, base: makeDiff(was, value) };
  });
}
