// A draft is a copy of a record that remembers where the app has assigned to it. Comparing values
// is not enough: assigning the value already shown is sometimes a write (see ops.ts).

import { isPlain, type Plain } from "../data.js";

/** Deeper than any valid value, so a cycle ends here and is then refused as too deep. */
const MAX_COPY_DEPTH = 40;

/** For each object of a draft, the keys that have been assigned or deleted. */
const assigned = new WeakMap<object, Set<PropertyKey>>();

export function makeDraft<T>(value: T): T {
  if (Array.isArray(value)) return value.map(makeDraft) as T;
  if (!isPlain(value)) return value;
  const keys = new Set<PropertyKey>();
  const fields = Object.fromEntries(Object.entries(value).map(([k, v]) => [k, makeDraft(v)]));
  const draft = new Proxy(fields, {
    set: (target, key, v) => keys.add(key) && Reflect.set(target, key, v),
    deleteProperty: (target, key) => keys.add(key) && Reflect.deleteProperty(target, key),
  });
  assigned.set(draft, keys);
  return draft as T;
}

/** Reports whether the app put there what is at a path, itself or as part of an object. */
export function wasAssigned(object: unknown, keys: readonly string[]): boolean {
  for (const key of keys) {
    if (assigned.get(object as object)?.has(key) ?? true) return true;
    object = (object as Plain)[key];
  }
  return false;
}

/** Reports whether the app assigned the very field at a path of a draft, or gave no other field. */
export function isSingledOut(object: unknown, keys: readonly string[]): boolean {
  let [alone, own] = [true, false];
  for (const key of keys) {
    if (!isPlain(object)) return false;
    alone &&= Object.keys(object).length === 1;
    own = assigned.get(object)?.has(key) ?? false;
    object = object[key];
  }
  return alone || own;
}

/** Reports whether an object is the draft or a part of it, as the result of an assignment is. */
export function isWithin(draft: unknown, object: object): boolean {
  if (typeof draft !== "object" || draft === null) return false;
  return draft === object || Object.values(draft).some((part) => isWithin(part, object));
}

/** Returns a copy that the app cannot change later. What is not JSON is left for validation. */
export function detach(value: unknown, depth = 0): unknown {
  if (depth > MAX_COPY_DEPTH) return undefined;
  if (Array.isArray(value)) return Array.from(value, (item) => detach(item, depth + 1));
  if (!isPlain(value)) return value === 0 ? 0 : value; // zero has no sign
  const present = Object.entries(value).filter(([, v]) => v !== undefined);
  return Object.fromEntries(present.map(([key, v]) => [key, detach(v, depth + 1)]));
}
