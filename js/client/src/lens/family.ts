// Records and their parents: which are hidden, how lists are ordered, and whether an edit applies.

import { compareText } from "../expr/index.js";
import type { Slot } from "./catalog.js";
import { bornKey, CREATE, DELETE, NOBODY, RESTORE, text, UPDATE } from "./record.js";
import type { Cell, Code, Op, StoredRecord } from "./record.js";
import type { Shape } from "./shape.js";
import type { Translator } from "./translator.js";

/** The records of one space. */
export interface Source {
  record(table: Slot, id: string): StoredRecord | undefined;
  /** The records of table whose link slot holds parent, in any order, and perhaps others too. */
  children(table: Slot, link: Slot, parent: string): Child[];
}

export interface Child {
  id: string;
  record: StoredRecord;
}

type Records = Pick<Source, "record">;

export const NO_RECORDS: Source = { record: () => undefined, children: () => [] };

/**
 * Reports whether a shape shows a record: it is live, it meets the shape's conditions, and nothing
 * that it goes with is deleted. An item of a list also needs a document to stand in.
 */
export function visible(
  shape: Shape,
  id: string,
  record: StoredRecord | undefined,
  source: Source,
): boolean {
  if (!record?.born || record.deleted || !shows(shape, id, record, source)) return false;
  if (shape.part) return !anyDeleted(shape.siblings[0].ties, record, source);
  if (!shape.list) return true;
  const parent = text(record, shape.link!.slot);
  return visible(shape.parent!, parent, source.record(shape.link!.table, parent), source);
}

/** Leaves out a list's own parent. */
function shows(shape: Shape, id: string, record: StoredRecord, source: Source): boolean {
  const { ties, list } = shape;
  if (!meets(shape, id, record.cells, source)) return false;
  return ties.length === (list ? 1 : 0) || !anyDeleted(list ? ties.slice(1) : ties, record, source);
}

/** Reports whether a record meets a shape's conditions. */
export function meets(shape: Shape, id: string, cells: readonly Cell[], source: Source): boolean {
  const { conditions, tests } = shape;
  return (
    conditions.length === 0 ||
    tests.values(id, cells, source).every((value, i) => value === conditions[i].is)
  );
}

/** Follows ties through any number of records. They may go round in a circle. */
function anyDeleted(first: Shape["ties"], start: StoredRecord, source: Records, most = Infinity) {
  const queue = [{ ties: first, record: start }];
  let visited: Set<string> | undefined;
  for (const { ties, record } of queue) {
    if (most-- === 0) break;
    for (const { slot, to } of ties) {
      const id = text(record, slot);
      const parent = id && source.record(to.slot, id);
      if (!parent || !parent.born) continue;
      if (parent.deleted) return true;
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
  return record.deleted || anyDeleted(ties, record, source);
}

export interface Item extends Child {
  /** Its position, or "" if nobody has placed it. */
  placed: string;
}

/** Returns the items that one parent's list shows, in order. */
export function items(shape: Shape, parent: string, source: Source): Item[] {
  const { slot, link, list } = shape;
  const found: Item[] = [];
  for (const { id, record } of source.children(slot, link!.slot, parent)) {
    if (!record.born || record.deleted || text(record, link!.slot) !== parent) continue;
    if (shows(shape, id, record, source)) {
      found.push({ id, record, placed: text(record, list!.order) });
    }
  }
  return found.sort(inListOrder);
}

/** Returns the key that places an item in its list. */
export function position({ placed, record }: Item): string {
  return placed || bornKey(record.born);
}

/** Most items are never placed, and their keys, which are dear to make, sort as their births do. */
function inListOrder(a: Item, b: Item): number {
  const anyPlaced = a.placed || b.placed;
  const order = anyPlaced ? compareText(position(a), position(b)) : a.record.born - b.record.born;
  return order || compareText(a.id, b.id);
}

/** Bounds the server's work of following references, which may form a chain of any length. */
export const MAX_ANCESTORS = 64;

export interface Rejection {
  code: Code;
  reason: string;
}

/**
 * Judges a valid edit as the server would, and returns nothing if it applies. Each op sees the
 * effects of those before it, and records belong to parents by the links of the writer's version.
 * If given `kept`, it adds the ops to apply: all but those that only place or remove an item that is gone.
 */
export function decide(
  translator: Translator,
  version: number,
  ops: readonly Op[],
  source: Records,
  kept?: Op[],
): Rejection | undefined {
  const changed = new Map<string, StoredRecord>();
  const records: Records = {
    record: (table, id) => changed.get(`${table} ${id}`) ?? source.record(table, id),
  };
  for (const op of ops) {
    const shape = translator.shape(version, op.table)!;
    const before = records.record(op.table, op.id);
    if (onlyPlaces(shape, op) && (!before?.born || before.deleted)) continue;
    if (op.kind === DELETE && shape.list && before?.deleted) continue;
    const link = op.sets.find((set) => set.slot === shape.link?.slot);
    const rejection = judge(shape, op, before, (link?.value as string | null) ?? "", records);
    if (rejection) return rejection;
    const moves = op.sets.filter((set) => shape.ties.some(({ slot }) => slot === set.slot));
    const cells = [...(before?.cells ?? []), ...moves.map((set) => ({ ...NOBODY, ...set }))];
    const after = { born: 1, deleted: op.kind === DELETE, cells };
    changed.set(`${op.table} ${op.id}`, after);
    if (op.kind <= UPDATE && anyDeleted(shape.ties, after, records, MAX_ANCESTORS)) {
      const reason = `${shape.name} "${op.id}" goes with a record that was deleted`;
      return { code: "record_deleted", reason };
    }
    kept?.push(op);
  }
  return undefined;
}

function onlyPlaces({ list }: Shape, { kind, sets }: Op): boolean {
  return kind === UPDATE && sets.length === 1 && sets[0].slot === list?.order;
}

function judge(
  shape: Shape,
  { kind, id }: Op,
  record: StoredRecord | undefined,
  newParent: string,
  records: Records,
): Rejection | undefined {
  const reject = (code: Code, why: string) => ({ code, reason: `${shape.name} "${id}" ${why}` });
  const checkAncestors = ({ link, parent }: Shape, parentId: string): Rejection | undefined => {
    const found = link && records.record(link.table, parentId);
    if (!found?.born) return undefined;
    if (found.deleted) {
      return reject(
        "record_deleted",
        `belongs to ${parent!.name} "${parentId}", which was deleted`,
      );
    }
    return parent!.link && checkAncestors(parent!, text(found, parent!.link.slot));
  };

  if (!record?.born && kind !== CREATE) return reject("record_missing", "does not exist");
  if (record?.deleted && kind !== RESTORE) return reject("record_deleted", "was deleted");
  if (!shape.link) return undefined;
  const rejection = checkAncestors(shape, text(record, shape.link.slot));
  if (rejection || !newParent) return rejection;
  if (records.record(shape.link.table, newParent)?.born) return checkAncestors(shape, newParent);
  const missing = `${shape.parent!.name} "${newParent}"`;
  return reject("record_missing", `cannot belong to ${missing}, which does not exist`);
}
