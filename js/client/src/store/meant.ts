// Which records the device's own ops are for: see lens/meant.ts.

import { byId, CREATE, meant, reached, text, withBefore } from "../lens/index.js";
import type { Translator } from "../lens/index.js";
import { isRecord } from "../sync/arrivals.js";
import { decodeRecord, fitsWhole } from "../wire/bodies.js";
import { QUEUE, type WrittenEdit } from "./layout.js";
import type { Transaction } from "./rows.js";

/** Returns the ops of an edit from before a change of epoch. An `adopted` cluster's records have other identities. */
export function fromBefore(edit: WrittenEdit, adopted?: boolean, position = reached(edit)) {
  const ops = edit.ops.map((op) => (adopted ? byId(op) : withBefore(op, position)));
  return fitsWhole({ ...edit, ops }) ? ops : edit.ops;
}

/** Follows a download, and keeps queued edits from before a restore off the namesakes that it has brought. */
export function noteNamesakes(tx: Transaction, space: string, reader: Translator) {
  for (const [queued, edit] of tx.all(QUEUE)) {
    if (edit.space !== space || edit.seen) continue;
    const [gone, identities] = [[...(edit.gone ?? [])], [...(edit.identities ?? [])]];
    for (const op of edit.ops) {
      const note = (table: number, id: string, slot?: number) => {
        const [[identity, isNew], name] = [meant(op, slot), `${table} ${id}`];
        if (!identity || isNew || gone.includes(name)) return;
        const record = decodeRecord(tx.records.peek(space, { table, id }));
        if (!record.born || isRecord(space, record, identity)) return;
        gone.push(name);
        identities.push(identity);
        tx.put(QUEUE, queued, { ...edit, gone, identities, left: true });
      };
      if (op.kind !== CREATE) note(op.table, op.id);
      for (const { slot, to } of reader.shape(edit.version, op.table)?.ties ?? [])
        note(to.slot, text({ cells: op.sets }, slot), slot);
    }
  }
}
