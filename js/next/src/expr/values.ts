import { asDuration, checkDuration } from "./duration.js";
import { toText } from "./numbers.js";
import {
  asBool,
  asIndex,
  asInt,
  asList,
  asMap,
  asNumber,
  asString,
  isMap,
  length,
  MAX_VALUE_DEPTH,
  MISSING,
  need,
  Opaque,
  OUT_OF_RANGE,
  type Run,
  WRONG_TYPE,
} from "./run.js";
import { asInstant, Instant } from "./timestamp.js";

/** Never fails: values of different types are unequal. */
export function equal(a: unknown, b: unknown): boolean {
  if (Array.isArray(a)) {
    return Array.isArray(b) && a.length === b.length && a.every((item, i) => equal(item, b[i]));
  }
  if (isMap(a)) {
    const keys = Object.keys(a);
    return (
      isMap(b) &&
      keys.length === Object.keys(b).length &&
      keys.every((key) => Object.hasOwn(b, key) && equal(a[key], b[key]))
    );
  }
  if (a instanceof Instant) return b instanceof Instant && a.nanos === b.nanos;
  return a === b && !(a instanceof Opaque);
}

/** Orders two scalars of one type. */
export function compare(a: unknown, b: unknown): number {
  if (typeof a === "number") return a - asNumber(b);
  if (typeof a === "string") return compareText(a, asString(b));
  if (typeof a === "bigint") return Number(a - asDuration(b));
  if (a instanceof Instant) return Number(a.nanos - asInstant(b).nanos);
  return Number(asBool(a)) - Number(asBool(b));
}

/** Orders text by code point, as Go does. The < operator would put emoji before U+E000. */
export function compareText(a: string, b: string): number {
  let i = 0;
  while (i < a.length && a.charCodeAt(i) === b.charCodeAt(i)) i++;
  return (a.codePointAt(i) ?? -1) - (b.codePointAt(i) ?? -1);
}

export function typeName(value: unknown): string {
  if (value === null) return "null_type";
  if (typeof value === "boolean") return "bool";
  if (typeof value === "number") return "double";
  if (typeof value === "string") return "string";
  if (typeof value === "bigint") return "google.protobuf.Duration";
  if (value instanceof Instant) return "google.protobuf.Timestamp";
  if (Array.isArray(value)) return "list";
  need(isMap(value), WRONG_TYPE);
  return "map";
}

export function add(a: unknown, b: unknown): unknown {
  if (typeof a === "number") return a + asNumber(b);
  if (typeof a === "string") return a + asString(b);
  if (Array.isArray(a)) return a.concat(asList(b));
  if (a instanceof Instant) return new Instant(a.nanos + asDuration(b), a.zone);
  if (b instanceof Instant) return new Instant(b.nanos + asDuration(a), b.zone);
  return checkDuration(asDuration(a) + asDuration(b));
}

export function subtract(a: unknown, b: unknown): unknown {
  if (typeof b === "number") return asNumber(a) - b;
  if (b instanceof Instant) return checkDuration(asInstant(a).nanos - b.nanos);
  return add(a, -asDuration(b));
}

export function size(value: unknown): number {
  if (typeof value === "string") return length(value);
  return (Array.isArray(value) ? value : Object.keys(asMap(value))).length;
}

/** Returns the map key for a string, number or bool. JSON has only text keys. */
function toKey(value: unknown): string {
  return typeof value === "number" || typeof value === "boolean" ? toText(value) : asString(value);
}

function lookup(container: unknown, key: unknown): unknown {
  if (Array.isArray(container)) return container[asInt(key)];
  const entries = asMap(container);
  const name = toKey(key);
  return Object.hasOwn(entries, name) ? entries[name] : undefined;
}

export function index(container: unknown, key: unknown): unknown {
  const item = lookup(container, key);
  need(item !== undefined, MISSING);
  return item;
}

export function tryIndex(container: unknown, key: unknown): unknown {
  return container === null ? null : (lookup(container, key) ?? null);
}

export function has(container: unknown, key: unknown): boolean {
  return lookup(container, key) !== undefined;
}

export function isIn([item, container]: unknown[], run: Run): boolean {
  return Array.isArray(container) ? includes(run, container, item) : has(container, item);
}

/** Pays for a list or map at each comparison, since sizing a map means walking it. */
function includes(run: Run, items: unknown[], item: unknown): boolean {
  return items.some((other) => equal(other, typeof item === "string" ? item : run.weigh(item)));
}

/** Makes a map of alternating keys and values. */
export function object(args: unknown[]): unknown {
  need(args.length % 2 === 0, WRONG_TYPE);
  const entries = new Map<string, unknown>();
  for (let i = 0; i < args.length; i += 2) entries.set(toKey(args[i]), args[i + 1]);
  need(entries.size === args.length / 2, OUT_OF_RANGE);
  return Object.fromEntries(entries); // unlike assignment, safe for the key "__proto__"
}

export function slice([list, from, to]: unknown[]): unknown[] {
  const items = asList(list);
  const end = asIndex(to, items.length);
  return items.slice(asIndex(from, end), end);
}

export function flatten([list, depth = 1]: unknown[]): unknown[] {
  return asList(list).flat(asIndex(depth, MAX_VALUE_DEPTH));
}

/** Compares each item with all those kept so far, and pays for that. */
export function distinct([list]: unknown[], run: Run): unknown[] {
  const kept: unknown[] = [];
  for (const item of asList(list)) {
    if (!includes(run, run.weigh(kept), item)) kept.push(item);
  }
  return kept;
}

/** Sorts stably, by the items themselves or by a second list of keys. */
export function sort([list, by = list]: unknown[]): unknown[] {
  const items = asList(list);
  const keys = asList(by);
  need(items.length === keys.length, OUT_OF_RANGE);
  for (const key of keys) compare(keys[0], key); // fails on mixed types, whichever pairs sort meets
  return keys
    .map((_, i) => i)
    .sort((i, j) => compare(keys[i], keys[j]) || i - j)
    .map((i) => items[i]);
}
