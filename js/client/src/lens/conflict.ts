// Who had seen what, and the conflicts that follow from it. spec/lenses.md, section 7, has the rules.

import { equal } from "../data.js";
import type { Slot, Value } from "./catalog.js";
import type { Cell, Follows, Op, Stamp } from "./record.js";

/** `won` overwrote all or part of `lost`, which its author had not seen. */
export const OVERWRITE = 0;
/** `won` deleted the record without having seen the `work` of `lost`, in it or in one below it. */
export const BURIAL = 1;
/** The `work` of `lost` was rejected, because `won` had deleted the record. */
export const REFUSAL = 2;
/** `won` deleted the record. It stands for the burials that this caused, if there are any. */
export const DELETION = 3;
/** `won` met unseen writes, and it would take too much to name them. chain.ts finds those that lost. */
export const CHAINED = 4;

/** A number above this has a tag added, for the other space that its edit was sent to. */
export const SEQ_SPAN = 2 ** 32;

/** Records that two edits of one record collided, because an author had not seen the other. */
export interface Conflict {
  kind: typeof OVERWRITE | typeof BURIAL | typeof REFUSAL | typeof DELETION | typeof CHAINED;
  table: Slot;
  id: string;
  /** A delete, and work that was lost to one, have only a stamp. */
  lost: Cell;
  won: Cell;
  /**
   * For an overwrite that may have merged, the cells that the merge reads: see {@link losses}. For a
   * chained conflict, the record's cells after those that it has `kept` of the previous one.
   */
  before?: Cell[];
  kept?: number;
  /** Where the server finds the cells that it has kept. A device has no use for it. */
  since?: number;
  /** For a burial or a refusal, what the losing edit wrote. */
  work?: Op[];
  /** That of the later edit, in a refusal, a deletion or a chained conflict. */
  seen?: number;
  /** That of the op, in a deletion or a chained conflict. */
  follows?: Follows;
}

/**
 * Reports whether the author of an op had seen a write: it had reached the device from the server,
 * or it was one of the device's own pending edits.
 *
 * A device's id alone cannot show the second, because a copy of the device's storage has the same
 * id. A launch's earlier edits to the same space are surely its own. The op names those of any other
 * launch or tab, and those that went to another space, since this copy of the record may not have shown them.
 */
export function saw(from: Stamp & { seen: number }, write: Stamp, follows: Follows = []): boolean {
  if (write.position <= from.seen) return true;
  if (write.subject !== from.subject || write.author !== from.author) return false;
  if (!from.launch && follows.some(([launch, seq]) => !launch && seq === STALE_SEQ))
    return write.position === from.position;
  const sameSpace = (seq: number) => seq - (seq % SEQ_SPAN) === write.seq - (write.seq % SEQ_SPAN);
  if (write.launch === from.launch && (!from.launch || sameSpace(from.seq))) return true;
  return follows.some(
    ([launch, seq]) => launch > 0 && launch === write.launch && seq >= write.seq && sameSpace(seq),
  );
}

/** An HTTP write follows this number if its base shows that it has not seen its writer's earlier edits. */
export const STALE_SEQ = 2 ** 32 - 1;

/**
 * Returns a conflict and the further overwrites that it stands for, each of which stands only for
 * itself. Their losers are marked in `before`: each `with`, and each cell that is `reported`.
 */
export function losses(conflict: Conflict): Conflict[] {
  if (!conflict.before) return [conflict];
  const before = unmarked(conflict.before);
  const marked = conflict.before.flatMap((c) =>
    [c.with, c.reported && c].flatMap((stamp) => (stamp ? makeCell(stamp, c.slot, c.value) : [])),
  );
  const all = [conflict.lost, ...marked].map((lost) => ({ ...conflict, lost, before }));
  // A write that merges by rules spares all of an edit's cells in one slot, or none.
  return conflict.won.contested?.some(([, rule]) => rule) ? lastOfEachEdit(all) : all;
}

/** Leaves out each of one write's overwrites whose loser went on to write the same slot in the same edit. */
export function lastOfEachEdit(losses: Conflict[]): Conflict[] {
  const writeOf = ({ lost }: Conflict) => `${lost.position} ${lost.slot}`;
  const last = new Map(losses.map((loss) => [writeOf(loss), loss]));
  return losses.filter((loss) => last.get(writeOf(loss)) === loss);
}

/** The cells of the last chained conflict of one record, in some sequence of conflicts. */
export class Chain {
  readonly cells: Cell[] = [];
  /** Cells that those are known to start with. */
  private start?: readonly Cell[];

  /** Takes in the next conflict, and returns false if it leaves out cells that no earlier one had. */
  read({ kept = 0, before = [] }: Conflict): boolean {
    if (kept > this.cells.length) return false;
    if (kept < (this.start?.length ?? 0)) this.start = undefined;
    this.cells.length = kept;
    for (const cell of before) this.cells.push(cell);
    return true;
  }

  /** Returns a conflict that has these cells as the next of the sequence. The first `kept` are known to be the chain's. */
  write<T extends Conflict>(conflict: T, cells: readonly Cell[], kept = 0): T {
    const most = Math.min(cells.length, this.cells.length);
    while (kept < most && sameCell(cells[kept], this.cells[kept])) kept++;
    const next = { ...conflict, kept, before: cells.slice(kept) };
    this.read(next);
    return next;
  }

  /** Is `write` for cells in two parts. It does not look at the first if it was given that very array last time. */
  writeAfter<T extends Conflict>(conflict: T, start: readonly Cell[], rest: readonly Cell[]): T {
    if (start !== this.start) {
      const whole = this.write(conflict, [...start, ...rest]);
      this.start = start;
      return whole;
    }
    let same = 0;
    const has = (cell?: Cell, other?: Cell) => cell && other && sameCell(cell, other);
    while (has(rest[same], this.cells[start.length + same])) same++;
    const next = { ...conflict, kept: start.length + same, before: rest.slice(same) };
    this.read(next);
    return next;
  }
}

/** Reports whether two cells of a record are one, whether or not it has been reported since. */
export const sameCell = (a: Cell, b: Cell): boolean =>
  a === b ||
  (a.position === b.position &&
    a.slot === b.slot &&
    a.horizon === b.horizon &&
    a.with?.position === b.with?.position &&
    equal(a.value, b.value) &&
    equal(a.base, b.base) &&
    contestsLike(a, b));

/** Reports whether two cells have one slot and the same contested slots. Most cells of a chain do. */
export function contestsLike({ slot, contested: a }: Cell, { slot: other, contested: b }: Cell) {
  if (slot !== other || !a || !b || a.length !== b.length) return slot === other && a === b;
  for (let i = 0; i < a.length; i++) if (a[i][0] !== b[i][0] || a[i][1] !== b[i][1]) return false;
  return true;
}

/** Returns the stamps of the writes that a cell is known to include, in order. */
const stampsOf = (cell: Cell): Stamp[] => (cell.with ? [cell.with, cell] : [cell]);

/** Returns those stamps, with the earlier ones too. */
export const writersOf = (cell: Cell): Stamp[] => [...(cell.earlier ?? []), ...stampsOf(cell)];

type Missed = (stamp: Stamp) => boolean;

/** Returns those of a cell's stamps that somebody had missed. If both were its own, from two tabs or launches, an earlier one stands in. */
export function unseenIn(cell: Cell, missed: Missed): Stamp[] {
  const stamps = stampsOf(cell).filter(missed);
  return stamps[0] || !cell.earlier ? stamps : cell.earlier.filter(missed).slice(-1);
}

/** Returns the stamps of the unseen writes in a cell that another may overwrite. A plain one leaves nothing of any of them. */
export const stampsLostTo = (cell: Cell, won: Cell, missed: Missed) =>
  won.contested ? unseenIn(cell, missed) : writersOf(cell).filter(missed);

export const unmarked = (cells: Cell[]): Cell[] =>
  cells.map(
    ({
      with: _with,
      earlier: _earlier,
      shares: _shares,
      reported: _reported,
      informed: _informed,
      ...cell
    }) => cell,
  );

export function stampOf({ position, version, subject, author, launch, seq, time }: Stamp): Stamp {
  return { position, version, subject, author, launch, seq, time };
}

/** Returns a cell with no base and no marks. */
export function makeCell(stamp: Stamp, slot: Slot, value: Value): Cell {
  const { position, version, subject, author, launch, seq, time } = stamp;
  return { position, version, subject, author, launch, seq, time, slot, value };
}
