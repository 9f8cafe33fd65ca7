// A change to a sum or a set may be made on top of the writes that had ended its formula. If those are rejected, or lost
// in a restore, the change shows as a difference from the formula's value, which it therefore notes.
// A form's change to a text that merges notes the text on show, if that is newer than the form's, so as not to hide it.
// A figure that is typed over a sum notes through which lenses it was read, since one of them may turn out to be wrong.

import { Reading, type Key, type SlotWrite } from "../lens/index.js";
import { baseOf, isDifference } from "../replica/lay.js";
import type { Basis } from "../replica/sight.js";
import type { SpaceView } from "../view/space-view.js";

/** Returns a write with its `start`, if it needs one. `basis` is that of the record as its author saw it. */
export function withStart(view: SpaceView, key: Key, basis: Basis, write: SlotWrite): SlotWrite {
  const { reader, version } = view.lenses;
  const { slot } = write;
  if (write.base && reader.rules.of(slot, version) === "text") {
    const start = reader.slotValue(slot, view.record(key.table, key.id).cells);
    return start === null || start === baseOf(write) ? write : { ...write, start };
  }
  if (!reader.nodes.get(slot)?.started || !isDifference(reader, write, version)) return write;
  const { cells } = view.record(key.table, key.id);
  const others = cells.filter((cell) => !reader.isWritten(slot, [cell]));
  if (others.length === cells.length && !hadPendingWrite(view, basis, slot)) return write;
  const [start] = new Reading(reader.formulas, [slot]).values(key.id, others, view);
  return { ...write, start };
}

/** Returns a write with its `revision`, if it is a figure whose base the present lenses show. */
export function withRevision(view: SpaceView, key: Key, write: SlotWrite): SlotWrite {
  const { reader, version, catalog } = view.lenses;
  const isTyped = typeof write.value === "number" && !write.increment;
  if (!isTyped || !isDifference(reader, write, version)) return write;
  const present = reader.slotValue(write.slot, view.record(key.table, key.id).cells);
  return present === baseOf(write) ? { ...write, revision: catalog.revision } : write;
}

/** A form may have shown a write that was rejected while it was open. */
function hadPendingWrite({ lenses: { reader } }: SpaceView, { top }: Basis, slot: number): boolean {
  for (let laid = top; laid; laid = laid.under)
    if (laid.part.op.writes.some((write) => reader.nodes.get(write.slot)?.marks.has(slot)))
      return true;
  return false;
}
