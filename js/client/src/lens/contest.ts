// How the fold runs a cell that met, through a lens, writes that its author had not seen.
//
// Suppose the address was "12 Elm, Dover, 19901", a new app set the postcode to 19904, and then an
// old app, which saw the first address, wrote "14 Elm, Dover, 19901". Its base and its value give the
// same postcode, so it did not change that part, and the fold writes 19904 back.
//
// Reading and pruning both treat a whole contest as a single step of a route. spec/lenses.md,
// section 8, has the rules.

import { equal } from "../data.js";
import { MAX_SLOTS, type Slot, type Value } from "./catalog.js";
import { applyDiff } from "./diff.js";
import type { Cell } from "./record.js";
import { cross, sourceOf, type Hop, type SlotNode } from "./route.js";
import { LAST, merge, SUM, type Rule } from "./rules.js";

/** What the fold holds for one slot. */
interface State {
  value: Value;
  untranslated: boolean;
}

/** The states of the slots that a contest reads. */
type World = Map<SlotNode, State>;

/** A way to merge a cell. */
interface Outcome {
  after: World;
  /**
   * The record as the author saw it, with each unseen change that `after` has kept. Where it agrees
   * with the record before the cell, nothing was lost.
   */
  theirs: World;
}

/** The share by which a number may change on its way through a unit conversion and back. */
const ROUNDING_ERROR = 1e-12;

export class Contest {
  /** Every slot that the contest reads. */
  readonly from: SlotNode[];
  /** Those whose values it may change. */
  readonly to: SlotNode[];
  /** The hops of lenses that were published after the write, and so have no say in how it merged. */
  readonly later: Hop[] = [];

  private readonly own: SlotNode;
  private readonly ownRule: Rule = LAST;
  private readonly others = new Map<SlotNode, Rule>();
  /** The record before the cell, after a write of its base, and after a write of its value. */
  private before!: World;
  private base!: World;
  private ours!: World;
  /** The record after the cell. */
  private after!: World;

  constructor(
    nodes: ReadonlyMap<Slot, SlotNode>,
    private readonly cell: Cell,
  ) {
    this.own = nodes.get(cell.slot)!;
    for (const [slot, rule] of cell.contested!) {
      if (slot === cell.slot) this.ownRule = rule;
      else if (nodes.has(slot)) this.others.set(nodes.get(slot)!, rule);
    }
    const [reads, writes] = [new Set<SlotNode>(), new Set([this.own])];
    const later: Hop[] = [];
    for (const start of [this.own, ...this.others.keys()]) {
      reads.add(start);
      for (const hop of start.route) {
        if (!this.within(hop)) {
          later.push(hop);
          continue;
        }
        for (const node of [...hop.from, ...hop.to]) reads.add(node);
        for (const node of hop.to) if (this.mayChange(start, node)) writes.add(node);
      }
    }
    [this.from, this.to] = [[...reads], [...writes]];
    for (const hop of later) {
      if (!hop.from.some((node) => writes.has(node))) continue;
      this.later.push(hop);
      for (const node of hop.to) writes.add(node);
    }
  }

  /** Leaves the merged states in the nodes, and returns whether it kept a slot's earlier value. */
  resolve(): (node: SlotNode) => boolean {
    const { own, cell } = this;
    this.before = this.save();
    this.base = this.write(this.before, own, applyDiff(cell.base!, cell.value));
    this.ours = this.write(this.before, own, cell.value);

    // A sum is best added in the author's own units, unless those are too coarse for the other side's.
    let best = this.mergeOwn();
    if (!best || !this.keepsAll(best)) {
      const other = this.mergeOthers();
      if (!best || (this.keepsAll(other) && !this.hidesAddition(other))) best = other;
    }
    this.after = best.after;
    this.load(this.before);
    for (const node of this.to) Object.assign(node, best.after.get(node));
    return (node) => this.before.has(node) && this.keeps(best, node);
  }

  /**
   * Reports whether the resolved cell replaced a value that only looks like the one which its author saw.
   *
   * A job is escalated, which an old app reads as working. Bo makes it working, and the old app makes it
   * done. Bo seems to have changed nothing, since the old app's base translates to just what he wrote.
   */
  replaced(node: SlotNode, value: Value): boolean {
    const has = (world: World) => equal(world.get(node)!.value, value);
    return this.setsWhole(node) && has(this.before) && has(this.base) && !has(this.after);
  }

  /**
   * Reports whether the write leaves nothing of the earlier value of another slot, which has no rule.
   * That is so of an enum or a bool, and of a slot that is computed from the write's own alone.
   */
  private setsWhole(node: SlotNode): boolean {
    if (this.others.get(node) !== LAST || this.ownRule !== LAST) return false;
    const computed = new Set<SlotNode | undefined>([this.own]);
    for (const hop of this.own.route) {
      hop.to.forEach((output, i) => computed.has(sourceOf(hop, i)) && computed.add(output));
    }
    return ["enum", "bool"].includes(node.def.type.kind) || computed.has(node);
  }

  /** Reports whether the lens of a hop was published before the cell was logged. */
  private within({ from, to }: Hop): boolean {
    return Math.max(from[0].slot, to[0].slot) < (this.cell.horizon! + 1) * MAX_SLOTS;
  }

  /**
   * Reports whether merging at one slot may change another. Besides those that the write itself sets,
   * it may change the hidden rest of an array whose first item is all that the author can see.
   */
  private mayChange(at: SlotNode, node: SlotNode): boolean {
    return this.own.marks.has(node.slot) || ((this.others.get(at) ?? LAST) !== LAST && !node.shown);
  }

  private sides(node: SlotNode): State[] {
    return [this.base, this.before, this.ours].map((world) => world.get(node)!);
  }

  /**
   * Reports whether an author who added to a sum as it stood would read another value than it wrote,
   * because of a newer slot.
   */
  private hidesAddition({ after }: Outcome): boolean {
    const [base, before, ours] = this.sides(this.own);
    const hasNewer = [...this.others.keys()].some(({ slot }) => slot > this.own.slot);
    const hidden = equal(before, base) && !equal(after.get(this.own), ours);
    return this.ownRule === SUM && hasNewer && hidden;
  }

  /** Merges by the rule of the cell's own slot. */
  private mergeOwn(): Outcome | undefined {
    const { own } = this;
    const [base, theirs, ours] = this.sides(own);
    const merged = merge(this.ownRule, own.def.type, base.value, theirs.value, ours.value);
    if (!merged || theirs.untranslated) return undefined;
    const [value, clashed] = merged;
    return {
      after: this.write(this.before, own, value),
      theirs: this.write(this.base, own, (clashed ? base : theirs).value),
    };
  }

  /**
   * Makes the write, and then puts back each contested slot that the author did not change, and
   * merges each that has a rule.
   */
  private mergeOthers(): Outcome {
    const outcome = { after: this.ours, theirs: this.base };
    const settled = new Set<SlotNode>();
    for (const [node, rule] of this.others) {
      const sides = this.sides(node);
      const [base, theirs, ours] = sides.map(({ value }) => value);
      if (sides.some((side) => side.untranslated) || equal(theirs, base)) continue;
      const unchanged = equal(ours, base) || equal(ours, theirs) ? [theirs] : [];
      const [value, clashed] =
        rule === LAST ? unchanged : (merge(rule, node.def.type, base, theirs, ours) ?? []);
      if (value === undefined) continue;
      if (!equal(outcome.after.get(node), { value, untranslated: false })) {
        const next = this.write(outcome.after, node, value);
        if (!this.harmless(node, outcome.after, next, settled)) continue;
        const nextTheirs = equal(ours, base) && this.write(outcome.theirs, node, value);
        if (nextTheirs && this.erases(outcome, { after: next, theirs: nextTheirs })) continue;
        outcome.after = next;
      }
      outcome.theirs = this.write(outcome.theirs, node, clashed ? base : theirs);
      settled.add(node);
    }
    return outcome;
  }

  /**
   * Reports whether a write, which turned one world into the next, loses nothing. Undoing it must
   * give the author's own slot exactly its value again. It must also leave alone the slots that have
   * been settled, and those that the cell has no business with.
   */
  private harmless(at: SlotNode, last: World, next: World, settled: Set<SlotNode>): boolean {
    const { own } = this;
    const fixed = this.from.filter((node) => settled.has(node) || !this.mayChange(at, node));
    if (!fixed.every((node) => equal(last.get(node)!.value, next.get(node)!.value))) return false;
    const undone = this.write(next, at, last.get(at)!.value);
    return !next.get(own)!.untranslated && equal(undone.get(own), last.get(own));
  }

  /**
   * Reports whether a slot that showed the author's change in one outcome no longer does in the next. If
   * a job goes from cancelled to done, and a new app calls both closed, then to put back the new app's
   * value would drop that change.
   */
  private erases(last: Outcome, next: Outcome): boolean {
    const shows = ({ after, theirs }: Outcome, node: SlotNode) =>
      !equal(after.get(node)!.value, theirs.get(node)!.value);
    return this.from.some((node) => shows(last, node) && !shows(next, node));
  }

  private keeps(outcome: Outcome, node: SlotNode): boolean {
    const [was, is] = [this.before.get(node)!, outcome.theirs.get(node)!];
    if (was.untranslated || is.untranslated) return false;
    if (typeof was.value !== "number" || typeof is.value !== "number") return equal(was, is);
    return Math.abs(was.value - is.value) <= ROUNDING_ERROR * Math.abs(was.value);
  }

  private keepsAll(outcome: Outcome): boolean {
    return [this.own, ...this.others.keys()].every((node) => this.keeps(outcome, node));
  }

  /** Returns a world after an ordinary write to a slot. */
  private write(world: World, node: SlotNode, value: Value): World {
    this.load(world);
    [node.value, node.untranslated] = [value, false];
    for (const hop of node.route) if (this.within(hop)) cross(hop);
    return this.save();
  }

  private load(world: World): void {
    for (const [node, state] of world) Object.assign(node, state);
  }

  private save(): World {
    return new Map(this.from.map((n) => [n, { value: n.value, untranslated: n.untranslated }]));
  }
}
