// Which copy of a record shows. Each space has its own feed, so a device may get a record in its new space before the
// record has left the old one. It shows only the newest copy. Positions rise along a record's life, so that is the one
// which arrived last.

import type { Address, Cursor, Key, StoredRecord } from "../lens/index.js";
import type { Readable, Writable } from "./buckets.js";
import { ARRIVALS, device, FORMER, nameOfAddress, SPACES, type Arrival } from "./layout.js";

/** Returns the space in which the device would have the newest copy of a record. */
export function placeOf(rows: Readable, address: Required<Address>): string {
  return (
    (!rows.isEmpty(ARRIVALS) && rows.get(ARRIVALS, nameOfAddress(address))?.space) || address.home
  );
}

/** Reports whether another space may have a copy of a record. A restore can bring one that had moved back to its home. */
export function hasTravelled(rows: Readable, space: string, key: Key, record: StoredRecord) {
  const { table, id } = key;
  return !!(
    record.arrived ||
    record.home ||
    (!rows.isEmpty(ARRIVALS) && rows.get(ARRIVALS, nameOfAddress({ table, id, home: space })))
  );
}

/** Takes note of a record that the app can now read in a space, in case it has ever moved. */
export function noteArrival(
  tx: Writable,
  space: string,
  { table, id }: Key,
  record: StoredRecord,
  epoch = device(tx).epoch,
): void {
  if (!hasTravelled(tx, space, { table, id }, record)) return;
  notePlace(tx, { table, id, home: record.home || space, space, epoch, position: record.arrived });
}

/** Takes note that a record was in a space at a position. That hides any copy which arrived elsewhere before then. */
export function notePlace(tx: Writable, place: Arrival): void {
  const known = tx.get(ARRIVALS, nameOfAddress(place));
  if (known?.epoch !== place.epoch || known.position < place.position)
    tx.put(ARRIVALS, nameOfAddress(place), place);
}

/**
 * Forgets the arrivals from before a restore that a space's new download has outdated. One stays while its space or its
 * home has an old copy. The home's either lacks the record, which may well be back there, or has an outdated one.
 */
export function forgetFormerArrivals(tx: Writable, space: string): void {
  const { epoch } = device(tx);
  for (const [name, arrival] of tx.all(ARRIVALS)) {
    if (arrival.epoch === epoch || ![arrival.space, arrival.home].includes(space)) continue;
    if (!tx.get(FORMER, arrival.space) && !tx.get(FORMER, arrival.home)) tx.delete(ARRIVALS, name);
  }
}

/** Forgets the arrivals in a space that the device no longer keeps, unless an older copy elsewhere would then show. */
export function forgetArrivals(tx: Writable, space: string, isKept: (key: Key) => boolean): void {
  for (const [name, arrival] of tx.all(ARRIVALS))
    if (arrival.space === space && !isKept(arrival)) tx.delete(ARRIVALS, name);
}

/** Reports whether a space's copy holds what was applied at some place. A record that is `frozen` is current only up to there. */
export function hasReached(rows: Readable, space: string, at: Cursor, frozen = 0): boolean {
  const { epoch, cursor = 0 } = rows.get(SPACES, space) ?? {};
  // The present history descends from every epoch in which a verdict says that an edit was applied.
  return (epoch === at.epoch || epoch === device(rows).epoch) && at.position <= (frozen || cursor);
}
