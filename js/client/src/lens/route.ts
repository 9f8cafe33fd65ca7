// Slots, the lenses between them, and the route that a write to each slot takes.

import { MAX_SLOTS, type Slot, type SlotDef, type Value, type Version } from "./catalog.js";
import { functions, type LensFunction } from "./functions.js";
import { holds } from "./values.js";

/** A slot, compiled. */
export interface SlotNode {
  readonly slot: Slot;
  readonly def: SlotDef;
  /** Its value before any cell. */
  initial: Value;
  /** Empty for most slots. */
  readonly route: Hop[];
  /** This slot, and all that its route sets. */
  readonly marks: Set<Slot>;

  // The working memory of the fold. A read runs to its end before the next starts, and resets only
  // the slots that it uses, so slots that the reader does not need cost nothing.
  value: Value;
  /** Whether a lens failed on the way to value. */
  untranslated: boolean;
  /** The walk that last turned this slot on or off. */
  walk: number;
}

/** A lens in one direction. */
export interface Hop {
  readonly from: SlotNode[];
  readonly to: SlotNode[];
  readonly run: LensFunction;
}

interface Edge {
  up: Hop;
  down: Hop;
}

/** Compiles the slots of some versions, which are oldest first. */
export function compileSlots(versions: Version[]): Map<Slot, SlotNode> {
  const nodes = new Map<Slot, SlotNode>();
  const edges: Edge[] = [];
  const lookUp = (slots: Slot[]) => slots.map((slot) => nodes.get(slot)!);
  for (const { number, slots, lenses } of versions) {
    slots.forEach((def, ordinal) => {
      const node = newNode(number * MAX_SLOTS + ordinal, def);
      nodes.set(node.slot, node);
    });
    for (const lens of lenses) {
      const [older, newer] = [lookUp(lens.consumes), lookUp(lens.introduces)];
      const [up, down] = functions(lens);
      edges.push({
        up: { from: older, to: newer, run: up },
        down: { from: newer, to: older, run: down },
      });
    }
  }
  for (const { up } of edges) cross(up);
  for (const node of new Set(edges.flatMap(({ up }) => [...up.from, ...up.to]))) {
    node.initial = node.value;
    plot(node, edges);
  }
  return nodes;
}

function newNode(slot: Slot, def: SlotDef): SlotNode {
  const initial = def.default ?? null;
  const marks = new Set([slot]);
  return { slot, def, initial, route: [], marks, value: initial, untranslated: false, walk: 0 };
}

/**
 * Finds a slot's route: down through each lens that introduces a marked slot, newest first, then up
 * through each other lens that consumes one, oldest first.
 *
 * It need not know who wrote the slot. Every version that can see it has the lenses that made it in
 * its ancestry, and no other lens of that ancestry consumes a slot that they mark.
 */
function plot({ route, marks }: SlotNode, edges: Edge[]): void {
  const offer = (hop: Hop) => {
    if (!hop.from.some((node) => marks.has(node.slot))) return;
    route.push(hop);
    for (const node of hop.to) marks.add(node.slot);
  };
  for (let i = edges.length; i-- > 0;) offer(edges[i].down);
  const descent = new Set(route);
  for (const { up, down } of edges) if (!descent.has(down)) offer(up);
}

/** Carries values across one lens. It holds all the rules for nulls, defaults and failures. */
export function cross({ from, to, run }: Hop): void {
  // Without `new`, V8 never learns what such an array will hold, and converts each one as it fills.
  const inputs = new Array<Value>(from.length);
  let allNull = true;
  let untranslated = false;
  for (let i = 0; i < from.length; i++) {
    const node = from[i];
    inputs[i] = node.value;
    allNull &&= node.value === null;
    untranslated ||= node.untranslated;
  }
  const outputs = allNull ? undefined : run(inputs);
  for (let i = 0; i < to.length; i++) {
    const node = to[i];
    const output = outputs ? outputs[i] : null;
    const failed = output !== null && !holds(node.def.type, output);
    node.value = (failed ? null : (output as Value)) ?? node.def.default ?? null;
    node.untranslated = untranslated || failed;
  }
}
