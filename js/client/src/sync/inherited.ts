// An edit that was made with no user is inherited by the next one. But if it is from an earlier launch, the storage may
// be a backup, and the device may have sent that edit under another name since. The server remembers each subject's
// edits apart, so the device first looks for it in the records.

import type { StoredRecord } from "../lens/index.js";
import { QUEUE, type QueuedEdit } from "../store/layout.js";
import { isPending } from "../store/queue.js";
import type { Transaction } from "../store/rows.js";
import type { DeviceFrame, ServerFrame } from "../wire/frames.js";
import { decodeRecord } from "../wire/record.js";
import { hasPassed } from "../wire/writers.js";

/** On how many connections of a launch such an edit waits for its feed. */
const MAX_WAITS = 3;

export class Inheritance {
  private welcomes = 0;
  /** The spaces whose feeds have begun on this connection, and have yet to catch up. */
  private readonly coming = new Set<string>();

  reconnect(): void {
    this.coming.clear();
  }

  /** Reports whether an edit must not be sent yet. */
  awaitsFeed({ inherited, space }: QueuedEdit): boolean {
    return !!inherited && this.welcomes <= MAX_WAITS && this.coming.has(space);
  }

  /** Takes a frame that is about to be sent, or that has come and is durable. */
  note(frame: DeviceFrame | ServerFrame): void {
    const { kind } = frame;
    if (kind === "welcome") this.welcomes += frame.refusal ? Infinity : 1;
    if (kind === "follow") this.coming.add(frame.space);
    if (kind === "caughtUp" || kind === "denied" || kind === "leave")
      this.coming.delete(frame.space);
  }

  /** Comes once a frame has been recorded. It drops the edits that the server has from another user. */
  record(tx: Transaction, frame: ServerFrame): void {
    if (frame.kind !== "caughtUp" || !this.coming.has(frame.space)) return;
    for (const [key, edit] of tx.all(QUEUE)) {
      if (!edit.inherited || edit.space !== frame.space || !isPending(edit)) continue;
      const records = edit.ops.map((op) => decodeRecord(tx.records.peek(edit.space, op)));
      const isTaken =
        records.some((record) => hasPassed(record, edit)) &&
        !records.some((record) => wasSentByItsUser(record, edit));
      tx.put(QUEUE, key, isTaken ? undefined : { ...edit, inherited: false });
    }
  }
}

/** It is then safe to send again, and only the server can say whether it was applied or refused. */
const wasSentByItsUser = ({ cells }: StoredRecord, { user, writer, seq }: QueuedEdit): boolean =>
  cells.some(
    ({ stamp: { subject, op } }) => subject === user && op.writer === writer && op.seq >= seq,
  );
