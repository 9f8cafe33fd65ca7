// The index that queries run on: for each chunk, the values of each field as the app's version shows
// them. A query reads only the columns that it sorts and filters by, and makes documents only of the
// records that it returns.
//
// A chunk never changes, so neither does its index, and there is nothing to keep in step. The index is
// only a cache. It is saved so that a launch need not run every record through the lenses again, and
// one that is missing, damaged or made by other lenses is built anew.

import { entry, valueAt } from "../base/data.js";
import { hashText } from "../base/hash.js";
import { NO_RECORDS, type Fields, type Shape } from "../lens/index.js";
import { decodeUtf8, encodeUtf8 } from "../base/platform.js";
import { Chunk, encodeChunk, type NamedBytes } from "../store/chunk.js";
import { indexes, QUERIED } from "../store/layout.js";
import type { Lenses } from "../replica/lenses.js";
import type { Rows } from "../store/rows.js";
import { decodeText } from "../wire/record.js";
import { decimalKeys } from "./decimals.js";
import { instantKeys } from "./instants.js";

/** 1 for each record that the shape shows, unless an ancestor hides it. No field has these names. */
export const SHOWN = " shown";
/** The hash of the id of each record's parent. */
export const LINK = " link";

/** A field whose text is longer than this on average, such as notes, is indexed only when asked. */
const MAX_MEAN_LENGTH = 80;

/** Reports whether a shape's fields depend on nothing but their record, so that columns can hold them. */
export function isIndexed(shape: Shape): boolean {
  return !shape.list && !shape.readsOthers && (!shape.parent || isIndexed(shape.parent));
}

/** Returns a function that gives what a query compares, for one field of a record. */
export function keyReader(shape: Shape, path: string): (record: Fields) => unknown {
  const [keys, toKey] = [path.split("."), keyMaker(shape, path)];
  return keys.length === 1 ? (r) => toKey(r[path]) : (r) => toKey(valueAt(r, keys));
}

/** Returns a function that turns a field's values into ones that compare as they should. */
export function keyMaker(shape: Shape, path: string): (value: unknown) => unknown {
  const type = shape.fields.find((field) => field.path === path)?.def.type;
  const kind = (type?.kind === "array" ? type.of : type)?.kind;
  if (kind === "decimal") return decimalKeys;
  return kind === "timestamp" ? instantKeys : (value) => value;
}

interface State {
  index?: Chunk;
  /** The columns that have been decoded. */
  read: Map<string, unknown[]>;
  ready?: boolean;
}

/** The columns of one shape, over all the chunks of its table. */
export class Columns {
  /** Indexes that have been built and not saved, with their keys in the storage. */
  readonly unsaved = new Map<string, Uint8Array>();
  /** The fields that this launch's queries have used. */
  readonly queried = new Set<string>();

  private readonly byChunk = new WeakMap<Chunk, State>();
  private readonly paths: string[];

  constructor(
    private readonly space: string,
    private readonly rows: Rows,
    private lenses: Lenses,
    private readonly name: string,
  ) {
    const { shape } = this;
    this.paths = isIndexed(shape) ? [SHOWN, "id", ...shape.fields.map(({ path }) => path)] : [];
  }

  get shape(): Shape {
    return this.lenses.reader.shape(this.lenses.version, this.name)!;
  }

  /** The new lenses must have the same signature. */
  setLenses(lenses: Lenses): void {
    this.lenses = lenses;
  }

  isReady(chunk: Chunk): boolean {
    return this.byChunk.get(chunk)?.ready ?? false;
  }

  /** Reads the columns that queries are likely to want, building the chunk's index if it has to. */
  prepare(chunk: Chunk): void {
    const state = this.state(chunk);
    const earlier = this.rows.get(QUERIED, this.name)?.paths ?? [];
    const wanted = [SHOWN, "id", ...this.queried, ...earlier].filter((path) =>
      this.paths.includes(path),
    );
    if (this.shape.link) wanted.push(LINK);
    state.index ??= this.build(chunk, wanted);
    for (const name of wanted) this.get(chunk, name);
    // Damage is best found while the device may still be online, and not when the record is wanted.
    if (!chunk.isSound()) this.rows.reportDamage(this.space);
    state.ready = true;
  }

  /** Returns one value for each row of the chunk. */
  get(chunk: Chunk, name: string): unknown[] {
    const state = this.state(chunk);
    return entry(state.read, name, () => {
      const index = (state.index ??= this.build(chunk));
      const at = index.hashes.indexOf(hashText(name));
      if (at >= 0 && index.id(at) === name) return JSON.parse(decodeUtf8(index.body(at)));
      return name === LINK ? this.links(chunk) : this.values(chunk, [name])[0];
    });
  }

  /** It keeps the `wanted` columns, to save decoding them again. */
  private build(chunk: Chunk, wanted: string[] = []): Chunk {
    const columns: NamedBytes[] = [];
    const add = (name: string, values: unknown[]) => {
      const length = values.reduce<number>(
        (sum, v) => sum + (typeof v === "string" ? v.length : 0),
        0,
      );
      const long = length > MAX_MEAN_LENGTH * chunk.count && name !== "id";
      if (wanted.includes(name)) this.state(chunk).read.set(name, values);
      if (!long) columns.push([name, encodeUtf8(JSON.stringify(values))]);
    };
    if (this.shape.link) add(LINK, this.links(chunk));
    this.values(chunk, this.paths).forEach((values, i) => add(this.paths[i], values));
    const bytes = encodeChunk(chunk.table, columns);
    this.unsaved.set(this.key(chunk), bytes);
    return Chunk.read("", bytes)!;
  }

  private state(chunk: Chunk) {
    let state = this.byChunk.get(chunk);
    if (!state) this.byChunk.set(chunk, (state = { read: new Map() }));
    if (!state.index) {
      const saved = this.rows.read(indexes(this.space), this.key(chunk));
      state.index = saved && Chunk.read("", saved);
    }
    return state;
  }

  private key(chunk: Chunk): string {
    return `${chunk.key} ${this.lenses.signature} ${this.name}`;
  }

  private links(chunk: Chunk): number[] {
    const { slot } = this.shape.link!;
    const foreign = slot >= this.lenses.firstForeignSlot;
    return Array.from({ length: chunk.count }, (_, row) => {
      const body = this.record(chunk, row)?.[1];
      return hashText(body && !foreign ? decodeText(body, slot) : "");
    });
  }

  private values(chunk: Chunk, paths: string[]): unknown[][] {
    const { shape, lenses } = this;
    const readers = paths.map((path) => (path === SHOWN ? () => 1 : keyReader(shape, path)));
    const columns = paths.map(() => Array<unknown>(chunk.count).fill(0));
    for (let row = 0; row < chunk.count && paths.length > 0; row++) {
      const record = this.record(chunk, row);
      if (!record) continue;
      const stored = lenses.decode(record[1]);
      const view = lenses.reader.document(shape, record[0], stored, NO_RECORDS);
      if (view) for (let i = 0; i < paths.length; i++) columns[i][row] = readers[i](view.fields);
    }
    return columns;
  }

  private record(chunk: Chunk, row: number): NamedBytes | undefined {
    if (chunk.replaced[row]) return undefined;
    const record = chunk.whole?.record(row);
    if (!record) this.rows.reportDamage(this.space);
    return record?.[1].length ? record : undefined;
  }
}
