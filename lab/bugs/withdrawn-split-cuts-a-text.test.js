// Promised: a withdrawn version has no say in how later edits merge.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("a split that is rolled back merges no texts", /nobody wrote/, async () => {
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
  const { address } = bo.s.jobs.get("j");
  assert.equal(address, "The depot", `nobody wrote "${address}"`);
});
