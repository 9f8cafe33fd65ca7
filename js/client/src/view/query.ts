// A query, compiled. It never looks at a record itself, but at a row of the values that it needs, so
// the same code runs over documents and over the columns of an index.

import { equal, isPlain } from "../base/data.js";
import { invalid } from "../base/errors.js";
import { plainLetters } from "../base/letters.js";
import { typeAt, type Fields, type Shape } from "../lens/index.js";
import type { Query } from "./types.js";
import { compareValues, keyMaker, keyReader } from "./columns.js";

/** The value of each of a plan's paths, for one record. The first is its id. */
export type Row = unknown[];

type Test = (row: Row) => boolean;

const ordered = (value: unknown, bound: unknown, holds: (sign: number) => boolean) =>
  value !== null && holds(compareValues(value, bound));

const contains = (value: unknown, part: unknown) =>
  Array.isArray(value)
    ? value.some((item) => equal(item, part))
    : typeof value === "string" && plainLetters(value).includes(plainLetters(`${part}`));

/** Only an array or an object has to be compared with each. */
const isAmong = (value: unknown, all: Set<unknown>) =>
  all.has(value) || (Object(value) === value && [...all].some((each) => equal(value, each)));

const OPERATORS = new Map<string, (value: unknown, operand: unknown) => boolean>([
  ["eq", equal],
  ["ne", (value, operand) => !equal(value, operand)],
  ["in", (value, operand) => isAmong(value, operand as Set<unknown>)],
  ["gt", (value, bound) => ordered(value, bound, (sign) => sign > 0)],
  ["gte", (value, bound) => ordered(value, bound, (sign) => sign >= 0)],
  ["lt", (value, bound) => ordered(value, bound, (sign) => sign < 0)],
  ["lte", (value, bound) => ordered(value, bound, (sign) => sign <= 0)],
  ["contains", contains],
]);

export class Plan {
  readonly paths = ["id"];
  readonly compare: (a: Row, b: Row) => number;
  /** For each of the paths that it sorts by, which come first, whether the order is descending. */
  readonly descending: boolean[] = [];
  /** The index of the path that it sorts by first. */
  lead!: number;
  /** The app's own function, which needs the whole document. */
  readonly filter?: (record: Fields) => boolean;
  /** The ids that an `in` allows, if every match must pass it. */
  ids?: string[];
  /** The result is the matches from `start` up to `end`. */
  readonly start: number;
  readonly end: number;

  private readonly tests: Test[] = [];
  private readonly readers: ((record: Fields) => unknown)[];

  constructor(
    private readonly shape: Shape,
    {
      where,
      orderBy,
      after,
      offset = 0,
      limit = Infinity,
      parent,
      with: joins,
    }: Query<any> & { with?: unknown },
  ) {
    if (joins) throw invalid('"with" cannot be used here');
    if (parent !== undefined && !shape.link && !shape.source?.parent)
      throw invalid(`${shape.name} has no parent`);
    if (!(limit >= 0)) throw invalid("a limit cannot be negative");
    if (!(offset >= 0)) throw invalid("an offset cannot be negative");
    [this.start, this.end] = [offset, offset + limit];
    this.compare = this.compileOrder(orderBy);
    const sortedBy = this.paths.length;
    if (typeof where === "function") this.filter = where as Plan["filter"];
    else this.compileWhere(where ?? {}, "", this.tests);
    this.readers = this.paths.map((path) => keyReader(shape, path));
    if (after === undefined) return;
    const bound = this.row(after as Fields);
    const missing = bound.slice(0, sortedBy).indexOf(undefined);
    if (missing >= 0) throw invalid(`the record to list after has no "${this.paths[missing]}"`);
    this.tests.push((row) => this.compare(row, bound) > 0);
  }

  row(record: Fields): Row {
    return this.readers.map((read) => read(record));
  }

  /** Leaves out `filter`. */
  test(row: Row): boolean {
    const { tests } = this;
    for (let i = 0; i < tests.length; i++) if (!tests[i](row)) return false;
    return true;
  }

  private compileWhere(where: object, prefix: string, tests: Test[]): Test[] {
    for (const [name, condition] of Object.entries(where)) {
      const path = prefix + name;
      if (condition === undefined) continue;
      if (name === "or" && Array.isArray(condition) && !this.hasField(path)) {
        if (!condition.every(isPlain)) throw invalid('"or" takes a list of objects');
        const branches = condition.map((branch) => this.compileWhere(branch, prefix, []));
        tests.push((row) => branches.some((all) => all.every((test) => test(row))));
        continue;
      }
      if (isPlain(condition) && this.shape.fields.some((f) => f.path.startsWith(`${path}.`))) {
        this.compileWhere(condition, `${path}.`, tests);
        continue;
      }
      const column = this.column(path);
      const comparison = isPlain(condition) ? condition : { eq: condition };
      for (const [operator, given] of Object.entries(comparison)) {
        const holds = OPERATORS.get(operator);
        if (!holds)
          throw invalid(`"${operator}" is not one of ${[...OPERATORS.keys()].join(", ")}`);
        if (given === undefined) continue;
        const kind = typeAt(this.shape, path)?.kind;
        if (holds === contains && path !== "id" && !/string|enum|array|json/.test(`${kind}`))
          throw invalid(`"${path}" is not text or an array`);
        let operand = keyMaker(this.shape, path)(given);
        if (operator === "in") {
          if (!Array.isArray(operand)) throw invalid('"in" takes a list');
          operand = new Set(operand);
          if (column === 0 && tests === this.tests)
            this.ids = [...(operand as Set<unknown>)].filter((id) => typeof id === "string");
        }
        tests.push((row) => holds(row[column], operand));
      }
    }
    return tests;
  }

  private compileOrder(orderBy: Query<any>["orderBy"]): Plan["compare"] {
    const terms = [orderBy ?? [], "id"].flat().flatMap((order): [string, unknown][] => {
      if (typeof order !== "string") return Object.entries(order);
      return [order.startsWith("-") ? [order.slice(1), "desc"] : [order, "asc"]];
    });
    const comparisons = terms.map(([path, direction]): Plan["compare"] => {
      if (direction !== "asc" && direction !== "desc") throw invalid('an order is "asc" or "desc"');
      const column = this.column(path);
      const sign = direction === "asc" ? 1 : -1;
      this.lead ??= column;
      this.descending[column] ??= sign < 0;
      return (a, b) => sign * compareValues(a[column], b[column]);
    });
    return comparisons.reduceRight((rest, first) => (a, b) => first(a, b) || rest(a, b));
  }

  /** A field that the version lacks is an error, since a query on it would quietly match nothing. */
  private column(path: string): number {
    const { shape, paths } = this;
    if (paths.includes(path)) return paths.indexOf(path);
    if (!this.hasField(path)) throw invalid(`${shape.name} has no field "${path}"`);
    return paths.push(path) - 1;
  }

  private hasField(path: string): boolean {
    const { shape } = this;
    return (
      shape.fields.some((field) => field.path === path) ||
      shape.part?.owner === path ||
      shape.lists.some((child) => child.list!.path === path)
    );
  }
}
