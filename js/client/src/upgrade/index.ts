// Converts a store of release 0.1, in one transaction. An app loads this folder only if it finds such a store, and no other
// part of the SDK reads an old row. frozen.js is that release's own reader.
//
// It needs no network. So it cannot know the homes and the hidden ids that the server's conversion gave, and its ops are
// flagged as provisional. Each space is downloaded again at the next connection.

import { entry } from "../base/data.js";
import { decodeUtf8 } from "../base/platform.js";
import type { Bundle, Numbered } from "../lens/index.js";
import { addToHistory, type DecidedEdit } from "../store/history.js";
import { ARRIVALS, CONFLICTS, CONVERTED, DAMAGED, DEVICE, DISMISSED } from "../store/layout.js";
import { FENCE, FORMAT, QUEUE, REJECTED, SPACES, WHOLE, WRITERS } from "../store/layout.js";
import { UNKNOWN_EPOCH, type WrittenEdit } from "../store/layout.js";
import { noteArrival } from "../store/places.js";
import type { Transaction } from "../store/rows.js";
import { encodeRecord } from "../wire/record.js";
import { convertConflicts } from "./conflicts.js";
import { EditConverter } from "./edits.js";
import * as old from "./frozen.js";
import { convertRecord } from "./records.js";
import { releasedEdits } from "./released.js";
import { OldStore } from "./source.js";

/** The buckets that this release lacks, or fills with other rows. */
const DROPPED = [
  ARRIVALS,
  CONFLICTS,
  "amended",
  "deletions",
  "downloaded",
  "erasing",
  "former cursor",
  "launches",
  "restored",
  "settled",
  "unchecked",
  "vacated",
];

/** With `frugal`, which is for a storage that is full, it gives up all that the server has too. */
export function upgrade(tx: Transaction, bundle: Bundle, frugal: boolean): void {
  const store = new OldStore(tx.before, bundle);
  const { rows } = store;
  const device = rows.get(DEVICE, "");
  if (device) tx.put(DEVICE, "", { ...device, format: FORMAT });
  if (device && device.format < 4) tx.put(WHOLE, "", {});
  tx.put(FENCE, "", { unreadable: true, format: FORMAT });
  for (const bucket of DROPPED) tx.clear(bucket);
  for (const [launch, row] of rows.all("launches" as typeof WRITERS)) tx.put(WRITERS, launch, row);
  for (const [key, { code, reason }] of rows.all(DISMISSED))
    tx.put(DISMISSED, key, { code, reason });

  for (const space of new Set([...rows.all(SPACES).keys(), ...store.records.keys()]))
    convertSpace(tx, store, space, frugal);
  convertConflicts(tx, store);
  convertEdits(tx, store);
  convertHistory(tx, store, frugal);
}

function convertSpace(tx: Transaction, store: OldStore, space: string, frugal: boolean): void {
  const { epoch, position } = store.cursor(space);
  tx.records.clear(space);
  tx.put(SPACES, space, { cursor: position, epoch, refetch: true });
  tx.put(CONVERTED, space, { epoch, position });
  if (frugal || store.damaged.has(space)) tx.put(DAMAGED, space, {});
  for (const stored of (!frugal && store.records.get(space)?.values()) || []) {
    const record = convertRecord(store, stored);
    tx.records.put(space, stored.table, stored.id, encodeRecord(record));
    noteArrival(tx, space, stored, record, epoch);
  }
}

function convertEdits(tx: Transaction, store: OldStore): void {
  const [{ rows, epoch }, converters] = [store, new Map<string, EditConverter>()];
  // An edit from before anybody had signed in is on show to the last user.
  const converterOf = ({ user }: old.Edit) =>
    entry(converters, user || (rows.get(DEVICE, "")?.user ?? ""), () => new EditConverter(store));
  for (const [key, edit] of rows.all<old.Edit>(REJECTED as string)) {
    const { code = "invalid", reason = "" } = edit;
    tx.put(REJECTED, key, { ...converterOf(edit).convert(edit, false), code, reason });
  }
  for (const [key, edit] of rows.all<old.Edit>(QUEUE as string)) {
    const { author, aside, read, through } = edit;
    const isHeld = edit.absorbed || (edit.inFormer && store.cursor(edit.space).epoch !== epoch);
    const written = converterOf(edit).convert(edit, !aside && !isHeld);
    const position = isHeld ? 0 : through!;
    const applied = { at: written.ops.map(() => ({ epoch, position })) };
    // An edit that the records hold must not show on top of them, and only its verdict will say what became of it.
    const state = through === undefined ? { refused: isHeld } : { applied };
    tx.put(QUEUE, key, { ...written, author, aside, read, ...state });
  }
}

/** Converts the applied edits that are kept in case of a restore. */
function convertHistory(tx: Transaction, store: OldStore, frugal: boolean): void {
  const [{ rows }, converter] = [store, new EditConverter(store)];
  const released = new Map(Array.from(releasedEdits(store), (each) => [numberOf(each[1]), each]));
  // A held edit that was retried lives on in its retry.
  const noteRetry = ({ ops }: WrittenEdit) =>
    ops[0]?.again && released.delete(numberOf(ops[0].again.key));
  for (const [, edit] of [...tx.all(QUEUE), ...tx.all(REJECTED)]) noteRetry(edit);
  for (const bucket of tx.bucketNames().filter((name) => name.startsWith("applied "))) {
    for (const row of frugal ? [] : rows.all(bucket).values()) {
      const [chunk, edits] = [old.Chunk.read("", row), [] as [string, DecidedEdit][]];
      for (let i = 0; chunk && i < chunk.count; i++) {
        const key = chunk.id(i);
        if (!key) continue;
        const edit: old.Edit = JSON.parse(decodeUtf8(chunk.body(i)));
        const written = converter.convert(edit, false);
        noteRetry(written);
        // The device may have heard of a restore, and have yet to learn whether that lost the edit.
        const epoch =
          edit.restores === rows.get(DEVICE, "")?.restores ? store.epoch : UNKNOWN_EPOCH;
        // Release 0.1 kept only a position that the edit came after.
        const at = written.ops.map(() => ({ epoch, position: (edit.after ?? edit.seen) + 1 }));
        edits.push([key, { ...written, applied: { at } }]);
      }
      addToHistory(tx, edits);
    }
    tx.clear(bucket);
  }
  if (!frugal) addToHistory(tx, released.values());
}

const numberOf = ({ writer, seq }: Numbered) => `${writer} ${seq}`;
