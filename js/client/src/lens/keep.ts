// To keep one side of an overwrite is to choose what the two sides fought over, and nothing else. Suppose
// that an old app's street beat a new app's, and that the new app's postcode merged. To write the old
// app's address again would put the old postcode back. So we work out the record with each side winning,
// and make only the change from the one to the other.

import { equal } from "../data.js";
import type { Slot, Value } from "./catalog.js";
import { Changes } from "./changes.js";
import { makeCell, type Conflict } from "./conflict.js";
import { applyDiff, makeDiff } from "./diff.js";
import { fold } from "./fold.js";
import { merging, type Rules } from "./merge.js";
import { isRebased } from "./rebase.js";
import { NOBODY, type Cell, type SlotValue } from "./record.js";
import { SUM } from "./rules.js";
import { isTracked, trackWhole } from "./track.js";

type Cells = readonly Cell[];

/** What the fold holds for one slot. */
type State = [value: Value, untranslated: boolean];

/**
 * Returns the write that makes one side of an overwrite stand in a record that has these cells, or
 * nothing if that side stands already.
 */
export function keeping(
  rules: Rules,
  cells: Cells,
  c: Conflict,
  which: "lost" | "won",
): SlotValue[] {
  const { nodes } = rules;
  const [{ lost, won }, side] = [c, c[which]];
  const { slot } = side;
  if (!nodes.has(lost.slot) || !nodes.has(won.slot)) return [{ slot, value: side.value }];
  const statesOf = (slots: Slot[], all: Cells): State[] => {
    const shown = slots.map((s) => ({ node: nodes.get(s)! }));
    fold(nodes, shown, all);
    return shown.map(({ node }) => [node.value, node.untranslated]);
  };
  const rewritten = (all: Cells, ...sets: SlotValue[]) => rewrite(rules, all, ...sets);
  const stateOf = (s: Slot, all: Cells) => statesOf([s], all)[0];
  /** Returns some cells followed by a change to the slot of another, which merges with them as far as it can. */
  const changed = (all: Cells, like: Cell, [from, untranslated]: State, value: Value) => {
    const set = { slot: like.slot, value, base: untranslated ? undefined : makeDiff(from, value) };
    return [...all, { ...merging(rules, all, set, strangerAt(like)), position: 1, launch: 0 }];
  };

  const marked = [...nodes.get(slot)!.marks];
  let after: Cells = rewritten(cells, side);
  if ((isTracked(won) || isRebased(won)) && !lost.omitted) {
    // The winner had seen the loser. To keep the lost side is to take back the winner's change, and no
    // other. To keep the winner is to make it again if that has been done.
    const undone = c.before ?? rewritten(cells, lost);
    const done = rewritten(undone, won);
    const change = (s: Slot, from: Cells, to: Cells) => {
      const [[base], [present], [wanted]] = [from, cells, to].map((all) => stateOf(s, all));
      const { value } = new Changes(base, present, wanted);
      return equal(value, present) ? cells : rewritten(cells, { slot: s, value });
    };
    after = change(lost.slot, done, undone);
    if (which === "won") after = after === cells ? change(won.slot, undone, done) : cells;
  } else if (
    // A sum's difference would count twice.
    !lost.omitted &&
    !won.omitted &&
    !marked.some((s) => rules.rule(s, strangerAt(side)) === SUM)
  ) {
    let outcomes = [rewritten(cells, lost, won), rewritten(cells, won, lost)];
    if (won.base) {
      const base = applyDiff(won.base, won.value);
      const saw = rewritten(cells, { slot: won.slot, value: base });
      const wins = changed(rewritten(saw, lost), won, [base, false], won.value);
      outcomes = [wins, changed(wins, lost, stateOf(lost.slot, saw), lost.value)];
    }
    const [chosen, other] = which === "won" ? outcomes : outcomes.reverse();
    const [wanted, untranslated] = stateOf(slot, chosen);
    if (!untranslated) after = changed(cells, side, stateOf(slot, other), wanted);
  }
  const states = statesOf(marked, after);
  if (equal(states, statesOf(marked, cells))) return [];
  return [{ slot, value: states[marked.indexOf(slot)][0] }];
}

/** Returns the origin of a write that is made now, at the version of a cell, by somebody who has seen nothing. */
const strangerAt = ({ version }: Cell) => ({ ...NOBODY, version, launch: 1, revision: Infinity });

/** Returns some cells followed by writes that merge with nothing. */
export function rewrite(rules: Rules, cells: Cells, ...sets: SlotValue[]): Cell[] {
  const [all, era] = [[...cells], rules.era({ ...NOBODY, revision: Infinity })];
  for (const { slot, value } of sets) {
    const cell = makeCell({ ...NOBODY, position: 1 }, slot, value);
    const isText = rules.nodes.get(slot)?.def.type.kind === "string";
    all.push(isText ? trackWhole(rules.nodes, all, cell, era) : cell);
  }
  return all;
}
