// The device's own edits. Each keeps its launch as its writer, and its number, so the server knows any that it has decided already.
// Each op keeps its index too, by which the server knows its retries.

import { entry, equal } from "../base/data.js";
import { randomNumber } from "../base/random.js";
import { DELETED, keyOfOp, missingRecord, nameOfKey, START, text } from "../lens/index.js";
import type { Address, Key, Numbered, OpKey, Sight, SlotNode } from "../lens/index.js";
import type { SlotWrite, StoredRecord } from "../lens/index.js";
import { idOf, idsOf, isList, listOf, moved, rehome, rowId } from "../lens/items/index.js";
import { formsOf, layOp } from "../replica/lay.js";
import { Pending } from "../replica/pending.js";
import { nameOfAddress, type OwnOp, type WrittenEdit } from "../store/layout.js";
import * as old from "./frozen.js";
import { baseOf, Identifier, oldIds } from "./items.js";
import { convertRecord, fieldOf, isFill } from "./records.js";
import { homeOf, type OldStore } from "./source.js";

const [CREATE, UPDATE, DELETE] = [1, 2, 3];
/** Among what an op follows, a number from here up is a cursor, or has the tag of another space added. The one below marks a slot. */
const SEQ_SPAN = 2 ** 32;
const TICKET_SPAN = 2 ** 52;

/** A record with the pending edits so far on top, in both forms. */
interface Shown {
  record: StoredRecord;
  cells: old.Write[];
  /** The pending create without which it would be missing. */
  create?: { key: OpKey; op: OwnOp };
  /** The last pending edit of each launch. */
  edits: Map<number, number>;
}

/** Converts one user's edits. Those of the queue must come in order. */
export class EditConverter {
  /** By `nameOfAddress`. */
  private readonly shown = new Map<string, Shown>();

  constructor(private readonly store: OldStore) {}

  /** `isShown` says that the edit lies on top of the stored records, and so under the next. */
  convert(edit: old.Edit, isShown: boolean): WrittenEdit {
    const { space, user, unnamed, version, fingerprint, time } = edit;
    const [launch, seq] = edit.number ?? [edit.launch, edit.seq];
    const number = launch && seq ? { writer: launch, seq } : { writer: randomNumber(), seq: 1 };
    const head = { space, user, unnamed, version, fingerprint, time, ...number };
    const [made, pending] = [this.store.cursor(space), new Pending()];
    const layer = pending.begin({ ...head, made });

    // The later ops of any edit are made on top of its earlier ones.
    const before = new Map<Shown, Shown>();
    edit.ops.forEach((_, index) => {
      const op = this.convertOp(edit, index, number, layer.ops.at(-1));
      // A move was a removal and an addition. All that is left of the second is any change to the item.
      if (layer.ops.at(-1)?.move && isFill(op.writes[0])) op.writes = [];
      if (layer.ops.at(-1)?.move && !op.writes[0] && index === edit.ops.length - 1) return;
      for (const part of pending.add(layer, op)) {
        if (!this.store.lenses.canRead(edit)) continue;
        const shown = this.shown.get(nameOfAddress(part.address))!;
        const { record, cells, edits } = shown;
        entry(before, shown, () => ({ ...shown }));
        if (op.create && !record.born) shown.create = { key: keyOfOp(number, op, index), op };
        shown.record = { ...record, cells: [...record.cells] };
        shown.edits = new Map(edits).set(number.writer, number.seq);
        shown.cells = [...cells, ...(part.arrives ? [] : edit.ops[index].sets)];
        layOp(this.store.lenses.reader, shown.record, part);
        old.prune(this.store.translator.nodes, shown.cells);
      }
    });
    if (!isShown) for (const [shown, was] of before) Object.assign(shown, was);
    return { ...head, made, ops: layer.ops };
  }

  /** Returns the address of a record that an edit names, as far as the device can tell, and the record as it is on show. */
  private find(edit: old.Edit, { table, id }: Key, identity = 0): [Address, Shown] {
    const [{ store }, { space, gone = [] }, key] = [this, edit, { table, id }];
    const isGone = gone.includes(nameOfKey(key));
    const stored = store.arrived(key, identity) ?? (isGone ? undefined : store.record(space, key));
    const hasMoved = stored ? store.arrived(key, stored.identity) : isGone && identity;
    const address = hasMoved ? { ...key, home: homeOf(stored?.identity ?? identity) } : key;
    const shown = entry(this.shown, nameOfAddress({ home: space, ...address }), () => ({
      record: stored ? convertRecord(store, stored) : missingRecord(),
      cells: stored?.cells ?? [],
      create: undefined,
      edits: new Map(),
    }));
    return [address, shown];
  }

  private convertOp(edit: old.Edit, index: number, { writer }: Numbered, last?: OwnOp): OwnOp {
    const from = last?.move ? afterMove(edit.ops[index - 1], edit.ops[index]) : edit.ops[index];
    const [address, shown] = this.find(edit, from, identityIn(from));
    const op: OwnOp = {
      ...address,
      provisional: true,
      writes: [],
      seen: this.sight(edit, from, shown, writer),
    };
    if (from.kind === CREATE) op.create = true;
    else op.needs = shown.create?.key;
    if (edit.erased?.includes(index)) op.erased = true;
    const ticket = from.follows?.find(([, seq]) => !seq)?.[0];
    if (ticket) op.again = { key: { ...this.retried(ticket), index } };

    if (from.kind > UPDATE) op.writes = [{ slot: DELETED, value: from.kind === DELETE }];
    else if (!this.asMove(edit, index, op, shown))
      op.writes = from.sets.map((set) => this.convertWrite(edit, from, set, shown));
    // The id of a record that has moved can no longer be created, and this create only changes it.
    if (op.create && shown.record.arrived)
      [op.create, op.writes] = [undefined, op.writes.filter(({ fill }) => !fill)];
    this.nameParents(edit, from, op, shown);
    return op;
  }

  private convertWrite(edit: old.Edit, op: old.Op, set: old.Write, shown: Shown): SlotWrite {
    const [{ lenses }, { slot, value }] = [this.store, set];
    const fill = op.kind === CREATE && isFill(set);
    const node = lenses.writer(edit)?.nodes.get(slot);
    const write: SlotWrite = node?.hasIds
      ? this.identifier(node, op, shown).write(value, fill ? undefined : baseOf(set, edit.waits))
      : { slot, value, base: fill ? undefined : set.base };
    if (fill) write.fill = true;
    // Release 0.1 added the difference to a sum, and never doubted the base.
    const adds = op.kind === UPDATE && set.base && typeof value === "number";
    if (adds && lenses.canRead(edit) && lenses.reader.rules.of(slot, edit.version) === "sum")
      write.increment = true;
    return write;
  }

  private identifier(node: SlotNode, { id }: Key, { record, cells }: Shown): Identifier {
    const { reader } = this.store.lenses;
    const isKnown = record.born && reader.nodes.get(node.slot) === node;
    const [present] = isKnown ? formsOf(reader, id, record.cells, [node.slot]) : [null];
    return new Identifier(this.store, node, cells, present);
  }

  /** Makes an op the move of an item, if it removes one that the next op adds to another record. */
  private asMove(edit: old.Edit, index: number, op: OwnOp, shown: Shown): boolean {
    const [{ lenses }, [from, to]] = [this.store, edit.ops.slice(index, index + 2)];
    const isOneWrite = (each?: old.Op) =>
      each?.kind === UPDATE && each.sets.length === 1 && each.sets[0].slot === from.sets[0].slot;
    if (!lenses.canRead(edit) || !isOneWrite(from) || !isOneWrite(to) || from.id === to.id)
      return false;
    const [[source], [target]] = [from.sets, to.sets];
    const node = lenses.reader.nodes.get(source.slot);
    if (!node?.def.type.keyed || !source.base || !target.base) return false;

    const [[had, left], [before, after]] = [rows(from), rows(to)];
    const [row, ...others] = had.filter((each) => !left.includes(each));
    if (!after.includes(row) || before.includes(row) || others.length > 0) return false;
    const rest = listOf(baseOf(source)).filter((_, i) => had[i] !== row);
    if (!equal(rest, listOf(source.value))) return false;

    const value = listOf(this.identifier(node, from, shown).shown(baseOf(source)!))[
      had.indexOf(row)
    ];
    const [item, [address, holder]] = [idOf(value), this.find(edit, to, identityIn(to))];
    const order = idsOf(this.identifier(node, to, holder).shown(baseOf(target)!));
    order.splice(after.indexOf(row), 0, rehome(item, from.id, to.id));
    op.move = { slot: node.slot, item, value, to: address, toNeeds: holder.create?.key, order };
    op.carries = fieldOf(node).flatMap(({ slot, def: { type } }) => {
      const [form] = isList(type)
        ? formsOf(lenses.reader, from.id, shown.record.cells, [slot])
        : [];
      const carried = listOf(form).find((each) => idOf(each) === item);
      return carried ? { slot, value: moved(type, carried, from.id, to.id) } : [];
    });
    return true;
  }

  private nameParents(edit: old.Edit, from: old.Op, op: OwnOp, { create }: Shown): void {
    const shape = this.store.lenses.writer(edit)?.shape(edit.version, op.table);
    if (op.writes.length === 1 && op.writes[0].slot === shape?.list?.order) op.places = true;
    const ties = shape?.siblings.flatMap((sibling) => sibling.ties) ?? [];
    for (const [slot, table] of new Map(ties.map(({ slot, to }) => [slot, to.slot]))) {
      const isWritten = op.writes.some((write) => write.slot === slot);
      const id = text({ cells: isWritten || !op.needs ? op.writes : create!.op.writes }, slot);
      if (!id) continue;
      const [address, parent] = this.find(edit, { table, id }, identityIn(from, slot));
      const needs = parent.create?.key;
      if (!isWritten || needs || address.home)
        (op.parents ??= []).push({ slot, ...address, needs });
      if (op.create && parent.record.born) op.under ??= { slot, ...address };
    }
  }

  private sight(edit: old.Edit, { follows = [] }: old.Op, shown: Shown, writer: number): Sight {
    const [{ epoch }, last] = [this.store, new Map(shown.edits)];
    let reached = edit.seen;
    for (const [launch, tagged] of follows) {
      const seq = tagged % SEQ_SPAN;
      if (!launch) reached = Math.max(reached, tagged - SEQ_SPAN);
      else if (seq !== SEQ_SPAN - 1 && seq > (last.get(launch) ?? 0)) last.set(launch, seq);
    }
    last.delete(writer);
    const mine = Array.from(last, ([writer, seq]) => ({ writer, seq }));
    // A restore took the cursor out of an edit, which left its bases.
    if (!edit.seen || !epoch) return { cursor: START, mine, except: [{ slot: 0 }] };
    // An edit claimed less than its device had read if that had kept a write off the screen.
    const except = reached > edit.seen ? [{ slot: 0, cursor: { epoch, position: edit.seen } }] : [];
    return { cursor: { epoch, position: reached }, mine, ...(except[0] && { except }) };
  }

  /**
   * Returns the edit that a retry makes again. Its ticket is the sum of its launch and its number. That of a launch which the
   * device does not know stands for itself, with a number that no edit has.
   */
  private retried(ticket: number): Numbered {
    for (const writer of Array.from(this.store.rows.all("launches").keys(), Number)) {
      const seq = (ticket - (writer % TICKET_SPAN) + TICKET_SPAN) % TICKET_SPAN;
      if (seq > 0 && seq < SEQ_SPAN) return { writer, seq };
    }
    return { writer: ticket, seq: SEQ_SPAN };
  }
}

/** Returns the ids of the rows in the base and in the value of an op's one write. */
const rows = ({ id, sets: [set] }: old.Op) =>
  [baseOf(set)!, set.value].map((array) => oldIds(array).map((item) => rowId(id, item)));

/** Returns the second op of a move, with the item in its base as it was before. */
function afterMove(from: old.Op, to: old.Op): old.Op {
  const [[had, left], [, after], [set]] = [rows(from), rows(to), to.sets];
  const [index, base] = [had.findIndex((row) => !left.includes(row)), [...listOf(baseOf(set))]];
  const place = after.indexOf(had[index]);
  base.splice(place, 0, { ...listOf(baseOf(from.sets[0]))[index], id: oldIds(set.value)[place] });
  return { ...to, sets: [{ ...set, base: [base] }] };
}

/** Returns the identity of an op's record, or of the parent in a slot, unless only a pending create had made that. */
function identityIn({ meant = [] }: old.Op, slot = 0): number {
  return meant.find(([key, , isNew]) => key === slot && !isNew)?.[1] ?? 0;
}
