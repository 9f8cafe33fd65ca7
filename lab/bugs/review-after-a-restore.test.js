// Promised (docs/shipping-migrations.md): a review errs towards too many edits. That holds for one that returns after a restore.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

const metres = (by) => `{convert: jobs.cm, to: {m: number}, up: cm / ${by}.0, down: m * ${by}.0}`;
const create = (id) => ({ op: "create", collection: "jobs", id, set: { cm: 120 } });

story("a review lists a misled edit that returns after the amendment", async () => {
  const w = await World.start(["{create: jobs, fields: {cm: number}}", metres(10)]);
  await w.post(1, create("j"));
  w.backup();
  await w.post(1, create("k"));
  const ana = await w.device(2);
  await ana.s.jobs.update("j", { m: 13 });
  await ana.sync();
  ana.off();
  await w.restore();
  w.amend(2, metres(100));
  await ana.sync();
  assert.match(w.cli("migrate", "review", 2), /\b1 edit to review/);
});
