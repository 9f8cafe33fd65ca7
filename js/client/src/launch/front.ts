// The front of an order: the first of the server's records that match a query, sorted, each with its place in a chunk. It is the part
// of a sorted index that a first page needs, and it is stored, so that a launch shows that page without reading any chunk's index.
//
// It never has to be kept in step. A chunk never changes, so the front stays right about the chunks that it has seen, apart from the
// records that have been replaced. It takes in newer chunks when it is next read. The device's own edits are laid over it.

import { entry, isPlain } from "../base/data.js";
import type { Shape } from "../lens/index.js";
import { Chunk, encodeChunk, jsonMember } from "../store/chunk.js";
import { FRONTS } from "../store/layout.js";
import type { Table } from "../store/table.js";
import type { Columns } from "../view/columns.js";
import type { Row } from "../view/query.js";
import { SPARE_MATCHES } from "../view/result.js";
import { isLarge, scan } from "../view/scan.js";
import type { FirstMatches, Matching, SpaceView } from "../view/space-view.js";
import { digestOf } from "./digest.js";
import { doubtfulFor, type Edited } from "./edited.js";
import { isReplaced } from "./marks.js";

/** A query that reaches further has no front. */
const MAX_END = 1024;
/** So many of a launch's first queries of a collection get one. Later ones are seldom those of a first screen. */
export const MAX_FRONTS = 8;
/** A larger one is not stored, since every launch loads them all. */
const MAX_STORED_BYTES = 64 << 10;

type Entry = [row: Row, chunk: string, at: number];
type Stored = [through: string, entries: Entry[], isWhole: boolean];

const fronts = new WeakMap<Columns, Map<string, Front>>();

/** Returns, by key, those of this launch's first queries of a collection. */
export const frontsOf = (columns: Columns) => entry(fronts, columns, () => new Map());

/** Returns the first matches of a query with the device's own edits on top, if it can have a front. */
export function findInFront(
  view: SpaceView,
  shape: Shape,
  result: Matching,
): FirstMatches | undefined {
  const front = frontFor(view, shape, result);
  if (!front) return undefined;
  Array.from(front.advance());
  const stored = front.isRemade ? undefined : view.rows.get(FRONTS, front.key);
  const unsure = doubtfulFor(view, shape, result.plan.paths, stored);
  const rows = front.entries.map(([row]) => row).filter(([id]) => !unsure.has(id as string));
  for (const id of unsure) {
    const row = result.rowOf(id);
    if (row) rows.push(row);
  }
  return { rows, horizon: front.horizon };
}

function frontFor(view: SpaceView, shape: Shape, result: Matching): Front | undefined {
  const { plan, query } = result;
  const { orderBy, where = {}, after } = query;
  const isFirstPage = plan.end <= MAX_END && after === undefined;
  if (!isFirstPage || !isJson(where) || result.unindexed(() => []) || !isLarge(view, shape))
    return undefined;
  const columns = view.columns(shape);
  const names = plan.paths.map((path) => columns.nameOf(path));
  const key = `${view.name} ${digestOf(JSON.stringify([columns.suffix, names, orderBy, where]))}`;
  const known = frontsOf(columns);
  if (!known.has(key) && known.size < MAX_FRONTS)
    known.set(key, new Front(view, columns, result, key));
  const front = known.get(key);
  if (front && plan.end > front.result.plan.end) front.result = result;
  return front;
}

export class Front {
  /** In order. They are all the matches in the chunks up to `through`, as far as the horizon. */
  entries: Entry[] = [];
  /** Set if there may be further matches. They all come after it. */
  horizon?: Row;
  /** It has had to go through all the chunks since it was last stored. */
  isRemade = false;

  /** The key of the last chunk that it has taken in. */
  private through = "";
  private table?: Table;

  constructor(
    private readonly view: SpaceView,
    private readonly columns: Columns,
    /** That of the query which reaches furthest. */
    public result: Matching,
    /** Of its row. It has a digest in place of the query, whose values may be erased later. */
    readonly key: string,
  ) {}

  /** Brings it up to date, with a step for each chunk that it reads. If the store changes meanwhile, the steps must stop. */
  *advance(): Generator<void> {
    const { view, columns } = this;
    const { plan } = this.result;
    const { stored } = view.table(columns.shape.slot);
    if (stored !== this.table) this.load(stored);
    let { horizon, through } = this;
    let entries = this.current(stored);
    for (;;) {
      const needed = Math.ceil(plan.end) + SPARE_MATCHES;
      const trim = () => {
        entries.sort(([a], [b]) => plan.compare(a, b));
        if (entries.length > needed) [horizon] = entries[(entries.length = needed) - 1];
      };
      const visit = (row: Row, chunk: Chunk, at: number) => {
        if ((horizon && plan.compare(row, horizon) > 0) || !plan.test(row)) return;
        if (entries.push([row.slice(), chunk.key, at]) > 1.25 * needed) trim();
      };
      yield* scan(view, columns.shape, plan, new Set(), visit, () => horizon, undefined, through);
      trim();
      if (!horizon || entries.length > plan.end) break;
      [entries, horizon, through] = [[], undefined, ""]; // too many have been replaced
    }
    this.isRemade ||= !through;
    [this.entries, this.horizon, this.through] = [entries, horizon, stored.lastKey];
  }

  /** Returns its row, if it is worth storing. That has no value which the chunks lack, since some may have been erased. */
  encode(stored: Table, edited?: Edited): Uint8Array | undefined {
    const entries = this.current(stored);
    this.isRemade = false;
    if (stored !== this.table || (this.horizon && entries.length === 0)) return undefined;
    const front: Stored = [this.through, entries, !this.horizon];
    const bytes = encodeChunk(0, [jsonMember("front", front), jsonMember("edited", edited ?? [])]);
    return bytes.length < MAX_STORED_BYTES ? bytes : undefined;
  }

  private load(stored: Table): void {
    const bytes = this.view.rows.get(FRONTS, this.key);
    const found = bytes && Chunk.read("", bytes)?.json<Stored>("front");
    const [through = "", entries = [], isWhole] = found ?? [];
    [this.table, this.through, this.entries] = [stored, through, entries];
    this.horizon = isWhole ? undefined : entries.at(-1)?.[0];
  }

  /** Returns the entries whose records have not been replaced. */
  private current(stored: Table): Entry[] {
    const byKey = new Map<string, Chunk>();
    for (const chunk of this.view.rows.copy(this.view.name).chunks) byKey.set(chunk.key, chunk);
    return this.entries.filter(([, key, at]) => {
      const chunk = byKey.get(key);
      return chunk && stored.chunks.has(chunk) && !isReplaced(chunk, at);
    });
  }
}

/** Reports whether JSON tells a filter from all others. A condition that is undefined is ignored, just as JSON leaves it out. */
const isJson = (value: unknown): boolean =>
  Array.isArray(value)
    ? Array.from(value).every(isJson)
    : isPlain(value)
      ? !value.toJSON && Object.values(value).every((each) => each === undefined || isJson(each))
      : value === null || Number.isFinite(value) || /^(string|boolean)$/.test(typeof value);
