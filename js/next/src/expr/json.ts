import { toText } from "./numbers.js";
import { asList, asMap, asString, BAD_SYNTAX, isMap, MAX_VALUE_DEPTH } from "./run.js";
import { need, OUT_OF_RANGE, type Entries } from "./run.js";
import { compare, object } from "./values.js";

const sortedKeys = (entries: Entries) => Object.keys(entries).sort(compare);

export function parseJson(value: unknown): unknown {
  const text = asString(value);
  checkJson(text);
  try {
    return JSON.parse(text, (_, item) => {
      need(typeof item !== "number" || Number.isFinite(item), OUT_OF_RANGE);
      return item;
    });
  } catch {
    throw BAD_SYNTAX;
  }
}

/** Fails on what parsers differ about: deep nesting, and an escape for half of a surrogate pair. */
function checkJson(text: string): void {
  let depth = 0;
  let quoted = false;
  const tokens = /\\u[dD][89abAB]..\\u[dD][c-fC-F]|(\\u[dD][89a-fA-F])|\\.|["[\]{}]/g;
  for (let token; (token = tokens.exec(text));) {
    if (token[0] === '"') quoted = !quoted;
    else if (!quoted) depth += "[{".includes(token[0]) ? 1 : -1;
    need(!token[1] && depth <= MAX_VALUE_DEPTH, BAD_SYNTAX);
  }
}

/** Writes a value with no spaces and with its keys in order, so equal values give equal text. */
export function toJson(value: unknown): string {
  if (Array.isArray(value)) return `[${value.map(toJson)}]`;
  if (isMap(value)) return `{${sortedKeys(value).map((k) => `${toJson(k)}:${toJson(value[k])}`)}}`;
  const bare = value === null || typeof value === "number" || typeof value === "boolean";
  return JSON.stringify(bare ? value : toText(value));
}

/** Returns a value and all that is inside it, each before its contents. */
export function descendants(value: unknown, all: unknown[] = []): unknown[] {
  all.push(value);
  const inside = isMap(value) ? sortedKeys(value).map((key) => value[key]) : value;
  if (Array.isArray(inside)) for (const item of inside) descendants(item, all);
  return all;
}

/** Returns a map with some changes made. Null takes a key away. */
export function change(entries: unknown, changes: unknown): Entries {
  const changed = new Map(Object.entries(asMap(entries)));
  for (const [key, value] of Object.entries(asMap(changes))) {
    if (value === null) changed.delete(key);
    else changed.set(key, value);
  }
  return Object.fromEntries(changed);
}

export function fromEntries(pairs: unknown): unknown {
  for (const pair of asList(pairs)) need(asList(pair).length === 2, OUT_OF_RANGE);
  return object(asList(pairs).flat());
}
