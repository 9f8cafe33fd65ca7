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
 * `met` are the cells that the new one overwrites.
 */
export function addsUp(
  measured: Measured,
  node: SlotNode,
  cell: Cell,
  earlier: Cell,
  met: Cell[],
  seen: number,
): boolean {
  // Two additions that contest only their own slot are merged without a lens, and count an empty slot as 0.
  const isAlone = earlier === met.at(-1) && [cell, earlier].every((c) => c.contested!.length === 1);
  // Without a scale the earlier one may have overflowed, which matters once its author has seen what came of it.
  const least = isAlone && earlier.position > seen ? 1 : 0;
  const scale = Math.max(scaleOf(measured, node, cell.horizon!), least);
  if (!(scale > 0)) return false;
  let [total, under, origin] = [figures(cell), met.length - 1, node];
  for (; adds(met[under]); under--) total += figures(met[under]);
  while (origin.source) origin = origin.source;
  total += figure(under < 0 ? origin.def.default : met[under].value);
  // The first addition replaces an empty value, and so must stay the first.
  const mayMove = isAlone || typeof met[under]?.value === "number" || met[under + 1] !== earlier;
  return mayMove && total * scale <= MAX_TOTAL;
}
