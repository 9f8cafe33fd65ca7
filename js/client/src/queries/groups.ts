// The count and the sums of each group, to which rows are added and from which they are taken again.

import { equal, freeze, unlessSame } from "../base/data.js";
import { compareValues } from "../view/columns.js";
import type { Row } from "../view/query.js";
import type { Sum } from "./exact-sum.js";

/** A field to group by. */
export interface Key {
  path: string;
  /** Where a row has it. */
  column: number;
  /** Turns a value of the index back into one of the field. */
  show(value: never): unknown;
}

/** A field to add up. */
export interface Term {
  path: string;
  column: number;
  Sum: new () => Sum;
}

export interface Totals {
  by: Record<string, unknown>;
  count: number;
  sum: Record<string, number | string>;
}

interface Group {
  values: unknown[];
  count: number;
  sums: Sum[];
  /** What the app was last given, and whether a row has come or gone since. */
  shown?: Totals;
  isStale: boolean;
}

/** Has a level for each key. */
type Tree = Map<unknown, Tree | Group>;

export class Groups {
  private readonly tree: Tree = new Map();
  /** In order, unless some have been added since the last `read`. */
  private all: Group[] = [];
  private isSorted = true;
  private last: readonly Totals[] = Object.freeze([]);

  constructor(
    private readonly keys: Key[],
    private readonly terms: Term[],
  ) {
    if (keys.length === 0) this.groupOf([]);
  }

  /** With a sign of -1, it takes out a row that it was given before. */
  add(row: Row, sign: 1 | -1): void {
    const { terms } = this;
    const group = this.groupOf(row);
    group.count += sign;
    group.isStale = true;
    for (let i = 0; i < terms.length; i++) {
      const value = row[terms[i].column] ?? null;
      if (value !== null) group.sums[i].add(value as never, sign);
    }
  }

  /** Takes out all rows. A group that comes out as before keeps its identity. */
  clear(): void {
    for (const group of this.all) {
      group.count = 0;
      group.sums = this.terms.map(({ Sum }) => new Sum());
      group.isStale = true;
    }
  }

  /** Returns the same array until its contents change. */
  read(): readonly Totals[] {
    this.all = this.all.filter((group) => group.count > 0 || !this.remove(group));
    if (!this.isSorted) this.all.sort(inOrder);
    this.isSorted = true;
    const totals = this.all.map((group) => this.show(group));
    return (this.last = unlessSame(totals, this.last));
  }

  private groupOf(row: Row): Group {
    const { keys } = this;
    let level = this.tree;
    for (let i = 0; i < keys.length - 1; i++) {
      const value = row[keys[i].column] ?? null;
      if (!level.has(value)) level.set(value, new Map());
      level = level.get(value) as Tree;
    }
    const value = keys.length > 0 ? (row[keys[keys.length - 1].column] ?? null) : null;
    let group = level.get(value) as Group | undefined;
    if (!group) level.set(value, (group = this.start(row)));
    return group;
  }

  private start(row: Row): Group {
    const group: Group = {
      values: this.keys.map(({ column }) => row[column] ?? null),
      count: 0,
      sums: this.terms.map(({ Sum }) => new Sum()),
      shown: undefined,
      isStale: true,
    };
    this.all.push(group);
    this.isSorted = false;
    return group;
  }

  /** Reports whether it has done so. Without keys, the one group stays even if it is empty. */
  private remove({ values }: Group): boolean {
    const prune = (level: Tree, depth: number) => {
      const below = level.get(values[depth]) as Tree;
      if (depth < values.length - 1) prune(below, depth + 1);
      if (!below.size) level.delete(values[depth]);
    };
    if (values.length > 0) prune(this.tree, 0);
    return values.length > 0;
  }

  private show(group: Group): Totals {
    if (!group.isStale) return group.shown!;
    const totals: Totals = { by: {}, count: group.count, sum: {} };
    this.keys.forEach(({ path, show }, i) => {
      totals.by[path] = group.values[i] === null ? null : show(group.values[i] as never);
    });
    this.terms.forEach(({ path }, i) => (totals.sum[path] = group.sums[i].total()));
    group.isStale = false;
    if (!group.shown || !equal(totals, group.shown)) group.shown = freeze(totals);
    return group.shown;
  }
}

function inOrder(a: Group, b: Group): number {
  let order = 0;
  for (let i = 0; order === 0 && i < a.values.length; i++)
    order = compareValues(a.values[i], b.values[i]);
  return order;
}
