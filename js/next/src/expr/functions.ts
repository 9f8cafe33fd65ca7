import * as bytes from "./bytes.js";
import { HOUR, MILLISECOND, MINUTE, SECOND, toDuration } from "./duration.js";
import { align, identify } from "./items.js";
import * as json from "./json.js";
import { formatTime, parseTime } from "./layout.js";
import * as numbers from "./numbers.js";
import {
  asBool,
  asIndex,
  asInt,
  asList,
  asNumber,
  asString,
  BUDGET,
  type Evaluator,
  MISSING,
  need,
  OUT_OF_RANGE,
  type Run,
} from "./run.js";
import * as text from "./text.js";
import { asInstant, dayOfYear, Instant, part, toTimestamp, toTimestamps } from "./timestamp.js";
import * as values from "./values.js";

/**
 * An operation on evaluated arguments. A call pays the weight of the arguments and of the result,
 * so a body spends steps of its own only where its work can exceed those.
 */
type Body = (args: unknown[], run: Run) => unknown;
type Definition = [least: number, most: number, body: Body];

export function call(body: Body, args: Evaluator[]): Evaluator {
  return (run) => {
    const evaluated = new Array<unknown>(args.length);
    for (let i = 0; i < args.length; i++) evaluated[i] = run.weigh(args[i](run));
    const result = body(evaluated, run);
    if (typeof result !== "number") return run.weigh(result);
    need(Number.isFinite(result), OUT_OF_RANGE);
    return result;
  };
}

const unary = (f: (a: unknown) => unknown): Definition => [1, 1, (args) => f(args[0])];

const binary = (f: (a: unknown, b: unknown) => unknown): Definition => [
  2,
  2,
  (args) => f(args[0], args[1]),
];

const numeric = (f: (x: number) => number) => unary((x) => f(asNumber(x)));

const integers = (f: (a: bigint, b: bigint) => bigint) =>
  binary((a, b) => Number(f(BigInt(asInt(a)), BigInt(asInt(b)))));

/** Section "Functions" of spec/expressions.md, in the same order. */
export const functions: Record<string, Definition> = {
  not: unary((b) => !asBool(b)),
  eq: binary(values.equal),
  lt: binary((a, b) => values.compare(a, b) < 0),
  le: binary((a, b) => values.compare(a, b) <= 0),
  gt: binary((a, b) => values.compare(a, b) > 0),
  ge: binary((a, b) => values.compare(a, b) >= 0),
  present: unary((value) => {
    need(value !== null, MISSING);
    return value;
  }),
  type: unary(values.typeName),

  add: binary(values.add),
  sub: binary(values.subtract),
  mul: binary((a, b) => asNumber(a) * asNumber(b)),
  div: binary((a, b) => asNumber(a) / asNumber(b)),
  neg: numeric((x) => -x),
  whole: unary(asInt),
  quot: binary(numbers.quotient),
  rem: binary(numbers.remainder),
  bitAnd: integers((a, b) => a & b),
  bitOr: integers((a, b) => a | b),
  bitXor: integers((a, b) => a ^ b),
  abs: numeric(Math.abs),
  sign: numeric(Math.sign),
  floor: numeric(Math.floor),
  ceil: numeric(Math.ceil),
  trunc: numeric(Math.trunc),
  round: numeric((x) => Math.sign(x) * Math.round(Math.abs(x))),
  sqrt: numeric(Math.sqrt),
  least: unary((items) => numbers.extreme(Math.min, items)),
  greatest: unary((items) => numbers.extreme(Math.max, items)),
  sum: unary(numbers.sum),
  sums: unary(numbers.sums),

  string: unary(numbers.toText),
  int: unary(numbers.toInt),
  double: unary(numbers.toDouble),
  bool: unary(numbers.toBool),
  toFixed: binary(numbers.fixed),
  format: [2, 2, numbers.format],

  toDecimal: binary(numbers.toDecimal),
  fromDecimal: binary(numbers.fromDecimal),
  parseJson: unary(json.parseJson),
  toJson: unary(json.toJson),

  pack: binary(bytes.pack),
  unpack: binary(bytes.unpack),
  toUtf8: unary(bytes.toUtf8),
  fromUtf8: unary(bytes.fromUtf8),
  toHex: unary(bytes.toHex),
  fromHex: unary(bytes.fromHex),

  size: unary(values.size),
  startsWith: binary((a, b) => asString(a).startsWith(asString(b))),
  endsWith: binary((a, b) => asString(a).endsWith(asString(b))),
  contains: [2, 2, text.contains],
  indexOf: [2, 3, text.indexOf],
  lastIndexOf: [2, 3, text.lastIndexOf],
  split: [2, 3, text.split],
  replace: [3, 4, text.replace],
  charAt: binary(text.charAt),
  substring: [2, 3, text.substring],
  trim: unary(text.trim),
  lowerAscii: unary(text.lowerAscii),
  upperAscii: unary(text.upperAscii),
  padStart: [3, 3, (args) => text.padding(args) + asString(args[0])],
  padEnd: [3, 3, (args) => asString(args[0]) + text.padding(args)],
  join: [1, 2, text.join],
  reverse: unary(text.reverse),

  matches: [2, 2, text.matches],
  extract: [2, 2, (args, run) => text.extractions(args, run, 1)[0] ?? null],
  extractAll: [2, 2, (args, run) => text.extractions(args, run, Infinity)],
  regexReplace: [3, 4, text.regexReplace],

  list: [0, Infinity, (args) => args],
  object: [0, Infinity, values.object],
  in: [2, 2, values.isIn],
  slice: [3, 3, values.slice],
  first: unary((items) => asList(items)[0] ?? null),
  last: unary((items) => asList(items)[asList(items).length - 1] ?? null),
  flatten: [1, 2, values.flatten],
  distinct: [1, 1, values.distinct],
  sort: [1, 2, values.sort],
  range: unary((count) => Array.from({ length: asIndex(count, BUDGET) }, (_, i) => i)),

  with: binary(json.change),
  fromEntries: unary(json.fromEntries),
  descendants: unary(json.descendants),
  align: [2, 3, align],
  identify: [1, 2, identify],

  timestamp: unary(toTimestamp),
  timestamps: unary(toTimestamps),
  duration: unary(toDuration),
  epochMillis: unary((t) => asInstant(t).count(MILLISECOND)),
  fromEpochMillis: unary((n) => new Instant(BigInt(asInt(n)) * MILLISECOND, 0)),
  parseTime: [2, 3, parseTime],
  formatTime: [2, 3, formatTime],
  getFullYear: [1, 2, part((date) => date.getUTCFullYear())],
  getMonth: [1, 2, part((date) => date.getUTCMonth())],
  getDate: [1, 2, part((date) => date.getUTCDate())],
  getDayOfMonth: [1, 2, part((date) => date.getUTCDate() - 1)],
  getDayOfWeek: [1, 2, part((date) => date.getUTCDay())],
  getDayOfYear: [1, 2, part(dayOfYear)],
  getHours: [1, 2, part((date) => date.getUTCHours(), HOUR)],
  getMinutes: [1, 2, part((date) => date.getUTCMinutes(), MINUTE)],
  getSeconds: [1, 2, part((date) => date.getUTCSeconds(), SECOND)],
  getMilliseconds: [1, 2, part((date) => date.getUTCMilliseconds(), MILLISECOND)],
};
