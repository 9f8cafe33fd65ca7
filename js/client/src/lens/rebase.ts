// A field with no rule is written whole, but its author may mean only a piece of it. Ana adds a seal to an
// array, and then a valve. If the first edit is rejected, the second still holds the seal. Usually the
// record's last cell holds the base of such a write, which shows that nothing was rejected. If it does not,
// the write is rebased: only its difference from its base is made. spec/lenses.md, section 8.9, has the rules.

import { MAX_SLOTS, type Value } from "./catalog.js";
import { Changes } from "./changes.js";
import { stampOf, type Conflict } from "./conflict.js";
import { applyDiff } from "./diff.js";
import { MAX_FOLLOWS, UPDATE, type Cell, type Fields, type Follows, type Op } from "./record.js";
import type { SlotNode } from "./route.js";
import { holds } from "./values.js";
import { LAST, type Merged, type Rule } from "./rules.js";

/** Stands in a rebased cell where a contested one has the rule of its own slot. */
export const REBASING = 6;

/** The launch under which a server applies a device's held edits. */
export const RETRY_LAUNCH = Number.MAX_SAFE_INTEGER;

export const isRebased = (cell: Cell) =>
  !!cell.contested?.some(([slot, rule]) => slot === cell.slot && rule === REBASING);

/** Reports whether a value of a slot can have items or members. */
export const hasPieces = ({ def: { type } }: SlotNode) => !!type.of || type.kind === "json";

/** Reports whether the bases of an op show an edit that had no verdict, or the op makes a rejected edit again. */
export const followsPending = (op: Op) => !!op.follows?.some(([, seq, shown]) => shown || !seq);

/**
 * Returns an op as it should be once the cluster has been restored from a backup. Its bases may show writes that
 * were lost, as they may show a rejected edit, so an update says that it is on top of its launch's first edit.
 */
export function afterRestore(op: Op): Op {
  const { kind, follows = [] } = op;
  if (kind !== UPDATE || followsPending(op) || follows.length >= MAX_FOLLOWS) return op;
  return { ...op, follows: [...follows, [0, 1, true]] };
}

/** Returns the slots at which a write can merge apart from its own: the fields that lenses cut from it, and any form of it that has a rule. */
export function partsOf(own: SlotNode, horizon: number, ruleOf: (node: SlotNode) => Rule) {
  const [reached, parts] = [new Set([own]), new Map<number, Rule>()];
  for (const { from, to, items } of own.route) {
    if (Math.max(from[0].slot, to[0].slot) >= (horizon + 1) * MAX_SLOTS) continue;
    if (!from.some((node) => reached.has(node))) continue;
    if (from.length > 1 && to.length === 1 && !items) continue;
    const outputs = items ? to.slice(0, 1) : to; // any second is a memory
    for (const node of outputs) {
      reached.add(node);
      if (outputs.length > 1 || ruleOf(node) !== LAST) parts.set(node.slot, ruleOf(node));
    }
  }
  return parts;
}

/**
 * Makes the author of a write its own loser, if only its own edit can have had the item that it brings along. Had a pending
 * edit hidden a colleague's removal, the write would not claim to have seen that. Nothing says so for a field that is cut up,
 * or for an edit whose base is older than its cursor.
 */
export function blameAuthor(conflict: Conflict, own: SlotNode, follows: Follows = []): Conflict {
  const { lost, won } = conflict;
  const isLate = won.launch === RETRY_LAUNCH || follows.some(([, seq]) => !seq);
  if (isLate || partsOf(own, won.horizon!, () => LAST).size > 0) return conflict;
  return { ...conflict, lost: { ...lost, ...stampOf(won), version: lost.version } };
}

/** Returns those items of an array that have ids. */
export const itemsById = (list: Value) =>
  new Map(
    (Array.isArray(list) ? (list as Fields[]) : []).flatMap((item) =>
      typeof item?.id === "string" ? [[item.id, item] as const] : [],
    ),
  );

/** Is the merge of a rebased cell's own slot. A value with no pieces can merge only by its parts. */
export function mergeChanges(node: SlotNode, ...sides: [Value, Value, Value]): Merged | undefined {
  if (!sides[2] || typeof sides[2] !== "object") return undefined;
  const { value, clashed } = new Changes(...sides);
  return value === null || holds(node.def.type, value) ? [value, clashed] : undefined;
}

/**
 * Reports whether a rebased write does more than make its own change to a value. A held edit that changes
 * what its device has changed since does so too.
 */
export function carries(won: Cell, present: Value): boolean {
  const { carried, clashed } = new Changes(applyDiff(won.base!, won.value), present, won.value);
  return carried || (clashed && won.launch === RETRY_LAUNCH);
}
