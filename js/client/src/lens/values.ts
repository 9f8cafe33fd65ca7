// Values are what JSON can say, with finite numbers and well-formed text: the same set as in Go.

import { isPlain } from "../base/data.js";
import { validBytes, validDecimal, validTimestamp } from "../expr/index.js";
import type { Type, Value } from "./catalog.js";
import { ID } from "./items/ids.js";

/** How many arrays and objects may enclose a value. */
const MAX_DEPTH = 32;

const FILE = /^(sha256:[0-9a-f]{64}:(0|[1-9]\d{0,14}):[ -~]{0,255})?$/;

const ANY: Type = { kind: "json" };

// With the u flag, a pair of surrogates is one character and is not in this range.
const LONE_SURROGATE = /[\ud800-\udfff]/u;

/** Hermes and older browsers lack it. Where it exists, it need not look at text that is all Latin-1. */
const { isWellFormed } = String.prototype as { isWellFormed?(this: string): boolean };

export const isText = (v: unknown): v is string =>
  typeof v === "string" && (isWellFormed ? isWellFormed.call(v) : !LONE_SURROGATE.test(v));

/** Reports whether anything at all is a value of a type. No type holds null. An item may have a hidden id. */
export function holds(type: Type, v: unknown, depth = 0): boolean {
  if (depth > MAX_DEPTH) return false;
  switch (type.kind) {
    case "string":
      return isText(v);
    case "int":
      return Number.isSafeInteger(v);
    case "number":
      return Number.isFinite(v);
    case "bool":
      return typeof v === "boolean";
    case "timestamp":
      return typeof v === "string" && validTimestamp(v);
    case "date":
      return typeof v === "string" && validTimestamp(`${v}T00:00:00Z`);
    case "decimal":
      return typeof v === "string" && validDecimal(v);
    case "bytes":
      return typeof v === "string" && validBytes(v);
    case "file":
      return typeof v === "string" && FILE.test(v);
    case "map":
      return (
        isPlain(v) &&
        Object.keys(v).every(isText) &&
        holdsItems(type.of!, Object.values(v), depth + 1)
      );
    case "enum":
      return type.values!.includes(v as string);
    case "array":
      return holdsItems(type.of!, v, depth + 1);
    case "object":
      return holdsFields(type.fields, v, depth + 1);
    default:
      return typeof v === "object"
        ? holdsItems(ANY, v, depth + 1) || holdsFields(undefined, v, depth + 1)
        : typeof v === "boolean" || Number.isFinite(v) || isText(v);
  }
}

function holdsOrNull(type: Type, v: unknown, depth: number): boolean {
  return v === null ? depth <= MAX_DEPTH : holds(type, v, depth);
}

function holdsItems(type: Type, array: unknown, depth: number): boolean {
  if (!Array.isArray(array)) return false;
  const check = type.kind === "json" ? holdsOrNull : holds;
  for (const item of array) {
    // every() would skip holes.
    if (
      type.kind === "object"
        ? !holdsFields(type.fields, item, depth + 1, ID)
        : !check(type, item, depth)
    )
      return false;
  }
  return true;
}

/** Without declared fields, any will do. */
function holdsFields(
  fields: Type["fields"],
  object: unknown,
  depth: number,
  hidden?: string,
): boolean {
  return (
    isPlain(object) &&
    Object.entries(object).every(([key, v]) =>
      key === hidden
        ? isText(v)
        : fields
          ? Object.hasOwn(fields, key) && holdsOrNull(fields[key], v, depth)
          : isText(key) && holdsOrNull(ANY, v, depth),
    )
  );
}

/** Returns what a required field shows when it has neither a value nor a default. */
export function zero(type: Type): Value {
  switch (type.kind) {
    case "string":
    case "bytes":
    case "file":
      return "";
    case "date":
      return "1970-01-01";
    case "decimal":
      return "0";
    case "int":
    case "number":
      return 0;
    case "bool":
      return false;
    case "timestamp":
      return "1970-01-01T00:00:00Z";
    case "enum":
      return type.values![0];
    case "array":
      return [];
    default:
      return {};
  }
}
