// The result of a query. It is found by one pass over the index, and from then on it stays up to
// date by looking again only at the records that change.

import { search, unlessSame } from "../base/data.js";
import { text } from "../lens/index.js";
import type { Fields, Shape } from "../lens/index.js";
import type { Query } from "./types.js";
import { isIndexed } from "./columns.js";
import { lazyArray, sortOnDemand } from "./lazy.js";
import { Plan, type Row } from "./query.js";
import { doubtful, hiddenIds, isLarge, isSound, scan } from "./scan.js";
import type { SpaceView } from "./space-view.js";

/** With more changed records than this, one sort is cheaper than placing each. */
const MAX_SINGLE_CHANGES = 256;
/** How many matches a live query keeps beyond its limit, so that one which leaves has a successor at hand. */
export const SPARE_MATCHES = 64;
/** A result that would have to make more documents than this makes them when they are read. */
export const MAX_EAGER_DOCUMENTS = 2048;

export class Result {
  readonly plan: Plan;
  /** The first matches, in order. */
  private matches: Row[] = [];
  /** Set if there are further matches. They all come after it. */
  private horizon?: Row;
  /** Built at the first change. */
  private byId?: Map<unknown, Row>;
  /** Undefined when any record may have changed. */
  private changed?: Set<string>;
  /** What has changed since `prepare` began, for as long as its work is of use. */
  private meanwhile?: Set<string>;
  /** `prepare` has replaced the matches that the window was made from. */
  private prepared = false;
  private window: readonly Fields[] = Object.freeze([]);

  constructor(
    private readonly view: SpaceView,
    private readonly name: string,
    readonly query: Query<any>,
  ) {
    this.plan = new Plan(this.shape, query);
    view.recall.queried.add(name);
  }

  /** An observer of the collection. */
  readonly expire = (id?: string): void => {
    if (id === undefined) this.changed = this.meanwhile = undefined;
    else (this.changed ?? this.meanwhile)?.add(id);
  };

  /** Reports whether the next `read` would make a document of every match, among many records. */
  get slow(): boolean {
    const { view, plan } = this;
    if ((plan.end < Infinity && !plan.filter) || !isLarge(view, this.shape)) return false;
    view.refresh();
    return !this.changed;
  }

  /** Does the work of a slow `read` in small steps. It gives up if a read comes first. */
  *prepare(): Iterator<void> {
    if (!this.slow) return;
    const found = [] as Row[];
    const matches = [] as Row[];
    const meanwhile = new Set<string>();
    this.meanwhile = meanwhile;
    this.scan((row) => found.push(row.slice()));
    for (const row of found) {
      yield;
      this.view.refresh();
      if (this.meanwhile !== meanwhile) return;
      if (this.documentOf(row) && this.passesFilter(row)) matches.push(row);
    }
    const sorted = sortOnDemand(matches, this.plan.compare);
    for (let i = 0; i < matches.length; i++) yield void sorted(i);
    if (this.meanwhile !== meanwhile) return;
    this.matches = matches;
    this.horizon = undefined;
    this.byId = undefined;
    this.changed = meanwhile;
    this.meanwhile = undefined;
    this.prepared = true;
    yield;
  }

  /** Returns the same array until its contents change. */
  read(): readonly Fields[] {
    const { changed, plan } = this;
    if (changed?.size === 0 && !this.prepared) return this.window;
    this.changed = undefined; // so that if the app's filter throws, the next read starts afresh
    this.meanwhile = undefined;
    this.prepared = false;
    if (changed?.size) this.update(changed);
    if (!changed || (this.horizon && this.matches.length < plan.end)) {
      this.findAll();
      const deferred = this.defer();
      if (deferred) {
        this.changed = new Set();
        return (this.window = deferred);
      }
      this.matches.sort(plan.compare);
    }
    const window = this.matches
      .slice(plan.start, plan.end)
      .map((row) => this.documentOf(row))
      .filter((record) => record !== undefined); // the index may list one that is now damaged
    this.changed = new Set();
    return (this.window = unlessSame(window, this.window));
  }

  /** Returns how many records `read` would. Unless there is a filter function, it makes none. */
  count(): number {
    let count = 0;
    this.scan((row) => this.passesFilter(row) && count++);
    return Math.max(Math.min(count, this.plan.end) - this.plan.start, 0);
  }

  private get shape(): Shape {
    return this.view.shape(this.name)!;
  }

  /** A match keeps its document after its values. When the record changes, the match is replaced. */
  documentOf(match: Row): Fields | undefined {
    return (match[this.plan.paths.length] ??= this.document(match[0] as string)) as Fields;
  }

  private document(id: string): Fields | undefined {
    return this.view.read(this.shape, id, this.query.deleted)?.fields;
  }

  /**
   * Returns the window without making its documents, if they are many. Each is made when the app reads it, or
   * else in the background. Nothing changes until all are made and the matches are sorted, so it is still a snapshot.
   */
  private defer(): readonly Fields[] | undefined {
    const { view, shape, matches, plan } = this;
    const length = Math.min(matches.length, plan.end) - plan.start;
    // One as long as the last may have the same contents, and only its documents can tell.
    if (length <= MAX_EAGER_DOCUMENTS || length === this.window.length) return undefined;
    let unmade = 0;
    matches.some((row) => !view.isMade(shape, row[0] as string) && ++unmade > MAX_EAGER_DOCUMENTS);
    if (unmade <= MAX_EAGER_DOCUMENTS || !isSound(view, shape)) return undefined;

    const sorted = sortOnDemand(matches, plan.compare);
    const made = new Array<Fields>(length);
    const get = (i: number) => (made[i] ??= this.documentOf(sorted(plan.start + i))!);
    // Documents are quicker to make in the order of their chunks.
    const unsorted = length === matches.length ? [...matches] : [];
    const make = (match: Row) => void this.documentOf(match);
    view.rows.deferred.add(
      (function* () {
        for (const match of unsorted) yield make(match);
        for (let i = 0; i < matches.length; i++) yield void sorted(i);
        for (let i = 0; i < length; i++) yield void get(i);
      })(),
    );
    let asked = 0;
    return lazyArray(length, (i) => {
      // No screen shows so many, so the app is reading them all.
      if (!made[i] && ++asked === MAX_EAGER_DOCUMENTS) view.rows.deferred.finish();
      return get(i);
    });
  }

  /** Keeps the best so far, and sorts and trims them whenever there are a quarter more than needed. It leaves the last unsorted. */
  private findAll(): void {
    const { compare, end } = this.plan;
    this.matches = [];
    this.horizon = undefined;
    this.byId = undefined;
    const needed = Math.ceil(end) + (this.view.live.has(this) ? SPARE_MATCHES : 1);
    const visit = (row: Row) => {
      if ((this.horizon && compare(row, this.horizon) > 0) || !this.passesFilter(row)) return;
      if (this.matches.push(row.slice()) < 1.25 * needed) return;
      this.matches.sort(compare).length = needed;
      this.horizon = this.matches.at(-1);
    };
    const first = this.view.shortcuts.findFirst?.(this.view, this.shape, this);
    if (first) {
      this.horizon = first.horizon;
      for (const row of first.rows) visit(row);
      if (!this.horizon || this.matches.length >= end) return;
      [this.matches, this.horizon] = [[], undefined];
    }
    this.scan(visit, () => this.horizon);
  }

  /** Visits the rows that pass the plan's tests. The visitor must copy a row to keep it. */
  private scan(visit: (row: Row) => unknown, horizon?: () => Row | undefined): void {
    const { view, shape, plan } = this;
    let rest = this.unindexed();
    if (!rest) {
      const unsure = (rest = doubtful(view, shape, plan.paths));
      Array.from(scan(view, shape, plan, unsure, (row) => plan.test(row) && visit(row), horizon));
    }
    for (const id of rest) {
      const row = this.rowOf(id);
      if (row) visit(row);
    }
  }

  /** Returns the records that may match, unless the index can answer the query. `all` lists those of the table. */
  unindexed(
    all = (): Iterable<string> => this.view.ids(this.shape.slot),
  ): Iterable<string> | undefined {
    const { view, shape, plan, query } = this;
    const needsLists = shape.lists.some((child) => plan.paths.includes(child.list!.path));
    if (shape.sources) return view.composed(shape, query.deleted).keys();
    if (query.parent !== undefined) return view.childIds(shape, query.parent);
    if (plan.ids && plan.ids.length <= MAX_EAGER_DOCUMENTS) return plan.ids;
    if (needsLists || !isIndexed(shape)) return all();
    return query.deleted ? hiddenIds(view, shape) : undefined;
  }

  /** Returns nothing unless the record passes the plan's tests. */
  rowOf(id: string): Row | undefined {
    const { plan } = this;
    const { parent } = this.query;
    if (parent !== undefined && this.parentOf(id) !== parent) return undefined;
    const record = this.document(id);
    const row = record && plan.row(record);
    return row && plan.test(row) ? row : undefined;
  }

  private parentOf(id: string): string | undefined {
    const { view, shape } = this;
    if (shape.sources) return view.composed(shape, this.query.deleted).get(id)?.record;
    return text(view.record(shape.slot, id), shape.link!.slot);
  }

  passesFilter(row: Row): boolean {
    const { filter } = this.plan;
    const record = filter && this.document(row[0] as string);
    return !filter || (!!record && filter(record));
  }

  private update(changed: Set<string>): void {
    const { matches, horizon } = this;
    const { compare } = this.plan;
    const byId = (this.byId ??= new Map(matches.map((row) => [row[0], row])));
    const inPlace = changed.size <= MAX_SINGLE_CHANGES;
    for (const id of changed) {
      const before = byId.get(id);
      if (before && inPlace) matches.splice(this.search(before), 1);
      byId.delete(id);
      const after = this.rowOf(id);
      if (!after || (horizon && compare(after, horizon) > 0) || !this.passesFilter(after)) continue;
      byId.set(id, after);
      if (inPlace) matches.splice(this.search(after), 0, after);
    }
    if (!inPlace) this.matches = [...byId.values()].sort(compare);
  }

  private search(row: Row): number {
    return search(this.matches, (match) => this.plan.compare(match, row) >= 0);
  }
}
