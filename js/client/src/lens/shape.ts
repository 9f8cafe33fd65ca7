// A table as one version sees it, and what that version may write to it.

import { encodeUtf8 } from "../base/platform.js";
import { entry } from "../base/data.js";
import { type MergeRule, MAX_SLOTS } from "./catalog.js";
import type { Condition, Slot, SlotDef, Table, Type, Version } from "./catalog.js";
import { Reading, type Formulas } from "./formula.js";
import { kindOf, MAX_ID_BYTES, type Op, type SlotWrite } from "./op.js";
import { makeCell, NO_RECORDS, NOBODY, type Fields } from "./record.js";
import { fillOf, type SlotNode } from "./route.js";
import { holds, isText } from "./values.js";

/** A slot under the name that one version gives it. */
export interface ShapeField {
  readonly path: string;
  /** The path, split at its dots. */
  readonly keys: string[];
  readonly slot: Slot;
  readonly def: SlotDef;
  readonly node: SlotNode;
  /** The table does not show it, but a create may write it to meet a condition. */
  readonly hidden: boolean;
  /** The setting that its own version gives it. */
  readonly merge?: MergeRule;
}

export interface Shape extends Omit<Table, "fields"> {
  /** The list's path, split at its dots. */
  readonly keys: string[];
  /** Set if link is. */
  readonly parent?: Shape;
  /** The lists that appear inside this table's records. */
  readonly lists: Shape[];
  readonly fields: ShapeField[];
  /** All that the version may write: the fields, a list's link and order, and the hidden ones. */
  readonly bySlot: Map<Slot, ShapeField>;
  /** What a create writes to the slots that it leaves out. Usually nothing. */
  readonly fills: Map<Slot, SlotWrite>;
  /** For each condition among the fills, the slots that it reads. A create that is given any leaves it out. */
  readonly pins: Map<Slot, Slot[]>;
  /** Of the fields. */
  readonly reading: Reading;
  /** What must be true of a record for it to show, and a reading of those slots. */
  readonly conditions: Condition[];
  readonly tests: Reading;
  /** Its link, and then each reference that cascades. */
  readonly ties: { slot: Slot; to: Shape }[];
  /** The version's tables of the same records. The first is the one that shows whole records. */
  readonly siblings: Shape[];
  /** Whether it shows anything that depends on records other than its own, its items and its link's. */
  readsOthers: boolean;
  /** Set only for a composite: its sources, and for an entity the collections that refer to it. */
  readonly sources?: Shape[];
  readonly referrers?: Shape[];
  /**
   * A view's keys, in order. It is kept, not read: V8 makes a hash table of an object that is
   * given more than about 16 keys one by one, unless another with the same keys is alive.
   */
  readonly blank: Fields;
}

/** Returns the tables of a version. `narrows` are the conditions that other versions put on it. */
export function compileShapes(version: Version, formulas: Formulas, narrows: Slot[]): Shape[] {
  const shapes: Shape[] = [];
  const siblings = new Map<Slot, Shape[]>();
  for (const table of version.tables) {
    const { slot, name, link, list } = table;
    const parent = list
      ? shapes.find((other) => `${other.name}.${list.path}` === name)
      : link && siblings.get(link.table)![0];
    const shape: Shape = {
      ...table,
      ...compileFields(version.number, table, formulas, narrows),
      keys: list?.path.split(".") ?? [],
      parent,
      lists: [],
      ties: [],
      siblings: entry(siblings, slot, () => []),
      readsOthers: false,
    };
    const wholes = version.tables.filter((other) => other.slot === slot && !other.part);
    const whole = wholes.find((other) => !other.shape) ?? wholes[0];
    shape.siblings[table === whole ? "unshift" : "push"](shape);
    if (list) parent!.lists.push(shape);
    shapes.push(shape);
  }
  for (const shape of shapes) {
    for (const { slot, table } of parentsOf(shape)) {
      shape.ties.push({ slot, to: siblings.get(table)![0] });
    }
  }
  for (const shape of shapes) shape.readsOthers = readsOthers(shape);
  return shapes;
}

/** Returns the ways in which a record is hidden with another: its link, then references that cascade. */
export function parentsOf({ link, refs = [] }: Pick<Table, "link" | "refs">) {
  return [...(link ? [link] : []), ...refs.filter((ref) => ref.cascade)];
}

/** Returns the type of what the app reads at a path, whether that is stored as a field or as a list. */
export function typeAt(shape: Shape, path: string): Type | undefined {
  const child = shape.lists.find(({ list }) => list!.path === path);
  if (!child) return shape.fields.find((field) => field.path === path)?.def.type;
  const of: Type = child.list!.scalar ? child.fields[0].def.type : { kind: "object" };
  return child.list!.form === "first" ? of : { kind: "array", of };
}

function compileFields(version: number, table: Table, formulas: Formulas, narrows: Slot[]) {
  const { nodes } = formulas;
  const { link, list, where = [] } = table;
  const bySlot = new Map<Slot, ShapeField>();
  const fills = new Map<Slot, SlotWrite>();
  const allow = (slot: Slot, path: string, hidden = false, merge?: MergeRule) => {
    const node = nodes.get(slot)!;
    const field = { path, keys: path.split("."), slot, def: node.def, node, hidden, merge };
    const value = hidden || table.part ? undefined : fillOf(node);
    if (value !== undefined) fills.set(slot, { slot, value, fill: true });
    bySlot.set(slot, field);
    return field;
  };
  const fields = table.fields.map((field) => allow(field.slot, field.path, false, field.merge));
  if (list) {
    allow(link!.slot, "parent");
    allow(list.order, "position");
  }
  // A create needs only the slots that meet the conditions. But an amendment can change which those
  // are, and must not make an edit invalid that a device has already made.
  // A server may also have to write a sum that a formula starts in its older units.
  const hides = fields.some(({ def, node }) => def.type.kind === "int" && node.source?.started);
  const prefix = `${nodes.get(table.slot)!.def.name}.`;
  for (const { slot, def } of where.length > 0 || hides ? nodes.values() : []) {
    const isOwn = def.table === table.slot && slot !== table.slot;
    if (!isOwn || slot >= (version + 1) * MAX_SLOTS || bySlot.has(slot)) continue;
    allow(slot, def.name.startsWith(prefix) ? def.name.slice(prefix.length) : def.name, true);
  }
  for (const { slot, is } of where) {
    const formula = formulas.all.find((each) => each.slot === slot)!;
    for (const set of (is ? formula.then : formula.else) ?? []) fills.set(set.slot, set);
  }
  const own = narrows.filter((slot) => nodes.get(slot)!.def.table === table.slot);
  const conditions = [...where, ...own.map((slot) => ({ slot, is: true }))];
  const read = (all: { slot: Slot }[]) =>
    new Reading(
      formulas,
      all.map(({ slot }) => slot),
    );
  // If only its collection says which side of a partition a record is on, an amendment must not move it.
  // So a create also writes each condition that its fills alone decide.
  const pins = new Map<Slot, Slot[]>();
  const filled = [...fills.values()]
    .sort((a, b) => a.slot - b.slot)
    .map(({ slot, value, fill }) => makeCell(NOBODY, slot, value, fill));
  for (const { slot, is } of table.part ? [] : where) {
    const inputs = formulas.cellsRead(slot);
    if (!inputs || read([{ slot }]).values("", filled, NO_RECORDS)[0] !== is) continue;
    fills.set(slot, { slot, value: is, fill: true });
    pins.set(slot, inputs);
  }
  const blank = Object.fromEntries(["id", ...fields.map((f) => f.keys[0])].map((k) => [k, null]));
  return {
    fields,
    bySlot,
    fills,
    pins,
    conditions,
    reading: read(fields),
    tests: read(conditions),
    blank,
  };
}

function readsOthers(shape: Shape): boolean {
  const { reading, tests, part, siblings, lists } = shape;
  const cascades = ({ refs, parent }: Shape): boolean =>
    !!refs?.some((ref) => ref.cascade) || (!!parent && cascades(parent));
  return (
    reading.tables.size + tests.tables.size > 0 ||
    cascades(shape) ||
    (!!part && siblings[0].ties.length > 0) ||
    lists.some(readsOthers)
  );
}

/** Returns what is wrong with an op, if anything. */
export function checkOp(
  shape: Shape,
  op: Pick<Op, "id" | "create" | "writes">,
): string | undefined {
  const { id, writes } = op;
  const kind = kindOf(op);
  if (shape.part && kind !== "update") {
    return `it is part of the records of ${shape.siblings[0].name}, so it can only be updated`;
  }
  if (!isId(id)) return `an id must be text of 1 to ${MAX_ID_BYTES} bytes`;
  if (kind === "delete" || kind === "restore") return undefined;
  let previous = -1;
  for (const { slot, value } of writes) {
    const field = shape.bySlot.get(slot);
    if (!field) return `there is no field with slot ${slot}`;
    if (slot <= previous) return `${field.path} is set twice, or out of order`;
    previous = slot;
    const problem = checkValue(shape, field, value);
    if (problem) return `${field.path} ${problem}`;
  }
  if (kind !== "create") return undefined;
  for (const field of shape.bySlot.values()) {
    const needed = !field.hidden && !isNullable(shape, field) && field.def.default === undefined;
    if (needed && !writes.some((write) => write.slot === field.slot))
      return `${field.path} is required`;
  }
  return undefined;
}

function isNullable({ list, link }: Shape, { slot, def }: ShapeField): boolean {
  return !def.required && def.default === undefined && !(list && slot === link!.slot);
}

/** Positions are limited to text that sorts the same as UTF-8 and as UTF-16. */
const POSITION = /^[ -~]+$/;

export function checkValue(shape: Shape, field: ShapeField, value: unknown): string | undefined {
  if (value === null) return isNullable(shape, field) ? undefined : "cannot be null";
  if (!holds(field.def.type, value)) return `must be ${describe(field.def.type)}`;
  if (field.slot === shape.link?.slot && !isId(value)) {
    return `must be the id of a record of ${shape.parent!.name}`;
  }
  if (field.slot === (shape.list?.order ?? shape.position) && !POSITION.test(value as string)) {
    return "must be printable ASCII, and not empty";
  }
  return undefined;
}

function isId(id: unknown): boolean {
  if (!isText(id) || id === "") return false;
  // A UTF-16 unit takes at most three bytes, so short ids need no encoding.
  return id.length * 3 <= MAX_ID_BYTES || encodeUtf8(id).length <= MAX_ID_BYTES;
}

const DESCRIPTIONS: Partial<Record<Type["kind"], string>> = {
  string: "a string of well-formed Unicode",
  int: "a whole number of at most 2^53 - 1",
  number: "a finite number",
  timestamp: "an RFC 3339 timestamp, as a string",
  date: 'a date, such as "2027-02-28"',
  decimal: 'a decimal in text, such as "12.50"',
  bytes: "base 64 text, with padding",
  file: "a file, as `await db.files.add(blob)` returns it",
  json: "plain JSON",
  object: "an object with the declared fields",
};

function describe({ kind, values, of }: Type): string {
  if (values) return `one of ${values.join(", ")}`;
  if (of) return `${kind === "map" ? "a map" : "an array"} whose items are each ${describe(of)}`;
  return DESCRIPTIONS[kind] ?? `a ${kind}`;
}
