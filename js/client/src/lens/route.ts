// Slots, the lenses between them, and the route that a write to each slot takes.

import {
  MAX_SLOTS,
  type Era,
  type Slot,
  type SlotDef,
  type TextLens,
  type Units,
  type Value,
  type Version,
} from "./catalog.js";
import { equal } from "../data.js";
import type { Node } from "../expr/index.js";
import { FellBack, functions, type LensFunction } from "./functions.js";
import { itemwise, type Direction } from "./itemwise.js";
import { holds } from "./values.js";

/** The key of a state's crossing. It is a symbol so that `equal` passes over it. */
export const CROSSING = Symbol();
/** Likewise of its remainder. */
export const LOOSE = Symbol();

/** What the fold holds for one slot. */
export interface State {
  value: Value;
  /** Whether a lens failed on the way to value. */
  untranslated: boolean;
  /** If so, the hop that left it so, and the states of its inputs. */
  [CROSSING]?: [Hop, State[]];
  /** What a sum has left in the slot besides the result of a hop, or would have if that were a figure. */
  [LOOSE]?: [Hop, number];
}

/** Returns a copy of a slot's state. */
export const stateOf = (node: State): State => ({
  value: node.value,
  untranslated: node.untranslated,
  [CROSSING]: node[CROSSING],
  [LOOSE]: node[LOOSE],
});

/** A slot, compiled. */
export interface SlotNode extends State {
  readonly slot: Slot;
  readonly def: SlotDef;
  /** Its value before any cell. */
  initial: Value;
  /** Whether an alter introduced it. */
  altered: boolean;
  /** Whether another kind of lens introduced it, or one that it is altered from. */
  amendable: boolean;
  /** Whether it has a default, and is one part of an older field. */
  part: boolean;
  /** Whether, besides, that field starts empty and this slot starts with its default. */
  idle: boolean;
  /** Whether a formula gives it its value until it is written. */
  started: boolean;
  /** Whether a table has it among its conditions. */
  condition: boolean;
  /** Whether some version shows it as a field. */
  shown: boolean;
  /**
   * The oldest slot from which this one comes through lenses of one input and one output. Slots with
   * the same origin are the same field to people, as depth_cm and depth_m are.
   */
  origin: Slot;
  /** The next slot on the way to the origin. */
  source?: SlotNode;
  /** Those of the lens that introduces it, as that now stands. */
  units?: Units;
  /** Empty for most slots. */
  readonly route: Hop[];
  /** This slot, and all that its route sets. */
  readonly marks: Set<Slot>;
  /** Each is the hops that lead here from a conversion of items, which may fail on one of them. */
  approaches?: Hop[][];

  // This and the state are the working memory of the fold. A read runs to its end before the next starts,
  // and resets only the slots that it uses, so slots that the reader does not need cost nothing.
  /** The walk that last turned this slot on or off. */
  walk: number;
}

/** A lens in one direction. */
export interface Hop {
  readonly from: SlotNode[];
  readonly to: SlotNode[];
  readonly run: LensFunction;
  /** Those of a convert, one for each output. */
  readonly expressions?: Node[];
  /** What `run` runs, in a lens over items. */
  readonly items?: Direction;
  /** Every form that the way back has had, oldest first. The last is the present one. */
  readonly backs: [since: number, run: LensFunction][];
  /** Is set if `run` cuts a text into parts. */
  readonly cuts?: TextLens;
  /** The lowest slot that its lens introduces. */
  readonly lens: Slot;
}

interface Edge {
  up: Hop;
  down: Hop;
}

/** Compiles the slots of some versions, which are oldest first. */
export function compileSlots(versions: Version[], forms?: Era["forms"]): Map<Slot, SlotNode> {
  const nodes = new Map<Slot, SlotNode>();
  const edges: Edge[] = [];
  const lookUp = (slots: Slot[]) => slots.map((slot) => nodes.get(slot)!);
  for (const { number, slots, lenses, tables } of versions) {
    slots.forEach((def, ordinal) => {
      const node = newNode(number * MAX_SLOTS + ordinal, def);
      nodes.set(node.slot, node);
    });
    for (const { fields } of tables) for (const { slot } of fields) nodes.get(slot)!.shown = true;
    for (const { slot } of tables.flatMap((t) => t.where ?? [])) nodes.get(slot)!.condition = true;
    for (const lens of lenses) {
      const [older, newer] = [lookUp(lens.consumes), lookUp(lens.introduces)];
      const items = lens.items && itemwise(lens, older[0].def.type, newer[0].def.type);
      const [up, down] = items?.map(({ run }) => run) ?? functions(lens);
      const history = ((items && forms?.[lens.introduces[0]]) || [[0, lens] as const]).map(
        ([since, was]) => {
          const isPresent = equal([was.up, was.down], [lens.up, lens.down]);
          const former = isPresent ? [] : itemwise(was, older[0].def.type, newer[0].def.type);
          return { since, up: former[0]?.run ?? up, down: former[1]?.run ?? down };
        },
      );
      newer[0].altered = lens.kind === "alter";
      newer[0].units = lens.units;
      for (const node of newer) node.amendable = !node.altered || older[0].amendable;
      if (older.length === 1 && newer.length === 1)
        [newer[0].origin, newer[0].source] = [older[0].origin, older[0]];
      edges.push({
        up: {
          from: older,
          to: newer,
          run: up,
          backs: history.map((form) => [form.since, form.down]),
          lens: Math.min(...lens.introduces),
          cuts: lens.kind === "split" ? lens.text : undefined,
          ...(items ? { items: items[0] } : { expressions: lens.up }),
        },
        down: {
          from: newer,
          to: older,
          run: down,
          backs: history.map((form) => [form.since, form.up]),
          lens: Math.min(...lens.introduces),
          cuts: lens.kind === "merge" ? lens.text : undefined,
          ...(items ? { items: items[1] } : { expressions: lens.down }),
        },
      });
    }
  }
  for (const { up } of edges) cross(up);
  for (const node of new Set(edges.flatMap(({ up }) => [...up.from, ...up.to]))) {
    node.initial = node.value;
    plot(node, edges);
    if (node.def.type.of) node.approaches = approaches(node, edges);
  }
  const formulas = versions.flatMap((version) => version.formulas ?? []);
  for (const node of nodes.values()) {
    const next = node.slot - (node.slot % MAX_SLOTS) + MAX_SLOTS;
    node.started = formulas.some(({ slot }) => slot < next && node.marks.has(slot));
    if (node.def.default !== undefined) findPart(node);
  }
  return nodes;
}

function newNode(slot: Slot, def: SlotDef): SlotNode {
  const initial = def.default ?? null;
  const marks = new Set([slot]);
  return {
    slot,
    def,
    initial,
    altered: false,
    amendable: false,
    part: false,
    idle: false,
    started: false,
    condition: false,
    shown: false,
    origin: slot,
    source: undefined,
    units: undefined,
    route: [],
    marks,
    approaches: undefined,
    value: initial,
    untranslated: false,
    [CROSSING]: undefined,
    [LOOSE]: undefined,
    walk: 0,
  };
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

/** Returns the inputs from which an output of a hop is computed. */
function readsOf({ from, expressions }: Hop, output: number): SlotNode[] {
  const inputsOf = (node?: Node): unknown[] =>
    !Array.isArray(node) ? [] : node[0] === "input" ? [node[1]] : node.flatMap(inputsOf);
  const inputs = expressions && inputsOf(expressions[output]);
  return inputs ? from.filter((_, i) => inputs.includes(i)) : from;
}

/** Returns the one input from which an output of a hop is computed, unless there are more. */
export function sourceOf(hop: Hop, output: number): SlotNode | undefined {
  const reads = hop.from.length === 1 ? hop.from : readsOf(hop, output);
  return reads.length === 1 ? reads[0] : undefined;
}

/** Returns the approaches to a slot, but for those through the lens that leaves it by a hop. */
function approaches(node: SlotNode, edges: Edge[], leaving?: Hop): Hop[][] {
  return edges.flatMap(({ up, down }) => {
    const [hop, back] = up.to[0] === node ? [up, down] : [down, up];
    if (hop.to[0] !== node || back === leaving || !(hop.items || up.to[0].altered)) return [];
    const converts = hop.items?.compute && hop.from.length > 1; // a rename has no memory, and cannot fail
    const earlier = approaches(hop.from[0], edges, hop);
    return [...(converts ? [[]] : []), ...earlier].map((hops) => [...hops, hop]);
  });
}

/** Carries values across one lens. It holds all the rules for defaults and failures. */
export function cross(hop: Hop): void {
  const { from, to, run } = hop;
  // Without `new`, V8 never learns what such an array will hold, and converts each one as it fills.
  const inputs = new Array<Value>(from.length);
  let untranslated = false;
  for (let i = 0; i < from.length; i++) {
    const node = from[i];
    inputs[i] = node.value;
    untranslated ||= node.untranslated;
  }
  const outputs = run(inputs);
  for (let i = 0; i < to.length; i++) {
    const node = to[i];
    let tainted = false;
    if (untranslated) {
      // What could not be carried across returns as it was. So a write to a height does not replace a
      // width that the same convert could not translate.
      const returns = (input: State) => input.untranslated && input[CROSSING]?.[0].from === to;
      const reads = readsOf(hop, i);
      if (reads[0] && reads.every(returns)) {
        Object.assign(node, reads[0][CROSSING]![1][i]);
        continue;
      }
      tainted = from.some((n) => n.untranslated && (!returns(n) || reads.includes(n)));
    }
    let output = outputs[i];
    const failed = output !== null && !holds(node.def.type, output);
    if (failed) output = output instanceof FellBack ? output.value : null;
    node.value = (output as Value) ?? node.def.default ?? null;
    node.untranslated = tainted || failed;
    node[CROSSING] = node.untranslated ? [hop, from.map(stateOf)] : undefined;
    node[LOOSE] = undefined;
  }
}

/**
 * Returns what a create that leaves a slot out has to write to it, if anything. If version 2
 * changes a default from 1 to 5, a record without a cell must go on reading 1, so a record that
 * version 2 creates has to say 5. Any lens but an alter can be amended, so the default of a field that
 * it produces is written even if the lens gives that value today.
 */
export function fillOf(node: SlotNode): Value | undefined {
  const { def, initial, altered, amendable, route } = node;
  const fallback = def.default ?? null;
  if (fallback !== null) {
    const mayChange = amendable && !node.started;
    return mayChange || !equal(fallback, initial) ? fallback : undefined;
  }
  if (def.required) return undefined;
  if (initial !== null) return altered ? null : undefined;
  // Null is worth writing if it changes any slot of a record that has no cells.
  for (const { from } of route) for (const input of from) input.value = input.initial;
  const shows = (hop: Hop) => {
    cross(hop);
    return hop.to.some((output) => !equal(output.value, output.initial));
  };
  return route.some(shows) ? null : undefined;
}

/**
 * To write the default of one part of an empty field would give older versions a value, such as " m" for a
 * depth that nobody has measured. So that fill keeps its base, and the fold passes over it for as long
 * as the lens gives the same default.
 */
function findPart(node: SlotNode): void {
  const first = node.slot - (node.slot % MAX_SLOTS);
  const older = node.route.flatMap(({ to }) => to.filter(({ slot }) => slot < first));
  const wholes = older.filter(({ origin }) => origin !== node.origin);
  node.part = wholes.length > 0;
  node.idle =
    wholes.some(({ initial }) => initial === null) && equal(node.initial, node.def.default);
}
