// A backup has a held edit that its author has retried. After the restore a rule refuses the first, and the retry is applied.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

story("an edit that has been retried is not listed as rejected again after a restore", async () => {
  const w = await World.start([`{create: jobs, fields: {size: int}}`]);
  const rule = (valid) => w.publishRules(1, { name: "size", collection: "jobs", valid });
  const kept = async () => (await w.http("rejections?version=1")).rejections;
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { size: 1 } });
  rule("1 / size > 0");
  const bo = await w.device(1);
  await bo.s.jobs.update("j", { size: 0 });
  await bo.sync();
  w.backup();
  await bo.db.rejected[0].retry();
  await bo.sync();
  rule("size >= 0");
  await w.until(async () => (await bo.sync(), bo.db.rejected.length === 0));

  bo.off();
  await w.restore();
  rule("size >= 0");
  await w.until(async () => (await w.list(1, "jobs"))[0].size === 0);
  await bo.sync();

  bo.off();
  await w.restore();
  rule("size > 0");
  await w.until(async () => (await kept())[0].code === "rule_refused");
  rule("size >= 0");
  await bo.sync();
  assert.deepEqual([bo.db.rejected.length, bo.s.jobs.get("j").size], [0, 0]);
});

story("a refused edit is held again on its device if the backup has it so", async () => {
  const w = await World.start([`{create: jobs, fields: {size: int}}`]);
  const size = { name: "size", collection: "jobs" };
  w.publishRules(1, { ...size, valid: "1 / size > 0" });
  const ana = await w.device(1);
  await ana.s.jobs.create({ size: 0 });
  await ana.sync();
  w.backup();
  w.publishRules(1, { ...size, valid: "size > 0" });
  await w.until(async () => (await ana.off().sync(), ana.db.rejected[0].code === "rule_refused"));
  await w.restore();
  await ana.sync();
  assert.equal(ana.db.rejected[0].code, "rule_undecided");
});
