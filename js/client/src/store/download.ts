// A download on its way. It builds a new copy of a space beside the one that the app reads, one step
// at a time, so that no step holds up the screen for long.

import type { Slot } from "../lens/index.js";
import type { Snapshot } from "../wire/frames.js";
import { cover, decodePage, spanOf, spansOver, unpackPage } from "../wire/pages.js";
import type { KeyedRecord, Page, Range } from "../wire/pages.js";
import type { Chunk } from "./chunk.js";
import { endStagedConflicts, stageConflicts } from "./conflicts.js";
import { discardPages, rewind } from "./copies.js";
import {
  DAMAGED,
  device,
  FORMER,
  noteErasure,
  numbered,
  pieces,
  QUEUE,
  READERS,
  SPACES,
  type Download,
} from "./layout.js";
import { forgetFormerArrivals } from "./places.js";
import { mayRead } from "./readers.js";
import type { Transaction } from "./rows.js";

const downloadOf = (tx: Transaction, space: string) => tx.get(SPACES, space)!.download!;

export function updateDownload(tx: Transaction, space: string, change: Partial<Download>): void {
  const copy = tx.get(SPACES, space)!;
  tx.put(SPACES, space, { ...copy, download: { ...copy.download!, ...change } });
}

export function beginDownload(
  tx: Transaction,
  { space, keep, total }: Snapshot,
  user: string,
): void {
  discardPages(tx, space);
  tx.records.begin(space, keep);
  updateDownload(tx, space, { resume: "", received: 0, total, spans: [], contested: "" });
  if (!tx.get(READERS, space) || mayRead(tx, space, user)) return;
  stageConflicts(tx, space);
  updateDownload(tx, space, { isApart: true });
}

/** Returns the page once it is whole. It throws if the page is damaged, so that the device asks for it again, of any node. */
export function stagePage(
  tx: Transaction,
  step: Snapshot,
): (Range & { records: KeyedRecord[] }) | undefined {
  const { space } = step;
  const page = step.page.length === step.pageBytes ? decodePage(step.page) : joinPiece(tx, step);
  if (!page) return undefined;
  const { spans, received, contested, logged } = downloadOf(tx, space);
  const { after, through, asOf } = page;
  const chunk = tx.records.cut(space);
  const records = unpackPage(page);
  for (const { table, id, body } of records) tx.records.stage(space, table, id, body);
  const [covered, overlaps] = cover(spans, { after, through, asOf, chunk });
  updateDownload(tx, space, {
    spans: covered,
    received: received + page.count,
    contested: overlaps || logged ? chunk : contested,
  });
  return { after, through, records };
}

/** Keeps a piece of a large page, and returns the page if that was the last. */
function joinPiece(
  tx: Transaction,
  { space, page, offset, pageBytes }: Snapshot,
): Page | undefined {
  if (offset === 0) tx.clear(pieces(space));
  tx.put(pieces(space), numbered(offset), page.slice());
  if (offset + page.length < pageBytes) return undefined;
  try {
    const joined = new Uint8Array(pageBytes);
    for (const [at, piece] of tx.all(pieces(space))) joined.set(piece, Number(at));
    return decodePage(joined);
  } catch {
    updateDownload(tx, space, { spoiled: true }); // there is no telling which piece is damaged
    return undefined;
  } finally {
    tx.clear(pieces(space));
  }
}

/** Returns the position that the last page to cover a record is as of, if any has. */
export function stagedAsOf(tx: Transaction, space: string, table: Slot, id: string) {
  return spanOf(downloadOf(tx, space).spans, { table, id })?.asOf;
}

/** Returns a record as the new copy has it. */
export function getStaged(tx: Transaction, space: string, table: Slot, id: string) {
  const since = spanOf(downloadOf(tx, space).spans, { table, id })?.chunk;
  return tx.records.getStaged(space, table, id, since);
}

/** Reports whether a download after a restore lacks a record on show, to which one of the device's edits has since been applied. */
function isOvertaken(tx: Transaction, space: string, cursor: number): boolean {
  if (!tx.get(FORMER, space)) return false;
  return [...tx.all(QUEUE)].some(
    ([, { applied, ops, space: sentTo }]) =>
      applied &&
      (applied.space ?? sentTo) === space &&
      ops.some(
        (op, i) =>
          applied.at[i].position > cursor &&
          tx.records.peek(space, op) &&
          !getStaged(tx, space, op.table, op.id),
      ),
  );
}

/**
 * Makes the new copy the one that the app reads, and reports whether it could. If it is overtaken, or the device's own
 * storage has damaged it, the feed now stops short, and the next connection downloads the space again.
 */
export function install(tx: Transaction, { space, cursor, time }: Snapshot): boolean {
  const { spans, contested, spoiled, erased } = downloadOf(tx, space);
  const mayBeCovered = ({ key, table, bounds: [first, last] }: Chunk) => {
    if (!first || !last) return true;
    return spansOver(spans, { table, id: first }, { table, id: last }).some(
      ({ chunk }) => chunk > key,
    );
  };
  // A record that is older than the last page to cover it is one that the server no longer has.
  for (const { table, id, chunk } of tx.records.stagedBefore(space, contested, mayBeCovered)) {
    if (chunk < (spanOf(spans, { table, id })?.chunk ?? "")) tx.records.stage(space, table, id);
  }
  if (spoiled || tx.records.isSpoiled(space) || isOvertaken(tx, space, cursor)) {
    rewind(tx, space);
    return false;
  }
  tx.records.install(space);
  endStagedConflicts(tx, space, true);
  if (erased) {
    tx.records.rewrite(space, false);
    noteErasure(tx);
  }
  tx.delete(DAMAGED, space);
  const wasFormer = tx.get(FORMER, space);
  tx.delete(FORMER, space);
  if (wasFormer) forgetFormerArrivals(tx, space);
  tx.put(SPACES, space, { cursor, epoch: device(tx).epoch, time });
  return true;
}
