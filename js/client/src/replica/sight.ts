// What the author of an op had seen. That is the log up to a cursor, and the device's own edits that were on show.
// But a pending write hides whatever arrives under it, so the slots that it reaches keep the cursor of that write.

import { entry, equal } from "../base/data.js";
import { HIDDEN, isSameCursor, kindOf, nameOfKey, START } from "../lens/index.js";
import type {
  Cursor,
  Exception,
  Key,
  Numbered,
  Sight,
  Slot,
  SlotWrite,
  Translator,
} from "../lens/index.js";
import { idOf } from "../lens/items/index.js";
import { UNKNOWN_EPOCH } from "../store/layout.js";
import { baseOf, isDifference, surplusOf } from "./lay.js";
import type { PendingOp } from "./pending.js";

/** How the device came by a record as it is on show. It never changes, so a view can keep it. */
export interface Basis {
  /** That of the record's address. */
  readonly home: string;
  /** It is set if the copy is not current up to its space's cursor, as when it is frozen, or missing. */
  readonly cursor?: Cursor;
  /** The last pending op on show. */
  readonly top?: Laid;
  /** The pending create without which the record would be missing. */
  readonly create?: PendingOp;
}

/** A pending op on show, with those under it that still matter. */
export interface Laid {
  readonly part: PendingOp;
  /** Its changes to sums and sets show as differences, and so hide nothing. */
  readonly differences: boolean;
  readonly under?: Laid;
}

/** Returns a basis with one more op on top. `makes` says that the op brings the record into being. */
export const withOp = (
  basis: Basis,
  part: PendingOp,
  differences: boolean,
  makes: boolean,
): Basis => ({
  home: basis.home,
  cursor: basis.cursor,
  top: { part, differences, under: without(basis.top, part, differences) },
  create: makes ? part : basis.create,
});

/** How far down `without` looks, besides one op for each field that it has met. A record may have any number of fields. */
const MAX_LOOKBACK = 16;

/** Leaves out an op that says nothing which a later one does not. So a save does not walk all of a long backlog. */
function without(
  laid: Laid | undefined,
  later: PendingOp,
  differences: boolean,
  depth = 0,
  met = new Set<Slot>(),
): Laid | undefined {
  if (!laid || depth === MAX_LOOKBACK + met.size) return laid;
  if (laid.differences === differences && isRepeated(laid.part, later)) return laid.under;
  for (const { slot } of laid.part.op.writes) met.add(slot);
  const under = without(laid.under, later, differences, depth + 1, met);
  return under === laid.under ? laid : { ...laid, under };
}

function isRepeated({ op, stamp, layer }: PendingOp, later: PendingOp): boolean {
  // What a write to plain members hides depends on which they are.
  const isAlike = ({ slot, value, base, guessed, returned }: SlotWrite) =>
    !guessed &&
    !returned &&
    (!Array.isArray(value) || !!idOf(value[0])) &&
    later.op.writes.some(
      (w) => w.slot === slot && !w.base === !base && (w.value === null) === (value === null),
    );
  return (
    layer.writer === later.layer.writer &&
    stamp.op.writer === later.stamp.op.writer &&
    stamp.op.seq <= later.stamp.op.seq &&
    !op.move &&
    !op.shows &&
    kindOf(op) === kindOf(later.op) &&
    op.writes.every(isAlike) &&
    equal(op.seen, later.op.seen)
  );
}

/** Returns how far a record is current, if that is not its space's cursor. One that is only pending goes by its create. */
export const cursorOf = ({ cursor, create }: Basis): Cursor | undefined =>
  create ? create.op.seen.cursor : cursor;

/** Returns the items at which the pending writes on show have guessed, in some slots. Those writes may yet be rejected. */
export function guessesIn(basis: Basis | undefined, slots: Iterable<Slot>): string[] {
  const wanted = new Set(slots);
  const ids = new Set<string>();
  for (let laid = basis?.top; laid; laid = laid.under)
    for (const { slot, guessed } of laid.part.op.writes)
      if (wanted.has(slot)) guessed?.forEach((id) => ids.add(id));
  return [...ids];
}

/** Returns the pending edits on show, and those that they had seen. A retry also has the key of an earlier edit. */
export function editsIn({ top }: Basis): Numbered[] {
  const edits: Numbered[] = [];
  for (let laid = top; laid; laid = laid.under) {
    const { op, stamp, layer } = laid.part;
    edits.push({ writer: layer.writer, seq: layer.seq }, stamp.op, ...(op.seen.mine ?? []));
  }
  return edits;
}

/** Works out the sight of one op. */
export class SightBuilder {
  private readonly mine = new Map<number, number>();
  /** By record and slot, the lowest position in each epoch. No cursor at all is kept as epoch -1. */
  private readonly older = new Map<
    string,
    { record?: Key; slot: Slot; positions: Map<number, number> }
  >();

  constructor(
    private readonly reader: Translator,
    private readonly writer: number,
    private readonly cursor: Cursor,
  ) {}

  /**
   * Takes in a record that was on show: the op's own unless `record` is given. With `writes`, only what those replace
   * matters. Otherwise all of the record does, as for a delete.
   */
  saw(basis: Basis, writes?: readonly SlotWrite[], record?: Key): this {
    const cursor = cursorOf(basis);
    const { top } = basis;
    if (cursor) this.except(record, 0, cursor);
    this.sawOwn(editsIn(basis));
    const wanted = writes && new Set(writes.flatMap(({ slot }) => this.marks(slot)));
    for (let laid = top; laid; laid = laid.under) {
      const { op } = laid.part;
      const isOlder = op.seen.except || !isSameCursor(op.seen.cursor, this.cursor);
      if (!writes && kindOf(op) === "delete") this.sawOnlyBefore(op.seen.cursor, record);
      if (op.move) this.cover(laid, op.move.slot, wanted, record);
      // A conflict's copy of a removed item lacks what has been written to it since.
      const { kind, item } = op.settle?.conflict ?? {};
      const kept = kind === HIDDEN && item ? START : undefined;
      for (const { slot } of op.shows ?? []) this.cover(laid, slot, wanted, record, kept);
      for (const write of op.writes) {
        if (write.returned) this.cover(laid, write.slot, wanted, record, START);
        else if (isOlder && this.hides(laid, write, writes))
          this.cover(laid, write.slot, wanted, record);
      }
    }
    return this;
  }

  /** Says that the author's view of a slot, or of every slot if it is 0, is known only from the write's base. */
  sawOnlyBase(slot: Slot, record?: Key): void {
    this.except(record, slot, undefined);
  }

  /** Says that the author had seen nobody else's work in a slot. */
  sawNothingOf(slot: Slot): void {
    this.except(undefined, slot, START);
  }

  /** Says that the author had seen a record, or one of its slots, only up to a cursor. */
  sawOnlyBefore(cursor: Cursor, record?: Key, slot: Slot = 0): void {
    this.except(record, slot, cursor);
  }

  finish(): Sight {
    if (this.cursor.epoch === UNKNOWN_EPOCH) this.sawOnlyBase(0);
    const sight: Sight = { cursor: this.cursor };
    this.mine.delete(this.writer);
    if (this.mine.size > 0)
      sight.mine = Array.from(this.mine, ([writer, seq]) => ({ writer, seq }));
    const except = [...this.older.values()].flatMap(({ record, slot, positions }) =>
      Array.from(positions, ([epoch, position]): Exception => ({
        ...(record && { record: { table: record.table, id: record.id } }),
        slot,
        ...(epoch >= 0 && { cursor: { epoch, position } }),
      })),
    );
    return except.length > 0 ? { ...sight, except } : sight;
  }

  /** Takes in edits of the device's own that were on show. */
  sawOwn(edits: readonly Numbered[]): void {
    for (const edit of edits) this.name(edit);
  }

  private name({ writer, seq }: Numbered): void {
    if (writer !== this.writer && seq > (this.mine.get(writer) ?? 0)) this.mine.set(writer, seq);
  }

  private marks(slot: Slot): Slot[] {
    return [...(this.reader.nodes.get(slot)?.marks ?? [slot])];
  }

  /** A difference from a set hides only a colleague's change to the same members. */
  private hides(
    { differences, part }: Laid,
    write: SlotWrite,
    writes?: readonly SlotWrite[],
  ): boolean {
    if (!differences || !isDifference(this.reader, write, part.stamp.version)) return true;
    if (!Array.isArray(write.value)) return false;
    const next = writes?.find(({ slot }) => slot === write.slot);
    if (!next?.base) return true;
    const changed = surplusOf(baseOf(next), next.value);
    return [...surplusOf(baseOf(write), write.value).keys()].some((member) => changed.has(member));
  }

  /** Gives the slots that a pending write reaches the cursors that it had itself. */
  private cover(
    { part }: Laid,
    written: Slot,
    wanted: Set<Slot> | undefined,
    record?: Key,
    cursor = part.op.seen.cursor,
  ): void {
    // What hid an item's values in its old record goes with it.
    const inherited = part.op.seen.except?.filter((each) => part.arrives || !each.record) ?? [];
    for (const slot of this.marks(written)) {
      if (wanted && !wanted.has(slot)) continue;
      this.except(record, slot, cursor);
      for (const each of inherited)
        if ([0, written, slot].includes(each.slot)) this.except(record, slot, each.cursor);
    }
  }

  private except(record: Key | undefined, slot: Slot, cursor: Cursor | undefined): void {
    if (cursor?.epoch === this.cursor.epoch && cursor.position >= this.cursor.position) return;
    const name = `${slot} ${record ? nameOfKey(record) : ""}`;
    const { positions } = entry(this.older, name, () => ({ record, slot, positions: new Map() }));
    const { epoch = -1, position = 0 } = cursor ?? {};
    positions.set(epoch, Math.min(position, positions.get(epoch) ?? Infinity));
  }
}
