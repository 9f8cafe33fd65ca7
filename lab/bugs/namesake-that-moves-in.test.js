// A record whose parent a restore has lost must not come to stand below another record with the parent's id.
import assert from "node:assert/strict";
import { knownBug, SPACE, World } from "./world.js";

const JOBS = "{create: jobs, fields: {title: string}}";
const NOTES = "{create: notes, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}";
const OTHER = "h:other";

const job = (id, title) => ({ op: "create", collection: "jobs", id, set: { title } });

knownBug(
  "a returning note does not join a job that has moved in under its lost job's id",
  /the note is below the other job/,
  async () => {
    const w = await World.start([[JOBS, NOTES]]);
    await w.post(1, job("j", "Other"), { space: OTHER, writer: "other" });
    await w.post(1, job("k", "Kept"));
    w.backup();
    await w.post(1, job("j", "Lost"));
    const ana = await w.device(1);
    await ana.s.notes.create({ id: "n", job: "j" });
    await ana.sync();
    ana.off();

    await w.restore();
    await w.http("records/jobs/j/move?version=1", { to: SPACE }, { space: OTHER });
    assert.equal((await w.get(1, "jobs", "j")).title, "Other");
    await ana.sync();
    assert.deepEqual(await w.list(1, "notes"), [], "the note is below the other job");
    assert.equal(ana.db.rejected.length, 1);
  },
);
