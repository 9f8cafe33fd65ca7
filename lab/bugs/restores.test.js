// A restore changes nothing. The same random histories are played in two clusters, of which one is restored once or twice on the way.
// Once every device is back, each space must read alike in both, unless somebody is told of a new conflict.
// FIRST_SEED and HISTORIES choose other histories, and MIX has all of them be of one of the mixes.
import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { MIXES } from "./restores/histories.js";
import { judge } from "./restores/judge.js";
import { COURSES, Play } from "./restores/play.js";
import { story } from "./world.js";

/** So many histories with consecutive seeds share a batch, whose number chooses its mix and its course. */
const BATCH = 25;
const { FIRST_SEED, HISTORIES, MIX } = process.env;
const range = (first, count) => Array.from({ length: count }, (_, i) => first + i);
const seeds = HISTORIES ? range(Number(FIRST_SEED ?? 0), Number(HISTORIES)) : range(0, 3 * BATCH);
assert.ok(seeds.length > 0 && seeds.every(Number.isSafeInteger), "the seeds must be whole numbers");
assert.ok(!MIX || MIX in MIXES, `MIX must be one of ${Object.keys(MIXES)}`);

/** Writes down all that is known of a history and its twin, with both clusters' logs, and returns the file's name. */
async function keepEvidence(plays, i) {
  const evidence = [];
  for (const { world, histories, isRestored, course, absent } of plays) {
    const { space } = histories[i];
    const log = await world.http("log?bases=true&limit=1000", undefined, { space });
    const conflicts = await world.http("conflicts?version=2", undefined, { space });
    evidence.push({ isRestored, course, absent, ...histories[i], ...conflicts, log });
  }
  const file = join(tmpdir(), `shapeshift-restores-${evidence[0].seed}.json`);
  fs.writeFileSync(file, JSON.stringify(evidence, null, 1));
  return file;
}

for (const number of new Set(seeds.map((seed) => Math.floor(seed / BATCH)))) {
  const own = seeds.filter((seed) => Math.floor(seed / BATCH) === number);
  const name = MIX ?? Object.keys(MIXES)[number % Object.keys(MIXES).length];
  const batch = { number, seeds: own, mix: MIXES[name], course: COURSES[number % COURSES.length] };

  story(
    `a restore changes nothing from seed ${own[0]}, in ${name}, if ${batch.course}`,
    async (t) => {
      const plays = [new Play(batch, true), new Play(batch, false)];
      await Promise.all(plays.map((play) => play.run()));
      const [counts, complaints] = [{}, []];
      for (const [i, history] of plays[0].histories.entries()) {
        const { outcome, complaint } = judge(history, plays[1].histories[i], plays[0].absent);
        counts[outcome] = (counts[outcome] ?? 0) + 1;
        if (complaint)
          complaints.push(`seed ${history.seed}: ${complaint} (${await keepEvidence(plays, i)})`);
      }
      t.diagnostic(JSON.stringify(counts));
      assert.deepEqual(complaints, []);
      assert.ok((counts.unlike ?? 0) <= 1 + own.length / 10, "too few histories could be compared");
    },
  );
}
