// Records are plain data, so a copy is known only by its values.

import { equal, isPlain, valueAt } from "../base/data.js";
import type { Shape, Type } from "../lens/index.js";
import { CHOSEN, typeAt } from "../lens/items/index.js";

/** Reports whether a copy may have been made from a record's fields. Unless it `isWhole`, it may leave some out. */
export function mayBeCopyOf(
  shape: Shape,
  copy: unknown,
  fields: unknown,
  isWhole = false,
): boolean {
  if (!isPlain(copy) || !isPlain(fields)) return (copy ?? null) === (fields ?? null);
  // A new entry of a list has an id that the form which added it never had.
  if ((copy.id ?? fields.id) !== fields.id) return false;
  return pathsOf(shape).every(
    (keys) => (!isWhole && copy[keys[0]] === undefined) || isCopiedAt(shape, keys, copy, fields),
  );
}

export const pathsOf = ({ fields, lists }: Shape): (readonly string[])[] =>
  [...fields, ...lists].map(({ keys }) => keys);

/** Reports whether two records have the same at one of their paths. */
export function isCopiedAt(shape: Shape, keys: readonly string[], ...records: unknown[]): boolean {
  const [copy, original] = records.map((each) => valueAt(each, keys));
  if (copy === original) return true;
  const field = shape.fields.find((each) => each.keys === keys);
  if (field) return isCopyOfValue(field.def.type, copy, original);
  const list = shape.lists.find((each) => each.keys === keys);
  const isCopyOfEntry = (a: unknown, b: unknown) =>
    !list || list.list!.scalar
      ? isCopyOfValue(list?.fields[0].def.type, a, b)
      : mayBeCopyOf(list, a, b, true);
  return list?.list!.form === "first"
    ? isCopyOfEntry(copy, original)
    : pairwise(copy, original, isCopyOfEntry);
}

/** In an object, null counts as absent. An item of a keyed array may lack the id that it was given. */
export function isCopyOfValue(
  type: Type | undefined,
  copy: unknown,
  original: unknown,
  isKeyed = false,
): boolean {
  if (copy === original) return true;
  if (Array.isArray(copy))
    return pairwise(copy, original, (a, b) => isCopyOfValue(type?.of, a, b, type?.keyed));
  if (!isPlain(copy) || !isPlain(original)) return equal(copy ?? null, original ?? null);
  return Object.keys({ ...original, ...copy }).every((name) => {
    const [a, b] = [copy[name], original[name]];
    if (isKeyed && name === CHOSEN && a === undefined) return true;
    if (type?.kind !== "object" && (a === undefined) !== (b === undefined)) return false;
    return isCopyOfValue(type && typeAt(type, name), a, b);
  });
}

const pairwise = (a: unknown, b: unknown, agree: (a: unknown, b: unknown) => boolean) =>
  Array.isArray(a) && Array.isArray(b)
    ? a.length === b.length && a.every((each, i) => agree(each, b[i]))
    : (a ?? null) === (b ?? null);
