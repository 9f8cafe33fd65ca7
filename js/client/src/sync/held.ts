// When to ask again about the edits that a rule holds. The server decides them anew soon after its catalog has changed,
// but the feeds bring no refusal, and nothing of a space that the device does not follow.

import { CATALOG, REJECTED } from "../store/layout.js";
import { isHold } from "../store/queue.js";
import type { Rows } from "../store/rows.js";

const FIRST_WAIT_MS = 1000;
/** Each wait is four times the one before, and one that would be longer than this ends the asking. */
const LONGEST_WAIT_MS = 300_000;

export class HeldTimer {
  private waitMs = Infinity;
  private waitedMs = 0;

  constructor(private revision: number) {}

  /** Lets some time pass, and reports whether to ask now. */
  isDue(rows: Rows, ms: number): boolean {
    const revision = rows.all(CATALOG).size;
    if (revision !== this.revision)
      [this.revision, this.waitMs, this.waitedMs] = [revision, FIRST_WAIT_MS, 0];
    if ((this.waitedMs += ms) < this.waitMs || this.waitMs > LONGEST_WAIT_MS) return false;
    [this.waitMs, this.waitedMs] = [this.waitMs * 4, 0];
    return rows.filtered(REJECTED, isHold).length > 0;
  }
}
