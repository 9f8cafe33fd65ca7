// TypeScript gives the answers that the vectors state, and the same answers as Go on random
// histories. LENS_FUZZ_EDITS and LENS_FUZZ_SEED make the second test longer, or different.

import { isDeepStrictEqual } from "node:util";
import { describe, expect, test, type TestContext } from "vitest";
import { Player, randomScripts, vectors, type Script } from "./lens-scripts.js";

const EDITS = Number(process.env.LENS_FUZZ_EDITS ?? 1_500);
const SEED = Number(process.env.LENS_FUZZ_SEED ?? 1);
/** A longer run is made of rounds, each with its own limit, so that a round which fails or stalls is named. */
const ROUND_EDITS = 1_500;
/** It counts the processor's time in both languages, since a busy machine can make a round several times as long. */
const WORK_LIMIT_MS = 315_000;
const STALL_LIMIT_MS = 1_800_000;

function play({ name, steps }: Script): void {
  const player = new Player();
  steps.forEach((step, i) => {
    const got = player.play(step);
    if (isDeepStrictEqual(got, step.want)) return;
    expect.fail(`${name}, step ${i + 1}: got ${JSON.stringify(got)} for ${JSON.stringify(step)}`);
  });
}

describe("vectors", () => {
  const all = vectors();
  for (const script of all) test(script.name, () => play(script));

  test("a member is taken back over HTTP, with a cursor from before a colleague added it too", () => {
    const { name, steps } = all.find(({ name }) => name.includes("that two people have added"))!;
    play({ name, steps: steps.map((s) => (s.author === "office" ? { ...s, launch: 0 } : s)) });
  });

  test("a clash is told though the last two writes were its author's own, from two tabs", () => {
    const { name, steps } = structuredClone(all.find((s) => s.name.includes("the third clashes"))!);
    const [first, , last] = steps.filter(({ author }) => author === "ana");
    first.launch = 2;
    last.ops[0].follows = [[2, first.position, true]];
    play({ name, steps });
  });
});

for (let skip = 0; skip < EDITS; skip += ROUND_EDITS) {
  const name = `agrees with Go on random histories, from edit ${skip}`;
  const edits = Math.min(ROUND_EDITS, EDITS - skip);
  test(name, { timeout: STALL_LIMIT_MS }, (context) => playRound(skip, edits, context));
}

async function playRound(skip: number, edits: number, { annotate }: TestContext) {
  const counts: Record<string, number> = {};
  const began = process.cpuUsage();
  let [goMs, workMs] = [0, 0];
  for await (const script of randomScripts(skip + edits, SEED, skip)) {
    play(script);
    const { user, system } = process.cpuUsage(began);
    goMs = script.workMs ?? goMs;
    workMs = goMs + (user + system) / 1000;
    expect(workMs, `ms of work through ${script.name}`).toBeLessThan(WORK_LIMIT_MS);
    for (const step of script.name === "texts" ? [] : script.steps) {
      const empty = ["{}", "[]", "null"].includes(JSON.stringify(step.want));
      const outcome = step.do === "edit" ? `edit: ${step.want}` : step.do + (empty ? ": none" : "");
      counts[outcome] = (counts[outcome] ?? 0) + 1;
    }
  }
  await annotate(JSON.stringify({ ...counts, workMs, goMs }));
  expect(goMs).toBeGreaterThan(0);
  // Agreeing on nothing but rejections and empty answers would prove little.
  expect(counts["edit: applied"]).toBeGreaterThan(edits / 2);
  const rejections = ["edit: invalid", "edit: record_missing", "edit: record_deleted"];
  expect(Object.keys(counts)).toEqual(
    expect.arrayContaining(["reads", "flags", "conflicts", "compares", ...rejections]),
  );
}
