// Records and their parents: which are hidden, and how lists are ordered.

import { compareText } from "../expr/index.js";
import {
  bornKey,
  isDeleted,
  text,
  type Cell,
  type ListEntry,
  type Source,
  type StoredRecord,
} from "./record.js";
import type { Shape } from "./shape.js";

/**
 * Reports whether a shape shows a record: it is live, it meets the shape's conditions, and nothing
 * that it goes with is deleted. An entry of a list also needs a document to stand in.
 */
export function visible(
  shape: Shape,
  id: string,
  record: StoredRecord | undefined,
  source: Source,
): boolean {
  if (!record?.born || isDeleted(record) || !shows(shape, id, record, source)) return false;
  if (shape.part) return !anyHiding(shape.siblings[0].ties, record, source);
  if (!shape.list) return true;
  const parent = text(record, shape.link!.slot);
  return visible(shape.parent!, parent, source.record(shape.link!.table, parent), source);
}

/** Leaves out a list's own parent. */
function shows(shape: Shape, id: string, record: StoredRecord, source: Source): boolean {
  const { ties, list } = shape;
  if (!meets(shape, id, record.cells, source)) return false;
  return ties.length === (list ? 1 : 0) || !anyHiding(list ? ties.slice(1) : ties, record, source);
}

/** Reports whether a record meets a shape's conditions. */
export function meets(shape: Shape, id: string, cells: readonly Cell[], source: Source): boolean {
  const { conditions, tests } = shape;
  return (
    conditions.length === 0 ||
    tests.values(id, cells, source).every((value, i) => value === conditions[i].is)
  );
}

type Records = Pick<Source, "record">;

const hidesChildren = (record: StoredRecord) =>
  record.born ? isDeleted(record) : !!record.superseded;

const anyHiding = (ties: Shape["ties"], record: StoredRecord, source: Records) =>
  anyAncestor(ties, record, source, hidesChildren);

export const anyDeleted = (ties: Shape["ties"], record: StoredRecord, source: Records) =>
  anyAncestor(ties, record, source, (parent) => parent.born > 0 && isDeleted(parent));

/** Follows ties through any number of records. They may go round in a circle. */
function anyAncestor(
  first: Shape["ties"],
  start: StoredRecord,
  source: Records,
  test: (ancestor: StoredRecord) => boolean,
) {
  const queue = [{ ties: first, record: start }];
  let visited: Set<string> | undefined;
  for (const { ties, record } of queue) {
    for (const { slot, to } of ties) {
      const id = text(record, slot);
      const parent = id && source.record(to.slot, id);
      if (parent && test(parent)) return true;
      if (!parent || !parent.born) continue;
      if (to.ties.length === 0 || visited?.has(`${to.slot} ${id}`)) continue;
      (visited ??= new Set()).add(`${to.slot} ${id}`);
      queue.push({ ties: to.ties, record: parent });
    }
  }
  return false;
}

/** Reports whether a shape would show a record, but that it or one that it goes with is deleted. */
export function buried(shape: Shape, id: string, record: StoredRecord | undefined, source: Source) {
  if (!record?.born || !meets(shape, id, record.cells, source)) return false;
  const ties = shape.part ? [...shape.ties, ...shape.siblings[0].ties] : shape.ties;
  return isDeleted(record) || anyDeleted(ties, record, source);
}

/** Returns the entries that one parent's list shows, in order. */
export function entriesOf(shape: Shape, parent: string, source: Source): ListEntry[] {
  const { slot, link, list } = shape;
  const found: ListEntry[] = [];
  for (const { id, record } of source.children(slot, link!.slot, parent)) {
    if (!record.born || isDeleted(record) || text(record, link!.slot) !== parent) continue;
    if (shows(shape, id, record, source)) {
      found.push({ id, record, placed: text(record, list!.order) });
    }
  }
  return found.sort(inListOrder);
}

/** Returns the key that places an entry in its list. */
function position({ placed, record }: ListEntry): string {
  return placed || bornKey(record.born);
}

/** Most entries are never placed, and their keys, which are dear to make, sort as their births do. */
export function inListOrder(a: ListEntry, b: ListEntry): number {
  const anyPlaced = a.placed || b.placed;
  const order = anyPlaced ? compareText(position(a), position(b)) : a.record.born - b.record.born;
  return order || compareText(a.id, b.id);
}
