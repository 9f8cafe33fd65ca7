import { forms, type Site } from "./forms.js";
import { call, functions } from "./functions.js";
import { toText } from "./numbers.js";
import { Pattern, type PatternCode } from "./pattern.js";
import {
  BUDGET,
  type Evaluator,
  isMap,
  MISSING,
  need,
  Run,
  settle,
  type Value,
  WRONG_TYPE,
} from "./run.js";
import { Instant } from "./timestamp.js";

/** Numbers the set of operations that this module runs. A later level only adds to it. */
export const LEVEL = 1;

/** A checked expression: a constant, or the name of an operation and then its arguments. */
export type Node = boolean | number | string | PatternCode | readonly [string, ...Node[]];

const MAX_NODES = 10_000;
const MAX_TREE_DEPTH = 200;

/**
 * Checks a tree and prepares it to run. It throws if the tree is malformed or of a later level.
 * The function it returns leaves its inputs unchanged, and throws a `Failure` if there is no value.
 */
export function compile(tree: Node): (inputs: readonly Value[]) => Value {
  const root = compileRoot(tree);
  return (inputs) => root(new Run(inputs)) as Value;
}

/** Runs a tree once. Returns its value or `Failure`, and its steps: `BUDGET + 1` if too many. */
export const measure = (tree: Node, inputs: readonly Value[]) => metered(tree)(inputs, BUDGET);

/** Prepares a tree to be measured many times, each with a budget that may be smaller. */
export function metered(tree: Node) {
  const root = compileRoot(tree);
  return (inputs: readonly Value[], budget: number): { result: unknown; steps: number } => {
    const run = new Run(inputs);
    const start = (run.left = Math.min(budget, BUDGET));
    const result = run.attempt(root);
    return { result, steps: start - Math.max(run.left, -1) };
  };
}

function compileRoot(tree: Node): Evaluator {
  const root = new Compiler().compile(tree, 0, 0);
  return (run) => toJson(run.weigh(root(run)));
}

function toJson(value: unknown): unknown {
  if (typeof value === "number") return value + 0; // never -0
  if (typeof value === "bigint" || value instanceof Instant) return toText(value);
  if (Array.isArray(value)) return value.map(toJson);
  if (isMap(value)) {
    return Object.fromEntries(Object.entries(value).map(([key, item]) => [key, toJson(item)]));
  }
  need(!(value instanceof Pattern), WRONG_TYPE);
  return value;
}

function check(ok: unknown, problem: string): asserts ok {
  if (!ok) throw new Error(`expression: ${problem}`);
}

/** Counts nodes, to bound the tree and to price the body of each loop. */
class Compiler {
  private nodes = 0;

  /** Compiles a node that has `depth` operations around it and sees `scope` locals. */
  compile(node: unknown, depth: number, scope: number): Evaluator {
    check(++this.nodes <= MAX_NODES && depth <= MAX_TREE_DEPTH, "too large");
    if (!Array.isArray(node)) return constant(node);
    const [op, ...args] = node as unknown[];
    check(typeof op === "string", "an operation has no name");
    if (op === "input" || op === "local") return reference(op, args, scope);
    if (Object.hasOwn(forms, op)) {
      const [least, most, build, binds] = forms[op]!;
      check(args.length >= least && args.length <= most, `wrong arguments for ${op}`);
      return build(this.site(args, depth, scope, binds));
    }
    check(Object.hasOwn(functions, op), `${op} is not an operation of level ${LEVEL}`);
    const [least, most, body] = functions[op]!;
    check(args.length >= least && args.length <= most, `wrong arguments for ${op}`);
    return call(body, this.site(args, depth, scope).args);
  }

  /** Compiles arguments. If the operation binds, those after the first see one more local. */
  private site(nodes: unknown[], depth: number, scope: number, binds = false): Site {
    let bodyNodes = 0;
    const args = nodes.map((node, i) => {
      const before = this.nodes;
      const arg = this.compile(node, depth + 1, binds && i > 0 ? scope + 1 : scope);
      if (i > 0) bodyNodes += this.nodes - before;
      return arg;
    });
    return { args, scope, bodyNodes };
  }
}

function constant(node: unknown): Evaluator {
  const isScalar = typeof node === "boolean" || typeof node === "string" || Number.isFinite(node);
  const value = isScalar ? node : new Pattern(node as PatternCode);
  return () => value;
}

function reference(op: "input" | "local", args: unknown[], scope: number): Evaluator {
  const index = args[0] as number;
  const limit = op === "local" ? scope : MAX_NODES;
  check(args.length === 1 && Number.isInteger(index) && index >= 0 && index < limit, "bad index");
  if (op === "local") return (run) => settle(run.locals[index]);
  return (run) => {
    need(index < run.inputs.length, MISSING);
    return settle(run.inputs[index] ?? null);
  };
}
