// Which of the device's own edits a front needs. A record whose pending edits change a queried field may belong anywhere in the
// order, so a query makes a document of each. With a long queue that is most of a launch, and nearly all turn out not to be on the page.
//
// So a front is stored with the few that are. That holds only while nothing has changed but that more edits have been made, as is
// so from launch to launch of a device that is offline. A stamp says when.

import type { Shape } from "../lens/index.js";
import type { PendingOp } from "../replica/pending.js";
import { Chunk } from "../store/chunk.js";
import { ARRIVALS, BUNDLES, CATALOG, COUNTERS, DAMAGED, device, FORMER } from "../store/layout.js";
import { FRONTS, QUEUE, QUEUE_INDEX, READERS, SPACES } from "../store/layout.js";
import type { Row } from "../view/query.js";
import { doubtful } from "../view/scan.js";
import type { Matching, SpaceView } from "../view/space-view.js";
import { digestOf } from "./digest.js";
import { lastIndexed } from "./unread.js";

/** Fewer edited records are quick to read. */
const MIN_EDITED = 64;

/** The ids are of the records, among those that the queue's index covers, which the front has or would have with their edits. */
export type Edited = [stamp: string, ids: string[]];

/** Changes with all that decides what the indexed edits make of a collection's records. */
export function stampOf({ rows, replica, lenses }: SpaceView, { name }: Shape, index?: string) {
  const { epoch, restores } = device(rows);
  const whole = [SPACES, READERS, FORMER, DAMAGED].map((bucket) =>
    [...rows.all<object>(bucket)].sort(),
  );
  const sizes = [CATALOG, BUNDLES, ARRIVALS].map((bucket) => rows.all<object>(bucket).size);
  const causes = [replica.user, lenses.signature, epoch, restores, rows.get(COUNTERS, "chunks")];
  index ??= [...rows.all(QUEUE_INDEX).keys()].join();
  return digestOf(JSON.stringify([name, index, causes, whole, sizes]));
}

/** Returns the ids that a front's row has, if they have this stamp. */
export function editedIn(row: Uint8Array | undefined, stamp: string): string[] | undefined {
  const edited = row && Chunk.read("", row)?.json<Edited>("edited");
  return edited?.[0] === stamp ? edited[1] : undefined;
}

/** Reports whether the first queries of a collection will need no document of most of its edited records. */
export function sparesEdited(view: SpaceView, shape: Shape): boolean {
  if (!view.replica.pending.missing || shape.parent) return false;
  const stamp = stampOf(view, shape);
  const isOwn = (key: string) => key.startsWith(`${view.name} `);
  return [...view.rows.all(FRONTS)].some(([key, row]) => isOwn(key) && editedIn(row, stamp));
}

/** Does what `doubtful` does for the query of a front. Given the front's row, it leaves on the disk the edits that it can. */
export function doubtfulFor(view: SpaceView, shape: Shape, paths: string[], row?: Uint8Array) {
  const [{ pending }, columns] = [view.replica, view.columns(shape)];
  const [{ missing }, { needsEdited }] = [pending, columns];
  const known = missing && row && editedIn(row, stampOf(view, shape));
  try {
    if (known) pending.missing = undefined;
    const ids = doubtful(view, shape, paths);
    for (const id of known || []) ids.add(id);
    return ids;
  } finally {
    if (known) pending.missing = missing;
    columns.needsEdited = needsEdited;
  }
}

/** Finds, one record at a step, what to store with a front that has some rows and a horizon. It gives up if the stamp changes. */
export function* findEdited(
  view: SpaceView,
  result: Matching,
  { rows, horizon }: { rows: Row[]; horizon?: Row },
  shape: Shape,
  index: string,
): Generator<void, Edited | undefined> {
  const { replica, lenses } = view;
  const { plan } = result;
  const stamp = stampOf(view, shape, index);
  const all = doubtfulFor(view, shape, plan.paths);
  if (shape.parent || all.size < MIN_EDITED) return undefined;
  const ids = new Set(rows.map(([id]) => id as string).filter((id) => all.has(id)));
  // An edit that the index does not cover may go without a trace, and one that waits for its tab's token shows only there.
  const mayChange = ({ layer: { key } }: PendingOp) =>
    !key || key > lastIndexed(index) || view.rows.get(QUEUE, key)?.unnamed;
  for (const id of all) {
    yield;
    if (replica.pins.size > 0 || view.lenses !== lenses) return undefined;
    view.refresh();
    const row = result.rowOf(id);
    const isWithin = row && (!horizon || plan.compare(row, horizon) <= 0);
    if (isWithin || [...(replica.pending.on(shape.slot, id) ?? [])].some(mayChange)) ids.add(id);
  }
  return [stamp, [...ids]];
}
