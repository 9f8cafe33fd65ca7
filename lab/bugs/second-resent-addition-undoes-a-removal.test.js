// Promised (docs/migrations.md): with `merge: set`, a member that somebody has seen and removed stays removed.
//
// Bo adds two tags in two edits, and Ana removes both offline. A restore loses his edits, and he sends them again after hers.
// Both tags come back. The conflicts tell only of the first, and to keep her side leaves the second.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("after a restore, each addition that comes after its removal is told of", async () => {
  const w = await World.start([
    `{create: jobs, fields: {tags: {type: array, of: string, merge: set}}}`,
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { tags: [] } });
  w.backup();
  const [ana, bo] = [await w.device(1), await w.device(1)];
  await bo.s.jobs.update("j", { tags: ["gas"] });
  await bo.s.jobs.update("j", { tags: ["gas", "wet"] });
  await w.settle();
  await ana.off().s.jobs.update("j", { tags: [] });
  await w.restore();
  await w.settle();
  await bo.db.resend();
  await w.settle();
  const [{ tags }, conflicts] = [await w.get(1, "jobs", "j"), await w.conflicts(1)];
  const untold = tags.filter((tag) => conflicts.every(({ lost }) => lost.set.tags.includes(tag)));
  assert.deepEqual(untold, [], `${show(untold)} is back, and no conflict tells of it`);
});
