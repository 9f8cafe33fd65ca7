// A delete races with a write in one of two orders, and neither may pass in silence.
//
// If the delete is logged first, the write is rejected, and its place in the log holds an op of kind
// REFUSE. Applying that op gives a conflict of kind REFUSAL, which keeps what was written.
//
// If the write is logged first, its cells stay in the deleted record, or in a record below it. Ops are
// applied one record at a time, so the delete only leaves a DELETION. Whoever has the whole space then
// asks `burials` what was hidden. Nothing can write there until the record is restored, so every
// reader gets the same answer, whenever it asks.

import { entry } from "../data.js";
import { compareText } from "../expr/index.js";
import type { Slot, Version } from "./catalog.js";
import { BURIAL, DELETION, makeCell, REFUSAL, saw, writersOf, type Conflict } from "./conflict.js";
import type { Source } from "./family.js";
import { RETRY_LAUNCH } from "./rebase.js";
import { CREATE, MAX_OPS, NOBODY, text, UPDATE } from "./record.js";
import type { Cell, Op, Origin, Stamp, StoredRecord } from "./record.js";
import { parentsOf } from "./shape.js";

/** A way in which some version puts the records of one table below those of another. */
interface ChildLink {
  table: Slot;
  /** The first version to have it. */
  since: number;
}

const stampOnly = (stamp: Stamp): Cell => ({ ...makeCell(stamp, 0, null), omitted: true });

/** Returns some cells in log order, together with a copy of each merged one under the stamp of each write that it includes. */
function writesIn(cells: readonly Cell[]): Cell[] {
  const included = cells.flatMap((c) =>
    writersOf(c)
      .slice(0, -1)
      .map((stamp) => makeCell(stamp, c.slot, c.value)),
  );
  return [...cells, ...included].sort((a, b) => a.position - b.position);
}

export class Deletions {
  /** By the parent's table, and then by the slot that holds its id. */
  private readonly below = new Map<Slot, Map<Slot, ChildLink>>();
  /** The slots that hold the positions of items. */
  readonly orders = new Set<Slot>();

  constructor(oldestFirst: readonly Version[]) {
    for (const { number, tables } of oldestFirst) {
      for (const table of tables) {
        if (table.list) this.orders.add(table.list.order);
        for (const parent of parentsOf(table)) {
          const links = entry(this.below, parent.table, () => new Map());
          entry(links, parent.slot, () => ({ table: table.slot, since: number }));
        }
      }
    }
  }

  /** Reports whether a slot only says where its record stands: in which parent, or in what order. */
  isStructural(table: Slot, slot: Slot): boolean {
    const linksBy = (links: Map<Slot, ChildLink>) => links.get(slot)?.table === table;
    return this.orders.has(slot) || [...this.below.values()].some(linksBy);
  }

  /** Returns a record, and all that any version puts below it. */
  family(table: Slot, id: string, source: Source): [Slot, string][] {
    const found = new Map<string, [Slot, string]>([[`${table} ${id}`, [table, id]]]);
    for (const parent of found.values())
      for (const child of this.children(...parent, source)) found.set(child.join(" "), child);
    return [...found.values()];
  }

  /** Returns the records that any version puts just below one, even if they are deleted. */
  children(table: Slot, id: string, source: Pick<Source, "children">): [Slot, string][] {
    return [...(this.below.get(table) ?? [])].flatMap(([slot, { table: own }]) =>
      source.children(own, slot, id).map((child): [Slot, string] => [own, child.id]),
    );
  }

  /** Returns a DELETION, unless the delete is sure to have hidden nothing that was unseen. */
  deletion(record: StoredRecord, op: Op, from: Origin, latest: number): Conflict[] {
    const { table, id, follows = [] } = op;
    const links = [...(this.below.get(table)?.values() ?? [])];
    const hasChildren = links.some(({ since }) => since <= Math.max(latest, from.version));
    const unseen = writesIn(record.cells).some((cell) => !saw(from, cell, follows));
    if (!unseen && (!hasChildren || from.seen + 1 >= from.position)) return [];
    const [lost, won] = [stampOnly(NOBODY), stampOnly(from)];
    return [{ kind: DELETION, table, id, lost, won, seen: from.seen, follows }];
  }

  /**
   * Returns the conflict of a rejected edit with the delete that it had not seen. A device that has
   * itself deleted what its held edit needs has given that work up.
   */
  refusal({ deletion }: StoredRecord, { table, id, refused }: Op, from: Origin): Conflict[] {
    if (!deletion || saw(from, deletion)) return [];
    const isOwn = from.subject === deletion.subject && from.author === deletion.author;
    if (isOwn && from.launch === RETRY_LAUNCH) return [];
    const [lost, won] = [stampOnly(from), stampOnly(deletion)];
    return [{ kind: REFUSAL, table, id, lost, won, work: refused, seen: from.seen }];
  }

  /**
   * Returns the conflicts that one stands for. For a DELETION, there is one for each edit and record
   * in which it hid an unseen write, and none once the record is restored. Any other stands for itself.
   */
  burials(conflict: Conflict, source: Source): Conflict[] {
    if (conflict.kind !== DELETION) return [conflict];
    const { won, follows } = conflict;
    const deleter = { ...won, seen: conflict.seen! };
    const found: Conflict[] = [];
    const visited = new Set<string>(); // two versions may link two tables in opposite directions
    const top = source.record(conflict.table, conflict.id);
    if (top?.deletion?.position !== won.position) return [];
    // Depth first, with the next record last. A writer can make this too deep for a function that calls itself.
    const left: [Slot, string, StoredRecord][] = [[conflict.table, conflict.id, top]];
    while (left.length > 0) {
      const [table, id, { born, cells }] = left.pop()!;
      if (visited.has(`${table} ${id}`)) continue;
      visited.add(`${table} ${id}`);
      const edits = new Map<number, Cell[]>();
      for (const cell of writesIn(cells)) {
        // To move an item is not to work on it.
        if (this.orders.has(cell.slot) || cell.position >= won.position) continue;
        if (!saw(deleter, cell, follows)) entry(edits, cell.position, () => []).push(cell);
      }
      for (const [position, written] of edits) {
        const kind = Math.floor(born / MAX_OPS) === position ? CREATE : UPDATE;
        const op: Op = {
          kind,
          table,
          id,
          sets: written.map(({ slot, value }) => ({ slot, value })),
        };
        const place = { table: conflict.table, id: conflict.id };
        found.push({ kind: BURIAL, ...place, lost: stampOnly(written[0]), won, work: [op] });
      }
      for (const [slot, link] of [...(this.below.get(table) ?? [])].reverse()) {
        const children = source
          .children(link.table, slot, id)
          .sort((a, b) => compareText(b.id, a.id));
        for (const { id: child, record } of children) {
          const live = record.born && !record.deleted && text(record, slot) === id;
          if (live) left.push([link.table, child, record]);
        }
      }
    }
    return found;
  }
}
