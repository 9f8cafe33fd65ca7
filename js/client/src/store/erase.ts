// Forgetting what the server has erased: records, fields and files. docs/erasure.md says what goes.

import { CHAINED, makeCell, type Cell, type Op, type SlotValue } from "../lens/index.js";
import { decodeRecord, encodeRecord } from "../wire/bodies.js";
import { changeApplied } from "./applied.js";
import { CONFLICTS, DELETIONS, ERASING, FILES, QUEUE, REJECTED } from "./layout.js";
import { noteErasure, SENT } from "./layout.js";
import type { Bucket, Transaction } from "./rows.js";

/** Carries out the erasures that this transaction has heard of, once all else is in its place. */
export function erase(tx: Transaction): void {
  for (const [space, { ops }] of tx.all(ERASING)) {
    // An op names a record, a field if it has no id, or a file if it has no table.
    const erased = new Set(ops.map(({ table, id }) => `${table} ${id}`));
    const stays = ({ slot }: SlotValue) => !erased.has(`${slot} `);
    const isGone = ({ table, id }: { table: number; id: string }) => erased.has(`${table} ${id}`);
    const redact = (op: Op): Op => ({ ...op, sets: isGone(op) ? [] : op.sets.filter(stays) });
    // An erased record may have got its id from one that moved away. An edit from before that move is for that one.
    const since = new Map(
      ops.map(({ table, id, follows }) => [`${table} ${id}`, follows?.[0]?.[1]]),
    );
    const isForEarlier = (seen: number, { table, id }: Op) =>
      seen > 0 && seen < (since.get(`${table} ${id}`) ?? 0);
    const redactEdit = <T extends { seen: number; ops: readonly Op[] }>(edit: T) => ({
      ...edit,
      ops: edit.ops.map((op) =>
        isForEarlier(edit.seen, op) ? { ...op, sets: op.sets.filter(stays) } : redact(op),
      ),
    });
    const change = <T extends { space: string }>(bucket: Bucket<T>, to: (row: T) => T | void) => {
      for (const [key, row] of tx.all(bucket))
        if (row.space === space) tx.put(bucket, key, to(row)!);
    };

    change(QUEUE, (edit) => {
      const goes = (op: Op) => isGone(op) && !isForEarlier(edit.seen, op);
      const erased = edit.ops.flatMap((op, i) => (goes(op) || edit.erased?.includes(i) ? i : []));
      return { ...redactEdit(edit), ...(erased.length > 0 && { erased }) };
    });
    change(REJECTED, (edit) =>
      edit.code === "invalid" && edit.ops.some((op) => redact(op).sets.length < op.sets.length)
        ? { ...redactEdit(edit), reason: "erased" } // it may have quoted a value
        : redactEdit(edit),
    );
    changeApplied(tx, space, redactEdit);
    for (const bucket of [CONFLICTS, DELETIONS])
      change(bucket, (c) => {
        if (isGone(c)) return undefined;
        // The cells of a chained conflict keep their places, since later ones count them.
        const blank = (cell: Cell) => (stays(cell) ? cell : makeCell(cell, 0, null));
        if (c.kind === CHAINED) return { ...c, won: blank(c.won), before: c.before!.map(blank) };
        if (!stays(c.lost) || !stays(c.won)) return undefined;
        return { ...c, before: c.before?.filter(stays), work: c.work?.map(redact) };
      });
    // No device keeps a space with no name, so the file leaves the cache.
    for (const [id, copy] of tx.all(FILES))
      if (erased.has(`0 ${copy.hash}`)) tx.put(FILES, id, { ...copy, spaces: [""] });
    for (const { table, id } of ops) if (table === 0) tx.delete(SENT, id);
    tx.records.rewrite(
      space,
      ops.some(({ id }) => !id) &&
        ((body) => {
          const record = decodeRecord(body);
          return encodeRecord({ ...record, cells: record.cells.filter(stays) });
        }),
    );
    tx.delete(ERASING, space);
    noteErasure(tx);
  }
}
