// Promised (docs/moves.md): a device shows a pending edit on its own record, and not on another that has the id.
//
// Ana changes a job while her device is saving the news that it has moved. A second job takes its id, and shows her change.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug(
  "an edit that is made while its record's departure is being saved stays off a namesake",
  async () => {
    const w = await World.start([`{create: jobs, fields: {name: string, note: string}}`]);
    const create = (name) => ({ op: "create", collection: "jobs", id: "j", set: { name } });
    await w.post(1, create("first"));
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

    // An edit of a version that is not published holds up her queue, so that the news comes before the verdict.
    w.write(2, `{add: jobs.rank, type: int}`);
    await ana.off().launch(await w.schema(2));
    await ana.s.jobs.create({ id: "other", rank: 1 });
    ana.online = true;
    await ana.launch(await w.schema(1));
    await w.post(1, { ...create("third"), id: "k" });
    await new Promise((come) => ana.s.jobs.watchOne("k", (job) => job && come()));

    const saved = new Promise((done) => {
      beforeCommit = (writes) => {
        if (!writes.some(([table]) => table.startsWith("chunks"))) return; // This is not yet the job's departure.
        beforeCommit = undefined;
        done(ana.s.jobs.update("j", { note: "for the first" }));
      };
    });
    const { left } = await w.http("records/jobs/j/move?version=1", { to: "g:other" });
    await saved;
    await w.post(1, create("second"), { seen: left });
    await new Promise((come) =>
      ana.s.jobs.watchOne("j", (job) => job?.name === "second" && come()),
    );
    assert.equal(ana.s.jobs.get("j").note, null, "the second job shows her change to the first");
  },
);
