// Open bugs of edits that return after a restore. docs/known-issues.md describes them.
import assert from "node:assert/strict";
import { knownBug, World } from "./world.js";

const JOBS = "{create: jobs, fields: {title: string}}";
const job = (op, set) => ({ op, collection: "jobs", id: "j", set });

knownBug("an HTTP edit that a device has seen outlives a restore", /title is gone/, async () => {
  const w = await World.start([JOBS]);
  await w.post(1, job("create"));
  w.backup();
  await w.post(1, job("update", { title: "Pump" }));
  const ana = await w.device(1);
  await w.restore();
  await ana.sync();
  assert.equal(ana.s.jobs.get("j").title, "Pump", "the title is gone");
});
