// Which copy of a record shows. Each space has its own feed, so a device may get a record in its new space before the
// record has left the old one. It shows only the newest copy. Positions rise along a record's life, so that is the one
// which arrived last.

import type { Address, Cursor, Key, StoredRecord } from "../lens/index.js";
import type { Readable, Writable } from "./buckets.js";
import { ARRIVALS, device, heldUpTo, nameOfAddress, SPACES } from "./layout.js";

/** Returns the space in which the device would have the newest copy of a record. */
export function placeOf(rows: Readable, address: Required<Address>): string {
  const arrival = rows.get(ARRIVALS, nameOfAddress(address));
  if (!arrival) return address.home;
  // A restore may have undone the move. Once its home has been downloaded again, only a new arrival counts.
  const { epoch } = device(rows);
  return arrival.epoch !== epoch && heldUpTo(rows, address.home).epoch === epoch
    ? address.home
    : arrival.space;
}

/** Takes note of a record that a space has been sent whole, in case it has ever moved. */
export function noteArrival(
  tx: Writable,
  space: string,
  { table, id }: Key,
  record: StoredRecord,
  epoch = device(tx).epoch,
): void {
  // One that was born away from home has arrived all the same.
  if (!record.arrived && !record.home) return;
  const address = { table, id, home: record.home || space };
  const known = tx.get(ARRIVALS, nameOfAddress(address));
  if (known?.epoch !== epoch || known.position < record.arrived)
    tx.put(ARRIVALS, nameOfAddress(address), {
      ...address,
      space,
      epoch,
      position: record.arrived,
    });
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
