// How text is cut into words. It names its own ranges of characters, since engines differ in what `\p` means, and Hermes may lack it.

import { plainLetters } from "../base/letters.js";

/** Is part of the key of each saved index. Raise it with any change to this file or to `plainLetters`. */
export const WORDS_FORMAT = 2;

/** Only so much of a word counts. */
const MAX_LENGTH = 64;

/** All but letters, digits and joiners: blanks, punctuation, symbols and emoji. */
const SEPARATORS =
  /[^a-z0-9'./_\-\u00f8-\u060b\u0620-\u06d3\u06d5-\u0963\u0966-\u1fff\u2c00-\u2dff\u3005-\u3007\u3040-\u30fa\u30fc-\ud7ff\u{10000}-\u{1efff}\u{20000}-\u{3ffff}]+/u;
/** Thai, Lao, Burmese, Khmer, Japanese and Chinese, which put no blanks between words. */
const UNSPACED =
  /[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3005-\u3007\u3040-\u9fff\u{20000}-\u{3ffff}]+/gu;
/** The marks between Tibetan syllables, and those that end a Burmese clause. */
const STOPS = /[\u0f0b-\u0f14\u104a\u104b]/g;
/** Such as ½, which must not run into the number before it. */
const FRACTIONS = /[\u00bc-\u00be\u2150-\u215e]/g;
/** Soft hyphens, joiners of no width, and the vowel marks of Hebrew and Arabic. */
const UNTYPED = /[\u0591-\u05bd\u05c1\u05c2\u064b-\u065f]|\u00ad|\u200c|\u200d/g;
/** These hold together a name or a code, as in O'Brien and PV-104, which people type with or without them. In 1.5 and 1/2 they matter. */
const JOINERS = /(\d[./](?=\d))|['./_-]/g;
/** Ends where a later part of a word begins: after joiners, or between letters and a number. */
const PART = /(\d+|[^\d'./_-]+)['./_-]*|['./_-]+/g;

/** Returns the words of a search. Each must begin one of a record's terms. */
export function wordsOf(text: string): string[] {
  return [...new Set(split(text).map(join))].filter(Boolean);
}

/**
 * Gives each word of a text, and the rest of it from each later part on. So "PV-104" has "pv104" and "104".
 * A number after a word may be a code that is written apart, so "PV 104" has "pv104" too.
 */
export function eachTerm(text: string, take: (term: string) => void): void {
  let previous = "";
  for (const word of split(text)) {
    if (/^\d/.test(word) && /^\D+$/.test(previous)) take(join(previous + word));
    previous = word;
    if (/^([a-z]+|\d+)$/.test(word)) {
      take(word.slice(0, MAX_LENGTH));
      continue;
    }
    let start = 0;
    for (const part of word.match(PART) ?? []) {
      const term = join(word.slice(start));
      if (term) take(term);
      start += part.length;
    }
  }
}

function split(text: string): string[] {
  let plain = plainLetters(text.replace(FRACTIONS, " $&")).replace(/(\d),(?=\d)/g, "$1.");
  if (/[^ -~]/.test(plain)) {
    plain = plain
      .replace(UNTYPED, "")
      .replace(/[\u2010-\u2013\u2212]/g, "-")
      .replace(/\u2044/g, "/")
      .replace(STOPS, " ")
      .replace(UNSPACED, (run) => ` ${pairs([...run]).join(" ")} `);
  }
  return plain.split(SEPARATORS);
}

function join(word: string): string {
  return word
    .slice(0, 2 * MAX_LENGTH)
    .replace(JOINERS, "$1")
    .slice(0, MAX_LENGTH)
    .replace(/[\ud800-\udbff]$/, "");
}

const pairs = (letters: string[]) => letters.map((letter, i) => letter + (letters[i + 1] ?? ""));
