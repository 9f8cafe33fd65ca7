// Which items of a list need a new position, and what it is.
//
// An item that nobody has placed stands by when it was created, in log order. So an append needs no
// position at all, and appends from devices, from HTTP and from versions that see the list as a
// collection all end up in the order that they arrived. Anything else gets a fractional index
// between neighbours whose own positions will not change.

import { generateKeyBetween, generateNKeysBetween } from "fractional-indexing";
import { randomNumber } from "../random.js";

/** How many times a gap is halved at random before it is used. */
const SCATTER_BITS = 24;

/** Where an item stood before the edit. */
export interface Standing {
  position: string;
  /** It is unplaced and its create is pending, so its real position is not known yet. */
  provisional: boolean;
}

/** An item that is astray exists already, but was not in this list. */
export type Entry = Standing | "new" | "astray";

/**
 * Returns a position for each item that needs one, given the items in their new order. Every item
 * that the log has yet to create will stand at or after `horizon`.
 */
export function place(entries: Entry[], horizon: string): (string | undefined)[] {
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
  } catch {
    // An HTTP writer may use any text as a position, and there may be no key between two such.
    fill(0, list.length);
  }
  return positions;
}

/**
 * Returns keys in a random part of a gap, so that two devices that fill one gap get different keys.
 * Nothing fits between equal keys without moving one of their items, and an edit that moves an item
 * is rejected if somebody has deleted it.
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

/** The tail is pending appends, still in their order, and then new items. It needs no positions. */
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
