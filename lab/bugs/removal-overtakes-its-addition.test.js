// Promised (docs/migrations.md): with `merge: set`, a member that somebody has seen and removed stays removed.
//
// Bo adds a tag, and never gets the verdict. Ana sees the tag, and removes it offline. A restore loses the addition.
// Her removal then comes first and finds nothing, and his device sends the addition again by itself.
import assert from "node:assert";
import { memory } from "../../js/client/dist/storage/memory.js";
import { knownBug, show, World } from "./world.js";

knownBug("after a restore, a removal holds although its addition comes again later", async () => {
  const w = await World.start([
    `{create: jobs, fields: {tags: {type: array, of: string, merge: set}}}`,
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { tags: [] } });
  w.backup();
  const [ana, bo] = [await w.device(1), await w.device(1)];
  await bo.off().s.jobs.update("j", { tags: ["gas"] });
  const unanswered = memory();
  const [from, to] = [await bo.options.storage.open(), await unanswered.open()];
  await to.commit(0, (await from.load()).rows);
  await Promise.all([from.close(), to.close()]);
  await w.settle();
  await ana.off().s.jobs.update("j", { tags: [] });
  bo.off().options.storage = unanswered;
  await w.restore();
  await w.settle();
  const [{ tags }, conflicts] = [await w.get(1, "jobs", "j"), await w.conflicts(1)];
  assert.ok(!tags?.length || conflicts.length > 0, `the tags are ${show(tags)}, with no conflict`);
});
