// Promised (docs/erasure.md, docs/moves.md): an erasure takes the named record, and a move of a record that has a parent is refused.
//
// Each takes a record that the same version shows in another collection.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an erasure leaves alone a record on the other side of a partition", async () => {
  const w = await World.start([
    `{create: jobs, fields: {kind: string}}`,
    `{partition: jobs, into: repairs, where: 'kind == "repair"'}`,
  ]);
  await w.post(2, { op: "create", collection: "jobs", id: "7", set: { kind: "survey" } });
  const answer = await w.http("records/repairs/7/erase?version=2", {});
  assert.ok(await w.get(2, "jobs", "7"), `the job is gone, and the answer was ${show(answer)}`);
});

knownBug("a move of a part leaves its whole where it is", async () => {
  const w = await World.start([
    `{create: jobs, fields: {title: string, cost: int}}`,
    `{extract: jobs, fields: [cost], into: bills, parent: job_id}`,
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "7", set: { cost: 90 } });
  const answer = await w.http("records/bills/7/move?version=2", { to: "other:crew" });
  assert.ok(await w.get(2, "jobs", "7"), `the job is gone, and the answer was ${show(answer)}`);
});
