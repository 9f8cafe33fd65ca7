// One search. It works in small steps, between which the records may change. So it notes which have, and
// looks at those again before it answers. The same keeps a live search up to date.

import type { Host, Place } from "../api/collection.js";
import { search } from "../base/data.js";
import { invalid, ShapeshiftError } from "../base/errors.js";
import { Pace } from "../base/pace.js";
import type { Fields, Shape } from "../lens/index.js";
import type { Chunk } from "../store/chunk.js";
import { isIndexed, SHOWN } from "../view/columns.js";
import { sortOnDemand } from "../view/lazy.js";
import type { Row } from "../view/query.js";
import { Result, SPARE_MATCHES } from "../view/result.js";
import { doubtful, scan } from "../view/scan.js";
import type { Path, Query } from "../view/types.js";
import { hasWords, textFields, type TextField } from "./fields.js";
import { findRows } from "./terms.js";
import { textIndex, type TextIndex } from "./text-index.js";
import { wordsOf } from "./words.js";

export interface SearchQuery<R> extends Query<R> {
  /** Where to look. The default is every field that holds text, apart from lists, references and the id. */
  fields?: readonly Path<R>[];
}

export class Search {
  /** Counts the changes that it has heard of. */
  revision = 0;

  /** It is never read, but tests single records for all that the query asks besides the words. */
  private readonly result: Result;
  private readonly words: string[];
  private readonly fields: TextField[];
  private readonly pace = new Pace();
  private readonly unobserve: () => void;
  /** The first matches, in order. */
  private matches: Row[] = [];
  private readonly byId = new Map<unknown, Row>();
  /** Set if there are further matches. They all come after it. */
  private horizon?: Row;
  /** Undefined when any record may have changed. */
  private changed?: Set<string>;
  private stopped = false;

  constructor(
    private readonly place: Place & Host,
    text: string,
    private readonly query: SearchQuery<any>,
  ) {
    if (typeof text !== "string") throw invalid("the text to search for must be a string");
    this.result = new Result(place.view, place.name, query);
    // The longest is likely to be the rarest, and a chunk that lacks one need not be asked for the others.
    this.words = wordsOf(text).sort((a, b) => b.length - a.length);
    this.fields = textFields(this.shape, query.fields);
    this.unobserve = place.view.observe(this.shape, (id) => {
      this.revision++;
      if (id === undefined) this.changed = undefined;
      else this.changed?.add(id);
    });
  }

  stop(): void {
    this.stopped = true;
    this.unobserve();
  }

  /** Calls `answer` with the matches as they are at that moment, unless it is stopped first. */
  find(answer: (records: readonly Fields[]) => void): Promise<void> {
    return this.inSlices(() => this.findSteps(answer));
  }

  /** Loads or builds the index of every chunk. */
  prepare(): Promise<void> {
    return this.inSlices(() => this.prepareSteps());
  }

  private get shape(): Shape {
    return this.place.view.shape(this.place.name)!;
  }

  private get index(): TextIndex | undefined {
    const { shape, fields } = this;
    const { store, view } = this.place;
    if (shape.sources || !isIndexed(shape) || fields.some(({ isElsewhere }) => isElsewhere))
      return undefined;
    return textIndex(store, view, view.columns(shape), fields);
  }

  /** Takes the steps, and begins them again whenever any record may have changed. */
  private async inSlices(begin: () => Iterator<unknown>): Promise<void> {
    const { view, closed } = this.place;
    let steps = begin();
    const next = () => {
      if (closed()) throw new ShapeshiftError("closed", "the database is closed");
      view.refresh();
      if (!this.changed) steps = begin();
      return steps.next();
    };
    try {
      await this.pace.run({ next }, () => this.stopped);
    } catch (error) {
      this.changed = undefined;
      throw error;
    }
    this.index?.save();
  }

  private *prepareSteps(): Generator<unknown> {
    const { index } = this;
    const { chunks } = this.place.view.table(this.shape.slot).stored;
    this.changed = new Set();
    for (const [chunk, current] of chunks) if (current > 0) yield index?.of(chunk);
  }

  private *findSteps(answer: (records: readonly Fields[]) => void): Generator<unknown> {
    const { result } = this;
    const { start, end } = result.plan;
    const isShort = () => this.horizon && this.matches.length < end;
    do {
      if (!this.changed || isShort()) yield* this.findAll();
      for (const id of this.changed!) yield this.update(id);
    } while (isShort());
    const records = this.matches.slice(start, end).map((row) => result.documentOf(row));
    answer(Object.freeze(records.filter((record) => record !== undefined))); // one may be damaged
  }

  private *findAll(): Generator<unknown> {
    const { result } = this;
    const { compare, start, end } = result.plan;
    const needed = Math.ceil(end) + SPARE_MATCHES;
    const matches: Row[] = (this.matches = []);
    this.changed = new Set();
    this.horizon = undefined;
    this.byId.clear();
    yield* this.visitMatches((row) => {
      if (this.isBeyond(row) || !result.passesFilter(row)) return;
      if (matches.push(row.slice()) < 2 * needed) return;
      matches.sort(compare).length = needed;
      this.horizon = matches.at(-1);
    });
    const sorted = sortOnDemand(matches, compare);
    for (let i = 0; i < matches.length; i++) {
      const row = sorted(i);
      this.byId.set(row[0], row);
      yield i >= start && i < end && result.documentOf(row);
    }
  }

  /** The visitor must copy a row to keep it. */
  private *visitMatches(visit: (row: Row) => void): Generator<unknown> {
    const { shape, result, words, index } = this;
    const { view } = this.place;
    const { plan } = result;
    yield* this.readWhatIsHidden();
    // A composite is put together in one step, but its sources need not be read in that step too.
    for (const source of shape.sources ?? [])
      for (const id of this.allIds(source)) yield view.document(source, id);
    let rest = result.unindexed(() => this.allIds());
    if (!rest && index) {
      const unsure = (rest = doubtful(view, shape));
      const select =
        words.length > 0
          ? (chunk: Chunk) => findRows(index.of(chunk), chunk.count, words)
          : undefined;
      const test = (row: Row) => plan.test(row) && visit(row);
      yield* scan(view, shape, plan, unsure, test, () => this.horizon, select);
    }
    for (const id of rest ?? this.allIds()) {
      const row = this.rowOf(id);
      yield row && visit(row);
    }
  }

  /** To list the records that are deleted, or whose ancestors are, would otherwise read all these columns in one step. */
  private *readWhatIsHidden(): Generator<unknown> {
    const { view } = this.place;
    let shape = this.query.deleted ? this.shape : this.shape.parent;
    for (; shape && !shape.sources && isIndexed(shape); shape = shape.parent) {
      for (const [chunk] of view.table(shape.slot).stored.chunks)
        yield view.columns(shape).get(chunk, SHOWN);
    }
  }

  /** Unlike the view's own list, it reads one chunk at a time. */
  private *allIds({ slot } = this.shape): Iterable<string> {
    const { view } = this.place;
    const { stored } = view.table(slot);
    const edited = new Set(view.edited(slot));
    const chunks = [...stored.chunks.keys()];
    yield* edited;
    for (const chunk of chunks) yield* stored.currentIds(chunk).filter((id) => !edited.has(id));
  }

  /** Returns nothing unless the record has the words and passes the plan's tests. */
  private rowOf(id: string): Row | undefined {
    const row = this.result.rowOf(id);
    return row &&
      !this.isBeyond(row) &&
      hasWords(this.result.documentOf(row)!, this.fields, this.words)
      ? row
      : undefined;
  }

  private isBeyond(row: Row): boolean {
    return !!this.horizon && this.result.plan.compare(row, this.horizon) > 0;
  }

  private update(id: string): void {
    const { matches, byId, result } = this;
    const placeOf = (row: Row) => search(matches, (match) => result.plan.compare(match, row) >= 0);
    const [before, after] = [byId.get(id), this.rowOf(id)];
    this.changed!.delete(id);
    if (before) matches.splice(placeOf(before), 1);
    byId.delete(id);
    if (!after || !result.passesFilter(after)) return;
    matches.splice(placeOf(after), 0, after);
    byId.set(id, after);
  }
}
