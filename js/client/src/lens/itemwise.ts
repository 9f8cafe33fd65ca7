// The lens that changes the objects inside an array or a map.
//
// An array is one slot, and an app writes all of it at once. But the lens works on one item at a time,
// so that a write changes only the items that its author changed, and a failure stays within its item.
// It does that with a memory: the array as the other side last wrote it. Each item is found again there,
// and keeps whatever its writer could not see. spec/lenses.md, section 5.7, has the rules.

import { equal } from "../data.js";
import { align, BUDGET, compareText, Failure, identify, metered } from "../expr/index.js";
import type { Node } from "../expr/index.js";
import type { ItemsLens, Lens, Type, Value } from "./catalog.js";
import type { Fields } from "./record.js";
import { holds, put } from "./values.js";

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
export function itemwise({ items, up, down }: Lens, older: Type, newer: Type): Direction[] {
  const both = [
    new Direction(items!, older, newer, items!.older, items!.newer, up, items!.start),
    new Direction(items!, newer, older, items!.newer, items!.older, down),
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
    private readonly source: Type,
    private readonly target: Type,
    private readonly from: string[] = [],
    private readonly to: string[] = [],
    readonly compute?: Node[],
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
    const plain = (this.wraps ? source : target).of!;
    const shows = (item: Value) => plain.kind === "json" || at(item, VALUE) !== null;
    if (back.wraps) return value && (value as Value[]).filter(shows).map((v) => at(v, VALUE));
    const remembered = this.wraps ? ((memory ?? []) as Value[]) : [];
    if (this.wraps) {
      value &&= (value as Value[]).map((each) => set({}, VALUE, each));
      memory = remembered.filter(shows);
    }
    this.left = back.left = PASS_BUDGET;
    const shown = back.walk(this.wraps ? target : source, route, memory, null, null);
    let result = this.walk(target, route, value, memory, shown);
    remembered.forEach((item, i) => shows(item) || ((result ??= []) as Value[]).splice(i, 0, item));
    return result && target.keyed && !source.keyed
      ? (identify([result, this.lens.key]) as Value)
      : result;
  }

  /** Translates `v`. `former` is what it was on the other side, and `shown` how that looked on this one. */
  private walk(type: Type, route: string[], v: Value, former: Value, shown: Value): Value {
    if (v === null) return null;
    const inner = (type: Type, route: string[], key: Key, formerKey = key) =>
      this.walk(type, route, at(v, key), at(former, formerKey), at(shown, formerKey));
    if (type.kind === "array") {
      const pairs = align([v, shown ?? [], this.keyOf(type.of!, route)]);
      return pairs.map((formerIndex, i) => inner(type.of!, route, i, formerIndex));
    }
    if (type.kind === "map") {
      return Object.fromEntries(keysOf(v).map((key) => [key, inner(type.of!, route, key)]));
    }
    const item = { ...(v as Fields) };
    const [name, ...rest] = route;
    if (name) return set(item, name, inner(type.fields![name], rest, name));

    const { from, to, compute, start } = this;
    const inputs = fieldsOf(v, from);
    const keeps = former !== null && (!compute || equal(inputs, fieldsOf(shown, from)));
    for (const name of from) delete item[name];
    to.forEach((name, i) => {
      const others = () => keysOf(type.fields).filter((other) => other !== name);
      let value: Value | undefined;
      if (keeps) value = at(former, name);
      else if (compute) value = this.evaluate(compute[i], inputs, type.fields![name]);
      else if (start !== undefined)
        value = this.evaluate(start, fieldsOf(v, others()), type.fields![name]);
      set(item, name, value ?? null);
    });
    return item;
  }

  /** Returns the field that tells items of this type apart, if one does. */
  private keyOf({ kind, fields }: Type, route: string[]): string | undefined {
    if (this.lens.key && route.length === 0 && kind === "object") return this.lens.key;
    return fields?.id && (route.length > 0 || !this.to.includes("id")) ? "id" : undefined;
  }

  /** Returns undefined if the expression fails, or if its value is not of the type. */
  private evaluate(tree: Node, inputs: Value[], type: Type): Value | undefined {
    if (!this.programs.has(tree)) this.programs.set(tree, metered(tree));
    const { result, steps } = this.programs.get(tree)!(inputs, this.left);
    this.left = Math.max(this.left - steps, 0);
    const fits = result === null || (!(result instanceof Failure) && holds(type, result));
    return fits ? (result as Value) : undefined;
  }

  /** Compares what the two sides hold now, so it finds a gap whichever side wrote last. */
  gaps(source: Value, target: Value): Gap[] {
    const gaps: Gap[] = [];
    const search = (type: Type, route: string[], path: string[], from: Value, to: Value) => {
      const inner = (type: Type, route: string[], key: Key) =>
        search(type, route, [...path, `${key}`], at(from, key), at(to, key));
      if (from === null || to === null) return;
      if (Array.isArray(to)) {
        if (to.length === (from as Value[]).length) to.forEach((_, i) => inner(type.of!, route, i));
      } else if (type.of) {
        for (const key of keysOf(to)) inner(type.of, route, key);
      } else if (route.length > 0) {
        inner(type.fields![route[0]], route.slice(1), route[0]);
      } else {
        const inputs = fieldsOf(from, this.from);
        this.to.forEach((field, i) => {
          if (at(to, field) !== null || inputs.every((input) => input === null)) return;
          if (this.evaluate(this.compute![i], inputs, type.fields![field]) !== undefined) return;
          gaps.push({ path, field, from: this.from.map((name, j) => [name, inputs[j]]) });
        });
      }
    };
    this.left = PASS_BUDGET;
    try {
      search(this.target, this.route, [], source, target);
    } catch {
      // An expression is too new for this SDK, so a write from the other side fails as a whole.
    }
    return gaps;
  }

  /** Returns the paths that a path into the source becomes in the target: none if its field is removed. */
  follow(path: string[]): string[][] {
    if (this.back.wraps) return [];
    let [type, route, i] = [this.source, this.route, 0];
    for (; i < path.length && (type.of || path[i] === route[0]); i++) {
      if (type.of) type = type.of;
      else [type, route] = [type.fields![route[0]], route.slice(1)];
    }
    if (route.length > 0 || !this.from.includes(path[i])) return [path];
    return this.to.map((name) => [...path.slice(0, i), name, ...path.slice(i + 1)]);
  }
}

type Key = string | number;

/** Returns an item of an array or a member of an object, or null. */
export const at = (v: Value, key: Key): Value =>
  v !== null && Object.hasOwn(v as Fields, key) ? (v as Fields)[key] : null;

const fieldsOf = (item: Value, names: string[]) => names.map((name) => at(item, name));

const keysOf = (object: unknown) => Object.keys(object as Fields).sort(compareText);

/** Sets one member of an object, in place. Null takes the member away. */
function set(object: Fields, name: string, value: Value): Fields {
  if (value === null) delete object[name];
  else put(object, [name], value);
  return object;
}
