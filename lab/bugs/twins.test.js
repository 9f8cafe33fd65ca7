// A story must end with the same values whether or not its edits come late or come again. If it does not, somebody must be told.
// This needs no model of a merge: it plays each story twice on a real node. SEED and STORIES choose others, and more of them.
import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { DISTURBANCES, each } from "./twins/disturbances.js";
import { breachesOf } from "./twins/law.js";
import { Play, SUBJECTS } from "./twins/play.js";
import { fc, SCHEMAS, stories, storiesOf } from "./twins/stories.js";
import { startGoHost } from "./twins/users.js";
import { show, story, World } from "./world.js";

const STORIES = Number(process.env.STORIES ?? 10);
/** How long a story that breaks the law is shrunk. */
const SHRINK_MS = Number(process.env.SHRINK_MS ?? 60_000);
/** How many stories are played side by side, and so share a restore or a change of the rules. */
const BATCH = 20;
let seeds = Number(process.env.SEED ?? 1) * 1e6;

/** Plays each story without the disturbance and with it, and returns its two ends. */
async function playTwice(w, disturb, batch) {
  const ends = [];
  for (const isOn of [false, true]) {
    const all = batch.map((one) => new Play(w, one));
    await disturb(w, all, isOn);
    ends.push(await each(all, (play) => play.take(play.story.after).then(() => play.end())));
  }
  return batch.map((_, i) => [ends[0][i], ends[1][i]]);
}

/** A story may not break the law again, since its ids and positions are random. So this keeps all that it did, and returns the file's name. */
function keepEvidence(evidence) {
  const file = join(fs.mkdtempSync(join(tmpdir(), "shapeshift-twins-")), "evidence.json");
  fs.writeFileSync(file, JSON.stringify(evidence, null, 2));
  return file;
}

for (const [kind, versions] of Object.entries(SCHEMAS))
  for (const [name, disturb] of Object.entries(DISTURBANCES))
    for (let first = 0; first < STORIES; first += BATCH) {
      const seed = seeds++;
      if (!disturb) continue;
      story(`${kind}: stories end alike despite ${name}, from number ${first}`, async (t) => {
        const w = await World.start(versions, { auth: true });
        const tokens = (grant) => SUBJECTS.map((user) => w.token(user, grant, "*"));
        Object.assign(w, {
          kind,
          writers: tokens("--write"),
          readers: tokens("--read"),
          goHost: startGoHost(w),
        });
        t.after(() => w.goHost.close());
        const numRuns = Math.min(BATCH, STORIES - first);
        const batch = fc.sample(stories, { seed, numRuns, unbiased: true });
        const ends = await playTwice(w, disturb, batch);
        const breaches = ends.map((pair) => breachesOf(pair).join("; "));
        for (const [i, breach] of breaches.entries()) {
          if (!breach) continue;
          const [plain, disturbed] = ends[i];
          const file = keepEvidence({ breach, kind, seed, story: batch[i], plain, disturbed });
          t.diagnostic(`${breach} in ${show(batch[i])}. Both ends and their logs are in ${file}`);
        }
        const broken = breaches.findIndex(Boolean);
        if (broken < 0) return;
        const holds = fc.asyncProperty(storiesOf(), async (one) =>
          assert.deepEqual(breachesOf((await playTwice(w, disturb, [one]))[0]), []),
        );
        if (SHRINK_MS > 0)
          await fc.assert(holds, {
            examples: [[batch[broken]]],
            numRuns: 1,
            interruptAfterTimeLimit: SHRINK_MS,
          });
        assert.fail(breaches[broken]);
      });
    }
