// Ana adds "very" in an edit that is rejected, and then a second "very" on top of that. If she retries the first, the merge keeps one
// copy, as it should had she noticed that the word was missing and typed it again. Nor can it tell which of her words came first.
//
// So a text remembers its last stray: a write that was on top of an edit which the record may lack. Only if one has come
// since is a retry in doubt, or a word that a backlog has typed and cut again.

import { reword } from "./additions.js";
import { counter } from "./agreed.js";
import type { Value } from "./catalog.js";
import { applyDiff, sizeOf } from "./diff.js";
import type { Cell, Share, SlotValue } from "./record.js";
import type { SlotNode } from "./route.js";
import { keyOf, roomFor } from "./rules.js";
import { isTracked } from "./track.js";
import { adjoins, mergeText } from "./words.js";

/** A stray says only that its write may have been on top of a rejected edit. */
export const isStray = (share: Share) => share.pieces === false;

/** Reports whether a write that is on top has a base which the cells do not hold. */
export function strays(cells: Cell[], node: SlotNode, set: SlotValue, seen: number): boolean {
  for (let i = cells.length; i-- > 0;) {
    const { slot, value, position } = cells[i];
    if (slot === set.slot) return value !== applyDiff(set.base!, set.value);
    if (node.marks.has(slot) && position <= seen) break;
  }
  return true;
}

/**
 * Returns the two sides of a retry's conflict with a stray, if their merge has to guess. The lost side is then the other guess, if there
 * is one to show. `since` has the cells after the retry's cursor that take no lens to read, unless the stray is not in such a slot.
 */
export function retriedSides(set: SlotValue, index: number, since?: Cell[]): Value[] | undefined {
  const written = [applyDiff(set.base!, set.value), set.value];
  const [base, ours] = written.map((side) => (typeof side === "string" ? side : ""));
  if (base === ours) return;
  if (!since) return written;
  let [theirs, room]: [Value, number] = [base, roomFor(base, ours, index)];
  for (const cell of since) {
    const { value, contested } = cell;
    if ((room -= sizeOf(value, room)) < 0) return written;
    theirs =
      contested && !isTracked(cell)
        ? mergeText(applyDiff(cell.base!, value), theirs, value)[0]
        : value;
  }
  const sides = [true, false].map((isOther) => mergeText(base, theirs, ours, isOther)[0]);
  if (sides[0] !== sides[1]) return sides;
  if (adjoins(base, theirs, ours)) return written;
  const [had, left] = [theirs, sides[1]].map(counter);
  for (const [word, copies] of reword(base, ours)[1]) {
    // Both have cut the same copy, and there is another.
    if (left(keyOf(word)) > Math.max(had(keyOf(word)) - copies, 0)) return written;
  }
}
