// Promised: an edit is never corrupted, unless its author is told.
//
// A sum is 10, and no rule limits it. While Ana is offline she mistypes 500, in an edit that is rejected for another of its ops,
// and corrects it to 12. An app that books 490 in and 488 out makes the same calls, and is promised -478 with no conflict (D43, P12).
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug("a correction of a figure that no rule refuses does not subtract unnoticed", async () => {
  const w = await World.start([`{create: jobs, fields: {used: {type: int, merge: sum}}}`]);
  const create = (id) => ({ op: "create", collection: "jobs", id, set: { used: 10 } });
  await w.post(1, [create("j"), create("gone")]);
  const ana = (await w.device(1)).off();
  await w.post(1, { op: "delete", collection: "jobs", id: "gone" });
  await ana.db.transact(SPACE, ({ jobs }) => {
    jobs.update("gone", { used: 11 });
    jobs.update("j", { used: 500 });
  });
  await ana.s.jobs.update("j", { used: 12 });
  await ana.sync();
  const [{ used }, conflicts] = [await w.get(1, "jobs", "j"), await w.conflicts(1)];
  const isTold = conflicts.some(({ lost }) => lost.value === 12);
  assert.ok(used === 12 || isTold, `got ${show({ used, conflicts: conflicts.length })}`);
});
