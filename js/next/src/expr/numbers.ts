import { formatDuration, SECOND } from "./duration.js";
import {
  asBool,
  asIndex,
  asInt,
  asList,
  asNumber,
  asString,
  BAD_SYNTAX,
  MAX_NUMERAL,
  MISSING,
  need,
  OUT_OF_RANGE,
  type Run,
} from "./run.js";
import { Instant } from "./timestamp.js";

/** The most decimal places in fixed notation. */
const MAX_PLACES = 20;
/** Where toFixed turns to an exponent. */
const PLAIN_LIMIT = 1e21;

/** With a divisor of zero this gives NaN, which `call` refuses. */
export function remainder(a: unknown, b: unknown): number {
  return asInt(a) % asInt(b);
}

/** Takes off the remainder first, so that the division is exact. */
export function quotient(a: unknown, b: unknown): number {
  return (asInt(a) - remainder(a, b)) / asInt(b);
}

export function extreme(pick: (a: number, b: number) => number, list: unknown): number {
  const items = asList(list).map(asNumber);
  need(items.length > 0, MISSING);
  return items.reduce((best, item) => pick(best, item));
}

export function sum(list: unknown): number {
  return asList(list).reduce<number>((total, item) => total + asNumber(item), 0);
}

/** Returns the running totals of some numbers. */
export function sums(list: unknown): number[] {
  let total = 0;
  return asList(list).map((item) => {
    need(Number.isFinite((total += asNumber(item))), OUT_OF_RANGE);
    return total;
  });
}

/** Reports whether text is a plain decimal numeral, such as "-12.50". */
export function validDecimal(text: string): boolean {
  return text.length <= MAX_NUMERAL && /^-?(0|[1-9]\d*)(\.\d+)?$/.test(text);
}

/** Writes a count of small units, such as 1250 pence, with a point: "12.50". */
export function toDecimal(units: unknown, digits: unknown): string {
  const places = asIndex(digits, MAX_PLACES);
  const text = `${Math.abs(asInt(units))}`.padStart(places + 1, "0");
  const point = places > 0 ? `${text.slice(0, -places)}.${text.slice(-places)}` : text;
  return asInt(units) < 0 ? `-${point}` : point;
}

/** The reverse. It is exact, but for rounding halves away from zero. */
export function fromDecimal(value: unknown, digits: unknown): number {
  const text = asString(value);
  need(validDecimal(text), BAD_SYNTAX);
  const places = asIndex(digits, MAX_PLACES);
  const [whole, fraction = ""] = text.split(".");
  const units = Number(whole + fraction.padEnd(places, "0").slice(0, places));
  return asInt(fraction[places] >= "5" ? units + (text[0] === "-" ? -1 : 1) : units);
}

export function toText(value: unknown): string {
  if (typeof value === "bigint") return formatDuration(value);
  if (typeof value === "number" || typeof value === "boolean" || value instanceof Instant) {
    return value.toString();
  }
  return asString(value);
}

/** Rounds the exact value of a number to so many places, with ties going to the even digit. */
export function fixed(value: unknown, digits: unknown): string {
  const x = asNumber(value);
  const places = asIndex(digits, MAX_PLACES);
  if (Math.abs(x) >= PLAIN_LIMIT) return BigInt(x) + (0).toFixed(places).slice(1);
  // toFixed sends ties away from zero. A binary number is a tie just when it is an odd multiple
  // of 2^-(places+1), and then one more place shows it exactly.
  if (Math.abs(x * (2 << places)) % 2 === 1) {
    const truncated = x.toFixed(places + 1).replace(/\.?5$/, "");
    if (/[02468]$/.test(truncated)) return truncated;
  }
  return x.toFixed(places);
}

export function toInt(value: unknown): number {
  if (typeof value === "string") return asInt(parseNumber(value, /^[+-]?\d+$/));
  if (typeof value === "bigint") return asInt(Number(value));
  return value instanceof Instant ? value.count(SECOND) : asInt(Math.trunc(asNumber(value)));
}

export function toDouble(value: unknown): number {
  if (typeof value !== "string") return asNumber(value);
  return parseNumber(value, /^[+-]?(\d+(\.\d*)?|\.\d+)([eE][+-]?\d+)?$/);
}

function parseNumber(text: string, form: RegExp): number {
  need(text.length <= MAX_NUMERAL && form.test(text), BAD_SYNTAX);
  return Number(text);
}

export function toBool(value: unknown): boolean {
  if (typeof value !== "string") return asBool(value);
  if (["1", "t", "T", "true", "True", "TRUE"].includes(value)) return true;
  need(["0", "f", "F", "false", "False", "FALSE"].includes(value), BAD_SYNTAX);
  return false;
}

/** Fills the clauses %s, %d, %x, %f and %.Nf from a list, in order. */
export function format([template, list]: unknown[], run: Run): string {
  const items = asList(list);
  let used = 0;
  return asString(template).replace(/%([%sdxf]|\.\d+f|)/g, (_, clause: string) => {
    if (clause === "%") return "%";
    need(clause, BAD_SYNTAX);
    need(used < items.length, MISSING);
    // A number weighs nothing, yet can be 300 digits long.
    return run.weigh(formatClause(clause, items[used++]));
  });
}

function formatClause(clause: string, item: unknown): string {
  if (clause === "s") return toText(item);
  if (clause === "d" || clause === "x") return asInt(item).toString(clause === "d" ? 10 : 16);
  return fixed(item, clause === "f" ? 6 : toInt(clause.slice(1, -1)));
}
