// How `synced()` ends on connections that are too short to reach the end of a busy log.
//
// Each connection asks for a barrier of its own, at the end of the log as it then is. But a call needs only
// what had been acknowledged before it. So the device keeps where each log ended when it first heard after
// the call, and the call is done once its cursors have got there, on whichever connection.

import { cursorOf, device } from "../store/layout.js";
import type { Readable } from "../store/rows.js";

/** By tab, the last barrier that it has asked for. */
export type Barriers = Record<string, number>;

export class Goals {
  /** The barriers whose goals have been reached. */
  reached: Barriers = {};

  private open?: { barriers: Barriers; restores: number; heads: Map<string, number>; old: boolean };

  /** Comes before a connection's first Follow. */
  begin(rows: Readable, barriers: Barriers): void {
    const { restores } = device(rows);
    if (this.open?.restores === restores) this.open.old = true;
    else this.open = { barriers, restores, heads: new Map(), old: false };
  }

  /** Takes in where a log ended when the server had its Follow. */
  hear(space: string, head: number): void {
    if (this.open && !this.open.heads.has(space)) this.open.heads.set(space, head);
  }

  /** On the connection that set them, the barrier itself decides. */
  areMet(rows: Readable, spaces: readonly string[]): boolean {
    if (!this.open?.old || spaces.length === 0) return false;
    const { heads } = this.open;
    return spaces.every((space) => cursorOf(rows, space) >= (heads.get(space) ?? Infinity));
  }

  /** They are met, and the device has since heard what is erased where it has no feed. */
  reach(): void {
    [this.reached, this.open] = [this.open!.barriers, undefined];
  }

  /** A real barrier has been passed. */
  drop(): void {
    this.open = undefined;
  }
}
