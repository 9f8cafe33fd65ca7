// One space as the app sees it: the server's cells, then the device's own edits, through one shape.
//
// Everything here is a cache, filled when it is read. A change to a record drops the documents that
// show it (its own, those of the parents whose lists hold it, and those of children that it hides
// or reveals) and tells the queries which they were. A document that comes out the same keeps its
// identity, so a pending edit that turns into the server's cells makes nothing render.
//
// Most records are only ever shown. Their cells are decoded to make the document and then dropped,
// since keeping them too would slow a first query, and take a third of its memory.

import { entry, equal, freeze } from "../data.js";
import { text } from "../lens/index.js";
import type { Child, Op, Shape, Slot, Source, StoredRecord, View } from "../lens/index.js";
import { device, records } from "../store/layout.js";
import type { Lenses } from "../store/lenses.js";
import type { Rows } from "../store/rows.js";
import { decodeRecord, decodeText } from "../wire/bodies.js";
import { Links } from "./links.js";

/** The device's own edits take positions from here up, beyond the end of any real log. */
export const FIRST_PENDING_POSITION = 2 ** 40;

/** One edit that the server's cells do not hold yet. */
export interface Layer {
  readonly version: number;
  readonly position: number;
  readonly ops: Op[];
}

/** Hears which documents of a table may have changed. Without an id, any of them may have. */
export type Observer = (id?: string) => void;

class TableCache {
  /** The layers that write to each record, oldest first, with the indexes of their ops. */
  readonly layers = new Map<string, Map<Layer, number[]>>();
  /** With the layers applied. It has every record that hides or reveals another's document. */
  readonly records = new Map<string, StoredRecord>();
  /** Records that have changed since they were cached. */
  readonly dirty = new Set<string>();
  readonly documents = new Map<string, { view: View | undefined; stale: boolean }>();
  /** Built on first use. */
  links?: Links;
  readonly observers = new Set<Observer>();

  /** `stored` has the server's cells, as record bodies by id. */
  constructor(readonly stored: ReadonlyMap<string, Uint8Array>) {}
}

export class SpaceView implements Source {
  private readonly tables = new Map<Slot, TableCache>();
  private nextPosition = FIRST_PENDING_POSITION;

  constructor(
    readonly name: string,
    private readonly rows: Rows,
    public lenses: Lenses,
  ) {}

  shape(table: Slot): Shape | undefined {
    return this.lenses.reader.shape(this.lenses.version, table);
  }

  record(table: Slot, id: string): StoredRecord {
    const cached = this.table(table).records;
    let record = cached.get(id);
    if (!record) cached.set(id, (record = this.merge(table, id)));
    return record;
  }

  children(table: Slot, link: Slot, parent: string): Child[] {
    return this.childIds(table, link, parent).map((id) => ({ id, record: this.peek(table, id) }));
  }

  childIds(table: Slot, link: Slot, parent: string): string[] {
    return (this.table(table).links ??= this.index(table, link)).children(parent);
  }

  /** Includes those of records that are hidden. */
  ids(table: Slot): string[] {
    const { stored, layers } = this.table(table);
    return [...stored.keys()].concat([...layers.keys()].filter((id) => !stored.has(id)));
  }

  document(table: Slot, id: string): View | undefined {
    const { documents } = this.table(table);
    const cached = documents.get(id);
    if (cached && !cached.stale) return cached.view;
    const view = this.lenses.reader.document(this.shape(table)!, id, this.peek(table, id), this);
    if (view) {
      const before = cached?.view?.fields;
      view.fields = before && equal(before, view.fields) ? before : freeze(view.fields);
    }
    documents.set(id, { view, stale: false });
    return view;
  }

  /** Returns a way to stop. */
  observe(table: Slot, observer: Observer): () => void {
    this.table(table).observers.add(observer);
    return () => void this.table(table).observers.delete(observer);
  }

  /** Puts an edit on top of all others. */
  addLayer(version: number, ops: readonly Op[]): Layer {
    const layer = { version, position: this.nextPosition++, ops: [] };
    this.extend(layer, ops);
    return layer;
  }

  /** Adds ops to the top layer. Cached records are brought forward, not folded again. */
  extend(layer: Layer, ops: readonly Op[]): void {
    for (const op of ops) {
      const cache = this.table(op.table);
      const index = layer.ops.push(op) - 1;
      const layers = entry(cache.layers, op.id, () => new Map());
      entry(layers, layer, () => []).push(index);
      const before = cache.dirty.has(op.id) ? undefined : cache.records.get(op.id);
      if (before) {
        const after = { ...before, cells: [...before.cells] };
        this.apply(after, layer, index);
        this.replace(op.table, op.id, after);
      } else {
        cache.dirty.add(op.id);
      }
    }
  }

  removeLayer(layer: Layer): void {
    for (const { table, id } of layer.ops) {
      const { layers, dirty } = this.table(table);
      layers.get(id)?.delete(layer);
      if (layers.get(id)?.size === 0) layers.delete(id);
      dirty.add(id);
    }
  }

  /** Says that the server's cells of a record have changed. */
  invalidate(table: Slot, id: string): void {
    this.table(table).dirty.add(id);
  }

  setLenses(lenses: Lenses): void {
    this.lenses = lenses;
    for (const cache of this.tables.values()) {
      cache.records.clear();
      cache.dirty.clear();
      cache.links = undefined;
      for (const document of cache.documents.values()) document.stale = true;
      for (const observer of cache.observers) observer();
    }
  }

  /** Takes in what has been invalidated. It must come between any change and the next read. */
  refresh(): void {
    for (const [table, cache] of this.tables) {
      for (const id of cache.dirty) {
        const cached = cache.records.has(id) || cache.documents.has(id);
        const inUse = cached || cache.links || cache.observers.size > 0;
        if (inUse) this.replace(table, id, this.merge(table, id));
      }
      cache.dirty.clear();
    }
  }

  private table(table: Slot): TableCache {
    let cache = this.tables.get(table);
    if (!cache) {
      cache = new TableCache(this.rows.follow(records(this.name, table)));
      this.tables.set(table, cache);
    }
    return cache;
  }

  /** Returns a record without caching it. */
  private peek(table: Slot, id: string): StoredRecord {
    return this.table(table).records.get(id) ?? this.merge(table, id);
  }

  /** Reads each link straight from the server's bytes, and then corrects those that were edited. */
  private index(table: Slot, link: Slot): Links {
    const { stored, layers } = this.table(table);
    const links = new Links();
    const foreign = link >= this.lenses.firstForeignSlot;
    stored.forEach((body, id) => links.set(id, foreign ? "" : decodeText(body, link)));
    for (const id of layers.keys()) links.set(id, text(this.peek(table, id), link));
    return links;
  }

  private merge(table: Slot, id: string): StoredRecord {
    const { stored, layers } = this.table(table);
    const limit = this.lenses.firstForeignSlot;
    const record = decodeRecord(table < limit ? stored.get(id) : undefined);
    if (limit < Infinity) record.cells = record.cells.filter((cell) => cell.slot < limit);
    layers.get(id)?.forEach((indexes, layer) => {
      for (const index of indexes) this.apply(record, layer, index);
    });
    return record;
  }

  private apply(record: StoredRecord, { ops, position, version }: Layer, index: number): void {
    const stamp = { position, version, author: device(this.rows).author };
    this.lenses.reader.apply(record, ops[index], index, stamp);
  }

  private replace(table: Slot, id: string, after: StoredRecord): void {
    const cache = this.table(table);
    const before = cache.records.get(id);
    cache.records.set(id, after);
    const shape = this.shape(table);
    if (!shape) return;
    const [from, to] = [before, after].map((r) => (shape.link ? text(r, shape.link.slot) : ""));
    const shownIn = cache.links?.parent(id);
    cache.links?.set(id, to);
    this.expire(shape, id);
    if (shape.list && shownIn && shownIn !== to) this.expire(shape.parent!, shownIn);
    // If it was not cached, no child's document can have depended on it.
    const moved = from !== to || !before?.born !== !after.born || before?.deleted !== after.deleted;
    if (before && moved) this.expireChildren(shape, id);
  }

  /** Drops the document that shows a record. */
  private expire(shape: Shape, id: string): void {
    if (shape.list) {
      return this.expire(shape.parent!, text(this.record(shape.slot, id), shape.link!.slot));
    }
    const cache = this.table(shape.slot);
    const document = cache.documents.get(id);
    if (document) document.stale = true;
    for (const observer of cache.observers) observer(id);
  }

  private expireChildren(parent: Shape, id: string): void {
    for (const shape of this.lenses.reader.shapes(this.lenses.version)) {
      if (shape.parent !== parent) continue;
      for (const child of this.childIds(shape.slot, shape.link!.slot, id)) {
        if (!shape.list) this.expire(shape, child);
        this.expireChildren(shape, child);
      }
    }
  }
}
