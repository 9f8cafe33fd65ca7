// Promised: an amendment repairs an item that was moved.
//
// If a late move of an item finds its two records in different spaces, neither space can restate it.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

const inCentimetres = (divisor) => [
  `{convert: jobs.parts, from: [mm], to: {cm: number}, up: double(mm) / ${divisor}, down: int(cm * ${divisor})}`,
  `{extract: jobs.parts, into: parts, parent: job}`,
];

knownBug("an amendment repairs an item whose move took it to another space", async () => {
  const w = await World.start([
    `{create: jobs, fields: {parts: {type: array, of: {id: string, mm: int}}}}`,
    inCentimetres("1.0"),
  ]);
  await w.post(1, [
    { op: "create", collection: "jobs", id: "a", set: { parts: [{ id: "p", mm: 200 }] } },
    { op: "create", collection: "jobs", id: "b" },
  ]);
  const ana = await w.device(2);
  await ana.off().s.parts.update("p", { job: "b" });
  await w.http("records/jobs/b/move?version=2", { to: "other:crew" });
  await w.settle();
  w.amend(2, inCentimetres("10.0"));
  const { records } = await w.http("records/jobs?version=1", undefined, { space: "other:crew" });
  assert.equal(records[0].parts[0].mm, 200, `the jobs are ${show(records)}`);
});
