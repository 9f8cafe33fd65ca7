// Cells, records and conflicts, and what a reader gets from them.

import { BASE_62_DIGITS } from "fractional-indexing";
import type { Slot, Value } from "./catalog.js";
import { DELETED, MAX_OPS, nameOfOp } from "./op.js";
import type { Address, ConflictId, Key, OpKey, SlotValue } from "./op.js";

/** Says which op made a write, and where that was applied. */
export interface Stamp {
  epoch: number;
  position: number;
  version: number;
  /** Of the writer's token. */
  subject: string;
  /** The device, or the HTTP writer. */
  author: string;
  op: OpKey;
  /** When the edit was made, in Unix milliseconds by the device's clock. It is for display only. */
  time: number;
}

/** The stamp of a value that nobody wrote, such as a formula's. */
export const NOBODY: Stamp = {
  epoch: 0,
  position: 0,
  version: 0,
  subject: "",
  author: "",
  op: { writer: 0, seq: 0, index: 0 },
  time: 0,
};

/** Sets one slot, or rarely several slots of one field. Records share cells, so nobody may change one. */
export interface Cell extends SlotValue {
  stamp: Stamp;
  /** It came from a write that filled in a default. */
  fill: boolean;
  wide?: Wide;
}

/** The rest of a cell of several slots. No lens is run whose slots the cell all sets. */
export interface Wide {
  sets: SlotValue[];
  /** The cell's slots that a lens could not fill, each with what was written on the other side. */
  untranslated: { slot: Slot; offer: SlotValue[] }[];
}

/** Every cell is made here, so that all have one layout in memory. */
export const makeCell = (
  stamp: Stamp,
  slot: Slot,
  value: Value,
  fill = false,
  wide?: Wide,
): Cell => ({
  stamp,
  slot,
  value,
  fill,
  wide,
});

/** The cells that still matter, in log order. A list's entry is a record too. */
export interface StoredRecord {
  /** That of its address, or "" for the space that holds it. */
  home: string;
  /** It orders records, and starts as the position of the create times MAX_OPS, plus that op's index. It is 0 while the record is missing. */
  born: number;
  /** What `born` started as, if the server has changed that to put the record in its turn. Otherwise it is 0. */
  firstBorn: number;
  /** The position at which it last moved into its space, or 0. */
  arrived: number;
  /** The position at which it began to move out, or 0. A frozen copy is current only up to there. */
  frozen: number;
  /** Which ops it holds, still encoded: see wire/writers.ts. */
  writers?: Uint8Array;
  cells: Cell[];
  /** It is missing only because another space has a newer copy. Its children here are as old, so it hides them. */
  superseded?: boolean;
  /** What a replica has noted about how it came by the record. Views pass it on unread. */
  basis?: object;
}

export const missingRecord = (): StoredRecord => ({
  home: "",
  born: 0,
  firstBorn: 0,
  arrived: 0,
  frozen: 0,
  writers: undefined,
  cells: [],
});

/** Returns the position of the edit that created a record. */
export const createdAt = ({ born, firstBorn }: { born: number; firstBorn?: number }): number =>
  Math.floor((firstBorn || born) / MAX_OPS);

type WithCells<T> = { cells: readonly T[] } | undefined;

/** Returns the last cell of a slot that no lens touches. */
export function lastCell<T extends SlotValue>(record: WithCells<T>, slot: Slot): T | undefined {
  const cells = record?.cells ?? [];
  for (let i = cells.length; i-- > 0;) if (cells[i].slot === slot) return cells[i];
  return undefined;
}

/** Returns the text in a slot that no lens touches, such as a link, or "". */
export const text = (record: WithCells<SlotValue>, slot: Slot) =>
  (lastCell(record, slot)?.value as string | null) ?? "";

/** Reports whether a record itself is deleted, whatever has become of its ancestors. */
export const isDeleted = (record: WithCells<SlotValue>) =>
  lastCell(record, DELETED)?.value === true;

/** The records of one space. */
export interface Source {
  record(table: Slot, id: string): StoredRecord | undefined;
  /** The records of a table whose link slot holds a parent, in any order, and perhaps others too. */
  children(table: Slot, link: Slot, parent: string): Child[];
  /** Returns what `entriesOf` would, if the source has a quicker way. The caller must not change it. */
  entries?(list: string, parent: string): readonly ListEntry[];
}

export interface Child {
  id: string;
  record: StoredRecord;
}

export interface ListEntry extends Child {
  /** Its position, or "" if nobody has placed it. */
  placed: string;
}

export const NO_RECORDS: Source = { record: () => undefined, children: () => [] };

/** A value that an op replaced without having seen it, or a figure of a sum that is in doubt. */
export const OVERWRITE = 0;
/** Work that a delete, or the removal of an item, hides although neither had seen the other. */
export const HIDDEN = 1;
/** A guess at an item that could matter. Its sides have no values. */
export const GUESS = 2;
/** A change to an item that the record does not have. */
export const STRAY = 3;
/** A change to which items a plain array has, or to their order, that a later one undid. */
export const RELISTED = 4;

/** A doubt that stays open until somebody settles it. It holds values of its own record only. */
export interface Conflict {
  /** One that this SDK does not know is shown as an overwrite. */
  kind: number;
  /** The hidden id of the item that it is about, or "". */
  item: string;
  lost: Side;
  won: Side;
  /** The descendant on which the lost op was, if a delete hides work below the record. */
  below?: Key;
  /** The hidden work was rejected by release 0.1, and has not been applied. */
  unapplied?: boolean;
  /** The record to which the item of a stray had moved, with its home. */
  leftFor?: Address;
  /** In a notice, somebody else has kept the winner. Without it, the conflict is open in another space. */
  settled?: boolean;
  /** The leader's summary of where the sides differ, which a settlement sends back. */
  digest?: number;
}

/** One of the two ops of a conflict. */
export interface Side {
  stamp: Stamp;
  /** Read after the record's cells, they show it as this side would have it. An array has only the conflict's item. */
  sets: SlotValue[];
  /** It has values which are not given. */
  omitted?: boolean;
}

export const idOfConflict = ({ kind, lost, won, item }: Conflict): ConflictId => ({
  kind,
  lost: lost.stamp.op,
  won: won.stamp.op,
  item,
});

export const nameOfConflict = ({ kind, lost, won, item }: ConflictId) =>
  `${kind} ${nameOfOp(lost)} ${nameOfOp(won)} ${item}`;

export type Fields = { [name: string]: Value };

/** A cell in its writer's own words. */
export interface Write extends Omit<Stamp, "epoch" | "op"> {
  field: string;
  value: Value;
}

/** A field on the way to which a lens failed, and the cells that it depends on, in log order. */
export interface Untranslated {
  field: string;
  written: Write[];
}

/** A record as one version sees it, and what a later save of it needs to know. */
export interface View {
  id: string;
  fields: Fields;
  untranslated: Untranslated[];
  /** The required fields that have no value and show their type's zero, each with whether that hides another version's value. */
  standIns?: Map<Slot, boolean>;
  /** The values of the fields that have items, with their hidden ids. */
  withIds?: Map<Slot, Value>;
  /** For each of its shape's lists, the entries on show. */
  lists?: View[][];
  /** In a list, the entry's position, or "" if nobody has placed it. */
  placed?: string;
  /** These three are the record's. */
  born: number;
  firstBorn?: number;
  basis?: object;
}

/**
 * Returns the position of an entry that nobody has placed. It has a fixed width, so such entries stand
 * in log order, and it is a fractional index, so others can be placed around it.
 */
export function bornKey(born: number): string {
  let key = "";
  while (key.length < 9) {
    const digit = born % BASE_62_DIGITS.length;
    key = BASE_62_DIGITS[digit] + key;
    born = (born - digit) / BASE_62_DIGITS.length;
  }
  return "i" + key; // in a fractional index, "i" announces nine digits
}
