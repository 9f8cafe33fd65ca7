// Promised (docs/sdk.md): a correction of a rejected figure is a conflict, and one that puts the figure back leaves the sum as it was.
//
// A sum is 10. While Ana is offline she mistypes 500, in an edit that is rejected, and corrects it. A restore then loses the
// correction, and she sends it again.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

for (const figure of [12, 10])
  knownBug(`a correction to ${figure} that is sent again does not subtract unnoticed`, async () => {
    const w = await World.start([`{create: jobs, fields: {used: {type: int, merge: sum}}}`]);
    const create = (id) => ({ op: "create", collection: "jobs", id, set: { used: 10 } });
    await w.post(1, [create("j"), create("gone")]);
    const ana = (await w.device(1)).off();
    await w.post(1, { op: "delete", collection: "jobs", id: "gone" });
    w.backup();
    await ana.db.transact(SPACE, ({ jobs }) => {
      jobs.update("gone", { used: 11 });
      jobs.update("j", { used: 500 });
    });
    await ana.s.jobs.update("j", { used: figure });
    await ana.sync();
    await w.restore();
    await ana.sync();
    await ana.db.resend();
    await ana.sync();
    const [{ used }, conflicts] = [await w.get(1, "jobs", "j"), await w.conflicts(1)];
    const isTold = conflicts.some(({ lost }) => lost.value === figure);
    assert.ok(used === figure || isTold, `got ${show({ used, conflicts: conflicts.length })}`);
  });
