// Promised (D43): an addition to a set stands against a removal that had not seen it, or is a conflict.
//
// Ana opens a form. Bo's tag reaches her tablet, but not the form, in which she adds the same tag. Bo removes his.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug(
  "a member that a form adds outlives a removal that had not seen it, or is a conflict",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {tags: {type: array, of: string, merge: set}}}`,
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { tags: [] } });
    const ana = await w.device(1);
    const bo = await w.device(1);
    await w.settle();
    const form = ana.s.jobs.get("j");
    await bo.s.jobs.update("j", { tags: ["urgent"] });
    await w.settle();
    ana.off();
    bo.off();
    await ana.s.jobs.update(form, { ...form, tags: ["urgent"] });
    await bo.s.jobs.update("j", { tags: [] });
    await w.settle();
    const { tags } = await w.get(1, "jobs", "j");
    const isTold = ana.db.conflicts.some(({ id }) => id === "j");
    assert.ok(tags.includes("urgent") || isTold, `the tags are [${tags}], with no conflict`);
  },
);
