// Slots, the lenses between them, and the route that a write to each slot takes.

import { entry, equal } from "../base/data.js";
import type { Node } from "../expr/index.js";
import {
  MAX_SLOTS,
  type Lens,
  type Slot,
  type SlotDef,
  type Value,
  type Version,
} from "./catalog.js";
import { FellBack, functions, type LensFunction } from "./functions.js";
import { derive, hasIds, itemwise, strip, type Direction, type Keys } from "./items/index.js";
import { holds } from "./values.js";

/** What the fold holds for one slot. */
export interface State {
  value: Value;
  /** Whether a lens failed on the way to value. */
  untranslated: boolean;
  /** If so, the hop that left it so, and the states of its inputs. */
  crossing?: [Hop, State[]];
}

/** Returns a copy of a slot's state. */
export const stateOf = ({ value, untranslated, crossing }: State): State => ({
  value,
  untranslated,
  crossing,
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
  /** Whether it starts with its default, and is one part of an older field that starts empty. */
  idle: boolean;
  /** Whether a formula gives it its value until it is written. */
  started: boolean;
  /** Whether a table has it among its conditions. */
  condition: boolean;
  /** Whether its values may have items with hidden ids. */
  readonly hasIds: boolean;
  /**
   * The oldest slot from which this one comes through lenses of one input and one output. Slots with
   * the same origin are the same field to people, as depth_cm and depth_m are.
   */
  origin: Slot;
  /** The next slot on the way to the origin. */
  source?: SlotNode;
  /** The lenses of its table, oldest first. */
  readonly edges: Edge[];
  /** Empty for most slots. */
  route: Hop[];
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
  readonly lens: Lens;
}

export interface Edge {
  up: Hop;
  down: Hop;
}

/** Compiles the slots of some versions, which are oldest first. */
export function compileSlots(versions: Version[]): Map<Slot, SlotNode> {
  const nodes = new Map<Slot, SlotNode>();
  const edgesByTable = new Map<Slot, Edge[]>();
  const lookUp = (slots: Slot[]) => slots.map((slot) => nodes.get(slot)!);
  for (const { number, slots, lenses, tables } of versions) {
    slots.forEach((def, ordinal) => {
      const node = newNode(
        number * MAX_SLOTS + ordinal,
        def,
        entry(edgesByTable, def.table, () => []),
      );
      nodes.set(node.slot, node);
    });
    for (const { slot } of tables.flatMap((t) => t.where ?? [])) nodes.get(slot)!.condition = true;
    for (const lens of lenses) addLens(lens, lookUp(lens.consumes), lookUp(lens.introduces));
  }
  const edges = [...edgesByTable.values()].flat();
  for (const { up } of edges) cross(up);
  for (const node of new Set(edges.flatMap(({ up }) => [...up.from, ...up.to]))) {
    node.initial = node.value;
    node.route = plot([node]);
    for (const { to } of node.route) for (const { slot } of to) node.marks.add(slot);
  }
  const formulas = versions.flatMap((version) => version.formulas ?? []);
  for (const node of nodes.values()) {
    const next = node.slot - (node.slot % MAX_SLOTS) + MAX_SLOTS;
    node.started = formulas.some(({ slot }) => slot < next && node.marks.has(slot));
    node.idle = isIdle(node);
  }
  return nodes;
}

function addLens(lens: Lens, older: SlotNode[], newer: SlotNode[]): void {
  const items = lens.items && itemwise(lens, older[0].def.type, newer[0].def.type);
  const [up, down] = items?.map(({ run }) => run) ?? functions(lens);
  newer[0].altered = lens.kind === "alter";
  for (const node of newer) node.amendable = !node.altered || older[0].amendable;
  if (older.length === 1 && newer.length === 1)
    [newer[0].origin, newer[0].source] = [older[0].origin, older[0]];
  newer[0].edges.push({
    up: {
      from: older,
      to: newer,
      run: up,
      lens,
      items: items?.[0],
      expressions: items ? undefined : lens.up,
    },
    down: {
      from: newer,
      to: older,
      run: down,
      lens,
      items: items?.[1],
      expressions: items ? undefined : lens.down,
    },
  });
}

function newNode(slot: Slot, def: SlotDef, edges: Edge[]): SlotNode {
  const initial = derive(def.type, def.default ?? null);
  return {
    slot,
    def,
    initial,
    altered: false,
    amendable: false,
    idle: false,
    started: false,
    condition: false,
    hasIds: hasIds(def.type),
    origin: slot,
    source: undefined,
    edges,
    route: [],
    marks: new Set([slot]),
    approaches: undefined,
    value: initial,
    untranslated: false,
    crossing: undefined,
    walk: 0,
  };
}

const wideRoutes = new WeakMap<Edge[], Map<string, Hop[]>>();

/** Returns the hops that follow a cell which sets these slots of one table. */
export function routeOf(slots: readonly SlotNode[]): Hop[] {
  if (slots.length < 2) return slots[0]?.route ?? [];
  const known = entry(wideRoutes, slots[0].edges, () => new Map());
  return entry(known, slots.map(({ slot }) => slot).join(), () => plot(slots));
}

/**
 * Finds the route of some slots: down through each lens that introduces a marked slot, newest first, then up
 * through each other lens that consumes one, oldest first. A lens whose slots are all given is not run.
 *
 * It need not know who wrote a slot. Every version that can see it has the lenses that made it in
 * its ancestry, and no other lens of that ancestry consumes a slot that they mark.
 */
function plot(given: readonly SlotNode[]): Hop[] {
  const { edges } = given[0];
  const route = [] as Hop[];
  const marked = new Set(given);
  const offer = (hop: Hop) => {
    if (!hop.from.some((node) => marked.has(node))) return;
    if ([...hop.from, ...hop.to].every((node) => given.includes(node))) return;
    route.push(hop);
    for (const node of hop.to) marked.add(node);
  };
  for (let i = edges.length; i-- > 0;) offer(edges[i].down);
  const descent = new Set(route);
  for (const { up, down } of edges) if (!descent.has(down)) offer(up);
  return route;
}

/** Returns the keys that lenses over items give a slot, across alters and for as long as the field is only renamed. */
export function keysOf(node: SlotNode, leaving?: Edge): Keys {
  return node.edges.flatMap((edge) => {
    const hop = [edge.up, edge.down].find(({ to }) => to[0] === node);
    if (!hop || edge === leaving || !(hop.items || hop.lens.kind === "alter")) return [];
    const { route = [], key } = hop.lens.items ?? {};
    const beyond = keysOf(hop.from[0], edge).flatMap((path) => {
      const { items } = hop;
      if (!items?.from.includes(path[route.length]) || !equal(path.slice(0, route.length), route))
        return [path];
      return items.renames
        ? [path.map((name, i) => (i === route.length ? items.to[0] : name))]
        : [];
    });
    return key ? [[...route, key], ...beyond] : beyond;
  });
}

/** Returns the inputs from which an output of a hop is computed. */
function readsOf({ from, expressions }: Hop, output: number): SlotNode[] {
  const inputsOf = (node?: Node): unknown[] =>
    !Array.isArray(node) ? [] : node[0] === "input" ? [node[1]] : node.flatMap(inputsOf);
  const inputs = expressions && inputsOf(expressions[output]);
  return inputs ? from.filter((_, i) => inputs.includes(i)) : from;
}

/** Returns the approaches to a slot. To find those of every slot would take the cube of a chain's length. */
export const approachesOf = (node: SlotNode): Hop[][] =>
  (node.approaches ??= node.def.type.of ? approaches(node) : []);

/** Returns the approaches to a slot, but for those through the lens that leaves it by a hop. */
function approaches(node: SlotNode, leaving?: Hop): Hop[][] {
  return node.edges.flatMap(({ up, down }) => {
    const [hop, back] = up.to[0] === node ? [up, down] : [down, up];
    if (hop.to[0] !== node || back === leaving || !(hop.items || up.to[0].altered)) return [];
    const converts = hop.items?.compute.length && hop.from.length > 1; // a rename has no memory, and cannot fail
    const earlier = approaches(hop.from[0], hop);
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
    inputs[i] =
      node.hasIds && hop.lens.kind === "convert" ? strip(node.def.type, node.value) : node.value;
    untranslated ||= node.untranslated;
  }
  const outputs = run(inputs);
  for (let i = 0; i < to.length; i++) {
    const node = to[i];
    let tainted = false;
    if (untranslated) {
      // What could not be carried across returns as it was. So a write to a height does not replace a
      // width that the same convert could not translate.
      const returns = (input: State) => input.untranslated && input.crossing?.[0].from === to;
      const reads = readsOf(hop, i);
      if (reads[0] && reads.every(returns)) {
        Object.assign(node, reads[0].crossing![1][i]);
        continue;
      }
      tainted = from.some((n) => n.untranslated && (!returns(n) || reads.includes(n)));
    }
    let output = outputs[i];
    // A lens over items has checked each field that it computed.
    const failed = hop.items
      ? output === undefined
      : output !== null && !holds(node.def.type, output);
    if (failed) output = output instanceof FellBack ? output.value : null;
    node.value = (output as Value) ?? node.def.default ?? null;
    if (node.hasIds) node.value = derive(node.def.type, node.value);
    node.untranslated = tainted || failed;
    node.crossing = node.untranslated ? [hop, from.map(stateOf)] : undefined;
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
  const fallback = derive(def.type, def.default ?? null);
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
 * depth that nobody has measured. So the fold passes over that fill for as long as the lens gives the same default.
 */
function isIdle({ slot, def, initial, route, origin }: SlotNode): boolean {
  if (def.default === undefined || !equal(strip(def.type, initial), def.default)) return false;
  const first = slot - (slot % MAX_SLOTS);
  return route.some(({ to }) =>
    to.some((n) => n.slot < first && n.origin !== origin && n.initial === null),
  );
}

/** Returns the slots that lenses connect with one, in either direction. */
export function connectedSlots(
  nodes: ReadonlyMap<Slot, { marks: Set<Slot> }>,
  slot: Slot,
): Set<Slot> {
  const connected = new Set([slot]);
  for (const each of connected) for (const other of nodes.get(each)!.marks) connected.add(other);
  return connected;
}
