// The server's records. A converted copy is shown only until the first download, so a field that release 0.1 merged at every
// read becomes one cell of its present values. So does a field with items, whose forms must all have the same hidden ids.

import { entry, equal } from "../base/data.js";
import { DELETED, makeCell, NOBODY } from "../lens/index.js";
import type { Cell, SlotNode, SlotValue, Stamp, StoredRecord } from "../lens/index.js";
import { isList, listOf } from "../lens/items/index.js";
import * as old from "./frozen.js";
import { baseOf, oldIds, withIds } from "./items.js";
import { homeOf, type OldRecord, type OldStore } from "./source.js";

/** Release 0.1 did not store which op of an edit wrote a cell, so all have the index 0. */
export function convertStamp(stamp: old.Stamp, epoch: number): Stamp {
  const { position, version, subject, author, launch, seq, time } = stamp;
  return { epoch, position, version, subject, author, op: { writer: launch, seq, index: 0 }, time };
}

/** Release 0.1 marked a fill by giving it its own value as its base. */
export const isFill = (write: old.Write) => equal(baseOf(write), write.value);

const fields = new WeakMap<SlotNode, SlotNode[]>();

/** Returns all the slots that lenses connect with one, in order. It is the same array for each of them. */
export function fieldOf(node: SlotNode): SlotNode[] {
  if (!fields.has(node)) {
    const connected = new Set([node]);
    for (const { route } of connected)
      for (const other of route.flatMap(({ from, to }) => [...from, ...to])) connected.add(other);
    const field = [...connected].sort((a, b) => a.slot - b.slot);
    for (const each of field) fields.set(each, field);
  }
  return fields.get(node)!;
}

export function convertRecord(store: OldStore, record: OldRecord): StoredRecord {
  const [{ epoch }, { nodes }] = [store.cursor(record.space), store.lenses.reader];
  const stamps = new Map<number, Stamp>();
  const stampOf = (of: old.Stamp) => entry(stamps, of.position, () => convertStamp(of, epoch));

  const fieldIn = ({ slot }: old.Cell) => (nodes.has(slot) ? fieldOf(nodes.get(slot)!) : []);
  const mustFlatten = (cell: old.Cell) =>
    fieldIn(cell).some(({ hasIds }) => hasIds || cell.contested);
  const flattened = new Set(record.cells.filter(mustFlatten).map(fieldIn));
  const lasts = new Map(record.cells.map((cell) => [fieldIn(cell), cell]));
  const cells = record.cells.flatMap((cell) => {
    const field = fieldIn(cell);
    if (!flattened.has(field)) return makeCell(stampOf(cell), cell.slot, cell.value, isFill(cell));
    return lasts.get(field) === cell ? wholeField(store, field, record.cells, stampOf(cell)) : [];
  });
  const { born, arrived = 0, deleted, deletion, identity } = record;
  if (deleted) cells.push(makeCell(deletion ? stampOf(deletion) : NOBODY, DELETED, true));
  const home = store.arrived(record, identity) ? homeOf(identity) : "";
  return { home, born, firstBorn: 0, arrived, frozen: 0, cells };
}

/** Returns a cell that gives the slots of a field what release 0.1 reads in them. */
function wholeField(store: OldStore, field: SlotNode[], cells: old.Cell[], stamp: Stamp): Cell {
  const [{ reader }, { nodes }] = [store.lenses, store.translator];
  // A slot that no write has reached may still get its value from a formula.
  const written = field.filter(({ slot }) => cells.some((cell) => reader.marks(cell.slot, slot)));
  const shown = written.map(({ slot }) => ({ node: nodes.get(slot)! }));
  old.fold(nodes, shown, cells);

  const valueOf = ({ slot }: SlotNode) => nodes.get(slot)!.value;
  // An old memory may have other items than the form that it remembers, so it gets that form's.
  const remembered = new Map<SlotNode, SlotNode>();
  for (const { from, to, items } of field.flatMap(({ route }) => route))
    if (items && to[1] && written.includes(from[0])) remembered.set(to[1], from[0]);
  const forms = written.filter((node) => isList(node.def.type) && !remembered.has(node));
  const [first, ...sets] = written.map((node) => {
    const value = valueOf(remembered.get(node) ?? node);
    const alike = forms.filter((form) => listOf(valueOf(form)).length === listOf(value).length);
    const named = alike.find(({ def }) => def.type.keyed) ?? alike[0];
    const ids = node.hasIds && named ? oldIds(valueOf(named)) : [];
    return { slot: node.slot, value: withIds(node.def.type, value, ids) };
  });
  const untranslated = shown.flatMap(({ node }) =>
    node.untranslated ? { slot: node.slot, offer: offerOf(node) } : [],
  );
  const wide = sets.length + untranslated.length > 0 ? { sets, untranslated } : undefined;
  return makeCell(stamp, first.slot, first.value, false, wide);
}

/** Returns the inputs of the first lens that failed on the way to a slot. */
function offerOf({ [old.CROSSING]: crossing }: old.State): SlotValue[] {
  if (!crossing) return [];
  const [{ from, to }, inputs] = crossing;
  const failed = inputs.find(({ [old.CROSSING]: earlier }) => earlier && earlier[0].from !== to);
  return failed ? offerOf(failed) : inputs.map(({ value }, i) => ({ slot: from[i].slot, value }));
}
