// A draft is a copy of a record that remembers where the app has assigned to it. Comparing values
// is not enough: assigning the value already shown is sometimes a write (see ops.ts).

import { define, isPlain, put, type Plain } from "../base/data.js";

/** Deeper than any valid value, so a cycle ends here and is then refused as too deep. */
const MAX_COPY_DEPTH = 40;

const originals = new WeakMap<object, object>();
/** For each object of a draft, the keys that have been assigned or deleted. */
const assignments = new WeakMap<object, Set<PropertyKey>>();
const arrays = new WeakMap<object, unknown[]>();
/**
 * The originals whose keys the app has listed in the latest draft, as it does to make a copy,
 * and the arrays from which it has taken a single item.
 */
let noted = new WeakSet<object>();

/** Returns a draft, and calls the app's function with it. */
export function withDraft<T>(
  value: T,
  change: (draft: T) => unknown,
): [draft: T, returned: unknown] {
  const parts: object[] = [];
  const draft = makeDraft(value, parts);
  const returned = change(draft);
  noted = new WeakSet(parts);
  return [draft, returned];
}

/** An item is copied only when the app reads it, so to append to a long array copies none. */
function draftOfArray(original: unknown[], notes: object[]): unknown[] {
  const items = [...original];
  if (items.every((item) => typeof item !== "object" || !item)) return items;
  const draft: unknown[] = new Proxy(items, {
    get(target, key) {
      const item = target[key as never];
      if (key === "splice" || key === "pop" || key === "shift")
        return (...args: unknown[]) => {
          if (!args.length || (args.length === 2 && args[1] === 1)) notes.push(target);
          return (item as Function).call(draft, ...args);
        };
      if (typeof item === "object" && item === original[key as never] && Object.hasOwn(target, key))
        target[key as never] = makeDraft(item, notes);
      return target[key as never];
    },
  });
  arrays.set(draft, items);
  return draft;
}

/** Returns a part of a draft such that, if it is an array, the items which the app has not read are the originals. */
export const asLeft = <T>(part: T): T => (arrays.get(part as object) as T) ?? part;

function makeDraft<T>(value: T, notes: object[]): T {
  if (Array.isArray(value)) return draftOfArray(value, notes) as T;
  if (!isPlain(value)) return value;
  const assigned = new Set<PropertyKey>();
  const fields = {};
  for (const key of Object.keys(value)) define(fields, key, makeDraft(value[key], notes));
  const draft = new Proxy(fields, {
    set: (target, key, v) => assigned.add(key) && Reflect.set(target, key, v),
    deleteProperty: (target, key) => assigned.add(key) && Reflect.deleteProperty(target, key),
    ownKeys: (target) => (notes.push(value), Reflect.ownKeys(target)),
  });
  originals.set(draft, value);
  assignments.set(draft, assigned);
  return draft as T;
}

/** Returns the object that a part of a draft was made from. */
export const originalOf = (part: unknown) => originals.get(part as object);

/** Reports whether the app may have copied an object of the latest draft, as with `{ ...item }`, or has taken a single item out of an array. */
export const wasTakenFrom = (part: unknown) => noted.has(part as object);

/** Reports whether the app put there what is at a path, itself or as part of an object. */
export function wasAssigned(object: unknown, keys: readonly string[]): boolean {
  for (const key of keys) {
    if (assignments.get(object as object)?.has(key) ?? true) return true;
    object = (object as Plain)[key];
  }
  return false;
}

/** Reports whether the app has assigned a member of an object, or anything inside that. */
export function hasAssigned(object: Plain, key: string): boolean {
  const isTouched = (part: unknown): boolean =>
    (arrays.has(part as object) || assignments.has(part as object)) &&
    (!!assignments.get(part as object)?.size ||
      Object.values(asLeft(part as object)).some(isTouched));
  return wasAssigned(object, [key]) || isTouched(object[key]);
}

/** Reports whether the app assigned the very field at a path of a draft, or gave no other field. */
export function isSingledOut(object: unknown, keys: readonly string[]): boolean {
  let alone = true;
  let own = false;
  for (const key of keys) {
    if (!isPlain(object)) return false;
    alone &&= Object.keys(object).length === 1;
    own = assignments.get(object)?.has(key) ?? false;
    object = object[key];
  }
  return alone || own;
}

/** Reports whether an object is the draft or a part of it, as the result of an assignment is. */
export function isWithin(draft: unknown, object: object): boolean {
  if (typeof draft !== "object" || !draft) return false;
  return draft === object || Object.values(asLeft(draft)).some((part) => isWithin(part, object));
}

/** Returns a copy that the app cannot change later. What is not JSON is left for validation. */
export function detach(value: unknown, depth = 0): unknown {
  if (depth > MAX_COPY_DEPTH) return undefined;
  if (Array.isArray(value)) return Array.from(asLeft(value), (item) => detach(item, depth + 1));
  if (!isPlain(value)) return value === 0 ? 0 : value; // zero has no sign
  const present = Object.entries(value).filter(([, v]) => v !== undefined);
  return Object.fromEntries(present.map(([key, v]) => [key, detach(v, depth + 1)]));
}

/** Is `detach`, except that it shares what the SDK has given out, which is frozen. */
export const kept = (value: unknown) => (Object.isFrozen(value) ? value : detach(value));

/** Returns a form's values as they are now, without copying the lists that it has left alone. */
export function keptForm(values: object): Plain {
  const given = Object.entries(values).filter(([, value]) => value !== undefined);
  return Object.fromEntries(given.map(([name, value]) => [name, kept(value)]));
}

/** Returns a copy of a record with another value at a path. */
export function withValue(record: Plain, keys: readonly string[], value: unknown): Plain {
  const copy = { ...record };
  if (keys.length > 1) copy[keys[0]] = detach(copy[keys[0]]);
  put(copy, keys, value);
  return copy;
}
