// Which shown item each saved one is, when a deep copy has lost the hidden ids. It runs once, on the device, and only
// its result is sent. So any SDK may improve it.

import { addTo, entry } from "../../base/data.js";
import { toJson } from "../../expr/index.js";
import type { Type, Value } from "../catalog.js";
import { ascending } from "./cut.js";
import { at, keysOf, strip } from "./ids.js";

/** Stands for a saved item that is none of the shown ones. */
export const UNPAIRED = -1;
/** Bounds the product of the saved items that are left and the shown items. Beyond it, guesses go by order alone. */
const MAX_COMPARISONS = 1 << 16;
/** The JSON of the values that say nothing of which item has them. */
const COMMON = ["null", "true", "false", "0", '""'];

export interface Matching {
  /** For each saved item, the index of the shown one, or a negative number. */
  pairs: number[];
  /** The indexes of the shown items that are in doubt, in order. */
  unsure: number[];
}

/**
 * `known` has, for each saved item, the index of the shown one that it surely is, UNPAIRED if that is not known, or a lower
 * number if it is surely none. `key` is the field that tells the items apart, if there is one. `mayBeCopied` says
 * whether a shown item that is left over can be behind a guess, or has surely been removed.
 */
export function match(
  type: Type,
  shown: readonly Value[],
  saved: readonly Value[],
  known: readonly number[],
  key?: string,
  mayBeCopied: (index: number) => boolean = () => true,
): Matching {
  const isSettled =
    !known.includes(UNPAIRED) || known.filter((j) => j >= 0).length === shown.length;
  if (isSettled) return { pairs: [...known], unsure: [] };
  return new Matcher(type, shown, saved, known, key).run(mayBeCopied);
}

const isText = (v: Value): v is string => typeof v === "string" && v !== "";

/** The shown items or the saved ones. Fields are numbered in order of name. */
class Side {
  /** By item and field. */
  readonly values: Value[][];
  readonly texts: string[][];
  readonly contents: string[];
  /** By field, how many items have each text. */
  readonly counts: Map<string, number>[];

  constructor(type: Type, names: string[], items: readonly Value[]) {
    this.values = items.map((item) =>
      names.map((name) => strip(type.fields![name], at(item, name))),
    );
    this.texts = this.values.map((values) => values.map((value) => toJson(value)));
    this.contents = this.texts.map((texts) => texts.join());
    this.counts = names.map((_, f) => tally(this.texts.map((texts) => texts[f])));
  }
}

function tally(texts: string[]): Map<string, number> {
  const counts = new Map<string, number>();
  for (const text of texts) addTo(counts, text);
  return counts;
}

class Matcher {
  private readonly shown: Side;
  private readonly saved: Side;
  private readonly pairs: number[];
  private readonly taken: Set<number>;
  private readonly unsure = new Set<number>();
  /** The index of a field, or -1 if the items have no label. */
  private label: number;
  /** The label is the key, so any value but null is one, and not only a text. */
  private readonly isKey: boolean;

  constructor(
    type: Type,
    shown: readonly Value[],
    saved: readonly Value[],
    known: readonly number[],
    key = "",
  ) {
    const names = keysOf(type.fields);
    [this.shown, this.saved] = [new Side(type, names, shown), new Side(type, names, saved)];
    [this.pairs, this.taken] = [[...known], new Set(known)];
    [this.label, this.isKey] = [names.indexOf(key), names.includes(key)];
    // Without a key, the label is the field with the most different texts, and then the one that has kept the most of them.
    for (let f = 0, most = 0, mostKept = 0; !this.isKey && f < names.length; f++) {
      const texts = new Set(
        this.shown.texts.flatMap((texts, j) => (isText(this.shown.values[j][f]) ? texts[f] : [])),
      );
      const kept = [...texts].filter((text) => this.saved.counts[f].has(text)).length;
      if (texts.size > most || (texts.size === most && kept > mostKept))
        [this.label, most, mostKept] = [f, texts.size, kept];
    }
  }

  run(mayBeCopied: (index: number) => boolean): Matching {
    const { pairs, shown, saved } = this;
    const isAsLong = pairs.length === shown.contents.length;
    if (
      isAsLong &&
      pairs.every((j, i) => (j === UNPAIRED || j === i) && saved.contents[i] === shown.contents[i])
    )
      return { pairs: [...pairs.keys()], unsure: [] };
    const open = this.byLabel();
    this.byContent(open.filter(mayBeCopied));
    this.byGuess(this.free().filter(mayBeCopied));
    const isInPlace = (j: number, i: number) =>
      j === i && this.labelOf(saved, i) !== "" && this.labelOf(saved, i) === this.labelOf(shown, i);
    return {
      pairs,
      unsure: isAsLong && pairs.every(isInPlace) ? [] : [...this.unsure].sort((a, b) => a - b),
    };
  }

  private left = () => [...this.pairs.keys()].filter((i) => this.pairs[i] === UNPAIRED);
  private free = () => [...this.shown.contents.keys()].filter((j) => !this.taken.has(j));

  private join(i: number, j: number | undefined): void {
    if (j !== undefined && this.pairs[i] === UNPAIRED && !this.taken.has(j))
      this.taken.add((this.pairs[i] = j));
  }

  /** Returns the JSON of an item's label, or "" if it has none. */
  private labelOf({ values, texts }: Side, i: number): string {
    const value = values[i][this.label] ?? null;
    return value !== "" && (this.isKey ? value !== null : isText(value))
      ? texts[i][this.label]
      : "";
  }

  /** Reports whether a saved and a shown item have a value that no other item on either side has in that field. */
  private isRare(f: number, i: number, j: number): boolean {
    const { shown, saved } = this;
    const text = this.saved.texts[i][f];
    return (
      text === shown.texts[j][f] &&
      shown.counts[f].get(text) === 1 &&
      saved.counts[f].get(text) === 1
    );
  }

  private hasOtherKey(i: number, j: number): boolean {
    const saved = this.labelOf(this.saved, i);
    const shown = this.labelOf(this.shown, j);
    return this.isKey && saved !== "" && shown !== "" && saved !== shown;
  }

  /** Pairs the items whose label occurs once on each side, and returns the shown ones that are left. */
  private byLabel(): number[] {
    const holders = new Map(this.free().map((j) => [this.labelOf(this.shown, j), j]));
    holders.delete("");
    for (const i of this.left()) {
      const j = holders.get(this.labelOf(this.saved, i));
      if (j !== undefined && this.isRare(this.label, i, j)) this.join(i, j);
    }
    return this.free();
  }

  /** Pairs equal items in order. Items that share a label are in doubt if one of them is left over. */
  private byContent(open: number[]): void {
    const { shown, saved, label } = this;
    if (saved.contents.length === shown.contents.length)
      for (const i of this.left()) if (saved.contents[i] === shown.contents[i]) this.join(i, i);
    const waiting = new Map<string, number[]>();
    for (const j of this.free().reverse()) entry(waiting, shown.contents[j], () => []).push(j);
    for (const i of this.left()) this.join(i, waiting.get(saved.contents[i])?.pop());

    const [shownNames, savedNames] = [shown, saved].map((side) =>
      label < 0 ? side.contents : side.texts.map((texts) => texts[label]),
    );
    const leftOver = new Set([
      ...this.free().map((j) => shownNames[j]),
      ...this.left().map((i) => savedNames[i]),
    ]);
    const counts = [tally(shownNames), tally(savedNames)];
    for (const j of open)
      if (leftOver.has(shownNames[j]) && counts.some((count) => count.get(shownNames[j])! > 1))
        this.unsure.add(j);
  }

  /** Pairs the items that are left on both sides, with the best evidence first. All of those are in doubt, unless their keys tell them apart. */
  private byGuess(free: number[]): void {
    const { shown, saved } = this;
    const left = this.left();
    const count = this.shown.contents.length;
    if (left.length === 0 || free.length === 0) return;
    if (left.length * count > MAX_COMPARISONS)
      return free.forEach((j, n) => {
        this.unsure.add(j);
        if (n < left.length && !this.hasOtherKey(left[n], j)) this.join(left[n], j);
      });
    // An item's gap is how many of the pairs that have kept their order come before it.
    const anchors = new Set(ascending(this.pairs.filter((j) => j >= 0)));
    const gaps = (indexes: number[], passed = 0) =>
      indexes.map((j) => (anchors.has(j) ? passed++ : passed));
    const savedGaps = gaps(this.pairs);
    const shownGaps = gaps([...shown.contents.keys()]);
    const labels = shown.values.map((values) => triples(values[this.label]));
    const guesses = left.flatMap((i) => {
      const [likest, lead] = mostLike(triples(saved.values[i][this.label]), labels);
      return free.map((j) => {
        let score = saved.texts[i].filter(
          (text, f) => !COMMON.includes(text) && this.isRare(f, i, j),
        ).length;
        const isAlike = saved.texts[i].every(
          (text, f) => f === this.label || text === shown.texts[j][f],
        );
        if (this.hasOtherKey(i, j)) {
          // It is another item, unless somebody has corrected the key.
          if (score > 0 || isAlike) this.unsure.add(j);
          return { score: 0, i, j };
        }
        this.unsure.add(j);
        if (this.labelOf(saved, i) && this.labelOf(saved, i) === this.labelOf(shown, j)) score++;
        // New items usually come last, so that place says less.
        if (savedGaps[i] === shownGaps[j]) score += j === count - 1 && !isAlike ? 0.5 : 1;
        return { score: j === likest ? score + 2 * lead : score, i, j };
      });
    });
    for (const { score, i, j } of guesses.sort((a, b) => b.score - a.score))
      if (score >= 1) this.join(i, j);
  }
}

/** Returns the runs of up to three code points that start at each place in a label, with A to Z in lower case. */
function triples(label: Value | undefined): Set<string> {
  const text = typeof label === "string" ? label : "";
  const points = [...text.replace(/[A-Z]+/g, (letters) => letters.toLowerCase())];
  return new Set(points.map((_, i) => points.slice(i, i + 3).join("")));
}

/** Returns which of some labels is most like one, and by how much it leads the next, from 0 to 1. */
function mostLike(label: Set<string>, others: Set<string>[]): [index: number, lead: number] {
  let index = 0;
  let best = 0;
  let next = 0;
  others.forEach((other, j) => {
    const shared = [...label].filter((triple) => other.has(triple)).length;
    const likeness = shared / Math.max(Math.min(label.size, other.size), 1);
    if (likeness > best) [index, best, next] = [j, likeness, best];
    else next = Math.max(next, likeness);
  });
  return [index, best - next];
}
