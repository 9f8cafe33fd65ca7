// A record's values as an app saves them, and as it has them on show afterwards.

import { isPlain, put, valueAt, type Plain } from "../base/data.js";
import { invalid } from "../base/errors.js";
import { listValue } from "../lens/index.js";
import type { Fields, Shape, ShapeField, SlotWrite, Value, View } from "../lens/index.js";
import { strip } from "../lens/items/index.js";
import { detach } from "./draft.js";
import type { Shown } from "./shown.js";

/** Throws if the record has a field that the version lacks, which would otherwise be lost. */
export function checkNames(shape: Shape, id: string, wanted: unknown): void {
  if (!isPlain(wanted)) throw invalid(`a record of ${shape.name} must be an object`);
  if ((wanted.id ?? id) !== id) throw invalid("the id of a record cannot change");
  const paths = ["id", ...shape.fields.map((f) => f.path), ...shape.lists.map((l) => l.list!.path)];
  const owner = shape.part?.owner;
  if (owner && (wanted[owner] ?? id) !== id) throw invalid(`${owner} must be the same as id`);
  if (owner) paths.push(owner);
  const check = (object: Plain, prefix: string) => {
    for (const [key, value] of Object.entries(object)) {
      const path = prefix + key;
      if (value === undefined) continue;
      if (key.includes(".")) throw invalid(`"${path}" must be written as nested objects`);
      if (paths.includes(path)) continue;
      if (!paths.some((known) => known.startsWith(`${path}.`))) {
        throw invalid(`${shape.name} has no field "${path}"`);
      }
      if (isPlain(value)) check(value, `${path}.`);
      else if (value !== null) throw invalid(`${shape.name}.${path} must be an object`);
    }
  };
  check(wanted, "");
}

/** Returns what a slot held, with its hidden ids. */
export const baseIn = ({ fields, standIns, withIds }: View, { slot, keys }: ShapeField) =>
  standIns?.has(slot) ? null : (withIds?.get(slot) ?? (valueAt(fields, keys) as Value));

/** Returns a record as its author sees it once some writes are made. Its fields lack its lists until `withLists` has run. */
export function after(shape: Shape, shown: Shown, writes: readonly SlotWrite[]): Shown {
  const saved: Shown = {
    ...shown,
    fields: { ...shown.fields },
    withIds: new Map(shown.withIds),
    standIns: new Map(shown.standIns),
  };
  for (const { slot, value } of writes) {
    const field = shape.fields.find((each) => each.slot === slot);
    if (slot === shape.list?.order) saved.placed = value as string;
    if (!field) continue;
    putInCopy(saved.fields, field.keys, strip(field.def.type, value));
    saved.standIns!.delete(slot);
    if (field.node.hasIds) saved.withIds!.set(slot, value);
  }
  return saved;
}

/**
 * Puts the lists of a saved record in its fields, once every entry has been added. One that the save has left alone stays the array
 * that was shown, so the next save need not compare its entries.
 */
export function withLists(shape: Shape, saved: Shown, shown?: Shown): Shown {
  shape.lists.forEach((list, i) => {
    if (saved.lists![i] === shown?.lists?.[i]) return;
    const entries = saved.lists![i].map((each) =>
      withLists(list, { ...each, fields: { ...each.fields } }),
    );
    putInCopy(saved.fields, list.keys, listValue(list, entries));
  });
  return saved;
}

/** The objects on the way may be shared with the record that was on show. */
function putInCopy(fields: Fields, keys: readonly string[], value: Value): void {
  if (keys.length > 1) fields[keys[0]] = detach(fields[keys[0]]) as Value;
  put(fields, keys, value);
}
