// Ana and Bo each add the hazard "gas", and the merge keeps it once. If Bo then takes his back, unaware
// of hers, the only copy goes. So a cell that was merged at once notes what both sides added, in place
// of a base, and a write that removes any of that before it has seen both is a conflict.

import { equal } from "../data.js";
import type { Value } from "./catalog.js";
import { applyDiff, makeDiff } from "./diff.js";
import type { Cell } from "./record.js";
import { keyOf } from "./rules.js";
import { contentWords } from "./words.js";

/**
 * Fills in the agreed additions of a cell that has been merged with `last`, which its author had not
 * wholly seen. It reports whether the write removed one.
 */
export function noteAgreed(cell: Cell, last: Cell, base: Value, ours: Value): boolean {
  if (!last.base && (equal(ours, base) || equal(last.value, base))) return false;
  const noted = last.base ? applyDiff(last.base, last.value) : null;
  const [b, t, o, m, earlier] = [base, last.value, ours, cell.value, noted].map(counter);
  const agreed = new Map<string, Value>();
  for (const piece of piecesOf(cell.value)) {
    const key = keyOf(piece);
    const addedOnce = Math.min(t(key), o(key)) > b(key) && m(key) < t(key) + o(key) - b(key);
    if (addedOnce || (earlier(key) > 0 && m(key) >= t(key))) agreed.set(key, piece);
  }
  if (agreed.size > 0) cell.base = makeDiff([...agreed.values()], cell.value);
  return piecesOf(noted).some((piece) => m(keyOf(piece)) < t(keyOf(piece)));
}

/** Returns the words of a text, or the members of a set. */
const piecesOf = (v: Value): Value[] => (Array.isArray(v) ? v : contentWords(v));

function counter(v: Value): (key: string) => number {
  const counts = new Map<string, number>();
  for (const key of piecesOf(v).map(keyOf)) counts.set(key, (counts.get(key) ?? 0) + 1);
  return (key) => counts.get(key) ?? 0;
}
