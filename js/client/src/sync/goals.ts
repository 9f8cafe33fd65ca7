// How `synced()` ends on connections that are too short to reach the end of a busy log.
//
// Each connection asks for a barrier of its own, at the end of the log as it then is. But a call needs only
// what had been acknowledged before it. So the device keeps where each log ended when it first heard after
// the call, and the call is done once its cursors have got there, on whichever connection.

import { cursorOf, device } from "../store/layout.js";
import type { Readable } from "../store/buckets.js";
import type { Erased } from "../wire/frames.js";

/** By tab, the last barrier that it has asked for. */
export type Barriers = Record<string, number>;

export class Goals {
  /** The barriers whose goals have been reached. */
  reached: Barriers = {};

  private open?: { barriers: Barriers; restores: number; heads: Map<string, number>; old: boolean };
  /** The questions about erasures that have been answered since the goals were set. */
  private readonly answered = new Set<string>();

  /** Comes before a connection's first Follow. */
  begin(rows: Readable, barriers: Barriers): void {
    const { restores } = device(rows);
    if (this.open?.restores === restores) return void (this.open.old = true);
    this.answered.clear();
    this.open = { barriers, restores, heads: new Map(), old: false };
  }

  /** Takes in where a log ended when the server had its Follow. */
  hear(space: string, head: number): void {
    if (this.open && !this.open.heads.has(space)) this.open.heads.set(space, head);
  }

  /** On the connection that set them, the barrier itself decides. */
  areMet(rows: Readable, spaces: readonly string[], hasPassedBarrier: boolean): boolean {
    if (!this.open?.old) return false;
    if (hasPassedBarrier || spaces.length === 0) return hasPassedBarrier;
    const { heads } = this.open;
    return spaces.every((space) => cursorOf(rows, space) >= (heads.get(space) ?? Infinity));
  }

  noteAnswer(question: Erased): void {
    if (this.open) this.answered.add(JSON.stringify(question));
  }

  hasAnswer(question: Erased): boolean {
    return this.answered.has(JSON.stringify(question));
  }

  /** They are met, and the device has since heard what is erased where it has no feed. */
  reach(): void {
    this.reached = this.open!.barriers;
    this.open = undefined;
  }

  /** A real barrier has been passed. */
  drop(): void {
    this.open = undefined;
  }
}
