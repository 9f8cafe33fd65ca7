// What a device holds in memory so as to get its applied edits out of a full storage.
//
// An edit leaves the queue once the device has both its verdict and a copy of the space that holds it. To record either
// alone writes the edit again. So verdicts that find no room are kept
// here, and are recorded together with the copy. That transaction only deletes the edits.
//
// A browser that is over its quota refuses even that one, since it also writes the copy. Then nothing helps but to delete
// first. The edits stay in the mirror, and so on show, and the server has them all.

import {
  DAMAGED,
  device,
  QUEUE,
  SPACES,
  WHOLE,
  type Applied,
  type QueuedEdit,
} from "../store/layout.js";
import { acknowledge, isHeld, isPending } from "../store/queue.js";
import type { Rows, Transaction } from "../store/rows.js";
import type { Outcome, Verdicts } from "../wire/frames.js";
import { appliedBy, verdictsOn, type SentRun } from "./verdicts.js";

export class Shortage {
  /** The last connection had to give up its feeds. */
  starved = false;
  /** The epoch of the last restore that has found no room (relay.ts). */
  unsavedEpoch = 0;

  private restores = 0;
  /** By key, the applied edits whose verdicts have found no room. */
  private readonly unrecorded = new Map<string, { writer: number; verdict: Verdicts }>();

  constructor(private readonly rows: Rows) {}

  /** Starts a connection, and reports whether the last one was starved. A restore undoes verdicts. */
  reconnect(): boolean {
    const { restores } = device(this.rows);
    const { starved } = this;
    if (restores !== this.restores) this.unrecorded.clear();
    this.restores = restores;
    this.starved = false;
    return starved;
  }

  /** Takes outcomes that could not be made durable. */
  passOver(runs: readonly SentRun[], outcomes: readonly Outcome[]): void {
    outcomes.forEach((outcome, i) => {
      for (const [key, verdict] of verdictsOn(runs[i], outcome))
        if (!verdict.code) this.unrecorded.set(key, { writer: runs[i].writer, verdict });
    });
  }

  /** Returns the keys of the applied edits to some spaces. */
  applied(isFollowed: (space: string) => boolean): string[] {
    return [...this.rows.all(QUEUE)].flatMap(([key, edit]) => {
      const applied = edit.applied ?? this.unrecordedOf(key, edit);
      return applied && !applied.space && isFollowed(edit.space) ? key : [];
    });
  }

  /** Records the verdicts of the edits that the copies now hold. If an earlier launch has discarded edits, any copy may lack them. */
  record(tx: Transaction): void {
    for (const key of this.unrecorded.keys()) {
      if (!this.rows.get(QUEUE, key)) this.unrecorded.delete(key);
      const edit = tx.get(QUEUE, key);
      const applied = edit && this.unrecordedOf(key, edit);
      if (applied && isHeld(tx, edit, applied)) acknowledge(tx, key, applied);
    }
    if (tx.get(WHOLE, "")) return;
    for (const [space] of tx.all(SPACES))
      if (!tx.get(DAMAGED, space)) tx.put(DAMAGED, space, { behind: true });
    tx.put(WHOLE, "", {});
  }

  private unrecordedOf(key: string, edit: QueuedEdit): Applied | undefined {
    const known = this.unrecorded.get(key);
    return known?.writer === edit.writer && isPending(edit)
      ? appliedBy(known.verdict, edit.ops)
      : undefined;
  }
}
