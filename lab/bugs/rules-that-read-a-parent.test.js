// A rule on a child's values reads its parent. So it judges a change to the parent too.
import assert from "node:assert";
import { story, World } from "./world.js";

const JOBS = "{create: jobs, fields: {most: int, visits: {type: list, of: {hours: int}}}}";
const WITHIN = { name: "within", collection: "jobs.visits", valid: "hours <= parent.most" };
const job = { collection: "jobs", id: "j" };

story("a parent cannot be changed so that its child is invalid", async () => {
  const w = await World.start([JOBS]);
  w.publishRules(1, WITHIN);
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

story(
  "a child that is older than the rule which it breaks does not freeze its parent",
  async () => {
    const w = await World.start([JOBS]);
    await w.post(1, { op: "create", ...job, set: { most: 10, visits: [{ hours: 50 }] } });
    w.publishRules(1, WITHIN);
    for (const op of [{ op: "update", set: { most: 20 } }, { op: "delete" }, { op: "restore" }])
      assert.equal((await w.post(1, { ...job, ...op })).reason, undefined);
  },
);

story("a change to a parent returns after a restore, ahead of the one to its child", async () => {
  const w = await World.start([JOBS]);
  w.publishRules(1, WITHIN);
  await w.post(1, { op: "create", ...job, set: { most: 100, visits: [{ hours: 50 }] } });
  const [ana, bo] = [await w.device(1), await w.device(1)];
  w.backup();
  await bo.s.jobs.update("j", (draft) => void (draft.visits[0].hours = 5));
  await w.settle();
  await ana.s.jobs.update("j", { most: 10 });
  await ana.sync();
  bo.off();
  await w.restore();
  await ana.sync();
  assert.equal((await w.get(1, "jobs", "j")).most, 100, "the child is invalid meanwhile");
  await bo.sync();
  await w.until(() => ana.db.rejected.length === 0);
  const { most, visits } = await w.get(1, "jobs", "j");
  assert.deepEqual([most, visits[0].hours], [10, 5]);
  assert.equal((await w.post(1, { op: "update", ...job, set: { most: 1 } })).code, "rule_refused");
});

story("a new child returns after a restore, ahead of the change to its parent", async () => {
  const w = await World.start([JOBS]);
  w.publishRules(1, WITHIN);
  await w.post(1, { op: "create", ...job, set: { most: 10 } });
  const [ana, bo] = [await w.device(1), await w.device(1)];
  w.backup();
  await bo.s.jobs.update("j", { most: 100 });
  await w.settle();
  await ana.s.jobs.update("j", { visits: [{ hours: 50 }] });
  await ana.s.jobs.update("j", (draft) => void (draft.visits[0].hours = 60));
  await ana.sync();
  bo.off();
  await w.restore();
  await w.settle();
  await w.until(() => ana.db.rejected.length === 0);
  assert.equal((await w.get(1, "jobs", "j")).visits[0].hours, 60);
});
