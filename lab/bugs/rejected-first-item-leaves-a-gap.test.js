// Promised: the side of a wrap that has one value sees the first item.
import assert from "node:assert";
import { story, World } from "./world.js";

story("an item that follows a rejected one becomes the first", async () => {
  const w = await World.start([
    "{create: jobs, fields: {lead: string}}",
    "{wrap: jobs.lead, into: crew}",
  ]);
  const ana = (await w.device(2)).off();
  await ana.s.jobs.create({ id: "j" });
  await ana.doomed(({ jobs }) => jobs.update("j", { crew: ["Al"] }));
  await ana.s.jobs.update("j", { crew: ["Al", "Bo"] });
  await ana.sync();
  assert.deepEqual(ana.s.jobs.get("j").crew, ["Bo"]);
  assert.equal((await w.get(1, "jobs", "j")).lead, "Bo", "the old app reads null");
});
