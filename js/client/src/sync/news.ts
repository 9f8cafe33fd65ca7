// What the frames about the cluster as a whole do to the store.

import type { Entry } from "../lens/index.js";
import { CATALOG, device, numbered, updateDevice } from "../store/layout.js";
import type { Transaction } from "../store/rows.js";
import { ProtocolError } from "../wire/codec.js";
import type { Welcome } from "../wire/frames.js";

export function recordWelcome(tx: Transaction, { cluster, epoch }: Welcome): void {
  const known = device(tx);
  if (known.epoch === 0) return updateDevice(tx, { cluster, epoch });
  // Another tab, with another URL, may have been welcomed since this connection said Hello.
  if (known.cluster !== cluster) throw new ProtocolError("the device has another cluster now");
}

export function recordEntry(tx: Transaction, entry: Entry): void {
  if (tx.get(CATALOG, numbered(entry.revision))) return;
  if (entry.revision !== 1 && !tx.get(CATALOG, numbered(entry.revision - 1))) {
    throw new ProtocolError(`catalog entry ${entry.revision} has come too soon`);
  }
  tx.put(CATALOG, numbered(entry.revision), entry);
}
