import { readdirSync, readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";
import { describe, expect, test } from "vitest";
import {
  BUDGET,
  compile,
  Failure,
  measure,
  type Node,
  Pattern,
  type Value,
} from "../src/expr/index.js";

const folder = new URL("../../../spec/vectors/expressions/", import.meta.url);
const read = (name: string) => readFileSync(new URL(name, folder), "utf8");

/** The vectors about the budget use all of it, which takes a while on a busy machine. */
const PATIENT = { timeout: 120_000 };

interface Vector {
  name: string;
  inputs: [name: string, type: string, value: Value][];
  value?: Value;
  fails?: true;
  tree: Node;
  steps: number;
}

describe.each(readdirSync(folder).filter((name) => name.endsWith(".json")))("%s", (name) => {
  test.for(JSON.parse(read(name)) as Vector[])("$name", PATIENT, (vector) => {
    const inputs = vector.inputs.map(([, , value]) => value);
    const evaluate = compile(vector.tree);
    if (vector.fails) expect(() => evaluate(inputs)).toThrow(Failure);
    else expect(evaluate(inputs)).toStrictEqual(vector.value);
    expect(measure(vector.tree, inputs).steps).toBe(vector.steps);
  });
});

test("malformed trees are refused", () => {
  const deep = '["not",'.repeat(201) + "true" + "]".repeat(201);
  const wide = `["list"${",0".repeat(10_000)}]`;
  for (const text of [...read("malformed.txt").trim().split("\n"), deep, wide]) {
    const tree = JSON.parse(text) as Node;
    expect(() => compile(tree), text.slice(0, 80)).toThrow(/^(expression|pattern):/);
  }
});

test("the budget ends a pattern that loops", PATIENT, () => {
  const loop = { source: "", names: [""], start: 0, code: [5, 0, 0], classes: [] };
  expect(measure(["matches", "", loop], []).steps).toBe(BUDGET + 1);
  expect(new Pattern(loop).match("")).toBeNull();
});

test("a value nested more than 128 deep is over budget", () => {
  let value: Value = null;
  for (let depth = 1; depth <= 129; depth++) {
    value = [value];
    expect(measure(["input", 0], [value]).steps).toBe(depth > 128 ? BUDGET + 1 : depth);
  }
});

test("the evaluator needs nothing else, and is under 11 KB", PATIENT, () => {
  const { outputFiles, metafile } = buildSync({
    entryPoints: [fileURLToPath(new URL("../src/expr/index.ts", import.meta.url))],
    bundle: true,
    minify: true,
    platform: "neutral",
    metafile: true,
    write: false,
  });
  expect(Object.keys(metafile.inputs).filter((path) => !path.includes("expr/"))).toEqual([]);
  expect(outputFiles[0].text).not.toMatch(/\b(eval|Function|Intl|WebAssembly)\b|ocale/);
  expect(gzipSync(outputFiles[0].contents).length).toBeLessThan(11_000);
});
