// Ops, cells and records, and what a reader gets from them.

import type { Slot, Value } from "./catalog.js";

export const CREATE = 1;
export const UPDATE = 2;
export const DELETE = 3;
export const RESTORE = 4;
export type OpKind = typeof CREATE | typeof UPDATE | typeof DELETE | typeof RESTORE;

/** How many ops one edit may have. */
export const MAX_OPS = 4096;
/** How long an id may be, in bytes of UTF-8. */
export const MAX_ID_BYTES = 256;

/** The few grounds on which an edit may be rejected. A lens is never one. */
export type Code =
  "invalid" | "record_missing" | "record_deleted" | "forbidden" | "too_large" | "overtaken";

/** A write to one slot. Views share its value, so nobody may change it. */
export interface SlotValue {
  slot: Slot;
  value: Value;
}

/** One change to one record. An edit is an atomic list of them. */
export interface Op {
  kind: OpKind;
  table: Slot;
  id: string;
  /** In ascending order of slot; empty for a delete or a restore. */
  sets: SlotValue[];
}

/** Says which edit made a write. */
export interface Stamp {
  /** Of the edit in its space's log, from 1. */
  position: number;
  version: number;
  author: string;
}

/** One slot's value as some edit wrote it. */
export interface Cell extends Stamp, SlotValue {}

/** The cells that still matter, in log order. A list item is a record too. */
export interface StoredRecord {
  /** The position of its create times MAX_OPS, plus that op's index; 0 until it is created. */
  born: number;
  deleted: boolean;
  cells: Cell[];
}

/** Records that `won` overwrote all or part of `lost`, which its author had not seen. */
export interface Conflict {
  table: Slot;
  id: string;
  lost: Cell;
  won: Cell;
}

/** A cell in its writer's own words. */
export interface Write extends Stamp {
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

/** One write of a conflict. `set` is what the contested fields would read if it were made now. */
export interface ConflictSide extends Write {
  set: Fields;
}

/** A conflict as some version sees it. `fields` are the reader's that both writes set. */
export interface NamedConflict {
  collection: string;
  id: string;
  fields: string[];
  lost: ConflictSide;
  won: ConflictSide;
}

/** Returns the text last written to a slot that no lens touches, such as a link, or "". */
export function text(record: StoredRecord | undefined, slot: Slot): string {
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
