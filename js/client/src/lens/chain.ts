// The conflicts of a long chain of merged writes. spec/lenses.md, section 7.3, has the rules.
//
// Suppose that forty tablets each add a photo to one array while they are offline. Whether the fortieth
// has lost anybody's work depends on all the others, and on lenses that can be amended. If its conflicts
// held those cells, a chain would take space in proportion to the square of its length.
//
// So a write whose conflicts would be large makes a single one, of kind CHAINED, which names no loser. In
// a sequence of conflicts it leaves out the cells that its record's previous one has. The losers are found
// when the sequence is read, in one pass over the cells.

import { equal } from "../data.js";
import type { Slot, Value } from "./catalog.js";
import {
  Chain,
  lastOfEachEdit,
  makeCell,
  OVERWRITE,
  sameCell,
  saw,
  stampsLostTo,
  type Conflict,
} from "./conflict.js";
import { Contest } from "./contest.js";
import { applyDiff } from "./diff.js";
import { fold, slotsOf, summarize } from "./fold.js";
import { lastOverwritten, merged, push } from "./merge.js";
import { blameAuthor, carries, isRebased } from "./rebase.js";
import type { Cell, Stamp } from "./record.js";
import type { SlotNode } from "./route.js";
import { isTracked } from "./track.js";
import { without } from "./undo.js";

/** The cells that have changed a slot since the last write that failed to keep it: their indexes, the latest first. */
interface Claim {
  cell: number;
  /** In a keyed array, those that the cell has changed and no later one has taken over. */
  items: Items;
  earlier?: Claim;
  /** The latest of these cells that has this very slot, if there has been one since the slot was last broken. */
  direct?: number;
}

/** The ids of some items, or undefined for the whole of a value. */
type Items = string[] | undefined;

/** How many items a claim can name. A write that changes more claims the whole array. */
const MAX_CLAIMED_ITEMS = 64;

const overlap = (a: Items, b: Items) => !a || !b || a.some((id) => b.includes(id));

/** Returns the claims that outlast a clash over some items. It leaves the other items as they were, and so their claims too. */
function outlasting(claim: Claim | undefined, items: Items): Claim | undefined {
  const kept: Claim[] = [];
  for (; claim && items; claim = claim.earlier) {
    const rest = claim.items?.filter((id) => !items.includes(id));
    if (rest?.length) kept.push({ cell: claim.cell, items: rest });
  }
  kept.forEach((each, i) => (each.earlier = kept[i + 1]));
  return kept[0];
}

/** Returns the items in which two values of a slot differ. */
function changedItems({ def }: SlotNode, was: Value, is: Value): Items {
  if (!def.type.keyed) return undefined;
  const [before, after] = [was, is].map((array) => (array ?? []) as Value[]);
  const items = [...without(before, after), ...without(after, before)] as { id?: Value }[];
  const ids = new Set(items.map(({ id }) => id).filter((id) => typeof id === "string"));
  return ids.size > MAX_CLAIMED_ITEMS ? undefined : [...ids];
}

/** The fold of the first cells of a chain. */
interface Point {
  summary: Cell;
  claims: ReadonlyMap<SlotNode, Claim | undefined>;
  /** The slots that the last of the cells failed to keep. Only those with a claim on one can have lost anything. */
  broken: SlotNode[];
  /** The items that it changed. */
  items?: ReadonlyMap<SlotNode, Items>;
}

/** How many of its last points a pass keeps. Of the earlier ones it keeps one in so many. */
const RECENT_POINTS = 32;

/** Folds the chain of one record as its conflicts are read. */
export class Pass {
  private readonly slots: SlotNode[];
  private readonly chain = new Chain();
  private readonly cells = this.chain.cells;
  /** Those cells, with the last conflict's winner pushed. */
  private readonly folded: Cell[] = [];
  /** How many of those two are known to be the same. */
  private agreed = 0;
  /** The one at index n is after n of the folded cells. */
  private readonly points: (Point | undefined)[];

  constructor(
    private readonly nodes: ReadonlyMap<Slot, SlotNode>,
    table: Slot,
    private readonly restates: (cell: Cell) => boolean,
  ) {
    this.slots = slotsOf(nodes, table);
    this.points = [{ summary: summarize(nodes, this.slots, []), claims: new Map(), broken: [] }];
  }

  /** Takes in the next conflict, and returns false if it leaves out cells that no earlier one had. */
  read(conflict: Conflict): boolean {
    this.agreed = Math.min(this.agreed, conflict.kept ?? 0);
    return this.chain.read(conflict);
  }

  /** Takes in the next conflict, and returns the overwrites that it stands for and that have not merged. */
  losses(conflict: Conflict): Conflict[] {
    const { nodes, cells, folded } = this;
    const { table, id, won, seen = 0, follows } = conflict;
    const own = nodes.get(won.slot);
    if (!this.read(conflict) || !own) return [];
    const [absorbed, continued] = this.follow(won);
    const [before, after] = [this.at(folded.length - 1), this.at(folded.length)];

    // What the write has absorbed is no longer in the fold. If it continues that, their losers have been told already of all but what it adds.
    const suspects = new Set(absorbed < 0 ? [] : [absorbed]);
    const first = absorbed < 0 ? Math.max(lastOverwritten(cells, own), 0) : absorbed;
    const start = this.at(first);
    const earlier = continued ? this.step(start, cells[absorbed], absorbed) : undefined;
    const again = earlier ? this.step(earlier, won, absorbed + 1).broken : [];
    const told = earlier?.broken.filter((node) => !again.includes(node)) ?? [];
    const suspect = (i: number) => suspects.add(absorbed >= 0 && i >= absorbed ? i + 1 : i);
    for (let [node, claim] of before.claims) {
      const isBroken = after.broken.includes(node) && !told.includes(node);
      // The last write to a slot is asked about even if the slot was kept, since a lens may have hidden its loss.
      const [was, is] = [before, after].map(({ summary }) => summary.states!.get(node));
      if (
        claim?.direct !== undefined &&
        (claim.direct === claim.cell || !isBroken) &&
        !equal(was, is)
      )
        suspect(claim.direct);
      for (; isBroken && claim && folded[claim.cell].position > seen; claim = claim.earlier) {
        if (overlap(claim.items, after.items?.get(node))) suspect(claim.cell);
      }
    }

    const context = [start.summary, ...cells.slice(first)];
    if (isRebased(won)) {
      // It has missed nobody's write, but may have carried in a rejected item.
      const last = cells[lastOverwritten(cells, own)];
      fold(nodes, [{ node: own }], context);
      if (!last || !carries(won, own.value)) return [];
      const lost = makeCell(last, last.slot, last.value);
      return [blameAuthor({ kind: OVERWRITE, table, id, lost, won }, own, follows)];
    }
    const hasRules = won.contested?.some(([, rule]) => rule);
    const shown = [...suspects]
      .sort((a, b) => a - b)
      .flatMap((i) => {
        const { slot, value } = cells[i];
        // A loser that comes before the start is there to be found. The fold does not read it.
        // Whether a tracked one's change stands depends on the cells before it too.
        const early = () => (isTracked(cells[i]) ? [this.at(i).summary, cells[i]] : [cells[i]]);
        const before = i < first && !hasRules ? [...early(), ...context] : context;
        const missed = (s: Stamp) => own.marks.has(slot) && !saw({ ...won, seen }, s, follows);
        return stampsLostTo(cells[i], won, missed)
          .map((stamp): Conflict => {
            return { kind: OVERWRITE, table, id, lost: makeCell(stamp, slot, value), won };
          })
          .filter((overwrite) => !won.contested || !merged(nodes, { ...overwrite, before }));
      });
    return lastOfEachEdit(shown);
  }

  /**
   * Pushes a write onto the chain's cells, and drops the points that no longer hold. It returns the
   * index of the cell that the write has absorbed, or -1, and whether it continues that cell.
   */
  private follow(won: Cell): [absorbed: number, continued: boolean] {
    const { cells, folded, points } = this;
    let n = this.agreed;
    while (n < cells.length && n < folded.length && sameCell(cells[n], folded[n])) n++;
    for (folded.length = n; folded.length < cells.length;) folded.push(cells[folded.length]);
    const continued = push(this.nodes, folded, won);
    let absorbed = folded.length === cells.length ? cells.length - 1 : -1;
    while (absorbed >= 0 && cells[absorbed].slot !== won.slot) absorbed--;
    this.agreed = absorbed < 0 ? cells.length : absorbed;
    points.length = Math.min(points.length, n + 1, this.agreed + 1);
    return [absorbed, continued];
  }

  /** Returns the point after n of the folded cells. */
  private at(n: number): Point {
    const { points } = this;
    let i = Math.min(n, points.length - 1);
    while (!points[i]) i--;
    let now = points[i]!;
    for (; i < n; i++) {
      points[i + 1] = now = this.step(now, this.folded[i], i);
      const old = i + 1 - RECENT_POINTS;
      if (old > 0 && old % RECENT_POINTS !== 0) points[old] = undefined;
    }
    return now;
  }

  /** Returns the point after one more cell, which has this index. */
  private step(from: Point, cell: Cell, index: number): Point {
    const { nodes, slots } = this;
    const own = nodes.get(cell.slot);
    if (!own) return { ...from, broken: [], items: undefined };
    const after = (next: Cell) => summarize(nodes, slots, [from.summary, next]);
    let broken = slots.filter(({ slot }) => own.marks.has(slot));
    let changed = broken;
    const items = new Map<SlotNode, Items>();
    if (cell.contested) {
      const [base, ours] = [applyDiff(cell.base!, cell.value), cell.value].map(
        (value) => after(makeCell(cell, cell.slot, value)).states!,
      );
      changed = slots.filter((node) => node === own || !equal(base.get(node), ours.get(node)));
      const contest = new Contest(nodes, cell);
      const reads = contest.from.map((node) => ({ node }));
      fold(nodes, reads, [from.summary]);
      const keeps = contest.resolve();
      broken = contest.to.filter((node) => !keeps(node));
      for (const node of contest.to) {
        items.set(node, changedItems(node, base.get(node)!.value, ours.get(node)!.value));
      }
    }
    // From its first restatement on, an edit changes no view.
    for (let i = index; this.folded[i]?.position === cell.position; i--)
      if (this.restates(this.folded[i])) broken = [];
    const claims = new Map(from.claims);
    for (const node of broken) claims.set(node, outlasting(claims.get(node), items.get(node)));
    for (const node of changed) {
      const earlier = claims.get(node);
      const direct = node === own ? index : earlier?.direct;
      claims.set(node, { cell: index, items: items.get(node), earlier, direct });
    }
    return { summary: after(cell), claims, broken, items };
  }
}
