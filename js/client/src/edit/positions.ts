// Which items of a list need a new position, and what it is.
//
// An item that has no position, such as one from HTTP or from a version that sees the list as a
// collection, is ordered by when it was created, in log order. A device gives its own items
// positions, which are fractional indexes between neighbours whose positions will not change. It
// does so even for an append: otherwise a later insertion beside the item would have to move it,
// which could undo somebody else's move. Moving an item that turns out to be deleted or missing is
// harmless: the server drops that op.

import { generateKeyBetween, generateNKeysBetween } from "fractional-indexing";
import { bornKey, MAX_OPS } from "../lens/index.js";
import { randomNumber } from "../base/random.js";
import { hashText } from "../base/hash.js";

/** How many times a gap is halved at random before it is used. */
const SCATTER_BITS = 24;
/** The digits of each of the numbers in the position of an append. */
const DIGITS = 5;
const APPENDED = new RegExp(`^([0-9a-z]{${DIGITS}})([0-9a-z]{${DIGITS}})`);

/** Where an item stood before the edit. */
export interface Standing {
  position: string;
  /** It is unplaced and its create is pending, so its real position is not known yet. */
  provisional: boolean;
}

/** An item that is astray exists already, but was not in this list. */
export type Entry = Standing | "new" | "astray";

/** Returns a position for each item that needs one, given the items in their new order. */
export function place(entries: Entry[], cursor: number): (string | undefined)[] {
  // Every item that the log has yet to create, and that nobody places, will stand at or after this.
  const horizon = bornKey((cursor + 1) * MAX_OPS);
  const list = entries.map((entry) => (typeof entry === "string" ? undefined : entry));
  const appendable = list.every((item) => !item || item.provisional || item.position < horizon);
  const end = appendable
    ? startOfTail(list, entries.findLastIndex((e) => e !== "new") + 1)
    : list.length;
  const positions: (string | undefined)[] = list.map(() => undefined);
  const fill = (from: number, to: number, low?: string, high?: string) => {
    if (from === to) return;
    scatter(low, high, to - from).forEach((key, i) => (positions[from + i] = key));
  };
  try {
    let last = -1;
    for (const anchor of longestInOrder(list.slice(0, end))) {
      fill(last + 1, anchor, list[last]?.position, list[anchor]!.position);
      last = anchor;
    }
    fill(last + 1, end, list[last]?.position, appendable ? horizon : undefined);
    // Behind a provisional item, appends must stay provisional too.
    if (entries[end] === "new") {
      for (let i = end; i < list.length; i++) {
        positions[i] = append(positions[i - 1] ?? list[i - 1]?.position, cursor, horizon);
      }
    }
  } catch {
    // An HTTP writer may use any text as a position, and there may be no key between two such.
    fill(0, list.length);
  }
  return positions;
}

/**
 * Returns a key just short of the horizon. Halving the gap would make keys longer with each append,
 * so they count up instead, behind a random number that keeps one device's appends together.
 * A last random number keeps the key apart from that of a removed item, which may come back.
 */
function append(low: string | undefined, cursor: number, horizon: string): string {
  const base = bornKey((cursor + 1) * MAX_OPS - 1);
  const earlier = low?.startsWith(base) && APPENDED.exec(low.slice(base.length));
  const numbers = earlier
    ? earlier[1] + digits(parseInt(earlier[2], 36) + 1)
    : digits(randomNumber()) + digits(0);
  const key = `${base}${numbers}${digits(randomNumber())}V`; // a fractional index may not end in 0
  return low === undefined || low < key ? key : scatter(low, horizon, 1)[0];
}

const digits = (n: number) => (n % 36 ** DIGITS).toString(36).padStart(DIGITS, "0");

/** How many records this launch has put at the end of a collection. */
let appended = 0;

/**
 * Returns the position of a collection's new record, just short of the horizon like that of an append. There is
 * no last item to count up from, so it counts the device's edits, and then the records of this launch.
 */
export function positionAtEnd(
  cursor: number,
  { author, edits }: { author: string; edits: number },
) {
  const numbers = [hashText(author) >>> 0, edits, appended++, randomNumber()];
  return `${bornKey((cursor + 1) * MAX_OPS - 1)}${numbers.map(digits).join("")}V`;
}

/**
 * Returns keys in a random part of a gap, so that two devices that fill one gap get different keys.
 * Nothing fits between equal keys without moving one of their items.
 */
function scatter(low: string | undefined, high: string | undefined, count: number): string[] {
  const bits = randomNumber();
  for (let bit = 0; bit < SCATTER_BITS; bit++) {
    const middle = generateKeyBetween(low, high);
    if ((bits >>> bit) & 1) low = middle;
    else high = middle;
  }
  return generateNKeysBetween(low, high, count);
}

/** The tail is provisional items, still in their order, and then new ones. */
function startOfTail(list: (Standing | undefined)[], firstAppended: number): number {
  let start = firstAppended;
  for (let next: string | undefined; list[start - 1]?.provisional; start--) {
    const { position } = list[start - 1]!;
    if (next !== undefined && position >= next) break;
    next = position;
  }
  return start;
}

/** Returns the indexes of the most items that can keep their positions. */
function longestInOrder(list: (Standing | undefined)[]): number[] {
  /** For each length, the index that ends such a sequence with the lowest position. */
  const ends: number[] = [];
  const previous: (number | undefined)[] = [];
  list.forEach((item, i) => {
    if (!item || item.provisional) return;
    const length = ends.findLastIndex((end) => list[end]!.position < item.position) + 1;
    previous[i] = ends[length - 1];
    ends[length] = i;
  });
  const indexes: number[] = [];
  for (let i = ends.at(-1); i !== undefined; i = previous[i]) indexes.push(i);
  return indexes.reverse();
}

/**
 * Returns a value for a field of type `position` that lies between two others. Leave one out to go
 * before the first record, or after the last.
 */
export function positionBetween(before?: string | null, after?: string | null): string {
  // Two records can share a position, and then nothing lies between them.
  return scatter(before ?? undefined, (after !== before && after) || undefined, 1)[0];
}
