// Ana adds a saw to an array, and then marks it as worn. The first edit is rejected, or a restore loses it, and the second
// brings the saw along. If the addition is then made again, a merge would take its saw for another, which is merely alike.
//
// But the saw that the record has may be Bo's, who has added one just like it. Ana's is then still to be added. So the device
// must have proof that its own change found no such item. Without that it adds the item, since one too many is not lost work.
//
// While that change is pending there can be no proof. The addition then shows as the device presumes that it will turn out,
// and waits in the queue until the change has been decided.

import { equal } from "../data.js";
import { GUESSED } from "../expr/items.js";
import { applyDiff, Chain, CHAINED, disputing, makeDiff, meant, NOBODY } from "../lens/index.js";
import type { Fields, Op, Slot, SlotValue, Translator, Value } from "../lens/index.js";
import { pair } from "../lens/track.js";
import { sequenceTo } from "../store/conflicts.js";
import { CONFLICTS, cursorOf, device, FORMER, QUEUE, REJECTED, SPACES } from "../store/layout.js";
import type { QueuedEdit, StoredConflict, WrittenEdit } from "../store/layout.js";
import type { Lenses } from "../store/lenses.js";
import { mentioning } from "../store/mentions.js";
import { undecided } from "../store/queue.js";
import type { Readable, Transaction } from "../store/rows.js";
import { hadNamesake } from "../store/vacated.js";
import { isRecord } from "../sync/arrivals.js";
import type { SpaceView } from "../view/space-view.js";
import { decodeHead } from "../wire/bodies.js";

const idOf = (item: Value) => (item as { id?: Value } | null)?.id;
const itemsIn = (array: Value) => (Array.isArray(array) ? (array as Fields[]) : []);

type Cells = Parameters<Translator["slotValue"]>[1];

/** Returns the slot in which the items of an array have ids, if there is one. */
export const listOf = (reader: Translator, slot: Slot) =>
  [slot, ...reader.nodes.keys()].find(
    (each) =>
      reader.nodes.get(slot)?.def.type.kind === "array" &&
      reader.nodes.get(each)!.def.type.keyed &&
      (each === slot || reader.marks(slot, each)),
  );

/** An item that an edit adds to some form of a list. */
interface Addition {
  op: Op;
  place: [op: number, slot: Slot, index: number];
  item: Fields;
  /** Its id does not come from its content, so any item that has that id is this one. */
  isNamed: boolean;
  /** Returns the item of a record that it is, or may be. */
  findIn(cells: Cells): Fields | undefined;
  /** Reports whether a write changes it. Given the cells that the write has met, they must also lack it. */
  isChangedBy(set: SlotValue, met?: Cells): boolean;
}

const additionsOf = (lenses: Lenses, edit: WrittenEdit) =>
  additionsIn(lenses.reader, lenses.canRead(edit) ? edit.ops : []);

function additionsIn(reader: Translator, ops: readonly Op[]): Addition[] {
  return ops.flatMap((op, at) =>
    op.sets.flatMap(({ slot, value, base }) => {
      const list = base && Array.isArray(value) && listOf(reader, slot);
      if (!list) return [];
      const idsIn = (cells: Cells) => itemsIn(reader.slotValue(list, cells)).map(idOf);
      // An old app's items have the ids that a lens gives them.
      const idsOf = (slot: Slot, value: Value) => idsIn([{ ...NOBODY, slot, value }]);
      const former = itemsIn(applyDiff(base, value));
      const had = new Set(idsOf(slot, former));
      return idsOf(slot, value).flatMap((id, index): Addition[] => {
        if (had.has(id)) return [];
        const [item, isNamed] = [itemsIn(value)[index], !String(id).startsWith(GUESSED)];
        /** An id that a lens makes from an item's content may change with it, so there it goes by its likeness to one of some items. */
        const find = (cells: Cells, form: Slot, items: Value[], i: number) => {
          const held = itemsIn(reader.slotValue(form, cells));
          const isAlike = !isNamed && form !== list;
          return held[isAlike ? pair(held, items).indexOf(i) : idsIn(cells).indexOf(id)];
        };
        const findIn = (cells: Cells) => find(cells, slot, [...former, item], former.length);
        const isChangedBy = (set: SlotValue, met?: Cells) => {
          if (!set.base || !reader.marks(set.slot, list)) return false;
          const [before, after] = [applyDiff(set.base, set.value), set.value].map(itemsIn);
          const was = idsOf(set.slot, before).indexOf(id);
          const is = was < 0 ? -1 : pair(after, before).indexOf(was);
          if (is < 0 || equal(after[is], before[was])) return false;
          return !met || !find(met, set.slot, before, was);
        };
        return [{ op, place: [at, slot, index], item, isNamed, findIn, isChangedBy }];
      });
    }),
  );
}

/** Returns some ops with the write of one addition changed. */
const revised = (
  ops: readonly Op[],
  { place: [at, slot] }: Addition,
  to: (set: SlotValue) => SlotValue,
) =>
  ops.map((op, i) =>
    i === at ? { ...op, sets: op.sets.map((set) => (set.slot === slot ? to(set) : set)) } : op,
  );

const baseOf = ({ base, value }: SlotValue) => [...itemsIn(applyDiff(base!, value))];

/** Returns some ops with an item in their base too, so that they do not add it. `now` is what has become of it. */
function leavingOut(ops: readonly Op[], added: Addition, now: Fields): Op[] {
  const [{ item }, [, , index]] = [added, added.place];
  const changed = Object.keys({ ...item, ...now }).filter((name) => !equal(item[name], now[name]));
  return revised(ops, added, (set) => {
    const base = baseOf(set);
    base.splice(index, 0, item);
    return {
      ...set,
      base: makeDiff(base, set.value),
      leftOut: [[index, changed], ...(set.leftOut ?? [])],
    };
  });
}

/** Returns an edit as it was before any items were left out of it. An empty list still says that some had been. */
function withAllItems<T extends Pick<WrittenEdit, "ops">>(edit: T): T {
  const restore = (set: SlotValue) => {
    if (!set.leftOut || !set.base) return set;
    const base = baseOf(set);
    for (const [index] of set.leftOut) base.splice(Math.min(index, base.length - 1), 1);
    return { ...set, base: makeDiff(base, set.value), leftOut: [] };
  };
  return { ...edit, ops: edit.ops.map((op) => ({ ...op, sets: op.sets.map(restore) })) };
}

/** Returns the op of a waiting edit as it shows on some cells. It adds any item that those lack, as after a restore that has lost the change. */
export function presumed(reader: Translator, op: Op, cells: Cells): Op {
  let { ops } = withAllItems({ ops: [op] });
  for (const added of additionsIn(reader, ops)) {
    const [, slot, index] = added.place;
    const { leftOut } = op.sets.find((set) => set.slot === slot)!;
    const now = leftOut?.some(([i]) => i === index) && added.findIn(cells);
    if (now) ops = leavingOut(ops, added, now);
  }
  return ops[0];
}

/** Returns the ops of an edit that cannot wait to hear what a change has met. They add every item, which is a conflict if one was left out. */
export function opsUnheard(edit: WrittenEdit): Op[] {
  return withAllItems(edit).ops.map((op, i) =>
    edit.ops[i].sets.reduce((to, set) => (set.leftOut?.[0] ? disputing(to, set.slot) : to), op),
  );
}

/**
 * Returns an edit that is made again, and no longer adds the items which a change of this device has brought along, or will.
 * `ahead` has the edits that are being made again just before it, which the view does not show yet.
 */
export function lessBrought(
  tx: Transaction,
  view: SpaceView,
  again: WrittenEdit,
  ahead: readonly WrittenEdit[] = [],
): WrittenEdit {
  const [{ rows, lenses, name }, edit] = [view, withAllItems(again)];
  // Records from before a restore have the item, and say nothing of the server's.
  const isFormer = !!rows.get(FORMER, name);
  let [{ ops }, waits] = [edit, false];
  // A change can be among those only if it was made later, or if an item has been left out for it before.
  const cameLater = again.ops.some(({ sets }) => sets.some(({ leftOut }) => leftOut));
  const earlier = ahead.flatMap(({ space, time, ops }) =>
    space === name && (cameLater || time > edit.time) ? ops : [],
  );
  view.refresh();
  for (const added of additionsOf(lenses, edit)) {
    const { op, findIn, isChangedBy } = added;
    const layers = [...(view.layersOf(op.table, op.id) ?? [])];
    const change = earlier
      .flatMap(({ table, id, sets }) => (table === op.table && id === op.id ? sets : []))
      .find((set) => isChangedBy(set));
    const isPending =
      !!change ||
      layers.some(([{ ops }, at]) => at.some((i) => ops[i].sets.some((set) => isChangedBy(set))));
    const isProved = hasMetNone(tx, name, added);
    waits ||= isPending || (isProved && isFormer);
    const stored = lenses.decode(rows.copy(name).table(op.table).get(op.id));
    const willHave = isPending && (added.isNamed || isFormer || !findIn(stored.cells));
    const moved = stored.born ? undefined : copyElsewhere(tx, lenses, op);
    const now =
      findIn((moved ?? view.record(op.table, op.id)).cells) ??
      (change && findIn([{ ...NOBODY, slot: change.slot, value: change.value }]));
    if (now && (isProved || willHave)) ops = leavingOut(ops, added, now);
    else if (isChangedAfar(tx, name, added, ahead)) ops = disputed(ops, added);
  }
  return { ...edit, ops, ...(waits && { waits }) };
}

const disputed = (ops: readonly Op[], { place: [at, slot] }: Addition) =>
  ops.map((op, i) => (i === at ? disputing(op, slot) : op));

/** Returns an op's record, if some space has it. Records from before a restore do not count. */
function copyElsewhere(tx: Transaction, lenses: Lenses, op: Op) {
  for (const [space] of tx.all(SPACES)) {
    const record = !tx.get(FORMER, space) && lenses.decode(tx.records.peek(space, op));
    if (record && isRecord(space, record, meant(op)[0])) return record;
  }
}

/** Reports whether a change to an item has yet to meet its record, and may do so in another space, where nothing waits for it. */
function isChangedAfar(
  tx: Transaction,
  name: string,
  added: Addition,
  ahead: readonly WrittenEdit[],
): boolean {
  const queued = mentioning(tx, [added.op.id]).flatMap(([, edit]) => (edit.aside ? [] : edit));
  return [...queued, ...ahead].some(
    ({ space, left, ops }: Partial<QueuedEdit> & WrittenEdit) =>
      (space !== name || left) && changes(ops, added),
  );
}

const changes = (ops: readonly Op[], { op, isChangedBy }: Addition) =>
  ops.some(
    ({ table, id, sets }) =>
      table === op.table && id === op.id && sets.some((set) => isChangedBy(set)),
  );

/**
 * Decides what the first of a user's pending edits adds, if it has been waiting for those before it. `isFollowed` says whether the
 * device will hear what those did in a space. Where it cannot tell, the edit adds its item and is a conflict.
 */
export function settleRetry(
  tx: Transaction,
  user: string,
  lenses: () => Lenses,
  isFollowed: (space: string) => boolean,
): void {
  const [[key, waiting] = []] = undecided(tx, user);
  if (!key || !waiting?.waits) return;
  const { waits: _, ...queued } = waiting;
  const { space } = queued;
  const isUnread = ({ through = 0, space: other }: QueuedEdit) =>
    other === space && through > cursorOf(tx, space);
  const isBehind = !!tx.get(FORMER, space) || [...tx.all(QUEUE)].some(([, e]) => isUnread(e));
  if (isBehind && isFollowed(space)) return;
  if (isBehind) return tx.put(QUEUE, key, { ...queued, ops: opsUnheard(queued) });
  const edit = withAllItems(queued);
  let { ops } = edit;
  for (const added of additionsOf(lenses(), edit)) {
    const [{ op, item }, [at, slot, index]] = [added, added.place];
    const { cells } = lenses().decode(tx.records.get(space, op.table, op.id));
    const { leftOut } = queued.ops[at].sets.find((set) => set.slot === slot)!;
    const [changed, now] = [leftOut?.find(([i]) => i === index)?.[1], added.findIn(cells)];
    if (cells.length === 0) {
      if (changed) ops = disputed(ops, added);
    } else if (now && hasMetNone(tx, space, added)) {
      ops = leavingOut(ops, added, now);
    } else if (now && added.isNamed && changed && !isChangeRejected(tx, space, added)) {
      // The change has gone to a colleague's twin of the item, and must not be undone.
      const kept = Object.fromEntries(changed.map((name) => [name, now[name] ?? null]));
      ops = revised(ops, added, (set) => {
        const value = itemsIn(set.value).map((each, i) =>
          i === index ? { ...item, ...kept } : each,
        );
        return { ...set, value, base: makeDiff(baseOf(set), value) };
      });
    }
  }
  tx.put(QUEUE, key, { ...queued, ops });
}

const isChangeRejected = (tx: Transaction, name: string, added: Addition) =>
  [...tx.all(REJECTED)].some(([, { space, ops }]) => space === name && changes(ops, added));

/** Reports whether a conflict may be that proof for an edit which can still be made again. It is then kept, even if it is dismissed. */
export const mayProve = (rows: Pick<Readable, "all">, { table, id, won }: StoredConflict) =>
  !!won.base &&
  Array.isArray(won.value) &&
  [
    ...rows.all(REJECTED),
    ...[...rows.all(QUEUE)].filter(([, edit]) => edit.aside || edit.waits),
  ].some(([, edit]) => edit.ops.some((op) => op.table === table && op.id === id));

/** Reports whether the device has changed an item that the record did not have. The conflict of such a change says what it met. */
function hasMetNone(rows: Transaction, name: string, added: Addition): boolean {
  const { op, isChangedBy } = added;
  return [...rows.all(CONFLICTS)].some(([key, row]) => {
    const { space, table, id, kind, lost, won, before } = row;
    if (row.undone || table !== op.table || id !== op.id) return false;
    if (space !== name && mayBeOfAnother(rows, space, op)) return false;
    if (won.author !== device(rows).author || !isChangedBy(won)) return false;
    if (kind !== CHAINED)
      return before?.length
        ? isChangedBy(won, before)
        : lost.slot === won.slot && !lost.omitted && isChangedBy(won, [lost]);
    const chain = new Chain();
    return sequenceTo(rows, key).every((each) => chain.read(each)) && isChangedBy(won, chain.cells);
  });
}

/** Reports whether a conflict in another space may be of a namesake of an op's record, or of a change that a restore has lost. */
function mayBeOfAnother(tx: Transaction, space: string, op: Op): boolean {
  const [[origin], there] = [meant(op), decodeHead(tx.records.peek(space, op))];
  if (tx.get(FORMER, space)) return true;
  if (!origin) return false;
  if (there.born && !isRecord(space, there, origin)) return true;
  // The op may name an alias, and only a copy of the record has its other identities.
  const copies = [...tx.all(SPACES)].map(([each]) => decodeHead(tx.records.peek(each, op)));
  const copy = copies.find(({ aliases }) => aliases?.includes(origin));
  return hadNamesake(tx, space, op, copy ?? { ...there, born: 1, origin });
}
