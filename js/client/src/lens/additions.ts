// Bo adds "Seal replaced." in an edit that is rejected, and removes it again before he learns that. Ana has written the
// same words in the same place. His base is just what the record holds, so only the past can show that the words are hers.
//
// So a text remembers the words that each edit added, as a share whose pieces are a string: an addition. A text repeats
// its words, so a removal takes somebody's addition only if the numbers of copies say so.
//
// An old addition forgets its words. It can have written anew a word that Bo saw only if somebody has cut one since. So a text also
// remembers its last cuts, and whoever has missed both a cut and a forgotten addition cannot remove a word in silence.

import { counter, piecesOf, removedBy, unaltered } from "./agreed.js";
import type { Slot, Value } from "./catalog.js";
import { stampOf } from "./conflict.js";
import { applyDiff, sizeOf } from "./diff.js";
import type { Cell, Share, SlotValue, Stamp } from "./record.js";
import type { SlotNode } from "./route.js";
import { keyOf, merge, roomFor, TEXT, type Rule } from "./rules.js";
import { contentWords } from "./words.js";

/** How many a text keeps. Beyond that, two of one writer become one, but for the last few. */
const MAX_ADDITIONS = 64;
const RECENT_ADDITIONS = 16;
const MAX_ADDITION_BYTES = 16 << 10;
/** Keeps the cost of joining two additions exact. */
const MAX_GAP = 2 ** 32;

/** Its words are joined by spaces. It has none if there was no room, and then stands for any. */
export type Addition = Share & { pieces: string };

export const isAddition = (share: Share): share is Addition => typeof share.pieces === "string";

/** A cut says only that its write may have removed a word. */
export const isCut = (share: Share) => share.pieces === true;

/** The words that a write adds to a text, and how often it removes each. */
export type Rewording = [added: string[], removed: Map<string, number>];

export function reword(base: Value, value: Value): Rewording {
  const [a, b] = [base, value].map((v) => (typeof v === "string" ? v : ""));
  // The whole words that they share at each end need not be counted.
  const shortest = Math.min(a.length, b.length);
  let [start, end] = [0, 0];
  for (let i = 0; i < shortest && a[i] === b[i]; i++) if (a[i] === " ") start = i + 1;
  for (let n = 1; start + n <= shortest && a[a.length - n] === b[b.length - n]; n++)
    if (a[a.length - n] === " ") end = n;
  const [was, is] = [a, b].map((text) => contentWords(text.slice(start, text.length - end)));
  const removed = new Map<string, number>();
  for (const word of was) removed.set(word, (removed.get(word) ?? 0) + 1);
  return [is.filter((word) => !takeOne(removed, word)), removed];
}

function takeOne(counts: Map<string, number>, word: string): boolean {
  const copies = counts.get(word);
  if (copies === 1) counts.delete(word);
  else if (copies) counts.set(word, copies - 1);
  return !!copies;
}

/** A write whose cell merges, and is the last of its record's. */
export interface Removal {
  nodes: ReadonlyMap<Slot, SlotNode>;
  cells: readonly Cell[];
  /** As it was written. */
  set: SlotValue;
  index: number;
  rule: Rule;
  seen: number;
  isOnTop: boolean;
  hasMissedCut: boolean;
  /** Whether a stray has come since its cursor. */
  hasStray: boolean;
  saw(stamp: Stamp): boolean;
}

/**
 * Returns the shares, latest first, of which a write may have removed a piece that its author took for another copy.
 * It adds the keys of those pieces to `keys`. `old` is the shares that have passed to the write, but for the cuts.
 */
export function takenAdditions(write: Removal, old: Share[], keys: Set<string>): Share[] {
  const { nodes, cells, set, rule } = write;
  const missed = old.filter((share) => !write.saw(share) && isAddition(share) === (rule === TEXT));
  if (missed.length === 0) return [];
  const [node, cell] = [nodes.get(set.slot)!, cells.at(-1)!];
  const change = cell.contested ? cell : set;
  const removed = removedPieces(write, change, old);
  if (removed.length === 0) return [];
  const doubted = removed.map(([key, isOlder]) => [key, write.isOnTop && isOlder] as const);
  // Each addition is counted in the first cell that includes it.
  const byCell = new Map<Cell, Share[]>();
  for (const share of missed) {
    const holder = cells.find((c) => c.position >= share.position && node.marks.has(c.slot));
    if (holder && holder !== cell) byCell.set(holder, [...(byCell.get(holder) ?? []), share]);
  }
  const base = applyDiff(change.base!, change.value);
  const [b, taken] = [counter(base), [] as Share[]];
  let room = roomFor(base, change.value, write.index);
  for (const [{ slot, value: theirs }, shares] of byCell) {
    const pieces = shares.flatMap((share) => piecesOf(share.pieces));
    const added = counter(pieces);
    const unnamed = shares.findIndex((share) => share.pieces === "");
    const mayRespell = unaltered(nodes.get(slot)!) !== unaltered(node);
    const suspects = doubted.filter(
      ([key, mayBeRejected]) =>
        (rule === TEXT && added(key)) || (mayBeRejected && (mayRespell || unnamed >= 0)),
    );
    if (suspects.length === 0) continue;
    const isPaid = (room -= sizeOf(theirs, room)) >= 0;
    const isText = isPaid && rule === TEXT && typeof theirs === "string";
    const t = counter(isPaid ? theirs : null);
    const m = counter(
      (isText && merge(rule, node.def.type, base, theirs, change.value)?.[0]) || "",
    );
    const hasLess = !isPaid || piecesOf(theirs).length < piecesOf(base).length + pieces.length;
    const [told, counts] = [new Set<number>(), shares.map((share) => counter(share.pieces))];
    // A word is surely taken if the merge leaves fewer copies than were added unseen. One that may be from a rejected edit is
    // also taken if the base has more copies than the cell had before those. If a lens may respell it, all pieces count as one.
    for (const [key, mayBeRejected] of suspects) {
      const i = rule === TEXT && added(key) ? counts.findIndex((has) => has(key)) : unnamed;
      const copies = added(key) || 1;
      const isTaken =
        m(key) < t(key) && t(key) < b(key) + copies && (mayBeRejected || m(key) < copies);
      if (i >= 0 && (isTaken || !isPaid)) {
        told.add(i);
        keys.add(key);
      } else if (mayBeRejected && mayRespell && !t(key) && hasLess) told.add(0);
    }
    taken.push(...shares.filter((_, i) => told.has(i)));
  }
  const mayBeAnew = write.hasMissedCut && removed.some(([, isOlder]) => isOlder);
  const cutsOwn = cell.contested && removed.some(([, , isOwn]) => isOwn);
  // A word of its own may be one that a colleague added too. The merge has then given both a share, unless only a lens could tell.
  const mayBeShared = ({ slot }: Share) =>
    cutsOwn && (write.hasStray || unaltered(nodes.get(slot)!) !== unaltered(node));
  const forgotten = missed.find((s) => s.pieces === "" && (mayBeAnew || mayBeShared(s)));
  return forgotten ? [...taken, forgotten] : taken;
}

/**
 * Returns the keys of the pieces that both a write and the change that its cell makes remove, whether each is older than
 * what its backlog has added, and whether that may have added a copy. It leaves out unseen words that a merge has kept once, which have shares of their own.
 */
function removedPieces(
  write: Removal,
  change: SlotValue,
  old: Share[],
): [string, boolean, boolean][] {
  const { set, rule, seen } = write;
  const among = (isMeant: (share: Share) => boolean) =>
    counter(old.filter(isMeant).flatMap((share) => piecesOf(share.pieces)));
  const isAgreed = (share: Share) => rule === TEXT && !isAddition(share);
  const agreed = among((share) => isAgreed(share) && !write.saw(share));
  const isOwn = (share: Share) => !isAgreed(share) && share.position > seen && write.saw(share);
  const [own, forgetsOwn] = [among(isOwn), old.some((s) => s.pieces === "" && isOwn(s))];
  const [had, has] = [applyDiff(set.base!, set.value), set.value].map(counter);
  return [...removedBy(change)]
    .filter((key) => !agreed(key) && had(key) > has(key))
    .map((key) => [key, had(key) > has(key) + own(key), own(key) > 0 || forgetsOwn]);
}

/**
 * Returns the additions of a write's cell: its own, and what is left of the old. `fresh` are its other new shares. The write
 * ends a word of an old one that it removes, if `ends` says so.
 */
export function additionsLeft(
  cell: Cell,
  change: Rewording | undefined,
  fresh: Share[],
  old: Addition[],
  ends: (share: Share, key: string) => boolean,
  saw: (stamp: Stamp) => boolean,
): Addition[] {
  const agreed = counter(fresh.flatMap((share) => piecesOf(share.pieces)));
  const added = change?.[0].filter((word) => !agreed(keyOf(word))).join(" ");
  const left: Addition[] = added ? [{ ...stampOf(cell), slot: cell.slot, pieces: added }] : [];
  const has = counter(change || old.length === 0 ? null : cell.value);
  for (const share of old) {
    const isGone = (word: string) =>
      change
        ? change[1].has(word) && ends(share, keyOf(word)) && takeOne(change[1], word)
        : share.slot === cell.slot && !has(keyOf(word));
    if (!share.pieces || change?.[1].size === 0) left.push(share);
    else {
      const kept = share.pieces.split(" ").filter((word) => !isGone(word));
      if (kept.length > 0) left.push({ ...share, pieces: kept.join(" ") });
    }
  }
  while (left.length > MAX_ADDITIONS) joinTwo(left);
  // The additions that the write has missed have room of their own, so that a long backlog does not make the text forget them.
  const bytes = [0, 0];
  return left.map((share) => {
    const side = share.position === cell.position || saw(share) ? 0 : 1;
    return (bytes[side] += sizeOf(share.pieces)) > MAX_ADDITION_BYTES ? unnamed(share) : share;
  });
}

const unnamed = (share: Addition): Addition => ({ ...share, pieces: "" });

/**
 * Gives the words of an addition to the next one by the same writer. Whoever saw only the first is then taken to have missed
 * both, so it chooses two that are short and close together. If no two can be joined, the oldest lose their words.
 */
function joinTwo(all: Addition[]): void {
  let [older, later, least] = [-1, -1, Infinity];
  const lengths = all.map(({ pieces }) => pieces.split(" ").length);
  for (let i = RECENT_ADDITIONS; i < all.length; i++) {
    const { subject, author, slot, position, pieces } = all[i];
    const isSame = (b: Share) => b.subject === subject && b.author === author && b.slot === slot;
    let j = i - 1;
    while (j >= 0 && !isSame(all[j])) j--;
    if (j < 0 || !pieces !== !all[j].pieces || all[j].position < position) continue;
    const cost = (lengths[i] + lengths[j]) * Math.min(all[j].position - position, MAX_GAP);
    if (cost <= least) [older, later, least] = [i, j, cost];
  }
  // Two, since one may be the remover's own.
  if (older < 0) return void all.splice(-3, 3, ...all.slice(-3, -1).map(unnamed));
  const [{ pieces }] = all.splice(older, 1);
  if (pieces) all[later] = { ...all[later], pieces: `${all[later].pieces} ${pieces}` };
}
