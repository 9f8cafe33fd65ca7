// The index that queries run on: for each chunk, the values of each field as the app's version shows
// them. A query reads only the columns that it sorts and filters by, and makes documents only of the
// records that it returns.
//
// A chunk never changes, so neither does its index, and there is nothing to keep in step. The index is
// only a cache. It is saved so that a launch need not run every record through the lenses again, and
// one that is missing, damaged or made by other lenses is built anew.
//
// A column is named by its slot and the lenses that lead there, so most outlast an upgrade of the app. The range of each
// is kept apart and in memory, so that a query can pass over a chunk without reading its index.

import { entry, valueAt } from "../base/data.js";
import { hashText } from "../base/hash.js";
import { DELETED, NO_RECORDS, Reading, text, typeAt } from "../lens/index.js";
import type { Fields, Shape, Slot } from "../lens/index.js";
import { Chunk, encodeChunk, jsonMember as json, type NamedBytes } from "../store/chunk.js";
import { indexes, QUERIED, ranges } from "../store/layout.js";
import type { Lenses } from "../replica/lenses.js";
import { ON_DISK } from "../storage/storage.js";
import type { Rows } from "../store/rows.js";
import { decimalKeys } from "./decimals.js";
import { instantKeys } from "./instants.js";

/** 1 for each record that the shape shows, unless an ancestor hides it. No field has these names. */
export const SHOWN = " shown";
/** The hash of the id of each record's parent. */
export const LINK = " link";

/** A field whose text is longer than this on average, such as notes or a checklist, is indexed only when asked. */
const MAX_MEAN_LENGTH = 80;
/** A longer range is not kept. */
const MAX_RANGE_LENGTH = 400;

/** Reports whether a shape's fields depend on nothing but their record, so that columns can hold them. */
export function isIndexed(shape: Shape): boolean {
  return !shape.list && !shape.readsOthers && (!shape.parent || isIndexed(shape.parent));
}

/** Returns a shape with only the fields that some paths lead to, and the slots on which those and its being shown depend. */
export function narrowed(lenses: Lenses, shape: Shape, paths: string[]): [Shape, Set<Slot>] {
  const { formulas } = lenses.reader;
  const fields = shape.fields.filter(({ keys }) => paths.some((p) => p.split(".")[0] === keys[0]));
  const reading = new Reading(
    formulas,
    fields.map(({ slot }) => slot),
  );
  const ties = shape.siblings.flatMap((each) => each.ties.map(({ slot }) => slot));
  const slots = [
    DELETED,
    shape.position ?? DELETED,
    ...ties,
    ...reading.linked,
    ...shape.tests.linked,
  ];
  return [{ ...shape, fields, reading, lists: [] }, new Set(slots)];
}

/** Returns a function that gives what a query compares, for one field of a record. */
export function keyReader(shape: Shape, path: string): (record: Fields) => unknown {
  const keys = path.split(".");
  const toKey = keyMaker(shape, path);
  return keys.length === 1 ? (r) => toKey(r[path]) : (r) => toKey(valueAt(r, keys));
}

/** Returns a function that turns a field's values into ones that compare as they should. */
export function keyMaker(shape: Shape, path: string): (value: unknown) => unknown {
  const type = typeAt(shape, path);
  const kind = (type?.kind === "array" ? type.of : type)?.kind;
  if (kind === "decimal") return decimalKeys;
  return kind === "timestamp" ? instantKeys : (value) => value;
}

/** A total order, as a binary search needs, even over a JSON field of mixed types. */
export function compareValues(a: unknown, b: unknown): number {
  if (a === b) return 0;
  if (a === null || b === null) return a === null ? -1 : 1;
  if (typeof a !== typeof b) return typeof a < typeof b ? -1 : 1;
  if (typeof a === "object") return compareValues(JSON.stringify(a), JSON.stringify(b));
  return a! < b! ? -1 : 1;
}

/** The rows in which a chunk's index is saved. */
type Index = [columns: Uint8Array, ranges: Uint8Array];

interface State {
  /** Set from when it is built until it is saved. */
  built?: Index;
  /** Its ranges, and an entry that is named by the signature of the lenses that built it. */
  summary?: Chunk;
  /** The columns that have been decoded. */
  read: Map<string, unknown[]>;
  /** And the ranges. */
  ranges: Map<string, unknown[] | undefined>;
}

/** The columns of one shape, over all the chunks of its table. */
export class Columns {
  /** The chunks whose indexes have been built, and have yet to be given to the store. */
  readonly unsaved = new Set<Chunk>();
  /** The fields that this launch's queries have used. */
  readonly queried = new Set<string>();
  /** Some query has asked which records the device's own edits put in doubt. */
  needsEdited = false;
  /** Ends the key of each index. It changes with whatever may affect all of the columns. */
  readonly suffix: string;

  private readonly byChunk = new WeakMap<Chunk, State>();
  /** Of the columns, by path. */
  private readonly names = new Map<string, string>();
  /** An upgrade has changed a field that the app queries, so the indexes of earlier versions will not do. */
  private readonly needsOwnIndexes: boolean;
  private readonly isLinked: boolean;
  private readonly ranges: string;

  constructor(
    private readonly space: string,
    private readonly rows: Rows,
    private lenses: Lenses,
    private readonly name: string,
  ) {
    const { shape, names } = this;
    const { slot, link, position, conditions, reading, tests } = shape;
    [this.isLinked, this.ranges] = [!!link, ranges(space)];
    if (isIndexed(shape)) {
      names.set(SHOWN, SHOWN).set("id", "id");
      for (const field of shape.fields) names.set(field.path, lenses.signatureOf(field.slot));
    }
    const formulas = [...reading.formulas, ...tests.formulas].map((f) =>
      lenses.signatureOf(f.slot),
    );
    const causes = [lenses.signatureOf(slot), names.size > 0, link, position, conditions, formulas];
    this.suffix = ` ${hashText(JSON.stringify(causes))} ${name}`;
    this.needsOwnIndexes = !!rows
      .get(QUERIED, name)
      ?.paths.some((used) => ![...names.values()].includes(used));
  }

  get shape(): Shape {
    return this.lenses.reader.shape(this.lenses.version, this.name)!;
  }

  /** The names of the columns that this launch's queries have used. */
  get used(): string[] {
    return [...this.queried].flatMap((path) => this.names.get(path) ?? []);
  }

  /** The fields that the queries of this launch or the last have used. */
  get usual(): string[] {
    const names = [...this.used, ...(this.rows.get(QUERIED, this.name)?.paths ?? [])];
    return [...this.names].flatMap(([path, name]) => (names.includes(name) ? path : []));
  }

  nameOf(path: string): string {
    return this.names.get(path) ?? path;
  }

  /** The new lenses must have the same signature. */
  setLenses(lenses: Lenses): void {
    this.lenses = lenses;
  }

  /** Reports whether the app's usual queries can do without the chunk's records. */
  isReady(chunk: Chunk): boolean {
    if (!this.needsOwnIndexes && !this.isLinked && this.byChunk.get(chunk)?.summary) return true;
    if (this.isLinked && !this.state(chunk).read.has(LINK)) return false;
    if (this.needsOwnIndexes) return this.isCurrent(chunk);
    return this.rows.get(this.ranges, chunk.key + this.suffix) === ON_DISK || !!this.summary(chunk);
  }

  /** Makes a chunk ready. With `fully`, it gets every column, even if it has an index with the usual ones or from another version. */
  prepare(chunk: Chunk, fully: boolean): void {
    const isFull = fully || this.needsOwnIndexes;
    if (isFull ? !this.isCurrent(chunk) : !this.summary(chunk))
      this.build(chunk, isFull ? [] : this.usual);
    if (this.shape.link) this.get(chunk, LINK);
  }

  /** Returns the least and the greatest value of the records that a chunk shows, if those are known. */
  range(chunk: Chunk, path: string): unknown[] | undefined {
    const decode = () => this.summary(chunk)?.json(this.names.get(path));
    return entry(this.state(chunk).ranges, path, decode);
  }

  /** Returns, for each path, one value for each row of the chunk. */
  get(chunk: Chunk, ...paths: string[]): unknown[][] {
    const state = this.state(chunk);
    let index: Chunk | undefined;
    return paths.map((path) =>
      entry(state.read, path, () => {
        if (!index) {
          const bytes =
            state.built?.[0] ?? this.rows.read(indexes(this.space), chunk.key + this.suffix);
          index = (bytes && Chunk.read("", bytes)) ?? Chunk.read("", this.build(chunk)[0])!;
        }
        return (
          index.json(this.nameOf(path)) ??
          (path === LINK ? this.links(chunk) : this.values(chunk, [path])[0])
        );
      }),
    );
  }

  state(chunk: Chunk): State {
    return entry(this.byChunk, chunk, () => ({ read: new Map(), ranges: new Map() }));
  }

  private isCurrent(chunk: Chunk): boolean {
    return !!this.summary(chunk)?.member(this.lenses.signature);
  }

  private summary(chunk: Chunk): State["summary"] {
    const state = this.state(chunk);
    if (state.summary) return state.summary;
    try {
      const bytes = state.built?.[1] ?? this.rows.read(this.ranges, chunk.key + this.suffix);
      return (state.summary = bytes && Chunk.read("", bytes));
    } catch {
      return undefined; // another process has deleted it, and a query can do without
    }
  }

  /** If it is given any paths, it leaves out the other columns, and the index is not current. */
  private build(chunk: Chunk, only: string[] = []): Index {
    const columns = [] as NamedBytes[];
    const isFull = only.length === 0;
    const bounds = isFull ? [json(this.lenses.signature, [])] : [];
    const paths = [...new Set(isFull ? this.names.keys() : [SHOWN, "id", ...only])];
    const state = this.state(chunk);
    if (this.shape.link) columns.push(json(LINK, this.links(chunk)));
    const all = this.values(chunk, paths);
    paths.forEach((path, i) => {
      const name = this.names.get(path)!;
      const shown = all[i].filter((_, row) => all[0][row]);
      let least = shown[0];
      let greatest = shown[0];
      let length = 0;
      for (const value of shown) {
        if (typeof value === "string") length += value.length;
        else if (value && typeof value === "object") length += JSON.stringify(value).length;
        if (length > MAX_MEAN_LENGTH * chunk.count && name !== "id") return;
        if (compareValues(value, greatest) > 0) greatest = value;
        else if (compareValues(value, least) < 0) least = value;
      }
      columns.push(json(name, all[i]));
      const range = json(name, [least, greatest]);
      if (range[1].length < MAX_RANGE_LENGTH) bounds.push(range);
    });
    state.summary = undefined;
    this.unsaved.add(chunk);
    return (state.built = [encodeChunk(0, columns), encodeChunk(0, bounds)]);
  }

  private links(chunk: Chunk): number[] {
    const { slot } = this.shape.link!;
    const slots = new Set([slot]);
    return this.records(chunk).map((record) =>
      hashText(text(this.lenses.decode(record?.[1], slots), slot)),
    );
  }

  /** Does what `get` does, but from the records, and keeps nothing. */
  values(chunk: Chunk, paths: string[]): unknown[][] {
    const { lenses } = this;
    const [shape, slots] = narrowed(lenses, this.shape, paths);
    const readers = paths.map((path) => (path === SHOWN ? () => 1 : keyReader(this.shape, path)));
    const columns = paths.map(() => Array<unknown>(chunk.count).fill(0));
    (paths.length > 0 ? this.records(chunk) : []).forEach((record, row) => {
      if (!record) return;
      const stored = lenses.decode(record[1], slots);
      const view = lenses.reader.document(shape, record[0], stored, NO_RECORDS);
      if (view) for (let i = 0; i < paths.length; i++) columns[i][row] = readers[i](view.fields);
    });
    return columns;
  }

  /** Returns, for each row, its record if that still counts. */
  private records(chunk: Chunk): (NamedBytes | undefined)[] {
    const { whole, replaced } = chunk;
    return Array.from(replaced, (isGone, row) => {
      if (isGone) return undefined;
      const record = whole?.record(row);
      if (!record) this.rows.reportDamage(this.space);
      return record?.[1].length ? record : undefined;
    });
  }
}
