// How the fold runs a cell that met, through a lens, writes that its author had not seen.
//
// Suppose the address was "12 Elm, Dover, 19901", a new app set the postcode to 19904, and then an
// old app, which saw the first address, wrote "14 Elm, Dover, 19901". Its base and its value give the
// same postcode, so it did not change that part, and the fold writes 19904 back.
//
// Reading and pruning both treat a whole contest as a single step of a route. spec/lenses.md,
// section 8, has the rules.

import { equal } from "../data.js";
import { amend, type Amended } from "./amended.js";
import { MAX_SLOTS, type Slot, type Value } from "./catalog.js";
import { applyDiff } from "./diff.js";
import { mergeChanges, REBASING } from "./rebase.js";
import type { Cell, Fields } from "./record.js";
import { cross, LOOSE, sourceOf, stateOf, type Hop, type SlotNode, type State } from "./route.js";
import { LAST, merge, mergeItems, sameButForRounding, SET, SUM, type Rule } from "./rules.js";
import { ROUNDING_ERROR } from "./rules.js";
import { fractionsOf, isFiner, scaleOf } from "./sums.js";
import { sure, withFormerIds } from "./sure.js";
import { recut, type Parts } from "./text.js";
import { converts, lacks, mergeItemsLike, rebase, remembers, TRACKING } from "./track.js";
import { holds } from "./values.js";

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

const presentUnits = (node: SlotNode) => node.units;

/** Returns the figure that a slot holds, or NaN. */
const numberIn = ({ value, untranslated }: State) =>
  typeof value === "number" && !untranslated ? value : NaN;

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
  /** The record after the cell's value and then its base have been written, once that has been needed. */
  private undone?: World;
  private writesBase = false;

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
    const base = applyDiff(cell.base!, cell.value);
    if (this.ownRule === TRACKING) {
      const rebases = !this.before.get(own)!.untranslated && converts(own, cell.horizon!);
      const [change, before] = (rebases && this.amend(base)) || [
        { base, ours: cell.value },
        this.before,
      ];
      const value = rebases ? rebase(change.base, before.get(own)!.value, change.ours) : cell.value;
      this.leave(this.write(before, own, value));
      return () => false;
    }
    if (this.ownRule === REBASING && equal(this.before.get(own)!.value, base)) {
      // Nothing was rejected, whatever a lens makes of the base.
      this.leave(this.write(this.before, own, cell.value));
      return () => false;
    }
    // A null base would become the default of other units, and an addition would be short by that.
    const adds = this.ownRule === SUM && !cell.current && cell.value !== null;
    const isFromZero = adds && base === null && this.before.get(own)!.value !== null;
    // The record may not hold a current cell's base after an amendment, or once an earlier cell has been superseded.
    const present = numberIn(this.before.get(own)!);
    const isFromPresent = cell.current && cell.value !== null && !isNaN(present);
    this.writesBase = true;
    this.base = this.write(this.before, own, isFromPresent ? present : isFromZero ? 0 : base);
    this.writesBase = false;
    this.ours = this.write(this.base, own, cell.value);

    const [merged, clashed] = this.mergeItems(base) ?? [];
    const best = merged ? undefined : this.choose();
    const added = best && this.inFractions(best.after);
    this.leave(merged ?? added ?? best!.after);
    // A slot that stays untranslated holds nobody's write. The one that made it so has answered for that.
    const kept = (outcome: Outcome, node: SlotNode) => {
      const was = this.before.get(node)!;
      const stays = (world: World) => equal(was, world.get(node));
      return (
        !!added ||
        this.keeps(outcome, node) ||
        (was.untranslated && stays(outcome.theirs) && stays(outcome.after))
      );
    };
    return (node) =>
      this.before.has(node) && (best ? kept(best, node) : !clashed) && !this.destroys(node);
  }

  /**
   * Returns the world after an addition to an int that is held in fractions. They gain its difference, and then move by as little
   * as gives the int its figure. There is none if they have gained it in the chosen one, and the author of an informed cell reads
   * what it wrote there. Nor is there if it takes more than a rounding error, as it may after an amendment.
   */
  private inFractions(chosen: World): World | undefined {
    const { own, before, cell, others } = this;
    if (this.ownRule !== SUM || cell.current || own.def.type.kind !== "int" || !others.size) return;
    const fractions = fractionsOf(presentUnits, own, cell.horizon!);
    const [seen, present, written] = this.sides(own).map(numberIn);
    // A rounding error of a larger figure could be whole units.
    const isLarge = [present, written].some((n) => Math.abs(n) > 2 ** 32);
    // A sum that was cleared has no remainders.
    const isCleared = [...others.keys()].some((node) => before.get(node)!.value === null);
    if (!fractions || isLarge || isCleared) return;
    const [base, was, ours] = this.sides(fractions).map(numberIn);
    const sum = was + (ours - base);
    const size = Math.max(Math.abs(sum), Math.abs(was));
    const wanted = cell.informed ? written : written + (present - seen);
    const isRead = (world: World) => numberIn(world.get(own)!) === wanted;
    const error = Math.abs(numberIn(chosen.get(fractions)!) - sum);
    if ((!cell.informed || isRead(chosen)) && error <= ROUNDING_ERROR * size) return;
    for (let hair = 0; hair <= ROUNDING_ERROR; hair = 2 * hair || Number.EPSILON) {
      for (const moved of [sum + hair * size, sum - hair * size]) {
        if (!isFinite(moved)) return;
        const after = this.write(before, fractions, moved);
        if (isRead(after)) return after;
      }
    }
  }

  /** A sum is best added in the author's own units, unless those are too coarse for the other side's. */
  private choose(): Outcome {
    const [base, before, ours] = this.sides(this.own);
    if (this.cell.current && !equal(before, base)) return { after: this.ours, theirs: this.base };
    // Its author saw only a stand-in, which any write replaces. To write that stand-in first could cut a text in another way.
    const sawStandIn = before.untranslated && equal(before.value, base.value);
    if (sawStandIn && (this.ownRule === SUM || this.others.size === 0))
      return { after: this.write(this.before, this.own, ours.value), theirs: this.base };
    // Any addition beats a clearing, so several that cancel out must too.
    const cancels = this.ownRule === SUM && this.others.size > 0 && equal(base, ours);
    if (cancels && base.value !== null && before.value === null)
      return { after: this.ours, theirs: this.base };
    const best = this.mergeOwn();
    const nulls = [...this.others.keys()]
      .map((node) => this.before.get(node)!)
      .filter(({ value }) => value === null);
    if (best && this.keepsAll(best) && !nulls.some((was) => was[LOOSE])) return best;
    const other = this.mergeByParts();
    if (best && this.ownRule === SUM) {
      const [carried, isWhole] = this.withRemainders(best.after.get(this.own)!.value);
      if (isWhole && !this.agrees(other, carried)) return carried;
      // To lose something in one slot is no reason to lose the remainders of the others. But a sum that was cleared has none.
      if (nulls.every((was) => was.untranslated || was[LOOSE])) best.after = carried.after;
    }
    return !best || (this.keepsAll(other) && !this.hidesAddition(other)) ? other : best;
  }

  /**
   * Returns the outcome of a write of some total that leaves each finer slot its remainder, and whether that
   * loses nothing. Say that single items became boxes, and then single items again. Each side has loose items
   * that the boxes hide from the other, so no plain write can keep both. No lens is run back towards the
   * author, since one that truncates would not give the same total.
   */
  private withRemainders(total: Value): [Outcome, isWhole: boolean] {
    const { own, before } = this;
    const set = (world: World, node: SlotNode, value: Value): World =>
      new Map(world).set(node, stateOf({ value, untranslated: false }));
    let [after, isWhole] = [set(before, own, total), true];
    for (const hop of own.route.filter((hop) => this.within(hop))) {
      const across = (world: World) => (this.load(world), this.cross(hop), this.save());
      const [input, shown] = [hop.from[0], across(before)];
      after = across(after);
      for (const node of hop.to) {
        const [was, is, next] = [before, shown, after].map((world) => world.get(node)!);
        let rest = numberIn(was) - numberIn(is);
        // A remainder is less than what one more or one less of the input is worth.
        const isWithin = (by: number) => {
          const nudged = across(set(before, input, numberIn(before.get(input)!) + by));
          return Math.abs(rest) < Math.abs(numberIn(nudged.get(node)!) - numberIn(is));
        };
        // One that has once been told apart stays, also where a lens clamps the sum or fails.
        if (was[LOOSE]?.[0] === hop) rest = was[LOOSE][1];
        else if (!was.untranslated && !is.untranslated && sameButForRounding(was.value, is.value))
          continue;
        else if (!isFiner(presentUnits, node, input) || ![1, -1].some(isWithin)) {
          // An earlier remainder may have taken the finer slot across zero.
          isWhole &&= isFiner(presentUnits, input, node) && Math.abs(rest) === 1;
          continue;
        }
        const sum = numberIn(next) + rest;
        const fits = holds(node.def.type, sum);
        if (fits) next.value = sum;
        if (fits || total !== null) next[LOOSE] = [hop, rest];
        isWhole &&= fits || (total !== null && isNaN(sum));
      }
    }
    return [{ after, theirs: before }, isWhole];
  }

  /**
   * Reports whether an outcome by parts is as good as one with remainders. If some units can hold every
   * addition, the sum is kept in those, whatever the order of the additions. Its author may then read
   * another figure, but only where the sum reaches zero.
   */
  private agrees(byParts: Outcome, carried: Outcome): boolean {
    const { own, cell } = this;
    if (cell.current || !this.keepsAll(byParts) || !scaleOf(presentUnits, own, cell.horizon!))
      return false;
    const total = carried.after.get(own)!;
    const reachesZero = numberIn(this.before.get(own)!) * numberIn(total) <= 0;
    return equal(byParts.after.get(own), total) || (reachesZero && !this.hidesAddition(byParts));
  }

  /**
   * Merges at the other slots. A sum may be held in several units, and only the finest can take the
   * addition and lose nothing. If to merge at all of them loses something, each is tried alone.
   */
  private mergeByParts(): Outcome {
    const all = this.mergeOthers(this.others);
    if (this.ownRule !== SUM || this.keepsAll(all)) return all;
    const alone = [...this.others].map((other) => this.mergeOthers([other]));
    return alone.find((outcome) => this.keepsAll(outcome)) ?? all;
  }

  /** Puts into the nodes the slots that the cell changes, as they are in some world. */
  private leave(after: World): void {
    this.after = after;
    this.load(this.before);
    for (const node of this.to) Object.assign(node, after.get(node));
  }

  /** Returns the hops that lead to the other slots that hold the same items: lenses over items, and alters. */
  private family(): Hop[] {
    const reached = new Set([this.own]);
    const alters = (a: SlotNode, b: SlotNode) => a.altered && a.source === b && a.def.type.of;
    return this.own.route.filter((hop) => {
      const [[from], [to]] = [hop.from, hop.to];
      const copies = hop.items || alters(from, to) || alters(to, from);
      return copies && this.within(hop) && reached.has(from) && reached.add(to);
    });
  }

  /**
   * Merges an array whose items have ids, in every slot that holds them, so that each side keeps what only
   * its own version can show. It gives nothing unless those slots are all that is contested.
   */
  private mergeItems(seen: Value): [after: World, clashed: boolean] | undefined {
    const { own, cell } = this;
    const hops = own.def.type.of ? this.family() : [];
    const family = [own, ...hops.map(({ to }) => to[0])];
    const starts = cell.contested!.map(([slot]) => family.find((node) => node.slot === slot));
    const keyed = starts.find((node, i) => node?.def.type.keyed && cell.contested![i][1] === SET);
    if (!keyed || hops.length === 0 || starts.includes(undefined)) return undefined;
    const [change, before] = this.amend(seen) ?? [undefined, this.before];
    const base = change ? this.write(before, own, change.base) : this.base;
    const ours = change ? this.write(base, own, change.ours) : this.ours;
    let theirs: World = new Map(before);
    // An amendment changes the converted fields too, so the items that are left are aligned once more without those.
    const converted = hops.flatMap(({ items, from, to }) => {
      if (!items || from.length < 2 || to.length < 2) return [];
      const { route, older = [], newer = [] } = items.lens;
      return route?.[0] ?? [...older, ...newer];
    });
    for (const node of converts(own, cell.horizon!) ? family : []) {
      if (!node.def.type.keyed) continue;
      const [state, seen] = [before.get(node)!, base.get(node)!.value];
      const value = withFormerIds(withFormerIds(state.value, seen), seen, converted);
      theirs.set(node, { ...state, value });
    }
    let isGuess = !equal(theirs.get(keyed)!.value, before.get(keyed)!.value);
    for (const { items, to } of hops) {
      // Until a newer app writes, an item's id changes with its content. So theirs are given the ids that our author saw.
      const [older, memory] = to.map((node) => before.get(node)!);
      if (items?.dropsIds && memory.value === null && !older.untranslated) {
        theirs = this.withIdsOf(before, this.write(base, to[0], older.value), family);
        isGuess = false;
      }
    }
    const sides = (node: SlotNode) => [base, theirs, ours].map((world) => world.get(node)!);
    const values = (node: SlotNode) => sides(node).map(({ value }) => value);
    const objects = family.filter(({ def }) => def.type.of!.kind === "object");
    let after = new Map(ours);
    // An item that has taken a former id may be a new one that is merely alike, so a change to it is told.
    let clashed =
      isGuess && !!mergeItems(...[base, before, ours].map((world) => world.get(keyed)!.value))?.[1];
    for (const node of objects) {
      const merged = node.def.type.keyed
        ? mergeItems(...values(node))
        : mergeItemsLike(values(node), values(keyed));
      if (merged && !sides(node).some((side) => side.untranslated)) {
        after.set(node, { value: merged[0], untranslated: false });
        clashed ||= !!merged[1];
      } else if (node === objects[0] || node === keyed) {
        return undefined;
      }
    }
    // This write settles any item on which the slots disagree.
    after = this.write(after, objects[0], after.get(objects[0])!.value);
    for (const { from, to } of hops) if (from[1]) after.set(from[1], after.get(to[0])!);
    return [after, clashed || !!change?.inDoubt];
  }

  /**
   * Returns the cell's change as its author would have made it under the present lenses, and the record with the
   * ids that the author knows. It gives nothing if no lens of the family has been amended.
   */
  private amend(base: Value): [Amended, World] | undefined {
    const { own, cell } = this;
    const hops = this.family();
    const wayBack = ({ backs }: Hop, entry: number) =>
      backs.filter(([since], i) => i === 0 || since < entry).at(-1)![1];
    const bringBack = (hop: Hop | undefined, entry: number) => {
      let value = this.before.get(hop!.to[0])!.value;
      while (hop && Array.isArray(value)) {
        const [near]: SlotNode[] = hop.from;
        value = wayBack(hop, entry)([value])[0] as Value;
        hop = hops.find(({ to }) => to[0] === near);
      }
      return value;
    };
    const entries = new Set(hops.flatMap(({ backs }) => backs.slice(1).map(([since]) => since)));
    const amendments = hops.flatMap((hop) =>
      [...entries]
        .sort((a, b) => a - b)
        .filter((entry) => wayBack(hop, entry) !== wayBack(hop, Infinity))
        .map((entry): [Value, Value] => [bringBack(hop, Infinity), bringBack(hop, entry)]),
    );
    if (amendments.length === 0) return undefined;
    const before = new Map(this.before);
    const change = amend(base, before.get(own)!.value, cell.value, amendments);
    for (const node of [own, ...hops.map(({ to }) => to[0])]) {
      const state = before.get(node)!;
      const items = state.value as Fields[] | null;
      if (!node.def.type.keyed || !change.ids || items?.length !== change.ids.length) continue;
      before.set(node, {
        ...state,
        value: items.map((item, i) => ({ ...item, id: change.ids![i] })),
      });
    }
    return [change, before];
  }

  /**
   * Returns the record before the cell, with the ids that its items have in another world. They take
   * nothing else from that, since it may show what a rejected edit wrote.
   */
  private withIdsOf(before: World, other: World, family: SlotNode[]): World {
    for (const node of family) {
      const [items, ids] = [before, other].map((w) => w.get(node)!.value as Fields[] | null);
      if (!Array.isArray(items) || items.length !== (ids?.length ?? 0)) continue;
      const value = node.def.type.keyed
        ? items.map((item, i) => ({ ...item, id: ids![i].id ?? null }))
        : items;
      other.set(node, { ...other.get(node)!, value });
    }
    return other;
  }

  /**
   * Reports whether the write removes or replaces something, in the items of a slot, that its author cannot see. To
   * undo the write would then not bring that back. Nothing says whether an unseen write put it there, so it may have.
   */
  private destroys(node: SlotNode): boolean {
    if (!node.def.type.of || !this.family().some(({ to }) => to[0] === node)) return false;
    if (!this.undone) {
      const now = this.save();
      this.undone = this.write(this.ours, this.own, this.base.get(this.own)!.value);
      this.load(now);
    }
    const [is, was] = [this.undone, this.base].map((world) => world.get(node)!.value);
    return lacks(is, was, !!node.def.type.keyed);
  }

  /**
   * Reports whether the cell, whose items have no ids, changes one that a lost write had removed. A lens gives such
   * a change to the present item that is most alike, so the write is tried with the removed ones put back.
   */
  mayMeanRemoved(rows: SlotNode, lost: Cell, earlier: Cell[]): boolean {
    const { own, cell } = this;
    if (own.def.type.keyed || !rows.def.type.keyed) return false;
    if (!this.family().some(({ to }) => to[0] === rows)) return false;
    const list = (array: Value) => (Array.isArray(array) ? (array as Fields[]) : []);
    const byId = (array: Value) => new Map(list(array).map((item) => [item.id, item]));
    const before = this.save();
    const items = [...list(before.get(rows)!.value)];
    const [known, present] = [byId(items), items.length];
    for (const c of earlier) {
      if (c.position !== lost.position || c.slot !== lost.slot || !c.contested) continue;
      const stays = byId(c.value);
      for (const item of list(applyDiff(c.base!, c.value)))
        if (!stays.has(item.id) && !known.has(item.id)) {
          known.set(item.id, item);
          items.push(item);
        }
    }
    if (items.length === present) return false;
    const seen = applyDiff(cell.base!, cell.value);
    const base = this.write(this.write(before, rows, items), own, seen);
    const [was, is] = [base, this.write(base, own, cell.value)].map((w) =>
      byId(w.get(rows)!.value),
    );
    this.load(before);
    return items
      .slice(present)
      .some(({ id }) => was.has(id) && is.has(id) && !equal(was.get(id), is.get(id)));
  }

  /**
   * Reports whether a lens had to guess at an item that held something which the cell's author could not
   * see. If the nodes do not hold the record as it was before the cell, any item may have.
   */
  guessed(hasRecord: boolean): boolean {
    const { own, cell } = this;
    const [before, hops] = [this.save(), this.family()];
    const base = applyDiff(cell.base!, cell.value) ?? before.get(own)!.value;
    this.base = this.write(before, own, base);
    // Those by which items were given their ids.
    const keys = new Map<SlotNode, string | undefined>();
    return hops.some((hop) => {
      const [[from], [to], key] = [hop.from, hop.to, hop.items?.lens.key];
      keys.set(to, hop.items && to.def.type.keyed && !from.def.type.keyed ? key : keys.get(from));
      if (!remembers(hop, Infinity)) return false;
      if (!hasRecord && base === null && !key && !keys.get(from)) return true;
      const rest = sure(base, cell.value, [key, keys.get(from)]);
      if (rest === base) return false;
      [this.ours, this.undone] = [this.write(this.base, own, rest), undefined];
      return !hasRecord || hops.some(({ to }) => this.destroys(to[0]));
    });
  }

  /**
   * Reports whether the resolved cell replaced a value that only looks like the one which its author saw.
   *
   * A job is escalated, which an old app reads as working. Bo makes it working, and the old app makes it
   * done. Bo seems to have changed nothing, since the old app's base translates to just what he wrote.
   */
  replaced(node: SlotNode, value: Value): boolean {
    if (this.destroys(node)) return true;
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
   * because of a newer or a finer slot. A remainder may rightly do that where the sum reaches zero: 5
   * units less a box of 12 are -7 units, and still no whole box.
   */
  private hidesAddition({ after }: Outcome): boolean {
    const { own, cell } = this;
    const [base, before, ours] = this.sides(own);
    if (this.ownRule !== SUM || !equal(before, base) || equal(after.get(own), ours)) return false;
    const [was, is, read] = [base, ours, after.get(own)!].map(({ value }) => Number(value));
    return (
      (was * is > 0 ||
        is === 0 ||
        read !== is - Math.sign(is) ||
        scaleOf(presentUnits, own, cell.horizon!) === 0) &&
      (!!cell.current ||
        [...this.others.keys()].some(
          (other) => other.slot > own.slot || isFiner(presentUnits, other, own),
        ))
    );
  }

  /** Merges by the rule of the cell's own slot. */
  private mergeOwn(): Outcome | undefined {
    const { own } = this;
    const [base, theirs, ours] = this.sides(own);
    // A sum that is contested alone was added to nothing (see contestNothing in merge.ts).
    const isAlone = this.ownRule === SUM && this.others.size === 0 && base.value !== null;
    const onto = theirs.value ?? (isAlone ? 0 : null);
    const merged =
      this.ownRule === REBASING
        ? mergeChanges(own, base.value, onto, ours.value)
        : merge(this.ownRule, own.def.type, base.value, onto, ours.value);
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
  private mergeOthers(others: Iterable<[SlotNode, Rule]>): Outcome {
    const outcome = { after: this.ours, theirs: this.base };
    const settled = new Set<SlotNode>();
    for (const [node, rule] of others) {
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
      } else if (rule === LAST && !equal(ours, base)) {
        // Both made one change here, but they may have differed in a detail that this slot lacks.
        const rewritten = this.write(outcome.after, node, value);
        if (!equal(rewritten.get(this.own), outcome.after.get(this.own))) continue;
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
    return sameButForRounding(was.value, is.value);
  }

  private keepsAll(outcome: Outcome): boolean {
    return [this.own, ...this.others.keys()].every((node) => this.keeps(outcome, node));
  }

  /** Returns a world after a write to a slot. */
  private write(world: World, node: SlotNode, value: Value): World {
    this.load(world);
    [node.value, node.untranslated, node[LOOSE]] = [value, false, undefined];
    for (const hop of node.route) if (this.within(hop)) this.cross(hop);
    return this.save();
  }

  /**
   * Runs a hop. The memory of a lens over items is then its other side as that stands, and a whole
   * is cut to agree with its present parts: see `recut`.
   */
  private cross(hop: Hop): void {
    const [{ cuts, to }, whole] = [hop, hop.from[0].value as string | null];
    if (cuts && whole !== null) {
      const like = to.map((part) => part.value) as Parts;
      return cross({ ...hop, run: () => recut(cuts, whole, like, !this.writesBase) });
    }
    const [memory, output] = [hop.from[1], hop.to[0]];
    if (!remembers(hop, Infinity) || output.untranslated) return cross(hop);
    const { value, untranslated } = memory;
    [memory.value, memory.untranslated] = [output.value, false];
    cross(hop);
    Object.assign(memory, { value, untranslated });
  }

  private load(world: World): void {
    for (const [node, state] of world) Object.assign(node, state);
  }

  private save(): World {
    return new Map(this.from.map((n) => [n, stateOf(n)]));
  }
}
