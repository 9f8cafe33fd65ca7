// Runs what the Go evaluator ran, and wants the same values, failures and step counts.
// EXPR_CASES raises the number of evaluations, and EXPR_SEED gives other ones.
import { deepStrictEqual, throws } from "node:assert";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { expect, test } from "vitest";
import {
  compile,
  Failure,
  measure,
  type Node,
  Pattern,
  type PatternCode,
  validTimestamp,
  type Value,
} from "../src/expr/index.js";

const CASES = Math.max(Number(process.env.EXPR_CASES ?? 0), 25_000);
const SEED = process.env.EXPR_SEED ?? "1";
const TIMEOUT_MS = 300_000 + CASES;

interface ExpressionLine {
  /** Absent for a damaged tree. */
  source?: string;
  tree: Node;
  malformed?: true;
  runs: { inputs: Value[]; value: Value; fails: boolean; steps: number }[];
}

interface PatternLine {
  pattern: PatternCode;
  texts: { text: string; match: number[] | null; find: number[] | null; timestamp: boolean }[];
}

const seen = { wellTyped: 0, values: 0, damaged: 0, malformed: 0, texts: 0, matches: 0 };

function checkExpression({ source, tree, malformed, runs }: ExpressionLine): void {
  if (malformed) {
    throws(() => compile(tree), /^Error: (expression|pattern):/, JSON.stringify(tree));
    seen.malformed++;
    return;
  }
  for (const run of runs) {
    const { result, steps } = measure(tree, run.inputs);
    const fails = result instanceof Failure;
    const expression = source ?? tree;
    const got = { inputs: run.inputs, value: fails ? null : result, fails, steps };
    deepStrictEqual({ expression, ...got }, { expression, ...run });
    seen[source ? "wellTyped" : "damaged"]++;
    if (source && !fails) seen.values++;
  }
}

function checkPattern({ pattern: code, texts }: PatternLine): void {
  const pattern = new Pattern(code);
  for (const want of texts) {
    const { text } = want;
    const inBytes = (offsets: number[] | null) =>
      offsets && offsets.map((at) => (at < 0 ? at : Buffer.byteLength(text.slice(0, at))));
    const match = inBytes(pattern.match(text));
    const find = inBytes(pattern.find(text));
    const got = { text, match, find, timestamp: validTimestamp(text) };
    deepStrictEqual({ source: code.source, ...got }, { source: code.source, ...want });
    seen.texts++;
    if (find) seen.matches++;
  }
}

test("TypeScript agrees with Go on random expressions", { timeout: TIMEOUT_MS }, async () => {
  const go = spawn(
    "go",
    ["run", "./model/expr/internal/cases", `-count=${CASES}`, `-seed=${SEED}`],
    {
      cwd: fileURLToPath(new URL("../../..", import.meta.url)),
      stdio: ["ignore", "pipe", "inherit"],
    },
  );
  const closed = once(go, "close");
  try {
    for await (const text of createInterface({ input: go.stdout })) {
      const line = JSON.parse(text) as ExpressionLine | PatternLine;
      if ("pattern" in line) checkPattern(line);
      else checkExpression(line);
    }
  } finally {
    go.stdout.destroy();
  }
  expect(await closed).toEqual([0, null]);
  expect(seen.wellTyped).toBeGreaterThanOrEqual(CASES);
  // Agreeing only on failures would prove little.
  expect(seen.values).toBeGreaterThan(CASES / 2);
  if (process.env.EXPR_CASES) console.log(seen);
});
