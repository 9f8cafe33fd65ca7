// A record may have a chain of thousands of cells, and one edit may write to it thousands of times. Those
// writes change only the end of the chain. So the rest is surveyed once, and each write looks at the survey.

import { entry } from "../data.js";
import type { Slot } from "./catalog.js";
import type { Cell } from "./record.js";

/** How many of the last cells a new survey leaves out, and how many there may be before it is made again. */
const [LEAST_TAIL, MOST_TAIL] = [32, 128];

/** Bounds the memory of a survey. */
const KEPT_ANSWERS = 64;

/** What is known of the first cells of a record. */
export class Survey {
  readonly slots = new Set<Slot>();
  /** The slots that have a contested cell. */
  readonly waiting = new Set<Slot>();
  /** For each slot, the index of its last cell that is not contested. */
  readonly lastPlain = new Map<Slot, number>();
  private readonly last: Cell | undefined;
  private readonly answers = new Map<string, unknown>();

  constructor(
    cells: readonly Cell[],
    readonly length: number,
  ) {
    this.last = cells[length - 1];
    for (let i = 0; i < length; i++) {
      const { slot, contested } = cells[i];
      this.slots.add(slot);
      if (contested) this.waiting.add(slot);
      else this.lastPlain.set(slot, i);
    }
  }

  /** Cells are only ever removed or appended, so none of these has gone if the last is in its place. */
  holds(cells: readonly Cell[]): boolean {
    return cells[this.length - 1] === this.last && cells.length - this.length <= MOST_TAIL;
  }

  /** Answers a question about these cells, and remembers that if there are any. */
  answer<T>(question: () => string, find: () => T): T {
    if (this.answers.size > KEPT_ANSWERS) this.answers.clear();
    return this.length === 0 ? find() : (entry(this.answers, question(), find) as T);
  }
}

const NOTHING = new Survey([], 0);
const surveys = new WeakMap<readonly Cell[], Survey>();

/** Returns a survey of all but the last of a record's cells. That of a short record has none. */
export function surveyOf(cells: readonly Cell[]): Survey {
  if (cells.length <= MOST_TAIL) return NOTHING;
  if (!surveys.get(cells)?.holds(cells))
    surveys.set(cells, new Survey(cells, cells.length - LEAST_TAIL));
  return surveys.get(cells)!;
}
