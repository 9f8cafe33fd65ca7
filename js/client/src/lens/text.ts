// One string and its parts, for split and merge.

import { equal } from "../data.js";
import { Pattern } from "../expr/index.js";
import type { TextLens } from "./catalog.js";

export type Parts = (string | null)[];

export interface Splitter {
  split(whole: string): Parts;
  /** At least one part is not null. */
  join(parts: Parts): string;
}

/** The characters that enums and patterns treat as white space. */
export const SPACES = " \t\n\v\f\r";

export function splitter(lens: TextLens, count: number): Splitter {
  return lens.pattern ? byPattern(lens) : bySeparator(lens, count);
}

/** Counts, in a value, what a lens puts between its parts. */
export function separators(lens: TextLens, text: unknown): number {
  if (typeof text !== "string") return 0;
  const between = lens.pattern ? lens.literals!.slice(1, -1) : [lens.separator!];
  return between.reduce((sum, literal) => sum + (literal ? text.split(literal).length - 1 : 0), 0);
}

/** Bounds how many ways to cut one whole are looked at. */
const MAX_CUTS = 256;

/**
 * A part may hold the separator, and the lens would then cut their whole elsewhere. To merge those pieces with the
 * record's parts would drop some text. So a merge takes the first cut that has the most in common with the parts that
 * it is compared with. With `onlyOdd`, it does so only if the lens would not have made those parts. If it would not, a
 * part that has changed counts a little for having as many separators as it had.
 */
export function recut(lens: TextLens, whole: string, like: Parts, onlyOdd: boolean): Parts {
  const { split, join } = splitter(lens, like.length);
  let [best, left] = [split(whole), MAX_CUTS];
  const isOdd = present(like).length > 0 && !equal(split(join(like)), like);
  if (onlyOdd && !isOdd) return best;
  const literal = (i: number) =>
    lens.pattern ? lens.literals![i] : i % like.length ? lens.separator! : "";
  const likeness = (part: string | null, was: string | null) => {
    if (part === null || was === null) return 0;
    if (part === was) return like.length + 1;
    return isOdd && separators(lens, part) === separators(lens, was) ? 1 : 0;
  };
  const agreed = (cut: Parts) => cut.reduce((sum, part, i) => sum + likeness(part, like[i]), 0);
  const from = (start: Parts, rest: string) => {
    left--;
    const [next, isLast] = [literal(start.length + 1), start.length + 1 === like.length];
    const end = isLast && rest.endsWith(next) ? rest.length - next.length : rest.length;
    const parts = [...start, rest.slice(0, end) || (lens.pattern ? null : "")];
    const cut = like.map((_, i) => parts[i] ?? null);
    if (agreed(cut) > agreed(best) && join(cut) === whole) best = cut;
    if (isLast || !next) return;
    for (let at = 0; (at = rest.indexOf(next, at)) >= 0; at += next.length) {
      if (left <= 0) return;
      from([...start, rest.slice(0, at) || null], rest.slice(at + next.length));
    }
  };
  from([], whole.slice(whole.startsWith(literal(0)) ? literal(0).length : 0));
  return best;
}

/** Returns parts without the nulls at its end. */
function present(parts: Parts): Parts {
  let length = parts.length;
  while (parts[length - 1] === null) length--;
  return parts.slice(0, length);
}

/** Exact: joining what it split gives back the same text. */
function bySeparator({ separator = "", rest }: TextLens, count: number): Splitter {
  return {
    split(whole) {
      const ends: number[] = []; // of each piece
      for (let at = 0; (at = whole.indexOf(separator, at)) >= 0; at += separator.length)
        ends.push(at);
      const surplus = Math.max(0, ends.push(whole.length) - count);
      const parts: Parts = new Array(count);
      for (let i = 0, start = 0; i < count; i++) {
        const end: number | undefined = ends[i < rest ? i : i + surplus];
        // The last piece stays even if it is empty, or joining would lose the last separator.
        const kept = end !== undefined && (end > start || end === whole.length);
        parts[i] = kept ? whole.slice(start, end) : null;
        start = (end ?? 0) + separator.length;
      }
      return parts;
    },
    join: (parts) => present(parts).join(separator),
  };
}

/** May change white space and add literals on the way back, but drops nothing else. */
function byPattern({ pattern: code, groups = [], literals = [], rest }: TextLens): Splitter {
  const pattern = new Pattern(code!);
  const numbers = groups.map((name) => pattern.names.indexOf(name));
  const prefix = (parts: Parts) => parts.map((part, i) => literals[i] + (part ?? "")).join("");
  const format = (parts: Parts) => prefix(parts) + literals[parts.length];

  function split(whole: string): Parts {
    const match = pattern.match(whole);
    const parts = match && numbers.map((n) => whole.slice(match[2 * n], match[2 * n + 1]) || null);
    if (parts && keepsText(format(parts), whole)) return parts;
    return numbers.map((_, i) => (i === rest ? whole : null));
  }

  // A shorter form is better if it splits into the same parts: text that never matched stays as it
  // was, and an optional ending that is missing leaves no literal behind.
  function join(parts: Parts): string {
    const shorter = parts.includes(null) ? [parts[rest] ?? "", prefix(present(parts))] : [];
    return shorter.find((whole) => split(whole).every((p, i) => p === parts[i])) ?? format(parts);
  }

  return { split, join };
}

/** Reports whether every character of original, but for white space, is in joined, in order. */
function keepsText(joined: string, original: string): boolean {
  let at = 0;
  for (const character of original) {
    if (SPACES.includes(character)) continue;
    at = joined.indexOf(character, at);
    if (at < 0) return false;
    at += character.length;
  }
  return true;
}
