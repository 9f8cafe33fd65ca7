// An ordinary edit should not be rejected. Two people, both offline, remove the same item of a list, and one of
// them writes notes in the same save. They agree about the item, but the whole second edit is rejected.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("to remove an item that a colleague has removed does not reject the edit", async () => {
  const w = await World.start([
    `{create: jobs, fields: {notes: string, tags: {type: list, of: string}}}`,
  ]);
  const [ana, bo] = [await w.device(1), await w.device(1)];
  await ana.s.jobs.create({ id: "j", tags: ["urgent"] });
  await w.settle();
  await bo.off().s.jobs.update("j", { tags: [], notes: "Gas smell" });
  await ana.s.jobs.update("j", { tags: [] });
  await w.settle();
  const got = await w.get(1, "jobs", "j");
  assert.ok(
    got.notes === "Gas smell",
    `the job is ${show(got)}, and Bo has ${show(bo.db.rejected.map((edit) => edit.code))}`,
  );
});
