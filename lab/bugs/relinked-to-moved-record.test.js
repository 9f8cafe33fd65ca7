// Promised (docs/moves.md): a record moves with whatever has a reference to it that cascades, and late edits follow it.
//
// Ana, offline, finds that she filed a reading under the wrong job, and gives it to the right one. That job has
// moved meanwhile. Her edit is applied in the old space, so neither job has the reading, and nobody is told.
// If the readings were extracted from a list, the same edit would be rejected and kept.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug(
  "a reading that is given to a job which has moved reaches it, or its author is told",
  async () => {
    const w = await World.start([
      [
        `{create: jobs}`,
        `{create: readings, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
      ],
    ]);
    const ana = await w.device(1);
    for (const id of ["wrong", "right"]) await ana.s.jobs.create({ id });
    await ana.s.readings.create({ id: "r", job: "wrong" });
    await w.settle();
    await ana.off().s.readings.update("r", { job: "right" });
    await w.http("records/jobs/right/move?version=1", { to: "g:other" });
    await w.settle();
    const left = await w.get(1, "readings", "r");
    const told = ana.db.rejected.length + ana.db.conflicts.length;
    assert.ok(!left || told > 0, `the job has gone, and the old space has ${show(left)}`);
  },
);
