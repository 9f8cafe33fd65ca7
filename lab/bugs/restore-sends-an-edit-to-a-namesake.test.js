// Promised (docs/moves.md): a late edit follows its record, and never reaches another that has the id.
//
// A job moves away, and a second takes its id. A restore makes a device forget which of the two its pending edit was for.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

const JOBS = `{create: jobs, fields: {name: string, note: string}}`;
const create = (name) => ({ op: "create", collection: "jobs", id: "j", set: { name } });

async function replace(w) {
  const { left } = await w.http("records/jobs/j/move?version=1", { to: "g:other" });
  await w.post(1, create("second"), { seen: left });
}

knownBug("after a restore, an edit follows a record that had moved before the backup", async () => {
  const w = await World.start([JOBS]);
  await w.post(1, create("first"));
  const ana = await w.device(1);
  await ana.off().s.jobs.update("j", { note: "for the first" });
  await replace(w);
  w.backup();
  await w.restore();
  await ana.sync();
  const job = await w.get(1, "jobs", "j");
  assert.equal(job.note, null, `${show(job)}, with ${(await w.conflicts(1)).length} conflicts`);
});

knownBug(
  "after a restore, an edit to a record that is lost does not reach its namesake",
  async () => {
    const w = await World.start([JOBS]);
    await w.post(1, create("first"));
    w.backup();
    await replace(w);
    const ana = await w.device(1);
    await ana.off().s.jobs.update("j", { note: "for the second" });
    await w.restore();
    await ana.sync();
    const job = await w.get(1, "jobs", "j");
    assert.equal(job.note, null, `${show(job)}, with ${(await w.conflicts(1)).length} conflicts`);
  },
);
