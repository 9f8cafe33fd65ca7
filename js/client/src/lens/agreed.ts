// Ana and Bo each add the hazard "gas", and the merge keeps it once. If Bo then takes his back, unaware
// of hers, the only copy goes. So the field remembers that each of them has a share in it, however many
// others write there meanwhile, and to remove it without having seen a share is a conflict with whoever has that.
//
// Every addition to a set has a share, since Bo may also have the member from an edit that was rejected, or from
// before somebody removed it. A text repeats its words, so there only those have such a share that a merge has
// kept once. See additions.ts for the others.

import { isPlain } from "../data.js";
import type { Value } from "./catalog.js";
import { stampOf } from "./conflict.js";
import { applyDiff, sizeOf } from "./diff.js";
import type { Cell, Share, SlotValue, Stamp } from "./record.js";
import type { SlotNode } from "./route.js";
import { keyOf, merge, roomFor, SET, type Rule } from "./rules.js";
import { isTracked } from "./track.js";
import { contentWords } from "./words.js";

const MAX_SHARES = 256;
/** For the pieces of all of them. */
const MAX_SHARE_BYTES = 16 << 10;
/** How many cells a write is compared with. */
const MAX_COMPARED = 32;

/** Reports whether a cell has been merged with writes that its author had not seen, or will be in the fold. */
export const merges = (cell: Cell) => !!(cell.contested ?? cell.with) && !isTracked(cell);

/**
 * Returns the shares that come of a write's meeting some values, the latest first, each under the stamp of a write that its
 * author had not seen. It takes all that the write adds to be shared with a value that it cannot compare, unless a lens will.
 */
export function newShares(
  from: Stamp,
  [base, ours]: Value[],
  node: SlotNode,
  rule: Rule,
  index: number,
  met: Iterable<[Stamp, SlotNode, Value]>,
): Share[] {
  const [b, o] = [base, ours].map(counter);
  const added = new Map(piecesOf(ours).map((piece) => [keyOf(piece), piece]));
  for (const key of added.keys()) if (o(key) <= b(key)) added.delete(key);
  const shares: Share[] = [];
  if (added.size === 0) return shares;
  let [room, compared] = [roomFor(base, ours, index), 0];
  for (const [stamp, other, theirs] of met) {
    if (rule === SET && unaltered(node) === unaltered(other)) continue; // it has shares of its own
    let both = [...added.keys()];
    const t = ++compared <= MAX_COMPARED && (room -= sizeOf(theirs, room)) >= 0 && counter(theirs);
    const isAlike = (piece: Value) =>
      other.def.type.kind === node.def.type.kind && t && t(keyOf(piece)) > 0;
    if (t && (unaltered(node) === unaltered(other) || piecesOf(base).some(isAlike))) {
      both = both.filter((key) => t(key) > b(key));
      const m = counter((both[0] && merge(rule, node.def.type, base, theirs, ours)?.[0]) || null);
      both = both.filter((key) => m(key) < t(key) + o(key) - b(key));
    } else if (mayRespell(from, node, other)) continue;
    const pieces = both.map((key) => added.get(key)!);
    for (const who of both.length > 0 ? [from, stamp] : [])
      shares.push({ ...stampOf(who), slot: node.slot, pieces });
    for (const key of both) added.delete(key);
    if (added.size === 0) break;
  }
  if (rule === SET && added.size > 0)
    shares.push({ ...stampOf(from), slot: node.slot, pieces: [...added.values()] });
  return shares;
}

/** Reports whether another slot may spell a write's pieces otherwise, so that a lens judges its conflicts over them. */
export const mayRespell = (from: Stamp, node: SlotNode, other: SlotNode) =>
  !!from.launch &&
  unaltered(other) !== unaltered(node) &&
  other.def.type.kind === node.def.type.kind;

export const unaltered = (node: SlotNode): SlotNode =>
  node.altered ? unaltered(node.source!) : node;

/** Removes from some cells the shares that pass to a write's, and returns them. */
export function takeShares(cells: Cell[], { slot, marks }: SlotNode): Share[] {
  const taken: Share[] = [];
  for (let i = cells.length; i-- > 0;) {
    if (cells[i].shares && marks.has(cells[i].slot)) {
      const { shares, ...cell } = cells[i];
      const left = shares!.filter((share) => !marks.has(share.slot));
      taken.push(...shares!.filter((share) => marks.has(share.slot)));
      cells[i] = left.length > 0 ? { ...cell, shares: left } : cell;
    }
    if (cells[i].slot === slot) break; // it has taken all the earlier ones
  }
  return taken;
}

/** Returns the shares of a write's cell: its new ones, and what is left of the old. `set` is as it was written. */
export function sharesLeft(
  cell: Cell,
  set: SlotValue,
  fresh: Share[],
  old: Share[],
  isOwn: (share: Share) => boolean,
): Share[] {
  const [ended, undone] = [takenBack(cell, set), merges(cell) ? removedBy(set) : undefined];
  // A cell that does not merge cannot tell which field of an item is its name.
  const withNames = (item: Value) => [item, ...(isPlain(item) ? Object.values(item) : [])];
  const { value } = cell;
  const has = merges(cell)
    ? undefined
    : counter(Array.isArray(value) ? (value.flatMap(withNames) as Value) : value);
  // The last two who add a word answer for the others.
  for (const { pieces } of typeof cell.value === "string" ? fresh : [])
    for (const piece of piecesOf(pieces)) ended.add(keyOf(piece));
  const left = [...fresh];
  for (const share of old) {
    const isGone = (key: string) =>
      ended.has(key) ||
      (undone?.has(key) && isOwn(share)) ||
      (share.slot === cell.slot && has?.(key) === 0);
    const pieces = share.pieces
      ? piecesOf(share.pieces).filter((piece) => !isGone(keyOf(piece)))
      : null;
    if (pieces?.length !== 0) left.push({ ...share, pieces });
  }
  // Two stand for those that have no place, since one may be the remover's own.
  const named = left.length > MAX_SHARES ? MAX_SHARES - 2 : MAX_SHARES;
  let room = MAX_SHARE_BYTES;
  return left.slice(0, MAX_SHARES).map((share, i) => {
    return i < named && (room -= sizeOf(share.pieces)) >= 0 ? share : { ...share, pieces: null };
  });
}

/** Returns the keys of the pieces that a write has removed. `set` is as it was written. */
export function takenBack(cell: Cell, set: SlotValue): Set<string> {
  if (!merges(cell)) return new Set();
  const removed = removedBy(set);
  // A backlog that adds a piece and removes it again may have become one cell, which removes nothing.
  const net = cell.contested ? removedBy(cell) : removed;
  for (const key of removed) if (!net.has(key)) removed.delete(key);
  return removed;
}

/** Returns the keys of the pieces that a value has less often than its base. */
export function removedBy({ base, value }: SlotValue): Set<string> {
  const was = applyDiff(base!, value);
  const [had, has] = [was, value].map(counter);
  return new Set(
    piecesOf(was)
      .map(keyOf)
      .filter((key) => has(key) < had(key)),
  );
}

/** Returns the words of a text, or the members of a set. */
export const piecesOf = (v: Value): Value[] =>
  Array.isArray(v) ? v : typeof v === "string" ? contentWords(v) : [];

export function counter(v: Value): (key: string) => number {
  const counts = new Map<string, number>();
  for (const key of piecesOf(v).map(keyOf)) counts.set(key, (counts.get(key) ?? 0) + 1);
  return (key) => counts.get(key) ?? 0;
}
