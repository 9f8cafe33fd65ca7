import { Matcher } from "./matcher.js";
import { Pattern } from "./pattern.js";
import {
  after,
  asIndex,
  asLimit,
  asList,
  asString,
  BAD_SYNTAX,
  BUDGET,
  length,
  need,
  OUT_OF_RANGE,
  type Run,
  WRONG_TYPE,
} from "./run.js";

/** Unicode's White_Space. JavaScript's own trim leaves U+0085 and takes U+FEFF. */
const WHITESPACE = /[\t-\r \x85\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000]/;

/** Prices a search for one text in another, at its worst case of comparing every pair. */
const COMPARISONS_PER_STEP = 64;

/** Pays for finding the second argument in the first, and returns the two. */
function search(args: unknown[], run: Run): [text: string, sought: string] {
  const text = asString(args[0]);
  const sought = asString(args[1]);
  run.spend(Math.floor((length(text) * length(sought)) / COMPARISONS_PER_STEP));
  return [text, sought];
}

/** Returns where code point `index` starts, or the end of the text if there is none. */
function offset(text: string, index: number): number {
  let position = 0;
  for (let i = 0; i < index && position < text.length; i++) position = after(text, position);
  return position;
}

function toCodePoints(text: string, position: number): number {
  return position < 0 ? -1 : length(text.slice(0, position));
}

export function contains(args: unknown[], run: Run): boolean {
  const [text, sought] = search(args, run);
  return text.includes(sought);
}

export function indexOf(args: unknown[], run: Run): number {
  const [text, sought] = search(args, run);
  const start = args.length > 2 ? offset(text, asIndex(args[2], Infinity)) : 0;
  return toCodePoints(text, text.indexOf(sought, start));
}

export function lastIndexOf(args: unknown[], run: Run): number {
  const [text, sought] = search(args, run);
  const start = args.length > 2 ? offset(text, asIndex(args[2], Infinity)) : text.length;
  return toCodePoints(text, text.lastIndexOf(sought, start));
}

/** Joins all the pieces from the last one allowed onwards. */
function atMost(limit: number, pieces: string[], separator: string): string[] {
  if (pieces.length > limit) pieces.push(pieces.splice(limit - 1).join(separator));
  return pieces;
}

export function split(args: unknown[], run: Run): string[] {
  const [text, separator] = search(args, run);
  const limit = asLimit(args[2]);
  if (limit === 0) return [];
  return atMost(limit, separator ? text.split(separator) : [...text], separator);
}

export function replace(args: unknown[], run: Run): string {
  const [text, sought] = search(args, run);
  const replacement = asString(args[2]);
  const gaps = sought ? text.split(sought) : ["", ...text, ""];
  const kept = atMost(asLimit(args[3]) + 1, gaps, sought);
  run.spend(length(replacement) * (kept.length - 1));
  return kept.join(replacement);
}

export function join([list, separator = ""]: unknown[], run: Run): string {
  const pieces = asList(list).map(asString);
  run.spend(length(asString(separator)) * pieces.length);
  return pieces.join(separator as string);
}

export function charAt(value: unknown, index: unknown): string {
  const text = asString(value);
  const start = offset(text, asIndex(index, length(text)));
  return text.slice(start, after(text, start));
}

export function substring([value, from, to]: unknown[]): string {
  const text = asString(value);
  const end = to === undefined ? length(text) : asIndex(to, length(text));
  return text.slice(offset(text, asIndex(from, end)), offset(text, end));
}

export function trim(value: unknown): string {
  const text = asString(value);
  let start = 0;
  let end = text.length;
  while (start < end && WHITESPACE.test(text[start])) start++;
  while (start < end && WHITESPACE.test(text[end - 1])) end--;
  return text.slice(start, end);
}

export function lowerAscii(text: unknown): string {
  return asString(text).replace(/[A-Z]+/g, (letters) => letters.toLowerCase());
}

export function upperAscii(text: unknown): string {
  return asString(text).replace(/[a-z]+/g, (letters) => letters.toUpperCase());
}

/** Returns the copies of `fill`, one code point, that bring `text` to `width`. */
export function padding([text, width, fill]: unknown[]): string {
  need(length(asString(fill)) === 1, OUT_OF_RANGE);
  return asString(fill).repeat(Math.max(0, asIndex(width, BUDGET) - length(asString(text))));
}

export function reverse(value: unknown): unknown {
  return typeof value === "string" ? [...value].reverse().join("") : [...asList(value)].reverse();
}

function asPattern(value: unknown): Pattern {
  need(value instanceof Pattern, WRONG_TYPE);
  return value;
}

export function matches([text, pattern]: unknown[], run: Run): boolean {
  return new Matcher(run, asString(text), asPattern(pattern)).find(0) !== null;
}

/** Returns the text of a group of a match: empty if the group took no part in it. */
function captured(text: string, match: number[], group: number): string {
  const start = match[2 * group];
  const end = match[2 * group + 1];
  return start < 0 || end < start ? "" : text.slice(start, end);
}

/**
 * Returns, for up to `limit` matches, the pattern's only group unless that is empty, or the whole
 * match if it has no group.
 */
export function extractions(args: unknown[], run: Run, limit: number): string[] {
  const text = asString(args[0]);
  const pattern = asPattern(args[1]);
  const group = pattern.names.length - 1;
  need(group <= 1, OUT_OF_RANGE);
  const found: string[] = [];
  new Matcher(run, text, pattern).each(limit, (match) => {
    const piece = captured(text, match, group);
    if (piece || group === 0) found.push(piece);
  });
  return found;
}

export function regexReplace(args: unknown[], run: Run): string {
  const text = asString(args[0]);
  const template = asString(args[2]);
  const limit = asLimit(args[3]);
  let out = "";
  let copied = 0;
  new Matcher(run, text, asPattern(args[1])).each(limit, (match) => {
    out += text.slice(copied, match[0]) + expand(run, template, text, match);
    copied = match[1];
  });
  return out + text.slice(copied);
}

/** Replaces \0 to \9 in `template` by the groups of a match, and \\ by a backslash. */
function expand(run: Run, template: string, text: string, match: number[]): string {
  return run.weigh(template).replace(/\\([\\\d]?)/g, (_, escape: string) => {
    if (escape === "\\") return escape;
    need(escape && Number(escape) < match.length / 2, BAD_SYNTAX);
    return run.weigh(captured(text, match, Number(escape)));
  });
}
