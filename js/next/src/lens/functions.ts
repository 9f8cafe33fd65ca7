// The two functions of each kind of lens.

import { compile, type Node } from "../expr/index.js";
import type { EnumLens, Lens, TextLens, Value } from "./catalog.js";
import { SPACES, splitter } from "./text.js";

/**
 * One direction of a lens. Each input is null or of its slot's type.
 * It fails an output by giving undefined, or anything else that its slot cannot hold.
 */
export type LensFunction = (inputs: Value[]) => unknown[];

type Pair = [up: LensFunction, down: LensFunction];

/** An output that stands in for text which an enum does not list. It shows, and is marked. */
export class FellBack {
  constructor(readonly value: string) {}
}

export function functions(lens: Lens): Pair {
  if (lens.kind === "alter") return [(inputs) => inputs, ([v]) => [v ?? lens.older ?? null]];
  const builtIn = builtInFunctions(lens);
  if (!builtIn) return [convert(lens.up), convert(lens.down)];
  return [unlessAllNull(builtIn[0], lens.introduces), unlessAllNull(builtIn[1], lens.consumes)];
}

function allNull(values: Value[]): boolean {
  for (let i = 0; i < values.length; i++) if (values[i] !== null) return false;
  return true;
}

function unlessAllNull(run: LensFunction, outputs: unknown[]): LensFunction {
  const nulls = outputs.map(() => null);
  return (inputs) => (allNull(inputs) ? nulls : run(inputs));
}

function builtInFunctions(lens: Lens): Pair | undefined {
  switch (lens.kind) {
    case "split":
      return textFunctions(lens.text!, lens.introduces.length);
    case "merge":
      return textFunctions(lens.text!, lens.consumes.length).reverse() as Pair;
    case "enum":
      return enumFunctions(lens.enum!);
    case "wrap":
      return [cons, uncons];
    case "unwrap":
      return [uncons, cons];
    default:
      return undefined;
  }
}

function textFunctions(lens: TextLens, count: number): Pair {
  const { split, join } = splitter(lens, count);
  return [(inputs) => split(inputs[0] as string), (inputs) => [join(inputs as string[])]];
}

/** A null head leaves the tail as it is, so clearing the scalar and setting it loses no element. */
const cons: LensFunction = (inputs) => {
  const tail = (inputs[1] as Value[] | null) ?? [];
  return [inputs[0] === null ? tail : [inputs[0], ...tail]];
};

const uncons: LensFunction = ([array]) => [
  (array as Value[])[0] ?? null,
  (array as Value[]).slice(1),
];

function enumFunctions({ cases, loose, fallback }: EnumLens): Pair {
  const normal = loose ? loosen : (text: string) => text;
  const newer = new Map<string, string>();
  const older = new Map<Value, string>();
  for (const { value, spellings } of cases) {
    older.set(value, spellings[0]);
    for (const spelling of spellings.map(normal)) newer.set(spelling, newer.get(spelling) ?? value);
  }
  const unlisted = loose && fallback !== undefined ? new FellBack(fallback) : fallback;
  const up = (text: string) => newer.get(text) ?? newer.get(normal(text)) ?? unlisted;
  return [(inputs) => [up(inputs[0] as string)], (inputs) => [older.get(inputs[0])]];
}

/** Drops outer spaces and ASCII case. Unicode's case tables differ between runtimes. */
function loosen(text: string): string {
  let start = 0;
  let end = text.length;
  while (start < end && SPACES.includes(text[start])) start++;
  while (start < end && SPACES.includes(text[end - 1])) end--;
  text = text.slice(start, end);
  return /[^\0-\x7f]/.test(text) ? text.replace(/[A-Z]+/g, lower) : lower(text);
}

const lower = (ascii: string) => ascii.toLowerCase();

/**
 * Expressions compile when first used, inside the guard: one that is too new for this SDK makes its
 * field untranslated, and the rest of the record stays readable. When all inputs are null, only
 * those that test for null run, and their failure is no fault: there was nothing to translate.
 */
function convert(nodes: Node[] = []): LensFunction {
  const programs: ReturnType<typeof compile>[] = [];
  const tests = nodes.map(testsNull);
  return (inputs) => {
    const empty = allNull(inputs);
    const outputs = new Array<unknown>(nodes.length);
    for (let i = 0; i < nodes.length; i++) {
      try {
        outputs[i] = empty && !tests[i] ? null : (programs[i] ??= compile(nodes[i]))(inputs);
      } catch {
        outputs[i] = empty ? null : undefined;
      }
    }
    return outputs;
  };
}

function testsNull(node: Node): boolean {
  if (!Array.isArray(node)) return false;
  return node[0] === "isNull" || node[0] === "orElse" || node.some(testsNull);
}
