// Reading, pruning and blame. All three walk a record's cells backwards along their routes, turning
// the slots that are wanted after each step into those that are wanted before it.

import type { Slot } from "./catalog.js";
import { Contest } from "./contest.js";
import type { Cell } from "./record.js";
import { cross, type Hop, type SlotNode } from "./route.js";

type Nodes = ReadonlyMap<Slot, SlotNode>;

let walks = 0;

/** A set of wanted slots, kept in the slots themselves. Starting a walk ends the one before. */
class Walk {
  private readonly id = ++walks;
  private readonly full: boolean;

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
    const contest = cell.contested && new Contest(nodes, cell);
    const route = contest ? contest.later : node.route;
    for (let i = route.length; i-- > 0;) this.rewind(route[i]);
    return contest ? this.rewind(contest) : this.remove(node);
  }
}

function reset(node: SlotNode, value = node.initial): void {
  node.value = value;
  node.untranslated = false;
}

/**
 * Leaves the value of each shown slot in its node. It first finds the hops on which those slots
 * depend, and then runs only these. Cells of unknown slots are ignored.
 */
export function fold(nodes: Nodes, shown: readonly { node: SlotNode }[], cells: readonly Cell[]) {
  const wanted = new Walk(false);
  for (const { node } of shown) {
    wanted.add(node);
    reset(node);
  }
  const steps: (Hop | Contest | Cell)[] = []; // last first
  for (let i = cells.length; i-- > 0;) {
    const node = nodes.get(cells[i].slot);
    if (!node) continue;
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

/** Drops, in place, each cell on which no slot of any version depends. It calls no lens. */
export function prune(nodes: Nodes, cells: Cell[]): void {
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
}

/** Returns the cells on which some slots depend. Pruning keeps them, so all devices agree. */
export function dependencies(nodes: Nodes, targets: SlotNode[], cells: readonly Cell[]): Cell[] {
  const wanted = new Walk(false);
  for (const target of targets) wanted.add(target);
  const found: Cell[] = [];
  for (let i = cells.length; i-- > 0;) {
    const node = nodes.get(cells[i].slot);
    if (node && wanted.rewindCell(nodes, node, cells[i])) found.push(cells[i]);
  }
  return found.reverse();
}
