// The three-way merge of text. spec/lenses.md, section 8.5, is the normative text.

import type { Value } from "./catalog.js";
import { sharedEnds } from "./diff.js";

/** Replaces the words of the base from one index up to another. */
interface Hunk {
  from: number;
  to: number;
  words: string[];
}

/**
 * Bounds the search for the fewest changes. Texts that differ by more words than this are taken
 * to differ everywhere but at their ends.
 */
const MAX_DIFF_STEPS = 512;

/** The sides of a merge, as a set. */
const [THEIRS, OURS, BOTH] = [1, 2, 3];

const SPACE = /^[\t-\r ]/;
/**
 * What needs no space before it to be a word of its own. A punctuation mark is one unless it leads into
 * more of a word, as in "12.5". So a word is cut in the same way wherever a merge puts it.
 */
const APART =
  /^(?:[.,;:!?]?[\t-\r \u3041-\u3096\u30a1-\u30fa\u4e00-\u9fff]|[.,;:!?](?:[.,;:!?]|$))/;
const ENDS_CLAUSE = /[.,;:!?\n、。]/;

/**
 * Reports whether both sides add words, and no word of the base settles which come first. One that a side has dropped
 * does not, and nor does one that may have been taken for an added copy.
 */
export function adjoins(base: Value, theirs: Value, ours: Value): boolean {
  const old = words(base);
  const sides = [theirs, ours].map((side) => diffWords(old, words(side)));
  const added = new Set(sides.flat().flatMap((hunk) => hunk.words));
  const settles = old.map((word) => !SPACE.test(word) && !added.has(word));
  for (const { from, to } of sides.flat()) settles.fill(false, from, to);
  // Two hunks are in one place if as many words that settle the order come before each.
  let count = 0;
  const places = [0, ...settles.map((does) => (count += +does))];
  const [their, our] = sides.map((hunks) =>
    hunks.filter((h) => h.words.some((word) => !SPACE.test(word))).map((h) => places[h.from]),
  );
  return their.some((place) => our.includes(place));
}

/**
 * Merges word by word. If the base is "Valve leaks", one side makes it "Old valve leaks" and the
 * other "Valve leaks badly", the result is "Old valve leaks badly".
 *
 * A word of the base is dropped if either side dropped it, and every word that either side added is
 * kept. So where both changed the same word, both of the new ones appear, theirs first.
 *
 * With `isOther` it makes the other guess wherever both sides add words in one place: it keeps all of them, ours first.
 */
export function mergeText(
  base: Value,
  theirs: Value,
  ours: Value,
  isOther = false,
): [Value, clashed: boolean] {
  const old = words(base);
  const sides = [theirs, ours].map((side) => diffWords(old, words(side)));
  slide(old, sides[0], sides[1]);
  const doubts = follow(old, sides);
  // Both sides have added these words in one place, so they are put only once.
  const agree = (run: string[]) => run.forEach((word) => doubts.get(word)?.forEach((p) => p.pop()));
  for (const hunks of sides) hunks.reverse();
  const out: string[] = [];
  let joined = BOTH; // the sides that have the last run, and no word after it that has been left out
  let indents = true; // only spaces come before this place on its line of the base
  // Two runs that are neighbours on neither side meet at a seam, where each may have brought the space between them, or neither.
  const trimAtSeam = (sides: number) => {
    if (!(joined & sides) && out.at(-1) === " " && !SPACE.test(out.at(-2) ?? " ")) out.pop();
  };
  const emit = (run: string[], sides: number, second = run[1]) => {
    const startsLine = !(joined & sides) && (out.at(-1) ?? "\n") === "\n";
    if (startsLine && !indents && run[0] === " " && second !== " ") run = run.slice(1);
    if (run.length === 0) return;
    if (!isContent(run[0])) trimAtSeam(sides);
    else if (!SPACE.test(out.at(-1) ?? " ") && !APART.test(run[0])) out.push(" ");
    for (const word of run) out.push(word);
    joined = sides;
  };
  let [theirEnd, ourEnd] = [0, 0]; // each side has replaced the words of the base before this one
  for (let i = 0; i <= old.length; i++) {
    indents = i === 0 || old[i - 1] === "\n" || (indents && SPACE.test(old[i - 1]));
    const [their, our] = sides.map((hunks): Hunk => {
      return hunks.at(-1)?.from === i ? hunks.pop()! : { from: i, to: i, words: [] };
    });
    [theirEnd, ourEnd] = [Math.max(theirEnd, their.to), Math.max(ourEnd, our.to)];
    if (!isOther && their.words.every((word, n) => word === our.words[n])) {
      emit(our.words, their.words.length === our.words.length ? BOTH : OURS);
      agree(their.words);
    } else if (!isOther && hasPhrase(their.words, our.words)) {
      emit(their.words, THEIRS);
      agree(our.words);
    } else {
      // What was put before a word goes before what replaced it.
      const weLead = isOther ? their.to > i || our.to === i : their.to > i && our.to === i;
      if (weLead) emit(our.words, OURS);
      emit(their.words, THEIRS);
      if (!weLead) emit(our.words, OURS);
    }
    const keepers = (i >= theirEnd ? THEIRS : 0) | (i >= ourEnd ? OURS : 0);
    if (i === old.length) trimAtSeam(BOTH);
    else if (keepers === BOTH) emit([old[i]], BOTH, old[i + 1]);
    else joined &= ~keepers;
  }
  const clashed = [...doubts.values()].flat().some((places) => places.length > 0);
  return [out.length === 0 && ours === null ? null : out.join(""), clashed];
}

/**
 * Reports whether a run of words has another in it, which has at least two real words. One word would
 * prove nothing: "a" may be the first key of "all", and the next key would then change it.
 */
function hasPhrase(all: string[], phrase: string[]): boolean {
  const marked = (run: string[]) => ["", ...run, ""].join("\ud800\ud800"); // which no text has
  const real = phrase.filter((word) => !SPACE.test(word));
  return real.length > 1 && marked(all).includes(marked(phrase));
}

/**
 * Settles which of two equal words somebody is still typing. The base is "a", theirs is "a leak a" and
 * ours is "al". Their words were put before ours by an earlier merge, so the "a" that has grown is the
 * last one. This moves their insertion to before the word.
 */
function slide(old: string[], theirs: Hunk[], ours: Hunk[]): void {
  const grows = (h: Hunk) => h.to === h.from + 1 && h.words[0]?.startsWith(old[h.from]);
  const grown = new Set(ours.filter(grows).map(({ to }) => to));
  theirs.forEach(({ from, to, words: run }, i) => {
    const free = i === 0 || theirs[i - 1].to < from - 1;
    if (from === to && grown.has(to) && free && run.at(-1) === old[from - 1]) {
      theirs[i] = {
        from: from - 1,
        to: from - 1,
        words: recut([old[from - 1], ...run.slice(0, -1)]),
      };
    }
  });
}

/**
 * Makes our changes follow words that they seem to have moved. The base is "old seal ordered", theirs is
 * "ordered old seal" and ours is "old seal", so "ordered" is removed at its new place. That is only a guess,
 * for the word may be a new one. For each word that both sides removed from one place, this returns where
 * each side adds it. That is a clash, unless they agree. Its conflict holds theirs and the result, so their
 * changes never follow our words, which would be in neither.
 */
function follow(old: string[], sides: Hunk[][]): Map<string, unknown[][]> {
  const removed = sides.map((hunks) =>
    hunks.reduce(
      (all, { from, to }) => all.fill(true, from, to),
      old.map(() => false),
    ),
  );
  // Where each side has added the content words that both removed from one place.
  const added = new Map<string, [Hunk, number][][]>();
  old.forEach(
    (word, i) => removed[0][i] && removed[1][i] && isContent(word) && added.set(word, [[], []]),
  );
  // The hunks that add any of those, with their words once the changes have been made.
  const targets = new Map<Hunk, string[]>();
  sides.forEach((hunks, side) => {
    for (const h of hunks) {
      h.words.forEach((word, at) => {
        if (added.get(word)?.[side].push([h, at]) && !targets.has(h)) targets.set(h, [...h.words]);
      });
    }
  });
  let clauses = 0;
  const clause = ["", ...old].map((word) => (clauses += +ENDS_CLAUSE.test(word)));
  const [moved] = removed;
  for (const h of sides[1]) {
    let { from, to } = h;
    while (from < to && SPACE.test(old[from])) from++;
    while (from < to && SPACE.test(old[to - 1])) to--;
    const [phrase, places] = [old.slice(from, to), added.get(old[from])];
    if (targets.has(h) || from === to || places?.[0].length !== 1 || places[1].length) continue;
    const [[target, at]] = places[0];
    const [run, result, end] = [target.words, targets.get(target)!, at + to - from];
    const isThere = (i: number) => run[at + i - from] === old[i];
    const neighbour = (i: number, between: number) =>
      moved[i] && isContent(old[i]) && isThere(i) && isThere(between);
    const isLikely =
      phrase.slice(1).some(isContent) ||
      neighbour(from - 2, from - 1) ||
      neighbour(to + 1, to) ||
      (clause[from] === clause[target.from] && !ENDS_CLAUSE.test(run.join("")));
    if (
      !isLikely ||
      !phrase.every((word, n) => moved[from + n] && isThere(from + n) && result[at + n] === word)
    )
      continue;
    result.fill("", at, end)[at] = h.words
      .join("")
      .replace(/^[\t-\r ]+|(?<![\t-\r ])[\t-\r ]+$/g, "");
    h.words = [];
    const space = [end, at - 1].find((i) => run[i] === " ");
    if (!result[at] && space !== undefined) result[space] = "";
  }
  for (const [target, result] of targets) target.words = recut(result);
  return added;
}

const isContent = (word: string) => !/^[\t-\r .,;:!?]$/.test(word);

/** Cuts some words again, as a text of their own. */
const recut = (run: string[]) => words(run.join(""));

/**
 * Cuts text into words, and each space counts as one. Punctuation that ends a word is a word of its own, and
 * so is each Chinese or Japanese character, as those are written without spaces. No cut falls inside
 * a letter with its accents, or inside an emoji.
 */
function words(value: Value): string[] {
  const text = (value as string | null) ?? "";
  const all: string[] = [];
  for (let start = 0, i = 1; i <= text.length; i++) {
    if (i < text.length && !SPACE.test(text[i - 1]) && !APART.test(text.slice(i, i + 2))) continue;
    all.push(text.slice(start, (start = i)));
  }
  return all;
}

/** Returns the words of a text, but for spaces and punctuation marks. */
export const contentWords = (value: Value) =>
  words(value).filter((word) => !/^[\t-\r .,;:!?]$/.test(word));

/**
 * Returns the hunks that turn a into b, in order. Only real words are lined up. If spaces were too,
 * two rewrites of a sentence would be shuffled together word by word.
 */
function diffWords(a: string[], b: string[]): Hunk[] {
  const [start, end] = sharedEnds(a, b);
  const hunks: Hunk[] = [];
  const places: [number, number][] = []; // of each hunk in b
  let [x, y] = [start, start];
  const gap = (toX: number, toY: number) => {
    const [first, last] = sharedEnds(a.slice(x, toX), b.slice(y, toY));
    if (x + first < toX - last || y + first < toY - last) {
      hunks.push({ from: x + first, to: toX - last, words: [] });
      places.push([y + first, toY - last]);
    }
    [x, y] = [toX + 1, toY + 1];
  };
  const [atA, atB] = [a, b].map((all) => {
    return [...all.keys()].slice(start, all.length - end).filter((i) => !SPACE.test(all[i]));
  });
  const [wordsA, wordsB] = [atA.map((i) => a[i]), atB.map((i) => b[i])];
  for (const [i, j] of matches(wordsA, wordsB)) gap(atA[i], atB[j]);
  gap(a.length - end, b.length - end);
  // To cut the second sentence of "Pump not ok. Seal not ok." is also to cut "not ok. Seal". Both sides must
  // see it in one way, or the merge would make both cuts. So what only removes or only adds goes as far on as it can.
  for (let i = hunks.length - 1, limit = a.length; i >= 0; limit = hunks[i--].from - 1) {
    const h = hunks[i];
    let [from, to] = places[i];
    for (
      ;
      (h.from === h.to || from === to) && h.to < limit && b[from] === a[h.from];
      from++, to++
    ) {
      [h.from, h.to] = [h.from + 1, h.to + 1];
    }
    h.words = recut(b.slice(from, to));
  }
  return hunks;
}

/**
 * Returns a longest common subsequence of a and b, as pairs of indexes in order. It is the greedy
 * algorithm of Myers (1986), and gives nothing if that takes too long.
 */
function matches(a: string[], b: string[]): [number, number][] {
  // reach[d][i] is how far along a the best path of d changes gets, if i of them are deletions.
  const reach: number[][] = [];
  const inserts = (d: number, i: number) =>
    i === 0 || (i < d && reach[d - 1][i - 1] < reach[d - 1][i]);
  const enter = (d: number, i: number) =>
    d === 0 ? 0 : inserts(d, i) ? reach[d - 1][i] : reach[d - 1][i - 1] + 1;
  for (let d = 0; d <= MAX_DIFF_STEPS && Math.min(a.length, b.length) > 0; d++) {
    reach.push([]);
    for (let i = 0; i <= d; i++) {
      let x = enter(d, i);
      let y = x + d - 2 * i;
      while (x < a.length && y < b.length && a[x] === b[y]) [x, y] = [x + 1, y + 1];
      reach[d].push(x);
      if (x !== a.length || y !== b.length) continue;
      const found: [number, number][] = [];
      for (; d >= 0; i -= inserts(d--, i) ? 0 : 1) {
        for (x = reach[d][i] - 1; x >= enter(d, i); x--) found.push([x, x + d - 2 * i]);
      }
      return found.reverse();
    }
  }
  return [];
}
