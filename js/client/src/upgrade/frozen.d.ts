// What release 0.1 stored, and as much of its reader as the conversion uses.

import type { Diff, Entry, Key, Slot, SlotValue, Value, Version } from "../lens/index.js";
import type { Readable } from "../store/buckets.js";

export interface Stamp {
  position: number;
  version: number;
  subject: string;
  author: string;
  /** It is 0 for an HTTP writer. */
  launch: number;
  seq: number;
  time: number;
}

export interface Write extends SlotValue {
  base?: Diff;
  /** The indexes of items that a retry adds, and that are in its base too, since a later edit may have brought them along. */
  leftOut?: [index: number, changed: string[]][];
}

export interface Cell extends Stamp, Write {
  omitted?: boolean;
  /** It is set if the cell is merged with earlier ones whenever it is read. */
  contested?: unknown;
}

export interface StoredRecord {
  born: number;
  arrived?: number;
  deleted: boolean;
  deletion?: Stamp;
  cells: Cell[];
}

export interface Op extends Key {
  /** From 1: a create, an update, a delete or a restore. */
  kind: number;
  sets: Write[];
  /** The device's edits that it was made on top of. An entry whose number is 0 is the ticket of a retry. */
  follows?: [launch: number, seq: number, shown: boolean][];
  /** Under the key 0 is the identity of its record. */
  meant?: [key: number, identity: number, isNew: boolean][];
}

/** One that is queued, rejected or applied. */
export interface Edit {
  space: string;
  user: string;
  unnamed?: string;
  author?: string;
  version: number;
  fingerprint: string;
  time: number;
  seen: number;
  ops: Op[];
  /** A rejected edit has these two as its `number`. They are 0 in one that a restore has lost. */
  launch?: number;
  seq?: number;
  number?: [launch: number, seq: number];
  /** It has been applied, at or before this position. */
  through?: number;
  /** It has been applied after this position. */
  after?: number;
  /** The device's count of restores when the cluster was last known to hold it. */
  restores?: number;
  /** Either says that the stored records hold it already. */
  absorbed?: boolean;
  inFormer?: boolean;
  aside?: "unpublished" | "restored";
  /** Its `leftOut` items are only presumed to have been brought along. */
  waits?: boolean;
  /** Names its records that have left its space. */
  gone?: string[];
  /** The indexes of its ops on erased records. */
  erased?: number[];
  read?: { cursor: number; time?: number };
  code?: string;
  reason?: string;
}

export interface Conflict extends Key {
  /** From 0: an overwrite, hidden work, rejected work, a delete that may hide work, or a chain of overwrites. */
  kind: number;
  lost: Cell;
  won: Cell;
  work?: Op[];
}

export interface StoredConflict extends Conflict {
  space: string;
  dismissed?: string[];
  arrival?: number;
}

export interface Source {
  record(table: Slot, id: string): StoredRecord | undefined;
  children(table: Slot, link: Slot, parent: string): { id: string; record: StoredRecord }[];
}

export const CROSSING: unique symbol;

export interface State {
  value: Value;
  untranslated: boolean;
  /** The lens that failed, and its inputs. */
  [CROSSING]?: [{ from: SlotNode[]; to: SlotNode[] }, State[]];
}

export interface SlotNode extends State {
  slot: Slot;
}

type Nodes = ReadonlyMap<Slot, SlotNode>;

export class Catalog {
  constructor(entries: Entry[]);
  eras: unknown;
}

export class Translator {
  constructor(versions: Iterable<Version>, eras: unknown);
  nodes: Nodes;
  deletions: { orders: Set<Slot>; burials(conflict: Conflict, source: Source): Conflict[] };
  translateConflict(cells: Cell[], conflict: Conflict, version: number): object | undefined;
}

export class ChainedReader {
  constructor(translator: Translator);
  losses(rows: Readable, key: string, row: StoredConflict): Conflict[];
}

export class Chunk {
  static read(key: string, stored: object): Chunk | undefined;
  table: Slot;
  count: number;
  id(row: number): string | undefined;
  body(row: number): Uint8Array;
}

export class Copy {
  constructor(rows: Readable, space: string, onDamage: () => void);
  chunks: Chunk[];
  table(slot: Slot): {
    chunks: Map<Chunk, number>;
    current(chunk: Chunk): [id: string, body: Uint8Array][];
  };
}

export function decodeRecord(body: Uint8Array): StoredRecord;
export function fold(nodes: Nodes, shown: { node: SlotNode }[], cells: readonly Write[]): void;
export function prune(nodes: Nodes, cells: Write[]): void;
export function identify(args: [list: Value]): { id: string }[];
export function identityOf(space: string, record: StoredRecord): number;
export function keeping(t: Translator, cells: Cell[], c: Conflict, side: "lost" | "won"): Write[];
export function lastingName(conflict: Conflict, orders: Set<Slot>): string;
export function partOf(conflict: Conflict): string;
