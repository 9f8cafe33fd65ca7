// One string and its parts, for split and merge.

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
