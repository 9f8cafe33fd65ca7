// What a device holds in memory so as to get its applied edits out of a full storage.
//
// An edit leaves the queue once the device has both its verdict and a copy of the space that holds it. To record either
// alone writes the edit again, and a download does that to the whole queue at once. So verdicts that find no room are kept
// here, and are recorded together with the copy. That transaction only deletes the edits.
//
// A browser that is over its quota refuses even that one, since it also writes the copy. Then nothing helps but to delete
// first. The edits stay in the mirror, and so on show, and the server has them all.

import {
  cursorOf,
  DAMAGED,
  device,
  QUEUE,
  SPACES,
  WHOLE,
  type QueuedEdit,
} from "../store/layout.js";
import { acknowledge, isPending } from "../store/queue.js";
import type { Rows, Transaction } from "../store/rows.js";
import { DECIDED, type Outcome } from "../wire/frames.js";
import { rejectionOf, type SentRun } from "./push.js";

export class Shortage {
  /** The last connection had to give up its feeds. */
  starved = false;
  /** The epoch of the last restore that has found no room (relay.ts). */
  unsavedEpoch = 0;
  /** That of the last for which the storage has dropped the edits that it kept. The mirror may still have them. */
  shedEpoch = 0;

  private restores = 0;
  /** By key, the applied edits whose verdicts have found no room. */
  private readonly unrecorded = new Map<string, { launch: number; through: number }>();

  constructor(private readonly rows: Rows) {}

  /** Starts a connection, and reports whether the last one was starved. A restore undoes verdicts. */
  reconnect(): boolean {
    const [{ restores }, { starved }] = [device(this.rows), this];
    if (restores !== this.restores) this.unrecorded.clear();
    [this.restores, this.starved] = [restores, false];
    return starved;
  }

  /** Takes outcomes that could not be made durable. */
  passOver(runs: readonly SentRun[], outcomes: readonly Outcome[]): void {
    outcomes.forEach(({ status, through, rejections }, i) => {
      const { launch, seq, keys } = runs[i];
      for (const [j, key] of status === DECIDED ? keys.entries() : [])
        if (!rejectionOf(rejections, seq + j)) this.unrecorded.set(key, { launch, through });
    });
  }

  /** Returns the keys of the applied edits to some spaces. */
  applied(isFollowed: (space: string) => boolean): string[] {
    return [...this.rows.all(QUEUE)].flatMap(([key, edit]) => {
      const through = edit.through ?? this.through(key, edit);
      return through === undefined || edit.away || !isFollowed(edit.space) ? [] : key;
    });
  }

  /** Records the verdicts of the edits that the copies now hold. If an earlier launch has discarded edits, any copy may lack them. */
  record(tx: Transaction): void {
    for (const key of this.unrecorded.keys()) {
      if (!this.rows.get(QUEUE, key)) this.unrecorded.delete(key);
      const edit = tx.get(QUEUE, key);
      const through = edit && !edit.away ? this.through(key, edit) : undefined;
      if (through !== undefined && (edit!.absorbed || cursorOf(tx, edit!.space) >= through))
        acknowledge(tx, key, through);
    }
    if (tx.get(WHOLE, "")) return;
    for (const [space] of tx.all(SPACES))
      if (!tx.get(DAMAGED, space)) tx.put(DAMAGED, space, { behind: true });
    tx.put(WHOLE, "", {});
  }

  private through(key: string, edit: QueuedEdit): number | undefined {
    const verdict = this.unrecorded.get(key);
    return verdict?.launch === edit.launch && isPending(edit) ? verdict.through : undefined;
  }
}
