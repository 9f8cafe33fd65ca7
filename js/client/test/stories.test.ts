// The SDK reads what Go reads, in every story and on random histories. STORY_EDITS and STORY_SEED make those longer, or different.

import { describe, expect, test } from "vitest";
import { Player } from "./support/player.js";
import { scripts } from "./support/scripts.js";

const { STORY_EDITS = 1500, STORY_SEED = 1 } = process.env;

function play({ steps }, skips = () => false) {
  const player = new Player();
  steps.forEach((step, i) => {
    if (!player.asks(step)) return player.follow(step);
    if (skips(step, player)) return;
    const { want, ...question } = step;
    expect(player.answer(step), `step ${i + 1}: ${JSON.stringify(question)}`).toEqual(want);
  });
}

describe("stories", () => {
  for (const script of scripts()) test(script.name, () => play(script));
});

describe("random histories", () => {
  // If the two sides give a row different ids, Go describes no values, and the SDK finds the row by its hidden id.
  const skips = (step, player) => step.do === "compares" && player.disputesRow(step.version);
  for (const script of scripts(`-edits=${STORY_EDITS}`, `-seed=${STORY_SEED}`))
    test(script.name, () => play(script, skips));
});
