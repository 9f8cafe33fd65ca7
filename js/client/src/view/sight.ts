// A move renumbers a record's cells, so the cursor of a pending edit no longer says which of them its
// author had seen. The server renumbers the cursor too, but a device may not follow the spaces that the
// record has passed through.
//
// So an edit names the writes that it replaces, by what no move changes. That matters only to a write
// through a lens, which merges with an unseen cell and replaces one that it has seen, and to one
// on top of a pending edit, which is rebased only if it has missed nothing.

import { equal } from "../data.js";
import { applyDiff, SEQ_SPAN, type Stamp, type StoredRecord } from "../lens/index.js";
import type { WrittenEdit } from "../store/layout.js";
import type { Layer, SpaceView } from "./space-view.js";

export const nameOfWrite = ({ launch, seq, time }: Stamp) => `${launch} ${seq % SEQ_SPAN} ${time}`;

/** Returns the names of the stored writes that an edit replaces, if a lens or a pending edit has a say in that. */
export function writesSeenBy({ rows, lenses }: SpaceView, { space, ops, seen }: WrittenEdit) {
  const names = new Set<string>();
  for (const { table, id, sets } of ops) {
    const based = sets.filter((set) => set.base);
    if (based.length === 0) continue;
    const { cells } = lenses.decode(rows.copy(space).table(table).get(id));
    for (const { slot, value, base } of based) {
      const met = cells.filter((c) => c.position <= seen && lenses.reader.marks(slot, c.slot));
      const shown = applyDiff(base!, value);
      if (!met.some((c) => c.slot !== slot || c.contested || !equal(c.value, shown))) continue;
      for (const cell of met) names.add(nameOfWrite(cell));
    }
  }
  return [...names];
}

/** Returns how much an edit's author had seen of a record, in the positions of the space that has it now. */
export function seenOf({ arrived = 0, cells }: StoredRecord, { seen, saw }: Layer): number {
  if (arrived <= seen || !saw) return seen;
  return Math.max(0, ...cells.filter((c) => saw.includes(nameOfWrite(c))).map((c) => c.position));
}
