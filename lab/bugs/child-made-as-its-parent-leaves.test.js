// Promised (docs/moves.md): when a record leaves a space, so do the children that pending edits give it.
//
// Ana gives a job a photo while her device is saving the news that the job has moved. The job goes, and the photo stays on show.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug(
  "a child that is made while its parent's departure is being saved goes with it",
  async () => {
    const w = await World.start([
      [
        `{create: jobs, fields: {name: string}}`,
        `{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
      ],
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: {} });
    const ana = await w.device(1);
    const { storage } = ana.options;
    let beforeCommit;
    ana.options.storage = {
      async open() {
        const opened = await storage.open();
        const commit = (revision, writes) => (
          beforeCommit?.(writes),
          opened.commit(revision, writes)
        );
        return { ...opened, commit };
      },
    };
    await ana.launch();
    await ana.sync();

    const saved = new Promise((done) => {
      beforeCommit = (writes) => {
        if (!writes.some(([table]) => table.startsWith("chunks"))) return; // This is not yet the job's departure.
        beforeCommit = undefined;
        done(ana.off().s.photos.create({ id: "p", job: ana.s.jobs.get("j").id }));
      };
    });
    await w.http("records/jobs/j/move?version=1", { to: "g:other" });
    await saved;
    await ana.launch();
    assert.ok(ana.s.jobs.get("j") || !ana.s.photos.get("p"), "the photo is shown without its job");
  },
);
