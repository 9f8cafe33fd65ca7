// Reading, pruning and blame. All three walk a record's cells backwards along their routes, turning
// the slots that are wanted after each step into those that are wanted before it.

import { entry } from "../data.js";
import type { Slot } from "./catalog.js";
import { contestsLike, makeCell, sameCell } from "./conflict.js";
import { Contest } from "./contest.js";
import { isFill } from "./diff.js";
import { NOBODY, type Cell } from "./record.js";
import { cross, LOOSE, stateOf, type Hop, type SlotNode } from "./route.js";

type Nodes = ReadonlyMap<Slot, SlotNode>;

let walks = 0;

/** A set of wanted slots, kept in the slots themselves. Starting a walk ends the one before. */
class Walk {
  private readonly id = ++walks;
  private readonly full: boolean;
  /** The last contested cell of each slot. The cells of a chain are mostly alike, and can share its steps. */
  private last?: Map<SlotNode, [Cell, Contest]>;

  /** It starts with every slot, or with none. */
  constructor(full: boolean) {
    this.full = full;
  }

  add(node: SlotNode): void {
    node.walk = this.full ? 0 : this.id;
  }

  /** Reports whether the slot was wanted. */
  remove(node: SlotNode): boolean {
    const wanted = (node.walk === this.id) !== this.full;
    node.walk = this.full ? this.id : 0;
    return wanted;
  }

  /** Steps back over a hop, and reports whether it has to run. */
  rewind(hop: Hop | Contest): boolean {
    let needed = false;
    const { from, to } = hop;
    for (let i = 0; i < to.length; i++) needed = this.remove(to[i]) || needed;
    for (let i = 0; needed && i < from.length; i++) this.add(from[i]);
    return needed;
  }

  /** Steps back over a whole cell, and reports whether any wanted slot depends on it. */
  rewindCell(nodes: Nodes, node: SlotNode, cell: Cell): boolean {
    const contest = cell.contested && this.contestLike(nodes, node, cell);
    const route = contest ? contest.later : node.route;
    for (let i = route.length; i-- > 0;) this.rewind(route[i]);
    return contest ? this.rewind(contest) : this.remove(node);
  }

  private contestLike(nodes: Nodes, node: SlotNode, cell: Cell): Contest {
    const known = (this.last ??= new Map()).get(node);
    if (known && known[0].horizon === cell.horizon && contestsLike(known[0], cell)) return known[1];
    this.last.set(node, [cell, new Contest(nodes, cell)]);
    return this.last.get(node)![1];
  }
}

const isPlainFill = (cell: Cell) => !cell.contested && !cell.with && isFill(cell);

function reset(node: SlotNode, value = node.initial): void {
  node.value = value;
  node.untranslated = false;
  node[LOOSE] = undefined;
}

/**
 * Leaves the value of each shown slot in its node. It first finds the hops on which those slots
 * depend, and then runs only these. Cells of unknown slots are ignored.
 */
export function fold(nodes: Nodes, shown: readonly { node: SlotNode }[], cells: readonly Cell[]) {
  if (cells.length > LONG_CHAIN) cells = shortened(nodes, cells);
  const wanted = new Walk(false);
  for (const { node } of shown) {
    wanted.add(node);
    reset(node);
  }
  const steps: (Hop | Contest | Cell)[] = []; // last first
  for (let i = cells.length; i-- > 0;) {
    const node = nodes.get(cells[i].slot);
    if (!node && cells[i].states) {
      for (const [slot, state] of cells[i].states!)
        if (wanted.remove(slot as SlotNode)) Object.assign(slot, state);
      break;
    }
    if (!node || (node.idle && isPlainFill(cells[i]))) continue;
    const contest = cells[i].contested && new Contest(nodes, cells[i]);
    const route = contest ? [contest, ...contest.later] : node.route;
    for (let j = route.length; j-- > 0;) {
      const hop = route[j];
      if (!wanted.rewind(hop)) continue;
      steps.push(hop);
      for (let k = 0; k < hop.from.length; k++) reset(hop.from[k]);
    }
    if (contest || !wanted.remove(node)) continue;
    if (node.route.length > 0) steps.push(cells[i]);
    else reset(node, cells[i].value); // no hop reads or sets it, so it need not wait its turn
  }
  for (let i = steps.length; i-- > 0;) {
    const step = steps[i];
    if ("run" in step) cross(step);
    else if ("slot" in step) reset(nodes.get(step.slot)!, step.value);
    else step.resolve();
  }
}

/** Returns every slot of a table. */
export const slotsOf = (nodes: Nodes, table: Slot): SlotNode[] =>
  entry(
    entry(tables, nodes, () => new Map()),
    table,
    () => [...nodes.values()].filter(({ def }) => def.table === table),
  );

const tables = new WeakMap<Nodes, Map<Slot, SlotNode[]>>();

/** Returns a cell that stands for some others, in a fold of these slots. */
export function summarize(nodes: Nodes, slots: SlotNode[], cells: readonly Cell[]): Cell {
  const shown = slots.map((node) => ({ node }));
  fold(nodes, shown, cells);
  const states = new Map(slots.map((s) => [s, stateOf(s)]));
  return { ...makeCell(NOBODY, 0, null), states };
}

// A record keeps every cell of a chain of merged writes, and is read again after each. So the lenses are
// not run for the cells that it had last time: a summary of those stands in for them.
export const LONG_CHAIN = 64;
const SUMMARY_CELLS = 16;
const REMEMBERED_CHAINS = 32;

/** Cells that have been folded, and a summary after every so many. */
interface Remembered {
  cells: Cell[];
  summaries: Cell[];
}

/** The most recently used comes last. */
const remembered = new WeakMap<Nodes, Remembered[]>();

/** Returns fewer cells that have the same fold. */
function shortened(nodes: Nodes, all: readonly Cell[]): readonly Cell[] {
  const waiting = new Set(all.filter((cell) => cell.contested).map(({ slot }) => slot));
  const isFolded = ({ slot }: { slot: Slot }) => {
    const node = nodes.get(slot);
    return !!node && (node.route.length > 0 || waiting.has(slot));
  };
  const cells = all.filter(isFolded);
  if (cells.length <= LONG_CHAIN || all.some((cell) => cell.states)) return all;
  const chains = entry(remembered, nodes, () => []);
  let [chain, shared]: [Remembered, number] = [{ cells, summaries: [] }, SUMMARY_CELLS - 1];
  for (const other of chains) {
    let n = 0;
    while (cells[n] && other.cells[n] && sameCell(cells[n], other.cells[n])) n++;
    if (n > shared) [chain, shared] = [other, n];
  }
  remembered.set(nodes, [...chains.filter((c) => c !== chain).slice(1 - REMEMBERED_CHAINS), chain]);

  const { summaries } = Object.assign(chain, { cells });
  const slots = slotsOf(nodes, nodes.get(cells[0].slot)!.def.table);
  summaries.length = Math.min(summaries.length, Math.floor(shared / SUMMARY_CELLS));
  const rest = (count?: number) => {
    const start = summaries.length * SUMMARY_CELLS;
    return [...summaries.slice(-1), ...cells.slice(start, count && start + count)];
  };
  while ((summaries.length + 1) * SUMMARY_CELLS < cells.length)
    summaries.push(summarize(nodes, slots, rest(SUMMARY_CELLS)));
  return [...rest(), ...all.filter((cell) => !isFolded(cell))];
}

/** Drops, in place, each cell on which no slot of any version depends. It calls no lens, and returns the walk that it made. */
export function prune(nodes: Nodes, cells: Cell[]): Walk {
  let wanted = new Walk(true);
  for (let i = cells.length; i-- > 0;) {
    const node = nodes.get(cells[i].slot);
    if (!node) {
      wanted = new Walk(true); // a cell from a later catalog may have read anything
    } else if (!wanted.rewindCell(nodes, node, cells[i])) {
      for (let j = i + 1; j < cells.length; j++) cells[j - 1] = cells[j];
      cells.pop();
    }
  }
  return wanted;
}

/**
 * Is `prune` for cells that had been pruned before the last few were added. It repeats that earlier walk
 * over the last of them, and stops if both walks then want the same slots, since from there on the
 * earlier one kept everything. So a write costs the same however long a chain its record has to keep.
 */
export function pruneEnd(nodes: Nodes, cells: Cell[], added: number): void {
  for (let count = 2 * added + 2; count < cells.length / 4; count *= 4) {
    const end = cells.slice(-count);
    const [earlier] = walkBack(nodes, end.slice(0, count - added));
    const [unwanted, kept] = walkBack(nodes, end);
    if (earlier.size === unwanted.size && [...earlier].every((node) => unwanted.has(node)))
      return void cells.splice(-count, count, ...kept);
  }
  prune(nodes, cells);
}

/** Returns the slots whose values before some cells are never read, and those of the cells that survive. */
function walkBack(nodes: Nodes, cells: Cell[]): [unwanted: Set<SlotNode>, kept: Cell[]] {
  const kept = [...cells];
  const wanted = prune(nodes, kept);
  const table = cells.map(({ slot }) => nodes.get(slot)).find((node) => node)?.def.table ?? 0;
  return [new Set(slotsOf(nodes, table).filter((node) => !wanted.remove(node))), kept];
}

/** Returns the cells on which some slots depend, or the last so many. Pruning keeps them, so all devices agree. */
export function dependencies(
  nodes: Nodes,
  targets: SlotNode[],
  cells: readonly Cell[],
  most = cells.length,
): Cell[] {
  const wanted = new Walk(false);
  for (const target of targets) wanted.add(target);
  const found: Cell[] = [];
  for (let i = cells.length; i-- > 0 && found.length < most;) {
    const node = nodes.get(cells[i].slot);
    if (node && wanted.rewindCell(nodes, node, cells[i])) found.push(cells[i]);
  }
  return found.reverse();
}
