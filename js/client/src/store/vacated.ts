// A form may be kept as JSON through a relaunch, and then has only its values to say which record it showed. So the device
// remembers the last records to have gone, and looks harder at a form whose id is that of one (edit/form.ts).

import type { StoredRecord } from "../lens/index.js";
import { identityOf, isRecord } from "../sync/arrivals.js";
import { decodeHead } from "../wire/bodies.js";
import type { Key } from "../wire/pages.js";
import { hashText } from "./chunk.js";
import { COUNTERS, device, FORMER, VACATED } from "./layout.js";
import type { Readable, Transaction } from "./rows.js";

const MAX_VACATED = 1000;

const hashOf = (space: string, { table, id }: Key) => hashText(`${space} ${table} ${id}`);

/** Notes that a space no longer has a record. */
export function noteVacated(tx: Transaction, space: string, key: Key, record: StoredRecord): void {
  if (!record.born || record.deleted) return;
  const last = ((tx.get(COUNTERS, VACATED)?.last ?? 0) + 1) % MAX_VACATED;
  tx.put(COUNTERS, VACATED, { last });
  const [hash, left] = [hashOf(space, key), !tx.before.get(FORMER, space)];
  tx.put(VACATED, String(last), { hash, identity: identityOf(space, record), left });
}

/** Does so for those that a download has just taken away, or replaced by others. */
export function noteAllVacated(tx: Transaction, space: string): void {
  if (device(tx).adopted && tx.before.get(FORMER, space)) return; // the same records have other identities
  for (const [key, body] of tx.records.replaced(space)) {
    const [before, after] = [body, tx.records.peek(space, key)].map(decodeHead);
    if (!isRecord(space, after, identityOf(space, before))) noteVacated(tx, space, key, before);
  }
}

/** Reports whether the device has seen a record with an id leave a space. */
export function hasSeenLeave(rows: Readable, space: string, key: Key): boolean {
  const hash = hashOf(space, key);
  return [...rows.all(VACATED)].some(([, note]) => note.left && note.hash === hash);
}

/** Reports whether another record is known to have had a record's id. */
export function hadNamesake(
  rows: Readable,
  space: string,
  key: Key,
  record: StoredRecord,
): boolean {
  const hash = hashOf(space, key);
  return [...rows.all(VACATED)].some(
    ([, note]) => note.hash === hash && !isRecord(space, record, note.identity),
  );
}
