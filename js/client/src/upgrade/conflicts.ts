// The conflicts that release 0.1 shows, and those that its app has dismissed.

import { equal } from "../base/data.js";
import { DELETED, HIDDEN, idOfConflict, nameOfConflict, OVERWRITE } from "../lens/index.js";
import type { Conflict, Side, SlotValue } from "../lens/index.js";
import { at, differing, ID, idOf, idsOf, isList, listOf, same } from "../lens/items/index.js";
import { nameOfEdits, openConflicts } from "../store/conflicts.js";
import { CONFLICTS, DEVICE, HIDDEN_CONFLICTS } from "../store/layout.js";
import type { Transaction } from "../store/rows.js";
import * as old from "./frozen.js";
import { Identifier } from "./items.js";
import { convertRecord, convertStamp } from "./records.js";
import type { OldRecord, OldStore } from "./source.js";

const [REFUSAL, CHAINED] = [2, 4];

export function convertConflicts(tx: Transaction, store: OldStore): void {
  const settled = new Set(
    Array.from(store.rows.all<{ name: string }>("settled").values(), ({ name }) => name),
  );
  const open = new Map<string, [OldRecord, Conflict]>();
  const shown: string[] = [];
  for (const [row, found] of conflictsIn(store)) {
    const name = old.lastingName(found, store.translator.deletions.orders);
    if (row.dismissed?.includes(old.partOf(found))) settled.add(name);
    const record = store.record(row.space, found);
    // One whose record has left comes with that record's next download.
    if (settled.has(name) || !record) continue;
    if (!store.translator.translateConflict(record.cells, found, found.won.version)) continue;
    shown.push(name);
    const conflict = convertConflict(store, record, found);
    const key = [row.space, found.table, nameOfConflict(idOfConflict(conflict)), found.id].join();
    const earlier = open.get(key)?.[1];
    for (const side of ["lost", "won"] as const)
      if (earlier) conflict[side] = joined(earlier[side], conflict[side]);
    open.set(key, [record, conflict]);
  }
  for (const [record, conflict] of open.values())
    openConflicts(tx, record.space, record, convertRecord(store, record).home, [conflict]);

  // The server never heard that these were settled. But what two edits did to several fields is now one conflict.
  for (const name of [...settled].flatMap(editsIn)) tx.put(HIDDEN_CONFLICTS, name, { number: 0 });
  for (const name of shown.flatMap(editsIn)) tx.delete(HIDDEN_CONFLICTS, name);
}

/** Yields each stored row with each conflict of this device that it stands for. */
function* conflictsIn(store: OldStore): Iterable<[old.StoredConflict, old.Conflict]> {
  const { rows, translator } = store;
  const [author, chains] = [rows.get(DEVICE, "")?.author, new old.ChainedReader(translator)];
  const stored = [CONFLICTS as string, "deletions"]
    .flatMap((bucket) => [...rows.all<old.StoredConflict>(bucket)])
    .sort(([, a], [, b]) => (a.arrival ?? 0) - (b.arrival ?? 0));
  for (const [key, row] of stored) {
    const all =
      row.kind === CHAINED
        ? chains.losses(rows, key, row)
        : translator.deletions.burials(row, store.source(row.space));
    for (const found of all)
      if ([found.lost, found.won].some((side) => side.author === author && side.launch))
        yield [row, found];
  }
}

/** Returns what `nameOfEdits` may give for the conflict with an old lasting name. That has the launch, number, time and slot of each side. */
function editsIn(name: string): string[] {
  const numbers = name.split(" ")[2].split(",").map(Number);
  const [lost, won] = [numbers, numbers.slice(4)].map(([writer, seq, time]) => ({
    op: { writer, seq },
    time,
  }));
  return [nameOfEdits(lost, won), nameOfEdits(won, lost)];
}

function convertConflict(store: OldStore, record: OldRecord, found: old.Conflict): Conflict {
  const [{ reader }, { epoch }] = [store.lenses, store.cursor(record.space)];
  const { cells } = convertRecord(store, record);
  const withIds = ({ slot, value }: SlotValue): SlotValue => {
    const node = reader.nodes.get(slot);
    if (!node?.hasIds) return { slot, value };
    const present = reader.slotValue(slot, cells);
    return { slot, value: new Identifier(store, node, record.cells, present).shown(value) };
  };
  const side = (which: "lost" | "won", sets: SlotValue[], omitted = false): Side => ({
    stamp: convertStamp(found[which], epoch),
    sets: sets.map(withIds),
    omitted,
  });

  if (found.kind === OVERWRITE) {
    const [lost, won] = (["lost", "won"] as const).map((which) => {
      if (found[which].omitted) return side(which, [], true);
      const [kept = found[which]] = old.keeping(store.translator, record.cells, found, which);
      return side(which, [kept]);
    });
    return narrowed(store, { kind: OVERWRITE, item: "", lost, won });
  }
  const isOwn = ({ table, id }: old.Op) => table === found.table && id === found.id;
  const sets = found.work!.filter(isOwn).flatMap((op) => op.sets);
  const below = sets.length > 0 ? undefined : found.work!.findLast((op) => !isOwn(op));
  return {
    kind: HIDDEN,
    item: "",
    lost: side("lost", sets, !!below),
    won: side("won", [{ slot: DELETED, value: true }]),
    below: below && { table: below.table, id: below.id },
    unapplied: found.kind === REFUSAL,
  };
}

/** Makes an overwrite of an array one of an item, if its sides differ only in the fields of that item. */
function narrowed({ lenses }: OldStore, conflict: Conflict): Conflict {
  const [[lost], [won]] = [conflict.lost.sets, conflict.won.sets];
  const type = lost && won && lenses.reader.nodes.get(lost.slot)?.def.type;
  if (!type || !isList(type)) return conflict;
  const cell = { ...won, stamp: conflict.won.stamp, fill: false };
  const cells = [{ ...cell, ...lost }, cell];
  const [ours, theirs] = [lost.value, lenses.reader.slotValue(lost.slot, cells)].map(listOf);
  const indexes = ours.flatMap((item, i) => (same(type.of, item, theirs[i]) ? [] : i));
  if (indexes.length !== 1 || !equal(idsOf(ours), idsOf(theirs))) return conflict;

  const [a, b] = [ours[indexes[0]], theirs[indexes[0]]];
  const only = (side: Side, item: typeof a): Side => {
    const fields = [ID, ...differing(type.of!, a, b)].map((name) => [name, at(item, name)]);
    return { ...side, sets: [{ slot: lost.slot, value: [Object.fromEntries(fields)] }] };
  };
  return { ...conflict, item: idOf(a), lost: only(conflict.lost, a), won: only(conflict.won, b) };
}

function joined(side: Side, more: Side): Side {
  const others = side.sets.filter(({ slot }) => !more.sets.some((set) => set.slot === slot));
  return { ...side, sets: [...others, ...more.sets], omitted: side.omitted || more.omitted };
}
