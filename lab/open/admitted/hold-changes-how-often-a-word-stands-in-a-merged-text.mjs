// Written by a model. Three people change a merged text offline, with few words, in each of 300 fixed stories. Each is played on two jobs, and on the second a rule
// holds some of the edits until it is mended. The two texts end with different words. CONTROL=1 has no such rule.
import { CONTROL, create, fine, finish, must, show, sleep, start, until } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {notes: {type: string, merge: text}, risk: int}}"]),
  stories = Array.from({ length: 300 }, (_, i) => i);
let seed = 1;
const pick = (count) => (seed = (seed * 48271) % 2147483647) % count,
  WORDS = ["worn", "split", "fine", "loose"];
await n.edit(
  1,
  stories.flatMap((i) =>
    ["plain", "held"].map((twin) =>
      create("jobs", `${twin}-${i}`, { notes: "the seal leaks", risk: 1 }),
    ),
  ),
);
const devices = [await n.device("ana"), await n.device("bo"), await n.device("cy")];
if (!CONTROL)
  fine(
    await n.rules({
      version: 1,
      rules: [
        {
          name: "risk",
          collection: "jobs",
          on: "update",
          fields: ["risk"],
          allow: "100 / (after.risk > 1 ? after.risk * 0 : 1) > 0",
        },
      ],
    }),
  );
let risk = 1;
for (const device of devices)
  for (const i of stories)
    for (let turn = 0; turn < 2; turn++) {
      const words = device.s.jobs.get(`plain-${i}`).notes.split(" "),
        kind = pick(4);
      words.splice(pick(words.length), kind ? 1 : 0, ...(kind === 1 ? [] : [WORDS[pick(4)]]));
      await device.s.jobs.update(`plain-${i}`, { notes: words.join(" ") });
      await device.s.jobs.update(`held-${i}`, {
        notes: words.join(" "),
        ...(!pick(3) && { risk: ++risk }),
      });
    }
await n.settle();
must(CONTROL || (await n.rejections()).length, "nothing was held");
fine(await n.rules({ version: 1, rules: [] }));
must(
  await until(
    60_000,
    async () => (
      await n.settle(),
      await sleep(1000),
      devices.every((device) => !device.db.rejected.length)
    ),
  ),
  "the edits were not released",
);
const texts = Object.fromEntries((await n.records("jobs")).map((job) => [job.id, job.notes])),
  sorted = (id) => texts[id].split(" ").sort().join();
const differing = stories.filter((i) => sorted(`plain-${i}`) !== sorted(`held-${i}`)),
  [first] = differing;
const contested = new Set((await n.conflicts()).map((c) => c.id)),
  untold = differing.filter((i) => !contested.has(`held-${i}`));
for (const i of untold)
  console.log(i, show([texts[`plain-${i}`], texts[`held-${i}`], contested.has(`plain-${i}`)]));
finish(
  !differing.length,
  "the same words with a hold as without",
  differing.length
    ? `${differing.length} stories that differ, ${untold.length} with no conflict, such as ${show(texts[`plain-${first}`])} and ${show(texts[`held-${first}`])}`
    : "that",
);
