// Ops, cells and records, and what a reader gets from them.

import type { Conflict } from "./conflict.js";
import type { Slot, Value } from "./catalog.js";
import type { Diff } from "./diff.js";

export const CREATE = 1;
export const UPDATE = 2;
export const DELETE = 3;
export const RESTORE = 4;
/**
 * Holds, in the log, the place of an edit that was rejected because the op's record had been
 * deleted. It changes nothing, and only tells whoever deleted it. Only a server writes one.
 */
export const REFUSE = 5;
/** Drops a record that has expired or has moved away, which is then missing. Only a server writes one. */
export const PURGE = 6;
/** Puts in place a whole record that has moved here from another space. Only a server writes one. */
export const ARRIVE = 7;
/**
 * Holds, in the log, the place of an op that has followed its record to another space. It changes
 * nothing. Only a server writes one, and it comes before the edit's other ops.
 */
export const FORWARD = 8;
/** Tells devices to forget a record, a field or a file. It changes no record by itself. Only a server writes one. */
export const ERASE = 9;
export type OpKind =
  | typeof CREATE
  | typeof UPDATE
  | typeof DELETE
  | typeof RESTORE
  | typeof REFUSE
  | typeof PURGE
  | typeof ARRIVE
  | typeof FORWARD
  | typeof ERASE;

/** How many ops one edit may have. */
export const MAX_OPS = 4096;
/** How long an id may be, in bytes of UTF-8. */
export const MAX_ID_BYTES = 256;

/** How many pending edits one op may name. */
export const MAX_FOLLOWS = 256;

/** The few grounds on which an edit may be rejected. A lens is never one. */
export type Code =
  | "invalid"
  | "record_missing"
  | "record_deleted"
  | "record_erased"
  | "id_taken"
  | "partly_applied"
  | "forbidden"
  | "too_large"
  | "overtaken"
  | "writer_forgotten"
  | "quota_exceeded"
  | "rule_refused"
  | "rule_undecided";

/** A write to one slot. Views share its value, so nobody may change it. */
export interface SlotValue {
  slot: Slot;
  value: Value;
  /** The value that the author saw in the slot, as a difference from `value`. */
  base?: Diff;
  /**
   * In a device's own edit, the items that it would add, and that have been put in its base as well (edit/brought.ts).
   * Each has its index, and its fields that have changed since. This is never sent.
   */
  leftOut?: [index: number, changed: string[]][];
}

/**
 * Pending edits of a device that a later op of it was made on top of. Launch 0 stands for the op's
 * own. `shown` says that the op's bases include what the edit wrote, and are void if it is rejected.
 */
export type Follows = readonly (readonly [launch: number, seq: number, shown: boolean])[];

/** One change to one record. An edit is an atomic list of them. */
export interface Op {
  kind: OpKind;
  table: Slot;
  id: string;
  /** In ascending order of slot; empty for a delete or a restore. */
  sets: SlotValue[];
  /** The device's own pending edits whose writes the record showed to the op's author. */
  follows?: Follows;
  /** Which of the records that have had their ids it is for: see meant.ts. In an op of kind ERASE, positions and the identities that had the id at each. */
  meant?: Follows;
  /** In an op of kind REFUSE, the ops of the edit that was rejected. */
  refused?: Op[];
  /** In an op of kind ARRIVE, the record. */
  carried?: StoredRecord;
  /** If that record is deleted, the conflict that stands for the work which its delete hid. */
  deletions?: Conflict[];
}

/** Says which edit made a write. */
export interface Stamp {
  /** Of the edit in its space's log, from 1. */
  position: number;
  version: number;
  /** Of the writer's token. */
  subject: string;
  /** The device, or the HTTP writer. */
  author: string;
  /** 0 for an HTTP writer. */
  launch: number;
  seq: number;
  /** When the edit was made, in Unix milliseconds by the device's clock. It is for display only. */
  time: number;
}

/** All that applying an edit needs to know of it besides its ops. */
export interface Origin extends Stamp {
  /** The last position that its author had seen. */
  seen: number;
  /** Of the catalog, at the edit's place in the log. */
  revision: number;
}

/** Fills in an origin, or a stamp, of which only a part matters. */
export const NOBODY: Origin = {
  position: 0,
  version: 0,
  subject: "",
  author: "",
  launch: 0,
  seq: 0,
  time: 0,
  seen: 0,
  revision: 0,
};

/** One slot's value as some edit wrote it. Records share cells, so nobody may change one. */
export interface Cell extends Stamp, SlotValue {
  /** It has lost a conflict, which therefore holds its value. */
  reported?: boolean;
  /** In a conflict: the winner has cut what its author's last cell added, and so has not continued that. */
  apart?: boolean;
  /** In a conflict: it has no value, or a large one about whose items a much smaller write left a doubt. */
  omitted?: boolean;
  /** The slots whose earlier values the fold tries to keep, in ascending order, with their rules. */
  contested?: readonly (readonly [slot: Slot, rule: number])[];
  /** If any slot is contested, the latest version at the cell's place in the log. */
  horizon?: number;
  /**
   * It adds to a sum whose lenses have no scale, and its author had missed nothing. It gives its slot its
   * value, as a plain cell does, and keeps the remainder of finer units only if the record holds its base.
   */
  current?: boolean;
  /** It adds to an int that is held in fractions, and its author had missed nothing. No rounding may then make its slot read another value. */
  informed?: boolean;
  /** The last write by somebody else that the value includes. */
  with?: Stamp;
  /** The other such writes that its author had not seen, in order: the last of each writer. */
  earlier?: readonly Stamp[];
  /** Those of its field, the latest first, if this is the field's last cell. */
  shares?: readonly Share[];
  /** Makes it a summary, which stands in a fold for all the cells before it. No record has one. */
  states?: ReadonlyMap<object, { value: Value; untranslated: boolean }>;
}

/** Says that a write added some words or members. */
export interface Share extends Stamp {
  slot: Slot;
  /** Null if there was no room for them, and then it stands for any. In an addition to a text it is a string, in a cut it is true, in a stray it is false, and in a note it is an object. */
  pieces: Value[] | string | boolean | null | { changed: string[] };
}

/** The cells that still matter, in log order. A list item is a record too. */
export interface StoredRecord {
  /** The position of its create times MAX_OPS, plus that op's index; 0 until it is created. */
  born: number;
  /** The position at which it moved into its space. It is unset if it was created there. */
  arrived?: number;
  /** Its identity, if its create gave it one or it has moved (sync/arrivals.ts). */
  origin?: number;
  /** The identities of the later creates that it has taken in. */
  aliases?: readonly number[];
  /** It takes the edits to a lost record with its id, if their authors had read so far before the restore. */
  remade?: number;
  deleted: boolean;
  /** The stamp of the delete, for as long as the record is deleted. */
  deletion?: Stamp;
  cells: Cell[];
}

/** A cell in its writer's own words. */
export interface Write extends Omit<Stamp, "launch" | "seq"> {
  field: string;
  value: Value;
}

/** A field on the way to which a lens failed, and the cells that it depends on, in log order. */
export interface Untranslated {
  field: string;
  written: Write[];
}

export type Fields = { [name: string]: Value };

/** A record as one version sees it. */
export interface View {
  fields: Fields;
  untranslated: Untranslated[];
  /** The record's own required fields that have no value, and show their type's zero. */
  standIns: Slot[];
}

/** One write of a conflict. `set` is what the contested fields would read if it were kept now. */
export interface ConflictSide extends Write {
  set: Fields;
  /** The value is large, and a much smaller write left a doubt about its items. `value` and `set` are then empty. */
  omitted?: boolean;
}

/** A conflict as some version sees it. `fields` are the reader's that both writes set. */
export interface NamedConflict {
  /** Whether one write overwrote another, or `won` deleted the record. */
  kind: "overwrite" | "delete";
  /** The delete came first, so restoring the record does not bring the other side's work back. */
  rejected?: boolean;
  collection: string;
  id: string;
  fields: string[];
  lost: ConflictSide;
  won: ConflictSide;
}

/** Returns the text last written to a slot that no lens touches, such as a link, or "". */
export function text(record: { cells: readonly SlotValue[] } | undefined, slot: Slot): string {
  const cells = record?.cells ?? [];
  for (let i = cells.length; i-- > 0;) {
    if (cells[i].slot === slot) return (cells[i].value as string | null) ?? "";
  }
  return "";
}

const DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

/**
 * Returns the position of an item that nobody has placed. It has a fixed width, so such items stand
 * in log order, and it is a fractional index, so others can be placed around it.
 */
export function bornKey(born: number): string {
  let key = "";
  while (key.length < 9) {
    const digit = born % DIGITS.length;
    key = DIGITS[digit] + key;
    born = (born - digit) / DIGITS.length;
  }
  return "i" + key; // in a fractional index, "i" announces nine digits
}

/** Returns an op without its bases, or without those of the sets that `drops` picks. */
export const withoutBases = (op: Op, drops: (set: SlotValue) => boolean = () => true): Op => ({
  ...op,
  sets: op.sets.map((set) => (drops(set) ? { slot: set.slot, value: set.value } : set)),
});

/**
 * Returns the number by which a space knows a rejected edit. An HTTP writer has no launch, so its edit goes by its
 * position. `tag` is that of the space, which matters only if the edit was sent to another.
 */
export function ticketOf(edit: { launch: number; seq: number; position?: number }, tag = 0) {
  if (!edit.launch) return edit.position;
  const from = Math.floor(edit.seq / 2 ** 32);
  const shift = from && ((from - tag + 2 ** 20) % 2 ** 20) * 2 ** 32;
  return ((((edit.launch % 2 ** 52) + (edit.seq % 2 ** 32)) % 2 ** 52) + shift) % 2 ** 52;
}

/** Returns the ticket of the edit that an op makes again, if it does. The op follows it, with the number 0. */
export const repeated = ({ follows = [] }: Op) => follows.filter(([, seq]) => !seq);

// An edit may say that its author had seen less than its device had, so that it meets a write which was never on the
// screen. It is still for the records that then had its ids. So each of its ops also follows the device's cursor.

/** No edit of an op's own launch has so high a number. */
const CURSOR_BASE = 2 ** 32;

/** Returns the entry that holds the device's cursor, if an op has one. */
export const atCursor = ({ follows = [] }: Op) =>
  follows.filter(([launch, seq]) => !launch && seq >= CURSOR_BASE);

export const withCursor = (op: Op, cursor: number): Op =>
  atCursor(op)[0]
    ? op
    : { ...op, follows: [...(op.follows ?? []), [0, CURSOR_BASE + cursor, false]] };

// A device or a server may know more than a merge does, and mark a write as disputed. It is then a conflict
// whatever the merge makes of it. The entry names its slot in place of a launch, with a number that no edit has.

const DISPUTED_SEQ = CURSOR_BASE - 1;

/** Returns the entries that mark an op's writes as disputed. */
export const disputes = ({ follows = [] }: Op) =>
  follows.filter(([slot, seq]) => slot && seq % CURSOR_BASE === DISPUTED_SEQ);

export const isDisputed = (op: Op, slot: Slot) =>
  !!op.follows && disputes(op).some(([each]) => each === slot);

export const disputing = (op: Op, slot: Slot): Op =>
  isDisputed(op, slot)
    ? op
    : {
        ...op,
        follows: [...(op.follows ?? []).slice(1 - MAX_FOLLOWS), [slot, DISPUTED_SEQ, false]],
      };

/** Returns how far an edit's device had read, which says what records it is for. A restore makes it 0. */
export const reached = ({ seen, ops: [op] }: { seen: number; ops: readonly Op[] }) =>
  seen && Math.max(seen, ((op && atCursor(op)[0]?.[1]) ?? 0) - CURSOR_BASE);
