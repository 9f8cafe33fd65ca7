// A record that moves between two followed spaces must not show in neither. So if the feed of its old space tells first, the
// device goes on holding the frozen copy, as if that feed lagged, until the other feed has passed the arrival.

import { nameOfKey, type Key } from "../lens/index.js";
import { decodeHead } from "../wire/record.js";
import { DEPARTURES, SPACES, type Departure } from "./layout.js";
import type { Transaction } from "./rows.js";

export function noteDeparture(tx: Transaction, departure: Departure): void {
  tx.put(DEPARTURES, `${departure.from} ${departure.position}`, departure);
}

/** Removes the copies that have been kept for some departures. A space's records cannot change while it has a download staged. */
export function endDepartures(tx: Transaction, isOver: (departure: Departure) => boolean): void {
  for (const [name, departure] of tx.all(DEPARTURES)) {
    const { from, position, records } = departure;
    if (tx.get(SPACES, from)?.download || !isOver(departure)) continue;
    tx.delete(DEPARTURES, name);
    for (const key of records) {
      const { frozen } = decodeHead(tx.records.peek(from, key));
      const isSameCopy = frozen > 0 && frozen < position; // the record may have come back
      if (isSameCopy) tx.records.put(from, key.table, key.id);
    }
  }
}

/**
 * Ends a space's departures with a record that has since come back or been erased. The rest of its family must not show without it,
 * or below a newer copy. `replaced` has, by the name of each such record, the position at which that happened.
 */
export function endDeparturesOf(
  tx: Transaction,
  space: string,
  replaced: ReadonlyMap<string, number>,
): void {
  endDepartures(
    tx,
    ({ from, position, records }) =>
      from === space && records.some((key) => replaced.get(nameOfKey(key))! > position),
  );
}
