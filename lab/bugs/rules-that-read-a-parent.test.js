// A rule on a child's values reads its parent. So it judges a change to the parent too.
import assert from "node:assert";
import { story, World } from "./world.js";

story("a parent cannot be changed so that its child is invalid", async () => {
  const w = await World.start([
    "{create: jobs, fields: {most: int, visits: {type: list, of: {hours: int}}}}",
  ]);
  w.publishRules(1, { name: "within", collection: "jobs.visits", valid: "hours <= parent.most" });
  const job = { collection: "jobs", id: "j" };
  await w.post(1, { op: "create", ...job, set: { most: 100, visits: [{ hours: 50 }] } });
  const { reason } = await w.post(1, { op: "update", ...job, set: { most: 1 } });
  const { most, visits } = await w.get(1, "jobs", "j");
  assert.ok(visits[0].hours <= most, `the limit is ${most}, below the visit's hours`);
  assert.match(reason, /^rule within refuses the change to the parent of jobs.visits/);

  const ana = await w.device(1);
  await ana.s.jobs.update("j", (draft) => void (draft.most = draft.visits[0].hours = 2));
  await ana.sync();
  assert.equal((await w.get(1, "jobs", "j")).most, 2, "one edit may lower both");
});
