// One space as the app sees it: the server's cells, then the device's own edits, through one version.
//
// Everything here is a cache, filled when it is read. A change to a record drops the documents that
// show it (its own, those of the parents whose lists hold it, and those of children that it hides
// or reveals) and tells the queries which they were. A document that comes out the same keeps its
// identity, so a pending edit that turns into the server's cells makes nothing render.
//
// Most records are never shown: a query finds its few in the index (columns.ts). Of those that are,
// the cells are decoded to make the document and then dropped.

import { entry, equal, freeze, valueAt } from "../data.js";
import { presumed } from "../edit/brought.js";
import { uncreatedMark } from "../edit/heard.js";
import { MAX_ANCESTORS } from "../lens/family.js";
import { atCursor, CREATE, MAX_OPS, meant, NOBODY, PURGE, readBefore } from "../lens/index.js";
import { SEQ_SPAN, text, UPDATE, visible, writersOf } from "../lens/index.js";
import {
  began,
  isCrowded,
  isNewcomer,
  mayBeRemade,
  reached,
  repeated,
  takesCreate,
} from "../lens/index.js";
import type { Child, Fields, Op, Shape, ShapeField, Slot, Source } from "../lens/index.js";
import type { Cell, Stamp, StoredRecord, View } from "../lens/index.js";
import type { Chunk } from "../store/chunk.js";
import { isTombstone } from "../store/erase.js";
import { cursorOf, device, FORMER, FORMER_CURSOR, SPACES, RESTORED } from "../store/layout.js";
import { DOWNLOADED } from "../store/layout.js";
import type { Lenses } from "../store/lenses.js";
import type { Rows } from "../store/rows.js";
import { Table } from "../store/table.js";
import { hadNamesake } from "../store/vacated.js";
import { identityOf, isRecord, parentsIn } from "../sync/arrivals.js";
import { decodeHead } from "../wire/bodies.js";
import type { Key } from "../wire/pages.js";
import { Columns, SHOWN } from "./columns.js";
import { Composed } from "./composed.js";
import { Links } from "./links.js";
import { relocate } from "./moved-items.js";
import type { Row } from "./query.js";
import { Readers } from "./readers.js";
import type { Result } from "./result.js";
import { seenOf } from "./sight.js";

/** The device's own edits take positions from here up, beyond the end of any real log. */
export const FIRST_PENDING_POSITION = 2 ** 40;

/**
 * When more records than this arrive at once, it is quicker to run every query again, unless they are
 * few beside the documents that would all have to be made again.
 */
const MAX_TRACKED_CHANGES = 512;

const NO_RECORDS = new Table();

/** Reports whether a record exists, and not only by a pending create. */
export const isLogged = ({ born }: StoredRecord) =>
  born > 0 && born < FIRST_PENDING_POSITION * MAX_OPS;

/**
 * Which record a document is of. An identity that was made from a position holds only in one history of the log, since after
 * a restore the same record may be created again. Any other holds for as long as the device has the same cluster.
 * The last two are as in an op: whether only a pending create had made the record, and how far the device had read, unless it was a newcomer.
 */
type Provenance = readonly [
  table: Slot,
  era: number,
  identity: number,
  isNew: boolean,
  read: number,
];

/** By the fields of a document. */
const provenances = new WeakMap<object, Provenance>();

/** How many records and documents are remembered for an id that has changed hands. */
const MAX_KEPT = 64;

/** One edit that the server's cells do not hold yet. */
export interface Layer {
  readonly version: number;
  readonly position: number;
  /** Its ops are to change, once the edits before it have been decided. */
  readonly waits?: boolean;
  /** The last position of the log that its author had seen. */
  seen: number;
  /** Names some of the writes that its author had seen (sight.ts). */
  readonly saw?: readonly string[];
  readonly ops: Op[];
  /** Names those of its records that have left the space. */
  gone?: readonly string[];
  /** The identities of those, if they are known. */
  identities?: readonly number[];
  /** Some of its records may have moved to another space. */
  moving?: boolean;
  /** The identities of the rejected creates that its ops name. */
  unmade?: readonly number[];
}

/** Hears which documents of a collection may have changed. Without an id, any of them may have. */
export type Observer = (id?: string) => void;

/** What is known of one stored table. */
class TableCache {
  /** The layers that write to each record, oldest first, with the indexes of their ops. */
  readonly layers = new Map<string, Map<Layer, number[]>>();
  /** For each record to which an item has moved, the changes to it that an op of a layer makes from another. */
  readonly visits = new Map<string, [layer: Layer, index: number, Op][]>();
  /** With the layers applied. It has every record that hides or reveals another's document. */
  readonly records = new Map<string, StoredRecord>();
  /** Records that have changed since they were cached. */
  readonly dirty = new Set<string>();
  /** For each reference by which children have been asked for, the records that may hold each id. */
  readonly referrers = new Map<Slot, Map<string, Set<string>>>();
  /** The records whose pending edits depend on other records, as when they show a formula's value. */
  readonly grounded = new Set<string>();
  /** The key of the last chunk whose records have been taken as changed. */
  lastChunk: string;

  /** `stored` has the server's cells. */
  constructor(public stored: Table) {
    this.lastChunk = stored.lastKey;
  }
}

/** What is known of one collection or list. */
class ShapeCache {
  readonly documents = new Map<string, { view?: View; deleted?: View; stale: boolean }>();
  /** For each id whose record has gone after it was read, the records that have gone, and the documents since. */
  readonly reused = new Map<string, { former: Provenance[]; shown: Fields[] }>();
  readonly observers = new Set<Observer>();
  /** For each item of a list that has been read, the parent for which it was. */
  readonly readFor = new Map<string, string>();
  /** These two are built on first use. */
  columns?: Columns;
  links?: Links;
}

export class SpaceView implements Source {
  /** The results that the app is watching. */
  readonly live = new Set<Result>();

  private readonly tables = new Map<Slot, TableCache>();
  private readonly caches = new Map<string, ShapeCache>();
  private readonly composites = new Map<string, Composed>();
  private readonly readers = new Readers();
  private nextPosition = FIRST_PENDING_POSITION;
  private behindStore = false;
  /** The layers that hide records which have moved here. */
  private readonly withholding = new Set<Layer>();
  /** The layers that write arrays whose items can move, oldest first. */
  private readonly itemLayers = new Set<Layer>();
  /** What is left of each op from which moved items have been taken (moved-items.ts). */
  private readonly relocated = new Map<Op, Op>();
  private itemsMayHaveMoved = false;
  /** The user may not read the space, so only their own edits are shown. */
  private hidden = false;

  constructor(
    readonly name: string,
    readonly rows: Rows,
    public lenses: Lenses,
  ) {}

  /** Returns a table, by its slot or by its name, as the app's version sees it. */
  shape(table: Slot | string): Shape | undefined {
    return this.lenses.reader.shape(this.lenses.version, table);
  }

  record(table: Slot, id: string): StoredRecord {
    const cached = this.table(table).records;
    let record = cached.get(id);
    if (!record) cached.set(id, (record = this.merge(table, id)));
    return record;
  }

  /** Returns the layers that write to a record, oldest first, with the indexes of their ops. */
  layersOf(table: Slot, id: string): ReadonlyMap<Layer, readonly number[]> | undefined {
    return this.table(table).layers.get(id);
  }

  /** With `orStored`, it has those too that a pending edit has taken elsewhere. */
  children(table: Slot, link: Slot, parent: string, orStored = false): Child[] {
    const shapes = this.shapes.filter((each) => each.slot === table && each.link?.slot === link);
    const ids = shapes[0] ? this.childIds(shapes[0], parent) : this.referrers(table, link, parent);
    const children: Child[] = [];
    for (const id of ids) {
      const record = this.peek(table, id);
      if (text(record, link) !== parent) {
        if (orStored && text(this.merge(table, id, 0), link) === parent)
          children.push({ id, record });
        continue;
      }
      for (const shape of shapes) this.cache(shape).readFor.set(id, parent);
      if (!isLogged(record) && this.isBelowNamesake(table, id, record, this)) continue;
      children.push({ id, record });
    }
    return children;
  }

  /** It may have other records too. */
  childIds(shape: Shape, parent: string): string[] {
    const cache = this.cache(shape);
    if (!cache.links) {
      const { stored, layers } = this.table(shape.slot);
      cache.links = new Links(this.columns(shape));
      cache.links.follow(stored);
      for (const id of layers.keys()) {
        cache.links.addEdited(id, text(this.record(shape.slot, id), shape.link!.slot));
      }
    }
    return cache.links.children(parent);
  }

  /** Includes those of records that are hidden. */
  ids(table: Slot): Set<string> {
    const { stored, layers } = this.table(table);
    const ids = new Set(layers.keys());
    for (const chunk of stored.chunks.keys()) for (const [id] of stored.current(chunk)) ids.add(id);
    return ids;
  }

  /**
   * Visits the indexed values of each record that a collection shows, in one array that it reuses.
   * It leaves out, and returns, the records of which the index may be wrong.
   */
  scan(shape: Shape, paths: readonly string[], visit: (row: Row) => unknown): Set<string> {
    const { stored } = this.table(shape.slot);
    const doubtful = this.doubtful(shape);
    const skipped = new Map<Chunk, Uint8Array>();
    for (const id of doubtful) {
      const found = stored.find(id);
      if (found) entry(skipped, found.chunk, () => found.chunk.replaced.slice())[found.row] = 1;
    }
    const index = this.columns(shape);
    for (const path of paths) index.queried.add(path);
    const row: Row = [];
    for (const chunk of stored.chunks.keys()) {
      const skip = skipped.get(chunk) ?? chunk.replaced;
      const shown = index.get(chunk, SHOWN);
      const columns = paths.map((path) => index.get(chunk, path));
      for (let i = 0; i < chunk.count; i++) {
        if (skip[i] || !shown[i]) continue;
        for (let j = 0; j < columns.length; j++) row[j] = columns[j][i];
        visit(row);
      }
    }
    return doubtful;
  }

  /** Returns the records of a composite by id, or those that are deleted. */
  composed(shape: Shape, deleted?: boolean) {
    const composite = entry(this.composites, shape.name, () => new Composed(this));
    return deleted ? composite.readDeleted(shape) : composite.read(shape);
  }

  document(shape: Shape, id: string): View | undefined {
    if (shape.sources) return this.composed(shape).get(id)?.view;
    const { documents, reused } = this.cache(shape);
    const cached = documents.get(id);
    if (cached && !cached.stale) return cached.view;
    // A shape of earlier lenses would not fail by itself, but read every field as null.
    if (!this.shapes.includes(shape)) throw new Error(`the shape of ${shape.name} is out of date`);
    const source = shape.readsOthers ? this.readers.watching(this, shape, id) : this;
    const record = this.peek(shape.slot, id);
    const view =
      this.hasGoneWithParent(shape, id, source) || this.isBelowWithheld(shape, record, source)
        ? undefined
        : this.lenses.reader.document(shape, id, record, source);
    const [before, holder] = [cached?.view?.fields, this.holderOf(shape.slot, id, record)];
    const was = before && provenances.get(before);
    const isAnother = this.isNamesake(was, shape, holder);
    if (isAnother)
      reused.set(id, {
        former: [was!, ...(reused.get(id)?.former ?? [])].slice(0, MAX_KEPT),
        shown: [],
      });
    if (view) {
      view.fields = !isAnother && equal(before, view.fields) ? before! : freeze(view.fields);
      const identity = identityOf(this.name, holder);
      const { cursor = 0 } =
        this.rows.get(this.rows.get(FORMER, this.name) ? FORMER_CURSOR : SPACES, this.name) ?? {};
      const [era, read] = [this.eraOf(identity), isNewcomer(holder) ? 0 : cursor];
      provenances.set(view.fields, [shape.slot, era, identity, !isLogged(holder), read]);
      const shown = reused.get(id)?.shown;
      if (shown && shown[0] !== view.fields)
        shown.length = Math.min(shown.unshift(view.fields), MAX_KEPT);
    }
    documents.set(id, { view, stale: false });
    return view;
  }

  /**
   * Reports whether what a form showed may be of another record than the one that has its id now, and has just been read.
   * A copy of a document has only its values. If the id has changed hands, those must be ones that this record has shown.
   * If it did so before this launch had read it, they must not be ones that this record `cannotHaveShown`.
   */
  isOfAnother(
    document: object,
    shape: Shape,
    id: string,
    cannotHaveShown: (field: ShapeField, value: unknown) => boolean,
  ): boolean {
    const holder = this.holderOf(shape.slot, id);
    const known = this.isNamesake(provenances.get(document), shape, holder);
    if (known !== undefined) return known;
    const { former = [], shown = [] } = this.cache(shape).reused.get(id) ?? {};
    const wasRead = former.some((each) => this.isNamesake(each, shape, holder));
    const isNoted =
      shape.source?.kind !== "entity" &&
      hadNamesake(this.rows, this.name, { table: shape.slot, id }, holder);
    return (
      (wasRead || isNoted) &&
      shape.fields.some((field) => {
        const value = valueAt(document, field.keys);
        if (value === undefined || shown.some((each) => equal(value, valueAt(each, field.keys))))
          return false;
        return wasRead || cannotHaveShown(field, value);
      })
    );
  }

  /** Returns the record that has an id, even if it is withheld. One that has no identity yet counts as missing. */
  private holderOf(table: Slot, id: string, record = this.peek(table, id)): StoredRecord {
    return record.origin || isLogged(record)
      ? record
      : decodeHead(this.table(table).stored.get(id));
  }

  private eraOf(identity: number): number {
    const { cluster, restores } = device(this.rows);
    return identity < SEQ_SPAN ? cluster : restores - Number(!!this.rows.get(FORMER, this.name));
  }

  /** Reports whether a record is another than a document was of. It returns nothing if there is no telling. */
  private isNamesake(was: Provenance | undefined, { slot }: Shape, record: StoredRecord) {
    const [table, era, identity, isNew, read] = was ?? [];
    if (!identity || table !== slot || era !== this.eraOf(identity)) return undefined;
    const mayBe = isNew ? isCrowded(record) : record.remade! <= read! && !record.arrived;
    return !mayBe && !isRecord(this.name, record, identity);
  }

  /** Reports whether the record that has an id under a layer may be one that was on show. */
  isUnder({ position }: Layer, { table, id }: Key, shown: StoredRecord): boolean {
    const record = this.merge(table, id, position);
    return (
      isRecord(this.name, record, identityOf(this.name, shown)) ||
      (!isLogged(shown) && isCrowded(record))
    );
  }

  /** Reports whether the server has made a record below one that the device withholds, since that arrived. */
  isBelowWithheld(shape: Shape, record: StoredRecord, source: Source = this): boolean {
    if (this.withholding.size === 0 || record.born >= FIRST_PENDING_POSITION * MAX_OPS)
      return false;
    const queue = [{ shape, below: record }];
    for (const { shape, below } of queue) {
      for (const { slot, to } of shape.ties) {
        const id = text(below, slot);
        const parent = id && source.record(to.slot, id);
        if (this.isWithheld(to.slot, id)) {
          if (this.lenses.decode(this.table(to.slot).stored.get(id)).born < record.born)
            return true;
        } else if (parent && queue.length < MAX_ANCESTORS) queue.push({ shape: to, below: parent });
      }
    }
    return false;
  }

  private isWithheld(table: Slot, id: string): boolean {
    return [...(this.layersOf(table, id)?.keys() ?? [])].some((each) => this.withholding.has(each));
  }

  /** Returns nothing unless the record, or one of its ancestors, is deleted. */
  deletedDocument(shape: Shape, id: string): View | undefined {
    if (shape.sources) return this.composed(shape, true).get(id)?.view;
    if (this.document(shape, id) || isTombstone(this.peek(shape.slot, id))) return undefined;
    const cached = this.cache(shape).documents.get(id)!;
    cached.deleted ??= this.lenses.reader.deletedDocument(
      shape,
      id,
      this.peek(shape.slot, id),
      shape.readsOthers ? this.readers.watching(this, shape, id) : this,
    );
    freeze(cached.deleted?.fields);
    return cached.deleted;
  }

  /** Returns the ids of all the records that a collection does not show, and perhaps of others. */
  hiddenIds(shape: Shape): Set<string> {
    const ids = this.doubtful(shape);
    for (const id of this.unshown(shape)) ids.add(id);
    return ids;
  }

  /** Makes, one at each step, the documents that the device has edited, which every query reads. */
  *readEdited(): Iterator<void> {
    for (const { name, slot } of this.shapes.filter(({ list }) => !list)) {
      for (const id of this.table(slot).layers.keys()) {
        this.refresh();
        this.document(this.shape(name)!, id); // the lenses may have changed since the last step
        yield;
      }
    }
  }

  /** Reports whether to make a document of each of a collection's records would hold up the screen. */
  isLarge({ slot }: Shape): boolean {
    let count = 0;
    for (const current of this.stored(slot).chunks.values()) count += current;
    return count > MAX_TRACKED_CHANGES;
  }

  /** Reports whether a record's document is at hand. */
  isMade(shape: Shape, id: string): boolean {
    return !!shape.sources || this.cache(shape).documents.get(id)?.stale === false;
  }

  /** Reports whether none of a collection's records is damaged, so that each which the index lists has a document. */
  isSound({ slot }: Shape): boolean {
    return [...this.table(slot).stored.chunks.keys()].every((chunk) => chunk.isSound());
  }

  /** Returns the index of every collection and list. */
  allColumns(): Columns[] {
    return this.shapes.map((shape) => this.columns(shape));
  }

  /** Returns a way to stop. */
  observe(shape: Shape, observer: Observer): () => void {
    const { observers } = this.cache(shape);
    observers.add(observer);
    return () => void observers.delete(observer);
  }

  /** Puts an edit on top of all others. */
  addLayer(
    version: number,
    ops: readonly Op[],
    seen: number,
    { saw, gone, identities, waits }: Pick<Layer, "saw" | "gone" | "identities" | "waits"> = {},
  ): Layer {
    const position = this.nextPosition++;
    const layer = { version, position, seen, saw, gone, identities, waits, ops: [] };
    this.extend(layer, ops);
    if (ops[0]?.kind === PURGE) this.withholding.add(layer);
    return layer;
  }

  /** Adds ops to the top layer. Cached records are brought forward, not folded again. */
  extend(layer: Layer, ops: readonly Op[]): void {
    this.rows.deferred.finish();
    for (const op of ops) {
      const cache = this.table(op.table);
      const index = layer.ops.push(op) - 1;
      const layers = entry(cache.layers, op.id, () => new Map());
      entry(layers, layer, () => []).push(index);
      if (op.sets.some(({ slot, base }) => base && this.lenses.reader.rowsSlot(slot))) {
        this.itemLayers.add(layer);
        this.itemsMayHaveMoved ||= layer.seen < cursorOf(this.rows, this.name);
      }
      const before =
        this.behindStore || cache.dirty.has(op.id) ? undefined : cache.records.get(op.id);
      if (before) {
        const after = { ...before, cells: [...before.cells] };
        this.apply(after, layer, index);
        this.replace(op.table, op.id, after);
      } else {
        cache.dirty.add(op.id);
      }
    }
  }

  /** Says that some of a layer's records, or their parents, have left the space. */
  noteMoving(layer: Layer): void {
    layer.moving = true;
    for (const { table, id } of layer.ops) this.table(table).dirty.add(id);
  }

  removeLayer(layer: Layer): void {
    this.rows.deferred.finish();
    this.withholding.delete(layer);
    this.itemLayers.delete(layer);
    this.itemsMayHaveMoved ||= this.relocated.size > 0;
    for (const { table, id } of layer.ops) {
      const { layers, dirty } = this.table(table);
      layers.get(id)?.delete(layer);
      if (layers.get(id)?.size === 0) layers.delete(id);
      dirty.add(id);
    }
    this.doubtGrounded();
  }

  /** Says that the server's records may have changed, or whether the user may see them. */
  invalidate(hidden = this.hidden): void {
    [this.behindStore, this.hidden] = [true, hidden];
  }

  setLenses(lenses: Lenses): void {
    const sameViews = lenses.signature === this.lenses.signature;
    this.lenses = lenses;
    this.behindStore ||= !sameViews; // other tables may be foreign now
    for (const cache of this.caches.values()) {
      cache.links = undefined;
      if (sameViews) cache.columns?.setLenses(lenses);
      else cache.columns = undefined;
    }
    this.itemsMayHaveMoved = true;
    this.expireAll();
  }

  /** Takes in what has been invalidated. It must come between any change and the next read. */
  refresh(): void {
    this.itemsMayHaveMoved ||= this.behindStore;
    if (this.behindStore) this.followStore();
    if (this.itemsMayHaveMoved) this.followItems();
    for (const [table, cache] of this.tables) {
      if (cache.dirty.size === 0) continue;
      for (const id of cache.dirty) {
        if (this.inUse || cache.records.has(id)) this.replace(table, id, this.merge(table, id));
      }
      cache.dirty.clear();
    }
  }

  /** Reports whether anything has been read that a change could make wrong. */
  private get inUse(): boolean {
    for (const { documents, observers, links } of this.caches.values()) {
      if (documents.size > 0 || observers.size > 0 || links) return true;
    }
    return this.composites.size > 0;
  }

  private get shapes(): readonly Shape[] {
    return this.lenses.shapes;
  }

  private table(table: Slot): TableCache {
    let cache = this.tables.get(table);
    if (!cache) this.tables.set(table, (cache = new TableCache(this.stored(table))));
    return cache;
  }

  private stored(table: Slot): Table {
    return !this.hidden && table < this.lenses.firstForeignSlot
      ? this.rows.copy(this.name).table(table)
      : NO_RECORDS;
  }

  private cache({ name }: Shape): ShapeCache {
    return entry(this.caches, name, () => new ShapeCache());
  }

  private columns(shape: Shape): Columns {
    return (this.cache(shape).columns ??= new Columns(
      this.name,
      this.rows,
      this.lenses,
      shape.name,
    ));
  }

  /** Marks the records of new chunks as dirty, or else everything. */
  private followStore(): void {
    this.behindStore = false;
    this.doubtGrounded();
    let [tracked, limit] = [true, MAX_TRACKED_CHANGES];
    for (const { documents } of this.caches.values()) limit += documents.size / 8;
    for (const [table, cache] of this.tables) {
      const stored = this.stored(table);
      const added = stored.after(cache.lastChunk);
      const count = added.reduce((sum, chunk) => sum + chunk.count, 0);
      tracked &&= stored === cache.stored && count <= limit;
      [cache.stored, cache.lastChunk] = [stored, stored.lastKey];
      if (!tracked) continue;
      for (const chunk of added) for (const [id] of stored.current(chunk)) cache.dirty.add(id);
    }
    for (const shape of this.shapes) {
      this.caches.get(shape.name)?.links?.follow(this.table(shape.slot).stored);
    }
    if (!tracked) this.expireAll();
  }

  /** Returns a record as the server has it. */
  storedRecord(table: Slot, id: string): StoredRecord {
    return this.lenses.decode(this.table(table).stored.get(id));
  }

  /** Works out afresh which pending changes to items are to be shown in other records. */
  private followItems(): void {
    this.itemsMayHaveMoved = false;
    for (const { table, id } of this.relocated.keys()) this.table(table).dirty.add(id);
    this.relocated.clear();
    for (const { visits, dirty } of this.tables.values()) {
      for (const id of visits.keys()) dirty.add(id);
      visits.clear();
    }
    const [{ author }, decoded] = [device(this.rows), new Map<string, StoredRecord>()];
    for (const layer of this.itemLayers) {
      layer.ops.forEach((op, index) => {
        const { table, id } = op;
        const { visits, dirty } = this.table(table);
        const decode = (id: string) =>
          entry(decoded, `${table} ${id}`, () => this.storedRecord(table, id));
        const record = decode(id);
        const seen = seenOf(record, layer);
        const isMissed = (write: Stamp) => write.position > seen && write.author !== author;
        if (op.kind !== UPDATE || record.deleted || !this.isFor(record, layer, index)) return;
        if (!record.cells.some((cell) => writersOf(cell).some(isMissed))) return;
        const holders = {
          ids: () => this.ids(table),
          stored: (holder: string) => decode(holder).cells,
          cells: (holder: string) => {
            const { deleted, cells } = this.merge(
              table,
              holder,
              layer.position,
              index + Number(holder !== id),
            );
            return deleted ? [] : cells;
          },
        };
        const rest = relocate(this.lenses.reader, op, seen, holders, (visit) => {
          entry(visits, visit.id, () => []).push([layer, index, visit]);
          dirty.add(visit.id).add(id);
        });
        if (rest !== op) this.relocated.set(op, rest);
      });
    }
  }

  private doubtGrounded(): void {
    for (const { grounded, dirty } of this.tables.values()) {
      for (const id of grounded) dirty.add(id);
      grounded.clear();
    }
  }

  /** Returns the records that the device has edited, and those that an ancestor may hide. */
  private doubtful(shape: Shape): Set<string> {
    const { layers, visits } = this.table(shape.slot);
    const ids = new Set([...layers.keys(), ...visits.keys()]);
    if (!shape.parent) return ids;
    const parents = this.doubtful(shape.parent);
    for (const id of this.unshown(shape.parent)) parents.add(id);
    for (const parent of parents) {
      const record = this.record(shape.parent.slot, parent);
      const isShown = visible(shape.parent, parent, record, this);
      if (isShown && !this.isBelowWithheld(shape.parent, record)) continue;
      for (const id of this.childIds(shape, parent)) ids.add(id);
    }
    return ids;
  }

  /** Does for a reference what `childIds` does for a link. It reads the whole table once. */
  private referrers(table: Slot, slot: Slot, target: string): Iterable<string> {
    const { referrers, layers } = this.table(table);
    if (!referrers.has(slot)) {
      const byTarget = new Map<string, Set<string>>();
      const add = (id: string, record: StoredRecord) =>
        entry(byTarget, text(record, slot), () => new Set()).add(id);
      for (const id of this.ids(table)) add(id, this.merge(table, id, 0));
      referrers.set(slot, byTarget); // to apply an edit may take the index
      for (const id of layers.keys()) add(id, this.peek(table, id));
    }
    return referrers.get(slot)!.get(target) ?? [];
  }

  /** Returns the ids of the server's records that the index marks as not shown. */
  private unshown(shape: Shape): string[] {
    const { stored } = this.table(shape.slot);
    const ids: string[] = [];
    for (const chunk of stored.chunks.keys()) {
      this.columns(shape)
        .get(chunk, SHOWN)
        .forEach((shown, row) => {
          const id = shown || chunk.replaced[row] ? undefined : stored.id(chunk, row);
          if (id) ids.push(id);
        });
    }
    return ids;
  }

  /** Reports whether a pending edit creates a record under one that has left the space, has been purged, has since been withheld, or has gone with its own parent. */
  private hasGoneWithParent(shape: Shape, id: string, source: Source, depth = 0): boolean {
    const layers = shape.ties[0] && this.layersOf(shape.slot, id);
    if (!layers || depth > MAX_ANCESTORS) return false;
    const record = this.peek(shape.slot, id);
    const tie = shape.ties.find(({ slot }) => text(record, slot));
    if (!tie || !record.born || isLogged(record)) return false;
    if (this.isBelowNamesake(shape.slot, id, record, source)) return true;
    const parent = text(record, tie.slot);
    if (source.record(tie.to.slot, parent)?.born)
      return this.hasGoneWithParent(tie.to, parent, source, depth + 1);
    return (
      [...layers.keys()].some(({ moving }) => moving) ||
      (this.isWithheld(tie.to.slot, parent) &&
        [...layers].some(([{ ops }, [i]]) => meant(ops[i], tie.slot)[0])) ||
      this.isCreatedElsewhere(tie.to.slot, parent)
    );
  }

  /** Reports whether a pending op has given a record a parent whose id is now another's. */
  private isBelowNamesake(table: Slot, id: string, record: StoredRecord, source: Source): boolean {
    const ops = [...(this.layersOf(table, id) ?? [])].flatMap(([{ ops }, indexes]) =>
      indexes.map((i) => ops[i]),
    );
    return !!this.shape(table)?.ties.some(({ slot, to }) => {
      const last = ops.filter(({ sets }) => sets.some((set) => set.slot === slot)).at(-1);
      return last && this.isAnother(source.record(to.slot, text(record, slot)), last, slot);
    });
  }

  /** Reports whether a record exists, and is not the one that an op names as its own or as the parent in a slot. */
  private isAnother(record: StoredRecord | undefined, op: Op, slot?: Slot): boolean {
    return !!record?.born && !this.isMeant(record, op, slot);
  }

  /** Reports whether an op may be for a record, as its own or as the parent in a slot, as far as its name for that tells. */
  isMeant(record: StoredRecord, op: Op, slot?: Slot): boolean {
    const [identity, isNew] = meant(op, slot);
    if (!identity || isRecord(this.name, record, identity)) return true;
    if (!isNew) return mayBeRemade(record, op);
    // A record keeps only so many aliases, so the author's own create may be among those that it has forgotten.
    const mayBe =
      (!!slot || op.kind !== CREATE) && (isCrowded(record) || this.fallsTo(record, op, slot));
    return mayBe && !this.isBack(record, op);
  }

  /**
   * Reports whether an op that was made on a rejected create will reach the record that has the id. It will if the space has had
   * no other since, unless the id was taken. After a restore the server goes by identity alone.
   */
  private fallsTo(record: StoredRecord, op: Op, slot?: Slot): boolean {
    const id = slot ? text({ cells: op.sets }, slot) : op.id;
    const layers = [...(this.layersOf(op.table, op.id)?.keys() ?? [])];
    // A layer's `gone` has any other, if it was in the queue for every change since. That leaves out a parent which an update sets.
    const knowsOfOthers = (layer: Layer) =>
      reached(layer) >= (this.rows.get(DOWNLOADED, this.name)?.cursor || 1) &&
      !repeated(op)[0] &&
      (!slot || op.kind === CREATE);
    return (
      readBefore(op) === undefined &&
      !op.follows?.some(([launch]) => launch === uncreatedMark(id)) &&
      layers.some(
        (layer) =>
          layer.unmade?.includes(meant(op, slot)[0]) &&
          (!isNewcomer(record) || (layer.ops.includes(op) && knowsOfOthers(layer))),
      )
    );
  }

  /** Reports whether a restore has brought back a record that the author of an op had seen leave. */
  private isBack({ born }: StoredRecord, op: Op): boolean {
    const { points = [] } = this.rows.get(RESTORED, this.name) ?? {};
    const had = (point: number) => born < (point + 1) * MAX_OPS;
    // What came after the next restore point is of a later history than a create's author had read.
    const isLater = op.kind === CREATE && points.some((point) => began(op) < point && !had(point));
    return !isLater && points.some((point) => had(point) && point < readBefore(op)!);
  }

  /** Is for a record that is not on show, and reports whether a pending edit creates it all the same. */
  private isCreatedElsewhere(table: Slot, id: string): boolean {
    return [...(this.layersOf(table, id) ?? [])].some(([{ ops }, [i]]) => ops[i].kind === CREATE);
  }

  /** Returns a record without caching it. */
  private peek(table: Slot, id: string): StoredRecord {
    return this.table(table).records.get(id) ?? this.merge(table, id);
  }

  /** It stops before the op with an index in the layer at a position. */
  private merge(table: Slot, id: string, position = Infinity, end = 0): StoredRecord {
    const { stored, layers, visits } = this.table(table);
    const record = this.lenses.decode(stored.get(id));
    const steps: [Layer, number, Op?][] = [...(visits.get(id) ?? [])];
    layers.get(id)?.forEach((indexes, layer) => {
      for (const index of indexes) steps.push([layer, index]);
    });
    if (visits.has(id)) steps.sort(([a, i], [b, j]) => a.position - b.position || i - j);
    for (const [layer, index, visit] of steps)
      if ((layer.position - position || index - end) < 0) this.apply(record, layer, index, visit);
    return record;
  }

  /** Returns the space as one op of a layer will find it. */
  private before({ position }: Layer, index: number): Source {
    const record = (table: Slot, id: string) => this.merge(table, id, position, index);
    const children = (table: Slot, link: Slot, parent: string) => {
      const shape = this.shapes.find((each) => each.slot === table && each.link?.slot === link);
      const known = shape ? this.childIds(shape, parent) : this.referrers(table, link, parent);
      const { layers, dirty } = this.table(table);
      const ids = new Set([...known, ...layers.keys(), ...dirty]);
      return [...ids].map((id) => ({ id, record: record(table, id) }));
    };
    return { record, children };
  }

  /** Only the server finds conflicts, but a pending edit shows as it would merge if it were sent now. */
  private apply(record: StoredRecord, layer: Layer, index: number, visit?: Op): void {
    if (isTombstone(record)) return;
    const [{ ops, position, version }, seen] = [layer, seenOf(record, layer)];
    const { author } = device(this.rows);
    // Launch 0 would be an HTTP writer's, whose writes merge by another rule.
    const from = { ...NOBODY, launch: 1, position, version, author, seen, revision: Infinity };
    if (visit)
      return void this.lenses.reader.apply(record, visit, index, { ...from, seen: position });
    const made = this.relocated.get(ops[index]) ?? ops[index];
    const op = layer.waits ? presumed(this.lenses.reader, made, record.cells) : made;
    if (!this.isFor(record, layer, index) || (layer.gone && this.isElsewhere(op, record, layer)))
      return;
    const sets = this.lenses.reader.ground(op, record, () => {
      this.table(op.table).grounded.add(op.id);
      return this.before(layer, index);
    });
    if (sets[0]) this.lenses.reader.apply(record, { ...op, follows: [], sets }, index, from);
    // An op names the edits whose writes it replaces only once it is saved, and must show the same before.
    const replacesPending = (cell: Cell) =>
      cell.launch === 1 &&
      !cell.seq &&
      cell.position < position &&
      op.sets.some(({ slot, base }) => base && this.lenses.reader.marks(slot, cell.slot));
    const isOnTop =
      (op.follows?.length ?? 0) === atCursor(op).length && record.cells.some(replacesPending);
    this.lenses.reader.apply(
      record,
      isOnTop ? { ...op, follows: [[0, 1, true]] } : op,
      index,
      from,
    );
  }

  /**
   * Reports whether an op is for a record, as far as its names tell. A create of a new one changes whichever has the id, as
   * it will on the server, unless that has another parent or a restore has made a namesake of it.
   */
  private isFor(record: StoredRecord, layer: Layer, index: number): boolean {
    const op = layer.ops[index];
    if (this.isMeant(record, op)) return true;
    if (op.kind !== CREATE || !record.born) return op.kind === CREATE;
    this.table(op.table).grounded.add(op.id);
    return (
      takesCreate(record, op) &&
      !this.isBack(record, op) &&
      !this.shape(op.table)?.ties.some(({ slot, to }) =>
        this.isAnother(
          this.merge(to.slot, text({ cells: op.sets }, slot), layer.position, index),
          op,
          slot,
        ),
      )
    );
  }

  /** Reports whether an op's record, or the parent that a new one goes with, has left. Unless it is back, whatever has its id is another. */
  private isElsewhere(op: Op, record: StoredRecord, { version, gone, identities }: Layer): boolean {
    const hasGone = ({ table, id }: Key) => gone!.includes(`${table} ${id}`);
    const isAnother = (found: StoredRecord) => !identities?.includes(identityOf(this.name, found));
    if (hasGone(op)) return isAnother(record);
    this.table(op.table).grounded.add(op.id);
    const parents = parentsIn(op, version, this.lenses.reader).filter(hasGone);
    return (
      parents.length > 0 &&
      parents.every(({ table, id }) =>
        isAnother(this.lenses.decode(this.table(table).stored.get(id))),
      )
    );
  }

  private replace(table: Slot, id: string, after: StoredRecord): void {
    const { records, layers, referrers } = this.table(table);
    const before = records.get(id);
    records.set(id, after);
    for (const [slot, index] of referrers) entry(index, text(after, slot), () => new Set()).add(id);
    this.readers.changed(table, id, after, (name, reader) =>
      this.expire(this.shape(name)!, reader),
    );
    for (const shape of this.shapes) {
      if (shape.slot !== table) continue;
      const { links, readFor } = this.cache(shape);
      const [from, to] = [before, after].map((r) => (shape.link ? text(r, shape.link.slot) : ""));
      if (layers.has(id)) links?.addEdited(id, to);
      this.expire(shape, id);
      if (shape.list && (readFor.get(id) ?? to) !== to)
        this.expire(shape.parent!, readFor.get(id)!);
      // If it was not cached, it may have been anything: a query can list children from the index.
      const moved =
        from !== to ||
        before?.born !== after.born ||
        before.deleted !== after.deleted ||
        before.remade !== after.remade ||
        !equal(before.aliases, after.aliases);
      if (moved) this.expireChildren(shape, id);
    }
  }

  /** Drops the document that shows a record. */
  private expire(shape: Shape, id: string): void {
    if (shape.list) {
      return this.expire(shape.parent!, text(this.peek(shape.slot, id), shape.link!.slot));
    }
    const { documents, observers } = this.cache(shape);
    const document = documents.get(id);
    if (document) document.stale = true;
    for (const observer of observers) observer(id);
    for (const [name, composite] of this.composites) {
      const { sources, referrers } = this.shape(name)!;
      if (composite.stale || !(sources!.includes(shape) || referrers!.includes(shape))) continue;
      composite.stale = true;
      for (const observer of this.caches.get(name)?.observers ?? []) observer();
    }
  }

  private expireChildren(parent: Shape, id: string): void {
    for (const shape of this.shapes) {
      if (shape.parent !== parent || !this.isReadAtOrBelow(shape)) continue;
      for (const child of this.childIds(shape, id)) {
        if (!shape.list) this.expire(shape, child);
        this.expireChildren(shape, child);
      }
    }
  }

  private isReadAtOrBelow(shape: Shape): boolean {
    const { documents, observers } = this.cache(shape);
    if (documents.size > 0 || observers.size > 0) return true;
    return this.shapes.some((child) => child.parent === shape && this.isReadAtOrBelow(child));
  }

  private expireAll(): void {
    this.readers.clear();
    for (const composite of this.composites.values()) composite.stale = true;
    for (const [table, cache] of this.tables) {
      cache.records.clear();
      cache.referrers.clear();
      cache.stored = this.stored(table);
      cache.lastChunk = cache.stored.lastKey;
    }
    for (const { documents, observers } of this.caches.values()) {
      for (const document of documents.values()) document.stale = true;
      for (const observer of observers) observer();
    }
  }
}
