// Which records the device's own ops are for: see lens/meant.ts.

import {
  asSuccessor,
  CREATE,
  forAnotherCluster,
  meant,
  reached,
  SUCCESSOR,
  withBefore,
  withMadeIn,
} from "../lens/index.js";
import { decodeRecord, fitsWhole } from "../wire/bodies.js";
import { cursorOf, device, type WrittenEdit } from "./layout.js";
import type { Transaction } from "./rows.js";

/** Returns the ops of an edit from before a change of epoch. An `adopted` cluster's records have other identities. */
export function fromBefore(
  edit: WrittenEdit,
  adopted?: boolean,
  epoch?: number,
  position = reached(edit),
) {
  const ops = edit.ops.map((op) =>
    adopted ? forAnotherCluster(op) : withBefore(op, position, epoch),
  );
  return fitsWhole({ ...edit, ops }) ? ops : edit.ops;
}

/** Has each create of an applied edit say that it has made its record, unless it is an alias of that, or may have been. */
export function asApplied<T extends WrittenEdit>(tx: Transaction, edit: T): T {
  if (!edit.ops.some(({ kind }) => kind === CREATE)) return edit;
  const ops = edit.ops.map((op) => {
    const [identity, isNew] = meant(op);
    if (op.kind !== CREATE || !isNew) return op;
    const { origin, aliases, remade } = decodeRecord(tx.records.peek(edit.space, op));
    if (remade === SUCCESSOR) op = asSuccessor(op);
    return aliases?.length && origin !== identity
      ? op
      : withMadeIn(op, device(tx).epoch, cursorOf(tx, edit.space));
  });
  return fitsWhole({ ...edit, ops }) ? { ...edit, ops } : edit;
}
