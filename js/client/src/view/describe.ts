// Ops in words that people can read.

import { valueAt } from "../data.js";
import { DELETE, NOBODY, put } from "../lens/index.js";
import type { Fields, Op, Shape, Translator, Value } from "../lens/index.js";
import type { NamedOp } from "../types.js";
import { FIRST_PENDING_POSITION, type SpaceView } from "./space-view.js";

const OP_NAMES = ["create", "update", "delete", "restore"] as const;

/** Returns an op as its writer named it. */
export function describe(translator: Translator, version: number, op: Op): NamedOp {
  const values = new Map(op.sets.map(({ slot, value }) => [slot, value]));
  return name(translator.writerOf(version, op)!, op, values);
}

/** Returns what an op would set in the view's version, or nothing if that has no such table. */
export function translate(view: SpaceView, version: number, op: Op): NamedOp[] {
  const { reader } = view.lenses;
  const stamp = { ...NOBODY, position: FIRST_PENDING_POSITION, version };
  const cells = [
    ...view.record(op.table, op.id).cells,
    ...op.sets.map((s) => ({ ...stamp, ...s })),
  ];
  const shape = reader.showing(view.lenses.version, op.table, op.id, cells, op.sets[0]?.slot);
  if (!shape) return [];
  const { fields } = reader.view(shape, op.id, cells, view);
  const values = new Map(op.sets.map(({ slot, value }) => [slot, value]));
  for (const { slot, keys } of shape.fields) {
    const reached = op.sets.some((set) => reader.marks(set.slot, slot));
    if (reached) values.set(slot, valueAt(fields, keys) as Value);
  }
  return [name(shape, op, values)];
}

function name(shape: Shape, { kind, id }: Op, values: Map<number, Value>): NamedOp {
  const named: Fields = { op: OP_NAMES[kind - 1], collection: shape.name, id };
  if (kind < DELETE) named.set = {};
  for (const [slot, value] of values) {
    const field = shape.bySlot.get(slot);
    // A list's link and order are the op's `parent` and `position`.
    if (field && !field.node.condition)
      put(
        named,
        shape.fields.includes(field) || field.hidden ? ["set", ...field.keys] : field.keys,
        value,
      );
  }
  return named as unknown as NamedOp;
}
