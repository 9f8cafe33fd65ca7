// An array is one value, and each object in it, at any depth, has a hidden id. Writes, bases and cells carry
// those ids. Apps, expressions and rules never see them. spec/arrays.md is the normative text.

import { addTo, define, entry, equal, isPlain, type Plain } from "../../base/data.js";
import { encodeUtf8 } from "../../base/platform.js";
import { compareText, toJson } from "../../expr/index.js";
import type { Type, Value } from "../catalog.js";

/** The key of an item's hidden id. No field can have that name. */
export const ID = "$id";
/** The field in which an item of a keyed array has an id that an app chose. */
export const CHOSEN = "id";
/** Starts an id that is unique only within its record. */
export const LOCAL = "~";

/** An object in an array. */
export type Item = { [name: string]: Value };

/** Reports whether a type is an array whose own items have hidden ids. */
export const isList = ({ kind, of }: Type) => kind === "array" && of!.kind === "object";

const typesWithIds = new WeakMap<Type, boolean>();

/** Reports whether values of a type can have hidden ids, at any depth. */
export const hasIds = (type: Type | undefined): boolean =>
  !!(type?.of ?? type?.fields) &&
  entry(typesWithIds, type!, () =>
    type!.of ? isList(type!) || hasIds(type!.of) : Object.values(type!.fields!).some(hasIds),
  );

/** Returns the type of a field of an object, or that of the parts of an array or a map. */
export const typeAt = ({ of, fields }: Type, name: string): Type | undefined =>
  of ?? (fields && Object.hasOwn(fields, name) ? fields[name] : undefined);

/** Returns a part of an array or an object, or null. */
export const at = (v: unknown, key: string | number): Value =>
  typeof v === "object" && v !== null && Object.hasOwn(v, key) ? ((v as Item)[key] ?? null) : null;

export const listOf = (v: unknown) => (Array.isArray(v) ? (v as Item[]) : []);

export const idOf = (item: unknown) => ((item as Item | null)?.$id as string | undefined) ?? "";

export const idsOf = (array: unknown) => listOf(array).map(idOf);

export const keysOf = (object: unknown) => Object.keys(object as Plain).sort(compareText);

export function indexesOf(ids: readonly string[]): Map<string, number> {
  const indexes = new Map<string, number>();
  for (let i = 0; i < ids.length; i++) indexes.set(ids[i], i);
  return indexes;
}

/** Sets one member of an object, in place. Null takes the member away. */
export function withMember(object: Item, name: string, value: Value): Item {
  if (value === null) delete object[name];
  else define(object, name, value);
  return object;
}

export const isLocal = (id: string) => id.lastIndexOf(LOCAL) === 0;

/** Returns the id of the row that an item of a record is. */
export const rowId = (record: string, id: string) => (isLocal(id) ? record + id : id);

/** Returns the id that an item has once it has moved from one record to another. Its row's id stays the same. */
export function rehome(id: string, from: string, to: string): string {
  id = rowId(from, id);
  return id.startsWith(to) && isLocal(id.slice(to.length)) ? id.slice(to.length) : id;
}

/** Replaces each direct part of a value whose type has ids. A value that does not have the form of its type stays as it is. */
export function mapInside(
  type: Type,
  v: Value,
  change: (name: string, type: Type, part: Value) => Value,
): Value {
  if (!hasIds(type)) return v;
  if (type.kind === "array")
    return Array.isArray(v) ? v.map((part, i) => change(`${i}`, type.of!, part)) : v;
  if (!isPlain(v)) return v;
  const result = { ...v } as Item;
  for (const name of keysOf(v)) {
    const inner = typeAt(type, name);
    if (result[name] !== null && hasIds(inner))
      define(result, name, change(name, inner!, result[name]));
  }
  return result;
}

/** Returns a value as apps, expressions and rules see it. In a keyed array, each item shows an id. */
export function strip(type: Type | undefined, v: Value): Value {
  if (!type || !hasIds(type)) return v;
  if (!isList(type) || !Array.isArray(v))
    return mapInside(type, v, (_, inner, part) => strip(inner, part));
  const shown = type.keyed ? shownIds(v) : undefined;
  return v.map((item, i) => {
    if (!isPlain(item)) return item;
    const { [ID]: _, ...bare } = strip(type.of, item as Item) as Item;
    if (shown?.[i]) bare[CHOSEN] = shown[i];
    return bare;
  });
}

/** Returns the ids that apps see in a keyed array: the one that an app chose, unless an earlier item has it, or else the hidden one. */
export function shownIds(array: Value): string[] {
  const taken = new Set<string>();
  return listOf(array).map((item) => {
    const chosen = at(item, CHOSEN);
    return typeof chosen === "string" && !taken.has(chosen) && taken.add(chosen)
      ? chosen
      : idOf(item);
  });
}

/** Long arrays that have been found to lack no id. Those of a backlog are read again after each batch. */
const withAllIds = new WeakMap<object, Type>();

/** Gives an id from its content to each item that has none, so that every reader finds the same one. */
export function derive(type: Type, v: Value, scope = ""): Value {
  if (withAllIds.get(v as object) === type) return v;
  if (lacksId(type, v)) return deriveAll(type, v, scope);
  if (listOf(v).length > 32) withAllIds.set(v as object, type);
  return v;
}

function lacksId(type: Type | undefined, v: Value): boolean {
  if (typeof v !== "object" || v === null || !hasIds(type)) return false;
  if (!Array.isArray(v))
    return Object.keys(v).some((name) => lacksId(typeAt(type!, name), at(v, name)));
  if (isList(type!) && !v.every((item) => (item as Item | null)?.$id)) return true;
  return hasIds(type!.of) && v.some((part) => lacksId(type!.of, part));
}

/** The scope is hashed with the content, so that equal items in different nested arrays have different ids. */
function deriveAll(type: Type, v: Value, scope: string): Value {
  const inside = (outer: Type, value: Value, start: string) =>
    mapInside(outer, value, (name, inner, part) => deriveAll(inner, part, `${start}${name}.`));
  if (!isList(type) || !Array.isArray(v)) return inside(type, v, scope);
  const taken = new Set(idsOf(v));
  const repeats = new Map<string, number>();
  return v.map((item) => {
    if (isPlain(item) && !idOf(item)) {
      const stem = `${LOCAL}_${hash(scope + contentOf(type.of!, item as Item))}`;
      let id = stem;
      while (taken.has(id)) id = `${stem}-${addTo(repeats, stem).get(stem)}`;
      taken.add(id);
      item = { [ID]: id, ...item } as Item;
    }
    return inside(type.of!, item, `${idOf(item)}.`);
  });
}

/** Returns the JSON of an item without its hidden ids and its own null fields. */
function contentOf(type: Type, item: Item): string {
  const fields: Item = {};
  for (const name of Object.keys(item))
    if (name !== ID) withMember(fields, name, strip(typeAt(type, name), item[name]));
  return toJson(fields);
}

/** FNV-1a, over UTF-8. */
const hash = (text: string) =>
  encodeUtf8(text)
    .reduce((sum, byte) => Math.imul(sum ^ byte, 16777619) >>> 0, 2166136261)
    .toString(36);

/** Reports whether two values are the same, with the same hidden ids. In an object, a null field counts as absent. */
export function same(type: Type | undefined, a: Value, b: Value): boolean {
  if (a === b) return true;
  if (typeof a !== "object" || typeof b !== "object" || !a || !b) return false;
  if (type?.kind === "object")
    return isPlain(a) && isPlain(b) && differing(type, a, b).length === 0;
  if (!type?.of || Array.isArray(a) !== Array.isArray(b)) return equal(a, b);
  if (Array.isArray(a))
    return (
      a.length === listOf(b).length &&
      a.every((part, i) => part === (b as Value[])[i] || same(type.of, part, at(b, i)))
    );
  const keys = Object.keys(a);
  const has = (key: string) => Object.hasOwn(b, key) && same(type.of, at(a, key), at(b, key));
  return keys.length === Object.keys(b).length && keys.every(has);
}

/** Returns the names of the fields or entries in which two objects or maps differ. */
export function differing(type: Type, a: Value, b: Value): string[] {
  const names: string[] = [];
  for (const name of Object.keys(a ?? {})) {
    const mine = at(a, name);
    const theirs = at(b, name);
    if (mine !== theirs && !same(typeAt(type, name), mine, theirs)) names.push(name);
  }
  for (const name of Object.keys(b ?? {}))
    if (!(a && Object.hasOwn(a as Item, name)) && at(b, name) !== null) names.push(name);
  return names;
}

/** Calls `visit` with each item of a value, at any depth, and with the part of another value that stands in the same place. */
export function eachItem(
  type: Type | undefined,
  v: Value,
  twin: unknown,
  visit: (item: Item, twin: unknown) => void,
): void {
  if (typeof v !== "object" || v === null || !hasIds(type)) return;
  const own = isList(type!);
  for (const key of Array.isArray(v) ? v.keys() : Object.keys(v)) {
    if (own) visit(at(v, key) as Item, at(twin, key));
    eachItem(typeAt(type!, `${key}`), at(v, key), at(twin, key), visit);
  }
}
