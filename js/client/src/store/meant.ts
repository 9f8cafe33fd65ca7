// An edit's `seen` says which of the records that have had an id it is for. A restore makes `seen` 0, since the positions
// after the backup are given out again. So each op from before a restore follows two entries for its record, and for each
// parent that it names: one has a position at which that record had the id, and the other has its identity.

import { tagOf } from "../edit/follows.js";
import { CREATE, MAX_FOLLOWS, MAX_OPS, reached, SEQ_SPAN, text } from "../lens/index.js";
import type { Follows, Op, Translator, Version } from "../lens/index.js";
import { parentsOf } from "../lens/shape.js";
import { encodeUtf8 } from "../platform.js";
import { identityOf, parentsIn } from "../sync/arrivals.js";
import { decodeRecord, fitsWhole } from "../wire/bodies.js";
import { checksum, type Key } from "../wire/pages.js";
import { QUEUE, type WrittenEdit } from "./layout.js";
import type { Rows, Transaction } from "./rows.js";

/** Returns the number of the entry that has a record's position. That of its identity is 2^30 more. */
const numberOf = (space: string, { table, id }: Key) =>
  tagOf(space) * SEQ_SPAN + 2 ** 31 + ((checksum(encodeUtf8(id)) + table) % 2 ** 30);

/** Returns the position that an op has for a record, or with `more` its identity. It is 0 if the op has none. */
export const meantBy = (op: Op, space: string, key: Key, more = 0) =>
  op.follows?.find(([, seq]) => seq === numberOf(space, key) + more)?.[0] ?? 0;

/** Returns the parents that an op names, and its own record unless it creates that. */
function neededBy(op: Op, version?: Version): Key[] {
  const table = version?.tables.find(({ slot }) => slot === op.table);
  const parents = parentsOf(table ?? {}).map(({ slot, table }) => ({
    table,
    id: text({ cells: op.sets }, slot),
  }));
  return [...parents.filter(({ id }) => id), ...(op.kind === CREATE ? [] : [op])];
}

/**
 * Returns an edit's ops with those entries. The store must still hold the records from before the restore.
 * `isCurrent` says that the edit is for those records even if they came after it, unless it notes that its own have gone.
 */
export function withMeant(
  rows: Rows | Transaction,
  edit: WrittenEdit,
  known: Version[],
  isCurrent = false,
) {
  const { space, gone = [], identities = [] } = edit;
  const version = known.find(({ number }) => number === edit.version);
  const ops = edit.ops.map((op) => {
    let { follows = [] } = op;
    for (const key of neededBy(op, version)) {
      const record = decodeRecord(
        "before" in rows
          ? rows.records.peek(space, key)
          : rows.copy(space).table(key.table).get(key.id),
      );
      const [born, i] = [Math.floor(record.born / MAX_OPS), gone.indexOf(`${key.table} ${key.id}`)];
      const isMeant = born && i < 0 && (isCurrent || born <= reached(edit));
      const meant = isMeant ? [born, identityOf(space, record)] : [reached(edit), identities[i]];
      const first = numberOf(space, key);
      if (!meant[0] || follows.length > MAX_FOLLOWS - 3 || follows.some(([, seq]) => seq === first))
        continue;
      const entries = meant.flatMap((n, j): Follows =>
        n ? [[n, first + j * 2 ** 30, false]] : [],
      );
      follows = [...entries, ...follows];
    }
    return follows[0] ? { ...op, follows } : op;
  });
  return fitsWhole({ ...edit, ops }) ? ops : edit.ops;
}

/**
 * Follows the download of a restored space, and keeps queued edits off the namesakes that it has brought. A record may have been
 * lost in the last restore before its position, if there is one, and any that came after that may be the same one made again.
 */
export function noteNamesakes(
  tx: Transaction,
  space: string,
  restored: number[],
  reader: Translator,
) {
  for (const [queued, edit] of tx.all(QUEUE)) {
    if (edit.space !== space) continue;
    const [gone, identities] = [[...(edit.gone ?? [])], [...(edit.identities ?? [])]];
    for (const op of edit.ops) {
      for (const key of [op, ...parentsIn(op, edit.version, reader)]) {
        const [position, identity] = [0, 2 ** 30].map((more) => meantBy(op, space, key, more));
        const [record, name] = [
          decodeRecord(tx.records.peek(space, key)),
          `${key.table} ${key.id}`,
        ];
        const isAnother = identity && record.born && identityOf(space, record) !== identity;
        const point = restored.filter((each) => each < position).at(-1) ?? Infinity;
        if (!isAnother || Math.floor(record.born / MAX_OPS) > point || gone.includes(name))
          continue;
        gone.push(name);
        identities.push(identity);
        tx.put(QUEUE, queued, { ...edit, gone, identities, left: true });
      }
    }
  }
}
