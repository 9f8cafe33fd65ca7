// Finds the queued edits that may concern some records, without reading all of a backlog for each move.

import { entry } from "../data.js";
import { CREATE } from "../lens/index.js";
import { device, numbered, QUEUE, type QueuedEdit } from "./layout.js";
import type { Rows, Transaction } from "./rows.js";

/** By id, the keys of the committed edits that write to such a record, or create one that may name it. */
interface Index {
  keys: Map<string, string[]>;
  /** How many edits the device had ever queued when the index last caught up. */
  edits: number;
}

const indexes = new WeakMap<Rows, Index>();

function add({ keys }: Index, key: string, edit: QueuedEdit | undefined): void {
  for (const { kind, id, sets } of edit?.ops ?? []) {
    for (const each of [id, ...(kind === CREATE ? sets.map(({ value }) => value) : [])])
      if (typeof each === "string") entry(keys, each, () => []).push(key);
  }
}

function indexOf(rows: Rows): Index {
  const [queue, { edits }] = [rows.all(QUEUE), device(rows)];
  let index = indexes.get(rows);
  // It is built afresh once it may be mostly of edits that have gone.
  if (!index || edits - index.edits + index.keys.size > 64 * queue.size) {
    indexes.set(rows, (index = { keys: new Map(), edits }));
    for (const [key, edit] of queue) add(index, key, edit);
  }
  while (index.edits < edits) add(index, numbered(++index.edits), queue.get(numbered(index.edits)));
  return index;
}

/** Returns, in order, the edits to records with these ids or to any that edits create below them. It may have others too. */
export function mentioning(tx: Transaction, records: readonly string[]): [string, QueuedEdit][] {
  const index = indexOf(tx.before);
  const [ids, found] = [new Set(records), new Map<string, QueuedEdit>()];
  const take = (key: string) => {
    const edit = !found.has(key) && tx.get(QUEUE, key);
    if (!edit) return;
    found.set(key, edit);
    for (const { kind, id } of edit.ops) if (kind === CREATE) ids.add(id);
  };
  for (let n = index.edits + 1; n <= device(tx).edits; n++) take(numbered(n));
  for (const id of ids) index.keys.get(id)?.forEach(take);
  return [...found].sort(([a], [b]) => (a < b ? -1 : 1));
}
