// A sum differs from the other rules in two ways. An addition in coarse units must keep the remainder
// that its author cannot see, even if nobody else has written. And many people's additions can be kept as
// one cell. Applying an edit runs no lens, so both go by what the catalog said of each lens at the edit's
// place in the log.

import { MAX_SLOTS, type Units, type Value } from "./catalog.js";
import { applyDiff } from "./diff.js";
import type { Cell } from "./record.js";
import type { SlotNode } from "./route.js";
import { SUM } from "./rules.js";

/** Returns the units of the lens that introduces a slot, if those were measured. */
type Measured = (node: SlotNode) => Units | undefined;

/** Bounds the additions that are kept as one cell, well within what an int holds. */
const MAX_TOTAL = 2 ** 52;

/** How many cells a sum may have before a current write supersedes some. */
const LONG_SUM = 32;

/** A lens that nobody has measured may make the units finer. */
const unitsOf = (measured: Measured, node: SlotNode): Units =>
  node.altered ? { scale: 1 } : (measured(node) ?? { rounds_down: true });

const isInt = ({ def }: SlotNode) => def.type.kind === "int";

/** Reports whether another slot of the same field can hold a remainder that an int does not show. */
export const isFiner = (measured: Measured, other: SlotNode | undefined, node: SlotNode) =>
  other?.origin === node.origin && isInt(node) && roundsBetween(measured, other, node);

/**
 * Reports whether a slot was made from a finer number. If it is a sum, then so is that in the same
 * record, although the other side of a partition may give it another rule.
 */
export function comesFromFiner(measured: Measured, node: SlotNode, slot: number): boolean {
  let older = node.source;
  while (older && older.slot !== slot) older = older.source;
  const isNumber = !!older && (isInt(older) || older.def.type.kind === "number");
  return isNumber && isFiner(measured, older, node);
}

/** Reports whether a lens drops a remainder on the way from one slot of a field to another. */
function roundsBetween(measured: Measured, other: SlotNode, node: SlotNode): boolean {
  const rounds = (from: SlotNode, to: SlotNode, does = false) =>
    isInt(to) && (does || !isInt(from));
  // A source is older than what comes from it, so the two meet at the slot from which both come.
  for (let [from, to] = [other, node]; from !== to;) {
    if (from.slot > to.slot) {
      if (rounds(from, from.source!, unitsOf(measured, from).rounds_down)) return true;
      from = from.source!;
    } else {
      if (rounds(to.source!, to, unitsOf(measured, to).rounds_up)) return true;
      to = to.source!;
    }
  }
  return false;
}

/** Returns the first of some slots that can hold whatever each of some others does. All are of one field. */
export const finest = (measured: Measured, among: SlotNode[], others: SlotNode[]) =>
  among.find((node) => !others.some((other) => roundsBetween(measured, other, node)));

/** Returns the slots of the same field as one, up to a horizon, oldest first. */
export const formsOf = (node: SlotNode, horizon: number): SlotNode[] =>
  [node, ...node.route.flatMap(({ to }) => to)]
    .filter(({ origin, slot }) => origin === node.origin && slot < (horizon + 1) * MAX_SLOTS)
    .sort((a, b) => a.slot - b.slot);

/**
 * Returns the most by which the lenses on a slot's route, up to a horizon, multiply a figure. It is 0 if
 * one of them does anything else, or if no slot has units in which every other's additions can be made.
 */
export function scaleOf(measured: Measured, node: SlotNode, horizon: number): number {
  let scale = 1;
  for (const { from, to } of node.route) {
    const newer = from[0].slot > to[0].slot ? from[0] : to[0];
    if (newer.slot < (horizon + 1) * MAX_SLOTS) scale *= unitsOf(measured, newer).scale ?? 0;
  }
  const forms = formsOf(node, horizon);
  return scale > 0 && finest(measured, forms, forms) ? scale : 0;
}

/** Returns the oldest form in which every other's additions can be made, if that is a number and no int, and the lenses have a scale. */
export function fractionsOf(measured: Measured, node: SlotNode, horizon: number) {
  const forms = formsOf(node, horizon);
  const found = finest(measured, forms, forms);
  return found?.def.type.kind === "number" && scaleOf(measured, node, horizon) ? found : undefined;
}

/** Reports whether the fold merges a cell as a sum in its own slot. */
export const sums = (cell: Cell | undefined) =>
  !!cell?.contested?.some(([slot, rule]) => slot === cell.slot && rule === SUM);

/** Reports whether a cell is a sum that makes only a difference. One that is current, or that clears its slot, sets a value. */
export const adds = (cell: Cell | undefined) =>
  sums(cell) && cell!.value !== null && !cell!.current;

/** Returns the magnitude of a number, and 0 for any other value. */
export const figure = (value: Value | undefined) =>
  typeof value === "number" ? Math.abs(value) : 0;

const figures = ({ base, value }: Cell) => figure(value) + figure(applyDiff(base!, value));

/**
 * Reports whether an earlier cell, and the additions around it, surely give the same total in any order.
 * `met` are the cells that the new one overwrites, and `raced` says whether its write has a rival.
 */
export function addsUp(
  measured: Measured,
  node: SlotNode,
  cell: Cell,
  earlier: Cell,
  met: Cell[],
  seen: number,
  raced: boolean,
): boolean {
  // A lens may truncate a fraction that is a hair from a whole number, so an addition in fractions may give another int
  // once an earlier addition has been moved past it, and an addition to an int may drop another fraction.
  // An author who had missed nothing would then not read what it wrote.
  const isOtherKind = ({ slot }: Cell) => isInt(marked(node, slot)) !== isInt(node);
  // A cell whose units an amendment has made the coarser keeps no remainder, so the earlier addition would count for more behind it.
  const dropsRemainder = ({ slot, contested }: Cell) => {
    const isFinerSlot = (other: number) =>
      isFiner(measured, marked(node, other), marked(node, slot));
    return isFinerSlot(node.slot) && !contested!.some(([other]) => isFinerSlot(other));
  };
  const passed = met.slice(met.indexOf(earlier));
  if ((!raced && passed.some(isOtherKind)) || passed.some(dropsRemainder)) return false;
  // Two additions that contest only their own slot are merged without a lens, and count an empty slot as 0.
  const isAlone = earlier === met.at(-1) && [cell, earlier].every((c) => c.contested!.length === 1);
  // Without a scale the earlier one may have overflowed, which matters once its author has seen what came of it.
  const least = isAlone && earlier.position > seen ? 1 : 0;
  const measuredScale = scaleOf(measured, node, cell.horizon!);
  const scale = Math.max(measuredScale, least);
  if (!(scale > 0)) return false;
  let [total, under, origin] = [figures(cell), met.length - 1, node];
  for (; adds(met[under]); under--) total += figures(met[under]);
  while (origin.source) origin = origin.source;
  const start = figure(under < 0 ? origin.def.default : met[under].value);
  const from = under < 0 ? origin : marked(node, met[under].slot);
  // No other units give a larger figure than an int that can hold them all.
  const isLargest =
    isInt(from) &&
    from.origin === node.origin &&
    measuredScale > 0 &&
    finest(measured, [from], formsOf(node, cell.horizon!));
  // The first addition replaces an empty value, and so must stay the first. One of 0 may leave it empty for the next.
  const run = met.slice(under + 1);
  const firsts = [run[0], run.find(({ base, value }) => value !== (applyDiff(base!, value) ?? 0))];
  const mayMove = isAlone || typeof met[under]?.value === "number" || !firsts.includes(earlier);
  return mayMove && (isLargest ? total * scale + start : (total + start) * scale) <= MAX_TOTAL;
}

/** Returns one of the slots that a write to another marks. */
const marked = (node: SlotNode, slot: number) =>
  node.route.flatMap(({ to }) => to).find((other) => other.slot === slot) ?? node;

/**
 * Returns the earlier sums of its own slot that a current cell removes from a long chain. It gives its slot its value and
 * leaves the others their remainders, whatever those sums did. So does a current cell of another slot, and it can look past one.
 */
export function superseded(
  measured: Measured,
  node: SlotNode,
  met: Cell[],
  isRead: (cell: Cell) => boolean,
): Cell[] {
  const found: Cell[] = [];
  // The first addition to an empty sum has given the others their remainders, and so must stay.
  for (let n = met.length - 1; met.length > LONG_SUM && n > 0 && met[n - 1].value !== null; n--) {
    const cell = met[n];
    if (!sums(cell) || cell.value === null || isRead(cell)) break;
    if (cell.slot === node.slot) found.push(cell);
    else if (!cell.current || !keepsApart(measured, node, marked(node, cell.slot))) break;
  }
  return found;
}

/**
 * Reports whether two slots are of one field, and none between them is finer than both. Boxes of 12 and of 10 are not kept
 * apart: the single items that one of them leaves over depend on what the other left.
 */
function keepsApart(measured: Measured, a: SlotNode, b: SlotNode): boolean {
  if (a.origin !== b.origin) return false;
  for (let [newer, older] = [a, b]; ; newer = newer.source!) {
    if (newer.slot < older.slot) [newer, older] = [older, newer];
    if (roundsBetween(measured, newer, a) && roundsBetween(measured, newer, b)) return false;
    if (newer === older) return true;
  }
}
