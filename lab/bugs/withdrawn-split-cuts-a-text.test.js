// Promised: a withdrawn version has no say in how later edits merge.
import assert from "node:assert";
import { story, World } from "./world.js";

story("a split that is rolled back merges no texts, on the server or on a device", async () => {
  const w = await World.start([
    "{create: jobs, fields: {address: string}}",
    '{split: jobs.address, into: [street, city], separator: ", ", rest: street}',
  ]);
  w.cli("migrate", "rollback", 2);
  await w.post(1, { op: "create", collection: "jobs", id: "j" });
  const [ana, bo] = [(await w.device(1)).off(), (await w.device(1)).off()];
  await ana.s.jobs.update("j", { address: "1 Elm, York" });
  await bo.s.jobs.update("j", { address: "The depot" });
  await w.settle();
  assert.equal(bo.s.jobs.get("j").address, "The depot");

  await bo.off().s.jobs.update("j", { address: "1 Elm, York" });
  const form = bo.s.jobs.get("j");
  await bo.s.jobs.update("j", { address: "2 Elm, York" });
  await bo.s.jobs.update(form, { address: "1 Elm, Hull" });
  assert.equal(bo.s.jobs.get("j").address, "1 Elm, Hull");
  await w.settle();
  assert.equal(bo.s.jobs.get("j").address, "1 Elm, Hull");
});
