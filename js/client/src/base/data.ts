// Small things done to plain data.

export type Plain = Record<string, unknown>;

export function isPlain(value: unknown): value is Plain {
  return Object.prototype.toString.call(value) === "[object Object]";
}

/** Compares JSON values and bytes by content. */
export function equal(a: unknown, b: unknown): boolean {
  if (a === b || !a || !b) return a === b;
  if (Array.isArray(a) || ArrayBuffer.isView(a)) {
    const x = a as unknown[];
    const y = b as unknown[];
    const alike = Array.isArray(a) ? Array.isArray(b) : ArrayBuffer.isView(b);
    return alike && x.length === y.length && x.every((item, i) => equal(item, y[i]));
  }
  if (!isPlain(a) || !isPlain(b)) return false;
  const keys = Object.keys(a);
  return (
    keys.length === Object.keys(b).length &&
    keys.every((key) => Object.hasOwn(b, key) && equal(a[key], b[key]))
  );
}

/** Returns the list that an app already has if a new one has the very same items, and otherwise the new one, frozen. */
export function unlessSame<T>(list: T[], old: readonly T[]): readonly T[] {
  const same = list.length === old.length && list.every((item, i) => item === old[i]);
  return same ? old : Object.freeze(list);
}

/** Texts are first compared this many characters at a time, which the engine does far faster than a loop. */
const STRIDE = 256;

/** Returns how many items two sequences share at their start, and then at their end. */
export function sharedEnds<T>(a: ArrayLike<T>, b: ArrayLike<T>): [start: number, end: number] {
  const m = a.length;
  const n = b.length;
  const most = Math.min(m, n);
  const strides = (i: number, j: number) =>
    typeof a === "string" &&
    typeof b === "string" &&
    (a as string).slice(i, i + STRIDE) === (b as string).slice(j, j + STRIDE);
  let start = 0;
  let end = 0;
  while (start + STRIDE <= most && strides(start, start)) start += STRIDE;
  while (start < most && (a[start] === b[start] || equal(a[start], b[start]))) start++;
  while (start + end + STRIDE <= most && strides(m - end - STRIDE, n - end - STRIDE)) end += STRIDE;
  for (let i = m - 1 - end, j = n - 1 - end; start + end < most; i--, j--, end++)
    if (a[i] !== b[j] && !equal(a[i], b[j])) break;
  return [start, end];
}

/** Returns the index of the first item that passes a test which all later ones pass too, or else the length. */
export function search<T>(
  items: ArrayLike<T>,
  passes: (item: T, index: number) => boolean,
): number {
  let low = 0;
  let high = items.length;
  while (low < high) {
    const middle = (low + high) >> 1;
    if (passes(items[middle], middle)) high = middle;
    else low = middle + 1;
  }
  return low;
}

/** Freezes a JSON value all the way down. */
export function freeze<T>(value: T): T {
  if (typeof value !== "object" || value === null || Object.isFrozen(value)) return value;
  if (Array.isArray(value))
    value.forEach(freeze); // for-in would make a string of each index
  else for (const key in value) freeze(value[key]);
  return Object.freeze(value);
}

/** Returns what is at a path: null at or under a null, and undefined if it is absent. */
export function valueAt(object: unknown, keys: readonly string[]): unknown {
  for (const key of keys) {
    if (object === null) break;
    object = isPlain(object) && Object.hasOwn(object, key) ? object[key] : undefined;
  }
  return object;
}

/**
 * Returns `{ ...object, ...more }`. Where a spread adds a property, V8 can give each copy a hidden
 * class of its own, and a loop over thousands of them is then many times slower.
 */
export function extended<T extends object, U extends object>(object: T, more: U): T & U {
  return Object.assign({}, object, more);
}

/** Returns the map's entry for a key, making it first if there is none. */
export function entry<K, V>(
  map: Map<K, V> | WeakMap<K & object, V>,
  key: K,
  make: () => NoInfer<V>,
): V {
  let value = map.get(key as K & object);
  if (value === undefined) map.set(key as K & object, (value = make()));
  return value;
}

/** Adds to the count of a key, which starts at 0. */
export const addTo = <K>(counts: Map<K, number>, key: K, step = 1) =>
  counts.set(key, (counts.get(key) ?? 0) + step);

/** Returns a frozen copy of an object, with one more property that is made when it is first read. */
export function withLazy<T extends object, K extends string, V>(object: T, key: K, make: () => V) {
  let value: V | undefined;
  const property = { enumerable: true, get: () => (value ??= freeze(make())) };
  return Object.freeze(Object.defineProperty({ ...freeze(object) }, key, property)) as T &
    Record<K, V>;
}

/** Sets a path in an object, making the objects on the way. It never touches a prototype. */
export function put(object: Plain, keys: readonly string[], value: unknown): void {
  const last = keys.length - 1;
  for (let i = 0; i < last; i++) {
    if (!Object.hasOwn(object, keys[i]) || !object[keys[i]]) define(object, keys[i], {});
    object = object[keys[i]] as Plain;
  }
  define(object, keys[last], value);
}

/** Sets a member, even one named `__proto__`. */
export function define(object: Plain, key: string, value: unknown): void {
  if (key !== "__proto__") {
    object[key] = value;
    return;
  }
  Object.defineProperty(object, key, {
    value,
    enumerable: true,
    writable: true,
    configurable: true,
  });
}
