// Counts and sums by group. They are found by one pass over the index, which makes no document, and from then on they stay
// up to date by taking out and adding only the records that change.
//
// Each matching record is in the groups exactly once: as a row of a chunk, or else, if the index may be wrong about it
// or it has changed since that pass, by its document.

import { isPlain } from "../base/data.js";
import { invalid } from "../base/errors.js";
import { typeAt, type Shape, type Type } from "../lens/index.js";
import type { Chunk } from "../store/chunk.js";
import { SHOWN } from "../view/columns.js";
import { decimalOfKey } from "../view/decimals.js";
import { instantOfKey } from "../view/instants.js";
import type { Row } from "../view/query.js";
import { Result } from "../view/result.js";
import { doubtful } from "../view/scan.js";
import type { SpaceView } from "../view/space-view.js";
import { DecimalSum, NumberSum } from "./exact-sum.js";
import { Groups, type Key, type Term, type Totals } from "./groups.js";
import type { Aggregation } from "./types.js";

const OPTIONS = ["by", "sum", "where", "parent", "deleted"];

/** What the groups have of one chunk. */
interface Share {
  /** For each of the plan's paths. That of the ids is empty unless a condition needs them. */
  values: unknown[][];
  /** Marks the rows that are in the groups. */
  counted: Uint8Array;
  /** How many of the chunk's records had not been replaced, when `counted` was last compared with those. */
  unreplaced?: number;
}

export class Aggregate {
  /** It is never read. It compiles the conditions, and tests documents. */
  private readonly matching: Result;
  private readonly needsIds: boolean;
  private readonly groups: Groups;
  private readonly shares = new Map<Chunk, Share>();
  /** The rows of the records that are in the groups by their documents. */
  private readonly documents = new Map<string, Row>();
  /** Undefined when any record may have changed. */
  private changed?: Set<string>;
  private last!: readonly Totals[];

  constructor(
    private readonly view: SpaceView,
    private readonly name: string,
    aggregation: Aggregation<any>,
  ) {
    if (!isPlain(aggregation)) throw invalid('aggregate takes an object, such as { by: "status" }');
    const { where, parent, deleted } = aggregation as Aggregation<any>;
    const unknown = Object.keys(aggregation).find((option) => !OPTIONS.includes(option));
    if (unknown) throw invalid(`"${unknown}" is not one of ${OPTIONS.join(", ")}`);
    const [by, sum] = [pathsIn(aggregation, "by"), pathsIn(aggregation, "sum")];
    // To sort by the fields is how a plan is asked for their values.
    const orderBy = [...by, ...sum].map((path) => ({ [path]: "asc" as const }));
    this.matching = new Result(view, name, { where, parent, deleted, orderBy });
    const { paths, filter } = this.matching.plan;
    this.needsIds = !!filter || by.includes("id") || mentionsId(where);
    this.groups = new Groups(
      by.map((path) => keyAt(this.shape, path, paths.indexOf(path))),
      sum.map((path) => termAt(this.shape, path, paths.indexOf(path))),
    );
  }

  /** An observer of the collection. */
  readonly expire = (id?: string): void => {
    if (id === undefined) this.changed = undefined;
    else this.changed?.add(id);
  };

  /** Returns the same array until its contents change. */
  read(): readonly Totals[] {
    const { changed } = this;
    if (changed?.size === 0) return this.last;
    this.changed = undefined; // so that if the app's filter or the storage throws, the next read starts afresh
    if (changed) this.update(changed);
    else this.countAll();
    this.changed = new Set();
    return (this.last = this.groups.read());
  }

  private get shape(): Shape {
    return this.view.shape(this.name)!;
  }

  private countAll(): void {
    this.groups.clear();
    this.shares.clear();
    this.documents.clear();
    for (const id of this.matching.unindexed() ?? this.countIndexed()) this.countDocument(id);
  }

  /** Returns the records that it has left out, since the index may be wrong about them. */
  private countIndexed(): Set<string> {
    const { view, shape, shares } = this;
    const { paths } = this.matching.plan;
    const { stored } = view.table(shape.slot);
    const index = view.columns(shape);
    for (const path of paths) index.queried.add(path);
    for (const [chunk, unreplaced] of stored.chunks) {
      if (unreplaced === 0) continue;
      const [shown, ...values] = index.get(chunk, SHOWN, ...paths.slice(this.needsIds ? 0 : 1));
      if (!this.needsIds) values.unshift([]);
      const counted = new Uint8Array(chunk.count);
      for (let i = 0, { replaced } = chunk; i < chunk.count; i++)
        if (shown[i] && !replaced[i]) counted[i] = 1;
      shares.set(chunk, { values, counted, unreplaced });
    }
    const unsure = doubtful(view, shape, paths);
    for (const id of unsure) {
      const found = stored.find(id);
      const share = found && shares.get(found.chunk);
      if (share) share.counted[found.row] = 0;
    }
    for (const share of shares.values()) this.countMatches(share);
    return unsure;
  }

  /** Adds the rows that are marked, and unmarks those that do not match. */
  private countMatches({ values, counted }: Share): void {
    const { matching, groups } = this;
    const row: Row = [];
    for (let i = 0; i < counted.length; i++) {
      if (!counted[i]) continue;
      for (let j = 0; j < values.length; j++) row[j] = values[j][i];
      if (matching.plan.test(row) && matching.passesFilter(row)) groups.add(row, 1);
      else counted[i] = 0;
    }
  }

  private countDocument(id: string): void {
    const row = this.matching.rowOf(id);
    if (!row || !this.matching.passesFilter(row)) return;
    this.documents.set(id, row);
    this.groups.add(row, 1);
  }

  /** Every record of a newer chunk is among the `changed`, so only the rows that those replace have to be found. */
  private update(changed: Set<string>): void {
    const { shares, documents } = this;
    const stored = shares.size > 0 ? this.view.table(this.shape.slot).stored : undefined;
    for (const [chunk, share] of shares) {
      const unreplaced = stored!.chunks.get(chunk);
      if (unreplaced === share.unreplaced) continue;
      share.unreplaced = unreplaced;
      for (let i = 0; i < chunk.count; i++)
        if (!unreplaced || chunk.replaced[i]) this.uncount(share, i);
      if (!unreplaced) shares.delete(chunk);
    }
    for (const id of changed) {
      const found = stored?.find(id);
      const share = found && shares.get(found.chunk);
      if (share) this.uncount(share, found.row);
      const before = documents.get(id);
      if (before) this.groups.add(before, -1);
      documents.delete(id);
      this.countDocument(id);
    }
  }

  private uncount({ values, counted }: Share, i: number): void {
    if (!counted[i]) return;
    counted[i] = 0;
    const row = values.map((column) => column[i]);
    this.groups.add(row, -1);
  }
}

function pathsIn(aggregation: Record<string, unknown>, option: string): string[] {
  const given = aggregation[option];
  const paths = given === undefined ? [] : [given].flat();
  if (!paths.every((path) => typeof path === "string"))
    throw invalid(`"${option}" takes the name of a field, or a list of those`);
  return [...new Set(paths)];
}

function mentionsId(where: unknown): boolean {
  return isPlain(where) && ("id" in where || [where.or].flat().some(mentionsId));
}

/** The id, and the owner of a part, have no type, and are text. */
export const kindAt = (shape: Shape, path: string): Type["kind"] =>
  typeAt(shape, path)?.kind ?? "string";

function keyAt(shape: Shape, path: string, column: number): Key {
  const kind = kindAt(shape, path);
  if (["array", "map", "object", "json"].includes(kind))
    throw invalid(`"${path}" may hold several values, so records cannot be grouped by it`);
  if (kind === "decimal") return { path, column, show: decimalOfKey };
  return { path, column, show: kind === "timestamp" ? instantOfKey : (value) => value };
}

function termAt(shape: Shape, path: string, column: number): Term {
  const kind = kindAt(shape, path);
  if (kind === "decimal") return { path, column, Sum: DecimalSum };
  if (kind === "int" || kind === "number") return { path, column, Sum: NumberSum };
  throw invalid(`"${path}" is not a number or a decimal, so it has no sum`);
}
