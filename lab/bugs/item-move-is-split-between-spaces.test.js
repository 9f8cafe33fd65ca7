// Promised: an item that two people move ends in one record, and an amendment repairs an item that was moved.
//
// A late move of an item follows its two records to another space as two edits, so neither holds.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

const inCentimetres = (divisor) => [
  `{convert: jobs.parts, from: [mm], to: {cm: number}, up: double(mm) / ${divisor}, down: int(cm * ${divisor})}`,
  `{extract: jobs.parts, into: parts, parent: job}`,
];

/** Ana gives a part to job b offline, and all the jobs then go to another space. It returns the parts as an old app reads them there. */
async function play({ meanwhile, afterwards }) {
  const w = await World.start([
    `{create: jobs, fields: {parts: {type: array, of: {id: string, mm: int}}}}`,
    inCentimetres("1.0"),
  ]);
  await w.post(1, [
    { op: "create", collection: "jobs", id: "a", set: { parts: [{ id: "p", mm: 200 }] } },
    { op: "create", collection: "jobs", id: "b" },
    { op: "create", collection: "jobs", id: "c" },
  ]);
  const ana = await w.device(2);
  await ana.off().s.parts.update("p", { job: "b" });
  await meanwhile?.(w);
  for (const job of "abc") await w.http(`records/jobs/${job}/move?version=2`, { to: "other:crew" });
  await w.settle();
  afterwards?.(w);
  const { records } = await w.http("records/jobs?version=1", undefined, { space: "other:crew" });
  return records.flatMap((job) => job.parts ?? []);
}

knownBug("an item that was moved twice is in one record of the new space", async () => {
  const parts = await play({
    meanwhile: (w) => w.post(2, { op: "update", collection: "parts", id: "p", set: { job: "c" } }),
  });
  assert.equal(parts.length, 1, `the parts are ${show(parts)}`);
});

knownBug("an amendment repairs an item whose move followed its records", async () => {
  const parts = await play({ afterwards: (w) => w.amend(2, inCentimetres("10.0")) });
  assert.equal(parts[0].mm, 200, `the parts are ${show(parts)}`);
});
