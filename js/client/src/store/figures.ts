// The figures that an op keeps once its record's copy may hold it. replica/doubts.ts works them out.

import type { Figures, WrittenEdit } from "./layout.js";

/** An op with these leaves its sums and sets as the copy has them. */
export const NO_FIGURES: Figures = { values: [] };

/** Returns an edit whose ops all keep the same figures, or are not in doubt. */
export function withFigures<T extends WrittenEdit>(edit: T, showed: Figures | undefined): T {
  if (edit.ops.every((op) => op.showed === showed)) return edit;
  return { ...edit, ops: edit.ops.map((op) => ({ ...op, showed })) };
}
