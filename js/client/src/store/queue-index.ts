import { QUEUE, QUEUE_INDEX } from "./layout.js";
import type { Transaction } from "./rows.js";

/** Ends a transaction. It deletes the index of the queue if it is no longer right. */
export function expireQueueIndex(tx: Transaction): void {
  for (const [index] of tx.before.all(QUEUE_INDEX))
    if (tx.changed(QUEUE).some((key) => key < index)) tx.delete(QUEUE_INDEX, index);
  if (tx.changed(QUEUE_INDEX).length > 0) tx.before.all(QUEUE); // which needs the index
}
