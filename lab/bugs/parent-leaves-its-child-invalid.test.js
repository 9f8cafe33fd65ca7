// A rule on a child's values reads its parent. A change to the parent is not judged by it.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("a parent cannot be changed so that its child is invalid", /^the limit/, async () => {
  const w = await World.start([
    "{create: jobs, fields: {most: int, visits: {type: list, of: {hours: int}}}}",
  ]);
  w.publishRules(1, { name: "within", collection: "jobs.visits", valid: "hours <= parent.most" });
  const job = { collection: "jobs", id: "j" };
  await w.post(1, { op: "create", ...job, set: { most: 100, visits: [{ hours: 50 }] } });
  await w.post(1, { op: "update", ...job, set: { most: 1 } });
  const { most, visits } = await w.get(1, "jobs", "j");
  assert.ok(visits[0].hours <= most, `the limit is ${most}, below the visit's hours`);
});
