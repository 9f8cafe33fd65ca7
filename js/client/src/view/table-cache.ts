// What a space's view remembers of one stored table, and of one collection or list.

import type { Slot, View } from "../lens/index.js";
import type { Look } from "../replica/replica.js";
import type { Table } from "../store/table.js";
import type { Columns } from "./columns.js";
import { Entries } from "./entries.js";
import type { Links } from "./links.js";
import type { Dated } from "./opening.js";

/** A record with its lists, as the app is given it. */
export interface Document extends Dated {
  /** The name of its collection. */
  collection: string;
}

/** Hears which documents of a collection may have changed. Without an id, any of them may have. */
export type Observer = (id?: string) => void;

export class TableCache {
  /** With the pending ops on top. It has every record that hides or reveals another's document. */
  readonly records = new Map<string, Look>();
  /** Records that have changed since they were cached. */
  readonly dirty = new Set<string>();
  /** For each reference by which children have been asked for, the records that may hold each id. */
  readonly referrers = new Map<Slot, Map<string, Set<string>>>();
  /** The key of the last chunk whose records have been taken as changed. */
  lastChunk: string;

  /** `stored` has the server's cells. */
  constructor(public stored: Table) {
    this.lastChunk = stored.lastKey;
  }
}

export class ShapeCache {
  readonly documents = new Map<string, { view?: Document; deleted?: View; stale: boolean }>();
  readonly observers = new Set<Observer>();
  /** For each entry of a list that has been read, the parent for which it was. */
  readonly readFor = new Map<string, string>();
  readonly entries = new Entries();
  /** These two are built on first use. */
  columns?: Columns;
  links?: Links;
}
