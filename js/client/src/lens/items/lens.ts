// The lens that changes the objects inside an array or a map.
//
// An array is one slot, and an app writes all of it at once. But the lens works on one item at a time,
// so that a write changes only the items that its author changed, and a failure stays within its item.
// It does that with a memory: the array as the other side last wrote it. Each item is found there by its
// hidden id, and keeps whatever its writer could not see.

import { equal } from "../../base/data.js";
import { align, BUDGET, Failure, metered, type Node } from "../../expr/index.js";
import type { ItemsLens, Lens, Type, Value } from "../catalog.js";
import { holds } from "../values.js";
import { at, CHOSEN, derive, idOf, idsOf, indexesOf, isList, keysOf, listOf } from "./ids.js";
import { strip, typeAt, withMember, type Item } from "./ids.js";

/** How many steps the expressions may take, in all, in one pass over the items. */
const PASS_BUDGET = 4 * BUDGET;

/** The field that holds a plain value, once that has become an object. */
const VALUE = "value";

/** A field of one item that is null because its expression fails on the fields `from`. */
export interface Gap {
  path: string[];
  field: string;
  from: [name: string, value: Value][];
}

/** Returns both directions of a lens, whose first slot on each side has these types. */
export function itemwise(lens: Lens, older: Type, newer: Type): Direction[] {
  const { items, up, down, consumes, introduces } = lens;
  // Only a rename has no memory.
  const renames = up?.length === 1 && consumes.length === 1 && introduces.length === 1;
  const both = [
    new Direction(items!, renames, older, newer, items!.older, items!.newer, up, items!.start),
    new Direction(items!, renames, newer, older, items!.newer, items!.older, down),
  ];
  [both[1].back, both[0].back] = both;
  return both;
}

export class Direction {
  back!: Direction;

  private readonly route: string[];
  private readonly programs = new Map<Node, ReturnType<typeof metered>>();
  /** The steps that the present pass may still take. */
  private left = 0;

  /** `from` are the fields that leave each object, and `to` those that enter it. */
  constructor(
    readonly lens: ItemsLens,
    /** The one field is copied, with any hidden ids in it. */
    readonly renames: boolean,
    private readonly source: Type,
    private readonly target: Type,
    readonly from: string[] = [],
    readonly to: string[] = [],
    readonly compute: Node[] = [],
    private readonly start?: Node,
  ) {
    this.route = lens.route ?? [];
  }

  /** A second input is the memory of the output, and a second output that of the input. */
  readonly run = ([value, memory = null]: Value[]): Value[] => {
    try {
      return [this.translate(value, memory), value];
    } catch {
      return []; // an expression is too new for this SDK
    }
  };

  /** Whether it leads to items that have no ids of their own. */
  get dropsIds(): boolean {
    return !!this.source.keyed && this.from.includes("id") && this.route.length === 0;
  }

  /** Whether it puts plain values into objects, each with one field. */
  private get wraps(): boolean {
    return this.source.of!.kind !== "object" && this.target.of!.kind === "object";
  }

  private translate(value: Value, memory: Value): Value {
    const { source, target, back, route } = this;
    if (this.wraps) return this.wrap(value, listOf(memory));
    if (value === null) return null;
    if (back.wraps)
      return listOf(value)
        .filter((item) => back.showsValue(item))
        .map((item) => at(item, VALUE));
    this.left = back.left = PASS_BUDGET;
    const shown =
      this.compute.length > 0 && !this.renames
        ? back.walk(source, target, route, memory, null, null)
        : null;
    return this.walk(target, source, route, value, memory, shown);
  }

  /** Is for the direction that wraps. An item with no value is left out of the plain values, unless null is one. */
  private showsValue(item: Item): boolean {
    return this.source.of!.kind === "json" || at(item, VALUE) !== null;
  }

  /** Plain values have no ids, so they find their items by content. An item with no value stays at its index. */
  private wrap(value: Value, memory: Item[]): Value {
    const values = listOf(value) as Value[];
    const visible = memory.filter((item) => this.showsValue(item));
    if (value === null && visible.length === memory.length) return null;
    const bare = (plain: Value) => withMember({}, VALUE, strip(this.source.of, plain));
    const pairs = align([
      values.map(bare),
      visible.map((item) => bare(at(item, VALUE))),
      this.lens.key,
    ]);
    const items = pairs.map((j, i) => withMember({ ...visible[j] }, VALUE, values[i]));
    memory.forEach((item, i) => this.showsValue(item) || items.splice(i, 0, item));
    return derive(this.target, items);
  }

  /** Translates `v` into a type. `former` is what it was on the other side, and `shown` how that looked on this one. */
  private walk(
    type: Type,
    from: Type,
    route: string[],
    v: Value,
    former: Value,
    shown: Value,
  ): Value {
    if (v === null) return null;
    if (type.of) {
      const inner = (key: Key, formerKey = key) =>
        this.walk(
          type.of!,
          from.of!,
          route,
          at(v, key),
          at(former, formerKey),
          at(shown, formerKey),
        );
      if (type.kind === "map") return Object.fromEntries(keysOf(v).map((key) => [key, inner(key)]));
      // The parts of an array of arrays or maps have no ids, and go by their place.
      let indexes: Map<string, number> | undefined;
      return listOf(v).map((item, i) => {
        if (!isList(type) || former === null || idOf(at(former, i)) === idOf(item)) return inner(i);
        return inner(i, (indexes ??= indexesOf(idsOf(former))).get(idOf(item)) ?? -1);
      });
    }
    if (route.length === 0) return this.translateItem(type, from, v as Item, former, shown);
    const [name, ...rest] = route;
    const inner = this.walk(
      type.fields![name],
      from.fields![name],
      rest,
      at(v, name),
      at(former, name),
      at(shown, name),
    );
    return withMember({ ...(v as Item) }, name, inner);
  }

  /** Takes the old fields out of an item, and puts the new ones in. */
  private translateItem(type: Type, source: Type, item: Item, former: Value, shown: Value): Item {
    const { from, to, compute, start } = this;
    const result = { ...item };
    for (const name of from) delete result[name];
    if (this.renames) return withMember(result, to[0], at(item, from[0]));
    const inputs = compute.length > 0 ? this.inputs(source, item, from) : undefined;
    const keeps = former !== null && (!inputs || equal(inputs, this.inputs(source, shown, from)));
    to.forEach((name, i) => {
      const tree = inputs ? compute[i] : start;
      const field = type.fields![name];
      if (keeps || tree === undefined) return withMember(result, name, at(former, name));
      const value = this.evaluate(
        tree,
        inputs ?? this.inputs(source, item, keysOf(source.fields)),
        field,
      );
      return withMember(result, name, derive(field, value ?? null, `${name}.`));
    });
    return result;
  }

  /** Returns some fields of an item, as an expression sees them. */
  private inputs({ fields }: Type, item: Value, names: string[]): Value[] {
    const showsId = this.source.keyed && this.route.length === 0;
    return names.map(
      (name) =>
        strip(fields![name], at(item, name)) ?? (showsId && name === CHOSEN ? idOf(item) : null),
    );
  }

  /** Returns undefined if the expression fails, or if its value is not of the type. */
  private evaluate(tree: Node, inputs: Value[], type: Type): Value | undefined {
    if (!this.programs.has(tree)) this.programs.set(tree, metered(tree));
    const { result, steps } = this.programs.get(tree)!(inputs, this.left);
    this.left = Math.max(this.left - steps, 0);
    const fits = result === null || (!(result instanceof Failure) && holds(type, result));
    return fits ? (result as Value) : undefined;
  }

  /**
   * Compares what the two sides hold now, so it finds a gap whichever side wrote last. An item has none if the
   * other side holds only what the lens makes of this one, such as "n/a" for null.
   */
  gaps(source: Value, target: Value): Gap[] {
    const gaps: Gap[] = [];
    const search = (
      type: Type,
      other: Type,
      route: string[],
      path: string[],
      from: Value,
      to: Value,
    ) => {
      const inner = (key: Key, rest = route) =>
        search(
          typeAt(type, `${key}`)!,
          typeAt(other, `${key}`)!,
          rest,
          [...path, `${key}`],
          at(from, key),
          at(to, key),
        );
      if (from === null || to === null) return;
      if (Array.isArray(to)) {
        if (to.length === (from as Value[]).length) to.forEach((_, i) => inner(i));
      } else if (type.of) {
        for (const key of keysOf(to)) inner(key);
      } else if (route.length > 0) {
        inner(route[0], route.slice(1));
      } else {
        const inputs = this.inputs(other, from, this.from);
        this.compute.forEach((tree, i) => {
          const field = this.to[i];
          if (at(to, field) !== null || inputs.every((input) => input === null)) return;
          if (this.evaluate(tree, inputs, type.fields![field]) !== undefined) return;
          const implied = this.back.walk(other, type, [], to, null, null);
          if (equal(inputs, this.inputs(other, implied, this.from))) return;
          gaps.push({ path, field, from: this.from.map((name, j) => [name, inputs[j]]) });
        });
      }
    };
    this.left = this.back.left = PASS_BUDGET;
    try {
      search(this.target, this.source, this.route, [], source, target);
    } catch {
      // An expression is too new for this SDK, so a write from the other side fails as a whole.
    }
    return gaps;
  }

  /** Returns the paths that a path into the source becomes in the target: none if its field is removed. */
  follow(path: string[]): string[][] {
    if (this.back.wraps) return [];
    let type = this.source;
    let route = this.route;
    let i = 0;
    for (; i < path.length && (type.of || path[i] === route[0]); i++) {
      if (type.of) type = type.of;
      else [type, route] = [type.fields![route[0]], route.slice(1)];
    }
    if (route.length > 0 || !this.from.includes(path[i])) return [path];
    return this.to.map((name) => [...path.slice(0, i), name, ...path.slice(i + 1)]);
  }
}

type Key = string | number;
