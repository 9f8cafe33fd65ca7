// Reading a collection from its index, which knows only the server's records, each by itself.

import { entry } from "../base/data.js";
import { visible, type Shape } from "../lens/index.js";
import type { Chunk } from "../store/chunk.js";
import { compareValues, narrowed, SHOWN } from "./columns.js";
import type { Plan, Row } from "./query.js";
import { MAX_TRACKED_CHANGES, type SpaceView } from "./space-view.js";

/**
 * Visits the indexed values of each record that a collection shows, in one array that it reuses.
 * It leaves out the `unsure`, which `doubtful` gives, and takes a step for each chunk.
 *
 * If the plan has a limit, it begins with the chunks that may have the first records in its order, and
 * stops at those whose records all come after the `horizon`. `select` marks the only rows of a chunk to visit, if there are any.
 * It looks only at the chunks that are newer than the key `after`.
 */
export function* scan(
  view: SpaceView,
  shape: Shape,
  { paths, descending, lead, compare, end }: Plan,
  unsure: Set<string>,
  visit: (row: Row, chunk: Chunk, at: number) => unknown,
  horizon?: () => Row | undefined,
  select?: (chunk: Chunk) => Uint8Array | undefined,
  after = "",
): Iterable<void> {
  const { stored } = view.table(shape.slot);
  const skipped = new Map<Chunk, Uint8Array>();
  for (const id of unsure) {
    const found = stored.find(id);
    if (found) entry(skipped, found.chunk, () => found.chunk.replaced.slice())[found.row] = 1;
  }
  const index = view.columns(shape);
  for (const path of paths) index.queried.add(path);
  const row = [] as Row;
  const sign = descending[lead] ? -1 : 1;
  const [unbounded, bounded]: { chunk: Chunk; first?: Row }[][] = [[], []];
  for (const chunk of stored.after(after)) {
    const first = descending.map((isDown, i) => index.range(chunk, paths[i])?.[+isDown]);
    if (end < Infinity && !first.includes(undefined)) bounded.push({ chunk, first });
    else unbounded.push({ chunk });
  }
  bounded.sort((a, b) => compare(a.first!, b.first!));
  for (const { chunk, first } of [...unbounded, ...bounded]) {
    yield;
    const last = horizon?.();
    if (first && last && compare(first, last) > 0) break;
    const shown = stored.chunks.get(chunk) && (select ? select(chunk) : index.get(chunk, SHOWN)[0]);
    if (!shown) continue;
    const skip = skipped.get(chunk) ?? chunk.replaced;
    // Most records come after the horizon by their first key alone. The few others take their ids from the chunk.
    const ids = (last ? lead > 0 : select) ? [] : index.get(chunk, "id")[0];
    const columns = [ids, ...index.get(chunk, ...paths.slice(1))];
    for (let i = 0; i < chunk.count; i++) {
      if (skip[i] || !shown[i]) continue;
      if (last && sign * compareValues(columns[lead][i], last[lead]) > 0) continue;
      for (let j = 0; j < columns.length; j++) row[j] = columns[j][i];
      if ((row[0] ??= stored.id(chunk, i))) visit(row, chunk, i);
    }
  }
}

/** Returns the ids of all the records that a collection does not show, and perhaps of others. */
export function hiddenIds(view: SpaceView, shape: Shape): Set<string> {
  const ids = doubtful(view, shape, []);
  for (const id of unshown(view, shape)) ids.add(id);
  return ids;
}

/** Reports whether to make a document of each of a collection's records would hold up the screen. */
export function isLarge(view: SpaceView, { slot }: Shape): boolean {
  let count = 0;
  for (const current of view.replica.stored(view.name, slot).chunks.values())
    if ((count += current) > MAX_TRACKED_CHANGES) return true;
  return false;
}

/** Reports whether none of a collection's records is damaged, so that each which the index lists has a document. */
export function isSound(view: SpaceView, { slot }: Shape): boolean {
  return [...view.table(slot).stored.chunks.keys()].every((chunk) => chunk.isSound());
}

/** Returns the ids of the records on which the device's own edits may have changed some fields, or whether they show. */
const editedAt = (view: SpaceView, shape: Shape, paths: string[]): Iterable<string> =>
  view.replica.editedIn(view.name, shape.slot, narrowed(view.lenses, shape, paths)[1]);

/** Makes, one at each step, the documents that the app's usual queries cannot find in the index. */
export function* readEdited(view: SpaceView): Generator<void> {
  for (const { shape, usual } of view.allColumns()) {
    if (shape.list || view.shortcuts.sparesEdited?.(view, shape)) continue;
    for (const id of editedAt(view, shape, usual)) {
      view.refresh();
      view.document(view.shape(shape.name)!, id); // the lenses may have changed since the last step
      yield;
    }
  }
}

/**
 * Returns the records of which the index may be wrong: those that the device has edited, those that have newer copies elsewhere,
 * and those that an ancestor may hide. With `paths`, an edit that leaves those fields alone does not count.
 */
export function doubtful(view: SpaceView, shape: Shape, paths?: string[]): Set<string> {
  const ids = new Set([
    ...(paths ? editedAt(view, shape, paths) : view.edited(shape.slot)),
    ...view.replica.superseded(view.name, shape.slot),
  ]);
  view.columns(shape).needsEdited = true;
  if (!shape.parent) return ids;
  const parents = doubtful(view, shape.parent, []);
  for (const id of unshown(view, shape.parent)) parents.add(id);
  for (const parent of parents) {
    const record = view.record(shape.parent.slot, parent);
    if (visible(shape.parent, parent, record, view)) continue;
    for (const id of view.childIds(shape, parent)) ids.add(id);
  }
  return ids;
}

/** Returns the ids of the server's records that the index marks as not shown. */
function unshown(view: SpaceView, shape: Shape): string[] {
  const { stored } = view.table(shape.slot);
  const ids: string[] = [];
  for (const chunk of stored.chunks.keys()) {
    view
      .columns(shape)
      .get(chunk, SHOWN)[0]
      .forEach((shown, row) => {
        const id = shown || chunk.replaced[row] ? undefined : stored.id(chunk, row);
        if (id) ids.push(id);
      });
  }
  return ids;
}
